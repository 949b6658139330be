# What an imported file proves

## Problem

Independent testers (models) made gates pass worse models through the importers of 0.4.0:

| Input | Result | Right value |
|---|--:|--:|
| An eval set that died before its second task had a log | 0.9 | 0.55 |
| Equal responses, scored by two versions of a task | +0.50 | 0 |
| Retries that a table lists newest first | 0.875 | 0.5 |
| `--where name=correctness`, where 15 of 50 tests have only another metric | Passes 0.8 | May be 0.7 |
| The advised `--test-column agent_cost --test-column task_id` | 200 tests | 50 |

Each came from a guess: that the files present are all files, that an unlisted setting is harmless, that rows are in
order, and that any differing column may name a test. Records now also have `trial` and `retry`, and a wrong `trial` turns off the method's bounds.

## When a trial is planned

The figures are from one run of 400 tests, whose first attempts average 0.515 and whose failures were run again.

| Option | Estimate | Interval | Outcome |
|---|--:|---|---|
| Declare every value of a trial column, and every log | 0.585 | 0.539 to 0.630 | Misses. A harness that retries until a pass also numbers its rows |
| Declare nothing if trial counts differ | 0.585 | 0.000 to 1.000 | Valid and useless: two undeclared workers are two branches. Built first for logs, and replaced |
| Keep each test's first k attempts, in the order of a column or of the logs' start times (chosen) | 0.515 | 0.465 to 0.565 | The result of the first attempts alone |
| Name a trial by its seed and epoch only, so that every later log is a retry | | | Not built. It needs no check, but unseeded forks of one suite would count once |

So a table declares trials only if all tests have the same ones. Four trials with 3% nulls then give the result of the same scores as lists,
0.5110 (0.4755 to 0.5464), from one file, from a file for each trial, or from a queue of eight workers.

Separate submissions cannot see each other, and each round of retries is complete by itself. A gate therefore repeats the
check on the run's records, and refuses. That also refuses sound runs whose sandboxes overlap without tests of their own, until they declare `repeats="planned"`.
A test of the scores would spare most of them, but no design may depend on one.

A rerun of 64 failures with two new tests escaped that rule, and passed a gate at 0.5 with 0.672 (0.604 to 0.734) for first attempts of 0.467.
Its IDs are those of an overlapping shard. Keeping the first k there too would reduce the shared tests of sandboxes with private ones to one log,
and refusing every overlap would refuse those sandboxes. So the scores are read, but only to refuse: if at least 10 tests have more trials,
and each first scored below the median of the others.
That missed a rerun that also repeats one pass, or under 10 failures. A two-sample test of the first scores alone would refuse every design whose shared tests are harder.
The bias is the sum of the repeated tests' gains, and overlapping shards have none on average, so a second rule needs both: a deficit of 3 standard errors and a gain of 2.

The epoch is in the name of an Inspect AI trial, and not an index in a list. A record of one sample and epoch then occupies the same cell as its log.
A failed log's unfinished samples are nulls with the highest retry. A roster would say the same, but only a new run can take one.
The log stays partial, because the content and tags of a sample that never started are unknown.

## Rows of one test

0.4.0 refused any differing column, and pooled rows that nothing told apart unless their scores looked like copies. Both are reversed.
A column must number the rows, and then only a column of the design separates them. The search for periodic scores is deleted.
The cost is a break: 300 tables without a worker column, which 0.4.0 pooled, now need `--repeat-column :file`.
With it they take 3.3 s of CPU time, against 2.5 s with a worker column.

A design column is known by its name, or because it divides most tests' rows alike. Two versions of that rule were wrong:

- Counting only repeated tests took `status` for a design column, since each retried test had one failure and one pass.
- Using it for `--where` let `status=ok` drop one timeout of each test without a trace. There, only a name counts now.

`--where domain=airline` must drop the rows of other domains if they reuse IDs, and `--where name=correctness` must not drop tests.
The two tables can have the same shape. A column of unknown name gets the missing scores. For the others:

| Option | Outcome |
|---|---|
| The name decides | Metrics under `task`, `dataset`, `eval_name`, `evaluation` or `step` lost 15 of 50 tests, and passed 0.8 |
| Always missing scores | The tasks that only a larger domain has become nulls, and zeros under `--missing-score 0` |
| Always refuse if attempts would be dropped | Refuses one domain of τ²-bench's table |
| Refuse, unless the selected IDs count from 0 or 1 and the score column is named for its metric (chosen) | Still wrong if such a table holds metrics, and exactly its last tests lack the selected one |

## Settings and manifests

0.4.0 ignored any setting whose name contained `timeout`, `cache` or `dtype`, which included a tool's timeout and `kv_cache_dtype`.
The lists now hold whole names, for each part of a log. That of Inspect AI's generation settings is the one that it omits from a task's identity.
Comparing every field needed three exceptions that the harness's source shows: it copies the model's arguments into each task's metadata,
stores the path of the task's file, and writes nested functions with their addresses.

An absent log of an eval set is stored in the records, and not as the permanent mark of a partial import. Otherwise a job that submits
each log as it finishes would spoil its run with the first.

## Cost

CPU time to import and encode 500,000 rows of CSV, once each, on a busy machine:

| Table | 0.4.0 | Now |
|---|--:|--:|
| 2,500 workers | 5.6 s | 7.3 s |
| 8 trials of 62,500 tests | 8.1 s | 9.3 s |

The package grew from about 5,100 to 6,400 lines.

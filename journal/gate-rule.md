# One rule for gates

[gates-from-sums](gates-from-sums.md) has the design that replaced this one, and the checks that gave way.

## The problem

The gates had a check for each known way to lose scores: an incomplete run, a partial log, a side whose
tests are a subset of the other's. An audit passed a worse model through the spaces between them:

- The candidate omits its crashed tests, and the baseline lacks one other test, so neither is a subset.
- The crashed tests have a cost and no result, or failed repeats are dropped.
- `--stop-early` reads an interval that needs a random order of arrival, and failures take longer.
- The export of a run that the gate refuses is a file like any other.

The same checks refused a gain of ten points because three tests of 1,000 were missing. An override that
is needed every night stays in the CI job, and then hides the large gap too.

## The rule

A gate decides only what holds under every reading of its input. Each missing score goes to the
unfavourable end of the range, for each bound separately. What cannot be bounded is refused.
`cli/gate_rule.py` holds all of it, without I/O.

`python -m experiments.gate_rules` gives the percentage of runs of 500 tests that pass a bound equal to
their true pass rate. An exact rule passes 2.5%. The rows with nulls have 2,000 trials. The others have
1,000, with one test a worker and 20 looks.

| Design | Present scores | Repeated looks | T L / (T + M) | With the share's error |
|---|--:|--:|--:|--:|
| Rate 0.6, nothing missing | 3.0 | | 3.0 | 3.0 |
| A tenth of the failures are null | 18.3 | | 2.2 | 1.6 |
| Half of them | 100 | | 5.9 | 2.4 |
| All of them | 100 | | 39.1 | 2.6 |
| All of them, rate 0.95 | 100 | | 24.9 | 1.2 |
| Stopping early, random order | 9.3 | 2.6 | 2.4 | 2.4 |
| Failures take twice as long | 100 | 100 | 2.6 | 2.6 |
| Failures take 100 times as long | 100 | 100 | 17.1 | 1.1 |

The first design was T L / (T + M), with T scores present, M missing and a lower bound L. It treats the
missing share as a constant. If every failure is null, the present scores are all 1, L is almost 1, and
the bound is almost the point estimate: 0.596 for 600 passes of 1,000, where reported failures give
0.569. So the margin also has the sampling error of the share, added in quadrature. Wilson's bound alone
gave 0.5691 against Clopper-Pearson's 0.5689, and a term of share / n closes that. The exact quantile would
have made `check` load NumPy.

The unit of that error is a test, a declared cluster or a worker. With ten clusters, Wilson's margin for
one missing test of 1,000 would be 0.28, so the number of units is at least 1 / share.

The price is in stopping early. A pass rate of 0.9 passes a bound of 0.7 after 85% of the workers, against
10% with the interval for repeated looks. That interval therefore stays, behind `--assume-random-order`.
The worst case needs no correction for repeated looks, because it passes about when the sealed run
would pass whatever the other workers report.

## Comparisons

A comparison has the mean difference D over the common tests, and counts. It does not have the other
side's scores on the tests that one side lacks. With a missing share s and a range of width R, the
estimate falls by at most s (R + max(D, 0)). An exact worst case can be derived from the two sides' means,
but not for `--allow-different-tests`, so it would have been a second formula. It was not built. The simple
one is loose where the baseline lacks tests that the candidate passes.

One gap can show in three counts: a null score, a test that only the other side has, and a missing
worker. Adding them would double the share of a sharded run. A side's unscored tests are therefore taken to be
among the other side's own. The tests that missing workers would bring are estimated from the tests that
one worker holds, at their lower bound T (2 - workers per test). That is exact for shards and 0 for
replicates, so an open run of replicates cannot pass off its omitted tests as still to come.

## Missing workers

Nothing says how many tests a missing worker holds. The average worker was the first guess, but large
workers report last: with 900 workers of one test and 10 of 30, 90 missing ones of 30 are 69% of the run and
9% of its workers. A result of an incomplete run now has `max_sample_ratio`, and each missing worker counts as
the largest. With `--where`, the missing workers may hold the whole slice, so the gate refuses.

## Exports

| Option | Outcome |
|---|---|
| Refuse the export without `--allow-incomplete` | The file of an allowed export still passes |
| A header line, or a file beside the export | Programs rely on every line being a record, and a second file gets lost |
| The key-value metadata of Parquet | One format only, and pandas drops it |
| **A key in each record's `metadata`, and a column** | Record IDs and results do not change. It survives `head`, `grep`, `cat` and a pipe |

An archive already had its run's result, but it was read only from an uncompressed regular file, and the
backup of an open run had none and passed. Both are fixed.

The HTTP export first stayed as stored, because backups and amendments copy runs through it, and so a file
from `curl` passed. The node now marks it, and those two ask for `raw=true`. The default is the safe one. A
complete run's export keeps its bytes, so it lacks the mark of its options, which only the CLI adds.

## A percentage for a bound

`--at-most 65` passed any rate whose range was unknown. A rate of 0.08 and a cost of 0.08 give the same
records, so any rule refuses some honest bound or passes some percentage.

| Rule, for a mean between 0 and 1 | Outcome |
|---|---|
| Refuse every bound above 1 | Refuses a latency of 0.8 s with `--at-most 2` |
| Pass only if the bound passes as a percentage too | Refuses that too, and accepts 65 for 0.58 without a word |
| **Refuse if a hundredth of the bound is within a factor of 10 of the interval** | Refuses a cost of 0.08 with 5, and passes a rate of 0.3 with 2 |

## Three readings that a later check found open

| Input | Before | Change | Not chosen |
|---|---|---|---|
| 3,000 tests with a pass rate of 0.40, each retried up to 4 times, and one record with only a mean | 0.577, and a pass at 0.45 with `--allow-incomplete` | The index keeps the moments of each test's first score, and means use them if repeats are unequal | A refusal leaves `pool` biased. The first k repeats would need a query, because k depends on the other records |
| The export of a run with `cluster_by` | Passed a bound at which the run was inconclusive | The export has the run's options, and a gate requires them | Adopting them: record files are streamed, so their marks are known only after pooling |
| Subject files of one evaluation | The gate took each subject for a worker effect | Local commands declare shards if no test or task is in two files | Storing that in a run would hide the effects of later workers. One worker ID for all files would change record IDs |

## What remains

In 2,476 random designs, null scores replaced some passes or failures, and the gate's interval was held
against that of the whole data. For comparisons in one record, in shards or in clusters it always contained
it. For a single run in one record or in shards, repeats that are partly missing left it short by at most
8% of the width, and in ten clusters by over 5% in 1% of the designs. With three seeds or five forks it was short by over 5% in 5% of the single runs and 0.2% of
the comparisons, and by 25% at worst. The likely cause is a branch effect that only the hidden
scores show. Taking branches as the unit would allow for it, but with 8 branches one missing worker in 20
would then cost 0.2, and a forked run could hardly stop early.

An attempt that leaves no trace cannot be counted: a record of one test with its failed repeats dropped, or a
seed that omits a test which another seed holds. Both look like a design with unequal repeats.

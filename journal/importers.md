# Importing eval logs and tables

## Problem

The importers took the mean of whatever numbers a log held, and printed notices. On 15 small logs with a
known answer, none gave it: six subject files pooled to 0.655 against the harness's 0.400, a log with
declared clusters passed a gate that it should not, and `P` for "pass" counted as half a point. Each
was a different special case, so a list of special cases would have stayed incomplete.

## The reported score as the check

Both tools report their own score. Comparing the imported mean with it turns every unknown aggregation
into a refusal, without the importer knowing the aggregation.

| Option | Outcome |
|---|---|
| Reimplement each metric and reducer | Impossible in general. An Inspect AI log stores `to_float` as the text `"to_float"`, and `at_least(1, value=0.5)` as `at_least_1`. Over 30 of the harness's aggregations are task-specific functions |
| Accept if any reported metric matches | Passes a log whose headline is a median beside an `accuracy`, which is not the number that its user reads |
| Match the headline: the declared one, or the first that is not a spread (chosen) | A mean of group means is refused too. It is a different estimand, and the method has no test weights |

For reducers, the log's stored reductions are used, because they are the only trace of the reducer's
parameters. Under `mean`, the epochs are kept as repeats where they agree with the reduction, which
preserves pass/fail scoring and pass@k. Inspect AI's public `registry_create` looked like the way to
rebuild a reducer for logs without reductions, but it returned the factory, not the reducer.

Inspect AI counts a label that it cannot convert as 0. Release 0.1.0 left such samples out, which gave
1.0 where the log said 0.67. They now count as in the log, unless no value is a number: then the log's 0
is not a score either.

Without a results file nothing tells -1 as a marker from -1 as a reward (0.5 or -0.25 on the test's
data), so that is a refusal with both numbers.

## Test identity

| Option | Fails on |
|---|---|
| Task and sample ID | Shuffled or sharded data sets, which Inspect AI renumbers from 1; two benchmarks with one task name; renamed samples files, which hold no task |
| Content only (0.1.0) | Agent tasks with one prompt, and images that the log omits: 20 and 40 samples became 1 and 2 tests. Shuffled choices: 100 questions in eight files became 690 |
| Content, with a text ID always and an integer ID only among equal contents; choices sorted (chosen) | Randomized prompts. Files of one command are checked for that and refused; separate submissions are not |

Sorting all values of a document would recognize any shuffle, but it also merges a premise and hypothesis
with their swap. It is therefore used only to detect a conflict, never as the identity.

## Lists of flags

IFEval reports passed instructions over all instructions. As repeats of the document they would give the
mean of document means. Each flag is a test instead, and the document is its cluster, so the estimate is
the harness's ratio and the document stays the sampling unit. Lists that all have two elements are
usually (reference, prediction) pairs, and are refused unless they are bools with a reported score.

## The table reader

| Reader of Parquet | Installed size |
|---|--:|
| pyarrow 27 | 186 MB |
| polars 2.2 | 172 MB |
| DuckDB 2.0 | 67 MB |
| arro3 0.9, bindings of the Apache arrow-rs crates (chosen) | 35 MB |

arro3 cannot read a subset of the columns, and panics when it converts an interval, even inside a struct.
A panic is no `Exception`, so a duration column that DuckDB wrote made a gate exit with 1. A column that
does not convert now counts as one that differs in every row, and is an error only if it has a role.

Text goes through the standard library's `csv`. The separator is not sniffed: it is the one by which a
row names a test column and a score column.

## From precedence to refusal

The first table reader chose each column by a list of names in order of precedence, and took all rows of a
test as repeats unless one of a few known columns differed. On 12 further cases with a known answer it gave
none: 100 tests for 20, a token count averaged with an accuracy (55.1), two agents as one (0.5), total rows
as tests (1.40 for 0.75). Every list of harmful columns was incomplete, so the lists were inverted.

| Question | Tried or considered | Chosen |
|---|---|---|
| Which column is the test | Precedence: `id` beat `task_name`. The coarsest candidate: wrong where `task` is a group of tests. Refusing any two candidates: refuses the common `id,question` | Candidates that group the rows alike are one. Otherwise the caller chooses |
| Which rows are repeats | A list of harmful columns. Allowing any column once `trial` tells the rows apart: wrong if two runs continue each other's trial numbers | Only known attempt columns and `--repeat-column` may differ. A table with a latency for each attempt now needs an option |
| Files with the same IDs and no other column | Always replicates: 0.567 for 0.5. Always refused: breaks the plain use of one file for each seed | Refused for plain numbers, and for counters of different ranges. Equal ranges give the right mean under both readings |
| Which row is the header | The row with the most known names: a data row with `test` and `success` won | Only a row below clearly narrower rows, and without a number |
| Quotes in a TSV | `strict=True` accepts the damaged file, because its two stray quotes pair up. No quoting: breaks what pandas writes | Refused if most of a quoted cell's lines are rows with a valid score |
| Settings of a model | A list of identifying arguments missed `lora_local_path` | Any argument may matter, except a list of those for speed and seeds. Values are compared but never stored or shown, as they may be secrets |

The same inversion applies to options. Each names the formats to which it applies, and anything else is an
error. Implementing `--reducer` for tables was the alternative, and would have been a second set of reducers.

## Summary rows

No rule on columns separates a total from a test, so this check stays a heuristic, which can only refuse.
Labels alone miss other languages, and refuse a benchmark with a function named `sum`. So a row at an edge is
also compared with the sum and the mean of the others, and a rounded mean needs a second sign: an ID without a
digit among numbered ones, or a fraction among pass/fail scores.

False refusals on tables without a summary, in the worst of 54 designs (9 score distributions, 3 styles of
ID, 20 or 200 rows; 1,000 tables each):

| Version | Worst design | Pass/fail scores |
|---|--:|--:|
| Any of the 8 rows at each edge; an ID stands out if most have a digit | 12.1% | 0 |
| Summary rows must adjoin the edge; an ID stands out if 80% have a digit (chosen) | 1.3% | 0 |

## Equal prompts in separate logs

Eight one-sample logs of an agent task with one prompt became one test. Adding the metadata to the identity
would split replicates, because a solver may write to it. Adding the ID would split shuffled data sets. So both
only detect a conflict: either one if the log does not show that its prompts are distinct, and both together
if it does.

## Missing scores

An errored sample used to be left out and to mark the whole file, so one error in 500 needed
`--allow-incomplete`, which then accepted any number of them. It is now a null that a gate bounds. A sample
whose other epochs went through `max` has one score and no slot for a null, so it still marks the file. A NaN
that the harness's `nanmean` omits may be a failure or "does not apply"; it is a null unless the caller skips it.

## Exit codes

Typer exits with 1 after a broken pipe and an `EOFError`, and Python after a panic or a failed import. Now
only a command's own `typer.Exit` may carry a gate's code. Under `ulimit -v` on 32 cores, OpenBLAS called C's
`exit(1)` at every limit tried from 150 to 800 MB, while it reserved memory for its threads. With one thread the
gate passes from 600 MB and exits with 2 or 70 below, except at 100 MB, where OpenBLAS still exits with 1. Only
a parent process could translate that, which would slow every command.

## Re-saved files and speed

Of 172 re-saved and damaged variants of two tables, two record files and a samples file, 121 gave the expected
result, 39 were refused with the cause named, 7 had a score removed and gave a null, and 5 were empty files.

Rows are handled in Python. With the checks, 300,000 rows take 7.5 CPU seconds and 298 MB, against 5.2 s and
195 MB before (one run each). [bulk-operations.md](bulk-operations.md) has what was done about that.

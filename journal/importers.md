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

Text goes through the standard library's `csv`. The separator is not sniffed: the header is the first
row that, split by some separator, names a test column and a score column, which also skips titles. Of 98
re-saved and damaged variants of two public tables, 86 gave the expected result, 10 were refused with the
line or column named (total rows, unit rows, Markdown fences, missing scores), and 2 were empty files. An
empty file among others then still passed a gate with a notice, and is now a refusal.

Rows are handled in Python: 300,000 rows took 13 CPU seconds, half of it in encoding the records.
Large runs arrive as records, so this was left as it is.

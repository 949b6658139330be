# Samples vanished or merged on import

Found by an independent tester (a model).

**Symptom.** Gates passed at 0.95 where a judge had failed on 40 of 100 samples, where a harness task had no file, and where `--where`
dropped the errored rows. A slice had 100 of its 130 tests. Lists of flags were cut to their first element, and 300 rounded IDs became 30.

**Cause.** Each importer decided for itself, and for each file, what to leave out: NaN under a key, a row without metrics, an empty tag
cell, the tags of a small file, a log with a prefixed name, a gzipped results file, the columns in a partition's path.

**Fix.** Each importer counts its samples, and `sample_counts.py` adds a null for any that has no value. Only a declaration excludes one.
Tags are chosen over all files, and a gate refuses a slice by a field that some submission omitted. A list is one score, its mean.
A harness run without one of its files, and a samples file without its results file, are partial. A subtotal among pass/fail rows,
a repeated attempt number and `2.100` beside decimal commas are refused.

A shard whose samples all errored is imported as nulls.

The property tests found two more cases: a sample whose epochs all errored became one null, and one worker's equal trials in two files merged.

**Wrong guesses.** Keeping every row with an empty `--where` cell would merge a base model's rows into an adapter's. Ordering by any numeric
`--repeat-column` would order attempts by latency, so the column must count from 0 or 1. The first rule for subtotals refused up to 6% of
tables of 20 small counts.

**Cost.** A samples file without its results file needs `--ignore-reported-score`. Tables of two models with no column that tells them
apart stay replicates: they have the bytes of one table for each sandbox.

**Tests.** `tests/importers/checks/test_sample_counts.py`.

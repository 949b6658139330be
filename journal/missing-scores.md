# Missing scores, the headline metric, and work that follows the result

## Problems

1. A worker could not say that an attempt errored, so it left the score out, and gates passed on what remained.
2. One record with a metric named `error` took the headline from 0.59 to 1.00, because the default was the first name.
   One record without scores made the method for means average `cost` with a pass rate.
3. A trace ID as a tag, different for each of 40,000 workers, made a seal time out. So did metric names that differ
   between workers.

## Storing a null

| Option | For | Against |
|---|---|---|
| A second column of null counts for each metric | Pass/fail values stay one bit | Loses the order of attempts, on which the first-k rule depends |
| Two bits for each value | Small | A third coding in the writer, the renderer, the policy check and the index |
| **NaN in the float column** | Keeps the order. The JSON encoder already writes NaN as `null` | 200 pass/fail scores take 1,600 bytes instead of 25 if one is null |

Only the last was built. A record with a null has version 3, so every other record keeps its ID. The compiled parser
handles null: if 1% of attempts error, 87% of 200-test records have one.

A record whose scores are all null was first to be dropped from the reduce. That would have hidden its tags from `where`
and needed a second set of counts. It is now treated as a record that lacks the metric, a case that already existed.

## What a gate needs

The first plan was two integers, T scores present and M missing, and the bound T L / (T + M). Two examples broke it.

- Each distinct test weighs the same, but shared tests dominate T. With 180 shared and 20 private tests for each of 40,000
  workers, losing a tenth of the private tests moves the estimate by up to 10%, and M / (T + M) is 1%.
- Dropped repeats correlate with the score. If half of the tests are `[0, 0]` and half `[1, null]`, the formula gives
  0.375, and the worst case is 0.25.

So the partitions sum each test's missing fraction, and that fraction times the test's mean. The result gives `share`
and `present_mean`, from which the estimate under any imputation follows exactly. If only whole tests are missing, this
is the first formula. The extra round runs only if the root's per-record counts show a gap. With 1% nulls among
8,000,000 scores a reduce took 0.10 s, as without.

## The headline

Counting records instead of tests fails when one record holds the whole run. Taking the most common metric flips
`{accuracy, cost}` to `cost` as soon as one attempt crashes. The rule is therefore: among the metrics that more than half
as many tests have as the most common one, `score`, or else the first by name. Unless it is `score`, the result warns.

## Tags and metric names

The time went to counting tag conflicts for every tag, in Python, and to one Python object for each metric name. A tag's
column is now built by a kernel when an option or a slice asks for it, and a metric's column likewise. Nothing needs to
be refused at submission. The price is that `tag_conflict_count` covers only the tags of `cluster_by` and `where`.

40,000 workers share 200 tests. Seconds on one core of a loaded machine, one run each:

| Records also have | Index | Reduce | With `cluster_by` | Explanation | Memory, MiB |
|---|---|---|---|---|---|
| Nothing | 0.46 | 0.10 | 0.07 | 0.43 | 157 |
| A trace tag for each worker | 1.39 | 0.08 | 0.17 | 0.31 | 412 |
| A trace tag for each worker and test | 3.58 | 0.08 | 0.29 | 0.66 | 1,354 |
| A tag name for each worker | 1.09 | 0.08 | 0.17 | 1.22 | 419 |
| A metric for each worker | 0.65 | 0.14 | 0.14 | 0.56 | 171 |
| 64 metrics for each worker, 2,560,000 in all | 4.26 | 1.49 | 1.41 | 1.68 | 730 |

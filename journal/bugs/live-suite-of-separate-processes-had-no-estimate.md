# A live run of differently named scorers had no estimate

**Found by** an independent tester (a model).

**How it showed.** Two `inspect eval` commands reported to one run, with the scorers `match` and `choice`. Their logs passed `--metric score`. The run was sealed without an estimate, and had no such metric.

**Cause.** A process stored the metric `score` only if its own logs had different scorers.

**Fix.** After its logs are stored, a process reads the run's metrics. If there are several, it reads the records, and stores each finished log again with `score`, provided that every log has one metric.
Each process reads after it writes, so the last one sees all logs.

**Rejected.** Always storing `score`: every gate on a run of one scorer would then need `--metric`.

**Cost.** One read of the result at the end of an evaluation, and an export if the run has several metrics. Submit tokens cannot read, so their run must still be created with `--metric score`.

**Test.** `tests/live/test_separate_processes.py`.

## Two differences from the logs that remain

**A sample that its scorer excludes stays missing.** Records only add scores, and the plan has named the test before the scorer runs. Removing it needs a new record format.
Leaving out the plan's nulls would break the count of missing scores of a running task. The gate is only wider.

**Tasks that number their samples in a field are wider.** Each log keeps a field of distinct values, and a later log may repeat too few of them for a tag among files.
With independent scores, in 100 runs each, the ratio of the widths was:

| Samples of the tasks | Median | Largest |
|---|--:|--:|
| 20, 60 | 1.08 | 1.22 |
| 50, 100, 400 | 1.03 | 1.11 |
| 100, 300 | 1.02 | 1.09 |
| 200, 250 | 1.01 | 1.08 |
| 500, 1,300 | 1.01 | 1.04 |

Three fixes were considered and not built. Keeping the field among files too widens the more common route, and adds a slice for each value. Omitting it once two logs overlap too little refuses
the run if a third log, of another process, makes it a tag. Applying the importer's rule in the method removes the clusters of other records, and lets a later record turn clusters off.

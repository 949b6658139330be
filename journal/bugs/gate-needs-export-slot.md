# A gate failed while exports were running

**Found by** an independent tester (a model).

**How it showed.** Beside 16 slow exports of another run, `check` of 100 workers exited with 6.

**Cause.** Every gate downloaded its runs, to read their metadata and sizes, and so needed one of a process's 16 export slots.

**Fix.** The root of the reduce serves that summary at `/survey`, and keeps it. A gate downloads only to pool a run again or to check imported
scores, and such downloads have four further slots. `compare` without a bound takes the cluster's verdicts unless they have a reason.

**Cost.** A process can hold the pages of 20 exports. The commands need a cluster of this release to gate a run.

**Tests.** `tests/cli/sources/test_source_reader.py` and `tests/server/http/test_limits.py`.

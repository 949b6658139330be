# Readiness ignores batches that a replica has dropped

**Open. Found by** the simulator, in two seeds of its check of readiness.

**How it showed.** An archive was evicted from all nodes, and a fault damaged its object. One replica still had the run's batches in a segment file, and its peers were ready.

**Cause.** A replica forgets the batches of an archived stream at once, but their segment remains while other streams use it. A restart replays them, and can rebuild the archive.
Until then no node knows of that copy, so a wipe of its disk, or an ordinary compaction, removes the last one. Every archive must be lost first, which the status reports.

**Why it is open.** The replica would have to index dropped batches until their files are gone, also for segments that it has released, and stop compacting them once a loss is known. That was not attempted.
The simulator's check stays as it is, so a rare seed fails.

**Test.** `tests/known_issues/test_dropped_batches.py`. Its control restarts the replica, and exports the run.

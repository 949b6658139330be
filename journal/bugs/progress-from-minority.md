# Progress was counted from a minority of a run's replicas

Found by an independent tester (a model).

**Symptom.** With two of a run's three replicas paused, `received_count` fell from 100 to 10 with status 200.

**Cause.** The count used whichever listings arrived within 0.5 s. It excluded damaged disks, but not a replica that had yet to
catch up, so an emptied node could also complete a majority.

**Fix.** A count needs the listings of a majority of caught-up replicas for each stream, and is otherwise null.

**Cost.** Counts are null for longer during an outage or a recovery.

**Test.** `tests/service/test_progress.py`.

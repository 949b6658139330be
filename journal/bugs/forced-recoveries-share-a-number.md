# Two forced recoveries chose one generation number

**Found by** an independent reviewer (a model), from the code, and then reproduced.

**How it showed.** A recovers alone. Later etcd is lost again, and B recovers alone, on a disk from before the first recovery. Both histories
called a new run's stream `x#0.1`, and had the same epochs. When A's disk returned, its unpin undid a later pin of B's history.

**Cause.** The number was one above the highest that the responding disks knew. Stream IDs, edit versions and epochs derive from it.

**Fix.** A forced recovery raises its number to the Unix time, and starts its epochs at a random offset. No message links the two histories, so
only a clock can order them. A clock that is behind by more than the time between them keeps their streams apart, and makes the earlier
history the one whose edits count.

**Cost.** Stream IDs are nine characters longer after a forced recovery.

**Test.** `test_recoveries_from_disjoint_disks_*` and `test_pin_outranks_*` in `tests/replication/witness/test_forced_recovery.py`.

# Deleting a run removed the objects of a lost run with its ID

**Found by** a developer (a model), by reading.

**How it showed.** After a return to older disks, a new run took the ID of a run that only the bucket had. Its deletion removed the objects
and the saved values of both.

**Cause.** The keys depend only on the run ID and the stream's number, and any tombstone replaced any saved value of its ID.

**Fix.** A deletion reads each archive's description. If one has another `created_at`, the objects that the segments name for other sealed
runs stay, and so do those values. The description alone does not decide, because a restore can change the `created_at` of a run that has a
roster.

**Cost.** One read of an object's first bytes for each deleted archive. The lost run's objects can be removed only by hand.

**Test.** `test_deletion_of_a_run_with_a_reused_id_leaves_the_lost_run` in `tests/archives/tier/test_saved_pins.py`.

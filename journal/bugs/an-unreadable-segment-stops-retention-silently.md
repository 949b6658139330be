# An unreadable segment stopped retention, and the status passed

**Found by** an independent tester (a model).

**How it showed.** One bit of an old segment changed on MinIO's disk, which then answered its reads with 503. No run expired, and only the
debug log had the reason.

**Cause.** Retention reads every segment for pins that the metadata store has lost, and suppressed the error. Waiting is right, since the
segment may have a pin.

**Fix.** The status has the error, with the segment's key and the remedy. The read is repeated every 5 s until it succeeds, so the error
also ends if no run is due any more.

**Cost.** Retention still waits until the operator deletes that object.

**Test.** `tests/archives/tier/test_saved_pins.py`.

# An export's marks took `metadata` past its limit

**Found by** an independent tester (a model).

**How it showed.** One record within 52 bytes of 64 KiB made the export of an open run unreadable.

**Cause.** The marks counted toward the limit.

**Fix.** They count only toward a second one of 128 KiB.

**Cost.** None.

**Test.** `test_marks_do_not_count_toward_the_limit_of_metadata` in `tests/cli/commands/test_gate_exports.py`.

# An empty archive of a moved run counted as a gap

**Found by** an independent tester (a model).

**How it showed.** No choice of a moved run's archives was accepted as complete.

**Cause.** Every empty file was a gap.

**Fix.** An archive that is one of several parts is exempt. A missing part is still counted.

**Cost.** None.

**Test.** `test_empty_archive_of_a_moved_run_is_no_gap` in `tests/cli/commands/test_gate_exports.py`.

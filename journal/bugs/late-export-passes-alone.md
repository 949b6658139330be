# An export of late records passed without its main export

**Found by** an independent tester (a model).

**How it showed.** A run scored 0.1. Its `--late` export passed 0.8, as a file and as a new run.

**Cause.** Only the main export was marked as lacking the other.

**Fix.** The survey reports a gap if every record has the mark `forkline_late_records`. That needs no new mark, so it covers earlier exports. It cannot tell whether the other records are
those of the main export, because a main export that precedes the first late record does not name its run.

**Cost.** The late records of a run that was sealed without any need `--allow-incomplete`.

**Test.** `test_late_export_needs_other_records`, and `test_late_table_alone_passes_no_gate`.

# Gates refused a table export beside its `--late` table

**Found by** an independent tester (a model).

**Symptom.** `check sealed.csv late.csv` said that the export omits late records, although the second table had them all.

**Cause.** A table had no column for the mark of late records, so nothing cancelled the gap.

**Fix.** A table of late records has the column `forkline_late_records`. The distinct pairs of `worker_id` and `execution` that it marks cancel the gap,
by the rule for JSON Lines. A table holds one gap, and the late one used to hide the others, such as records without scores. It is now joined with
another if there is one, and then cannot be cancelled.

**Cost.** One more column in a `--late` table. A table and a JSON Lines export still do not cancel each other's gap, because one record in both forms could count twice.

**Test.** `tests/cli/commands/test_late_record_exports.py`.

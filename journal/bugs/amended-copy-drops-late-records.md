# An amended copy passed without its late records

**Found by** an independent tester (a model).

**How it showed.** All acknowledged scores of a run averaged 0.60, and `check --at-least 0.7` was inconclusive. Its copy by `runs amend
--exclude-worker` passed with 0.744 to 0.813.

**Cause.** The copy was marked only if its source had no expected workers, because a gate on such a source reads the late records. The copy
has none.

**Fix.** The copy is marked unless every late record is of an excluded worker.

**Cost.** Late records of missing workers mark the copy too, although it counts those workers. `--add-late` avoids that.

**Test.** `test_amended_copy_is_partial_without_the_late_records_of_its_workers` in `tests/cli/sources/test_source_reader.py`.

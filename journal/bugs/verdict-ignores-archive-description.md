# The library named a winner from the archive of an incomplete run

**Found by** an independent tester (a model).

**Symptom.** `forkline.compare(read_records(path), ...)` gave `a_higher`, without a notice, for a backup's archive of a run with late records
or an `incomplete_import` label. It also ignored the run's options. `forkline compare` refused the same file.

**Cause.** Only the command line read an archive's description.

**Fix.** `FileSet` reads it, and has its gaps. `read_records` reports the gaps and options, and gives the first record the marks of an export.

**Cost.** That record's metadata differs from the stored one. Its ID does not.

**Test.** `test_verdict_on_an_archive_allows_for_its_run`.

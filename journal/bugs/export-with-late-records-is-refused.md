# An export was refused together with its late records, or in parts

**Found by** an independent tester (a model).

**How it showed.** Gates said that an export and its `--late` export omit late records, as files and in a new run. `runs submit` refused the first
part of a split export.

**Cause.** Nothing cancelled the mark of late records, and a submission had the checks of a gate.

**Fix.** The mark has the run's ID and late count, and each late record has that ID. So many distinct records cancel it. `runs submit` accepts
what a later gate will notice: that mark, which is stored, and a part with fewer workers than the run expects.

**Cost.** The export of a run with late records first counts them.

**Test.** `tests/cli/sources/test_source_reader.py`.

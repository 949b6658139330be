# `runs submit` accepted a cut export

**Found by** an independent tester (a model).

**How it showed.** `head` cut an export between each worker's two records. The merged run was complete, and passed at
0.82 for a true 0.70.

**Cause.** A cut export was allowed if the run expected more workers than it held, which assumed that a cut removes
whole workers.

**Fix.** The exception is deleted.

**Cost.** All parts of a split export must go to one command.

**Test.** `test_split_export_is_submitted_only_with_its_last_part` in
`tests/cli/sources/test_source_reader.py`.

# An export of many runs was unreadable if their tables had a column `run_id`

**Found by** an independent tester (a model).

**Symptom.** `--where run_id=ID` selected no row.

**Cause.** The condition selected the run, and was then applied again to the tag of the same name. If the column had too many values
to be a tag, the gate was refused because the records had omitted that field.

**Fix.** A condition that selects a run hides the tests' field of the same name.

**Cost.** Such a field cannot be sliced in an export of many runs. It can in the export of its own run.

**Test.** `test_run_id_selects_a_run_whose_table_had_such_a_column` in `tests/cli/sources/test_import_routes.py`.

# Table exports and old imports matched any metric

Found by an independent tester (a model).

**Symptom.** The CSV exports of runs of two columns passed at +0.65. So did another scorer against a baseline that 0.3.0 had imported.

**Cause.** A table export omitted `imported_from`, and the `scorer` in an old record's metadata was not read.

**Fix.** `forkline_details` holds the description. An old record's `score` stands for its scorer if it has a metric of that name.
For a scorer with object values, 0.3.0 did not record the selected key, which therefore stays unknown.

**Cost.** The table export of an imported run always has the column `forkline_details`.

**Tests.** `tests/cli/commands/test_submit_command.py`.

# Rankings and trends of files dropped what was absent

**Found by** an independent tester (a model).

**How it showed.** `rank --by model` named a winner from an eval set without its last task. `trend --check` passed a
series whose last table had no rows, and an export that was cut after a run.

**Cause.** Groups came only from the rows and logs that were present, and no manifest was read for them. An export
marked each run, but not their number.

**Fix.** Each group is checked against the manifests. An empty table, an empty partition directory, a model without
logs and the absent runs of an export are groups with an error, which the report names. An export of many runs has the
column `forkline_runs`. It stands among the labels, which earlier releases ignore too. `read_runs` refuses these
inputs, and applies the checks between runs that the command has.

**Cost.** One more column. The trend of an export from which runs were removed on purpose needs `--allow-incomplete`.
Exports of earlier releases have no count.

**Test.** `test_tables` in `tests/cli/test_analysis_routes.py`, and the tests of absent models and exports in
`tests/cli/commands/test_analysis_commands.py`.

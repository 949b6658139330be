# `compare` filled in runs that it then refused

**Found by** an independent tester (a model).

**How it showed.** Without a bound, `forkline compare` refused two incomplete runs after 10 to 24 s. A node's
`verdict_reason` recommended that command.

**Cause.** Completeness was checked after the verdict.

**Fix.** It is checked first, and the reason names `--at-least 0`.

**Cost.** None.

**Test.** `tests/cli/test_filled_runs.py`.

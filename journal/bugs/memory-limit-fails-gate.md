# A memory limit ended a gate with the code of a failure, and sound input was refused

Found by an earlier audit (a model).

**Symptom.** Under `ulimit -v 130000`, `check` exited with 1. An empty export could not be submitted. Of tables with 20 pass/fail
rows and rare half credit, 1.2% to 1.8% were refused for a summary row.

**Cause.** OpenBLAS calls `exit(1)` if it cannot reserve its buffer. An empty file was always an error. 0.5 often equals the other rows' mean.

**Fix.** A gate refuses a limit below 256 MiB with code 2; a parent process would slow every command. `runs submit --allow-incomplete`
accepts an empty file, which otherwise may be a crashed sandbox's. A score of 0.5 is no sign of a summary.

**Cost.** A gate on a run needs that limit too. A summary row of 0.5 with an unknown label is found only if its ID stands out.

**Tests.** `test_gate_refuses_a_memory_limit_that_could_end_it_as_failed` and `test_empty_export_can_be_submitted` in
`tests/cli/sources/test_score_definitions.py`, and `test_half_credit_is_no_summary` in `tests/importers/checks/test_sample_counts.py`.

# A gate on a run did not say why it had no estimate

**Found by** an independent tester (a model).

**How it showed.** One test lacked the tag of `stratify_by`. Files gave that cause and exit code 2. The run gave "has no score for this --metric and --where", and 4.

**Cause.** Each route called `check_metric` itself, and the cluster skipped it under a run's own options.

**Fix.** The gate's refusals call it. An open run keeps the exit code 4, with the cause, because later records may resolve it.

**Cost.** The exit code of such a sealed run changes from 4 to 2.

**Test.** `test_gate_on_a_run_names_the_cause_of_an_absent_estimate`.

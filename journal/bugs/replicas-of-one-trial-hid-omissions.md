# Replicas that share a trial hid their omitted failures

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** 24 workers shared six seeds, and each ran the whole suite. A model at 0.48 that omitted 40% of its failures passed against 0.50 in 45 of 45 gates.

**Cause.** Each test still had its six trials. The sizes count only workers that add a test to their trial, so the baseline had six workers, and the candidate's further ones offset its omissions.

**Fix.** If the other side's workers have the whole suite, workers that overlap within a trial and have over half of it on average lack the rest.

**Cost.** Such workers that draw uneven parts of the suite by design need `--repeats planned`, as those with their own trials do. None of the tester's 2,021 sound designs changed its decision,
and 20 more of its 1,800 worse models no longer pass.
A second tester found complete workers with shared tests and a queue inconclusive beside a single worker, so the rule needs several.

**Test.** `test_omitted_failures_of_replicas_that_share_a_trial_do_not_pass`.

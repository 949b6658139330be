# Gates on pass@k named no next step, or the wrong one

**Found by** an independent tester (a model), and in the review of a release.

**Symptom.** An inconclusive gate on pass@k or pass^k had no `next_step`. Each refusal advised a roster, even for late records or an open run.

**Cause.** `evaluate_gate` returned early for a rate, and the refusal had one text for four causes.

**Fix.** The step is planned on the rate's interval, and each cause has its own remedy. With nulls, the step is to obtain them, without an expected decision: a rate has no interval that omits them.

**Tests.** `test_named_number_of_tests_decides_on_a_pass_rate`, `test_refusal_of_a_pass_rate_with_late_records_names_an_amendment`.

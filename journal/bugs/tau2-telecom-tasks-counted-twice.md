# The tasks of tau2-bench's two telecom domains counted twice

**Found by** an independent tester (a model), on the published files.

**Symptom.** `telecom` and `telecom-workflow` pooled to 228 distinct tests for 114, with an interval that was a quarter too narrow.

**Cause.** A test's ID is `DOMAIN/ID`, and the two domains have equal tasks and different policies.

**Fix.** A task's content is an identity whose value is its test ID, so the two are not pooled. The key includes the domain for which the task
was written, because one text in two environments is two tests. Test IDs are unchanged, so stored runs stay comparable.

**Cost.** A directory with both domains is refused, unless `--test-id name` declares their tasks distinct.

**Test.** `test_tasks_of_two_telecom_domains_do_not_count_twice` in `tests/importers/test_agent_identities.py`.

# Separately submitted tables counted as too few or too many workers

Found by an independent tester (a model).

**Symptom.** The equal tables of 12 failed sandboxes counted once, so a mean of 0.425 passed at 0.785.
A job's partial table and its rerun stood for two expected workers.

**Cause.** A table without a worker is named by its content. Copies were checked within one command, and reruns needed equal sets of tests.

**Fix.** A record says how many tables of its tests its command read, and a gate refuses a run that has more.
A file with a subset of another's tests counts as a possible rerun.

**Rejected.** Requiring `--worker-id` for every table would break submissions of disjoint shards, which are counted correctly.

**Cost.** Separately submitted tables of the same tests and trials need `--worker-id`. The submission prints a note, and the gate refuses.

**Tests.** `tests/cli/commands/test_submit_command.py`.

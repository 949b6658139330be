# A comparison filled the disks of a group

**Found by** an independent tester (a model).

**Symptom.** A comparison with a large run on another group left three disks without free space, and other runs' submissions got 507.

**Cause.** The copy of that run ignored the disk's reserve, and was repeated for each source and on each node.

**Fix.** A copy that would leave less than twice the reserve free moves to memory. Such copies may take a quarter of the node's budget,
divided among its reducers and its archiver. Past that, the read is refused with an error that names both limits.

**Not built.** Indexing a copy in parts, which would need neither: every reader of an archive needs the whole file.

**Test.** `test_copy_leaves_the_disk_before_it_reaches_the_reserve` in `tests/reduce/memory/test_runs_over_budget.py`.

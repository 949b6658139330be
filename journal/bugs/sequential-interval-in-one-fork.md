# `sequential_interval` undercovered on uneven forks

**Found by** an independent tester (a model).

**How it showed.** With forks of 160 and 40 workers in random order, all looks covered in 75.5% of runs.

**Cause.** The start at the eighth worker assumed equal forks. The first eight were often in one.

**Fix.** There is no such interval while the lineages are equal or agree beyond their first entry, unless `branch_depth` says where the run forks.

**Cost.** A run whose workers all have one lineage needs `branch_depth` for it.

**Test.** `test_workers_of_one_fork_have_no_sequential_interval` in `tests/cli/commands/test_gate_bounds.py`.

"""The reducer and archiver processes, and their client. Only the processes load NumPy and Numba.

A *reduce* computes a result from an exact set of a run's records, a *selection*. The evidence IDs
are divided by hash into *partitions*, each of which one reducer indexes. The *root* reducer runs
the statistical method of `forkline.pooling`, which sends the partitions *rounds* of queries and
adds their integer answers. docs/reduce.md has the design.

A request passes through `client`, `dispatch`, `coordinator.root` and `partitions.tree`.
"""

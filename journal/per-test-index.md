# The index of per-test scores

## Problem

A run has 8 million scores. Any subset of the indexed records must reduce to the same bits for any
partition count, with clusters and tag conflicts, in about 100 ms.

## Decisions

**Partition by test, not by cluster.** Hashing the cluster would keep all sums local, but a test's cluster
depends on which records are selected, because tags can conflict. Partitions would also depend on
`cluster_by`, so two runs could not be paired from their existing indexes. Partitions therefore return a
sum for each cluster and for each (branch, cluster) pair: at most one for each cell, and only with
`cluster_by`.

**Floats within a test, integers across tests.** The root fixes the order of records, so a test's sum
needs no fixed point. The mean of the tests is added exactly, by exponent, in the first round. One outlier
of 1e30 outside a slice thus costs the slice no precision, and no round is needed to find a scale.

**Cells are materialized.** Slices, factors and pairs then reuse three kernels. It costs 12 bytes for each
cell during a reduce, 96 MB for a flat lineage.

## Speed

40,000 workers, 90% shared, on a fully loaded 32-core VM on which repeats differed by up to 2 times.

| Step | Building cells, 16 branches | Hashing cells, flat | Jackknife, flat |
|---|--:|--:|--:|
| First version | 75 ms | 56 ms | 62 ms |
| Prefetching segments and per-test rows; branch-free cell list | 70 ms | 20 ms | 57 ms |
| Prefetching the next record's accumulators | 59 ms | | |
| The same, at a quieter time | 30 ms | 13 ms | 31 ms |
| Prefetching in the output loop; branch-free jackknife (reverted) | 40 ms | 17 ms | 72 ms |

The branch-free cell list alone gained nothing: each store's address waited for a cache miss. What remains
is mostly cache misses, because a branch's records are visited in ID order and not in arrival order.
Pass/fail scores add exactly in any order, so they could be visited sequentially; that was not built.

The aim of 100 MB for the index was missed. Scores take 89 MB (5 bytes for each pass/fail score, and 24
bytes and the name for each distinct test), and the evidence index 64 MB. The second stays because one
record without scores makes the run need it. Keys alone are 256 MB for 8 million distinct tests.

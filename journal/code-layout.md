# The layout of the source and the tests

## Problem

A design review of 0.4.0 found 17 modules in the package's root, one flat directory for the command line, and import cycles. Test files were
named after the bugs that they showed, so nobody could tell where a module's tests were. The only test run took 12 minutes on 8 workers.

## Import cycles

The layering test checked only the top-level packages. A check of every level found three cycles between modules, and cycles between the
subpackages of `pooling`, `reduce`, `replication`, `service`, `records` and `importers`.

| Option | Outcome |
|---|---|
| Test only for cycles between modules | Needs three small changes. But seven parts of `pooling` import each other, so a reader has no order in which to read them |
| Invert the dependencies with protocols | Not tried: Numba kernels cannot call through them, and each would have one implementation |
| Move each file to the layer that it already has | Chosen. The modules were almost acyclic; only their directories were wrong |

`pooling` was divided by feature, and each feature had its queries, their answers and the method that asks them. Those depend on each other in the
same order in every feature, so they are now the packages `queries`, `answers` and the methods' own.

Only two cycles needed a change of code. The logs of a table now carry the function that encodes them, and the flags of the analyses have their own module.

## Splits

The reconciler became three classes: its loops, the jobs of pending runs, and the sweeps. Sixty simulator seeds gave the same trace digests before and after.
`schema.py`, the sources of commands, their options and the views of results were split by moving whole definitions.

The code for data of earlier releases was meant to move to `migrations`. What remains in the protocol runs when such a value is read from etcd or from
a returning disk, and not once at a start, so it stayed.

A search for dead code found three unused functions. One for duplicates found mostly declarations of the same shape, and no repeated logic worth a helper.

## Tests

405 test files became 327, in directories that mirror the package. The 6,633 collected test names were the same before and after. Two merges failed and were undone:
one made two tests share a run ID on the module's cluster, and one created an import cycle. Files with an autouse fixture were renamed and not merged.

| Test functions that take less than | Tests | Sum of their times |
|---|---|---|
| 0.3 s | 2,819 | 112 s |
| 0.7 s | 3,708 | 284 s |
| 2 s | 4,764 | 721 s |
| All | 6,613 | 5,060 s |

`scripts/test --quick` uses 0.7 s. Its 3,696 tests took 152 s on three cores of a loaded machine; their sum was 398 s, because the first remaining test of a module now pays for its cluster.
The slow tests are listed in one generated file. A decorator on each of 800 functions would go out of date.

In the whole run, the tests' times summed to 620 s for each of 8 workers, but the run took 802 s: a test of 145 s had started last. The five longest
single-process tests now start first. No test was shortened, because the expensive ones are searches whose power is their number of seeds.

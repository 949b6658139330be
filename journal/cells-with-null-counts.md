# Cells that count their nulls

## Problem

The score index dropped nulls. To impute them, `forkline-scores/3` copied a partition's scores for each end of the range, and pooled the copy from the start.
Those copies took half of a comparison's time. The index also lost the position of a null, which the selection of retries needs.

## Design

A metric's segment lists every test of its record, with nulls in place. A cell has three sums: the scores' total, their weight, and the weight of the nulls.
Any imputed score is then one division when the cell is read. Tied attempts get their weights before any grouping, so cells add over records and over groups.

Each sum is accumulated in two 64-bit words, scaled by the largest magnitude. It does not depend on the order of its terms, and a term can be subtracted exactly.
**The sums are still built in each reduce,** and cached as floats. To keep them as records arrive, keep the accumulators, rescale them when the largest magnitude
passes a power of two, and subtract the old entries of a slot whose ties change.

| Option | Why not |
|---|---|
| One word for a sum | A cell of one score would no longer equal that score |
| Weights in multiples of 1 / 720,720, so that ties divide evenly | The same, and few slots fit |
| A scale for each test | It needs a further pass, and matters only for scores 10¹⁰ times apart |

None of the three was built.

## Measurements

`experiments/reduce_shapes.py` gives CPU seconds on one core, and rounds. Each figure is one run on a machine with a load average of 6 to 40, so differences under a quarter are noise.
The middle columns have the interval of 0.4.0, and the last has that of `forkline-scores/4`.

| Shape, 40,000 workers | | 0.4.0 | First version | Direct sums, separate means | Final |
|---|---|--:|--:|--:|--:|
| `plain` | Result | 0.08, 4 | 0.42 | 0.18 | 0.21, 7 |
| | Comparison | 0.37, 8 | 1.03 | 0.86 | 0.88, 14 |
| `realistic` | Result | 5.3, 93 | 3.0 | 2.5 | 2.2, 46 |
| | Comparison | 16.6, 141 | 14.4 | 8.4 | 5.2, 73 |
| `realistic-private` | Result | 4.1, 89 | 4.2 | 3.5 | 2.8, 39 |
| | Comparison | 16.9, 138 | 26.4 | 15.3 | 13.0, 67 |
| `single-task` | Result | 2.4, 216 | 0.9 | 0.8 | 0.6, 26 |
| | Comparison | 11.0, 447 | 6.1 | 4.5 | 2.4, 74 |
| `single-task-declared` | Result | | 0.7 | 0.5 | 0.5, 17 |
| | Comparison | | 4.1 | 2.5 | 1.5, 40 |

The first version wrote every score as a row of five floats before it added it, and cached a table together with its cells. A comparison with private tests then
summed cells 81 times. Adding the records without repeats or ties directly cut a pass from 90 to 55 ms. Caching the means apart lets the other side of a comparison read them without the cells.
The final version also has a larger cache, and a separate one for slices. With one cache of twice the index, 32 slices took 2.7 times the memory of 4.

A plain run is slower than in 0.4.0, whose kernel added equal lists of tests in vectors. The retry bound also adds a pass over its scores.

# The cost of the method for scores

## Problem

A dashboard's reads of one run each repeated the whole method, and the method was slow at any size.
On the shapes of `benchmarks.main_job --shape`, the root alone took 0.45 to 0.7 s of CPU for a result of 40,000 workers, and up to 2.9 s for a comparison.
A result of 40 workers took 29 to 54 ms, which at 27 reads a second is a whole core.

The profile had three parts. Each metric sorted and hashed all records several times to find the same factors. Each read found the designs again.
And a result has 5 to 71 fits, most of them for pass@k, each of which cost 1 to 3 ms of Python.

## Roofline

The design needs about 60 passes over the records for a run and 10 for each metric: at 0.1 ms a pass of 40,000, about 11 ms.
A fit needs about 20 quantiles of 1 us and a few passes over its groups, and a monotone bound 50 evaluations: 2 to 4 ms for a result.
So the root's floor is about 15 ms at 40,000 workers, and 3 ms for a small run.

## Changes

The figures are milliseconds of the root's CPU, without the partitions' answers, for undeclared runs. They were taken on one core of a shared
32-core Xeon VM with a load average of 1 to 35, where repeats differed by up to a half. The first row had the least load.

| Step | Single-task result | Its comparison | Realistic result | Single-task result of 200 to 1,000 workers |
|---|--:|--:|--:|--:|
| Start | 715 | 2,865 | 529 | 72 |
| 1 to 3 | 116 | 166 | 157 | 47 |
| 4 | 106 | 70 | 117 | 21 |
| 5 and 6 | 69 | 40 | 121 | 21 |

1. **Factors belong to the records, not to a metric.** Metrics with equal test counts share one `RecordSet`, and a hash table and a counting sort replace `np.unique` and `lexsort`.
   Finding the hypotheses was 480 of the 780 profiled ms of a single-task result.
2. **Branches without a common test are not searched for copies of each other.** Every test that passed all eight trials had made its branch a suspect, and so had all records ranked:
   140 ms in the root and 170 ms in the partition, and six times that in a comparison. The ranks could omit no branch with a score.
3. **A record set caches designs and unsliced results.** After a result, another metric fell from 618 to 11 ms, a slice from 641 to 25, and an explanation from 892 to 82.
   Steps 1 to 3 were one rewrite, so their own gains come from the profile and from these later reads.
4. **Terms, margins and the monotone search are compiled.** Kernels call SciPy's own quantile functions, so no formula changed.
5. **A metric's column reads the index's summaries in place.** Its copy had taken 13 ms of a realistic result, and 56 ms of a single-task one with a roster.
6. **A compared slice gets full fits of its own runs only if a fit of the branches and the paired sums leave `informative_branch_size` possible.**
   In a realistic comparison with 32 decided slices, 45 of those 128 fits remained, and the total fell from 2.2 to 1.6 s.

These are the final totals in one process, with the root's part in brackets, as the best of 3 to 10.
Each read follows the result of the same record set, and both sides of the comparison are pooled. The index already has its sums.

| Workers | Run | Result | Explanation | Metric | Slice | Comparison |
|--:|---|--:|--:|--:|--:|--:|
| 200 | Single-task | 42 (21) | 62 (32) | 2 (2) | 13 (6) | 110 (48) |
| 200 | Single-task, declared | 34 (14) | 68 (34) | 3 (2) | 10 (5) | 101 (43) |
| 200 | Realistic | 38 (13) | 58 (24) | 6 (3) | 20 (9) | 142 (47) |
| 40,000 | Single-task | 132 (69) | 67 (28) | 10 (5) | 36 (16) | 139 (40) |
| 40,000 | Single-task, declared | 198 (95) | 75 (41) | 13 (8) | 32 (13) | 141 (38) |
| 40,000 | Realistic | 541 (121) | 437 (57) | 80 (6) | 110 (33) | 1,439 (469) |
| 40,000 | Realistic, declared | 500 (137) | 408 (83) | 85 (9) | 103 (21) | 1,769 (553) |

## Checks

2,437 inputs of the test suite were explained or compared before and after each step. Two changes showed:

- Step 2 changed one bound of a filled estimate in two inputs. A branch with only nulls had counted as a copy, because two of its records were equal.
- Step 4 changed pass@k intervals in 79, by at most 2e-14 of their value. Such a fit now scales each term's variance, and no longer copies its groups.

The property test of interleaved reads also found a division by zero: a record in which only one test counted kept the spread of all of its scores.

## What failed, and what remains

- The cache first needed two values to become pure. The shifts for retries had been memoized in the order of the calls, and a comparison asked whether any earlier step had ranked the records.
- We expected the quantile functions to dominate a fit. They take 1 us; the Python around them took the rest.
- The first filter of step 6 used only the size of the shift. It left 84 of the 128 fits, because the floor's margin is far below the real one.
- A small result is still four times the goal of 10 ms, and no function of the root has over a fifth of its time. The 42 pass@k fits of an undeclared single-task run are nearly half.
  One query and one kernel for all k would remove most of that, but would repeat the logic for strata and several tags. It was not built.
- A realistic comparison makes three paired fits for each decided slice, each with a pass over 8,000 lineages of both runs.
- The code grew by about 700 lines. Compiled loops are longer than the NumPy expressions that they replace.

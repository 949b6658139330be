# Comparisons from summaries

## Problem

A comparison of two realistic runs of 40,000 workers took 5.4 s of CPU if no reducer held the baseline, and 1.6 s if both runs were pooled. Its queries joined the
two indexes, so the only storable form of a baseline was its index with the kept tables, 676 MiB ([gate-latency.md](gate-latency.md)).

## What a paired fit reads

A group's sum is Σ s (d + e) over its cells. Here s is the cell's share of its test, e its distance from the run's own mean on that test, and d the test's difference.
Only d depends on the other run, and d is a number for each test. So a run's side is a sparse matrix of tests by groups, with s and e in each cell.

| Option | Outcome |
|---|---|
| Each run's own variance terms, added to the paired tests' term | Not built. For private tests a fork's effect is in d and not in e. The own variance then has the unpaired noise of the tests, which hides effects that matter to a difference |
| Contrasts within shared tests, summed by group and slice, and an owner for each private test | Not built. It is the smallest form. But sums by group cannot drop the tests that the other run lacks, need a pass for each tag at the seal, and change the variance estimator |
| **The matrices, sorted by test** | Chosen. Any subset, slice or weighting is a list of rows, and the terms stay the same |

Three parts of the method did not fit, and changed:

- **Lineages** would be 2.2 million cells for each metric. The multipliers for equal siblings within a branch now come from the run's own fit, and scale the shares of the
  branch's cells. What they change within a cell is one offset for each branch. Branches are still equalized on each sample.
- **Workers without a lineage** are branches, so their matrix would be the whole index. Above a million scores, over 1,024 groups of similar size merge into 1,024.
- **A slice's `has_informative_branch_size`** took up to four fits of the single runs. It now tests the branches in the paired sums.

The bounds of 40 paired designs of the calibration equal the earlier ones within 1e-7. The realistic interval moved from 0.01634 to 0.04802, to 0.01636 to 0.04801.

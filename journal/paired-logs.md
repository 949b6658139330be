# Comparing two eval logs

## Problem

The ship decision is `forkline compare new.eval old.eval`. An importer makes one record of a log, and
two single records reveal nothing about their correlation, so `compare` treated them as independent.
That covers, but two models mostly pass and fail the same samples. With 1,000 samples, true pass rates
of 0.73 and 0.70 and a latent correlation of 0.95, it detected the difference in 13% of trials. A paired
t interval detected it in 90%.

## Options

Each cell is coverage of the 95% interval, median half-width, and the fraction of trials with a lower
bound above 0. Pass/fail scores are thresholded Gaussians with latent correlation r. There were 2,000
trials, or 600 for one record a sample.

| Samples, rates, r | Unpaired | One record a sample | Paired z | Newcombe (chosen) |
|---|---|---|---|---|
| 1,000, 0.73 / 0.70, 0.95 | 1.000, 0.040, 13% | 0.955, 0.020, 87% | 0.949, 0.018, 90% | 0.953, 0.019, 89% |
| 200, 0.999 / 0.97, 0.99 | 0.984, 0.030, 63% | 0.998, 0.100, 2% | 0.936, 0.024, 83% | 0.982, 0.030, 66% |
| 50, 0.98 / 0.90, 0.9 | 0.991, 0.115, 24% | 0.950, 0.110, 12% | 0.910, 0.076, 57% | 0.982, 0.103, 27% |
| 10, 0.05 / 0.0001, 0.5 | 1.000, 0.309, 0% | 1.000, 0.577, 0% | 0.394, 0.000, 1% | 1.000, 0.309, 0% |
| 100 Gaussian scores, 0.9 | 1.000, 0.056, 0% | 0.997, 0.025, 30% | 0.947, 0.017, 61% | 0.950, 0.018, 60% |
| 100 log-normal scores, 0.9 | 1.000, 0.366, 2% | 0.983, 0.188, 53% | 0.945, 0.142, 79% | 0.947, 0.144, 78% |

**One record a sample** needs no new statistics, and was the first choice after a test at a pass rate
near 0.7. It was wrong to generalize from that: near a rate of 1 it is three times wider than not
pairing at all.

**The paired z interval** is the usual advice. It undercovers at extreme rates, and has zero width when
the logs agree on every sample.

**Newcombe's interval** combines each log's own asymmetric margins with the correlation of the paired
scores, as in `confIntPairedProportion` of the R package biostatUZH. For continuous scores the same
formula is the paired t interval. Dividing by the spread of the whole logs extends it to logs that
share only some samples: with half of 200 in common it covers 0.963 at a half-width of 0.072, against
0.090 unpaired. It also covers under negative correlation (0.965 at r = -0.8), where the unpaired
interval does not (0.918).

## The continuity correction

Newcombe subtracts 1/2 from the sum of products of pass/fail deviations. Here that is scaled by each
side's smallest step between distinct scores, so it applies in part to means over epochs and vanishes
for continuous scores. With 100 samples, rates 0.52 / 0.50 and r = 0.999:

| Correction | Coverage | Half-width |
|---|---|---|
| 0 | 0.877 | 0.029 |
| 1/2 (chosen) | 0.986 | 0.035 |
| 1 | 1.000 | 0.041 |

## Outcome

This path applied only to two log files, because a run stored means. Once records kept their scores, the
per-test comparison covered logs, tables and runs alike, and the separate path was deleted.

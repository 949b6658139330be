# Clusters whose size predicts their score

## Problem

With log-normal cluster sizes and effects that follow the log size, one bound missed in up to 15% of runs with 12 or 25 clusters. A denser grid showed 11% for 60 clusters at a rate of 0.9.

The simulation's truth is the estimand: the expected score of a random test, so a cluster counts by its size. The misses are samples without a large cluster.
They have a high estimate, a small spread and even weights, so no variance estimator sees the error.

The [earlier term](interval-power.md#clusters-whose-size-predicts-their-score) ignored sizes below the average, subtracted the trend's noise, and added in quadrature after the allowance for skewness.
Each of those steps removed most of the signal in exactly those samples.

## Options

The margins of 3,000 runs were tabulated for each design: 8 to 150 clusters, size shapes of 0.5 and 1, correlations of 0.6 to 1, effects of 0.4 and 0.8, and five kinds of scores. Each option got the least factor that
keeps the worst design near 3.5%. The cost is the mean margin of runs with effects and without a correlation, over that without any term.

| Statistic, added to the standard error | Cost, 12 clusters | 18 clusters |
|---|--:|--:|
| Distance to the mean of the largest 30% of the weight | 2.23 | 1.48 |
| Distance to the mean under squared weights | 1.45 | 1.32 |
| Covariance with the standardized log size, with sizes below the average equal | 1.48 | 1.32 |
| The same over all sizes, less half of its noise | 1.65 | 1.28 |
| **The same without a threshold** | 1.25 | 1.21 |

Wrong guess: a threshold makes the term cheap for chance trends. The samples that miss have a weak trend too, so the factor must grow by more than the threshold saves.

A sample with a dominant cluster rarely lacks a larger one. The factor (1 − the largest weight)³ lowered the cost for SWE-bench's repository sizes from 1.37 to 1.11, and for one cluster with 80% of the tests from 1.24 to 1.00.

## Monotonicity

A monotone lower bound of a run is at least that of the run with every cluster lowered to the largest one's score. That run has no trend, so its bound is near that score, unless all uneven clusters get a wide interval.
With 20 clusters, the largest is smaller than a random test's cluster in 3% of samples, and its score has noise. So a monotone bound cannot extrapolate far enough.
`python -m experiments.monotone_size_trend` measures that rule at a rate of 0.8, in 1,000 runs:

| Clusters | Misses at a correlation of 1: monotone | Size trend | Mean margin without a correlation: monotone | Size trend |
|--:|--:|--:|--:|--:|
| 20 | 8.4% | 1.5% | 0.221 | 0.224 |
| 25 | 5.8% | 1.7% | 0.206 | 0.198 |
| 60 | 0.1% | 0.7% | 0.163 | 0.116 |

This is a measurement and no proof. Linear statistics inside the monotone search were worse: 8% to 21% at 22 clusters, at any factor, because lowering a few small clusters erases them.

**A false pass is worse than a bound that is not monotone.** So the trend reads the scores as they are, and only widens, as the bounds for undeclared retries do.
It is 0 if the log sizes have a standard deviation of at most 0.25, so forks and clusters of about equal sizes keep a monotone bound.

The opposite envelope is monotone too: the *lowest* bound of any run with higher scores. It only widens, so it keeps the coverage. But raising the small clusters to 1 costs little weight and creates a trend.
Four such runs already give these mean margins, at a rate of 0.7 without a correlation, in 40 runs each. It was not kept.

| Clusters, shape of their sizes | Size trend | Envelope, at least | Largest rise of today's bound from one further failure |
|---|--:|--:|--:|
| 20, 0.6 | 0.109 | 0.265 | 0.023 |
| 20, 1 | 0.131 | 0.345 | 0.039 |
| 60, 1 | 0.061 | 0.107 | 0.005 |

## Result

Each miss rate is that of the worse bound in 1,000 runs. The fit used designs like those of the first row, and the decisions on SWE-bench led to the factor for a dominant cluster.

| Designs | Before | After |
|---|--:|--:|
| Worst of `informative_sizes` (before: 400 runs) | 15.5% | 3.3% |
| Exponential sizes, or a shape of 0.7; 14 or 28 clusters | 7.6% | 1.6% |
| Pareto sizes of infinite variance; 14 and 28 clusters | 17.3%, 15.5% | **7.1%, 3.9%** |
| A tenth of the clusters have ten times the size; 14 and 28 clusters | 17.5%, 9.2% | **14.1%, 7.5%** |
| Comparisons at a correlation of 1; 12 and 25 clusters | 13.3%, 6.2% | **4.0%**, 1.4% |
| Median width of those single runs without a correlation | 1 | 1.11 to 1.25 |
| Decisions on 435 pairs of SWE-bench Verified results by repository; a CR2 t test makes 302 | 281 | 276 |
| Decisions on 190 pairs of METR's agents by task family; a CR2 t test makes 162 | 147 | 145 |

Without clusters, both data sets keep all decisions of the paired t test. The bold rows remain a known issue: 23% of the samples of 14 clusters with two sizes have no large one, and so no trend to read.

## More skewed sizes

With a shape of 2 and a correlation of 1, further clusters did not help: 12, 25 and 60 all missed in over 20% of runs. These options had 500 runs of each design. s is the unweighted standard deviation of the log sizes.
The costs are mean lower margins without a correlation, over the earlier ones.

| Option | Shape 2: 12 clusters | 25 | Pareto, 14 | Two sizes, 14 | Cost: even sizes | Shape 1 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 23.2% | 25.4% | 8.6% | 18.2% | 1 | 1 |
| The trend times s⁴, from s = 1 on | 9.6% | 4.8% | 8.6% | 18.2% | 1.00 | 1.05 |
| No factor for a dominant cluster, from s = 1.5 on | 11.2% | 10.2% | 8.6% | 18.2% | 1.00 | 1.03 |
| Four times the trend | 3.2% | 1.8% | 3.0% | 15.6% | 1.25 | 1.24 |
| A further standard error in every run | 7.4% | 12.8% | 3.0% | 6.4% | 1.92 | 1.68 |
| **The trend times 1 to 4, as s rises from 1 to 1.4** | 9.2% | 4.0% | Not measured | Not measured | Not measured | 1.06 |

The last row made comparisons on SWE-bench Verified's 12 repositories 1.49 times as wide, and cost 20 of 117 simulated decisions, without covering 12 clusters. So the gain starts at 12 clusters and is whole from 18 on.
The product measures s with roots, which understate it, and ramps from 0.95 to 1.35. With new seeds, and 500 runs for each miss rate:

| Design | Before | After |
|---|--:|--:|
| Shape 2, correlation 1: 25 and 60 clusters | 26.8%, 21.6% | 4.6%, 0.6% |
| Shape 2, correlation 0.6, 30 clusters of normal scores | 10.4% | 6.8% |
| Shape 1.7, correlation 0.8, 20 clusters | 4.2% | 2.4% |
| Shape 2, correlation 1, 12 clusters | 21.0% | 21.0% |
| Median width without a correlation: shape 0.6, 1 and 1.7 | 1 | 1.00, 1.01 to 1.04, 1.29 |
| Decisions on 190 pairs of METR's agents by task family, from each task's mean | 126 | 126 |

Two sizes cannot be covered cheaply. Of the samples of 14 clusters, 23% have no large one, and are also samples of a population of even clusters. There the large clusters would hold 53% of the tests,
so an interval that covers both must reach their score's effect in every run of even clusters.

## Gates relied on monotone bounds

A gate pools the run with its nulls at the unfavourable end. With the size trend that can raise the bound: zeros in small clusters hide the trend. With 12 log-normal clusters and
4% nulls, 5.5% of 800 runs passed at their true score, against 1.1% of the complete runs. With clusters, each bound of a gate now also covers the reported interval, which gave 0.6%.
Applying that to every run also widened gates of few forks, whose imputed interval is already calibrated.

# Graded retries, and retries beside a shared suite, biased the estimate

**Found by** an independent tester (a model); the graded case was a recorded limit.

**Symptom.** 64 workers with 180 shared and 20 private tests retried their failures: bias +0.135, no coverage, no
warning. Graded retries: +0.089, no coverage. Retries that were found but ambiguous kept a bias of up to 0.11.

**Cause.** The one detector counted tests that pass all attempts. It needs pass/fail scores, and a shared suite switched it off.

**Fix.** A second detector, `attempt_counts.py`, correlates a test's mean with its number of attempts, on any scale and
in either direction. It compares tests only within a shared suite or outside all suites, so a harder suite is no retry,
and it allows for the workers' design effect. Record sizes often show the order: a retry has no test of its own, and is
smaller than the attempt before it. If the first records differ from the whole as regression to the mean predicts, they
give the estimate. Other readings now widen the interval on their own side only. The two runs cover 98% and 100%.

| Design, 200 trials | Bias before | Bias | Width before | Width |
|---|--:|--:|--:|--:|
| `third_of_failures` | 0.020 | 0.000 | 0.095 | 0.067 |
| `with_reexecutions` | 0.012 | 0.002 | 0.337 | 0.205 |
| `with_core` | 0.089 | 0.002 | 0.588 | 0.228 |
| `three_forks` | 0.111 | 0.001 | 0.707 | 0.440 |
| `eight_forks` | 0.109 | -0.001 | 0.825 | 0.575 |
| `passes_carried_over` | 0.074 | 0.074 | 0.239 | 0.299 |
| `sound_hard_repeated` | 0.002 | 0.002 | 0.083 | 0.256 |

A third rule finds records on the same tests that carry good scores over, graded or beside a shared suite, by the signs
of their differences. Graded passes that were carried over went from 0% to 100% of 150 trials.

**Cost.** The widths above were measured while workers without a lineage were still shards. The last row: hard tests that are repeated by design give the records of graded retries. Runs whose tests have
unequal numbers of holders take two more rounds, which made the reduce of 40,000 records take 0.21 s, from 0.04 s; with tests of Zipf popularity it takes 0.82 s. Carried passes keep their bias, since equal records show no order; the interval covers.

**Wrong guess.** Comparing the first records with the mean of all attempts left a bias of 0.058 with eight forks. That
mean is nearly unbiased; the estimate, which averages within each fork first, is not.

**Test.** `tests/pooling/scores/test_separate_attempts.py`.

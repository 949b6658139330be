"""Records that do not show the tail of their scores, or whether an ID is a test's input."""

import numpy as np
from scipy import stats

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.coverage import measure_mean_coverage, summarize_rows


@xfail_with_trigger("a mean of few signed scores gets the margin of long-tailed costs")
def test_mean_of_few_signed_scores_has_student_upper_margin(has_trigger):
    scores = stats.zscore(np.random.default_rng(0).normal(size=30)) + (0.5 if has_trigger else 5)

    result = pool(summarize_rows(scores[None]))

    ratio = (result.interval.upper - result.estimate) / stats.sem(scores) / stats.t.ppf(0.975, 29)
    assert_correct(ratio < 1.5, ratio)


@xfail_with_trigger("the long-tail margin of a mean is limited from 30 scores on")
def test_mean_of_very_long_tailed_costs_is_covered(has_trigger):
    def draw_result(rng):
        return pool(summarize_rows(rng.lognormal(0, 2, (1, 100 if has_trigger else 30))))

    coverage = measure_mean_coverage(draw_result, np.exp(2))
    assert_correct(coverage >= 0.88, coverage)

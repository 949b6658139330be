"""With skewed effects or scores, some intervals of means miss mostly on one side."""

import numpy as np
from scipy import stats

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.test_skewed_effects import TRIAL_COUNT, build_forks, build_record


@xfail_with_trigger("means of continuous grades do not show their range")
def test_lower_bound_exceeds_the_mean_grade_in_a_fortieth_of_the_runs(has_trigger):
    score_range, rng, miss_count = None if has_trigger else (0, 1), np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        effects = rng.normal(stats.norm.ppf(0.9) * np.hypot(1, 0.8), 0.8, (8, 1))
        rows = stats.norm.cdf(rng.normal(effects, 0.8, (8, 100)) / 0.6)
        result = pool(build_forks(rows, has_scores=False), score_range=score_range)
        miss_count += result.interval.lower > 0.9
    assert_correct(miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025), miss_count)


@xfail_with_trigger("costs that miss their tail have both a low mean and a small spread")
def test_upper_bound_is_below_the_mean_cost_in_a_fortieth_of_the_runs(has_trigger):
    cost_stddev, rng, miss_count = 1.5 if has_trigger else 0.1, np.random.default_rng(0), 0
    for _ in range(2000):
        record = build_record(0, rng.lognormal(0, cost_stddev, 100).tolist(), has_scores=False)
        miss_count += pool([record]).interval.upper < np.exp(cost_stddev**2 / 2)
    assert_correct(miss_count <= stats.binom.ppf(0.999, 2000, 0.025), miss_count)

"""With skewed effects or scores, some intervals miss mostly on one side."""

import numpy as np
import pytest
from scipy import stats

from forkline import compare, explain, plan, pool
from forkline.pooling.scores import score_scale
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.test_skewed_effects import TRIAL_COUNT, build_forks, build_record, draw_passes


@xfail_with_trigger("scattered failures hide the skewness of fork effects")
def test_lower_bound_exceeds_the_pass_rate_in_a_fortieth_of_the_runs(has_trigger):
    pass_rate, rng, miss_count = 0.97 if has_trigger else 0.5, np.random.default_rng(0), 0
    failure_rate = 0.03
    for _ in range(TRIAL_COUNT):
        rows = draw_passes(rng, pass_rate, 0.8)
        rows &= rng.random(rows.shape) > failure_rate
        result = pool(build_forks(rows, has_scores=True))
        miss_count += result.interval.lower > pass_rate * (1 - failure_rate)
    assert_correct(miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025), miss_count)


@xfail_with_trigger("a difference of per-test scores does not allow for skewed effects")
def test_run_with_fork_effects_beats_an_equal_baseline_in_a_fortieth_of_the_runs(has_trigger):
    pass_rate, rng, miss_count = 0.9 if has_trigger else 0.5, np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        runs = (draw_passes(rng, pass_rate, effect_stddev) for effect_stddev in (0.8, 0.0))
        comparison = compare(*(build_forks(rows, has_scores=True) for rows in runs))
        miss_count += comparison.interval.lower > 0
    assert_correct(miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025), miss_count)


@xfail_with_trigger("means of continuous grades do not show their range")
def test_lower_bound_exceeds_the_mean_grade_in_a_fortieth_of_the_runs(has_trigger):
    score_range, rng, miss_count = None if has_trigger else (0, 1), np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        effects = rng.normal(stats.norm.ppf(0.9) * np.hypot(1, 0.8), 0.8, (8, 1))
        rows = stats.norm.cdf(rng.normal(effects, 0.8, (8, 100)) / 0.6)
        result = pool(build_forks(rows, has_scores=False), score_range=score_range)
        miss_count += result.interval.lower > 0.9
    assert_correct(miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025), miss_count)


@pytest.mark.parametrize("has_scores", [False, True])
@xfail_with_trigger("costs that miss their tail have both a low mean and a small spread")
def test_upper_bound_is_below_the_mean_cost_in_a_fortieth_of_the_runs(has_trigger, has_scores):
    cost_stddev, rng, miss_count = 1.5 if has_trigger else 0.1, np.random.default_rng(0), 0
    for _ in range(2000):
        record = build_record(0, rng.lognormal(0, cost_stddev, 100).tolist(), has_scores)
        miss_count += pool([record]).interval.upper < np.exp(cost_stddev**2 / 2)
    assert_correct(miss_count <= stats.binom.ppf(0.999, 2000, 0.025), miss_count)


@xfail_with_trigger("a plan allows for skewed clusters, and the comparison that it plans does not")
def test_plan_does_not_depend_on_the_allowance_for_skewness(monkeypatch, has_trigger):
    def plan_test_count(seed):
        rows = draw_passes(np.random.default_rng(seed), 0.97 if has_trigger else 0.5, 0.4)
        scores = {f"t{index}": passed for index, passed in enumerate(rows.ravel().tolist())}
        tags = {test: {"repo": str(index // rows.shape[1])} for index, test in enumerate(scores)}
        records = [{"worker_id": "w", "scores": scores, "tags": tags}]
        return plan(explain(records, cluster_by="repo"), 0.02).sizes[0].test_count

    test_counts = np.array(list(map(plan_test_count, range(20))))
    monkeypatch.setattr(score_scale, "compute_skewed_margins", lambda *_: (0.0, 0.0))
    ratio = np.median(test_counts / list(map(plan_test_count, range(20))))
    assert_correct(ratio < 1.25, ratio)

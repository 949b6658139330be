"""Near a bound of the range, the interval of forks with effects misses mostly on one side."""

import numpy as np
import pytest
from scipy import stats

from forkline import Record, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

TRIAL_COUNT, FORK_COUNT, TEST_COUNT, EFFECT_STDDEV = 600, 8, 200, 0.8


def build_record(index, scores, has_scores):
    test_ids = [f"t{index}-{offset}" for offset in range(len(scores))]
    arguments = [dict(zip(test_ids, scores, strict=True))] if has_scores else [scores, test_ids]
    return Record.from_scores(*arguments, worker_id=f"w{index}", lineage=["s", f"f{index}"])


@pytest.mark.parametrize("has_scores", [False, True])
@xfail_with_trigger("forks with a high pass rate also have a small spread")
def test_lower_bound_exceeds_the_pass_rate_in_a_fortieth_of_the_runs(has_trigger, has_scores):
    pass_rate, rng, miss_count = 0.9 if has_trigger else 0.5, np.random.default_rng(0), 0
    center = stats.norm.ppf(pass_rate) * np.hypot(1, EFFECT_STDDEV)
    for _ in range(TRIAL_COUNT):
        effects = rng.normal(center, EFFECT_STDDEV, (FORK_COUNT, 1))
        rows = (rng.normal(effects, 1, (FORK_COUNT, TEST_COUNT)) > 0).tolist()
        records = [build_record(index, row, has_scores) for index, row in enumerate(rows)]
        miss_count += pool(records).interval.lower > pass_rate
    assert_correct(miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025), miss_count)


@pytest.mark.parametrize("has_scores", [False, True])
@xfail_with_trigger("costs that miss their tail have both a low mean and a small spread")
def test_upper_bound_is_below_the_mean_cost_in_a_fortieth_of_the_runs(has_trigger, has_scores):
    cost_stddev, rng, miss_count = 1.5 if has_trigger else 0.1, np.random.default_rng(0), 0
    for _ in range(2000):
        record = build_record(0, rng.lognormal(0, cost_stddev, 100).tolist(), has_scores)
        miss_count += pool([record]).interval.upper < np.exp(cost_stddev**2 / 2)
    assert_correct(miss_count <= stats.binom.ppf(0.999, 2000, 0.025), miss_count)

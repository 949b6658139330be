"""Near an end of the range, effects widen the margin toward the middle, in both methods."""

import numpy as np
import pytest
from scipy import special, stats

from calibration.one_sided import MAX_MISS_RATE
from forkline import Record, pool

TRIAL_COUNT, FORK_COUNT, TEST_COUNT, EFFECT_STDDEV = 600, 8, 200, 0.8
# The scores of eight groups, with a pass rate of 0.95.
ROWS = (np.arange(TEST_COUNT) >= np.c_[[0, 1, 2, 5, 8, 12, 20, 32]]).astype(float)


def build_record(index, scores, has_scores):
    test_ids = [f"t{index}-{offset}" for offset in range(len(scores))]
    arguments = [dict(zip(test_ids, scores, strict=True))] if has_scores else [scores, test_ids]
    return Record.from_scores(*arguments, worker_id=f"w{index}", lineage=["s", f"f{index}"])


def build_forks(rows, has_scores):
    return [build_record(index, row, has_scores) for index, row in enumerate(rows.tolist())]


def draw_passes(rng, pass_rate, effect_stddev):
    center = stats.norm.ppf(pass_rate) * np.hypot(1, effect_stddev)
    effects = rng.normal(center, effect_stddev, (FORK_COUNT, 1))
    return rng.normal(effects, 1, (FORK_COUNT, TEST_COUNT)) > 0


@pytest.mark.parametrize("has_scores", [False, True])
def test_lower_bound_exceeds_the_pass_rate_in_a_fortieth_of_the_runs(has_scores):
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        records = build_forks(draw_passes(rng, 0.9, EFFECT_STDDEV), has_scores)
        miss_count += pool(records).interval.lower > 0.9

    assert miss_count <= stats.binom.ppf(0.999, TRIAL_COUNT, 0.025)


@pytest.mark.parametrize("has_scores", [False, True])
def test_upper_bound_of_failures_mirrors_the_lower_bound_of_passes(has_scores):
    passes, failures = (pool(build_forks(rows, has_scores)).interval for rows in (ROWS, 1 - ROWS))

    assert passes.lower < 0.86  # 0.889 if the variance is in proportion to the failure rate
    assert failures.upper == pytest.approx(1 - passes.lower)


@pytest.mark.parametrize("has_scores", [False, True])
def test_lower_bound_moves_with_the_score_range(has_scores):
    expected = pool(build_forks(ROWS, has_scores)).interval.lower

    result = pool(build_forks(1 + 4 * ROWS, has_scores), score_range=(1, 5))

    assert result.interval.lower == pytest.approx(1 + 4 * expected, abs=0.01)


@pytest.mark.parametrize("has_scores", [False, True])
def test_partial_credit_without_a_score_range_keeps_the_lower_margin(has_scores):
    rows = ROWS.copy()
    rows[-1, -1] = 0.5

    assert pool(build_forks(rows, has_scores)).interval.lower < 0.86


@pytest.mark.parametrize("cluster_by", [None, "repo"])
def test_clusters_have_the_lower_bound_of_forks(cluster_by):
    rows = ROWS[1:]  # Eight forks have a monotone bound, but eight clusters do not.
    scores = {f"t{index}": score for index, score in enumerate(rows.ravel().tolist())}
    tags = {test: {"repo": f"r{index // TEST_COUNT}"} for index, test in enumerate(scores)}

    result = pool([{"worker_id": "w", "scores": scores, "tags": tags}], cluster_by=cluster_by)

    expected = pool(build_forks(rows, has_scores=True)).interval.lower
    interval = result.interval if cluster_by else result.new_values_interval
    assert interval.lower == pytest.approx(expected, abs=0.002)
    assert interval.lower < 0.86


@pytest.mark.parametrize("has_scores", [False, True])
def test_fork_that_fails_whole_has_about_the_bound_of_one_failed_test(has_scores):
    rows = np.ones((100, 20))
    rows[0] = 0

    lower = pool(build_forks(rows, has_scores)).interval.lower

    assert -0.01 < lower - stats.binomtest(99, 100).proportion_ci().low < 0.003


def compute_miss_rate(lower, fork_count, test_count, failure_count):
    """Return the chance of up to `failure_count` failures, 0 or 1, at the mean `lower`."""
    points, weights = special.roots_hermitenorm(80)
    rates = special.ndtr(special.ndtri(lower) * np.hypot(1, EFFECT_STDDEV) + EFFECT_STDDEV * points)
    none, one = (
        np.average(stats.binom.pmf(n, test_count, 1 - rates), weights=weights) for n in (0, 1)
    )
    return none**fork_count * (1 + failure_count * fork_count * one / none)


@pytest.mark.parametrize(
    ("fork_count", "test_count", "failure_count"),
    [(8, 5, 1), (8, 30, 1), (12, 5, 1), (32, 6, 0), (256, 40, 0)],
)
def test_run_with_at_most_one_failure_is_covered(fork_count, test_count, failure_count):
    rows = np.arange(fork_count * test_count).reshape(fork_count, -1) >= failure_count

    lower = pool(build_forks(rows, has_scores=True)).interval.lower

    assert compute_miss_rate(lower, fork_count, test_count, failure_count) <= MAX_MISS_RATE

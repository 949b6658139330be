"""Workers that lack a few tests of a suite or of a shard are no clusters and no further shards."""

import numpy as np
import pytest

import forkline
from tests.pooling.design.test_worker_shares import draw_effects
from tests.pooling.means.builders import Z_95, RecordDict, build_record, get_half_width


def build_mean(worker: int, fork: int, tests: np.ndarray, estimate: float) -> RecordDict:
    return build_record(
        f"w{worker}",
        estimate,
        len(tests),
        evidence={"test_case": [f"t{test}" for test in tests]},
        lineage=["root", f"fork-{fork}"],
        sample_count=len(tests),
    )


def measure_omissions(worker_count: int, omitted_share: float) -> float:
    """Return the largest margin of 12 runs of one suite, over that of its tests."""
    rng, half_widths = np.random.default_rng(0), []
    for _ in range(12):
        scores, records = rng.normal(size=200), []
        for worker in range(worker_count):
            tests = np.flatnonzero(rng.random(200) >= omitted_share)
            estimate = rng.normal(scores[tests].mean(), 0.1)
            records.append(build_mean(worker, worker % 16, tests, estimate))
        half_widths.append(get_half_width(forkline.pool(records)))
    return max(half_widths) / Z_95 * 200**0.5


@pytest.mark.parametrize(
    ("worker_count", "omitted_share"),
    [(32, 0.002), (32, 0.05), (128, 0.002), (128, 0.01), (128, 0.05)],
)
def test_random_omissions_keep_the_width(worker_count: int, omitted_share: float) -> None:
    assert measure_omissions(worker_count, omitted_share) < 1.5


@pytest.mark.parametrize(("min_effect", "omitted_count"), [(-0.7, 20), (0, 4), (2, 20)])
def test_forks_that_lack_tests_keep_their_weight(min_effect: float, omitted_count: int) -> None:
    rng, records = np.random.default_rng(0), list[RecordDict]()
    for fork, effect in enumerate(draw_effects(32)):
        tests = rng.permutation(400)[omitted_count * (effect < min_effect) :]
        for estimate in rng.normal(0.3 * effect, 0.05, 16):
            records.append(build_mean(len(records), fork, tests, estimate))

    result = forkline.pool(records)

    # The forks and the tests give the margin 0.15. A part of the suite may also be a partial copy.
    assert result.interval.lower < -0.13
    if min_effect <= 0:  # Otherwise one fork has the whole suite, and may be the only original.
        assert get_half_width(result) < 0.3
        assert result.estimate == pytest.approx(0, abs=0.02)


@pytest.mark.parametrize("execution_count", [2, 4])
def test_interrupted_executions_of_sampled_tests_are_one_worker(execution_count: int) -> None:
    rng, records = np.random.default_rng(0), list[RecordDict]()
    for shard, effect in enumerate(draw_effects(512)):
        tests = rng.choice(2000, 200, replace=False)
        for execution in range(execution_count if effect > 1.3 else 1):
            estimate = 0.3 * effect + 1e-4 * execution
            records.append(build_mean(len(records), shard % 16, tests[3 * execution :], estimate))

    # The shards' mean is 0, and the tests alone have the margin 0.044.
    assert forkline.pool(records).interval.lower < -0.044

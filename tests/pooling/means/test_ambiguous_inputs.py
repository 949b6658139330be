"""Inputs that leave a question open: shards or draws, an unseen zero, and informative sizes."""

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.means.builders import RecordDict, build_record, get_half_width, list_ids


def build_workers(count: int, stddev: float, lineage: tuple[str, ...] = ()) -> list[RecordDict]:
    """Return workers with a standard error of 0.1, whose sample standard deviation is `stddev`."""
    estimates = stats.zscore(np.arange(count), ddof=1) * stddev
    return [build_record(f"w{i}", y, lineage=lineage) for i, y in enumerate(estimates)]


@pytest.mark.parametrize("count", range(2, 9))
def test_workers_without_a_lineage_are_draws(count: int) -> None:
    result = forkline.pool(build_workers(count, 1.0))

    assert get_half_width(result) == pytest.approx(stats.t.ppf(0.975, count - 1) / count**0.5)


def test_declared_shards_are_narrower_than_draws() -> None:
    result = forkline.pool(build_workers(2, 0.1), branch_depth=0)

    assert get_half_width(result) == pytest.approx(1.96 * 0.1 / 2**0.5, rel=0.01)


@pytest.mark.parametrize("slope", [0.0, 0.05])
def test_result_warns_if_branch_size_predicts_the_score(slope: float) -> None:
    rng = np.random.default_rng(0)
    records = [
        build_record(f"w{size}-{index}", rng.normal(slope * size, 0.1), lineage=["r", f"b{size}"])
        for size in range(1, 13)
        for index in range(size)
    ]

    assert forkline.pool(records).warnings == (("informative_branch_size",) if slope else ())


@pytest.mark.parametrize("worker_count", [1, 2, 10, 200])
def test_nearly_perfect_scores_allow_for_an_unseen_zero(worker_count: int) -> None:
    perfect, lowered = (
        forkline.pool(
            forkline.Record.from_scores(
                shard.tolist(), list_ids(f"w{i}", len(shard)), worker_id=f"w{i}"
            )
            for i, shard in enumerate(np.split(np.r_[score, np.ones(199)], worker_count))
        ).interval.lower
        for score in (1.0, 0.99)
    )

    assert max(perfect, lowered) <= 0.025 ** (1 / 200) + 1e-9
    assert lowered <= perfect
    if worker_count < 200:  # With one score each, the skewness extends the floor.
        assert lowered > perfect - 0.005


@pytest.mark.parametrize("worker_count", [1, 10, 200])
def test_lowering_one_perfect_score_does_not_raise_the_lower_bound_of_scored_shards(
    worker_count: int,
) -> None:
    perfect, lowered = (
        forkline.pool(
            (
                forkline.Record(
                    f"w{index}", scores={f"t{test}": 1.0 if test else score for test in tests}
                )
                for index, tests in enumerate(np.split(np.arange(200), worker_count))
            ),
            branch_depth=0,
        ).interval.lower
        for score in (1.0, 0.99)
    )

    assert perfect - 0.005 < lowered <= perfect


def test_declared_range_recovers_the_width_of_scores_far_from_zero() -> None:
    ratings = np.random.default_rng(0).uniform(1490, 1510, 200).tolist()
    records = [forkline.Record.from_scores(ratings, list_ids("game", 200), worker_id="w")]

    undeclared, declared = forkline.pool(records), forkline.pool(records, score_range=(1490, 1510))

    assert undeclared.interval.lower == pytest.approx(1500 * 0.025 ** (1 / 200), abs=2)
    assert get_half_width(declared) < 1.2 * 1.96 * stats.sem(ratings)

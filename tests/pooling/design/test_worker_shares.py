"""Siblings are even only if their weights in the estimate are, whatever their test counts."""

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.shared_test_designs import draw_design
from calibration.shared_tests import MAX_MISS_RATE, measure_design
from tests.pooling.means.builders import RecordDict, list_ids


def draw_effects(count: int) -> np.ndarray:
    """Return normal quantiles with the mean 0, in an order that is unrelated to the forks."""
    return np.random.default_rng(0).permutation(stats.norm.ppf((np.arange(count) + 0.5) / count))


def build_worker(
    shard: int, effect: float, private_count: float, shared_count: float, execution: int = 0
) -> RecordDict:
    tests = list_ids("shared", round(shared_count)) + list_ids(f"s{shard}", round(private_count))
    return {
        "worker_id": f"w{shard}-{execution}",
        "lineage": ["root"],
        "scores": dict.fromkeys(tests, float(effect) + execution * 1e-4),
    }


@pytest.mark.parametrize(
    ("private_slope", "shared_slope"), [(5, 0), (-5, 0), (5, -5), (0.6, 0)], ids=str
)
def test_interval_covers_equal_workers(private_slope: float, shared_slope: float) -> None:
    effects, private_counts = draw_effects(400), 20 + private_slope * draw_effects(400)
    shared_counts = 180 + np.rint(private_counts - 20) * (shared_slope / private_slope)
    rows = zip(effects, np.rint(private_counts), shared_counts, strict=True)

    interval = forkline.pool(build_worker(n, *row) for n, row in enumerate(rows)).interval

    # Student's margin for the workers' mean is 0.098. The last slope moves the estimate by 0.03.
    assert interval.lower < -0.09
    assert interval.upper > 0.09


def test_reexecuted_shard_is_one_sibling() -> None:
    effects = draw_effects(400)
    records = [
        build_worker(shard, effect, 20 + 5 * effect, 180, execution)
        for shard, effect in enumerate(effects)
        for execution in range(1 + (effect > 0.7))
    ]

    assert forkline.pool(records).interval.lower < -0.09


def test_interval_covers_equal_forks_with_equal_test_counts() -> None:
    effects = draw_effects(100)
    records = [
        build_worker(2 * fork + index, effect, 20 + round(6 * effect), 180 - round(6 * effect))
        | {"lineage": ["root", f"fork-{fork}"]}
        for fork, effect in enumerate(effects)
        for index in range(2)
    ]

    result = forkline.pool(records)

    assert result.interval.lower < -0.18
    assert "informative_branch_size" not in result.warnings  # A gate would refuse the run.


def test_worker_ids_of_reexecutions_do_not_change_the_interval() -> None:
    records = [
        build_worker(shard, effect, 20, 180, execution)
        for shard, effect in enumerate(draw_effects(100))
        for execution in range(2)
    ]
    renamed = [record | {"worker_id": record["worker_id"].split("-")[0]} for record in records]

    interval, expected = (forkline.pool(each).interval for each in (records, renamed))

    assert interval.lower == pytest.approx(expected.lower, rel=0.02)
    assert interval.upper == pytest.approx(expected.upper, rel=0.02)


def test_interrupted_execution_and_its_shard_are_one_sibling() -> None:
    """Workers have one to three private tests, and a third run again, often without the last."""
    lower, _, _ = measure_design(draw_design(1037), 100, seed=0).T

    assert np.count_nonzero(lower > 0) <= stats.binom.ppf(0.99, 100, MAX_MISS_RATE)


def test_reexecution_in_another_fork_is_no_further_worker() -> None:
    records = [
        build_worker(shard, effect, 20 + 5 * effect, 180, execution)
        | {"lineage": ["root", f"fork-{(shard + execution) % 40}"]}
        for shard, effect in enumerate(draw_effects(400))
        for execution in range(1 + (effect > 0.7))
    ]

    assert forkline.pool(records).interval.lower < -0.08


def test_names_do_not_decide_which_executions_are_linked() -> None:
    """Pairs of shards share a test, so the rare tests of a shard have two sets of holders."""

    def compute_upper_bound(prefix: str) -> float:
        records = []
        for shard, effect in enumerate(draw_effects(64)):
            for execution in range(1 + (effect > 0)):
                record = build_worker(shard, effect, 4 + round(effect) - execution, 20, execution)
                scores = record["scores"] | {f"pair-{shard // 2}": float(effect)}
                records.append(record | {"scores": {prefix + k: v for k, v in scores.items()}})
        return forkline.pool(records).interval.upper

    bounds = [compute_upper_bound(prefix) for prefix in "abcd"]

    assert bounds == pytest.approx([bounds[0]] * 4)


@pytest.mark.parametrize("fork_step", [0, 1])
@pytest.mark.parametrize(("omitted_count", "further_count"), [(4, 0), (0, 2), (4, 2)])
def test_unequal_executions_are_one_worker(
    omitted_count: int, further_count: int, fork_step: int
) -> None:
    records = []
    for shard, effect in enumerate(draw_effects(400)):
        for execution in range(3 if effect > 0.7 else 1):
            private_count = 20 + 5 * effect - omitted_count * execution
            record = build_worker(shard, effect, private_count, 180, execution)
            further_tests = list_ids(record["worker_id"], further_count * bool(execution))
            record["scores"] |= dict.fromkeys(further_tests, float(effect))
            fork = (shard + fork_step * execution) % 40
            records.append(record | {"lineage": ["root", f"fork-{fork}"]})

    # The shards' mean is 0, and Student's margin for it is 0.098.
    assert forkline.pool(records).interval.lower < -0.09


def test_executions_in_two_forks_share_the_effect_of_their_shard() -> None:
    """Each fork has half of the effect of twice as many shards, so the forks agree too well."""
    forks = np.random.default_rng(1).integers(100, size=(400, 2))
    records = [
        build_worker(shard, effect, 20, 180, execution)
        | {"lineage": ["root", f"fork-{forks[shard, execution]}"]}
        for shard, effect in enumerate(draw_effects(400))
        for execution in range(2)
    ]

    interval = forkline.pool(records).interval

    assert interval.upper - interval.lower > 2 * 0.09


def test_reexecution_in_another_small_fork_is_no_further_worker() -> None:
    """Each worker is alone in its fork, unless another shard runs again there."""
    records = [
        build_worker(shard, effect, 20 + 5 * effect, 180, execution)
        | {"lineage": ["root", f"branch-{(shard + execution) % 40}", f"fork-{shard // 40}"]}
        for shard, effect in enumerate(draw_effects(400))
        for execution in range(1 + (effect > 0.7))
    ]

    assert forkline.pool(records).interval.lower < -0.09


def test_workers_without_a_score_join_the_shard_of_no_other_worker():
    """Such workers had the label of the first record's shard, and names decide which is first."""

    def compute_lower_bound(prefix: str) -> float:
        records: list[RecordDict] = [
            {"worker_id": f"{prefix}a", "scores": {"t0": 1}},
            {"worker_id": f"{prefix}b", "scores": {"t6": None}, "trial": "seed"},
            {"worker_id": f"{prefix}c", "scores": {"t0": 0, "t4": 1}},
        ]
        roster = [{"worker_id": f"{prefix}d", "tests": ["t0", "t2", "t5"]}]
        return forkline.pool(records, roster=roster).filled_estimates[1].interval.lower

    assert np.ptp([compute_lower_bound(prefix) for prefix in "abcdefgh"]) < 1e-9

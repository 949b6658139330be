"""Beside shared tests, neither private tests nor re-executions let a worker's effect dominate."""

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.shared_tests import DESIGNS, MAX_MISS_RATE, measure_design
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    flatten_evidence,
    get_half_width,
    list_ids,
)

# Normal quantiles with the mean 0, in an order that is unrelated to the forks.
EFFECTS = np.random.default_rng(0).permutation(stats.norm.ppf((np.arange(320) + 0.5) / 320))


def build_shard(
    shard: int, private_count: float = 20, shared_count: float = 180, execution: int = 0
) -> RecordDict:
    """The effect has the standard deviation 0.5. Executions differ slightly, so none is a clone."""
    tests = list_ids("shared", round(shared_count)) + list_ids(f"s{shard}", round(private_count))
    return build_record(
        f"w{shard}-{execution}",
        EFFECTS[shard] / 2 + execution * 1e-4,
        len(tests),
        evidence={"test_case": tests},
        lineage=["root", f"fork-{shard % 16}"],
        sample_count=len(tests),
    )


def list_executions(omitted_count: int = 0) -> list[RecordDict]:
    """Run the best quarter of the shards again, without `omitted_count` of their tests."""
    repeated = np.flatnonzero(np.quantile(EFFECTS, 0.75) < EFFECTS).tolist()
    again = [build_shard(shard, 20 - omitted_count, execution=1) for shard in repeated]
    return [build_shard(shard) for shard in range(len(EFFECTS))] + again


def add_observations(record: RecordDict) -> RecordDict:
    observations = list_ids(f"log-{record['worker_id']}", 200)
    return flatten_evidence(record | {"evidence": record["evidence"] | {"log": observations}})


def assert_covers_equal_weights(records: list[RecordDict]) -> None:
    """The mean over the shards is 0, and the shared tests alone give it a margin of 0.13."""
    interval = forkline.pool(records).interval
    assert interval.lower < -0.13
    assert interval.upper > 0.13


@pytest.mark.parametrize(
    ("private_slope", "shared_slope"), [(3, 0), (-3, 0), (6, -6), (0, 8), (0, -8)]
)
def test_interval_covers_equal_weights_for_workers(private_slope: int, shared_slope: int) -> None:
    records = [
        build_shard(shard, 20 + private_slope * effect, 180 + shared_slope * effect)
        for shard, effect in enumerate(EFFECTS)
    ]

    assert_covers_equal_weights(records)


def test_a_few_private_tests_move_neither_the_estimate_nor_the_width() -> None:
    even = forkline.pool([build_shard(shard) for shard in range(len(EFFECTS))])

    result = forkline.pool([build_shard(shard, 20 + 3 * z) for shard, z in enumerate(EFFECTS)])

    assert abs(result.estimate) < 0.02
    assert get_half_width(result) < 1.1 * get_half_width(even)


def test_interval_covers_equal_weights_where_the_search_concentrates_the_weight() -> None:
    records = [build_shard(shard, 60 + 19 * effect) for shard, effect in enumerate(EFFECTS)]

    interval = forkline.pool(records).interval

    assert interval.lower < -0.1


@pytest.mark.parametrize("is_flat", [False, True])
def test_shard_has_one_weight_under_any_worker_ids(is_flat: bool) -> None:
    records = list(map(add_observations if is_flat else dict, list_executions()))

    assert forkline.pool(records).estimate == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("is_flat", [False, True])
def test_interval_covers_one_weight_for_interrupted_executions(is_flat: bool) -> None:
    records = list(map(add_observations if is_flat else dict, list_executions(omitted_count=1)))

    assert_covers_equal_weights(records)


def test_workers_of_a_whole_suite_are_no_reexecutions() -> None:
    records = [build_shard(shard, 0, 200 - shard * (shard < 4)) for shard in range(len(EFFECTS))]

    assert forkline.pool(records).estimate == pytest.approx(0, abs=0.01)


def test_weights_do_not_depend_on_partitions_or_arrival_order() -> None:
    records = list_executions(omitted_count=3)

    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)

    result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))
    assert result == forkline.pool(records)


@pytest.mark.parametrize("name", ["private_minus_6", "reexecuted_and_private", "flat_reexecuted"])
def test_each_bound_holds(name: str) -> None:
    lower, _, upper = measure_design(DESIGNS[name], 60, seed=0).T

    max_miss_count = stats.binom.ppf(0.999, 60, MAX_MISS_RATE)
    assert max(np.count_nonzero(lower > 0), np.count_nonzero(upper < 0)) <= max_miss_count


def test_reexecutions_are_no_informative_branch_sizes() -> None:
    """The better a fork is, the more often each of its shards runs. A gate refuses the warning."""
    records = [
        build_shard(shard, execution=execution) | {"lineage": ["root", f"fork-{rank // 20}"]}
        for rank, shard in enumerate(np.argsort(EFFECTS).tolist())
        for execution in range(1 + rank // 40)
    ]

    assert "informative_branch_size" not in forkline.pool(records).warnings


@pytest.mark.parametrize("is_flat", [False, True])
def test_shard_of_sampled_tests_has_one_weight(is_flat: bool) -> None:
    rng, records = np.random.default_rng(0), []
    for shard, effect in enumerate(EFFECTS):
        tests = list_ids("shared", 180) + [f"pool/{n}" for n in rng.choice(200, 20, replace=False)]
        records += [
            build_shard(shard, execution=execution) | {"evidence": {"test_case": tests}}
            for execution in range(4 if effect > 0.7 else 1)
        ]

    result = forkline.pool(map(add_observations if is_flat else dict, records))

    assert abs(result.estimate) < 0.02


def test_workers_that_time_out_at_one_test_are_no_reexecutions() -> None:
    """The 16 lowest scores have the same prefix of the suite."""
    counts = np.where(np.argsort(np.argsort(EFFECTS)) < 16, 190, 200)

    result = forkline.pool(build_shard(shard, 0, count) for shard, count in enumerate(counts))

    assert result.estimate == pytest.approx(0, abs=0.01)

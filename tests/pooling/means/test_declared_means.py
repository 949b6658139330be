"""`trial` and `retry` in records that are pooled as means."""

import random

import msgspec
import numpy as np
import pytest

import forkline
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling.means.builders import RecordDict, get_half_width, list_figures, summarize_shard
from tests.pooling.means.coverage import MIN_COVERAGE, measure_mean_coverage

PASSES = np.random.default_rng(0).random((5, 20, 50)) < 0.7  # by epoch, shard and test


def build_epochs(passes: np.ndarray = PASSES, **fields: object) -> list[RecordDict]:
    return [
        summarize_shard(shard, row, trial=f"epoch-{epoch}", **fields)
        for epoch, rows in enumerate(passes)
        for shard, row in enumerate(rows)
    ]


def omit_trials(records: list[RecordDict]) -> list[RecordDict]:
    return [{name: record[name] for name in record.keys() - {"trial"}} for record in records]


def draw_epochs(rng: np.random.Generator) -> np.ndarray:
    """Return passes whose expectation is 0.7."""
    return rng.normal(rng.normal(size=(20, 50)), 1, (5, 20, 50)) < 0.7416


def test_declared_epochs_of_one_worker_are_as_narrow_as_one_epoch() -> None:
    rng = np.random.default_rng(0)

    results = [forkline.pool(build_epochs(draw_epochs(rng))) for _ in range(20)]

    assert 2 * np.median(list(map(get_half_width, results))) < 0.073
    assert not any(result.warnings for result in results)


def test_declared_epochs_are_covered() -> None:
    def draw_result(rng: np.random.Generator) -> forkline.Result:
        return forkline.pool(build_epochs(draw_epochs(rng)[:3, :4]))

    assert measure_mean_coverage(draw_result, 0.7) >= MIN_COVERAGE


def test_undeclared_epochs_of_one_worker_may_carry_passes_over() -> None:
    result = forkline.pool(omit_trials(build_epochs(np.maximum.accumulate(PASSES))))

    assert result.interval.lower < 0.7 < 0.85 < result.estimate
    assert result.warnings == ("undeclared_trials",)


def test_equal_epochs_all_count() -> None:
    records = [summarize_shard(0, [score], trial=str(n)) for n, score in enumerate([1, 1, 1, 0])]

    assert forkline.pool(records).estimate == 0.75


@pytest.mark.parametrize("has_trial", [False, True])
@pytest.mark.parametrize("test_count", [15, 50])
def test_later_retry_changes_nothing(has_trial: bool, test_count: int) -> None:
    records = build_epochs(PASSES[:1], retry=7)
    retries = build_epochs(np.ones((1, 5, test_count)), retry=2**53)
    if not has_trial:
        records, retries = omit_trials(records), omit_trials(retries)

    result = forkline.pool(records + retries)

    assert list_figures(result) == pytest.approx(list_figures(forkline.pool(records)))
    assert result.record_count == 25


def test_retry_of_the_failures_of_several_shards_changes_nothing() -> None:
    records = build_epochs()
    retry = summarize_shard(0, np.ones(120), worker_id="retry", trial="epoch-1", retry=1)

    assert list_figures(forkline.pool([*records, retry])) == pytest.approx(
        list_figures(forkline.pool(records))
    )


def test_shards_that_start_later_count() -> None:
    shared_tests = [f"shared-{index}" for index in range(25)]
    records = build_epochs(PASSES[:1, :3])
    for index, record in enumerate(records):
        record["evidence"]["test_case"][:25] = shared_tests
        record["retry"] = index // 2

    assert forkline.pool(records).estimate == pytest.approx(PASSES[0, :3].mean())


@pytest.mark.parametrize(
    "fields", [{}, {"retry": 1}, {"retry": 1, "lineage": ["root", "retries"]}], ids=str
)
def test_declared_copies_change_nothing(fields: RecordDict) -> None:
    records = [item | {"lineage": ["root", f"f{n % 4}"]} for n, item in enumerate(build_epochs())]
    copies = [item | {"worker_id": f"copy{n}"} | fields for n, item in enumerate(records[:33])]
    baseline = build_epochs(PASSES[:1])

    expected = (
        list_figures(forkline.pool(records)),
        list_figures(forkline.compare(records, baseline)),
    )

    assert list_figures(forkline.pool(records + copies)) == pytest.approx(expected[0])
    assert list_figures(forkline.compare(records + copies, baseline)) == pytest.approx(expected[1])


def test_tied_retries_are_averaged_within_their_cell() -> None:
    records = [
        summarize_shard(0, [score], worker_id=f"w{n}", trial=trial)
        for n, (trial, score) in enumerate([("a", 0), ("a", 1), ("b", 1)])
    ]

    assert forkline.pool(records).estimate == 0.75


def test_workers_that_declare_trials_are_branches_only_by_branch_depth() -> None:
    records = build_epochs(PASSES[:1, :2])
    shards, draws = (forkline.pool(omit_trials(records), branch_depth=n) for n in (0, 1))

    assert list_figures(forkline.pool(records)) == pytest.approx(list_figures(shards))
    assert list_figures(forkline.pool(records, branch_depth=1)) == pytest.approx(
        list_figures(draws)
    )
    assert get_half_width(draws) > get_half_width(shards)


@pytest.mark.parametrize("seed", range(6))
def test_result_is_the_same_for_any_order_and_partition_count(seed: int) -> None:
    rng, records = random.Random(seed), []
    for _ in range(60):
        record = summarize_shard(
            rng.randrange(6),
            [rng.random() < 0.7 for _ in range(rng.choice([3, 8]))],
            worker_id=f"w{rng.randrange(30)}",
            lineage=["root", f"f{rng.randrange(3)}"],
            trial=rng.choice(["a", "b", "c" if seed % 2 else None]),
            retry=rng.randrange(3),
        )
        record["evidence"]["prompt"] = [f"p{rng.randrange(4)}"]
        records.append(record)

    def encode_explanation(partition_count: int) -> bytes:
        buffers = encode_records(rng.sample(records, len(records)))
        reduction = LocalReduction(buffers, partition_count=partition_count)
        rounds = compute_explanation(reduction.columns, PoolingOptions())
        return msgspec.json.encode(reduction.run_rounds(rounds))

    assert encode_explanation(1) == encode_explanation(3)


def test_later_retry_does_not_hide_the_effect_of_prompts() -> None:
    records = [summarize_shard(n, np.arange(50) < 10 + 8 * (n % 4), trial="a") for n in range(40)]
    for index, record in enumerate(records):
        record["evidence"]["prompt"] = [f"p{index % 4}"]
    retries = [record | {"retry": 1, "estimate": 0.5} for record in records[::3]]

    result = forkline.pool(records + retries)

    assert list_figures(result) == pytest.approx(list_figures(forkline.pool(records)))
    assert get_half_width(result) > 0.2

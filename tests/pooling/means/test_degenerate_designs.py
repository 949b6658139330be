"""Regression tests for the findings of the audit in experiments/method_audit."""

from collections.abc import Iterable, Sequence

import numpy as np
import pytest
from numpy.typing import NDArray
from scipy import stats

import forkline
from forkline import Record
from forkline.results import Interval

PASSES = (np.random.default_rng(0).random(600) < 0.6).astype(float)


def build_record(
    worker: int,
    tests: Iterable[int],
    scores: Iterable[float],
    lineage: Sequence[str] = ("root",),
    has_scores: bool = False,
) -> Record:
    by_test = {f"t{test}": float(score) for test, score in zip(tests, scores, strict=True)}
    if has_scores:
        return Record(f"w{worker}", scores=by_test, lineage=lineage)
    evidence = {"test_case": list(by_test)}
    return Record.from_scores(
        [*by_test.values()], evidence, worker_id=f"w{worker}", lineage=lineage
    )


def get_interval(records: Iterable[Record], cluster_by: str | None = None) -> Interval:
    interval = forkline.pool(records, cluster_by=cluster_by).interval
    assert interval
    return interval


def get_width(records: Iterable[Record]) -> float:
    interval = get_interval(records)
    return interval.upper - interval.lower


def measure_coverage(intervals: Iterable[Interval], truth: float) -> float:
    return float(np.mean([interval.lower <= truth <= interval.upper for interval in intervals]))


@pytest.mark.parametrize(
    ("worker_count", "lineage", "branch_depth"),
    [
        *((count, lineage, None) for count in (1, 4, 7) for lineage in [(), ("root",)]),
        *((count, ("root", "retry"), None) for count in (4, 7)),
        # These lineages declare a second fork, so `branch_depth` must name the workers' level.
        (1, ("root", "retry"), 2),
        *((count, ("debug",), 1) for count in (1, 4, 7)),
    ],
)
@pytest.mark.parametrize("test", [0, 599], ids=["retried", "new"])
def test_one_more_score_changes_little(
    test: int, worker_count: int, lineage: list[str], branch_depth: int | None
) -> None:
    shards = np.array_split(np.arange(500), worker_count)
    records = [build_record(worker, tests, PASSES[tests]) for worker, tests in enumerate(shards)]

    added = build_record(99, [test], [1 - PASSES[test]], lineage)
    interval = forkline.pool([*records, added], branch_depth=branch_depth).interval

    assert interval
    assert interval.upper - interval.lower == pytest.approx(get_width(records), rel=0.2)


def test_equal_means_are_no_undeclared_sharing() -> None:
    records = [build_record(worker, [worker], [0.03]) for worker in range(500)]

    assert get_width(records) == pytest.approx(get_width(records[:125]) / 2, rel=0.05)


def test_skewed_fork_effects_are_covered() -> None:
    rng = np.random.default_rng(0)

    def draw_interval() -> Interval:
        costs = np.exp(rng.normal(0, 0.8, (10, 1)) + rng.normal(0, 0.6, (10, 30)))
        return get_interval(
            build_record(fork, range(30 * fork, 30 * fork + 30), row, ("root", f"f{fork}"))
            for fork, row in enumerate(costs)
        )

    assert measure_coverage((draw_interval() for _ in range(400)), np.exp(0.5)) >= 0.91


def test_skewed_statistics_select_weights_by_sample_count() -> None:
    """Outliers that are unrelated to the precisions show only in the skewness."""
    stddevs = np.repeat([1.0, 3.0, 10.0], 20)
    errors = np.tile(np.repeat([-2.7, 0.3], [2, 18]), 3) * stddevs / 10
    records = [
        Record(f"w{worker}", error, 100 / stddev**2, 100, [f"e{worker}"], ["root"])
        for worker, (error, stddev) in enumerate(zip(errors, stddevs, strict=True))
    ]

    weights = [branch.weight for branch in forkline.explain(records).branches]

    assert weights == pytest.approx([1 / 60] * 60)


@pytest.mark.parametrize("shard_count", [2, 3, 4])
@pytest.mark.parametrize("order", [np.arange(600), np.argsort(PASSES)], ids=["random", "outcome"])
def test_declared_shards_give_the_interval_of_one_log(
    order: NDArray[np.int64], shard_count: int
) -> None:
    shards = np.array_split(order, shard_count)

    records = [build_record(i, tests, PASSES[tests], ()) for i, tests in enumerate(shards)]

    interval = forkline.pool(records, branch_depth=0).interval

    expected = stats.binomtest(int(PASSES.sum()), 600).proportion_ci()
    assert (interval.lower, interval.upper) == pytest.approx(expected, rel=1e-4)


def test_seeds_without_a_lineage_are_replicates() -> None:
    rows = PASSES[:300], PASSES[:300] * PASSES[300:]
    widths = [
        get_width(build_record(seed, range(300), row, lineage) for seed, row in enumerate(rows))
        for lineage in ((), ("root",))
    ]

    assert widths[0] == pytest.approx(widths[1])


@pytest.mark.parametrize("precision", [2.0, 16 / 3], ids=["declared", "derived for a few"])
def test_floor_uses_the_reported_precisions(precision: float) -> None:
    records = [
        Record(f"w{worker}", 1.0, precision if worker < 9 else 3.0, 1, [f"t{worker}"])
        for worker in range(200)
    ]

    distinct = forkline.pool(records, score_range=(0, 1)).distinct_evidence

    assert distinct
    assert distinct.standard_error == pytest.approx((9 * precision + 191 * 3) ** -0.5)

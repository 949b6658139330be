"""The score model that a result names, and the variances that follow from it."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.means.builders import (
    Z_95,
    RecordDict,
    build_record,
    compute_floor,
    get_half_width,
    list_ids,
)
from tests.pooling.means.coverage import summarize_rows

SAMPLE_COUNT = 50
PASS_COUNTS = (44, 46, 45, 47, 43, 48, 45, 42, 50, 41)
Formula = Callable[[int], float]


def compute_smoothed_variance(pass_count: int, pseudo_count: float) -> float:
    rate = (pass_count + pseudo_count) / (SAMPLE_COUNT + 2 * pseudo_count)
    return rate * (1 - rate)


PRECISION_FORMULAS: dict[str, Formula] = {
    "maximum_with_epsilon": lambda k: SAMPLE_COUNT / max(compute_smoothed_variance(k, 0), 1e-9),
    "plus_epsilon": lambda k: SAMPLE_COUNT / (compute_smoothed_variance(k, 0) + 1e-3),
    "beta_posterior": lambda k: (SAMPLE_COUNT + 3) / compute_smoothed_variance(k, 1),
    "agresti_coull": lambda k: (SAMPLE_COUNT + Z_95**2) / compute_smoothed_variance(k, Z_95**2 / 2),
    "rounded": lambda k: round(SAMPLE_COUNT / compute_smoothed_variance(k, 0.5), -1),
}


def build_rates(pass_counts: Sequence[int], formula: Formula, scale: float = 1) -> list[RecordDict]:
    return [
        build_record(
            f"w{index}",
            scale * count / SAMPLE_COUNT,
            formula(count) / scale**2,
            evidence=list_ids(f"w{index}", SAMPLE_COUNT),
            sample_count=SAMPLE_COUNT,
        )
        for index, count in enumerate(pass_counts)
    ]


@pytest.mark.parametrize("scale", [1, 100])
@pytest.mark.parametrize("name", PRECISION_FORMULAS)
def test_any_smoothing_gives_nearly_the_binomial_interval(name: str, scale: float) -> None:
    lower, upper = stats.binomtest(sum(PASS_COUNTS), SAMPLE_COUNT * 10).proportion_ci()

    result = forkline.pool(build_rates(PASS_COUNTS, PRECISION_FORMULAS[name], scale))

    bounds = (result.evidence_interval.lower / scale, result.evidence_interval.upper / scale)
    assert bounds == pytest.approx((lower, upper), abs=0.1 * (upper - lower))


@pytest.mark.parametrize("pass_counts", [(50,), (0,), (50, 50)])
def test_epsilon_at_a_bound_is_not_a_precision(pass_counts: tuple[int, ...]) -> None:
    expected = stats.binomtest(sum(pass_counts), SAMPLE_COUNT * len(pass_counts)).proportion_ci()

    result = forkline.pool(build_rates(pass_counts, PRECISION_FORMULAS["plus_epsilon"]))

    interval = result.evidence_interval
    assert (interval.lower, interval.upper) == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize(
    ("estimates", "precision", "sample_count"),
    [
        ([0.5, 0.52, 0.49], 400, 100),
        ([0.44], 400, 100),
        ([0.80011], 12_500, 2000),
        ([0.7, 0.71], 100, 20),
        (np.resize([0.6, 0.7, 0.8, 0.75, 0.65], 20), 25, 5),
    ],
)
def test_round_numbers_follow_a_shift(
    estimates: Sequence[float], precision: float, sample_count: int
) -> None:
    original, shifted, further = (
        forkline.pool(
            build_record(f"w{index}", estimate + shift, precision, sample_count=sample_count)
            for index, estimate in enumerate(estimates)
        )
        for shift in (0, 3, 6)
    )

    assert shifted.score_model == original.score_model == "unbounded"
    assert further.interval.upper - 3 == pytest.approx(shifted.interval.upper)
    # Near 0, the scores may be costs with a long tail.
    assert shifted.interval.upper - 3 <= original.interval.upper + 1e-9


def summarize_shards(
    scores: Sequence[float], shards: Iterable[Sequence[int]], **evidence: list[str]
) -> list[forkline.Record]:
    """Return one record with only a mean for each list of test indexes in `shards`."""
    return [
        forkline.Record.from_scores(
            [float(scores[test]) for test in shard],
            {"test_case": [f"t{test}" for test in shard], **evidence},
            worker_id=f"w{index}",
            lineage=["root"],
        )
        for index, shard in enumerate(shards)
    ]


def list_single_tests(count: int) -> list[list[int]]:
    return [[test] for test in range(count)]


@pytest.mark.parametrize("scale", [1e-6, 1, 100])
def test_costs_give_the_same_interval_in_any_unit(scale: float) -> None:
    dollars = np.random.default_rng(0).uniform(0.02, 0.05, 500)
    shards = np.array_split(np.arange(500), 10)

    result, cents = (forkline.pool(summarize_shards(dollars * s, shards)) for s in (scale, 100))

    assert (result.method, result.score_model) == ("forkline/6", "unbounded")
    assert get_half_width(result) / scale == pytest.approx(get_half_width(cents) / 100, rel=1e-6)
    assert get_half_width(result) / scale == pytest.approx(Z_95 * stats.sem(dollars), rel=0.3)


@pytest.mark.parametrize("scale", [1e-6, 1, 100])
def test_single_costs_give_the_same_interval_in_any_unit_as_per_test_scores(scale: float) -> None:
    dollars = np.random.default_rng(0).uniform(0.02, 0.05, 500)

    result, cents = (
        forkline.pool(
            forkline.Record(f"w{index}", scores={f"t{index}": cost}, lineage=["root"])
            for index, cost in enumerate((dollars * s).tolist())
        )
        for s in (scale, 100)
    )

    assert result.score_model == "unbounded"
    assert get_half_width(result) / scale == pytest.approx(get_half_width(cents) / 100, rel=1e-6)
    assert get_half_width(result) / scale == pytest.approx(Z_95 * stats.sem(dollars), rel=0.3)


def test_one_more_worker_with_a_single_score_changes_little() -> None:
    scores = np.r_[np.random.default_rng(0).normal(100, 1, 1000), 101]
    records = summarize_shards(scores, [*np.array_split(np.arange(1000), 50), [1000]])

    before, after = forkline.pool(records[:-1]), forkline.pool(records)

    assert get_half_width(after) == pytest.approx(get_half_width(before), rel=0.05)


@pytest.mark.parametrize("evidence", [{}, {"base_model": ["model-7"], "prompt": ["system"]}])
@pytest.mark.parametrize("pass_count", [0, 700])
def test_one_task_workers_have_the_floor_of_their_derived_precisions(
    pass_count: int, evidence: dict[str, list[str]]
) -> None:
    expected = stats.binomtest(pass_count, 1000).proportion_ci()
    scores = np.arange(1000) < pass_count

    records = summarize_shards(scores, list_single_tests(1000), **evidence)

    result = forkline.pool(records)

    assert (result.score_model, result.score_range) == ("pass_fail", (0, 1))
    interval = result.interval
    assert interval.lower <= expected.low + 1e-9
    assert interval.upper >= expected.high - 1e-9
    floor = Z_95 * compute_floor(record.to_dict() for record in records)
    half_width = max(floor, (expected.high - expected.low) / 2)
    assert get_half_width(result) == pytest.approx(half_width, rel=0.01)


def test_shards_by_outcome_give_the_mean_of_the_tests() -> None:
    scores = np.arange(500) < 307
    records = summarize_shards(scores, np.split(np.arange(500), [20, 60, 307]))
    expected = stats.binomtest(307, 500).proportion_ci()

    result, one_branch = forkline.pool(records), forkline.pool(records, branch_depth=0)

    assert result.estimate == pytest.approx(0.614)
    assert one_branch.interval == result.evidence_interval
    assert (one_branch.interval.lower, one_branch.interval.upper) == pytest.approx(tuple(expected))


def test_sorted_shards_of_one_branch_keep_the_variance_of_all_tests() -> None:
    scores = np.sort(np.random.default_rng(0).normal(-100, 1, 500))
    records = summarize_shards(scores, np.split(np.arange(500), 10))

    result = forkline.pool(records, branch_depth=0)

    assert result.estimate == pytest.approx(scores.mean())
    assert get_half_width(result) == pytest.approx(Z_95 * stats.sem(scores), rel=0.05)


def test_only_a_declared_range_bounds_graded_scores() -> None:
    records = summarize_shards([5, 5, 5, 5, 5, 5, 5, 4.9, 5, 3, 5, 4], np.split(np.arange(12), 3))

    undeclared, declared = forkline.pool(records), forkline.pool(records, score_range=(1, 5))

    assert (undeclared.score_model, undeclared.score_range) == ("unbounded", None)
    assert undeclared.interval.upper > 5
    assert (declared.score_model, declared.score_range) == ("bounded", (1, 5))
    assert 1 <= declared.interval.lower < declared.estimate < declared.interval.upper <= 5


def test_declared_range_overrides_pass_fail() -> None:
    records = summarize_shards([0] * 100, [range(100)])

    default, declared = forkline.pool(records), forkline.pool(records, score_range=(0, 10))

    assert declared.score_model == "bounded"
    assert declared.interval.upper == pytest.approx(10 * default.interval.upper)


def test_equal_unbounded_scores_have_a_width_and_a_warning() -> None:
    result = forkline.pool(summarize_shards([2.5] * 20, list_single_tests(20)))

    assert result.warnings == ("unknown_spread",)
    assert get_half_width(result) > 0


def test_one_record_with_another_base_model_counts_unless_the_kind_is_fixed() -> None:
    records = [
        build_record(f"w{i}", y, evidence={"test_case": list_ids(f"w{i}", 9), "base_model": [name]})
        for i, y in enumerate(np.random.default_rng(0).normal(0.5, 0.1, 200))
        for name in ["model-7" if i else "model-8"]
    ]

    fixed = forkline.pool(records, fixed_kinds=["base_model"])

    assert get_half_width(fixed) == pytest.approx(Z_95 * 0.1 / 200**0.5, rel=0.1)
    assert get_half_width(forkline.pool(records)) > 2 * get_half_width(fixed)


def test_single_costs_in_a_declared_range_give_the_same_interval_in_any_unit() -> None:
    def pool_costs(scale: float) -> forkline.Result:
        bounds, costs = (0, 0.05 * scale), np.random.default_rng(0).uniform(0.02, 0.05, 500) * scale
        records = (
            forkline.Record.from_scores([cost], [f"t{i}"], worker_id=f"w{i}", score_range=bounds)
            for i, cost in enumerate(costs.tolist())
        )
        return forkline.pool(records, score_range=bounds)

    assert get_half_width(pool_costs(1)) == pytest.approx(get_half_width(pool_costs(100)) / 100)


@pytest.mark.parametrize("shape", [(500, 1), (10, 50)])
def test_means_of_single_costs_give_the_same_interval_in_any_unit(shape: tuple[int, int]) -> None:
    costs = np.random.default_rng(0).uniform(0.02, 0.05, shape)

    dollars, cents = (forkline.pool(summarize_rows(costs * unit)) for unit in (1, 100))

    assert get_half_width(dollars) == pytest.approx(get_half_width(cents) / 100, rel=1e-6)
    assert get_half_width(dollars) >= 1.959 * dollars.distinct_evidence.standard_error


@pytest.mark.parametrize(("mean", "count"), [(0.51, 30), (0.2, 400), (0.51, 100)])
def test_mean_of_signed_scores_allows_for_costs_unless_declared(mean: float, count: int) -> None:
    scores = stats.zscore(np.random.default_rng(0).normal(size=count)) + mean
    records, margin = (
        summarize_rows(scores[None]),
        stats.sem(scores) * stats.t.ppf(0.975, count - 1),
    )

    undeclared, declared = forkline.pool(records), forkline.pool(records, score_range=(-4, 4))

    assert undeclared.interval.lower <= mean - 0.999 * margin
    assert undeclared.interval.upper >= mean + 1.4 * margin
    assert declared.interval.upper < mean + 1.5 * margin
    assert margin <= get_half_width(declared) < (1.25 if count > 30 else 1.5) * margin

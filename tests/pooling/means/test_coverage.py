"""The interval of pooled means covers uneven forks, batches, long tails and skewed scores."""

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.mean_bounds import measure_design
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import (
    flatten_evidence,
    get_half_width,
    list_ids,
    summarize_private_scores,
)
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    draw_broken_forks,
    draw_opposed_comparison,
    measure_mean_coverage,
    summarize_rows,
)


@pytest.mark.parametrize(("stddev", "best_size"), [(0.05, 20), (0.07, 12)])
def test_selected_subforks_with_weak_effects_are_covered(stddev, best_size):
    def draw_records(rng):
        workers = [
            (effect, ["s", f"b{branch}", f"c{fork}"])
            for branch, effects in enumerate(rng.normal(0, stddev, (8, 8)))
            for fork, effect in enumerate(effects)
            for _ in range(best_size if fork == effects.argmax() else 1)
        ]
        return [
            summarize_private_scores(index, rng.normal(effect, 1, 20), lineage)
            for index, (effect, lineage) in enumerate(workers)
        ]

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize(
    ("kind", "input_count", "is_flat"),
    [
        ("prompt", 20, False),
        ("base_model", 0, False),
        ("observation", 1, False),
        ("prompt", 0, True),
    ],
)
def test_second_setting_of_one_worker_is_covered(kind, input_count, is_flat):
    settings = (np.arange(60) == 0).astype(int)

    def draw_records(rng):
        for index, effect in enumerate(rng.normal(0, 0.4, 2)[settings]):
            ids = [f"setting-{settings[index]}", *list_ids(f"input-{index}", input_count)]
            lineage = ["s", f"f{index % 10}"]
            record = summarize_private_scores(
                index, rng.normal(effect, 1, 20), lineage, **{kind: ids}
            )
            yield flatten_evidence(record) if is_flat else record

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("kind", ["prompt", "observation"])
def test_worker_that_only_lacks_a_common_id_adds_no_width(kind):
    rows = np.random.default_rng(0).normal(size=(60, 20))

    complete, lacking = (
        forkline.pool(
            summarize_private_scores(index, row, ["s"], **{kind: ["common"] * (index >= start)})
            for index, row in enumerate(rows)
        )
        for start in (0, 1)
    )

    assert get_half_width(lacking) == pytest.approx(get_half_width(complete), rel=0.01)


@pytest.mark.parametrize("is_uneven", [False, True])
def test_informative_branch_size_is_rare_without_selection(is_uneven):
    """A gate refuses every run with this warning, whose significance level is 2%."""
    sizes = np.arange(1, 13) if is_uneven else np.resize([6, 7], 12)
    branches, rng = np.repeat(np.arange(12), sizes), np.random.default_rng(0)

    results = [
        forkline.pool(
            summarize_private_scores(i, rng.normal(effect, 1, 10), ["s", f"f{branches[i]}"])
            for i, effect in enumerate(rng.normal(0, 0.1, 12)[branches])
        )
        for _ in range(300)
    ]

    warning_rate = np.mean(["informative_branch_size" in result.warnings for result in results])
    assert warning_rate <= 0.045  # three standard errors above 2%


def test_discounts_do_not_make_even_forks_uneven():
    rng = np.random.default_rng(0)
    suite, records = rng.random(200) < 0.9, []
    for index in range(512):
        lineage = ["s", f"f{index % 16}", f"g{index // 16 % 2}"]
        tests, passes = (index, rng.random(200) < 0.5) if index < 20 else (-1, suite)
        records.append(summarize_private_scores(tests, np.r_[passes, True], lineage))
        records[-1]["worker_id"] = records[-1]["evidence"]["test_case"][0] = f"worker-{index}"

    assert forkline.pool(records).interval.upper < 0.6


@pytest.mark.parametrize(("sigma", "shape"), [(1.5, (1, 30)), (2, (1, 100)), (2, (20, 5))])
def test_few_lognormal_costs_are_covered(sigma: float, shape: tuple[int, int]) -> None:
    def draw_result(rng: np.random.Generator) -> forkline.Result:
        return forkline.pool(summarize_rows(rng.lognormal(0, sigma, shape)))

    assert measure_mean_coverage(draw_result, np.exp(sigma**2 / 2)) >= MIN_COVERAGE


def test_symmetric_scores_with_positive_means_get_no_long_tail() -> None:
    rng = np.random.default_rng(0)
    shared = np.tile(rng.normal(0.4, 1, 180), (200, 1))
    rows = np.c_[shared, rng.normal(0.4, 1, (200, 20))]

    result = forkline.pool(summarize_rows(rows, shared_count=180))

    assert result.interval.upper - result.estimate < 1.15 * 1.96 * 0.0671


@pytest.mark.parametrize("pass_rate", [1, 0.98])
def test_distribution_free_interval_covers_rarely_broken_forks(pass_rate: float) -> None:
    coverage = measure_mean_coverage(
        lambda rng: draw_broken_forks(rng, pass_rate), 0.9 * pass_rate, "distribution_free_interval"
    )

    assert coverage >= MIN_COVERAGE


def test_gate_can_choose_the_distribution_free_interval() -> None:
    records, baseline = (summarize_rows(np.tile(np.arange(200) >= n, (8, 1))) for n in (20, 50))
    decisions = [
        forkline.evaluate_gate(*runs, at_least=bound, distribution_free=is_chosen).decision
        for runs, bound in (([records], 0.7), ([records, baseline], -0.1))
        for is_chosen in (False, True)
    ]

    assert decisions == ["pass", "inconclusive"] * 2


@pytest.mark.parametrize("unit", [1, 100])
@pytest.mark.parametrize("shape", [(10, 20), (8, 200), (16, 50), (40, 100)])
def test_scattered_failures_do_not_raise_the_lower_bound(shape: tuple[int, int], unit: int) -> None:
    ranks = np.arange(shape[0] * shape[1]).reshape(shape[::-1]).T

    bounds = [
        forkline.pool(
            summarize_rows(unit * (ranks >= count)), score_range=(0, unit) if unit > 1 else None
        ).interval.lower
        for count in range(6)
    ]

    assert bounds == sorted(bounds, reverse=True)


@pytest.mark.parametrize(("branch_depth", "count"), [(None, 4), (0, 400)])
def test_run_without_a_failure_has_the_bound_of_its_branches(
    branch_depth: int | None, count: int
) -> None:
    result = forkline.pool(summarize_rows(np.ones((4, 100))), branch_depth=branch_depth)

    assert result.interval.lower == pytest.approx(0.025 ** (1 / count), abs=0.01)


@pytest.mark.parametrize("shard_count", [1, 20])
def test_difference_of_negatively_correlated_shards_is_covered(shard_count: int) -> None:
    assert (
        measure_mean_coverage(lambda rng: draw_opposed_comparison(rng, shard_count), 0)
        >= MIN_COVERAGE
    )


@pytest.mark.parametrize("ceiling", [0.9, 100])
def test_distribution_free_interval_covers_broken_forks_at_any_ceiling(ceiling: float) -> None:
    def draw_result(rng: np.random.Generator) -> forkline.Result:
        rows = np.full(50, ceiling) * (rng.random((16, 1)) > 0.1)
        return forkline.pool(summarize_rows(rows), score_range=(0, ceiling))

    assert (
        measure_mean_coverage(draw_result, 0.9 * ceiling, "distribution_free_interval")
        >= MIN_COVERAGE
    )


@pytest.mark.parametrize("counts", [(18, 6, 6), (30, 10, 10), (80, 10, 10)])
def test_mean_of_grades_has_the_upper_bound_of_their_range(counts: tuple[int, ...]) -> None:
    records = summarize_rows(np.repeat([0, 0.5, 1], counts)[None])

    expected = forkline.pool(records, score_range=(0, 1)).interval.upper

    assert forkline.pool(records).interval.upper == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("large_count", [2, 10])
def test_interval_covers_the_mean_of_all_batches(large_count):
    workers = np.repeat(np.arange(20), [19] * large_count + [1] * (20 - large_count))
    rates = np.where(workers < large_count, 0.4, 0.8)
    passes = np.random.default_rng(0).random((len(workers), 50)) < rates[:, None]
    records = [
        summarize_private_scores(index, passes[index], []) | {"worker_id": f"w{worker}"}
        for index, worker in enumerate(workers)
    ]

    result = forkline.pool(records, branch_depth=0)

    assert result.interval.lower < passes.mean() - 1.9 * passes.std() / passes.size**0.5
    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)
    rounds = compute_result(reduction.columns, DEFAULT_OPTIONS)
    assert reduction.run_rounds(rounds) == forkline.pool(records)


@pytest.mark.parametrize("kind", ["prompt", "observation"])
def test_settings_that_every_worker_runs_are_covered(kind):
    def draw_records(rng):
        for setting, effect in enumerate(rng.normal(0, 0.3, 4)):
            for worker, scores in enumerate(rng.normal(effect, 1, (12, 50))):
                yield summarize_private_scores(worker, scores, ["s"], **{kind: [f"p{setting}"]})

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("fork_count", [1, 10])
def test_work_queue_with_slow_failures_is_covered(fork_count):
    def draw_records(rng):
        for index, rate in enumerate(rng.uniform(0.3, 0.9, 40)):
            passes = rng.random(int(300 / (rate + 10 * (1 - rate)))) < rate
            yield summarize_private_scores(index, passes, ["s", f"f{index % fork_count}"])

    assert_coverage(draw_records, 0.6)


def test_chain_of_workers_is_covered():
    def draw_records(rng):
        for index, effect in enumerate(np.cumsum(rng.normal(0, 0.1, 48))):
            lineage = ["s", *(f"w{ancestor}" for ancestor in range(index))]
            yield summarize_private_scores(index, rng.normal(effect, 1, 20), lineage)

    assert_coverage(draw_records, 0)


def test_few_reruns_under_another_prompt_count_in_a_large_run():
    rows = np.random.default_rng(0).normal(size=(2500, 4))
    records, reruns = (
        [summarize_private_scores(i, rows[i] + effect, [], prompt=[name]) for i in range(count)]
        for name, effect, count in [("first", 0, 2500), ("second", 1, 50)]
    )

    assert forkline.pool(records + reruns).interval.upper > 0.5


@pytest.mark.parametrize(
    ("name", "trial_count"),
    [
        ("The same with 3% scattered failures", 300),
        ("0 or 100 with mean 10, 8 x 200, effects 0.8", 300),
        ("Grades with mean 0.9, 8 x 100, effects 0.8", 600),
        ("Log-normal, sigma 1, 1 x 10", 1000),
        ("Log-normal, sigma 1.5, 1 x 100", 2000),
    ],
)
def test_neither_bound_misses_too_often(name: str, trial_count: int) -> None:
    *miss_rates, _ = measure_design(name, trial_count, seed=0)

    assert max(miss_rates) <= stats.binom.ppf(0.999, trial_count, 0.025) / trial_count


def test_bounds_of_ten_costs_rarely_miss() -> None:
    *miss_rates, _ = measure_design("Log-normal, sigma 2, 1 x 10", 500, seed=0)

    assert max(miss_rates) <= 0.035


def test_only_a_fork_that_contradicts_the_assumed_effects_causes_a_warning() -> None:
    rng = np.random.default_rng(0)
    passes = rng.random((16, 100)) < 0.98
    passes[0] = False
    sound_runs = rng.normal(rng.normal(1.5, 0.8, (100, 16, 1)), 1, (100, 16, 50)) > 0

    has_warning, *false_warnings = (
        "outlying_fork" in forkline.pool(summarize_rows(rows)).warnings
        for rows in (passes, *sound_runs)
    )

    assert has_warning
    assert sum(false_warnings) <= 3

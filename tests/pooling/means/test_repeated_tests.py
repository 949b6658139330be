"""The repeats of a test within a mean do not count as further tests."""

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.shared_costs import SharedCosts, generate_fits
from tests.pooling.means.builders import (
    Z_95,
    RecordDict,
    build_record,
    flatten_evidence,
    get_half_width,
    list_ids,
)

REPEAT_COUNT = 10


def build_run(
    test_means: np.ndarray,
    shared_count: int,
    *,
    is_pass_fail: bool = False,
    has_test_precisions: bool = False,
    observation_count: int = 0,
) -> list[RecordDict]:
    """`test_means` has a row for each worker. The shared tests have those of the first row."""
    rng, records = np.random.default_rng(0), []
    for index, row in enumerate(test_means):
        scores = np.tile(np.r_[test_means[0, :shared_count], row[shared_count:]], (REPEAT_COUNT, 1))
        if is_pass_fail:
            scores = 1.0 * (rng.random(scores.shape) < scores)
        error = stats.sem(scores.mean(axis=0) if has_test_precisions else scores.ravel())
        tests = list_ids("shared", shared_count) + list_ids(f"w{index}", len(row) - shared_count)
        evidence = {"test_case": tests, "observation": list_ids(f"log{index}", observation_count)}
        records.append(
            build_record(
                f"w{index}",
                scores.mean(),
                error**-2,
                evidence={kind: ids for kind, ids in evidence.items() if ids},
                lineage=["root", f"fork-{index % 16}"],
                sample_count=scores.size,
            )
        )
    return records


@pytest.mark.parametrize("is_pass_fail", [False, True])
@pytest.mark.parametrize(("worker_count", "shared_count"), [(1, 40), (32, 40), (32, 36), (32, 20)])
@pytest.mark.parametrize(("is_flat", "observation_count"), [(False, 0), (True, 0), (True, 400)])
def test_margin_is_at_least_that_of_the_shared_tests(
    worker_count: int, shared_count: int, is_pass_fail: bool, is_flat: bool, observation_count: int
) -> None:
    rng = np.random.default_rng(1)
    means = rng.beta(0.3, 0.3, (worker_count, 40)) - 0.5 * (not is_pass_fail)
    observation_count *= worker_count > 1  # A single flat list does not show its tests.
    records = build_run(
        means, shared_count, is_pass_fail=is_pass_fail, observation_count=observation_count
    )

    result = forkline.pool(map(flatten_evidence if is_flat else dict, records))

    assert get_half_width(result) > 0.85 * Z_95 * means.std() * np.sqrt(shared_count) / 40


@pytest.mark.parametrize("is_flat", [False, True])
@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("seed", range(4))
def test_outlier_among_the_shared_tests_does_not_hide_their_repeats(
    seed: int, sign: int, is_flat: bool
) -> None:
    costs = np.random.default_rng(seed).lognormal(0, 1.2, (16, 60))
    costs[0, 0] = 200
    records = build_run(sign * costs, 54, observation_count=600 * is_flat)

    interval = forkline.pool(map(flatten_evidence if is_flat else dict, records)).interval

    assert interval.lower < sign * np.exp(1.2**2 / 2) < interval.upper


def test_skewed_costs_with_the_precision_of_their_tests_show_that_it_holds() -> None:
    design = SharedCosts(1.0, 128, 36, 4, repeat_count=10, has_test_precisions=True)

    fits = generate_fits(design, 20, seed=0)

    assert np.median([(fit.design.variances / fit.units.variances).mean() for fit in fits]) < 2


def test_examples_do_not_hide_the_repeats_of_a_flat_list() -> None:
    rng = np.random.default_rng(1)
    records = build_run(rng.normal(size=(32, 40)), 40, observation_count=400)
    for record in records:
        record["evidence"]["prompt"] = [f"example-{n}" for n in rng.choice(300, 170, replace=False)]
        record["estimate"] += rng.normal(0, 0.1)

    assert get_half_width(forkline.pool(map(flatten_evidence, records))) > 0.85 * Z_95 / 40**0.5


@pytest.mark.parametrize(("worker_count", "share"), [(16, 0.9), (8, 0.9), (3, 0.15)])
def test_omitted_and_sampled_tests_of_a_flat_list_are_no_repeats(
    worker_count: int, share: float
) -> None:
    rng = np.random.default_rng(1)
    scores, records = rng.normal(size=round(90 / share)), []
    for index in range(worker_count):
        tests = rng.choice(len(scores), 90, replace=False)
        evidence = {"test_case": [f"t{n}" for n in tests], "observation": list_ids(f"o{index}", 40)}
        mean = scores[tests].mean() + rng.normal(0, 0.05)
        records.append(build_record(f"w{index}", mean, 90, evidence=evidence, sample_count=90))

    flat_width = get_half_width(forkline.pool(map(flatten_evidence, records)))

    assert flat_width < 1.25 * get_half_width(forkline.pool(records))


def test_base_model_does_not_hide_two_repeats() -> None:
    rng = np.random.default_rng(1)
    records = [
        build_record(f"w{n}", rng.normal(0, 0.15), 200, evidence=ids, sample_count=200)
        for n in range(64)
        for ids in [["model", *list_ids("t", 100), *list_ids(f"log{n}", 200)]]
    ]

    assert get_half_width(forkline.pool(records)) > 0.95 * Z_95 / 10


def test_passes_of_all_repeats_have_the_bound_of_their_tests() -> None:
    record = forkline.Record.from_scores(
        [True] * 400, {"test_case": list_ids("t", 40)}, worker_id="w"
    )

    assert forkline.pool([record]).interval.lower <= stats.binomtest(40, 40).proportion_ci().low


def test_pass_rates_with_the_precision_of_their_tests_keep_it() -> None:
    means = np.random.default_rng(1).beta(0.3, 0.3, (32, 40))
    records = build_run(means, 36, is_pass_fail=True, has_test_precisions=True)

    assert get_half_width(forkline.pool(records)) < 1.15 * Z_95 * means.std() * 6 / 40


@pytest.mark.parametrize(("unit", "digit_count"), [(1, 3), (1, 4), (100, 1), (100, 9)])
def test_rounded_pass_rates_and_percentages_keep_the_precision_of_their_tests(
    unit: int, digit_count: int
) -> None:
    means = np.random.default_rng(1).beta(0.3, 0.3, (32, 39))
    records = build_run(means, 20, is_pass_fail=True, has_test_precisions=True)
    expected = get_half_width(forkline.pool(records))
    for record in records:
        record["estimate"] = round(unit * record["estimate"], digit_count)
        record["precision"] /= unit * unit

    assert get_half_width(forkline.pool(records)) == pytest.approx(unit * expected, rel=0.05)


@pytest.mark.parametrize("digit_count", [2, 3])
def test_rounded_costs_are_not_taken_for_pass_rates(digit_count: int) -> None:
    costs = np.random.default_rng(1).gamma(0.3, 1.5, (32, 39))
    records = build_run(costs, 20)
    expected = get_half_width(forkline.pool(records))
    for record in records:
        record["estimate"] = round(record["estimate"], digit_count)

    assert max(record["estimate"] for record in records) < 1
    assert get_half_width(forkline.pool(records)) == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize(("test_count", "sample_count"), [(30, 960), (15, 957), (30, 30_000)])
def test_flat_list_of_a_small_suite_counts_its_tests(test_count: int, sample_count: int) -> None:
    rate, ids = sample_count // 3 / sample_count, list_ids("t", test_count)
    precision = sample_count / (rate * (1 - rate))
    record = build_record("w", rate, precision, evidence=ids, sample_count=sample_count)

    expected = forkline.pool([record | {"evidence": {"test_case": ids}}])
    assert forkline.pool([record]).interval == expected.interval


def test_workers_that_agree_show_that_their_precisions_hold() -> None:
    means = np.random.default_rng(1).normal(size=(128, 40))
    records = build_run(means, 36, has_test_precisions=True)

    expected = forkline.pool(record | {"sample_count": 40} for record in records)
    assert get_half_width(forkline.pool(records)) < 1.25 * get_half_width(expected)


@pytest.mark.parametrize("evidence", [{"test_case": ["suite"]}, list_ids("setting", 5)])
def test_few_ids_are_not_the_tests(evidence: object) -> None:
    record = build_record("w", 0.5, 800, evidence=evidence, sample_count=200)

    expected = forkline.pool([record | {"evidence": list_ids("t", 200)}])
    assert get_half_width(forkline.pool([record])) == pytest.approx(get_half_width(expected))

"""Designs on which pooled means undercover, or depend on worker IDs or units."""

import numpy as np
import pytest

import forkline
from calibration.scenarios import SCENARIOS
from calibration.trials import measure_scenario
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import build_record, build_tree, get_half_width, list_ids
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    TRIAL_COUNT,
    draw_broken_forks,
    draw_opposed_comparison,
    measure_mean_coverage,
    summarize_rows,
)


@xfail_with_trigger("weak undeclared sharing and a weak bias of precisions go undetected")
@pytest.mark.parametrize(
    "names",
    [
        ("undeclared_90_percent", "undeclared_10_percent"),
        ("weak_costs_in_range", "weak_costs_by_length"),
    ],
    ids=lambda names: names[1],
)
def test_calibration_scenario_is_covered(names, has_trigger):
    [measurement] = measure_scenario(SCENARIOS[names[has_trigger]](), TRIAL_COUNT, seed=0)

    assert_correct(measurement.coverage >= measurement.min_coverage, measurement)


@xfail_with_trigger("scattered failures hide that a fork can fail whole")
def test_means_of_rarely_broken_forks_are_covered(has_trigger):
    pass_rate = 0.98 if has_trigger else 1

    coverage = measure_mean_coverage(lambda rng: draw_broken_forks(rng, pass_rate), 0.9 * pass_rate)

    assert_correct(coverage >= MIN_COVERAGE, coverage)


@xfail_with_trigger("single records do not show a negative correlation")
def test_difference_of_negatively_correlated_means_is_covered(has_trigger):
    shard_count = 1 if has_trigger else 20

    coverage = measure_mean_coverage(lambda rng: draw_opposed_comparison(rng, shard_count), 0)

    assert_correct(coverage >= MIN_COVERAGE, coverage)


@xfail_with_trigger("a flat list does not tell a copy's own observation from a new test")
def test_copies_with_a_flat_list_do_not_narrow(has_trigger):
    records = build_tree(2, 64, fork_stddev=1)
    copies = [
        record | {"worker_id": f"c{i}", "lineage": ["root", f"new-{i}"], "evidence": evidence}
        for i, record in enumerate(records[::10])
        for evidence in [record["evidence"] + [f"log-{i}"] * has_trigger]
    ]

    ratio = get_half_width(forkline.pool(records + copies)) / get_half_width(forkline.pool(records))

    assert_correct(ratio >= 0.99, ratio)


@xfail_with_trigger("worker IDs order the possible copies that have equal estimates")
def test_renaming_workers_keeps_the_width_of_means(has_trigger):
    estimates = {"ab": 0, "b": 1, "cd": -1, "bd": -1, "bc": -1, "abd": -1}
    rows = [(ids, y + i * 1e-3 * (not has_trigger)) for i, (ids, y) in enumerate(estimates.items())]

    forward, backward = (
        forkline.pool(
            build_record(f"w{i}", estimate, evidence=list(ids), sample_count=len(ids))
            for i, (ids, estimate) in enumerate(rows[::step])
        )
        for step in (1, -1)
    )

    ratio = get_half_width(forward) / get_half_width(backward)
    assert_correct(ratio == pytest.approx(1), ratio)


@xfail_with_trigger("worker IDs choose between a worker with several records and its clone")
def test_renaming_workers_keeps_the_estimate_of_means(has_trigger):
    rows = [(0, 0.6, "abe", "s"), (0, 0.8, "cdf", "f"), (2, 0.5, "bde", "s")]
    rows += [(1, 0.8, "cdf", "f")] * has_trigger

    original, renamed = (
        forkline.pool(
            build_record(
                names[worker], y, evidence={"test_case": list(ids)}, lineage=[fork], sample_count=3
            )
            for worker, y, ids, fork in rows
        ).estimate
        for names in ("xyz", "yxz")
    )

    assert_correct(renamed == pytest.approx(original), (original, renamed))


@xfail_with_trigger("attempts are averaged although their number depends on their scores")
@pytest.mark.parametrize("has_new_worker_ids", [False, True])
def test_means_of_retries_until_a_pass_are_covered(has_new_worker_ids, has_trigger):
    def draw_records(rng):
        for test, pass_rate in enumerate(rng.beta(1, 1.5, 200)):
            for attempt in range(3):
                has_passed = rng.random() < pass_rate
                yield forkline.Record.from_scores(
                    [float(has_passed)],
                    {"test_case": [f"t{test}"], "observation": [f"log-{test}-{attempt}"]},
                    worker_id=f"w{test}-{attempt * has_new_worker_ids}",
                    lineage=["s", f"f{test % 10}"],
                )
                if has_passed if has_trigger else rng.random() < 0.4:
                    break

    assert_coverage(draw_records, 0.4)


@xfail_with_trigger("a shard's attempts are averaged although only low means are repeated")
def test_means_of_shards_repeated_after_a_low_score_are_covered(has_trigger):
    def draw_records(rng):
        for index, effects in enumerate(rng.normal(0, 0.3, (100, 10))):
            for scores in rng.normal(effects, 1, (3, 10)):
                yield forkline.Record.from_scores(
                    scores.tolist(),
                    {"test_case": list_ids(f"w{index}", 10)},
                    worker_id=f"w{index}",
                    lineage=["s", f"f{index % 10}"],
                )
                if (scores.mean() if has_trigger else rng.normal()) > 0:
                    break

    assert_coverage(draw_records, 0)


@xfail_with_trigger("the floor uses a precision of one score that does not scale with its unit")
def test_means_of_single_costs_give_the_same_interval_in_any_unit(has_trigger):
    costs = np.random.default_rng(0).uniform(0.02, 0.05, (500, 1) if has_trigger else (10, 50))

    dollars, cents = (get_half_width(forkline.pool(summarize_rows(costs * s))) for s in (1, 100))

    assert_correct(dollars == pytest.approx(cents / 100, rel=1e-6), (dollars, cents))


@xfail_with_trigger("one score near 1 removes the margins of a run without a failure")
def test_lowering_one_perfect_score_does_not_raise_the_lower_bound_of_means(has_trigger):
    worker_count = 10 if has_trigger else 1

    perfect, lowered = (
        forkline.pool(summarize_rows(scores.reshape(worker_count, -1))).interval.lower
        for scores in (np.ones(200), np.r_[0.99, np.ones(199)])
    )

    assert_correct(perfect - 0.005 < lowered <= perfect, (perfect, lowered))

"""Designs on which the 95% interval of pooled means is too narrow."""

import pytest

import forkline
from calibration.scenarios import SCENARIOS
from calibration.trials import measure_scenario
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.builders import build_record, build_tree, get_half_width
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    TRIAL_COUNT,
    draw_broken_forks,
    draw_opposed_comparison,
    measure_mean_coverage,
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

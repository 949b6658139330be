"""Coverage does not depend on the sign, the offset or the unit of the scores."""

import math
from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import MAX_MISS_RATE
from calibration.score_units import UnitDesign, draw_design, measure_case
from forkline import Record, pool
from tests.pooling.means.builders import list_ids
from tests.pooling.means.coverage import summarize_rows


def assert_rare_misses(miss_count, run_count):
    assert miss_count <= stats.binom.isf(0.001, run_count, MAX_MISS_RATE)


@pytest.mark.parametrize("report", ["scores", "means"])
@pytest.mark.parametrize("seed", range(20))
def test_each_encoding_contains_the_interval_that_no_encoding_changes(seed, report):
    """Far below 0, no rule reads the origin. Other encodings then miss at most as often."""
    rng, design = np.random.default_rng(seed), draw_design(seed)
    design = replace(design, kind="grades") if design.kind == "passes" else design
    runs = design.draw_runs(rng)
    lower, upper = design.compute_bounds(runs, report, 1.0, -1e4)
    tolerance = 1e-4 * (upper - lower)
    # One run's wider margin also changes what pairing cancels of the other's.
    slack = 0.05 * (upper - lower) if design.is_compared else tolerance

    for sign in 1, -1:
        factor = sign * 10 ** rng.uniform(-3, 3)
        bounds = design.compute_bounds(runs, report, factor, -1e4 * abs(factor))
        assert bounds == pytest.approx((lower, upper), abs=tolerance)
        for offset in 0, rng.normal(), 10:
            bounds = design.compute_bounds(runs, report, factor, offset * abs(factor))
            assert bounds[0] <= lower + slack
            assert bounds[1] >= upper - slack


@pytest.mark.parametrize("report", ["scores", "means"])
@pytest.mark.parametrize("seed", range(12))
def test_two_values_have_about_the_margins_of_passes_and_failures(seed, report):
    rng = np.random.default_rng(seed)
    rate, fork_count = rng.choice([0.06, 0.5, 0.9]), int(rng.choice([1, 4, 8, 16]))
    design = UnitDesign("passes", rate, fork_count, 120, fork_stddev=0.5 * (fork_count > 1))
    design = replace(design, has_noise=True, is_compared=seed % 3 == 0)
    runs = design.draw_runs(rng)
    lower, upper = design.compute_bounds(runs, report, 1.0, 0.0)

    for encoding in (2.0, -1.0), (-1.0, 0.0), (100.0, 0.0), (-4.0, 5.0):
        bounds = design.compute_bounds(runs, report, *encoding)
        assert bounds[0] <= lower + 0.1 * (upper - lower)
        assert bounds[1] >= upper - 0.1 * (upper - lower)


@pytest.mark.parametrize("report", ["scores", "means"])
@pytest.mark.parametrize(
    ("design", "encoding"),
    [
        (UnitDesign("passes", 0.95, 8, 200, fork_stddev=0.8), "2x-1"),
        (UnitDesign("passes", 0.04, 4, 100, fork_stddev=0.8), "4x+1"),
        (UnitDesign("passes", 0.95, 8, 100, 0, 0.8, has_noise=True, is_compared=True), "-x"),
        (UnitDesign("costs", 1.5, 1, 40), "-x"),
        (UnitDesign("costs", 1.5, 1, 40), "x+10"),
    ],
    ids=str,
)
def test_each_bound_misses_rarely(design, encoding, report):
    assert_rare_misses(max(measure_case((design, report, encoding), 200, seed=0)[:2]), 200)


@pytest.mark.parametrize("unit", [100, -1, 0.37])
def test_guarded_precisions_of_perfect_workers_do_not_narrow_shared_tests(unit):
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(60):
        shared_scores, records = rng.random(90) < 0.99, []
        for worker in range(64):
            scores = unit * np.r_[shared_scores, rng.random(10) < 0.99]
            records.append(
                {"worker_id": f"w{worker}", "lineage": ["root", f"f{worker % 16}"]}
                | {"estimate": float(scores.mean()), "sample_count": 100}
                | {"precision": 100 / max(float(scores.var(ddof=1)), 1e-6)}
                | {"evidence": {"test_case": list_ids("all", 90) + list_ids(f"w{worker}", 10)}}
            )
        interval = pool(records).interval
        miss_count += min(interval.lower / unit, interval.upper / unit) > 0.99

    assert_rare_misses(miss_count, 60)


@pytest.mark.parametrize("mean", [0.3, -0.3])
def test_signed_scores_of_many_workers_are_not_taken_for_costs(mean):
    rng = np.random.default_rng(0)
    runs = [rng.normal(mean, 1, (12, 50)) for _ in range(15)]

    intervals = [pool(summarize_rows(rows), branch_depth=0).interval for rows in runs]

    widths = [interval.upper - interval.lower for interval in intervals]
    assert np.median(widths) < 1.15 * 2 * 1.96 / math.sqrt(600)


def test_three_means_of_nearly_equal_sizes_show_their_skewness():
    scores, widths = np.random.default_rng(0).normal(-50, 1, 300), []
    for first_count in 100, 99:
        records = [
            Record.from_scores(row, list_ids(f"w{index}", len(row)), worker_id=f"w{index}")
            for index, row in enumerate(np.split(scores, [first_count, 200]))
        ]
        result = pool(records, branch_depth=0)
        widths.append(result.interval.upper - result.interval.lower)

    assert result.width_advice is None
    assert widths[1] == pytest.approx(widths[0], rel=0.1)


@pytest.mark.parametrize(("sign", "offset"), [(1, 0), (-1, 0), (1, 10)])
def test_jitter_between_workers_does_not_remove_the_allowance_for_a_tail(sign, offset):
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(250):
        costs = rng.lognormal(0, 1.4, 60) + rng.normal(0, 0.1, (12, 60))
        interval = pool(summarize_rows(sign * costs + offset, 60)).interval
        bound = sign * ((interval.upper if sign > 0 else interval.lower) - offset)
        miss_count += bound < math.exp(1.4 * 1.4 / 2)

    assert_rare_misses(miss_count, 250)


@pytest.mark.parametrize(
    ("estimate", "variance", "has_allowance"),
    [
        (-50, 1, False),
        (-50, 0.16, False),
        (-50, 1.0173, True),
        (-50.123456789, 2.5, False),
        (-50.123456789, 0.15**2, False),
        (-50.123, 0.15**2, True),  # The deviation may be rounded, as the estimate is.
    ],
)
def test_one_mean_allows_for_a_tail_unless_its_variance_is_stated(
    estimate, variance, has_allowance
):
    record = {"worker_id": "w", "precision": 100 / variance, "sample_count": 100}

    result = pool([record | {"estimate": estimate, "evidence": list_ids("w", 100)}])

    margin = stats.t.ppf(0.975, 99) * math.sqrt(variance / 100) * (1 + has_allowance)
    assert result.interval.upper - estimate == pytest.approx(margin, rel=1e-3)
    assert ("score_range" in (result.width_advice or "")) == has_allowance

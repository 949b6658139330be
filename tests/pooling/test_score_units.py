"""Coverage does not depend on the sign, the offset or the unit of the scores."""

import math
from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import MAX_MISS_RATE
from calibration.score_units import UnitDesign, draw_design, measure_case
from calibration.shared_costs import SharedCosts, measure_design
from forkline import Record, pool
from tests.pooling.means.builders import list_ids
from tests.pooling.means.coverage import summarize_rows

TOLERANCE = 1e-4  # of a width


def assert_rare_misses(miss_count, run_count):
    assert miss_count <= stats.binom.isf(0.001, run_count, MAX_MISS_RATE)


def measure_narrowing(seed, report, *, is_compared, digit_count=None):
    """Return by what share of the width an encoding can narrow a bound of the design of `seed`.

    Far below 0, no rule reads the origin. Encodings that contain that interval miss less often.
    """
    rng, design = np.random.default_rng(seed), draw_design(seed)
    design = replace(design, kind="grades") if design.kind == "passes" else design
    runs = design.draw_runs(rng)[: 1 + is_compared]
    runs = [run.round(digit_count) for run in runs] if digit_count else runs
    design = replace(design, is_compared=is_compared)
    lower, upper = design.compute_bounds(runs, report, 1.0, -1e4)
    distances = []
    for sign in 1, -1:
        factor = sign * 10 ** rng.uniform(-3, 3)
        bounds = design.compute_bounds(runs, report, factor, -1e4 * abs(factor))
        assert bounds == pytest.approx((lower, upper), abs=TOLERANCE * (upper - lower))
        for offset in 0, rng.normal(), 10:
            bounds = design.compute_bounds(runs, report, factor, offset * abs(factor))
            distances += [bounds[0] - lower, upper - bounds[1]]
    return max(distances) / (upper - lower)


@pytest.mark.parametrize(
    ("report", "seed"),
    [("means", seed) for seed in range(80)]
    + [("scores", seed) for seed in range(80) if not draw_design(seed).is_compared],
)
def test_each_encoding_contains_the_interval_that_no_encoding_changes(seed, report):
    assert measure_narrowing(seed, report, is_compared=False) <= TOLERANCE


@pytest.mark.parametrize("seed", [seed for seed in range(80) if draw_design(seed).is_compared])
def test_each_encoding_of_rounded_scores_contains_that_interval(seed):
    """Grades below 1e-8 would tie only far from 0, where they then seem to be carried over."""
    assert measure_narrowing(seed, "scores", is_compared=False, digit_count=5) <= TOLERANCE


@pytest.mark.parametrize(
    ("report", "seed"),
    [("means", seed) for seed in range(80) if draw_design(seed).is_compared]
    + [("scores", seed) for seed in range(20) if draw_design(seed).is_compared],
)
def test_no_encoding_narrows_a_comparison_much(seed, report):
    """`known_issues` requires containment, at 80 seeds. Scores exceed this bound at some."""
    assert measure_narrowing(seed, report, is_compared=True) <= 0.05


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


def test_costs_of_shared_tests_with_worker_effects_are_covered():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(400):
        costs = rng.lognormal(0, 1.5, 50) + rng.normal(10, 0.5, (32, 1))
        miss_count += pool(summarize_rows(costs, 50)).interval.upper < 10 + np.exp(1.5**2 / 2)

    assert_rare_misses(miss_count, 400)


@pytest.mark.parametrize(
    "design",
    [
        SharedCosts(1.5, 24, 60, 0, added_stddev=0.8, jitter_stddev=0.1),
        SharedCosts(1.5, 48, 36, 4, offset=10, added_stddev=1.2),
    ],
    ids=str,
)
def test_worker_effects_do_not_hide_the_tail_of_shared_costs(design):
    assert_rare_misses(max(measure_design(design, 400, seed=0)[:2]), 400)


@pytest.mark.parametrize("noise_share", [0.0, 0.3])
def test_worker_effects_give_normal_scores_no_tail(noise_share):
    design = SharedCosts(0, 48, 36, 4, added_stddev=0.15, noise_share=noise_share)

    assert measure_design(design, 30, seed=0)[2] < 1.15 * 2 * 1.96 * math.sqrt(36) / 40


@pytest.mark.parametrize(
    "precision", [60 / 0.15**2, 700.0, 60 / (0.73 * 0.27), 60 / 0.8731**2, 1 / 0.037**2]
)
def test_stated_variance_of_shared_tests_with_worker_effects_has_no_tail(precision):
    effects = np.random.default_rng(0).normal(0, precision**-0.5, 32)
    fields = {"precision": precision, "sample_count": 60, "evidence": list_ids("t", 60)}

    result = pool(fields | {"worker_id": f"w{n}", "estimate": x} for n, x in enumerate(effects))

    assert result.interval.upper - result.estimate < 1.1 * 1.96 * precision**-0.5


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

"""The entry points of the interval: samples and their factors give a `ScoreFit` each."""

import math
from collections.abc import Sequence
from dataclasses import replace
from enum import IntEnum
from typing import NamedTuple

from forkline.pooling.design.score_scale import ScoreScale, are_equal
from forkline.pooling.design.score_shape import ScoreShape
from forkline.pooling.design.strata import measure_stratum_distance, restore_absorbed_moments
from forkline.pooling.numerics.arithmetic import compute_critical_value, compute_unseen_share
from forkline.pooling.numerics.long_tails import estimate_outlier_ratio, fits_grade_scale
from forkline.pooling.numerics.margins import (
    Bound,
    Position,
    TermKind,
    TestTerm,
)
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds
from forkline.pooling.queries.score_queries import Sample
from forkline.pooling.scores.factor_terms import RunTermBuilder, TermBuilder, Weighting
from forkline.pooling.scores.sample_sums import (
    FittedRun,
    SampleSums,
    batch_part_queries,
    sum_sample,
)
from forkline.pooling.scores.score_fit import FitDetails, ScoreFit, build_bounds
from forkline.results import Interval

# The answers of a round.
_ROUND_BYTES_PER_RECORD, _MIN_ROUND_BYTES, _MAX_ROUND_BYTES = 256, 2**22, 2**28
# The sign of scores whose mean is farther from 0, in multiples of its distance from their origin,
# is no evidence that they are costs.
_MAX_COST_OFFSET = 30


class Detail(IntEnum):
    """What a caller reads of a fit. Each level includes the previous one."""

    INTERVAL = 0
    DISTRIBUTION_FREE_INTERVAL = 1
    BRANCH_EFFECTS = 2


class PairedTails(NamedTuple):
    """The possible long tails in a comparison. Each sequence has an element for each run."""

    sign: float = 1.0  # 1 if they are toward high scores, and otherwise -1
    origin_distances: Sequence[float] = (0.0, 0.0)
    excess_tails: Sequence[float] = (0.0, 0.0)  # see `Bound.excess_tail`
    stddevs: Sequence[float] = (0.0, 0.0)  # of the tests' means
    noise_variation: float = 0.0  # this and `skewness` are those of `measure_cost_noise`
    skewness: float = 0.0


class _Scales(NamedTuple):
    """The scales of a fit, with the unseen values that unbounded scores imply."""

    values: ScoreScale  # of the tests' means, or of their differences
    runs: list[ScoreScale]
    tail_weights: Sequence[float] = (0.0, 0.0)  # of each run
    two_value_weight: float = 0.0


def fit_samples(
    samples: Sequence[Sample],
    run: FittedRun,
    confidence: float,
    detail: Detail,
) -> Rounds[list[ScoreFit | None]]:
    """Fit `samples`. One gives None if it has no test, or a test without a valid weight."""
    size_bytes = _ROUND_BYTES_PER_RECORD * len(run.factors[0].record_groups)
    max_answer_bytes = min(max(size_bytes, _MIN_ROUND_BYTES), _MAX_ROUND_BYTES)
    tasks = (_fit_sample(sample, run, confidence, detail) for sample in samples)
    return batch_part_queries(gather_rounds(tasks, max_answer_bytes))


def _fit_sample(
    sample: Sample,
    run: FittedRun,
    confidence: float,
    detail: Detail,
) -> Rounds[ScoreFit | None]:
    if not (sums := (yield from sum_sample(sample, run, detail == Detail.BRANCH_EFFECTS))):
        return None
    return build_fit(sums, RunTermBuilder(sums), confidence, detail)


def build_fit(
    sums: SampleSums,
    builder: TermBuilder,
    confidence: float,
    detail: Detail,
    tails: PairedTails | None = None,
) -> ScoreFit:
    """Return the fit of one run or of a difference, given the terms of its `sums`."""
    scale = sums.runs[0].scale
    if len(sums.runs) > 1:
        scale = scale.subtract(sums.runs[1].scale, *(item.own_mean for item in sums.centerings))
    tests, weightings = builder.test_term, builder.list_weightings()
    totals, min_margin = sums.totals[0], 0.0
    if not scale.bounds and (are_equal(totals.lowest, totals.highest) or not tests.variance):
        tests, min_margin = tests._replace(variance=0.0), _allow_for_unseen_test(sums, confidence)
    estimate = scale.clip(min(max(sums.centerings[0].mean, totals.lowest), totals.highest))
    scales = _infer_scales(sums, scale, tests, tails)
    rows = []
    for sign in 1.0, -1.0:
        own = tests
        if strata := sums.strata:
            deviations = strata.weights * strata.offsets
            own = restore_absorbed_moments(tests, builder.absorbed_share, deviations, sign)
        rows.append((_build_bound(sign, sums, scales, own, confidence, tails), own))
    bounds = build_bounds(rows)
    details = FitDetails(sums, builder, scale, estimate, tests, bounds, weightings)
    # A width below the spacing of floating-point numbers is rounded outward.
    lower, upper = (scale.clip(math.nextafter(estimate, end)) for end in (-math.inf, math.inf))
    lower, upper = min(lower, estimate - min_margin), max(upper, estimate + min_margin)
    narrowest = Interval(lower=lower, upper=upper, confidence=confidence)
    terms = weightings[0].terms
    evidence_terms = [term for term in terms if term.kind <= TermKind.context]
    floor = details.widen_interval(narrowest, [Weighting([])])
    evidence = details.widen_interval(floor, [Weighting(evidence_terms)] if evidence_terms else [])
    interval = details.widen_interval(evidence, weightings[len(evidence_terms) == len(terms) :])
    distribution_free = None
    if scale.bounds and detail >= Detail.DISTRIBUTION_FREE_INTERVAL:
        distribution_free = details.widen_interval(interval, weightings if terms else [], True)
    return ScoreFit(
        sums.sample, scale, totals, estimate, floor, evidence, interval, distribution_free, details
    )


def _infer_scales(
    sums: SampleSums, scale: ScoreScale, tests: TestTerm, tails: PairedTails | None
) -> _Scales:
    if scale.bounds:
        return _Scales(scale, [run.scale for run in sums.runs])
    unit, count = sums.centerings[0].unit, tests.effective_count
    variance, shapes = tests.variance * count, []
    for side, (totals, centering) in enumerate(zip(sums.totals, sums.centerings, strict=True)):
        stddev = tails.stddevs[side] / unit if tails else math.sqrt(variance)
        # A test's mean over branches hides a part of the variance of one score.
        branches, hidden_variance = sums.groups.get((side, 0)), 0.0
        if branches and branches.cell_squares:
            hidden_variance = max(0.0, branches.noise_squares / branches.cell_squares - variance)
        stddev = math.sqrt(stddev * stddev + hidden_variance) * unit
        shapes.append(
            ScoreShape(centering.own_mean, totals.lowest_cell, totals.highest_cell, stddev)
        )
    runs = [
        x.infer_ends(run.scale, shapes, count) for x, run in zip(shapes, sums.runs, strict=True)
    ]
    tail_weights = [
        x.measure_tail_weight(run.scale, count) for x, run in zip(shapes, sums.runs, strict=True)
    ]
    if not tails:
        return _Scales(runs[0], runs, tail_weights)
    # As with pass/fail scores, an unseen test of two-valued ones may differ by their whole range.
    weight = min(shape.measure_two_value_weight(count) for shape in shapes)
    width = max(x.highest for x in shapes) - min(x.lowest for x in shapes)
    totals, mean = sums.totals[0], sums.centerings[0].mean
    low, high = (mean + weight * (end - mean) for end in (-width, width))
    if scale.unseen_low is not None:
        low = min(low, scale.unseen_low, totals.lowest)
    if scale.unseen_high is not None:
        high = max(high, scale.unseen_high, totals.highest)
    return _Scales(replace(scale, unseen_low=low, unseen_high=high), runs, tail_weights, weight)


def _build_bound(
    sign: float,
    sums: SampleSums,
    scales: _Scales,
    tests: TestTerm,
    confidence: float,
    tails: PairedTails | None,
) -> Bound:
    totals, mean, unit = sums.totals[0], sums.centerings[0].mean, sums.centerings[0].unit
    scale, side, origin_distance, excess_tail = scales.values, 0, 0.0, 0.0
    observed = (
        (totals.lowest, totals.highest) if tails else (totals.lowest_cell, totals.highest_cell)
    )
    position = scale.locate_mean(sign, mean, observed, unit)
    if tails:
        side = int(sign * tails.sign > 0)  # High scores of run B lower a difference.
        origin_distance, excess_tail = tails.origin_distances[side], tails.excess_tails[side]
    elif not scale.bounds:
        shape = ScoreShape(mean, *observed)
        origin_distance = shape.measure_origin_distance(
            -sign, sums.runs[0].scale, totals.test_count
        )
    a, b, is_difference = position, Position(), len(sums.runs) > 1
    if is_difference:
        a, b = (
            run.locate_mean(run_sign, own.own_mean, (item.lowest_cell, item.highest_cell), unit)
            for run, run_sign, own, item in zip(
                scales.runs, (sign, -sign), sums.centerings, sums.totals, strict=True
            )
        )
    runs = (a.rate, b.rate), (a.width, b.width)
    distance = 0.0
    if (strata := sums.strata) and strata.tag and scale.bounds:
        distances = position.rate * position.width + sign * strata.offsets
        weights = strata.weights / strata.test_counts
        distance = measure_stratum_distance(distances, weights, tests.test_count)
    fields = (
        *position,
        *runs,
        origin_distance / unit,
        excess_tail,
        distance,
    )
    return Bound(sign, confidence, bool(scale.bounds), is_difference, *fields)._replace(
        tail_side=side,
        tail_weight=scales.tail_weights[side],
        two_value_weight=scales.two_value_weight,
        outlier_ratio=_measure_outlier_ratio(
            tails.sign if tails else -sign, sums, side, origin_distance / unit, tests, tails
        ),
    )


def _measure_outlier_ratio(
    tail_sign: float,
    sums: SampleSums,
    side: int,
    origin_distance: float,
    tests: TestTerm,
    tails: PairedTails | None,
) -> float:
    """Return `Bound.outlier_ratio` for the run `side`. `origin_distance` is in the fit's unit."""
    totals, centering, count = sums.totals[side], sums.centerings[side], tests.effective_count
    if sums.runs[side].scale.bounds or not (origin_distance and tests.variance):
        return 0.0
    if tails:
        variation, skewness = tails.noise_variation, tails.skewness
    else:
        error, root = math.sqrt(tests.variance), math.sqrt(count)
        variation = error * root / origin_distance
        skewness = tail_sign * tests.third_moment / tests.variance / error * root
    has_cost_sign = totals.lowest_cell >= 0 if tail_sign > 0 else totals.highest_cell <= 0
    has_cost_sign &= abs(centering.own_mean) / centering.unit < _MAX_COST_OFFSET * origin_distance
    if tails and fits_grade_scale(max(item.highest_cell for item in sums.totals)):
        has_cost_sign = False
    return estimate_outlier_ratio(
        variation, skewness, count, has_cost_sign=has_cost_sign, is_paired=bool(tails)
    )


def _allow_for_unseen_test(sums: SampleSums, confidence: float) -> float:
    """If the tests are equal, an unseen one differs as any two scores do, or by their magnitude."""
    totals, centering = sums.totals[0], sums.centerings[0]
    step = max(
        (max(abs(item.highest_cell), abs(centering.mean)) or 1.0)
        if are_equal(item.lowest_cell, item.highest_cell)
        else item.highest_cell - item.lowest_cell
        for item in sums.totals
    )
    if totals.test_count == 1:
        return step * compute_critical_value(confidence, 1)
    return step * compute_unseen_share(confidence, totals.test_count)

"""The entry points of the interval: samples and their factors give a `ScoreFit` each."""

import math
from collections.abc import Sequence
from enum import IntEnum

from forkline.pooling.design.score_scale import ScoreScale, are_equal
from forkline.pooling.design.strata import measure_stratum_distance
from forkline.pooling.numerics.arithmetic import compute_critical_value, compute_unseen_share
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


class Detail(IntEnum):
    """What a caller reads of a fit. Each level includes the previous one."""

    INTERVAL = 0
    DISTRIBUTION_FREE_INTERVAL = 1
    BRANCH_EFFECTS = 2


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
    excess_tails: Sequence[float] = (0.0, 0.0),
) -> ScoreFit:
    """Return the fit of one run or of a difference, given the terms of its `sums`.

    `excess_tails` has the `Bound.excess_tail` of each run of a difference.
    """
    scale = sums.runs[0].scale
    if len(sums.runs) > 1:
        scale = scale.subtract(sums.runs[1].scale, *(item.own_mean for item in sums.centerings))
    tests, weightings = builder.test_term, builder.list_weightings()
    totals, min_margin = sums.totals[0], 0.0
    if not scale.bounds and (are_equal(totals.lowest, totals.highest) or not tests.variance):
        tests, min_margin = tests._replace(variance=0.0), _allow_for_unseen_test(sums, confidence)
    estimate = scale.clip(min(max(sums.centerings[0].mean, totals.lowest), totals.highest))
    rows = (
        _build_bound(sign, sums, scale, tests, confidence, excess_tails) for sign in (1.0, -1.0)
    )
    bounds = build_bounds(rows, tests)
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


def _build_bound(
    sign: float,
    sums: SampleSums,
    scale: ScoreScale,
    tests: TestTerm,
    confidence: float,
    tails: Sequence[float],
) -> Bound:
    totals, mean, unit = sums.totals[0], sums.centerings[0].mean, sums.centerings[0].unit
    position = scale.locate_mean(sign, mean, (totals.lowest, totals.highest), unit)
    side, cost_mean = int(sign > 0), 0.0  # High scores of run B lower a difference.
    if side < len(sums.runs) and sums.runs[side].scale.unseen_low == 0:
        cost_mean = max(0.0, sums.centerings[side].own_mean / unit)
    a, b, is_difference = position, Position(), len(sums.runs) > 1
    if is_difference:
        a, b = (
            run.scale.locate_mean(
                run_sign, own.own_mean, (item.lowest_cell, item.highest_cell), unit
            )
            for run, run_sign, own, item in zip(
                sums.runs, (sign, -sign), sums.centerings, sums.totals, strict=True
            )
        )
    runs = (a.rate, b.rate), (a.width, b.width)
    distance = 0.0
    if (strata := sums.strata) and strata.tag and scale.bounds:
        distances = position.rate * position.width + sign * strata.offsets
        weights = strata.weights / strata.test_counts
        distance = measure_stratum_distance(distances, weights, tests.test_count)
    fields = *position, *runs, cost_mean, tails[side], distance
    return Bound(sign, confidence, bool(scale.bounds), is_difference, *fields)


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

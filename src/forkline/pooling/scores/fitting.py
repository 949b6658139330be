"""The entry points of the interval: samples and their factors give a `ScoreFit` each."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

from forkline.pooling.queries import Rounds, SideQuery, gather_rounds, route_queries
from forkline.pooling.scores import moment_queries, sample_fit
from forkline.pooling.scores.factors import Factor
from forkline.pooling.scores.sample_fit import FactorTerm, SampleFit, compute_overlap
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.scores.score_scale import ScoreScale, compute_unseen_step


@dataclass(frozen=True)
class ComparedRun:
    """One side of a comparison."""

    factors: Sequence[Factor]
    scale: ScoreScale


def fit_scores(
    samples: Sequence[Sample], factors: Sequence[Factor], scale: ScoreScale, confidence: float
) -> Rounds[list[ScoreFit | None]]:
    """Fit samples of one metric, weighted by `factors[0]`. An empty sample gives None."""
    fits = yield from sample_fit.fit_samples(samples, factors, confidence)
    return [_convert_fit(fit, scale) if fit else None for fit in fits]


def fit_pass_rates(
    samples: Sequence[Sample], branches: Factor, mean_fit: ScoreFit
) -> Rounds[list[ScoreFit | None]]:
    """Fit samples that have an `attempt_count`, with the group effects of `mean_fit`."""
    fits = yield from sample_fit.fit_samples(samples, [branches], mean_fit.interval.confidence)
    source, scale = mean_fit.details, mean_fit.scale
    return [_convert_fit(_transfer_terms(source, fit), scale) if fit else None for fit in fits]


def fit_differences(
    samples: Sequence[Sample], a: ComparedRun, b: ComparedRun, confidence: float
) -> Rounds[list[ScoreFit | None]]:
    """Fit run A minus run B on their common tests. The queries are routed to both sides.

    `grouping` and `other_grouping` of a sample give only the repeat limits of run A and run B.
    """
    samples = [
        swap_runs(swap_runs(sample).regroup(b.factors[0].grouping)).regroup(a.factors[0].grouping)
        for sample in samples
    ]
    sides = (
        sample_fit.fit_samples(samples, a.factors, confidence),
        sample_fit.fit_samples(list(map(swap_runs, samples)), b.factors, confidence),
    )
    fits_a, fits_b = yield from gather_rounds(map(route_queries, (0, 1), sides))
    fits = yield from gather_rounds(map(partial(_add_terms, (a, b)), fits_a, fits_b))
    results: list[ScoreFit | None] = []
    for fit, fit_a, fit_b in zip(fits, fits_a, fits_b, strict=True):
        if fit and fit_a and fit_b:
            means = (item.sums.totals.compute_mean(is_own=True) for item in (fit_a, fit_b))
            results.append(_convert_fit(fit, a.scale.subtract(b.scale, *means)))
        else:
            results.append(None)
    return results


def swap_runs(sample: Sample) -> Sample:
    """Return the sample of run B minus run A."""
    assert sample.other_grouping
    return replace(sample, grouping=sample.other_grouping, other_grouping=sample.grouping)


def _convert_fit(fit: SampleFit, scale: ScoreScale) -> ScoreFit:
    floor, evidence, interval = scale.build_intervals(fit)
    sample, estimate = fit.sums.query.sample, scale.clip(fit.mean)
    return ScoreFit(
        sample, scale, fit.sums.totals, estimate, floor, evidence, interval, interval, fit
    )


def _add_terms(
    runs: tuple[ComparedRun, ComparedRun], a: SampleFit | None, b: SampleFit | None
) -> Rounds[SampleFit | None]:
    """Where two branches hold the same tests, the effect of each shows in the terms of both."""
    if not (a and b):
        return None
    unit = max(a.unit, b.unit)
    (low_a, high_a), (low_b, high_b) = (
        run.scale.compute_own_pseudo_weights(fit) for run, fit in zip(runs, (a, b), strict=True)
    )
    cells = max(a, b, key=compute_unseen_step).sums.totals  # each fit has those of its own run
    totals = replace(a.sums.totals, lowest_cell=cells.lowest_cell, highest_cell=cells.highest_cell)
    a = replace(a, sums=replace(a.sums, totals=totals))
    a = replace(
        a.convert_unit(unit),
        shift_below=a.shift_below + b.shift_above,
        shift_above=a.shift_above + b.shift_below,
        min_pseudo_weights=(max(low_a, high_b), max(high_a, low_b)),
        # Without `cluster_by`, each run has its own possible clusters.
        cluster_square=max(fit.convert_unit(unit).cluster_square for fit in (a, b)),
        mean_cluster_size=max(a.mean_cluster_size, b.mean_cluster_size),
        readings=(),  # they lack the other run's terms
    )
    terms = [*a.terms, *b.convert_unit(unit).terms]
    fine, coarse = terms[0], terms[len(a.terms)]
    if not (fine.square and coarse.square):
        return replace(a, terms=tuple(terms))
    own, other = fine.factor.grouping, coarse.factor.grouping
    sample = replace(a.sums.query.sample, grouping=own, other_grouping=other)
    [pairs] = yield [SideQuery(0, moment_queries.BranchPairsQuery(sample))]
    if len(pairs.keys):
        (rows, columns), shares = (
            divmod(pairs.keys, other.group_count),
            pairs.sums[:, 0] / a.sums.test_count,
        )
        if own.group_count < other.group_count:
            fine, coarse, rows, columns = coarse, fine, columns, rows
        overlap, squares = compute_overlap(rows, columns, shares), [fine.square, coarse.square]
        if own.group_count == other.group_count:  # the order of the runs is moot
            overlap, squares = min(overlap, compute_overlap(columns, rows, shares)), sorted(squares)
        coverage = int(pairs.sums.sum()) / a.sums.test_count
        terms.append(
            FactorTerm(fine.effects, -min(squares[1], coverage * coverage * overlap * squares[0]))
        )
    return replace(a, terms=tuple(terms))


def _transfer_terms(source: SampleFit, target: SampleFit) -> SampleFit:
    """Give `target` the factors' terms of `source`, in proportion to the tests' variance."""
    unit = max(source.unit, target.unit)
    source, target = source.convert_unit(unit), target.convert_unit(unit)
    ratio = target.test_variance / source.test_variance if source.test_variance else 1.0
    below, above = (math.sqrt(ratio) * shift for shift in (source.shift_below, source.shift_above))
    return replace(target, terms=source.scale_terms(ratio), shift_below=below, shift_above=above)

"""Makes every fit that the interval of a run or a difference must cover, and takes their hull."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import product

import numpy as np

from forkline.pooling.queries import Rounds, T, gather_rounds, route_queries
from forkline.pooling.scores.context_factors import find_context_factors
from forkline.pooling.scores.factors import rate_minority
from forkline.pooling.scores.fitting import fit_differences, fit_scores
from forkline.pooling.scores.metric_design import Hypothesis, MetricDesign
from forkline.pooling.scores.sample_sums import FittedRun, sum_record_shares, swap_runs
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_queries import CellCountsQuery, Sample
from forkline.pooling.scores.tag_clusters import ClusterTags
from forkline.pooling.undeclared.retry_bounds import Shifts
from forkline.results import FilledEstimate, Interval

_MAX_FITTED_RECORD_COUNT = 2**21  # over the fits of a batch; each has arrays by record or by group
_WARNING_WIDTH_RATIO = 1.25


@dataclass(frozen=True)
class CoveredFit:
    """The hull of one sample's fits under every hypothesis and with every drawn tag."""

    fit: ScoreFit
    widest_fit: ScoreFit  # of one hypothesis, without undeclared clusters and bounds
    estimate_range: tuple[float, float] | None  # under the bounds for retries, if they move it
    retry_share: float  # of the squared width: what the bounds for retries add
    depends_on_retries: bool  # those bounds add much width, or move the estimate by its margin
    cluster_share: float  # the same for what the drawn tags add to the evidence interval
    cluster_tag: str | None  # the drawn tag that adds most to the width, if it adds much
    new_values_interval: Interval | None  # also covers the fixed tags as clusters

    def build_filled_estimate(self) -> FilledEstimate:
        """Return the document of a fit with imputed scores."""
        return FilledEstimate(
            estimate=self.fit.estimate,
            interval=self.fit.interval,
            distribution_free_interval=self.fit.distribution_free_interval,
            new_values_interval=self.new_values_interval,
        )


@dataclass(frozen=True)
class _HypothesisFits:
    """One sample under one hypothesis for each run."""

    by_tag: dict[str | None, ScoreFit]  # None is the sample's own `cluster_by`
    shifts: tuple[float, float]  # of the estimate, to its lowest and its highest value
    omits_retries: bool


def cover_samples(
    designs: Sequence[MetricDesign],
    samples: Sequence[Sample],
    tags: ClusterTags,
    confidence: float | None = None,
) -> Rounds[list[CoveredFit | None]]:
    """Fit variants of the sample of one design, or of the first of two designs minus the second.

    A sample without a test gives None. Queries about two designs are routed to their sides.
    """
    confidence = confidence or designs[0].options.confidence
    rows: list[list[_HypothesisFits]] = [[] for _ in samples]
    for hypotheses in product(*(design.hypotheses for design in designs)):
        fits = yield from _fit_hypotheses(designs, hypotheses, samples, tags, confidence)
        narrowed = yield from gather_rounds(
            _gather_sides([*map(_narrow_hypothesis, hypotheses, _list_sides(sample, hypotheses))])
            for sample in samples
        )
        for row, sample, item, own in zip(rows, samples, fits, narrowed, strict=True):
            row += [item] if item else []
            if item and any(new is not old for new, old in zip(own, hypotheses, strict=True)):
                own_fits = yield from _fit_hypotheses(designs, own, [sample], tags, confidence)
                row += filter(None, own_fits)
    return [_take_hull(row, tags) if row else None for row in rows]


def split_samples(
    designs: Sequence[MetricDesign], samples: list[Sample], tags: ClusterTags
) -> list[list[Sample]]:
    """Return `samples` in batches whose fits can be in memory together."""
    record_count = max(len(design.selected.records.positions) for design in designs)
    fit_count = 1 + bool(tags.drawn) + len(tags.fixed)
    size = max(1, _MAX_FITTED_RECORD_COUNT // (fit_count * record_count))
    return [samples[start : start + size] for start in range(0, len(samples), size)]


def _list_sides(sample: Sample, hypotheses: Sequence[Hypothesis]) -> list[Sample]:
    """Return `sample` as each run sees it, grouped by the branches of its hypothesis."""
    sides = [sample, swap_runs(sample)] if len(hypotheses) > 1 else [sample]
    return [x.regroup(item.factors[0].grouping) for x, item in zip(sides, hypotheses, strict=True)]


def _gather_sides(tasks: list[Rounds[T]]) -> Rounds[list[T]]:
    """Run one task for each run."""
    return gather_rounds(map(route_queries, (0, 1), tasks) if len(tasks) > 1 else tasks)


def _fit_hypotheses(
    designs: Sequence[MetricDesign],
    hypotheses: Sequence[Hypothesis],
    samples: Sequence[Sample],
    tags: ClusterTags,
    confidence: float,
) -> Rounds[list[_HypothesisFits | None]]:
    tag_names = tags.drawn[:1] + tags.fixed
    variants = [*samples, *(tags.cluster_sample(x, tag) for tag in tag_names for x in samples)]
    runs = [FittedRun(x.factors, y.scale) for x, y in zip(hypotheses, designs, strict=True)]
    if len(runs) > 1:
        fits = yield from fit_differences(variants, runs[0], runs[1], confidence)
    else:
        fits = yield from fit_scores(variants, runs[0].factors, runs[0].scale, confidence)
    if any(hypothesis.has_known_copies for hypothesis in hypotheses):
        fits = [fit and replace(fit, interval=fit.evidence_interval) for fit in fits]
    shifts = yield from gather_rounds(
        _gather_sides(
            [*map(_compute_shifts, hypotheses, _list_sides(sample, hypotheses))] * bool(fit)
        )
        for sample, fit in zip(samples, fits, strict=False)
    )
    omits_retries = any(hypothesis.omits_retries for hypothesis in hypotheses)
    results: list[_HypothesisFits | None] = []
    for index, sides in enumerate(shifts):
        # A lower score of run B raises the difference.
        below, above = (sum(x[side ^ end] for side, x in enumerate(sides)) for end in (0, 1))
        pairs = zip([None, *tag_names], fits[index :: len(samples)], strict=True)
        by_tag = {tag: fit for tag, fit in pairs if fit}
        results.append(_HypothesisFits(by_tag, (-below, above), omits_retries) if by_tag else None)
    return results


def _compute_shifts(hypothesis: Hypothesis, sample: Sample) -> Rounds[Shifts]:
    bounds = hypothesis.retry_bounds
    return (yield from bounds.compute_shifts(sample)) if bounds else Shifts()


def _narrow_hypothesis(hypothesis: Hypothesis, sample: Sample) -> Rounds[Hypothesis]:
    """If `sample` lies mostly in one branch, return its records with branches of their own."""
    branches, records = hypothesis.factors[0], hypothesis.records
    if not 1 < len(branches.labels) < len(records.positions):
        return hypothesis
    [counts] = yield [CellCountsQuery(sample)]
    has_one_record = np.count_nonzero(branches.record_groups == np.argmax(counts)) == 1
    if counts.all() or not counts.any() or has_one_record:
        return hypothesis
    if rate_minority(np.arange(len(counts)), counts) == 1:
        return hypothesis
    shares = yield from sum_record_shares(sample, branches)
    records = replace(records, positions=records.positions[shares > 0])
    factors = yield from find_context_factors(records, sample.metric)
    return replace(hypothesis, records=records, further_factors=factors, weighs_workers=True)


def _take_hull(row: list[_HypothesisFits], tags: ClusterTags) -> CoveredFit:
    def cover_tags(*names: str) -> ScoreFit:
        """Only the whole run sets the evidence interval."""
        whole_run = row[0].by_tag[None].cover_fits(*map(row[0].by_tag.get, names))
        others = (x.by_tag[tag] for x in row[1:] for tag in (None, *names) if not x.omits_retries)
        return replace(whole_run.cover_fits(*others), evidence_interval=whole_run.evidence_interval)

    def cover_retries(*names: str) -> ScoreFit:
        fits = [(item.by_tag[tag], item.shifts) for item in row for tag in (None, *names)]
        shifted = (fit.shift_estimate(shift) for fit, shifts in fits for shift in set(shifts))
        hull = cover_tags(*names)
        return replace(hull.cover_fits(*shifted), evidence_interval=hull.evidence_interval)

    def compute_share(interval: Interval) -> float:
        ratio = (interval.upper - interval.lower) / fit.width
        return ratio * ratio

    drawn = tags.drawn[:1]  # Its fit covers the other drawn tags too.
    plain, clustered, fit = cover_tags(), cover_tags(*drawn), cover_retries(*drawn)
    shifts = [shift for item in row for shift in item.shifts]
    lowest, highest = (fit.scale.clip(fit.estimate + shift) for shift in (min(shifts), max(shifts)))
    plain_share, clustered_share = (compute_share(x.evidence_interval) for x in (plain, clustered))
    # Retries also distort the sizes of siblings, which widens the interval about as much again.
    remaining_share = max(0.0, 1 - 2 * (highest - lowest) / fit.width)
    declared_share = min(compute_share(clustered.interval), remaining_share * remaining_share)
    is_moved = 2 * (highest - lowest) > fit.evidence_interval.upper - fit.evidence_interval.lower
    return CoveredFit(
        fit=fit,
        widest_fit=max((item.by_tag[None] for item in row), key=lambda item: item.width),
        estimate_range=(lowest, highest) if lowest < highest else None,
        retry_share=1 - declared_share,
        depends_on_retries=is_moved or declared_share < _WARNING_WIDTH_RATIO**-2,
        cluster_share=clustered_share - plain_share,
        cluster_tag=drawn[0] if clustered.width > _WARNING_WIDTH_RATIO * plain.width else None,
        new_values_interval=cover_retries(*drawn, *tags.fixed).interval if tags.fixed else None,
    )

"""Makes every fit that the interval of a run or a difference must cover, and takes their hull."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import compress, product

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.queries import Rounds, T, gather_rounds, route_queries
from forkline.pooling.scores.context_factors import find_context_factors
from forkline.pooling.scores.fitting import Detail, fit_samples
from forkline.pooling.scores.group_spread import compute_relevance
from forkline.pooling.scores.metric_design import Hypothesis, MetricDesign
from forkline.pooling.scores.moment_queries import Totals
from forkline.pooling.scores.sample_sums import FittedRun, sum_record_shares
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.scores.tag_clusters import ClusterTags
from forkline.pooling.undeclared.retry_bounds import RetryBounds, Shifts
from forkline.results import FilledEstimate, Interval

_MAX_FITTED_RECORD_COUNT = 2**21  # over the fits of a batch; each has arrays by record or by group
_WARNING_WIDTH_RATIO = 1.25

_SideShifts = dict[tuple[int, RetryBounds | None], Shifts]


class CoveredFit(Struct, frozen=True):
    """The hull of one sample's fits under every hypothesis and with every drawn tag."""

    fit: ScoreFit
    widest_fit: (
        ScoreFit  # of one hypothesis, with the drawn tags and without the bounds for retries
    )
    estimate_range: tuple[float, float] | None  # under the bounds for retries, if they move it
    retry_share: float  # of the squared width: what the bounds for retries add
    depends_on_retries: bool  # those bounds add much width, or move the estimate by its margin
    cluster_share: float  # the same for what the drawn tags add to the evidence interval
    cluster_tag: str | None  # the drawn tag that adds most to the width, if it adds much
    new_values_interval: Interval | None  # also covers the fixed tags as clusters
    shifts: _SideShifts

    def build_filled_estimate(self) -> FilledEstimate:
        """Return the document of a fit with imputed scores."""
        return FilledEstimate(
            estimate=self.fit.estimate,
            interval=self.fit.interval,
            distribution_free_interval=self.fit.distribution_free_interval,
            new_values_interval=self.new_values_interval,
        )


class _HypothesisFits(Struct, frozen=True):
    """One sample under one hypothesis for each run."""

    by_tag: dict[str | None, ScoreFit]  # None is the sample's own `cluster_by`
    shifts: tuple[float, float]  # of the estimate, to its lowest and its highest value
    omits_retries: bool


def cover_samples(
    designs: Sequence[MetricDesign],
    samples: Sequence[Sample],
    tags: ClusterTags,
    detail: Detail = Detail.INTERVAL,
    confidence: float | None = None,
    reported_fits: Sequence[CoveredFit | None] = (),
) -> Rounds[list[CoveredFit | None]]:
    """Fit variants of the sample of one design, or of the first of two designs minus the second.

    A sample without a test gives None. Queries about two designs are routed to their sides.
    Imputed scores are no retries, so samples with them take the shifts of their `reported_fits`.
    """
    level, tag_names = confidence or designs[0].options.confidence, tags.drawn[:1] + tags.fixed
    rows: list[list[_HypothesisFits]] = [[] for _ in samples]
    all_shifts = [item.shifts if item else {} for item in reported_fits or [None] * len(samples)]

    def add_fits(hypotheses: Sequence[Hypothesis], indexes: Sequence[int]) -> Rounds[list[int]]:
        """Fit the samples at `indexes`, and return those that have a test."""
        variants = [samples[index] for index in indexes]
        variants += [tags.cluster_sample(item, tag) for tag in tag_names for item in variants]
        runs = [
            FittedRun(hypothesis.factors, design.scale, hypothesis.branch_copy_counts)
            for hypothesis, design in zip(hypotheses, designs, strict=True)
        ]
        fits = yield from fit_samples(variants, runs, level, detail)
        if any(hypothesis.has_known_copies for hypothesis in hypotheses):
            fits = [fit and structs.replace(fit, interval=fit.evidence_interval) for fit in fits]
        fitted = [index for index, fit in zip(indexes, fits, strict=False) if fit]
        keys = [*enumerate(hypothesis.retry_bounds for hypothesis in hypotheses)]
        yield from gather_rounds(
            route_to_side(side, add_shifts(index, side, bounds))
            for index, (side, bounds) in product(fitted, () if reported_fits else keys)
            if bounds and (side, bounds) not in all_shifts[index]
        )
        omits_retries = any(hypothesis.omits_retries for hypothesis in hypotheses)
        for offset, index in enumerate(indexes):
            pairs = zip([None, *tag_names], fits[offset :: len(indexes)], strict=True)
            if by_tag := {tag: fit for tag, fit in pairs if fit}:
                sides = [all_shifts[index].get(key, Shifts()) for key in keys]
                # A lower score of run B raises the difference. Both runs retry the same end of a
                # metric, so only one of their shifts applies to each bound.
                below, above = (max(x[n ^ end] for n, x in enumerate(sides)) for end in (0, 1))
                rows[index].append(_HypothesisFits(by_tag, (-below, above), omits_retries))
        return fitted

    def add_shifts(index: int, side: int, bounds: RetryBounds) -> Rounds[None]:
        sample = samples[index].swap_runs() if side else samples[index]
        all_shifts[index][side, bounds] = yield from bounds.compute_shifts(sample)

    def route_to_side(side: int, rounds: Rounds[T]) -> Rounds[T]:
        return route_queries(side, rounds) if len(designs) > 1 else rounds

    for hypotheses in product(*(design.hypotheses for design in designs)):
        for index in (yield from add_fits(hypotheses, range(len(samples)))):
            narrowed, totals = [*hypotheses], rows[index][-1].by_tag[None].details.sums.totals
            for side in (sides := [*compress((0, 1), map(_is_in_one_branch, hypotheses, totals))]):
                sample = samples[index].swap_runs() if side else samples[index]
                rounds = _narrow_hypothesis(hypotheses[side], sample)
                narrowed[side] = yield from route_to_side(side, rounds)
            if sides:
                yield from add_fits(narrowed, [index])
    return [
        _take_hull(row, tags, x) if row else None for row, x in zip(rows, all_shifts, strict=True)
    ]


def split_samples(
    designs: Sequence[MetricDesign], samples: list[Sample], tags: ClusterTags
) -> list[list[Sample]]:
    """Return `samples` in batches whose fits can be in memory together."""
    record_count = max(len(design.selected.records.positions) for design in designs)
    fit_count = 1 + bool(tags.drawn) + len(tags.fixed)
    size = max(1, _MAX_FITTED_RECORD_COUNT // (fit_count * record_count))
    return [samples[start : start + size] for start in range(0, len(samples), size)]


def _is_in_one_branch(hypothesis: Hypothesis, totals: Totals) -> bool:
    """Return whether the sample with `totals` lies mostly in one branch of several records."""
    counts, groups = totals.cell_counts, hypothesis.records.branches.record_groups
    if (branch_count := int(np.count_nonzero(counts))) == len(counts):
        return False
    is_dominant = compute_relevance(float(counts.max() / counts.sum()), branch_count) < 1
    return is_dominant and bool(np.count_nonzero(groups == np.argmax(counts)) > 1)


def _narrow_hypothesis(hypothesis: Hypothesis, sample: Sample) -> Rounds[Hypothesis]:
    """Return the records of `sample`, with branches of their own."""
    shares = yield from sum_record_shares(sample, hypothesis.records.branches)
    records = hypothesis.records.select(shares > 0)
    factors = yield from find_context_factors(records, hypothesis.scores)
    return replace(hypothesis, records=records, further_factors=factors, weighs_workers=True)


def _take_hull(
    row: list[_HypothesisFits], tags: ClusterTags, side_shifts: _SideShifts
) -> CoveredFit:
    def cover_tags(*names: str) -> ScoreFit:
        """Only the whole run sets the evidence interval."""
        whole_run = row[0].by_tag[None].cover_fits(*map(row[0].by_tag.get, names))
        others = (x.by_tag[tag] for x in row[1:] for tag in (None, *names) if not x.omits_retries)
        return structs.replace(
            whole_run.cover_fits(*others), evidence_interval=whole_run.evidence_interval
        )

    def cover_retries(*names: str) -> ScoreFit:
        fits = [(item.by_tag[tag], item.shifts) for item in row for tag in (None, *names)]
        shifted = (fit.shift_estimate(shift) for fit, shifts in fits for shift in set(shifts))
        hull = cover_tags(*names)
        return structs.replace(hull.cover_fits(*shifted), evidence_interval=hull.evidence_interval)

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
        widest_fit=max((x.by_tag[drawn[0] if drawn else None] for x in row), key=lambda x: x.width),
        estimate_range=(lowest, highest) if lowest < highest else None,
        retry_share=1 - declared_share,
        depends_on_retries=is_moved or declared_share < _WARNING_WIDTH_RATIO**-2,
        cluster_share=clustered_share - plain_share,
        cluster_tag=drawn[0] if clustered.width > _WARNING_WIDTH_RATIO * plain.width else None,
        new_values_interval=cover_retries(*drawn, *tags.fixed).interval if tags.fixed else None,
        shifts=side_shifts,
    )

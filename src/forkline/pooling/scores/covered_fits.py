"""Makes every fit that the interval of a run or a difference must cover, and takes their hull."""

from collections.abc import Hashable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.design.context_factors import find_context_factors
from forkline.pooling.design.tag_clusters import ClusterTags
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.numerics.group_spread import compute_relevance
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds
from forkline.pooling.queries.score_queries import Sample
from forkline.pooling.scores.fitting import Detail, fit_samples
from forkline.pooling.scores.metric_design import Hypothesis, MetricDesign
from forkline.pooling.scores.sample_sums import FittedRun, sum_record_shares
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.undeclared.retry_bounds import Shifts
from forkline.results import FilledEstimate, Interval

_MAX_FITTED_RECORD_COUNT = 2**21  # over the fits of a batch; each has arrays by record or by group
_MAX_FITTED_CELL_COUNT = 2**20  # A slice whose copied cells are evicted copies them in each round.
_WARNING_WIDTH_RATIO = 1.25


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
    shifts: dict[Hashable, Shifts]  # of the bounds for retries, by hypothesis

    def build_filled_estimate(self) -> FilledEstimate:
        """Return the document of a fit with imputed scores."""
        return FilledEstimate(
            estimate=self.fit.estimate,
            interval=self.fit.interval,
            distribution_free_interval=self.fit.distribution_free_interval,
            new_values_interval=self.new_values_interval,
        )


class HypothesisFits(Struct, frozen=True):
    """One sample under one hypothesis for each run."""

    by_tag: dict[str | None, ScoreFit]  # None is the sample's own `cluster_by`
    shifts: tuple[float, float]  # of the estimate, to its lowest and its highest value
    omits_retries: bool

    @classmethod
    def from_fits(
        cls,
        tags: ClusterTags,
        fits: Sequence[ScoreFit | None],
        shifts: tuple[float, float],
        hypotheses: Sequence[Any],
    ) -> "HypothesisFits":
        """`fits` are those of `tags.list_samples`."""
        by_tag = {tag: fit for tag, fit in zip([None, *tags.fitted], fits, strict=True) if fit}
        if any(hypothesis.has_known_copies for hypothesis in hypotheses):
            by_tag = {
                k: structs.replace(x, interval=x.evidence_interval) for k, x in by_tag.items()
            }
        return cls(by_tag, shifts, any(hypothesis.omits_retries for hypothesis in hypotheses))


def cover_samples(
    design: MetricDesign,
    samples: Sequence[Sample],
    tags: ClusterTags,
    detail: Detail = Detail.INTERVAL,
    reported_fits: Sequence[CoveredFit] = (),
) -> Rounds[list[CoveredFit | None]]:
    """Fit variants of the sample of `design`. A sample without a test gives None.

    Imputed scores are no retries, so samples with them take the shifts of their `reported_fits`.
    """
    rows: list[list[HypothesisFits]] = [[] for _ in samples]
    all_shifts = [item.shifts for item in reported_fits] or [{} for _ in samples]

    def add_fits(hypothesis: Hypothesis, indexes: Sequence[int]) -> Rounds[list[int]]:
        """Fit the samples at `indexes`, and return those that have a test."""
        variants = [item for index in indexes for item in tags.list_samples(samples[index])]
        run = FittedRun(hypothesis.factors, design.scale, hypothesis.branch_copy_counts)
        fits = yield from fit_samples(variants, run, design.options.confidence, detail)
        size, bounds = 1 + len(tags.fitted), hypothesis.retry_bounds
        fitted = {
            x: fits[n * size : (n + 1) * size] for n, x in enumerate(indexes) if fits[n * size]
        }
        if bounds and not reported_fits:
            pending = [index for index in fitted if bounds not in all_shifts[index]]
            items = yield from gather_rounds(bounds.compute_shifts(samples[n]) for n in pending)
            for index, shifts in zip(pending, items, strict=True):
                all_shifts[index][bounds] = shifts
        for index, own in fitted.items():
            below, above, _ = all_shifts[index].get(bounds, Shifts())
            rows[index].append(HypothesisFits.from_fits(tags, own, (-below, above), [hypothesis]))
        return list(fitted)

    for position, hypothesis in enumerate(design.hypotheses):
        branches = hypothesis.records.branches
        # A later hypothesis may omit the record for which the first, with all of them, has no fit.
        indexes = [index for index, row in enumerate(rows) if row or not position]
        for index in (yield from add_fits(hypothesis, indexes)):
            branch = find_dominant_branch(rows[index][-1].by_tag[None].totals.cell_counts)
            if branch is not None and np.count_nonzero(branches.record_groups == branch) > 1:
                shares = yield from sum_record_shares(samples[index], branches)
                yield from add_fits((yield from narrow_hypothesis(hypothesis, shares > 0)), [index])
    return [
        take_hull(row, tags, x) if row else None for row, x in zip(rows, all_shifts, strict=True)
    ]


def split_samples(
    design: MetricDesign, samples: list[Sample], tags: ClusterTags, cell_count: int
) -> list[list[Sample]]:
    """Return `samples` in batches whose fits can be in memory together.

    They are about disjoint, and divide `cell_count` cells.
    """
    record_count, fit_count = len(design.selected.records.positions), 1 + len(tags.fitted)
    size = _MAX_FITTED_RECORD_COUNT // (fit_count * record_count)
    size = max(1, min(size, _MAX_FITTED_CELL_COUNT * len(samples) // cell_count))
    return [samples[start : start + size] for start in range(0, len(samples), size)]


def find_dominant_branch(cell_counts: Integers) -> int | None:
    """Return the branch in which a sample mostly lies, if the sample lacks some other branch."""
    if (branch_count := int(np.count_nonzero(cell_counts))) == len(cell_counts):
        return None
    is_dominant = compute_relevance(float(cell_counts.max() / cell_counts.sum()), branch_count) < 1
    return int(np.argmax(cell_counts)) if is_dominant else None


def narrow_hypothesis(hypothesis: Hypothesis, is_kept: Array) -> Rounds[Hypothesis]:
    """Return the records of `hypothesis` for which `is_kept`, with branches of their own."""
    records = hypothesis.records.select(is_kept)
    factors = yield from find_context_factors(records, hypothesis.scores)
    return replace(hypothesis, records=records, further_factors=factors, weighs_workers=True)


def take_hull(
    row: list[HypothesisFits], tags: ClusterTags, all_shifts: dict[Hashable, Shifts]
) -> CoveredFit:
    """Cover the fits of `row`, whose first element gives the estimate."""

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
        shifts=all_shifts,
    )

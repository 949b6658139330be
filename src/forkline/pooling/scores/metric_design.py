"""The design of one metric of a run: the scores that count, and the factors of each hypothesis.

A *hypothesis* is a subset of the records that may be the run without its undeclared copies or
retries. The first one has all records and gives the estimate. A declared run has no other.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs

from forkline.pooling.design.context_factors import find_context_factors
from forkline.pooling.design.factors import Factor, RecordSet
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.design.score_scale import ScoreScale, choose_scale
from forkline.pooling.design.selection import (
    SelectedRun,
    choose_repeats,
    select_records,
    select_repeats,
)
from forkline.pooling.design.tag_clusters import ClusterTags, TaggedTests, find_cluster_tags
from forkline.pooling.design.worker_shares import (
    has_shards_in_subforks,
    omit_linked_groups,
    sum_test_shares,
)
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.evidence_queries import Rounds, RoundsCache, gather_rounds
from forkline.pooling.queries.moment_queries import TotalsQuery
from forkline.pooling.queries.score_queries import Sample, WeightOptions
from forkline.pooling.structure.tie_breaks import Ranking
from forkline.pooling.undeclared.copy_hypotheses import CopyHypotheses, find_copy_hypotheses
from forkline.pooling.undeclared.hidden_forks import find_hidden_forks
from forkline.pooling.undeclared.retry_bounds import RetryBounds, bound_retries
from forkline.schema import PoolingOptions


@dataclass(frozen=True)
class Hypothesis:
    """The records that are no copies, and what their interval allows for."""

    records: RecordSet
    scores: MetricScores  # the reported ones
    further_factors: list[Factor]  # that the fork tree does not give
    weighs_workers: bool  # partial copies distort the sizes of workers in all but the smallest
    test_shares: Array | None  # see `sum_test_shares`
    retry_bounds: RetryBounds | None
    max_copy_counts: Array | None  # see `CopyHypotheses`
    omits_retries: bool  # in place of copies
    has_known_copies: bool  # so its forks are not covered
    is_ranked_by_names: bool  # they ordered records that only another run may distinguish
    omits_subforks: bool = False  # see `find_lineage_factors`
    _planned: dict[RecordSet, "Hypothesis"] = field(default_factory=dict, init=False)

    @cache_attribute
    def factors(self) -> list[Factor]:
        lineages = self.records.find_lineage_factors(
            self.weighs_workers, self.test_shares, self.omits_subforks
        )
        shards = self.records.find_shard_factors(self.test_shares)
        return self.records.tree_factors + self.further_factors + shards + lineages

    @cache_attribute
    def branch_copy_counts(self) -> Array | None:
        """The largest of `max_copy_counts` in each branch."""
        if self.max_copy_counts is None:
            return None
        branches, positions = self.records.branches, self.records.positions
        counts = np.ones(len(branches.labels), np.int8)
        np.maximum.at(counts, branches.record_groups, self.max_copy_counts[positions])
        return counts

    def add_planned_records(self, selected: SelectedRun) -> "Hypothesis":
        """Add the records that only `planned_records` has. They are in no further factor's sets."""
        if (planned := selected.planned_records) is selected.records:
            return self
        if planned not in self._planned:
            is_kept = np.ones(len(planned.columns.estimates), np.bool_)
            is_kept[selected.records.positions] = False
            is_kept[self.records.positions] = True
            records, factors = planned.select(is_kept[planned.positions]), []
            for factor in self.further_factors:
                labels = np.zeros(len(is_kept), np.int64)
                labels[self.records.positions] = factor.labels[factor.record_groups]
                labels = labels[records.positions]
                factors.append(records.build_factor(factor.kind, labels, factor.relevance))
            self._planned[planned] = replace(self, records=records, further_factors=factors)
        return self._planned[planned]


@dataclass(frozen=True)
class MetricDesign:
    """Everything that the fits of one metric need."""

    options: PoolingOptions
    scale: ScoreScale
    selected: SelectedRun
    hypotheses: list[Hypothesis]
    imputed_score: float | None = None  # of every missing score

    @property
    def scores(self) -> MetricScores:
        return self.selected.scores

    @cache_attribute
    def sample(self) -> Sample:
        """The tests that match the options."""
        if self.imputed_score is not None:
            return self.planned_sample.reselect(imputed_score=self.imputed_score)
        sample = apply_options(self.scores.build_sample(self.selected.records), self.options)
        return sample.limit_repeats(self.selected.repeat_limit)

    @property
    def planned_sample(self) -> Sample:
        """Those tests with their missing scores, once an `imputed_score` is selected."""
        scores = structs.replace(self.scores, selection=self.selected.planned_selection)
        return apply_options(scores.build_sample(self.selected.planned_records), self.options)

    def limit_repeats(self, samples: list[Sample]) -> Rounds[list[Sample]]:
        """Let each of the slices `samples` count the repeats that its own tests have."""
        if not self.scores.selection.max_attempt_count or self.imputed_score is not None:
            return samples
        limits = yield from gather_rounds(map(choose_repeats, samples))
        return [item.limit_repeats(limit) for item, (limit, _) in zip(samples, limits, strict=True)]

    def impute_scores(self, score: float) -> "MetricDesign":
        """Return this design with every missing score equal to `score`.

        An imputed score is neither a copy nor a retry, so the hypotheses and their bounds stay.
        """
        hypotheses = [item.add_planned_records(self.selected) for item in self.hypotheses]
        return replace(self, hypotheses=hypotheses, imputed_score=score)

    def omit_later_repeats(self) -> "MetricDesign":
        """Return this design, in which only the repeats that the estimate counts are planned."""
        # No test has fewer than one slot, so no short list then lacks a score.
        selection = structs.replace(
            self.selected.planned_selection,
            repeat_limit=self.selected.repeat_limit,
            max_attempt_count=1,
            other=None,
        )
        return replace(self, selected=structs.replace(self.selected, planned_selection=selection))

    def find_cluster_tags(self) -> Rounds[ClusterTags]:
        """Classify the tags of the tests that match the options."""
        planned = None
        if self.selected.may_lack_scores:
            planned = TaggedTests(self.planned_sample.reselect(imputed_score=0.0))
        return find_cluster_tags(TaggedTests(self.sample), planned, self.scores.traits)

    def pair_with(self, other: "MetricDesign") -> "MetricDesign":
        """Return this design for a comparison, in which repeats that both omit are not missing."""
        own, others = self.selected.planned_selection, other.selected.planned_selection
        if not (own.max_attempt_count and others.max_attempt_count):
            return self
        selection = structs.replace(own, other=others)
        return replace(self, selected=structs.replace(self.selected, planned_selection=selection))


def apply_options(sample: Sample, options: PoolingOptions) -> Sample:
    """Return `sample` with the tests, the clusters and the weights that `options` declare."""
    weights = None
    if options.stratify_by or options.weight_by:
        weights = WeightOptions(options.stratify_by, options.stratum_weights, options.weight_by)
    return structs.replace(
        sample, where=options.where, cluster_by=options.cluster_by, weights=weights
    )


def find_design(
    run: RecordSet, options: PoolingOptions, cache: RoundsCache, metric: str
) -> Rounds[MetricDesign | None]:
    """Return the design of `metric`, or None if no score of `run` counts in it.

    Raises:
        InvalidRequestError: A score is outside `score_range`.
    """
    missing_score = options.get_missing_score(metric)
    key = run.executions, metric, repr(missing_score)
    rounds = select_records(run, metric, missing_score, cache)
    if not (variants := (yield from cache.get_or_run(("selection", key), rounds))):
        return None
    repeats = select_repeats(variants, options)
    if not options.where:
        repeats = cache.get_or_run(("repeats", key, options.repeats), repeats)
    selected = yield from repeats
    scores, has_planned_repeats = selected.scores, options.repeats == "planned"
    scale = choose_scale(metric, scores.traits, options)
    hypotheses = yield from cache.get_or_run(
        ("hypotheses", key, scores.selection, has_planned_repeats),
        find_hypotheses(selected, has_planned_repeats, []),
    )
    return MetricDesign(options, scale, selected, hypotheses)


def find_hypotheses(
    selected: SelectedRun, has_planned_repeats: bool, rankings: list[Ranking]
) -> Rounds[list[Hypothesis]]:
    """Return the hypotheses of `selected`. Only what it leaves undeclared adds any, or a bound."""
    run, scores = selected.records, structs.replace(selected.scores, rankings=rankings)
    copies, is_declared, has_shared_tests = CopyHypotheses([run]), selected.is_declared, False
    hidden_forks: dict[RecordSet, list[Factor]] = {}
    # A tie between branches may be a copy of one in the other, even within a declared trial.
    if not is_declared or (selected.has_ties and len(run.branches.labels) > 1):
        [totals] = yield [TotalsQuery(scores.build_sample(run))]
        has_shared_tests = totals.shared_count > 0
    if has_shared_tests or selected.has_differing_ties:
        column = yield from scores.load_column()
    if has_shared_tests:
        copies = yield from find_copy_hypotheses(run, scores, column, totals)
        if totals.cell_counts.sum() > totals.test_count:  # Some branches have a common test.
            hidden_forks = find_hidden_forks(run, copies.subsets, column)
    all_bounds: Sequence[RetryBounds] = []
    first_records: list[RecordSet] = []
    if selected.has_differing_ties or (has_shared_tests and not is_declared):
        has_planned_slots = is_declared or (has_planned_repeats and not _has_own_retries(run))
        all_bounds, first_records = yield from bound_retries(
            copies.subsets, scores, column, is_declared, has_planned_slots
        )
    subsets, contexts = copies.subsets + first_records, []
    for records in subsets:
        contexts.append((yield from find_context_factors(records, scores)))
    may_share_tests = has_shared_tests or is_declared
    all_shares = yield from gather_rounds(
        sum_test_shares(records, scores, may_share_tests) for records in subsets
    )
    min_count = min(len(records.positions) for records in copies.subsets)
    hypotheses = [
        Hypothesis(
            records,
            scores,
            hidden_forks.get(records, []) + contexts[index],
            weighs_workers=records in copies.subsets and len(records.positions) == min_count,
            test_shares=omit_linked_groups(all_shares[index]),
            retry_bounds=all_bounds[index] if index < len(all_bounds) else None,
            max_copy_counts=copies.max_copy_counts,
            omits_retries=records in first_records,
            has_known_copies=copies.is_explained and not index,
            is_ranked_by_names=any(item.may_have_symmetry for item in rankings),
        )
        for index, records in enumerate(subsets)
    ]
    # Shards that share several rare tests may be separate workers, or executions of one shard.
    for item, shares in zip(hypotheses[:], all_shares, strict=True):
        if item.weighs_workers and shares is not None:
            omits_subforks = has_shards_in_subforks(item.records, shares)
            if omits_subforks or (shares != item.test_shares).any():
                hypotheses.append(replace(item, test_shares=shares, omits_subforks=omits_subforks))
    return hypotheses


def _has_own_retries(run: RecordSet) -> bool:
    """A retry that counts without a trial has a new worker ID, so it is no planned repeat."""
    columns = run.columns
    is_retry = (columns.retries != 0) & (columns.trial_indexes < 0) & ~columns.is_placeholder
    return bool(is_retry[run.positions].any())

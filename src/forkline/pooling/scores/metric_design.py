"""The design of one metric of a run: the scores that count, and the factors of each hypothesis.

A *hypothesis* is a subset of the records that may be the run without its undeclared copies or
retries. The first one has all records and gives the estimate. A declared run has no other.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec
import numpy as np

from forkline.pooling.queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.scores.context_factors import find_context_factors
from forkline.pooling.scores.factors import Factor, RecordSet, find_lineage_factors
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.moment_queries import TotalsQuery
from forkline.pooling.scores.score_queries import Executions, Sample, WeightOptions
from forkline.pooling.scores.score_scale import ScoreScale, choose_scale
from forkline.pooling.scores.selection import SelectedRun, choose_repeats, select_records
from forkline.pooling.undeclared.copy_hypotheses import find_copy_hypotheses
from forkline.pooling.undeclared.hidden_forks import find_hidden_forks
from forkline.pooling.undeclared.retry_bounds import RetryBounds, bound_retries
from forkline.schema import PoolingOptions


@dataclass(frozen=True)
class Hypothesis:
    """The records that are no copies, and what their interval allows for."""

    records: RecordSet
    further_factors: list[Factor]  # that the fork tree does not give
    weighs_workers: bool  # partial copies distort the sizes of workers in all but the smallest
    retry_bounds: RetryBounds | None
    has_known_copies: bool = False  # so its forks are not covered
    omits_retries: bool = False  # in place of copies

    @cached_property
    def factors(self) -> list[Factor]:
        lineages = find_lineage_factors(self.records, self.weighs_workers)
        return self.records.tree_factors + self.further_factors + lineages

    def replace_records(self, records: RecordSet) -> "Hypothesis":
        """Return this hypothesis for other `records`. New ones are in no further factor's sets."""
        factors = []
        for factor in self.further_factors:
            labels = np.zeros(len(records.columns.estimates), np.int64)
            labels[self.records.positions] = factor.labels[factor.record_groups]
            labels = labels[records.positions]
            factors.append(records.build_factor(factor.kind, labels, factor.relevance))
        return replace(self, records=records, further_factors=factors)


@dataclass(frozen=True)
class MetricDesign:
    """Everything that the fits of one metric need."""

    metric: str
    options: PoolingOptions
    scale: ScoreScale
    selected: SelectedRun
    hypotheses: list[Hypothesis]

    @property
    def column(self) -> MetricColumn:
        return self.selected.records.columns.metrics.by_name[self.metric]

    @cached_property
    def sample(self) -> Sample:
        """The tests that match the options."""
        sample = self.build_sample(self.hypotheses[0].records)
        is_imputed = sample.grouping.selection.imputed_score is not None
        return sample if is_imputed else sample.limit_repeats(self.selected.repeat_limit)

    def build_sample(self, records: RecordSet) -> Sample:
        """Return the tests of `records` that match the options."""
        options, grouping, weights = self.options, records.tree_factors[0].grouping, None
        if options.stratify_by or options.weight_by:
            weights = WeightOptions(options.stratify_by, options.stratum_weights, options.weight_by)
        return Sample(self.metric, grouping, options.where, options.cluster_by, weights=weights)

    def limit_repeats(self, samples: list[Sample]) -> Rounds[list[Sample]]:
        """Let each of the slices `samples` count the repeats that its own tests have."""
        if not self.selected.records.selection.max_attempt_count:
            return samples
        limits = yield from gather_rounds(map(choose_repeats, samples))
        return [item.limit_repeats(limit) for item, (limit, _) in zip(samples, limits, strict=True)]

    def impute_scores(self, score: float) -> "MetricDesign":
        """Return this design with every missing score equal to `score`.

        An imputed score is neither a copy nor a retry, so the hypotheses and their bounds stay.
        """
        planned, hypotheses = self.selected.planned_records, []
        for hypothesis in self.hypotheses:
            is_copy = np.zeros(len(planned.columns.estimates), np.bool_)
            is_copy[self.selected.records.positions] = True
            is_copy[hypothesis.records.positions] = False
            records = replace(
                hypothesis.records,
                columns=planned.columns,
                positions=planned.positions[~is_copy[planned.positions]],
                selection=replace(planned.selection, imputed_score=score),
            )
            hypotheses.append(hypothesis.replace_records(records))
        return replace(self, hypotheses=hypotheses)

    def pair_with(self, other: "MetricDesign") -> "MetricDesign":
        """Return this design for a comparison, in which repeats that both omit are not missing."""
        records, other_selection = (
            self.selected.planned_records,
            other.selected.planned_records.selection,
        )
        if not (records.selection.max_attempt_count and other_selection.max_attempt_count):
            return self
        records = replace(records, selection=replace(records.selection, other=other_selection))
        return replace(self, selected=replace(self.selected, planned_records=records))


def find_design(
    columns: RecordColumns, executions: Executions, options: PoolingOptions, metric: str
) -> Rounds[MetricDesign | None]:
    """Return the design of `metric`, or None if no score counts in it.

    Raises:
        InvalidRequestError: A score is outside `score_range`.
    """
    if not (selected := (yield from select_records(columns, executions, options, metric))):
        return None
    column = selected.records.columns.metrics.by_name[metric]
    scale = choose_scale(metric, column, options)
    if selected.records.selection.replaces_nulls and np.bincount(executions.trials).max() > 1:
        # A replaced null is still missing. Otherwise retries could hide any share of errors.
        unknown = msgspec.structs.replace(options, missing_score="unknown")
        with_nulls = yield from select_records(columns, executions, unknown, metric, column)
        assert with_nulls
        selected = replace(selected, planned_records=with_nulls.planned_records)
    hypotheses = yield from find_hypotheses(selected, options, metric)
    return MetricDesign(metric, options, scale, selected, hypotheses)


def find_hypotheses(
    selected: SelectedRun, options: PoolingOptions, metric: str
) -> Rounds[list[Hypothesis]]:
    """Return the hypotheses of `selected`. Only what it leaves undeclared adds any, or a bound."""
    run, is_declared = selected.records, selected.is_declared
    branches, has_shared_tests, is_explained = run.tree_factors[0], False, False
    subsets, hidden_forks = [run], [list[Factor]()]
    # A tie between branches may be a copy of one in the other, even within a declared trial.
    if not is_declared or (selected.has_ties and len(branches.labels) > 1):
        [totals] = yield [TotalsQuery(Sample(metric, branches.grouping, {}, None))]
        if has_shared_tests := totals.shared_count > 0:
            subsets, is_explained = yield from find_copy_hypotheses(run, metric, totals.test_count)
            hidden_forks = find_hidden_forks(run, subsets, metric)
    may_have_retries = selected.has_differing_ties or (has_shared_tests and not is_declared)
    all_bounds: Sequence[RetryBounds | None] = [None] * len(subsets)
    first_records: list[RecordSet] = []
    if may_have_retries:
        # A retry that counts without a trial has a new worker ID, so it is no planned repeat.
        retries = (run.columns.retries * (run.columns.trial_indexes < 0))[run.positions]
        has_retries = retries[~run.columns.is_placeholder[run.positions]].any()
        has_planned_slots = is_declared or (options.repeats == "planned" and not has_retries)
        all_bounds, first_records = yield from bound_retries(
            subsets, metric, is_declared, has_planned_slots
        )
    min_count, hypotheses = min(len(records.positions) for records in subsets), []
    for records, forks, bounds in zip(subsets, hidden_forks, all_bounds, strict=True):
        factors = forks + (yield from find_context_factors(records, metric))
        hypotheses.append(Hypothesis(records, factors, len(records.positions) == min_count, bounds))
    for records in first_records:
        factors = yield from find_context_factors(records, metric)
        hypotheses.append(Hypothesis(records, factors, False, None, omits_retries=True))
    return [replace(hypotheses[0], has_known_copies=is_explained), *hypotheses[1:]]

"""Adds the `design` and the `worker_layout` to the result of a run that is pooled by test."""

from msgspec.structs import replace

from forkline.pooling.design.metric_scores import compute_sum_scale
from forkline.pooling.index.score_index import ATTEMPT_COUNT
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.moment_queries import TotalsQuery
from forkline.pooling.queries.score_queries import (
    MAX_SLICES_PER_TAG,
    NO_ATTEMPT_LIMIT,
    SliceSumsQuery,
    TrialCountsQuery,
)
from forkline.pooling.scores.fit_statistics import (
    compute_max_weight_ratio,
    describe_private_tests,
    list_group_counts,
    sum_record_weights,
)
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.structure.attempt_counts import describe_trials
from forkline.pooling.structure.design_summary import build_design, build_layout, sum_worker_sizes
from forkline.results import AttemptCounts, Result


def add_design(
    result: Result, columns: RecordColumns, metric: MetricDesign, fits: list[ScoreFit]
) -> Rounds[Result]:
    """Return `result` with these two fields. `fits` are its own, and those with imputed scores."""
    options, fit = metric.options, fits[:2][-1]  # A null score is an attempt too.
    totals = fit.totals
    design = build_design(
        options,
        list_group_counts(fit),
        test_count=totals.test_count,
        pair_count=totals.worker_test_count,
        max_worker_count=totals.max_worker_count,
    )
    design = replace(
        design,
        private_test_count=totals.test_count - totals.shared_count,
        max_weight_ratio=compute_max_weight_ratio(fit),
        untagged_test_count=(yield from _count_untagged_tests(metric, fits[0].test_count)),
        attempts=(yield from _count_attempts(metric)),
    )
    if options.where:
        [unsliced] = yield [TotalsQuery(replace(fit.sample, where={}))]
        design = replace(design, unsliced_test_count=unsliced.test_count)
    if not columns.needs_worker_layout:
        return replace(result, design=design)
    largest_size = sum_worker_sizes(columns, columns.metrics.test_counts).max()
    record_weights = yield from sum_record_weights(fit)
    worker_weights = sum_worker_sizes(columns.with_placeholders or columns, record_weights)
    layout = build_layout(
        columns, options, float(largest_size) / totals.test_count, float(worker_weights.max())
    )
    private_share, private_shift, private_error = describe_private_tests(fit)
    layout = replace(
        layout,
        may_lack_groups=layout.may_lack_groups or result.cluster_count == 1,
        private_share=private_share,
        private_shift=private_shift,
        private_error=private_error,
    )
    return replace(result, design=design, worker_layout=layout)


def _count_attempts(design: MetricDesign) -> Rounds[AttemptCounts]:
    selected, columns = design.selected, design.scores.columns
    sample = design.impute_scores(0.0).sample if selected.may_lack_scores else design.sample
    [histogram] = yield [TrialCountsQuery(sample)]
    rows = selected.planned_records.positions
    counts = describe_trials(columns, rows[~columns.is_placeholder[rows]], histogram)
    counts, traits = replace(counts, is_planned=selected.is_planned), design.scores.traits
    if traits.max_repeat_count <= 1 or not (column := columns.metrics.by_name.get(sample.metric)):
        return counts
    repeat_count = float(column.get_field(ATTEMPT_COUNT).sum() / column.attempted_test_counts.sum())
    max_attempt_count = selected.planned_selection.max_attempt_count
    return replace(
        counts,
        repeat_count=repeat_count,
        complete_repeat_count=float(traits.max_repeat_count) if max_attempt_count else repeat_count,
        has_uneven_repeats=max_attempt_count == NO_ATTEMPT_LIMIT
        and repeat_count < traits.max_repeat_count,
    )


def _count_untagged_tests(design: MetricDesign, scored_count: int) -> Rounds[int]:
    """Return `DesignSummary.untagged_test_count`.

    A harness may report a crashed test without its tags: as a null for which `missing_score` has
    a number, or as a failure. Failures count only if all untagged tests are at one end of the
    range, because the tests of a suite that lacks the tag by design have various scores.
    """
    max_count = 0
    if not (design.options.where and (bounds := design.scale.bounds)):
        return 0
    if (score := design.scores.selection.null_score) is not None:
        # A test whose scores are all imputed matches `where` unless a tag excludes it.
        imputed = design.sample.reselect(null_score=None, imputed_score=score)
        [totals] = yield [TotalsQuery(imputed)]
        max_count = max(0, totals.test_count - scored_count)
    sample, scale = replace(design.sample, where={}), compute_sum_scale(design.scores.traits)
    totals, sums_by_tag = yield [TotalsQuery(sample), SliceSumsQuery(sample, scale)]
    for tag in design.options.where:
        rows = sums_by_tag.get(tag, {}).values()
        count = totals.test_count - sum(test_count for test_count, _ in rows)
        if count and 0 < len(rows) <= MAX_SLICES_PER_TAG:
            total = totals.compute_mean() * totals.test_count - sum(row[1] for row in rows) / scale
            distance = min(abs(total / count - bound) for bound in bounds)
            if distance <= 1e-9 * (bounds[1] - bounds[0]):
                max_count = max(max_count, count)
    return max_count

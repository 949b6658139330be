"""Adds the `design` and the `worker_layout` to the result of a run that is pooled by test."""

from msgspec.structs import replace

from forkline.pooling.design_summary import build_design, build_layout, sum_worker_sizes
from forkline.pooling.queries import RecordColumns, Rounds
from forkline.pooling.scores.fit_statistics import (
    describe_private_tests,
    list_group_counts,
    sum_record_weights,
)
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.results import Result
from forkline.schema import MethodOptions


def add_design(
    result: Result, fit: ScoreFit, columns: RecordColumns, options: MethodOptions
) -> Rounds[Result]:
    """Null scores are attempts too, so pass a `fit` that imputes them if there is one."""
    totals = fit.totals
    design = build_design(
        options,
        list_group_counts(fit),
        test_count=totals.test_count,
        pair_count=totals.worker_test_count,
        max_worker_count=totals.max_worker_count,
    )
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

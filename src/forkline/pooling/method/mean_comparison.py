"""The difference between two runs that are pooled as means."""

import numpy as np

from forkline.pooling.differences import combine_margins, get_verdict
from forkline.pooling.method.arithmetic import compute_critical_value
from forkline.pooling.method.fit import Fit, fit_records
from forkline.pooling.method.interval import (
    Margins,
    build_interval,
    compute_margins,
    compute_worker_effect_margins,
)
from forkline.pooling.method.pairing import Side, compute_covariance
from forkline.pooling.method.statistics import build_result
from forkline.pooling.queries import (
    DistinctQuery,
    Integers,
    RecordColumns,
    Rounds,
    gather_rounds,
    route_queries,
)
from forkline.records.layout import KIND_MASKS
from forkline.results import ComparedTestCounts, Comparison, Interval, Result
from forkline.schema import MethodOptions

_UNION_SIDE = 2


def compute_mean_comparison(
    columns_a: RecordColumns, columns_b: RecordColumns, union: RecordColumns, options: MethodOptions
) -> Rounds[Comparison]:
    """Compare two non-empty runs. Every query is a `SideQuery`, and side 2 is their `union`."""
    runs = columns_a, columns_b
    (fit_a, result_a), (fit_b, result_b) = yield from gather_rounds(
        route_queries(side, _pool_run(columns, options)) for side, columns in enumerate(runs)
    )
    counts_a, counts_b, union_counts = yield from gather_rounds(
        route_queries(side, _count_ids(columns)) for side, columns in enumerate((*runs, union))
    )
    common_id_count, common_test_count = (counts_a + counts_b - union_counts).tolist()
    confidence = options.confidence
    side_a, side_b = _build_side(union, columns_a, fit_a), _build_side(union, columns_b, fit_b)
    covariance = yield from route_queries(
        _UNION_SIDE, compute_covariance(union, side_a, side_b, confidence)
    )
    difference = fit_a.moments.mean - fit_b.moments.mean
    margins = compute_margins(fit_a, confidence), compute_margins(fit_b, confidence)
    correlation = 0.0
    if covariance and margins[0].half_width and margins[1].half_width:
        critical_value = compute_critical_value(confidence)
        ratio = critical_value * critical_value * covariance / margins[0].half_width
        correlation = min(1.0, ratio / margins[1].half_width)

    def subtract_margins(a: Margins, b: Margins) -> Interval:
        below = combine_margins(a.below, b.above, correlation)
        above = combine_margins(a.above, b.below, correlation)
        return build_interval(difference, Margins(below, above), confidence)

    interval, wider = subtract_margins(*margins), None
    if result_a.worker_effects_interval or result_b.worker_effects_interval:
        wider = subtract_margins(
            *(compute_worker_effect_margins(fit, confidence) for fit in (fit_a, fit_b))
        )
    return Comparison(
        a=result_a,
        b=result_b,
        difference=difference,
        interval=interval,
        verdict=get_verdict(interval),
        shared_evidence_count=common_id_count,
        correlation=correlation,
        worker_effects_interval=wider,
        test_counts=ComparedTestCounts(
            common=common_test_count,
            only_a=int(counts_a[1]) - common_test_count,
            only_b=int(counts_b[1]) - common_test_count,
        ),
    )


def _pool_run(columns: RecordColumns, options: MethodOptions) -> Rounds[tuple[Fit, Result]]:
    fit = yield from fit_records(columns, options)
    return fit, (yield from build_result(columns, fit, options.confidence))


def _count_ids(columns: RecordColumns) -> Rounds[Integers]:
    """Return the number of distinct IDs, and that of test cases."""
    zeros = np.zeros(len(columns.estimates), np.int64)
    answers = yield [DistinctQuery(zeros), DistinctQuery(zeros, KIND_MASKS["test_case"])]
    return np.array([count for count, _ in answers])


def _build_side(union: RecordColumns, columns: RecordColumns, fit: Fit) -> Side:
    unit_ids = columns.record_ids[fit.units.rows]
    union_ids = np.ascontiguousarray(union.record_ids)
    return Side(fit, np.searchsorted(union_ids.view("S32")[:, 0], unit_ids.view("S32")[:, 0]))

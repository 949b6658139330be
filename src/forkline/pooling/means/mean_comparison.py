"""The difference between two runs that are pooled as means."""

import numpy as np

from forkline.pooling.differences import combine_margins, get_verdict
from forkline.pooling.means.arithmetic import compute_critical_value
from forkline.pooling.means.fit import Fit
from forkline.pooling.means.interval import Margins, build_interval, compute_margins
from forkline.pooling.means.pairing import Side, compute_covariance
from forkline.pooling.means.statistics import pool_means
from forkline.pooling.queries import (
    DistinctQuery,
    Integers,
    RecordColumns,
    Rounds,
    gather_rounds,
    route_queries,
)
from forkline.records.record_layout import KIND_MASKS
from forkline.results import ComparedTestCounts, Comparison
from forkline.schema import PoolingOptions

_UNION_SIDE = 2


def compute_mean_comparison(
    columns_a: RecordColumns,
    columns_b: RecordColumns,
    union: RecordColumns,
    options: PoolingOptions,
) -> Rounds[Comparison]:
    """Compare two non-empty runs. Every query is a `SideQuery`, and side 2 is their `union`."""
    runs = columns_a, columns_b
    (fit_a, result_a), (fit_b, result_b) = yield from gather_rounds(
        route_queries(side, pool_means(columns, options.select_side(side)))
        for side, columns in enumerate(runs)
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
    a, b = compute_margins(fit_a, confidence), compute_margins(fit_b, confidence)
    correlation = 0.0
    if covariance and a.half_width and b.half_width:
        critical_value = compute_critical_value(confidence)
        ratio = critical_value * critical_value * covariance / a.half_width
        correlation = min(1.0, ratio / b.half_width)
    below = combine_margins(a.below, b.above, correlation)
    above = combine_margins(a.above, b.below, correlation)
    interval = build_interval(difference, Margins(below, above), confidence)
    return Comparison(
        a=result_a,
        b=result_b,
        difference=difference,
        interval=interval,
        verdict=get_verdict(interval),
        shared_evidence_count=common_id_count,
        correlation=correlation,
        test_counts=ComparedTestCounts(
            common=common_test_count,
            only_a=int(counts_a[1]) - common_test_count,
            only_b=int(counts_b[1]) - common_test_count,
        ),
    )


def _count_ids(columns: RecordColumns) -> Rounds[Integers]:
    """Return the number of distinct IDs, and that of test cases."""
    zeros = np.zeros(len(columns.estimates), np.int64)
    answers = yield [DistinctQuery(zeros), DistinctQuery(zeros, KIND_MASKS["test_case"])]
    return np.array([count for count, _ in answers])


def _build_side(union: RecordColumns, columns: RecordColumns, fit: Fit) -> Side:
    unit_ids = columns.record_ids[fit.units.rows]
    union_ids = np.ascontiguousarray(union.record_ids)
    return Side(fit, np.searchsorted(union_ids.view("S32")[:, 0], unit_ids.view("S32")[:, 0]))

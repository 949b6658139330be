"""The difference between two runs that are pooled as means."""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.differences import combine_margins, get_verdict
from forkline.pooling.method.arithmetic import compute_critical_value
from forkline.pooling.method.fit import Fit, fit_records
from forkline.pooling.method.interval import Margins, build_interval, compute_margins
from forkline.pooling.method.pairing import Side, compute_covariance
from forkline.pooling.method.statistics import build_result
from forkline.pooling.queries import DistinctQuery, Integers, RecordColumns, Rounds, route_queries
from forkline.results import Comparison, Result


@dataclass(frozen=True)
class _Run:
    columns: RecordColumns
    fit: Fit
    result: Result


def compute_mean_comparison(
    columns_a: RecordColumns, columns_b: RecordColumns, union: RecordColumns, confidence: float
) -> Rounds[Comparison]:
    """Return run A minus run B. `union` has the records of both."""
    a = yield from route_queries(0, _fit_run(columns_a, confidence))
    b = yield from route_queries(1, _fit_run(columns_b, confidence))
    return (yield from route_queries(2, _compare_runs(union, a, b, confidence)))


def _fit_run(columns: RecordColumns, confidence: float) -> Rounds[_Run]:
    fit = yield from fit_records(columns)
    return _Run(columns, fit, (yield from build_result(columns, fit, confidence)))


def _compare_runs(union: RecordColumns, a: _Run, b: _Run, confidence: float) -> Rounds[Comparison]:
    [(union_count, _)] = yield [DistinctQuery(np.zeros(len(union.estimates), np.int64))]
    sides = [Side(run.fit, _find_union_rows(union, run)) for run in (a, b)]
    covariance = yield from compute_covariance(union, sides[0], sides[1], confidence)
    margins_a, margins_b = compute_margins(a.fit, confidence), compute_margins(b.fit, confidence)
    correlation = 0.0
    if covariance and margins_a.half_width and margins_b.half_width:
        critical_value = compute_critical_value(confidence)
        scaled_covariance = critical_value * critical_value * covariance
        correlation = min(1.0, scaled_covariance / (margins_a.half_width * margins_b.half_width))
    margins = Margins(
        combine_margins(margins_a.below, margins_b.above, correlation),
        combine_margins(margins_a.above, margins_b.below, correlation),
    )
    difference = a.fit.moments.mean - b.fit.moments.mean
    interval = build_interval(difference, margins, confidence)
    separate_count = a.fit.distinct_evidence.count + b.fit.distinct_evidence.count
    return Comparison(
        a=a.result,
        b=b.result,
        difference=difference,
        interval=interval,
        verdict=get_verdict(interval),
        shared_evidence_count=separate_count - int(union_count),
        correlation=correlation,
    )


def _find_union_rows(union: RecordColumns, run: _Run) -> Integers:
    unit_ids = run.columns.record_ids[run.fit.units.rows]
    union_ids = np.ascontiguousarray(union.record_ids)
    return np.searchsorted(union_ids.view("S32")[:, 0], unit_ids.view("S32")[:, 0])

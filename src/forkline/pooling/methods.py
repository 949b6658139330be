"""The entry points of pooling, as rounds of queries."""

from forkline.errors import InvalidRequestError
from forkline.pooling import comparison, method
from forkline.pooling.method.fit import fit_records
from forkline.pooling.method.statistics import build_result
from forkline.pooling.queries import RecordColumns, Rounds, route_queries
from forkline.results import Comparison, Explanation, Result
from forkline.schema import PoolingOptions


def compute_result(columns: RecordColumns, options: PoolingOptions) -> Rounds[Result]:
    return method.compute_statistics(columns, options.confidence)


def compute_explanation(columns: RecordColumns, options: PoolingOptions) -> Rounds[Explanation]:
    return method.compute_explanation(columns, options.confidence)


def check_metric(result: Result, options: PoolingOptions) -> None:
    """Raise `InvalidRequestError` if `options` name a metric that `result` is not about."""
    if options.metric not in (None, result.metric):
        raise InvalidRequestError(f"no record has the metric {options.metric!r}", field="metric")


def needs_union(a: RecordColumns, b: RecordColumns) -> bool:
    """Return whether `compute_comparison` queries the union of the runs."""
    return True


def compute_comparison(
    a: RecordColumns, b: RecordColumns, union: RecordColumns | None, options: PoolingOptions
) -> Rounds[Comparison]:
    assert union is not None
    runs = []
    for side, columns in enumerate((a, b)):
        fit = yield from route_queries(side, fit_records(columns))
        result = yield from route_queries(side, build_result(columns, fit, options.confidence))
        runs.append(comparison._Run(columns, fit, result))
    rounds = comparison._compare_runs(union, runs[0], runs[1], options.confidence)
    return (yield from route_queries(2, rounds))

"""Poolings of a gate's inputs that fill in nothing, and that its interval must contain too."""

from collections.abc import Sequence
from itertools import chain

from forkline.pooling.local_comparison import compare_reductions
from forkline.pooling.methods import check_metric, compute_result
from forkline.pooling.pool import LocalReduction, pool_stored
from forkline.results import Comparison, FilledEstimate, Result
from forkline.schema import PoolingOptions


def list_estimates(
    records: Sequence[Sequence[bytes]],
    reductions: Sequence[LocalReduction],
    options: PoolingOptions,
) -> list[FilledEstimate]:
    """Return the score of one run or the difference of two, and then its `filled_estimates`."""
    document: Result | Comparison
    if len(reductions) == 1:
        document = reductions[0].run_rounds(compute_result(reductions[0].columns, options))
        check_metric(document)
    else:
        document = compare_reductions(reductions, chain(*records), options)
    estimate = document.estimate if isinstance(document, Result) else document.difference
    assert estimate is not None
    assert document.interval
    return [
        FilledEstimate(estimate=estimate, interval=document.interval),
        *document.filled_estimates,
    ]


def pool_amended_runs(
    records: Sequence[Sequence[bytes]], options: PoolingOptions
) -> list[FilledEstimate]:
    """Return `list_estimates` of each side's `records`, which include the late ones."""
    sides = [LocalReduction(item, options.select_side(side)) for side, item in enumerate(records)]
    return list_estimates(records, sides, options)


def measure_reweighting(records: Sequence[bytes], result: Result, options: PoolingOptions) -> float:
    """Return the estimate of scored `records` by test, minus their `result` as means."""
    estimate = pool_stored(records, options).estimate
    assert estimate is not None
    assert result.estimate is not None
    return estimate - result.estimate

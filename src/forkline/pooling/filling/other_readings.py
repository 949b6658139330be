"""Poolings of a gate's inputs that fill in nothing, and that its interval must contain too."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import chain

import msgspec
import numpy as np

from forkline.pooling.filling.reported_run import ReportedRun
from forkline.pooling.gate_intervals import (
    Assumptions,
    GateInput,
    GateInterval,
    compute_difference_interval,
    compute_result_interval,
)
from forkline.pooling.local_comparison import compare_reductions
from forkline.pooling.methods import check_metric, compute_result
from forkline.pooling.pool import LocalReduction, pool_stored
from forkline.pooling.record_survey import RecordSurvey
from forkline.records.canonical import read_path
from forkline.results import Comparison, FilledEstimate, Result
from forkline.run_gaps import count_missing_workers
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


def adds_tests_to_reported_workers(sealed: ReportedRun, run: GateInput) -> bool:
    """Return whether a late record of a worker of `sealed` names a test that `sealed` lacks."""
    worker_ids = {worker.worker_id for worker in sealed.workers}
    late = ReportedRun(item for item in run.late_records if read_path(item)[-1] in worker_ids)
    if not late.workers:
        return False
    is_new = ~np.isin(np.concatenate(late.test_hashes), np.concatenate(sealed.test_hashes))
    indexes = np.repeat(np.arange(len(late.workers)), list(map(len, late.test_hashes)))
    # The IDs of a flat list beyond its `sample_count` may be observations.
    other_id_counts = np.subtract(late.sizes, late.scored_sizes)
    return bool((np.bincount(indexes, is_new, len(late.workers)) > other_id_counts).any())


def _amend_input(run: GateInput, result: Result, records: Sequence[bytes]) -> GateInput:
    """Return `run` with the `result` of its `records`, which include the late ones."""
    sealed, missing_count = run.result, count_missing_workers(run.result)
    if run.roster:
        missing_count = len(set(run.roster).difference(read_path(item)[-1] for item in records))
    elif sealed.missing_worker_count is None:
        missing_count = max(0, missing_count - (result.worker_count - sealed.worker_count))
    result = msgspec.structs.replace(
        result,
        run_id=sealed.run_id,
        state=sealed.state,
        expected_workers=sealed.expected_workers,
        is_incomplete=missing_count > 0,
        missing_worker_count=missing_count,
    )
    survey = RecordSurvey(records).build_summary() if run.late_records else run.survey
    return replace(run, result=result, survey=survey, late_records=())


def gate_amended_runs(
    inputs: Sequence[GateInput],
    records: Sequence[Sequence[bytes]],
    options: PoolingOptions,
    assumptions: Assumptions,
) -> tuple[GateInterval, list[GateInput]]:
    """Return the first stage of a gate on each side's `records`, and the inputs of its second."""
    # As in a filled run, the added records alone may cause that warning.
    assumptions = replace(assumptions, allow_informative_branch_size=True)
    sides = [LocalReduction(item, options.select_side(side)) for side, item in enumerate(records)]
    needs_layout = any(run.result.is_incomplete for run in inputs)
    if len(sides) == 1:
        columns = replace(sides[0].columns, needs_worker_layout=needs_layout)
        result = sides[0].run_rounds(compute_result(columns, options))
        check_metric(result)
        run = _amend_input(inputs[0], result, records[0])
        return compute_result_interval(run, assumptions), [run]
    comparison = compare_reductions(sides, chain(*records), options, needs_layout)
    a, b = map(_amend_input, inputs, (comparison.a, comparison.b), records)
    return compute_difference_interval(comparison, a, b, assumptions), [a, b]


def measure_reweighting(records: Sequence[bytes], result: Result, options: PoolingOptions) -> float:
    """Return the estimate of scored `records` by test, minus their `result` as means."""
    estimate = pool_stored(records, options).estimate
    assert estimate is not None
    assert result.estimate is not None
    return estimate - result.estimate

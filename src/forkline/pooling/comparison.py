"""Offline comparison: the cluster's comparison of two runs in one process."""

from collections.abc import Iterable
from dataclasses import replace
from itertools import chain
from typing import Unpack

from forkline.documents import build_pooling_options
from forkline.pooling.local_comparison import compare_reductions
from forkline.pooling.pool import LocalReduction, ScoreArguments, encode_records
from forkline.pooling.record_survey import RecordSurvey
from forkline.pooling.verdicts import apply_default_gate, build_gate_inputs
from forkline.records.encoding import Buffer
from forkline.records.ingest import RecordLike
from forkline.records.record_limits import OPTIONS_EXPORT_FIELD
from forkline.results import Comparison
from forkline.run_gaps import list_omitted_options
from forkline.schema import DEFAULT_CONFIDENCE, PoolingOptions


def compare(
    records_a: Iterable[RecordLike],
    records_b: Iterable[RecordLike],
    confidence: float = DEFAULT_CONFIDENCE,
    fixed_kinds: Iterable[str] = (),
    **arguments: Unpack[ScoreArguments],
) -> Comparison:
    """Return the score of `records_a` minus that of `records_b`, with an interval.

    If every record has scores, the runs are paired on the tests that both hold. Otherwise shared
    test cases narrow the interval only as far as the records' means show a correlation.
    The verdict is inconclusive for the export of an incomplete run, or without that run's options,
    and for imported scores of mixed models or definitions.

    Args:
        records_a: The records of the first run, as for `pool`.
        records_b: The records of the second run.
        confidence: The coverage of the interval, between 0 and 1.
        fixed_kinds: Kinds of evidence that both estimates are conditional on.
        arguments: `score_range`, `cluster_by`, `branch_depth`, `metric` and `where`, as for `pool`.

    Raises:
        InvalidRecordError: A record is invalid, or a run has no records.
        InvalidRequestError: An argument is invalid, or selects no test of a run.
    """
    options = build_pooling_options(confidence=confidence, fixed_kinds=fixed_kinds, **arguments)
    stored_a, stored_b = list(encode_records(records_a)), list(encode_records(records_b))
    comparison = compare_stored(stored_a, stored_b, options)
    surveys = RecordSurvey(stored_a), RecordSurvey(stored_b)
    runs = []
    for run, survey in zip(build_gate_inputs(comparison, options, surveys), surveys, strict=True):
        marks = survey.list_marks(OPTIONS_EXPORT_FIELD)
        omitted = list_omitted_options(marks, options, run.result.metric)
        runs.append(replace(run, gaps=[*run.gaps, *omitted]))
    return apply_default_gate(comparison, options, runs, [stored_a, stored_b].__getitem__)


def compare_stored(
    buffers_a: Iterable[Buffer],
    buffers_b: Iterable[Buffer],
    options: PoolingOptions,
    partition_count: int = 1,
    needs_worker_layout: bool = False,
) -> Comparison:
    """Compare stored records or record buffers that are valid, without the rule of gates."""
    runs = [list(buffers_a), list(buffers_b)]
    sides = [
        LocalReduction(buffers, options.select_side(side), partition_count)
        for side, buffers in enumerate(runs)
    ]
    return compare_reductions(sides, chain(*runs), options, needs_worker_layout)

"""Builds the evidence of a gate. The cluster, the command and the library all call it."""

from collections.abc import Sequence
from dataclasses import replace

from msgspec import structs

from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.gate_schema import GateOptions
from forkline.pooling.surveys.record_survey import RecordSurvey
from forkline.records.export_mark import find_worker_counts
from forkline.results import Comparison, Result, SurveySummary
from forkline.schema import PoolingOptions


def build_evidence(
    document: Result | Comparison,
    options: PoolingOptions,
    inputs: Sequence[GateInput],
    surveys: Sequence[RecordSurvey],
    gate: GateOptions,
) -> GateEvidence:
    """Return the evidence in which each of `inputs` has what the survey of its records shows."""
    surveyed = [
        replace(run, survey=item.summary, option_marks={*run.option_marks, *item.option_marks})
        for run, item in zip(inputs, surveys, strict=True)
    ]
    if isinstance(document, Result):
        document = _add_marked_workers(document, surveys[0].summary, gate)
    else:
        a = _add_marked_workers(document.a, surveys[0].summary, gate)
        b = _add_marked_workers(document.b, surveys[1].summary, gate)
        document = structs.replace(document, a=a, b=b)
    return GateEvidence(document, options, surveyed)


def _add_marked_workers(result: Result, survey: SurveySummary, gate: GateOptions) -> Result:
    """Return the `result` of an export with the workers that its run expects, as its marks say.

    That number gives the planned attempts at each test. Waived workers still matter: they explain
    absent tests, and may have had further clusters.
    """
    counts = find_worker_counts(survey.marked_gaps, survey.worker_marks)
    is_open = result.run_id and result.state != "sealed"
    if len(counts) != 1 or result.expected_workers or is_open:
        return result
    reported_count, expected_count = counts.pop()
    if not 0 <= result.worker_count - reported_count <= survey.retry_worker_count:
        return result  # The records are not those of the run.
    if reported_count >= expected_count:
        return structs.replace(
            result, expected_workers=expected_count or None, missing_worker_count=0
        )
    if not gate.allow_incomplete:
        return result  # The gate refuses it for its gap.
    return structs.replace(
        result,
        is_incomplete=True,
        expected_workers=expected_count,
        missing_worker_count=expected_count - reported_count,
    )

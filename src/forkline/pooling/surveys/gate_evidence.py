"""Builds the evidence of a gate. The cluster, the command and the library all call it."""

from collections.abc import Sequence
from dataclasses import replace

from forkline.gates.evidence import GateEvidence, GateInput
from forkline.pooling.surveys.record_survey import RecordSurvey
from forkline.results import Comparison, Result
from forkline.schema import PoolingOptions


def build_evidence(
    document: Result | Comparison,
    options: PoolingOptions,
    inputs: Sequence[GateInput],
    surveys: Sequence[RecordSurvey],
) -> GateEvidence:
    """Return the evidence in which each of `inputs` has what the survey of its records shows."""
    surveyed = [
        replace(run, survey=item.summary, option_marks={*run.option_marks, *item.option_marks})
        for run, item in zip(inputs, surveys, strict=True)
    ]
    return GateEvidence(document, options, surveyed)

"""Gates and verdicts on runs. Their evidence comes from reduces, which read no record."""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.completeness import Completeness
from forkline.gates.decision import evaluate_gate
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.exports import get_declared_options
from forkline.gates.verdicts import decide_verdicts
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.surveys.gate_evidence import build_evidence
from forkline.pooling.surveys.record_survey import RecordSurvey, add_import_checks, compute_survey
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.coordinator.run_summaries import RunSummaries
from forkline.reduce.memo import Memo
from forkline.reduce.reducer_messages import EvaluateGate, SurveySelection
from forkline.replication.reducers import GateRequest, Selection
from forkline.results import Comparison, Result, SurveySummary
from forkline.schema import MethodOptions, PoolingOptions

SurveyedDocument = tuple[Result | Comparison, list[RecordSurvey]]


@dataclasses.dataclass
class RunGates:
    """Answers `EvaluateGate` and `SurveySelection` with these operations of the root."""

    # Returns the result of one selection, or the comparison of two, with the fields of their runs.
    # A comparison comes with the surveys of its runs.
    pool_selections: Callable[[Sequence[Selection], PoolingOptions], Awaitable[SurveyedDocument]]
    reductions: Reductions
    summaries: RunSummaries

    def __post_init__(self) -> None:
        self._surveys: Memo[RecordSurvey] = Memo(expiry_seconds=600, max_value_count=32)

    async def evaluate_gate(self, message: EvaluateGate) -> bytes:
        request = message.request
        evidence = await self._collect_evidence(request)
        decide = decide_verdicts if request.needs_verdicts_only else evaluate_gate
        return msgspec.json.encode(decide(evidence, request.gate))

    async def survey_selection(self, request: SurveySelection) -> bytes:
        return msgspec.json.encode(await self.get_summary(request.selection))

    async def _collect_evidence(self, request: GateRequest) -> GateEvidence:
        """A run with late records is pooled again, as the union of its sealed and late streams."""
        evidence = await self._pool_evidence(request)
        if not request.late:
            return evidence
        selections = tuple(
            msgspec.structs.replace(
                item,
                others=(*item.others, *(x for x in request.late if x.run_id == item.run_id)),
                sealed_missing_count=None,
            )
            for item in request.selections
        )
        request = msgspec.structs.replace(request, selections=selections, sealed_result=None)
        try:
            return evidence.add_amended(await self._pool_evidence(request))
        except (InvalidRecordError, InvalidRequestError):
            return evidence.add_amended(None)

    async def _pool_evidence(self, request: GateRequest) -> GateEvidence:
        document, surveys = await self._read_document(request)
        surveys = surveys or [await self._get_survey(request.selections[0], request.options)]
        inputs = [
            GateInput(
                "AB"[side] if request.needs_verdicts_only else selection.run_id,
                request.completeness.get(selection.run_id, Completeness()),
                declared_metric=selection.config.get_pooling_options().metric,
                chosen_names={*request.chosen_names, *get_declared_options(selection.config)},
            )
            for side, selection in enumerate(request.selections)
        ]
        evidence = build_evidence(document, request.options, inputs, surveys, request.gate)
        if not any(survey.summary.has_imports for survey in surveys):
            return evidence
        is_run_metric = "metric" not in request.chosen_names
        return await asyncio.to_thread(
            add_import_checks, evidence, surveys, request.gate, is_run_metric
        )

    async def _read_document(self, request: GateRequest) -> SurveyedDocument:
        if request.sealed_result:
            return msgspec.json.decode(request.sealed_result, type=Result), []
        return await self.pool_selections(request.selections, request.options)

    async def get_summary(self, selection: Selection) -> SurveySummary:
        return (await self._get_survey(selection, selection.config)).summary

    async def _get_survey(self, selection: Selection, options: MethodOptions) -> RecordSurvey:
        async def compute() -> RecordSurvey:
            has_own_kinds = options.fixed_kinds == selection.config.fixed_kinds
            if has_own_kinds and (survey := await self.summaries.find_survey(selection)):
                return survey
            operation = functools.partial(
                self.reductions.run_method, method=lambda columns: survey_run(selection, *columns)
            )
            return await self.reductions.run_reduction("survey", options, [selection], operation)

        key = options.fixed_kinds, selection.compute_key(), selection.stream.is_final
        return await self._surveys.get(key, compute)


def survey_run(selection: Selection, columns: RecordColumns) -> Rounds[RecordSurvey]:
    """Survey the records of a run. Only that of an open run has an `order_z_score`.

    An archive keeps the order of one replica, and not the order of arrival.
    """
    return compute_survey(columns, is_stored_run=True, has_order=not selection.stream.is_final)

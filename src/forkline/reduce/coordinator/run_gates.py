"""Gates and verdicts on runs. Their evidence comes from the root's reduces, and from its disk."""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.completeness import Completeness
from forkline.gates.decision import evaluate_gate
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.verdicts import decide_verdicts
from forkline.pooling.record_survey import RecordSurvey, add_import_checks
from forkline.records.encoding import split_records
from forkline.reduce.memo import Memo
from forkline.reduce.partitions.partition_placement import SMALL_RECORD_COUNT
from forkline.reduce.reducer_messages import EvaluateGate, SurveySelection
from forkline.reduce.scheduling import CostClass, ReduceQueues, pause_for_urgent_work
from forkline.replication.reducers import GateRequest, Selection
from forkline.results import Comparison, Result, SurveySummary
from forkline.schema import PoolingOptions


@dataclasses.dataclass
class RunGates:
    """Answers `EvaluateGate` and `SurveySelection` with these operations of the root."""

    # Returns the result of one selection, or the comparison of two, with the fields of their runs.
    pool_selections: Callable[[Sequence[Selection], PoolingOptions], Awaitable[Result | Comparison]]
    read_buffers: Callable[[Selection, Callable[[Iterator[memoryview]], Any]], Awaitable[Any]]
    count_records: Callable[[Selection], Awaitable[int]]
    queues: ReduceQueues

    def __post_init__(self) -> None:
        self._surveys: Memo[SurveySummary] = Memo(expiry_seconds=3600, max_value_count=128)
        self._evidence: Memo[GateEvidence] = Memo(expiry_seconds=3600, max_value_count=128)

    async def evaluate_gate(self, message: EvaluateGate) -> bytes:
        request = message.request
        evidence = await self._collect_evidence(request)
        decide = decide_verdicts if request.needs_verdicts_only else evaluate_gate
        return msgspec.json.encode(decide(evidence, request.gate))

    async def survey_selection(self, request: SurveySelection) -> bytes:
        return msgspec.json.encode(await self.get_summary(request.selection))

    async def _collect_evidence(self, request: GateRequest) -> GateEvidence:
        selections = request.selections
        document, summaries = await asyncio.gather(
            self._read_document(request), asyncio.gather(*map(self.get_summary, selections))
        )
        evidence, inputs = GateEvidence(document, request.options, ()), []
        for side, selection in enumerate(selections):
            run = GateInput(
                "AB"[side] if request.needs_verdicts_only else selection.run_id,
                request.completeness.get(selection.run_id, Completeness()),
                summaries[side],
                selection.config.get_pooling_options().metric,
            )
            if evidence.needs_per_test_estimate(side):
                alone = await self.pool_selections([selection], request.options.select_side(side))
                assert isinstance(alone, Result)
                run = dataclasses.replace(run, per_test_estimate=alone.estimate)
            inputs.append(run)
        evidence = dataclasses.replace(evidence, inputs=inputs)
        if any(summary.has_imports for summary in summaries):
            check = functools.partial(self._check_imports, evidence, request)
            evidence = await self._evidence.get(_compute_import_key(request), check)
        return await self._add_late_records(evidence, request)

    async def _read_document(self, request: GateRequest) -> Result | Comparison:
        if request.sealed_result:
            return msgspec.json.decode(request.sealed_result, type=Result)
        return await self.pool_selections(request.selections, request.options)

    async def _add_late_records(self, evidence: GateEvidence, request: GateRequest) -> GateEvidence:
        """Pool each run again as the union of its sealed and its late streams."""
        if not request.late:
            return evidence
        selections = [
            msgspec.structs.replace(
                item,
                others=(*item.others, *(x for x in request.late if x.run_id == item.run_id)),
                sealed_missing_count=None,
            )
            for item in request.selections
        ]
        try:
            amended = await self.pool_selections(selections, request.options)
        except (InvalidRecordError, InvalidRequestError):
            amended = None
        return evidence.add_amended_document(amended)

    async def _check_imports(self, evidence: GateEvidence, request: GateRequest) -> GateEvidence:
        surveys = [await self._survey_records(selection) for selection in request.selections]
        return await asyncio.to_thread(
            add_import_checks, evidence, surveys, request.gate, request.is_run_metric
        )

    async def get_summary(self, selection: Selection) -> SurveySummary:
        async def summarize_records() -> SurveySummary:
            return await asyncio.to_thread((await self._survey_records(selection)).build_summary)

        return await self._surveys.get(selection.compute_key(), summarize_records)

    async def _survey_records(self, selection: Selection) -> RecordSurvey:
        is_small = await self.count_records(selection) < SMALL_RECORD_COUNT
        cost_class: CostClass = "small" if is_small else "unindexed"
        async with self.queues.admit("survey", cost_class, selection.stream.stream_id):
            survey: RecordSurvey = await self.read_buffers(selection, _survey_buffers)
        return survey


def _survey_buffers(buffers: Iterator[memoryview]) -> RecordSurvey:
    survey = RecordSurvey(is_stored_run=True)
    for buffer in buffers:
        pause_for_urgent_work()
        for stored in split_records(buffer):
            survey.add_record(stored)
    return survey


def _compute_import_key(request: GateRequest) -> tuple[object, ...]:
    """Return a key that is equal for requests with equal evidence, apart from late records."""
    gate, selection_keys = request.gate, (item.compute_key() for item in request.selections)
    fields = (
        request.options,
        request.completeness,
        request.is_run_metric,
        request.needs_verdicts_only,
        gate.allow_mixed_models,
        gate.allow_mixed_scoring,
        gate.test_id,
        [(item.stream.is_final, item.lost_disks) for item in request.selections],
    )
    return msgspec.json.encode(fields), *selection_keys

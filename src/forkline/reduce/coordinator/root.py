"""The root of a reduce: it holds the record table and runs the statistical method."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import logging
from collections.abc import Awaitable, Hashable, Sequence
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from forkline.errors import CorruptDataError, StorageFullError
from forkline.gates.refusals import check_metric, check_metric_of_means
from forkline.gates.repeated_looks import add_sequential_interval
from forkline.pooling import methods
from forkline.pooling.answers.run_index import RecordOrder, RunIndex
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, route_queries
from forkline.pooling.surveys.record_survey import (
    RecordSurvey,
    add_sample_ratio,
    count_retry_workers,
)
from forkline.pooling.surveys.roster_status import (
    keep_own_workers,
)
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.set_digest import hash_sorted_ids
from forkline.reduce.coordinator.finite_documents import require_finite
from forkline.reduce.coordinator.poll_merger import PollMerger
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.coordinator.run_gates import RunGates, SurveyedDocument, survey_run
from forkline.reduce.coordinator.run_rosters import RunRosters
from forkline.reduce.coordinator.run_summaries import RunSummaries, is_worth_preparing
from forkline.reduce.coordinator.stored_id_lister import StoredIdLister
from forkline.reduce.memo import Memo
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.partition_placement import (
    MIN_PARTITIONED_RECORD_COUNT,
    SMALL_RECORD_COUNT,
)
from forkline.reduce.reducer_messages import (
    ChoosePartitionCount,
    ComputeDocument,
    CountParts,
    CountReportedWorkers,
    CountSelection,
    ExtendIndex,
    FindMissing,
    ListRecordIds,
    PrepareSeal,
    Reduction,
)
from forkline.reduce.scheduling import Purpose, ReduceQueues
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Progress, RecordCounts, ResultState, Selection
from forkline.results import Comparison, Explanation, Result
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from forkline.schema import (
    PoolingOptions,
)
from forkline.utils.concurrency import discard_outcome

C = TypeVar("C", RecordCounts, Result)
_SurveyedComparison = tuple[Comparison, list[RecordSurvey]]

URGENT_TAIL_FRACTION = 0.75  # of a run's expected workers

logger = logging.getLogger(__name__)


class Root:
    """Answers the requests of `ReducerClient`. Equal requests share one computation."""

    def __init__(
        self,
        reader: StreamReader,
        stored_ids: StoredIdLister,
        cache: IndexCache,
        queues: ReduceQueues,
        reductions: Reductions,
        rosters: RunRosters,
        summaries: RunSummaries,
    ) -> None:
        self._reader = reader
        self._stored_ids = stored_ids
        self._cache = cache
        self._reductions = reductions
        self._rosters = rosters
        self._summaries = summaries
        self._counts: Memo[RecordCounts] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._part_counts: Memo[list[RecordCounts]] = Memo(expiry_seconds=3600, max_value_count=256)
        self._retry_worker_counts: Memo[int] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._results: Memo[Result] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._explanations: Memo[Explanation] = Memo(expiry_seconds=3600, max_value_count=128)
        self._comparisons: Memo[_SurveyedComparison] = Memo(expiry_seconds=3600, max_value_count=32)
        self._record_ids: Memo[bytes] = Memo(expiry_seconds=10, max_value_count=16)
        self.gates = RunGates(self._pool_selections, reductions, summaries)
        self._polls = PollMerger()
        self._queues = queues
        self._advance_reduces: dict[str, asyncio.Task[None]] = {}  # by stream ID

    async def choose_partition_count(self, request: ChoosePartitionCount) -> int:
        return self._cache.choose_partition_count(
            request.config, request.stream, request.record_count
        )

    async def extend_index(self, request: ExtendIndex) -> None:
        """The run is also reduced now and then, unless reads keep its sums current."""
        [selection] = request.reduction.selections
        stream_id = selection.stream.stream_id
        if request.is_standby:
            async with self._queues.admit("standby", "indexed", stream_id):
                # An index of means is rebuilt in about 0.3 s.
                if await self._reductions.may_have_scores(request.reduction):
                    await self._cache.extend_index(request.reduction, 0, is_standby=True)
            return
        # Otherwise a seal can wait for a thread of low priority that holds the index's lock.
        min_count = URGENT_TAIL_FRACTION * (selection.config.expected_workers or 0)
        is_urgent = request.reduction.record_count >= min_count >= SMALL_RECORD_COUNT
        purpose: Purpose = "advance" if is_urgent else "tail"
        async with self._queues.admit(purpose, "small" if is_urgent else "indexed", stream_id):
            await self._cache.extend_index(request.reduction, request.partition)
        is_reducing = stream_id in self._advance_reduces or self._polls.has_polls_or_seal(stream_id)
        if not is_reducing and self._cache.needs_advance_reduce(request.reduction):
            task = asyncio.create_task(self._reduce_in_advance(selection))
            self._advance_reduces[stream_id] = task
            task.add_done_callback(discard_outcome)

    async def _reduce_in_advance(self, selection: Selection) -> None:
        """Compute and cache the result of `selection`, so that a seal of those records is fast.

        The selection is the tailer's and may not be durable, so its result must never answer a
        poll.
        """
        IS_CALLER_WAITING.set(lambda: True)
        try:
            await self._get_result(selection, selection.config.get_pooling_options(), "advance")
        finally:
            del self._advance_reduces[selection.stream.stream_id]

    async def count_selection(self, request: CountSelection) -> RecordCounts:
        return await self._verify_counts(request.selection, self._get_counts(request.selection))

    async def count_reported_workers(self, request: CountReportedWorkers) -> int:
        counts = await self._get_counts(request.selection)
        return counts.worker_count - await self.count_retry_workers(request.selection)

    async def count_retry_workers(self, selection: Selection) -> int:
        """Count the workers that have only repeated the trials of others."""

        async def count_workers(reduction: Reduction) -> int:
            if not await self._cache.read_entry(reduction, lambda entry: entry.has_trials):
                return 0
            return await self._reductions.run_method(
                reduction, lambda columns: count_retry_workers(*columns)
            )

        count = functools.partial(
            self._reductions.run_reduction, "seal", selection.config, [selection], count_workers
        )
        return await self._retry_worker_counts.get(selection.compute_key(), count)

    async def count_parts(self, request: CountParts) -> list[RecordCounts]:
        """Count each stream of the selection. Concurrent requests share one computation.

        During a long seal, every replica of every stream sends this request.
        """
        selection = request.selection
        read = functools.partial(self._cache.read_parts, read=_count_records)
        count = functools.partial(
            self._reductions.run_reduction, "seal", selection.config, [selection], read
        )
        part_counts, part_ids = await asyncio.gather(
            self._part_counts.get(selection.compute_key(), count),
            asyncio.gather(*map(self._stored_ids.get_ids, selection.parts)),
        )
        for counts, record_ids in zip(part_counts, part_ids, strict=True):
            self._check_stored(selection, counts, record_ids)
        return part_counts

    async def prepare_seal(self, request: PrepareSeal) -> None:
        """Reduce the selection while the run is being fenced."""
        selection = request.selection
        stream_id = selection.stream.stream_id
        counts = await self.count_selection(CountSelection(selection))
        is_refused = counts.worker_count < request.min_worker_count
        if selection.has_placeholders and request.min_worker_count:
            is_refused = (await self._rosters.get_status(selection)).is_incomplete
        elif request.min_worker_count and not (is_refused or selection.roster):
            retry_count = await self.count_retry_workers(selection)
            is_refused = counts.worker_count - retry_count < request.min_worker_count
        if is_refused or stream_id in self._polls.prepared_selections:
            return
        # The fence is a small part of a long seal, and a further record would double its work.
        if counts.record_count < MIN_PARTITIONED_RECORD_COUNT:
            self._polls.set_prepared_selection(selection)
            await asyncio.gather(
                self._stored_ids.get_ids(selection),
                self._get_result(selection, selection.config.get_pooling_options(), "seal"),
            )

    async def compute_document(self, request: ComputeDocument) -> tuple[bytes, Selection]:
        selection = request.selection
        if request.state != "provisional" or not request.allows_superset:
            return await self._encode_document(request, selection), selection
        options = request.options or selection.config.get_pooling_options()
        key = request.document, _compute_key(options)
        encode = functools.partial(self._encode_document, request)
        return await self._polls.answer_poll(key, selection, encode)

    async def _encode_document(self, request: ComputeDocument, selection: Selection) -> bytes:
        state, stream_id = request.state, selection.stream.stream_id
        run_options = selection.config.get_pooling_options()
        options = request.options or run_options
        explanation = None
        if request.document == "explanation":
            explain = functools.partial(self._compute_explanation, selection, options)
            explanation = await self._explanations.get(_compute_key(options, selection), explain)
            result = explanation.result
        elif state == "sealed" and not request.options:
            result = await self._verify_counts(selection, self._get_sealed_result(selection))
            self._cache.mark_sealed(stream_id)
            if is_worth_preparing(result):
                part_ids = await asyncio.gather(*map(self._stored_ids.get_ids, selection.parts))
                self._summaries.prepare_summary(selection, part_ids)
        else:
            is_prepared = selection is self._polls.prepared_selections.get(stream_id)
            purpose: Purpose = "seal" if is_prepared and options == run_options else "poll"
            result = await self._get_result(selection, options, purpose)
        if options != run_options:  # the run's own metric may have yet to be reported
            check_metric(result)
            check_metric_of_means(result, selection.config.metric, options.metric)
        result = await self._set_run_fields(result, selection, state)
        return msgspec.json.encode(replace(explanation, result=result) if explanation else result)

    async def _pool_selections(
        self, selections: Sequence[Selection], options: PoolingOptions
    ) -> SurveyedDocument:
        """Return the result of one selection, or the comparison of two without a gate's rule."""

        def complete_result(result: Result, selection: Selection) -> Awaitable[Result]:
            check_metric_of_means(result, selection.config.metric, options.metric)
            return self._set_run_fields(result, selection, _get_state(selection))

        if len(selections) == 1:
            result = await self._get_result(selections[0], options, "comparison")
            if options != selections[0].config.get_pooling_options():
                check_metric(result)
            return await complete_result(result, selections[0]), []
        own, b = selections
        a = await self._apply_baseline_roster(own, b)
        compute = functools.partial(self._compute_comparison, own, a, b, options)
        item, surveys = await self._comparisons.get(_compute_key(options, a, b), compute)
        result_a = await complete_result(item.a, a)
        if a is not own:
            result_a = keep_own_workers(result_a, await complete_result(item.a, own))
        return replace(item, a=result_a, b=await complete_result(item.b, b)), surveys

    async def _apply_baseline_roster(self, a: Selection, b: Selection) -> Selection:
        """Return `a` with the roster of `b`, if only that lists tests and `a` follows it."""
        if a.has_placeholders or not b.has_placeholders:
            return a
        config = replace(
            a.config,
            roster_digest=b.config.roster_digest,
            expected_workers=b.config.expected_workers,
            planned_entry_count=b.config.planned_entry_count,
            planned_cell_count=b.config.planned_cell_count,
        )
        borrowing = replace(a, config=config, roster=b.roster, sealed_missing_count=None)
        status = await self._rosters.get_status(borrowing)
        attempt_count = (await self.gates.get_summary(borrowing)).total_test_count
        if not status.describes_run(config.planned_cell_count, attempt_count):
            return a
        # Without expected workers, the reduce would omit the layout of those that `a` lacks.
        expected_count = config.expected_workers or a.config.expected_workers
        return replace(borrowing, config=replace(config, expected_workers=expected_count))

    async def list_record_ids(self, request: ListRecordIds | FindMissing) -> bytes:
        read = functools.partial(self._read_record_ids, request.selection)
        return await self._record_ids.get(request.selection.compute_key(), read)

    async def find_missing(self, request: FindMissing) -> list[bytes]:
        id_type = np.dtype(f"S{RECORD_ID_SIZE}")
        present = np.frombuffer(await self.list_record_ids(request), id_type)
        queried = np.frombuffer(b"".join(request.record_ids), id_type)
        is_missing = present.searchsorted(queried, "left") == present.searchsorted(queried, "right")
        return list(itertools.compress(request.record_ids, is_missing))

    async def _read_record_ids(self, selection: Selection) -> bytes:
        if not selection.is_archived:
            with contextlib.suppress(StorageFullError):
                return await self._reductions.read_index(selection, _list_record_ids)
        return await self._stored_ids.get_ids(selection)

    async def _verify_counts(self, selection: Selection, computation: Awaitable[C]) -> C:
        """Return the value of `computation`, after `_check_stored` if it can close a stream."""
        if all(part.stream.state != "fenced" for part in selection.parts):
            return await computation
        counts, record_ids = await asyncio.gather(computation, self._stored_ids.get_ids(selection))
        self._check_stored(selection, counts, record_ids)
        return counts

    def _check_stored(
        self, selection: Selection, counts: RecordCounts | Result, record_ids: bytes
    ) -> None:
        """Unless `counts` are those of `record_ids`, discard the run's cached state and raise."""
        stored = len(record_ids) // RECORD_ID_SIZE, hash_sorted_ids(record_ids)
        if (indexed := (counts.record_count, counts.record_set_digest)) != stored:
            self._cache.discard_indexes(selection.stream.stream_id)
            for owner in self, self._rosters, self._stored_ids, self._summaries, self.gates:
                for memo in vars(owner).values():
                    if isinstance(memo, Memo):
                        memo.discard_values()
            message = (
                f"the index of run {selection.run_id!r} has the count and digest {indexed}, and "
                f"its stored records {stored}"
            )
            logger.error(message)
            raise CorruptDataError(message)

    async def _set_run_fields(
        self, result: Result, selection: Selection, state: ResultState
    ) -> Result:
        missing_count = selection.sealed_missing_count
        missing_count = result.missing_worker_count if missing_count is None else missing_count
        progress = Progress(result.record_count, result.worker_count, missing_count)
        # If a roster that lists tests is lost, nothing shows that its cells are reported.
        config = selection.config
        is_incomplete = bool(progress.count_missing_workers(config) or config.planned_entry_count)
        if selection.has_placeholders or (selection.roster and missing_count is None):
            result = (await self._rosters.get_status(selection)).update_result(result)
            missing_count, is_incomplete = result.missing_worker_count, result.is_incomplete
        result = replace(
            result,
            run_id=selection.run_id,
            state=state,
            expected_workers=selection.config.expected_workers,
            is_incomplete=is_incomplete,
            max_sample_ratio=result.max_sample_ratio if is_incomplete else None,
            worker_layout=result.worker_layout if is_incomplete else None,
            lost_disks=tuple(selection.lost_disks),
            missing_worker_count=missing_count,
        )
        result = add_sequential_interval(result)
        require_finite(result, f"the result of run {selection.run_id!r}")
        return result

    async def _get_sealed_result(self, selection: Selection) -> Result:
        """Reduce the prepared selection if it has the same records: retries add only batches."""
        if prepared := self._polls.prepared_selections.get(selection.stream.stream_id):
            counts = [await self._get_counts(item) for item in (prepared, selection)]
            if counts[0] == counts[1]:
                selection = prepared
        return await self._get_result(selection, selection.config.get_pooling_options(), "seal")

    async def _get_counts(self, selection: Selection) -> RecordCounts:
        count = functools.partial(self._compute_counts, selection)
        return await self._counts.get(selection.compute_key(), count)

    async def _compute_counts(self, selection: Selection) -> RecordCounts:
        """Count the selection's records from its index, or from the disk if no index fits.

        A run that is too large to index must still be able to close, so that it can be exported or
        moved.
        """
        worker_ids: set[str] = set()
        if selection.stream.kind != "roster":  # An index omits a roster's ID records.
            with contextlib.suppress(StorageFullError):
                return await self._reductions.read_index(selection, _count_records)
            worker_ids = await self._reductions.read_stored_worker_ids(selection)
        record_ids = await self._stored_ids.get_ids(selection)
        record_count = len(record_ids) // RECORD_ID_SIZE
        return RecordCounts(record_count, len(worker_ids), hash_sorted_ids(record_ids))

    async def _get_result(
        self, selection: Selection, options: PoolingOptions, purpose: Purpose
    ) -> Result:
        def pool(columns: list[RecordColumns]) -> Rounds[Result]:
            rounds = methods.compute_result(_request_layout(columns[0], selection), options)
            if purpose in ("poll", "advance"):
                rounds = self._polls.stop_when_superseded(selection, rounds)
            return (yield from _add_worker_counts((yield from rounds), columns[0], selection))

        key = _compute_key(options, selection)
        # A seal takes a poll's result, but does not wait for it in the queue of the polls.
        if purpose != "poll" and not self._results.has_value(key):
            key = key, purpose

        async def run_method(reduction: Reduction) -> Result:
            result = await self._reductions.run_method(reduction, pool)
            if options == selection.config.get_pooling_options():
                self._cache.mark_sums_current(reduction)
            return result

        return await self._results.get(
            key,
            functools.partial(
                self._reductions.run_reduction, purpose, options, [selection], run_method
            ),
        )

    async def _compute_explanation(
        self, selection: Selection, options: PoolingOptions
    ) -> Explanation:
        def explain(columns: list[RecordColumns]) -> Rounds[Explanation]:
            rounds = methods.compute_explanation(_request_layout(columns[0], selection), options)
            explanation = yield from self._polls.stop_when_superseded(selection, rounds)
            result = yield from _add_worker_counts(explanation.result, columns[0], selection)
            return replace(explanation, result=result)

        async def run_explanation(reduction: Reduction) -> Explanation:
            explanation = await self._reductions.run_method(reduction, explain)
            most_shared = await self._reductions.list_shared_evidence(reduction)
            return replace(explanation, most_shared_evidence=most_shared)

        return await self._reductions.run_reduction("poll", options, [selection], run_explanation)

    async def _compute_comparison(
        self, own: Selection, a: Selection, b: Selection, options: PoolingOptions
    ) -> _SurveyedComparison:
        """`a` is `own`, or that with the roster of `b`."""

        def compare(columns: list[RecordColumns]) -> Rounds[_SurveyedComparison]:
            columns_a, columns_b, *union = columns
            union_columns = union[0] if union else None
            item = yield from methods.compute_comparison(
                _request_layout(columns_a, a), _request_layout(columns_b, b), union_columns, options
            )
            result_a, result_b = map(add_sample_ratio, (item.a, item.b), columns)
            survey_a = yield from route_queries(0, survey_run(a, columns_a))
            survey_b = yield from route_queries(1, survey_run(b, columns_b))
            return replace(item, a=result_a, b=result_b), [survey_a, survey_b]

        run_comparison = functools.partial(self._reductions.run_paired_method, method=compare)
        item, surveys = await self._summaries.compare_selections([a, b], options) or (
            await self._reductions.run_reduction("comparison", options, [a, b], run_comparison)
        )
        result_a, result_b = (
            _omit_retry_workers(result, run, survey.summary.retry_worker_count)
            for result, run, survey in zip((item.a, item.b), (own, b), surveys, strict=True)
        )
        return replace(item, a=result_a, b=result_b), surveys


def _compute_key(options: PoolingOptions, *selections: Selection) -> Hashable:
    encoded_options = msgspec.json.encode(msgspec.structs.asdict(options), order="sorted")
    return encoded_options, *(selection.compute_key() for selection in selections)


def _request_layout(columns: RecordColumns, selection: Selection) -> RecordColumns:
    return dataclasses.replace(columns, needs_worker_layout=bool(selection.config.expected_workers))


def _add_worker_counts(result: Result, columns: RecordColumns, run: Selection) -> Rounds[Result]:
    if result.record_count and run.config.expected_workers and not run.roster:
        result = _omit_retry_workers(result, run, (yield from count_retry_workers(columns)))
    return add_sample_ratio(result, columns)


def _omit_retry_workers(result: Result, run: Selection, retry_worker_count: int) -> Result:
    """Return `result` with a `missing_worker_count` that ignores workers which only retried.

    Without a roster, such a worker would otherwise be counted in place of a missing one.
    """
    if not (retry_worker_count and run.config.expected_workers) or run.roster:
        return result
    missing_count = max(0, run.config.expected_workers - result.worker_count + retry_worker_count)
    return replace(result, missing_worker_count=missing_count or None)


def _get_state(selection: Selection) -> ResultState:
    return "sealed" if selection.stream.is_final else "provisional"


def _count_records(index: RunIndex, order: RecordOrder) -> RecordCounts:
    order = index.omit_placeholders(order)
    return RecordCounts(len(order.rows), index.count_workers(order), order.digest)


def _list_record_ids(index: RunIndex, order: RecordOrder) -> bytes:
    return index.omit_placeholders(order).record_ids.tobytes()

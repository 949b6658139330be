"""Finds or builds the summary of each run of a comparison, and compares two of them."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

from msgspec import structs

from forkline.errors import InvalidRequestError, UnavailableError
from forkline.pooling import methods
from forkline.pooling.answers.matrix_pair import MatrixPair
from forkline.pooling.paired.run_summary import IndexRequiredError
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.paired_queries import MatricesQuery
from forkline.pooling.surveys.record_survey import RecordSurvey, add_sample_ratio, compute_survey
from forkline.records.set_digest import hash_sorted_ids
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.coordinator.run_rosters import RunRosters
from forkline.reduce.memo import Memo
from forkline.reduce.partition_placement import SMALL_RECORD_COUNT
from forkline.reduce.reducer_messages import ReadSummary, Reduction
from forkline.reduce.scheduling import CostClass, Purpose, ReduceQueues, run_method_in_thread
from forkline.reduce.summaries import summary_codec
from forkline.reduce.summaries.summary_codec import StoredSummary
from forkline.reduce.summaries.summary_files import SummaryFiles
from forkline.replication.reducers import Selection
from forkline.results import Comparison, Result
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from forkline.schema import PoolingOptions
from forkline.utils.concurrency import BackgroundTasks, discard_outcome

MIN_STORED_SCORE_COUNT = 2**14  # A smaller run is summarized from its archive in milliseconds.
# Few runs are ever compared. So a seal prepares no summary that a comparison builds from an archive
# in about 0.1 s, and none that would take a second.
MIN_PREPARED_SCORE_COUNT, MAX_PREPARED_TEST_COUNT = 2**19, 2**17
STORE_DELAY_SECONDS = 2.0  # so that the gate for which a summary was built ends first
EXPIRY_SECONDS, MAX_CACHED_COUNT = 3600, 256


def is_worth_preparing(result: Result) -> bool:
    """Return whether the run of the sealed `result` is summarized before a comparison needs it."""
    if not (result.score_model and result.design):
        return False
    is_large = result.record_count >= SMALL_RECORD_COUNT or (
        result.design.pair_count * len(result.metrics) >= MIN_PREPARED_SCORE_COUNT
    )
    return is_large and result.design.test_count <= MAX_PREPARED_TEST_COUNT


class RunSummaries:
    """Builds no summary above `max_bytes`, and keeps `cached_bytes` of them in memory."""

    def __init__(
        self,
        reductions: Reductions,
        rosters: RunRosters,
        queues: ReduceQueues,
        files: SummaryFiles,
        max_bytes: int,
        cached_bytes: int,
    ) -> None:
        summary_codec.hash_code()  # before an upgrade can replace the files of this process
        self._reductions, self._rosters, self._queues = reductions, rosters, queues
        self._files, self._max_bytes, self._tasks = files, max_bytes, BackgroundTasks()
        self._summaries: Memo[StoredSummary | None] = Memo(
            EXPIRY_SECONDS, MAX_CACHED_COUNT, lambda x: x.matrices.nbytes / cached_bytes if x else 0
        )
        # By key, from the start of a summary's build until its file is stored.
        self._unstored_encoders: dict[bytes, Callable[[], Awaitable[bytes | None]]] = {}

    def prepare_summary(self, selection: Selection, part_ids: list[bytes]) -> None:
        """Start to summarize a run that is being sealed. Its parts have the records `part_ids`."""

        async def build_summary() -> None:
            IS_CALLER_WAITING.set(lambda: True)
            options = selection.config.get_pooling_options().select_summary(0)
            key = summary_codec.compute_key(selection, [*map(hash_sorted_ids, part_ids)], options)
            await self._summaries.get(key, lambda: self._build_and_store(selection, options, key))

        self._tasks.start(build_summary()).add_done_callback(discard_outcome)

    async def read_summary(self, request: ReadSummary) -> bytes:
        """A run can be the baseline of a comparison on another reducer right after its seal."""
        encode_summary = self._unstored_encoders.get(request.key)
        content = await encode_summary() if encode_summary else None
        return content or await self._files.read_summary(request)

    async def compare_selections(
        self, selections: Sequence[Selection], options: PoolingOptions
    ) -> tuple[Comparison, list[RecordSurvey]] | None:
        """Return the comparison and the surveys of two runs, or None if it needs their indexes."""
        a, b = await asyncio.gather(
            *(self._get_summary(x, options.select_summary(n)) for n, x in enumerate(selections))
        )
        if not (a and b):
            return None
        is_small = max(x.summary.result.record_count for x in (a, b)) < SMALL_RECORD_COUNT
        cost_class: CostClass = "small" if is_small else "indexed"
        rounds = methods.compare_summaries(a.summary, b.summary, options)
        try:
            async with self._queues.admit("comparison", cost_class, selections[0].stream.stream_id):
                item = await run_method_in_thread(rounds, MatrixPair([a.matrices, b.matrices]))
        except IndexRequiredError:
            return None
        for selection, stored in zip(selections, (a, b), strict=True):
            if stored.roster_status:
                await self._rosters.set_status(selection, stored.roster_status)
        return item, [a.survey, b.survey]

    async def find_survey(self, selection: Selection) -> RecordSurvey | None:
        """Return the survey in the summary with the run's own options, if there is one."""
        options = selection.config.get_pooling_options().select_summary(0)
        if not (key := _compute_key(selection, options)):
            return None
        stored = None
        if key not in self._summaries and not (stored := await self._load_summary(selection, key)):
            return None
        stored = await self._summaries.get(key, lambda: asyncio.sleep(0, stored))
        return stored.survey if stored else None

    async def _get_summary(
        self, selection: Selection, options: PoolingOptions
    ) -> StoredSummary | None:
        if not (key := _compute_key(selection, options)):
            return await self._build_summary(selection, options, not selection.stream.is_final)

        async def load_or_build() -> StoredSummary | None:
            stored = await self._load_summary(selection, key)
            return stored or await self._build_and_store(selection, options, key)

        return await self._summaries.get(key, load_or_build)

    async def _load_summary(self, selection: Selection, key: bytes) -> StoredSummary | None:
        async def decode_content(content: bytes | None) -> StoredSummary:
            async with self._queues.admit("comparison", "small", selection.stream.stream_id):
                content = content or await self._files.read_summary(ReadSummary(key))
                return await asyncio.to_thread(summary_codec.decode_summary, content, key)

        with suppress(UnavailableError):
            return await decode_content(None)
        offset = await self._reductions.get_root_offset(selection)
        content, lacking_names = await self._files.fetch_content(selection.stream, offset, key)
        if not content:
            return None
        self._tasks.start(self._files.store_content(lacking_names, key, content))
        return await decode_content(content)

    async def _build_and_store(
        self, selection: Selection, options: PoolingOptions, key: bytes
    ) -> StoredSummary | None:
        stream = selection.stream
        building = self._tasks.start(self._build_summary(selection, options, has_order=False))

        async def encode_summary(purpose: Purpose, cost_class: CostClass) -> bytes | None:
            stored = await asyncio.shield(building)
            if not (stored and _is_worth_storing(stored, selection)):
                return None
            async with self._queues.admit(purpose, cost_class, stream.stream_id):
                arguments = stored, stream.stream_id, key
                return await asyncio.to_thread(summary_codec.encode_summary, *arguments)

        async def store_summary() -> None:
            IS_CALLER_WAITING.set(lambda: True)
            try:
                await asyncio.wait([building])
                stored = None if building.exception() else building.result()
                if stored and _is_worth_storing(stored, selection):
                    await asyncio.sleep(STORE_DELAY_SECONDS)
                    if content := await encode_summary("tail", "indexed"):
                        await self._files.store_content(list(stream.replicas), key, content)
            finally:
                self._unstored_encoders.pop(key, None)

        self._unstored_encoders[key] = partial(encode_summary, "comparison", "small")
        self._tasks.start(store_summary())
        return await building

    async def _build_summary(
        self, selection: Selection, options: PoolingOptions, has_order: bool
    ) -> StoredSummary | None:
        """Return None if only the indexes can compare the run. They also report every error."""

        def summarize(all_columns: list[RecordColumns]) -> Rounds[StoredSummary | None]:
            needs_layout = bool(selection.config.expected_workers)
            columns = replace(all_columns[0], needs_worker_layout=needs_layout)
            if not (summary := (yield from methods.compute_summary(columns, options))):
                return None
            [matrices] = yield [MatricesQuery(summary.list_matrices(), self._max_bytes)]
            survey = yield from compute_survey(columns, is_stored_run=True, has_order=has_order)
            result = add_sample_ratio(summary.result, columns)
            summary = structs.replace(summary.omit_sources(), result=result)
            return StoredSummary(summary, matrices, survey) if matrices else None

        async def run_method(reduction: Reduction) -> StoredSummary | None:
            reductions = self._reductions
            if reduction.partition_count > 1 or not await reductions.may_have_scores(reduction):
                return None
            return await reductions.run_method(reduction, summarize)

        try:
            stored = await self._reductions.run_reduction(
                "comparison", options, [selection], run_method
            )
        except InvalidRequestError:
            return None
        if stored and selection.has_placeholders:
            return structs.replace(stored, roster_status=await self._rosters.get_status(selection))
        return stored


def _is_worth_storing(stored: StoredSummary, selection: Selection) -> bool:
    if sum(stored.summary.attempted_test_counts.values()) < MIN_STORED_SCORE_COUNT:
        return False
    # The error of a damaged index must not become permanent. A seal has verified its own.
    digest = None if selection.others else selection.stream.record_set_digest
    return digest in (None, stored.summary.result.record_set_digest)


def _compute_key(selection: Selection, options: PoolingOptions) -> bytes | None:
    """Return the key of the stored summary, or None unless `selection` is a sealed run's."""
    streams = [part.stream for part in selection.parts]
    if not all(stream.is_final and stream.kind == "records" for stream in streams):
        return None
    return summary_codec.compute_key(
        selection, [str(x.record_set_digest) for x in streams], options
    )

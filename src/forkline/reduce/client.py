"""How ingress and replica processes use the reducers and the archiver. Loads no NumPy."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator
from typing import Any

from forkline.errors import ForklineError, UnavailableError
from forkline.records.set_digest import hash_sorted_ids
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partitions.root_placement import RootLocator
from forkline.reduce.reducer_messages import (
    BuildArchive,
    ComputeDocument,
    CountExport,
    CountParts,
    CountProgress,
    CountReportedWorkers,
    CountSelection,
    EvaluateGate,
    ExportPage,
    FindMissing,
    FindMissingWorkers,
    ListRecordIds,
    OpenExport,
    PrepareSeal,
    ReadExport,
    ReadRoster,
    SurveySelection,
    VerifyArchive,
)
from forkline.replication.reducers import (
    GateRequest,
    Progress,
    RecordCounts,
    ResultState,
    Selection,
    SelectionRefresher,
)
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import ARCHIVER_ROLE, Endpoint, PeerRequest, R
from forkline.schema import PoolingOptions
from forkline.utils.concurrency import BackgroundTasks, retry_while_unavailable

ARCHIVE_TIMEOUT_SECONDS = 3600
# An archiver has the lowest priority, so it may miss pings on a busy node.
MAX_EXPORT_SILENCE_SECONDS = 2
PROGRESS_RETRY_SECONDS = 1.5  # after a restart, the addresses of a node are briefly outdated
MAX_PROGRESS_SILENCE_SECONDS = 1
PROGRESS_TIMEOUT_SECONDS = 6
_OPTIONAL_PAGE: Any = ExportPage | None


class ReducerClient:
    """Implements `Reducers` on the peer transport."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._dispatcher = Dispatcher(context)
        self._roots = RootLocator(self._dispatcher)
        self._hints = BackgroundTasks()

    async def count_records(self, selection: Selection) -> RecordCounts:
        return await self._call_root(selection, CountSelection(selection), RecordCounts)

    async def count_reported_workers(self, selection: Selection) -> int:
        return await self._call_root(selection, CountReportedWorkers(selection), int)

    async def count_parts(self, selection: Selection) -> list[RecordCounts]:
        return await self._call_root(selection, CountParts(selection), list[RecordCounts])

    async def count_progress(self, selections: list[Selection]) -> list[Progress | None]:
        """Send one request to each reducer that is the root of some of `selections`."""
        groups: dict[tuple[Endpoint, ...], list[Selection]] = {}
        offsets = await asyncio.gather(*map(self._get_root_offset, selections))
        for selection, offset in zip(selections, offsets, strict=True):
            endpoints = await self._dispatcher.list_reducers(selection.stream, offset)
            groups.setdefault(tuple(endpoints), []).append(selection)
        progress_by_id: dict[str, Progress | None] = {}

        async def count_group(endpoints: tuple[Endpoint, ...], group: list[Selection]) -> None:
            with contextlib.suppress(ForklineError):
                _, reply = await retry_while_unavailable(
                    lambda: self._dispatcher.call_any(
                        group[0].stream,
                        list(endpoints),
                        CountProgress(group),
                        list[Progress | None],
                        MAX_PROGRESS_SILENCE_SECONDS,
                    ),
                    PROGRESS_RETRY_SECONDS,
                    timeout_seconds=PROGRESS_TIMEOUT_SECONDS,
                )
                progress_by_id.update(zip((item.run_id for item in group), reply, strict=True))

        await asyncio.gather(*itertools.starmap(count_group, groups.items()))
        return [progress_by_id.get(selection.run_id) for selection in selections]

    async def survey_records(self, selection: Selection) -> bytes:
        return await self._call_root(selection, SurveySelection(selection), bytes)

    async def read_roster(self, selection: Selection) -> bytes:
        return await self._call_root(selection, ReadRoster(selection), bytes)

    async def find_missing_workers(self, selection: Selection, limit: int | None) -> bytes:
        return await self._call_root(selection, FindMissingWorkers(selection, limit), bytes)

    async def compute_result(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> bytes:
        body, _ = await self._compute_document(ComputeDocument(selection, "result", state, options))
        return body

    async def poll_result(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> tuple[bytes, Selection]:
        request = ComputeDocument(selection, "result", state, options, allows_superset=True)
        return await self._compute_document(request)

    async def prepare_seal(self, selection: Selection, min_worker_count: int) -> None:
        async def send_hint() -> None:
            request = PrepareSeal(selection, min_worker_count)
            offset = await self._get_root_offset(selection)
            await self._dispatcher.send_hint(selection.stream, offset, request)

        self._hints.start(send_hint())

    async def compute_explanation(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> bytes:
        request = ComputeDocument(selection, "explanation", state, options, allows_superset=True)
        body, _ = await self._compute_document(request)
        return body

    async def evaluate_gate(self, request: GateRequest) -> bytes:
        return await self._call_root(request.selections[0], EvaluateGate(request), bytes)

    async def list_record_ids(self, selection: Selection) -> bytes:
        return await self._call_root(selection, ListRecordIds(selection), bytes)

    async def find_missing(self, selection: Selection, record_ids: list[bytes]) -> list[bytes]:
        return await self._call_root(selection, FindMissing(selection, record_ids), list[bytes])

    async def count_export(self, selections: list[Selection]) -> tuple[int, str]:
        if not selections:
            return 0, hash_sorted_ids(b"")
        endpoints = await self._list_archivers(selections[0])
        _, reply = await self._dispatcher.call_any(
            selections[0].stream, endpoints, CountExport(selections), tuple[int, str]
        )
        return reply

    async def _list_archivers(self, selection: Selection) -> list[Endpoint]:
        local_node = self._context.settings.name
        nodes = sorted(selection.stream.replicas, key=lambda name: name != local_node)
        return await self._dispatcher.list_endpoints(nodes, lambda _: ARCHIVER_ROLE)

    async def export_records(
        self, selection: Selection, refresh: SelectionRefresher | None = None
    ) -> AsyncIterator[bytes]:
        exported_ids = bytearray()
        while True:
            try:
                async for parts in self._export_remaining(selection, exported_ids):
                    yield _take_joined(parts)
                return
            except UnavailableError:
                if refresh is None or (current := await refresh(selection)) == selection:
                    raise
                selection = current

    async def _export_remaining(
        self, selection: Selection, exported_ids: bytearray
    ) -> AsyncIterator[list[bytes]]:
        """Replicas store records in different orders, so a failover resumes by record ID."""
        endpoints = await self._list_archivers(selection)
        failure_count = 0  # since the last page
        while True:
            request = OpenExport(selection, bytes(exported_ids))
            endpoint, export_id = await self._dispatcher.call_any(
                selection.stream, endpoints, request, bytes
            )
            parts: list[bytes] = []
            try:
                for page_index in itertools.count():
                    read = ReadExport(export_id, page_index)
                    page = await self._dispatcher.call_while_responsive(
                        endpoint, read, _OPTIONAL_PAGE, MAX_EXPORT_SILENCE_SECONDS
                    )
                    if page is None:
                        return
                    parts.append(page.ndjson)
                    if page.record_ids:
                        exported_ids += page.record_ids
                        failure_count = 0
                        yield parts
                        parts = []
            except ForklineError:
                failure_count += 1
                if failure_count > len(endpoints):
                    raise
                endpoints.sort(key=endpoint.__eq__)

    async def build_archive(self, selection: Selection, path: str, description: bytes) -> str:
        return await self._call_local_archiver(BuildArchive(selection, path, description))

    async def verify_archive(self, path: str) -> str:
        return await self._call_local_archiver(VerifyArchive(path))

    async def _compute_document(self, request: ComputeDocument) -> tuple[bytes, Selection]:
        return await self._call_root(request.selection, request, tuple[bytes, Selection])

    async def _call_root(
        self, selection: Selection, request: PeerRequest, reply_type: type[R]
    ) -> R:
        offset = await self._get_root_offset(selection)
        return await self._dispatcher.call_reducer(selection.stream, offset, request, reply_type)

    async def _get_root_offset(self, selection: Selection) -> int:
        return await self._roots.get_offset(selection.stream, selection.config.expected_workers)

    async def _call_local_archiver(self, request: PeerRequest) -> str:
        endpoint = Endpoint(self._context.settings.name, ARCHIVER_ROLE)
        return await self._context.transport.call(endpoint, request, str, ARCHIVE_TIMEOUT_SECONDS)


def _take_joined(parts: list[bytes]) -> bytes:
    """Return the concatenation of `parts`, and free them."""
    joined = b"".join(parts)
    parts.clear()
    return joined

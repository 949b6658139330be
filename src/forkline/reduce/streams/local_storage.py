"""Reads a stream from this node's own disk, at the positions that its replica reports."""

import asyncio
import math
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, TypeVar

from forkline.archives.archive_verifier import check_archive_digest
from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.model import Stream
from forkline.pooling.index.record_chunk import RecordChunk, iterate_chunks
from forkline.records.encoding import Buffer
from forkline.records.formats.archive import (
    iterate_archive,
    iterate_archive_batches,
    read_archive_info,
)
from forkline.records.formats.batch import pack_raw_batch, unpack_batches
from forkline.reduce.streams.extent_kernel import read_ranges
from forkline.replication.reducers import Selection
from forkline.replication.replica_messages import (
    CountRecords,
    Locate,
    Location,
    ReportCorruption,
)
from forkline.rpc.liveness import PING_INTERVAL_SECONDS, Ping
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, PeerRequest, R
from forkline.storage.batch_sets import BatchSet, iterate_ranges
from forkline.storage.positions import EXTENT
from forkline.storage.segment import compute_checksum

T = TypeVar("T")

# The replica acknowledges no write while it answers `Locate`, so each request is small.
MAX_LOCATED_BATCHES = 2048
# A replica that needs longer is far behind, and another node will answer sooner.
REPLICA_TIMEOUT_SECONDS = 3
MAX_DIGEST_READ_SECONDS = 1.0  # for a few pages
MAX_EXTENT_READ_SECONDS = 5.0  # for about `READ_BYTES`, also on a busy disk
DIGEST_THREAD_COUNT = 4
READ_BYTES = 2**19
READ_RECORD_COUNT = 2048  # dictionary-coded batches expand

# By thread ID, the `time.monotonic` at which each of this process's reads of extents began.
_extent_read_start_times: dict[int, float] = {}


@dataclass(frozen=True)
class StreamFiles:
    """Either an archive of a whole stream, or the extents of some of its batches."""

    archive_path: str | None
    extent_table: bytes  # in the order of `iterate_batches`
    segment_paths: dict[int, str]

    def iterate_buffers(self) -> Iterator[memoryview]:
        """Yield verified record buffers. Blocks. Raises `CorruptDataError` or `OSError`."""
        if self.archive_path is not None:
            return iterate_archive(self.archive_path)
        return map(unpack_batches, self.iterate_batch_buffers())

    def iterate_batch_buffers(self) -> Iterator[Buffer]:
        """Yield the records of `iterate_buffers` as concatenations of batches."""
        if self.archive_path is not None:
            yield from (pack_raw_batch([bytes(item)]) for item in self.iterate_buffers())
            return
        extents: list[tuple[int, ...]] = []
        size = record_count = 0
        for extent in EXTENT.iter_unpack(self.extent_table):
            extents.append(extent)
            size, record_count = size + extent[2], record_count + extent[3]
            if size >= READ_BYTES or record_count >= READ_RECORD_COUNT:
                yield self.read_extents(extents)
                extents, size, record_count = [], 0, 0
        if extents:
            yield self.read_extents(extents)

    def iterate_chunks(self) -> Iterator[RecordChunk]:
        """Yield the records of `iterate_buffers` without expanding coded batches."""
        path = self.archive_path
        for buffer in iterate_archive_batches(path) if path else self.iterate_batch_buffers():
            yield from iterate_chunks(buffer, has_batches=True)

    def read_extents(self, extents: list[tuple[int, ...]]) -> memoryview:
        descriptors: dict[int, int] = {}
        with ExitStack() as stack:
            _extent_read_start_times[threading.get_ident()] = time.monotonic()
            stack.callback(_extent_read_start_times.pop, threading.get_ident())
            for segment in {extent[0] for extent in extents}:
                descriptors[segment] = os.open(self.segment_paths[segment], os.O_RDONLY)
                stack.callback(os.close, descriptors[segment])
            buffer = read_ranges([(descriptors[item[0]], item[1], item[2]) for item in extents])
        position = 0
        for segment, offset, size, _, checksum in extents:
            if compute_checksum(buffer[position : position + size]) != checksum:
                raise CorruptDataError(
                    f"the batch at offset {offset} of segment {segment} fails its checksum"
                )
            position += size
        return buffer


def iterate_all_buffers(parts: Iterable[StreamFiles]) -> Iterator[memoryview]:
    for files in parts:
        yield from files.iterate_buffers()


def _read_archive_digest(path: str) -> str:
    return read_archive_info(path).record_set_digest


class LocalStorage:
    """The replica process of this node, as its reducers and its archiver see it."""

    def __init__(
        self,
        context: NodeContext,
        read_archive_digest: Callable[[str], str] = _read_archive_digest,
    ) -> None:
        self._context = context
        self._read_archive_digest = read_archive_digest
        self._pending_calls: dict[asyncio.Future[Any], None] = {}  # an ordered set
        self._replied_at = -math.inf  # event loop time
        # These threads wait only for the disk. The default executor also queues jobs for the CPU.
        self._digest_executor = ThreadPoolExecutor(DIGEST_THREAD_COUNT)
        self._digest_reads: dict[asyncio.Future[str], float] = {}  # each one's start time

    def call_replica(self, request: PeerRequest, reply_type: type[R]) -> asyncio.Future[R]:
        endpoint = Endpoint(self._context.settings.name)
        call = self._context.transport.call(endpoint, request, reply_type, REPLICA_TIMEOUT_SECONDS)
        self._pending_calls[call] = None
        call.add_done_callback(self._finish_call)
        return call

    def _finish_call(self, call: asyncio.Future[Any]) -> None:
        del self._pending_calls[call]
        if not (call.cancelled() or call.exception()):
            self._replied_at = call.get_loop().time()

    async def answer_ping(self, _: PeerRequest) -> None:
        """Answer only once the replica has answered a recent call and all earlier ones.

        A reducer cannot read new batches while its replica is paused or waits for a slow disk, so
        it counts as silent then, and its standby keeps the runs. So it does while its own read of
        the log, or of an archive's digest, which precedes every use of the archive, is overdue.
        """
        oldest_start_time = min(_extent_read_start_times.copy().values(), default=math.inf)
        if time.monotonic() > oldest_start_time + MAX_EXTENT_READ_SECONDS:
            raise UnavailableError(f"a read of the log takes over {MAX_EXTENT_READ_SECONDS} s")
        min_time = asyncio.get_running_loop().time() - MAX_DIGEST_READ_SECONDS
        if any(started_at < min_time for started_at in self._digest_reads.values()):
            raise UnavailableError(f"a read of an archive takes over {MAX_DIGEST_READ_SECONDS} s")
        if asyncio.get_running_loop().time() > self._replied_at + PING_INTERVAL_SECONDS:
            await self.call_replica(Ping(), object)
        if self._pending_calls:
            await asyncio.wait(self._pending_calls)

    async def count_records(self, selection: Selection) -> int:
        """Return about how many records the selected stream has on this node."""
        if selection.stream.state == "archived":
            return await self.read_stream(
                selection, {}, lambda files: read_archive_info(str(files.archive_path)).record_count
            )
        request = CountRecords([selection.stream.stream_id])
        return sum(await self.call_replica(request, list[int]))

    async def read_stream(
        self, selection: Selection, batches: BatchSet, consume: Callable[[StreamFiles], T]
    ) -> T:
        """Run `consume` in a thread on `batches` of the selected stream, or on its archive.

        `consume` runs a second time if compaction moved the data during the first.
        """
        try:
            return await asyncio.to_thread(consume, await self.locate_files(selection, batches))
        except (CorruptDataError, OSError):
            files = await self.locate_files(selection, batches)
        try:
            return await asyncio.to_thread(consume, files)
        except (CorruptDataError, OSError) as error:
            raise self.report_corruption(selection.stream, error) from None

    async def locate_files(self, selection: Selection, batches: BatchSet) -> StreamFiles:
        """Find `batches`, which the replica first pulls from the selection's holders if needed."""
        tables: list[bytes] = []
        segment_paths: dict[int, str] = {}
        sources = selection.holders or selection.stream.replicas
        for part in split_batches(batches, MAX_LOCATED_BATCHES):
            location = await self._wait_for_location(Locate(selection.stream, part, sources))
            if location.extents is None:
                await self._require_digest(selection.stream, str(location.archive_path))
                return StreamFiles(location.archive_path, b"", {})
            tables.append(location.extents.table)
            segment_paths |= location.extents.segment_paths
        return StreamFiles(None, b"".join(tables), segment_paths)

    async def _wait_for_location(self, request: Locate) -> Location:
        """Repeat `request` while the archive is being fetched from the object store.

        The fetch continues after a timeout, so a retry can succeed.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._context.settings.reduce_timeout_seconds
        while (location := await self.call_replica(request, Location)).is_fetching:
            if loop.time() > deadline:
                raise UnavailableError(
                    f"the archive of {request.stream.stream_id!r} is still being fetched"
                )
        return location

    def report_corruption(self, stream: Stream, error: Exception) -> UnavailableError:
        """Ask the replica to repair `stream`. Returns an error that causes a failover."""
        self.call_replica(ReportCorruption(stream.stream_id), type(None))
        node = self._context.settings.name
        return UnavailableError(f"node {node!r} cannot read {stream.stream_id!r}: {error}")

    async def _require_digest(self, stream: Stream, archive_path: str) -> None:
        """Report the archive as corrupt unless it has the digest of `stream`.

        An intact file can hold other records, if it was written before a restore of the metadata
        store.
        """
        loop = asyncio.get_running_loop()
        read = loop.run_in_executor(self._digest_executor, self._read_archive_digest, archive_path)
        self._digest_reads[read] = loop.time()
        read.add_done_callback(self._digest_reads.pop)
        try:
            check_archive_digest(stream, await read)
        except (CorruptDataError, OSError) as error:
            raise self.report_corruption(stream, error) from None


def split_batches(batches: BatchSet, max_batch_count: int) -> Iterator[BatchSet]:
    """Yield consecutive subsets of `batches`; at least one."""
    part: BatchSet = {}
    capacity = max_batch_count
    for origin, start, end in iterate_ranges(batches):
        while start < end:
            if capacity == 0:
                yield part
                part, capacity = {}, max_batch_count
            batch_count = min(end - start, capacity)
            part.setdefault(origin, []).extend((start, start + batch_count))
            start, capacity = start + batch_count, capacity - batch_count
    yield part

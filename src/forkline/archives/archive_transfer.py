"""Writing archives under temporary names, and copying them from peers."""

import asyncio
import functools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from forkline.archives.archive_backoff import ArchiveBackoff
from forkline.archives.archive_schedule import ArchiveSchedule
from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.errors import CorruptDataError, ForklineError
from forkline.metadata.model import Stream
from forkline.replication.replica import FETCH_TIMEOUT_SECONDS, REPAIR_RESERVE_FRACTION, Replica
from forkline.replication.replica_messages import (
    CheckArchive,
    QuorumReply,
    ReadArchive,
    ReportCorruption,
)
from forkline.rpc.transport import Endpoint, call_replicas

COPY_CHUNK_BYTES = 2**20
MIN_EVICTED_BYTES = 2**16
CHECK_TIMEOUT_SECONDS = 1.0
# Archives are never urgent, and share the disk and this process with the log's commits.
MAX_CONCURRENT_COPIES = 2


class ArchiveTransfer:
    """Copies archives from peers to temporary files, and verifies each before it is installed."""

    def __init__(
        self, replica: Replica, verifier: ArchiveVerifier, schedule: ArchiveSchedule
    ) -> None:
        self.backoff = ArchiveBackoff(replica)
        self._replica = replica
        self._context = replica.context
        self._archives = replica.archives
        self._verifier = verifier
        self._schedule = schedule
        self._holders: dict[str, str] = {}  # by stream ID: a peer that has offered its archive
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)

    def forget_stream(self, stream_id: str) -> None:
        self._holders.pop(stream_id, None)

    def has_offer(self, stream_id: str) -> bool:
        return stream_id in self._holders

    def note_holder(self, stream: Stream, holder: str) -> None:
        """Have the next `copy_archive` take the archive from `holder`."""
        self._holders[stream.stream_id] = holder

    @asynccontextmanager
    async def replace_archive(self, stream: Stream) -> AsyncIterator[str]:
        """Yield a temporary path, and then install its file."""
        async with self.reserve_temporary_path(stream) as path:
            yield path
            await self._archives.install(stream.stream_id, path)

    @asynccontextmanager
    async def reserve_temporary_path(
        self, stream: Stream, reserve_fraction: float = REPAIR_RESERVE_FRACTION
    ) -> AsyncIterator[str]:
        """Yield a path for a new archive of `stream`, and remove its file if the block fails."""
        self._replica.require_disk_space(reserve_fraction)
        # A build that timed out may still be writing, so no temporary path is used twice.
        suffix = self._context.rng.randbytes(4).hex()
        path = f"{self._archives.get_path(stream.stream_id)}.partial-{suffix}"
        with self.backoff.guard_write(stream.stream_id) as attempt:
            try:
                yield path
            except (ForklineError, OSError):
                with suppress(OSError):  # the file may not exist yet
                    attempt.partial_bytes = self._archives.disk.get_size(path)
                await self._archives.remove_file(path)
                raise

    async def copy_archive(self, stream: Stream, path: str) -> bool:
        """Copy a verified archive from any peer to `path`. Returns whether one had it."""
        holder = self._holders.pop(stream.stream_id, None)
        for peer in [holder] if holder else await self.find_holders(stream):
            try:
                async with self._schedule.acquire_slot(self._copy_slots, stream):
                    size = await self._download_archive(peer, stream, path)
                    await self._verifier.verify_file(stream, path)
            except CorruptDataError:
                report = ReportCorruption(stream.stream_id)
                self._context.transport.call(Endpoint(peer), report, object, CHECK_TIMEOUT_SECONDS)
                await self._archives.remove_file(path)
            else:
                # Evict the copy: the next one reuses its pages, which costs less than new memory.
                if size >= MIN_EVICTED_BYTES:
                    await self._archives.disk.run(functools.partial(self._archives.disk.sync, path))
                return True
        return False

    async def find_holders(self, stream: Stream) -> list[str]:
        """Return the peers that have the archive. A replaced one is asked once it has rejoined."""
        nodes = self._context.directory.nodes
        checks = {
            peer: CheckArchive(stream)
            for peer in stream.replicas
            if peer != self._replica.name and not (peer in nodes and nodes[peer].is_replaced)
        }
        transport = self._context.transport
        replies = await call_replicas(transport, checks, QuorumReply, CHECK_TIMEOUT_SECONDS)
        for peer in () if replies else checks:  # an unreachable builder loses its turn
            self._context.liveness.probe_endpoint(Endpoint(peer))
        return list(replies)

    async def _download_archive(self, peer: str, stream: Stream, path: str) -> int:
        """Return the size of the file."""
        disk = self._archives.disk
        offset = 0
        while True:
            request = ReadArchive(stream.stream_id, offset, COPY_CHUNK_BYTES)
            data = await self._context.transport.call(
                Endpoint(peer), request, bytes, FETCH_TIMEOUT_SECONDS
            )
            self._replica.require_disk_space(REPAIR_RESERVE_FRACTION)
            await disk.run(functools.partial(disk.write, path, offset, [data]))
            offset += len(data)
            if len(data) < COPY_CHUNK_BYTES:
                return offset

"""Reads any stream: from this node's disk if it is a replica, and otherwise from one that is."""

import asyncio
import functools
import os
from collections.abc import Awaitable, Callable, Iterable
from contextlib import ExitStack
from typing import TypeVar

from msgspec.structs import replace

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.model import get_run_id
from forkline.records.formats.roster_format import RosterWorkers
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.memo import Memo
from forkline.reduce.reducer_messages import CountStored, ListStoredIds, ReadStreamPart, StreamPart
from forkline.reduce.streams.copy_files import CopyFile, CopyFiles
from forkline.reduce.streams.local_storage import (
    MAX_LOCATED_BATCHES,
    REPLICA_TIMEOUT_SECONDS,
    LocalStorage,
    StreamFiles,
    split_batches,
)
from forkline.reduce.streams.stored_ids import read_stored_ids
from forkline.reduce.streams.stored_paths import read_roster_workers
from forkline.replication.reducers import Selection
from forkline.replication.replica_messages import ReportCorruption
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint
from forkline.storage.batch_sets import BatchSet, subtract_batches
from forkline.storage.positions import EXTENT

T = TypeVar("T")

PART_BYTES = 4 * 2**20
MAX_FILE_BYTES = 2**31  # an extent's offset has 32 bits
MAX_SOURCE_SILENCE_SECONDS = 2


class StreamReader:
    """Has the interface of `LocalStorage`, for the streams of every replica group.

    Another group's stream is copied as it is stored, dictionary-coded or compressed, into unnamed
    temporary files. Its checksums are verified here, like those of this node's own files.
    """

    def __init__(self, context: NodeContext, storage: LocalStorage, dispatcher: Dispatcher) -> None:
        self._context = context
        self._storage = storage
        self._dispatcher = dispatcher
        self._copies = CopyFiles(context.settings)
        # Placeholders make a roster's stream up to 1,000 times as large as its worker IDs.
        self._planned_rosters: Memo[RosterWorkers] = Memo(expiry_seconds=600, max_value_count=32)

    async def count_records(self, selection: Selection) -> int:
        """Return about how many records the selected streams have."""
        if selection.others:
            return sum(await asyncio.gather(*map(self.count_records, selection.parts)))
        if self._context.settings.name in selection.stream.replicas:
            return await self._storage.count_records(selection)
        return await self._dispatcher.call_reducer(selection.stream, 0, CountStored(selection), int)

    async def read_stream(
        self, selection: Selection, batches: BatchSet, consume: Callable[[StreamFiles], T]
    ) -> T:
        """Run `consume` in a thread on `batches` of the one selected stream, or on its archive.

        `consume` runs again on another copy if it meets a checksum failure.
        """
        assert not selection.others
        if self._context.settings.name in selection.stream.replicas:
            return await self._storage.read_stream(selection, batches, consume)
        return await self._use_copy(selection, batches, lambda f: asyncio.to_thread(consume, f))

    async def open_parts(self, parts: Iterable[Selection], stack: ExitStack) -> list[StreamFiles]:
        """Return the files of each part. Copies are verified, and last until `stack` is closed."""

        async def open_part(part: Selection) -> StreamFiles:
            if self._context.settings.name in part.stream.replicas:
                return await self._storage.locate_files(part, part.batches)
            return await self._use_copy(
                part, part.batches, lambda files: asyncio.to_thread(_verify_files, files), stack
            )

        return [await open_part(part) for part in parts]

    async def _use_copy(
        self,
        selection: Selection,
        batches: BatchSet,
        use: Callable[[StreamFiles], Awaitable[T]],
        owner: ExitStack | None = None,
    ) -> T:
        """Try each replica's copy in turn. The one that succeeds is passed to `owner`, if any."""
        stream = selection.stream
        request = ReadStreamPart(replace(selection, batches=batches), 0)
        sources = await self._dispatcher.list_reducers(stream, 0)
        while True:
            source, part = await self._dispatcher.call_any(stream, sources, request, StreamPart)
            sources.remove(source)
            try:
                with ExitStack() as stack:
                    files = await self._copy_stream(source, request, part, stack)
                    value = await use(files)
                    if owner is not None:
                        owner.push(stack.pop_all())
                    return value
            except (CorruptDataError, UnavailableError, OSError) as error:
                if isinstance(error, CorruptDataError):
                    report = ReportCorruption(stream.stream_id)
                    call = self._context.transport.call
                    call(Endpoint(source.node), report, object, REPLICA_TIMEOUT_SECONDS)
                if not sources:
                    raise UnavailableError(f"cannot copy {stream.stream_id!r}: {error}") from None

    async def list_stored_ids(self, request: ListStoredIds) -> bytes:
        """Return the sorted record IDs of one stream, without an index or a copy of the stream."""
        part = request.selection
        if self._context.settings.name not in part.stream.replicas:
            return await self._dispatcher.call_reducer(part.stream, 0, request, bytes)
        return await self.read_stream(part, part.batches, read_stored_ids)

    async def read_roster(self, selection: Selection) -> list[str] | None:
        """Return the sorted worker IDs that the selection's run expects, if it has a roster."""
        return (await self.read_roster_workers(selection)).worker_ids if selection.roster else None

    async def read_roster_workers(self, selection: Selection) -> RosterWorkers:
        """Return the workers of `selection.roster`, which must be set."""
        decode = functools.partial(self._decode_roster_workers, selection)
        if selection.config.planned_entry_count:
            return await self._planned_rosters.get(selection.config.roster_digest, decode)
        return await decode()

    async def _decode_roster_workers(self, selection: Selection) -> RosterWorkers:
        roster = selection.select_roster()
        workers = await self.read_stream(roster, roster.batches, read_roster_workers)
        worker_ids = workers.worker_ids
        # An accepted loss of disks can leave a roster short, which would hide missing workers.
        # A candidate can expect workers although the roster of its baseline has only trials.
        is_own = get_run_id(roster.stream.stream_id) == get_run_id(selection.stream.stream_id)
        is_checked = is_own or worker_ids
        if is_checked and selection.config.expected_workers not in (None, len(worker_ids)):
            raise CorruptDataError(
                f"the roster of run {selection.run_id!r} has {len(worker_ids)} worker IDs, "
                f"expected {selection.config.expected_workers}"
            )
        return workers

    async def count_stored(self, request: CountStored) -> int:
        return await self._storage.count_records(request.selection)

    async def read_part(self, request: ReadStreamPart) -> StreamPart:
        selection = request.selection
        batches = next(split_batches(selection.batches, MAX_LOCATED_BATCHES))
        read = functools.partial(_read_part, request.archive_offset)
        return await self._storage.read_stream(selection, batches, read)

    async def _copy_stream(
        self, source: Endpoint, request: ReadStreamPart, part: StreamPart, stack: ExitStack
    ) -> StreamFiles:
        """Store `part`, the reply to `request`, and the later parts in files of `stack`."""
        files: list[CopyFile] = []
        extent_table = bytearray()
        while True:
            is_archive = part.extent_table is None
            # The source may install its archive between two parts.
            is_new_file = request.archive_offset == 0 if is_archive else _is_full(files)
            if is_new_file:
                files.append(stack.enter_context(self._copies.create_file()))
            offset = files[-1].size_bytes
            await asyncio.to_thread(self._copies.append_data, files[-1], part.data)
            if part.extent_table is None:
                if len(part.data) < PART_BYTES:
                    return StreamFiles(files[-1].get_path(), b"", {})
                request = replace(request, archive_offset=offset + len(part.data))
            else:
                for _, _, size, record_count, checksum in EXTENT.iter_unpack(part.extent_table):
                    extent_table += EXTENT.pack(
                        len(files) - 1, offset, size, record_count, checksum
                    )
                    offset += size
                batches = request.selection.batches
                copied = next(split_batches(batches, len(part.extent_table) // EXTENT.size))
                if not (remaining := subtract_batches(batches, copied)):
                    paths = dict(enumerate(map(CopyFile.get_path, files)))
                    return StreamFiles(None, bytes(extent_table), paths)
                request = ReadStreamPart(replace(request.selection, batches=remaining), 0)
            part = await self._dispatcher.call_while_responsive(
                source, request, StreamPart, MAX_SOURCE_SILENCE_SECONDS
            )


def _read_part(archive_offset: int, files: StreamFiles) -> StreamPart:
    if files.archive_path is not None:
        with open(files.archive_path, "rb") as file:
            return StreamPart(os.pread(file.fileno(), PART_BYTES, archive_offset), None)
    extents, size = [], 0
    for extent in EXTENT.iter_unpack(files.extent_table):
        extents.append(extent)
        size += extent[2]
        if size >= PART_BYTES:
            break
    data = bytes(files.read_extents(extents))
    return StreamPart(data, files.extent_table[: len(extents) * EXTENT.size])


def _verify_files(files: StreamFiles) -> StreamFiles:
    for _ in files.iterate_buffers():
        pass
    return files


def _is_full(files: list[CopyFile]) -> bool:
    return not files or files[-1].size_bytes >= MAX_FILE_BYTES

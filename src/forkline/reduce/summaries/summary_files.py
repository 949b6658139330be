"""Reads and writes summary files on the replicas of their runs. `SummaryKeeper` removes them."""

import asyncio
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

from forkline.errors import CorruptDataError, ForklineError, UnavailableError
from forkline.metadata.model import Stream
from forkline.records.formats.summary_format import (
    SUMMARY_DIRECTORY,
    format_summary_name,
    unpack_summary,
)
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.reducer_messages import ReadSummary, WriteSummary
from forkline.reduce.streams.copy_files import MIN_FREE_RESERVE_MULTIPLE
from forkline.reduce.streams.local_storage import REPLICA_TIMEOUT_SECONDS
from forkline.replication.replica_messages import FetchSummary, ScanSummaries
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import ARCHIVER_ROLE, Endpoint

MAX_SILENCE_SECONDS = 0.3  # of the last replica that may have a summary
FETCH_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS = 10, 60
_OPTIONAL_BYTES: Any = bytes | None


class SummaryFiles:
    """A failure only costs time, because the caller rebuilds a summary that it cannot load."""

    def __init__(self, context: NodeContext, dispatcher: Dispatcher) -> None:
        self._context, self._dispatcher = context, dispatcher
        self._directory = Path(context.settings.data_directory, SUMMARY_DIRECTORY)

    async def fetch_content(
        self, stream: Stream, root_offset: int, key: bytes
    ) -> tuple[bytes | None, list[str]]:
        """Return an intact file from a replica or from the object store, or else None.

        The run's root is asked first. The list has the replicas that are known to lack the file.
        """
        name, request = self._context.settings.name, ReadSummary(key)
        reducers = await self._dispatcher.list_reducers(stream, root_offset)
        with suppress(ForklineError):
            _, content = await self._dispatcher.call_any(
                stream, reducers, request, bytes, MAX_SILENCE_SECONDS
            )
            return content, [name] * (name in stream.replicas)
        if stream.stored_object:
            fetch, call = FetchSummary(stream.stream_id, key), self._context.transport.call
            with suppress(ForklineError):
                fetched = await call(Endpoint(name), fetch, _OPTIONAL_BYTES, FETCH_TIMEOUT_SECONDS)
                return fetched, list(stream.replicas)
        return None, list(stream.replicas)

    async def store_content(self, names: list[str], key: bytes, content: bytes) -> None:
        """Send a file to the archivers of the nodes `names`."""
        request, call = WriteSummary(key, content), self._context.transport.call
        endpoints = await self._dispatcher.list_endpoints(names, lambda _: ARCHIVER_ROLE)
        calls = (call(item, request, object, WRITE_TIMEOUT_SECONDS) for item in endpoints)
        await asyncio.gather(*calls, return_exceptions=True)

    async def read_summary(self, request: ReadSummary) -> bytes:
        def read_file() -> bytes:
            content = (self._directory / format_summary_name(request.key)).read_bytes()
            unpack_summary(content, request.key)
            return content

        try:
            return await asyncio.to_thread(read_file)
        except (CorruptDataError, OSError) as error:
            raise UnavailableError(f"cannot read a summary: {error}") from None

    async def write_summary(self, request: WriteSummary) -> None:
        """Write a summary file if the disk has space. Readers verify it, so it needs no fsync."""
        settings, path = self._context.settings, self._directory / format_summary_name(request.key)

        def write_file() -> None:
            free_bytes = shutil.disk_usage(self._directory).free - len(request.content)
            if free_bytes >= MIN_FREE_RESERVE_MULTIPLE * settings.reserved_disk_bytes:
                (temporary_path := path.with_suffix(".partial")).write_bytes(request.content)
                os.replace(temporary_path, path)

        with suppress(OSError):
            await asyncio.to_thread(write_file)
        call = self._context.transport.call
        await call(
            Endpoint(settings.name), ScanSummaries(path.name), object, REPLICA_TIMEOUT_SECONDS
        )

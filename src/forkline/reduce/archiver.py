"""Work that reads whole streams and is never urgent: archives and exports."""

import asyncio
import errno
import os
import secrets
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from forkline.errors import CorruptDataError, StorageFullError, UnavailableError
from forkline.records import archive
from forkline.records.archive_writer import write_archive
from forkline.records.canonical import join_sections, split_sections
from forkline.records.encoding import get_metadata, rank_metadata, split_records
from forkline.records.export import render_ndjson
from forkline.records.layout import RECORD_ID_SIZE
from forkline.reduce.local_storage import LocalStorage, StreamFiles, iterate_all_buffers
from forkline.reduce.messages import BuildArchive, ExportPage, OpenExport, ReadExport, VerifyArchive
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Selection

MAX_OPEN_EXPORTS = 32
EXPORT_EXPIRY_SECONDS = 30


@dataclass
class _Export:
    selection: Selection
    pages: Iterator[ExportPage]
    copies: ExitStack  # of the streams of other groups


class Archiver:
    def __init__(self, storage: LocalStorage, reader: StreamReader) -> None:
        self._storage = storage
        self._reader = reader
        # With their expiry timers, by the request that each waits for.
        self._exports: dict[ReadExport, tuple[_Export, asyncio.TimerHandle]] = {}

    async def build_archive(self, request: BuildArchive) -> str:
        def write_file(files: StreamFiles) -> str:
            try:
                info = write_archive(
                    request.path, files.iterate_batch_buffers(), request.description
                )
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                    raise
                raise StorageFullError(f"cannot write {request.path}: {error}") from None
            return info.record_set_digest

        selection = request.selection
        with _hold_caller_file(request.path):
            return await self._storage.read_stream(selection, selection.batches, write_file)

    async def verify_archive(self, request: VerifyArchive) -> str:
        """Checksums suffice: the archive's builder has checked that it decodes."""
        try:
            info = await asyncio.to_thread(archive.verify_checksums, request.path)
        except OSError as error:
            raise CorruptDataError(f"cannot read {request.path}: {error}") from None
        return info.record_set_digest

    async def open_export(self, request: OpenExport) -> bytes:
        selection, export_id = request.selection, secrets.token_bytes(16)
        with ExitStack() as copies:
            parts = await self._reader.open_parts(selection.parts, copies)
            export = _Export(
                selection, iterate_pages(parts, request.exported_ids), copies.pop_all()
            )
        self._suspend_export(ReadExport(export_id, 0), export)
        return export_id

    async def read_export(self, request: ReadExport) -> ExportPage | None:
        if request not in self._exports:
            raise UnavailableError("the export has expired")
        export = self._take_export(request)
        with export.copies:
            try:
                page = await asyncio.to_thread(next, export.pages, None)
            except (CorruptDataError, OSError) as error:
                raise self._storage.report_corruption(export.selection.stream, error) from None
            if page is not None:
                next_request = ReadExport(request.export_id, request.page_index + 1)
                self._suspend_export(next_request, replace(export, copies=export.copies.pop_all()))
        return page

    def _take_export(self, request: ReadExport) -> _Export:
        export, expiry_timer = self._exports.pop(request)
        expiry_timer.cancel()
        return export

    def _drop_export(self, request: ReadExport) -> None:
        self._take_export(request).copies.close()

    def _suspend_export(self, next_request: ReadExport, export: _Export) -> None:
        """Keep an export for its next page. The client of a dropped export opens another."""
        if len(self._exports) >= MAX_OPEN_EXPORTS:
            self._drop_export(next(iter(self._exports)))
        loop = asyncio.get_running_loop()
        timer = loop.call_later(EXPORT_EXPIRY_SECONDS, self._drop_export, next_request)
        self._exports[next_request] = export, timer


@contextmanager
def _hold_caller_file(path: str) -> Iterator[None]:
    """Leave nothing at `path` if the caller removes it, as after a timeout or a restart."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        raise UnavailableError(f"the build of {path} was abandoned") from None
    try:
        yield
    finally:
        if os.fstat(descriptor).st_nlink == 0:
            Path(path).unlink(missing_ok=True)
        os.close(descriptor)


def iterate_pages(parts: list[StreamFiles], exported_ids: bytes) -> Iterator[ExportPage]:
    """Yield the distinct records of `parts` whose IDs are not in `exported_ids`."""
    offsets = range(0, len(exported_ids), RECORD_ID_SIZE)
    excluded = {exported_ids[offset : offset + RECORD_ID_SIZE] for offset in offsets}
    for records in _iterate_distinct_records(parts):
        records = [stored for stored in records if stored[:RECORD_ID_SIZE] not in excluded]
        if records:
            record_ids = b"".join(stored[:RECORD_ID_SIZE] for stored in records)
            yield ExportPage(render_ndjson(b"".join(records)), record_ids)


def _iterate_distinct_records(parts: list[StreamFiles]) -> Iterator[list[bytes]]:
    """Yield each record at its last copy, with the smallest metadata of all its copies."""
    copy_counts: Counter[bytes] = Counter()
    if len(parts) > 1 or parts[0].archive_path is None:
        for buffer in iterate_all_buffers(parts):
            copy_counts.update(stored[:RECORD_ID_SIZE] for stored in split_records(buffer))
    best_ranks: dict[bytes, tuple[int, bytes]] = {}
    for buffer in iterate_all_buffers(parts):
        records = []
        for stored in split_records(buffer):
            record_id = stored[:RECORD_ID_SIZE]
            copy_count = copy_counts.pop(record_id, 1)
            if copy_count == 1 and record_id not in best_ranks:
                records.append(stored)
                continue
            rank = rank_metadata(get_metadata(stored))
            rank = min(rank, best_ranks.pop(record_id, rank))
            if copy_count > 1:
                copy_counts[record_id], best_ranks[record_id] = copy_count - 1, rank
            else:
                records.append(join_sections(*split_sections(stored)._replace(metadata=rank[1])))
        yield records

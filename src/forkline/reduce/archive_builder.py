"""Work that reads whole streams and is never urgent: archives and exports."""

import asyncio
import os
import secrets
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from forkline.errors import CorruptDataError, StorageFullError, UnavailableError
from forkline.records.canonical import join_sections, split_sections
from forkline.records.encoding import Buffer, get_metadata, iterate_record_views, rank_metadata
from forkline.records.export import iterate_ndjson
from forkline.records.formats import archive
from forkline.records.formats.archive_writer import write_archive
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.set_digest import hash_sorted_ids
from forkline.reduce.reducer_messages import (
    BuildArchive,
    CountExport,
    ExportPage,
    ListStoredIds,
    OpenExport,
    ReadExport,
    VerifyArchive,
)
from forkline.reduce.streams.local_storage import LocalStorage, StreamFiles, iterate_all_buffers
from forkline.reduce.streams.stored_ids import unite_ids
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Selection
from forkline.storage.disk import LocalDisk
from forkline.storage.os_errors import TRANSIENT_ERRNOS, convert_no_space_errors

MAX_OPEN_EXPORTS = 32
EXPORT_EXPIRY_SECONDS = 30
# Of stored records. A page is copied about ten times on its way, so it should stay in the cache.
EXPORT_PAGE_BYTES = 2**19
# A record stores a metric's name once, and its JSON repeats it for each test.
MAX_RENDERED_PAGE_BYTES = 2**21


@dataclass
class _Export:
    selection: Selection
    pages: Iterator[ExportPage]
    copies: ExitStack  # of the streams of other groups

    def __post_init__(self) -> None:
        # It is rendered while the previous page is sent.
        self.next_page = asyncio.create_task(asyncio.to_thread(next, self.pages, None))

    def close(self) -> None:
        """Remove the copies once no thread reads them."""

        def close_copies(task: asyncio.Task[ExportPage | None]) -> None:
            self.copies.close()
            if not task.cancelled():
                task.exception()  # marks it as retrieved

        self.next_page.add_done_callback(close_copies)


class ArchiveBuilder:
    """Builds and verifies archive files, and renders exports, in the archiver process.

    It holds only soft state. A file that it writes is temporary until the replica has compared its
    digest and installed it, and the client of a dropped export opens another.
    """

    def __init__(
        self, storage: LocalStorage, reader: StreamReader, min_free_bytes: int = 0
    ) -> None:
        self._min_free_bytes = min_free_bytes  # that a build leaves on its disk
        self._storage = storage
        self._reader = reader
        # With their expiry timers, by the request that each waits for.
        self._exports: dict[ReadExport, tuple[_Export, asyncio.TimerHandle]] = {}

    async def build_archive(self, request: BuildArchive) -> str:
        disk = LocalDisk(str(Path(request.path).parent))

        def require_space(size: int) -> None:
            if (free_bytes := disk.get_free_bytes()) - size < self._min_free_bytes:
                raise StorageFullError(
                    f"cannot add {size} bytes to {request.path}: the disk has {free_bytes} bytes "
                    f"free and reserves {self._min_free_bytes}"
                )

        def write_file(files: StreamFiles) -> str:
            with convert_no_space_errors(request.path):
                info = write_archive(
                    request.path, files.iterate_batch_buffers(), request.description, require_space
                )
            return info.record_set_digest

        selection = request.selection
        with _hold_caller_file(request.path):
            return await self._storage.read_stream(selection, selection.batches, write_file)

    async def verify_archive(self, request: VerifyArchive) -> str:
        """Checksums suffice: the archive's builder has checked that it decodes."""
        try:
            info = await asyncio.to_thread(archive.verify_checksums, request.path)
        except OSError as error:
            error_type = UnavailableError if error.errno in TRANSIENT_ERRNOS else CorruptDataError
            raise error_type(f"cannot read {request.path}: {error}") from None
        return info.record_set_digest

    async def count_export(self, request: CountExport) -> tuple[int, str]:
        """Read only record IDs, because an export must work if its run's index does not fit."""
        part_ids = [
            await self._reader.list_stored_ids(ListStoredIds(part))
            for selection in request.selections
            for part in selection.parts
        ]
        record_ids = await asyncio.to_thread(unite_ids, part_ids)
        return len(record_ids) // RECORD_ID_SIZE, hash_sorted_ids(record_ids)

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
        with closing(export):
            try:
                page = await asyncio.shield(export.next_page)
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
        self._take_export(request).close()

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
    records: list[Buffer] = []
    record_ids, size = bytearray(), 0
    for record_id, stored in _iterate_distinct_records(parts):
        if record_id not in excluded:
            records.append(stored)
            record_ids += record_id
            size += len(stored)
        if size >= EXPORT_PAGE_BYTES:
            yield from _render_pages(b"".join(records), bytes(record_ids))
            records, record_ids, size = [], bytearray(), 0
    if records:
        yield from _render_pages(b"".join(records), bytes(record_ids))


def _render_pages(buffer: bytes, record_ids: bytes) -> Iterator[ExportPage]:
    for lines in iterate_ndjson(buffer):
        *starts, last_start = range(0, len(lines), MAX_RENDERED_PAGE_BYTES)
        for start in starts:
            yield ExportPage(lines[start : start + MAX_RENDERED_PAGE_BYTES], b"")
        ids_size = lines.count(b"\n") * RECORD_ID_SIZE
        yield ExportPage(lines[last_start:], record_ids[:ids_size])
        record_ids = record_ids[ids_size:]


def _iterate_records(parts: list[StreamFiles]) -> Iterator[tuple[bytes, memoryview]]:
    for buffer in iterate_all_buffers(parts):
        for stored in iterate_record_views(buffer):
            yield bytes(stored[:RECORD_ID_SIZE]), stored


def _iterate_distinct_records(parts: list[StreamFiles]) -> Iterator[tuple[bytes, Buffer]]:
    """Yield each ID and record at its last copy, with the smallest metadata of all its copies."""
    copy_counts: Counter[bytes] = Counter()
    if len(parts) > 1 or parts[0].archive_path is None:
        copy_counts.update(record_id for record_id, _ in _iterate_records(parts))
    best_ranks: dict[bytes, tuple[int, bytes]] = {}
    for record_id, stored in _iterate_records(parts):
        copy_count = copy_counts.pop(record_id, 1)
        if copy_count == 1 and record_id not in best_ranks:
            yield record_id, stored
            continue
        rank = rank_metadata(get_metadata(stored))
        rank = min(rank, best_ranks.pop(record_id, rank))
        if copy_count > 1:
            copy_counts[record_id], best_ranks[record_id] = copy_count - 1, rank
        else:
            sections = split_sections(bytes(stored))
            yield record_id, join_sections(*sections._replace(metadata=rank[1]))

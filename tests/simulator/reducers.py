"""Small records, and a reducer that reads them from its node's disk without pooling them.

Callers reach it through production's `ReducerClient`, with its failover, pings and hedging.
"""

import asyncio
import hashlib
import io
import struct
from collections.abc import Collection, Iterable

import msgspec

from forkline.errors import CorruptDataError, UnavailableError
from forkline.records.formats.archive_format import HEADER, find_description, write_frame
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.reduce import reducer_messages
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partitions.root_placement import RootAssigner, RootLocator
from forkline.reduce.streams.local_storage import LocalStorage, StreamFiles
from forkline.replication.reducers import Progress, RecordCounts, Selection
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Handlers
from forkline.storage.disk import Disk
from forkline.storage.os_errors import convert_no_space_errors
from forkline.storage.positions import EXTENT
from forkline.storage.segment import compute_checksum
from tests.simulator.disk import File, FileSystem

RECORD = struct.Struct(f"<{RECORD_ID_SIZE}sQ")  # record ID, worker number
ARCHIVE_CHECKSUM_SIZE = 8
ARCHIVE_DIGEST_SIZE = 32


class Document(msgspec.Struct):
    """Stands for a result or an explanation."""

    state: str
    record_count: int
    worker_count: int
    record_set_digest: str
    records: list[bytes]  # what the statistics would cover
    lost_disks: list[str]
    record_ids: list[str] | None = None


def create_record(run_id: str, worker_number: int, attempt: int = 0) -> bytes:
    record_id = hashlib.sha256(f"{run_id} {worker_number} {attempt}".encode()).digest()
    return RECORD.pack(record_id, worker_number)


def split_records(buffer: bytes, size: int = RECORD.size) -> list[bytes]:
    return [buffer[offset : offset + size] for offset in range(0, len(buffer), size)]


def list_record_ids(records: Iterable[bytes]) -> list[bytes]:
    return sorted(record[:RECORD_ID_SIZE] for record in records)


def count_records(records: Collection[bytes]) -> RecordCounts:
    digest = hashlib.sha256(b"".join(list_record_ids(records))).hexdigest()
    return RecordCounts(len(records), len({record[RECORD_ID_SIZE:] for record in records}), digest)


def encode_archive(buffer: bytes, description: bytes = b"") -> bytes:
    """Only the header, the description and the final digest have the real format."""
    digest = count_records(split_records(buffer)).record_set_digest
    return _add_checksum(_encode_head(description) + buffer) + bytes.fromhex(digest)


def _encode_head(description: bytes) -> bytes:
    file = io.BytesIO()
    file.write(HEADER)
    write_frame(file, description)
    return file.getvalue()


def _add_checksum(content: bytes) -> bytes:
    return content + compute_checksum(content).to_bytes(ARCHIVE_CHECKSUM_SIZE, "little")


def decode_archive(content: bytes) -> list[bytes]:
    buffer = content[: -ARCHIVE_CHECKSUM_SIZE - ARCHIVE_DIGEST_SIZE]
    if _add_checksum(buffer) != content[:-ARCHIVE_DIGEST_SIZE]:
        raise CorruptDataError("the archive fails its checksum")
    records = split_records(buffer[len(_encode_head(find_description(buffer))) :])
    if count_records(records).record_set_digest != content[-ARCHIVE_DIGEST_SIZE:].hex():
        raise CorruptDataError("the archive's digest is not that of its records")
    return records


class SimulatedReducer:
    """The handlers of a node's reducer and archiver, on production's `LocalStorage`.

    It has no cache, so every answer comes from its own machine's disk.
    """

    def __init__(self, context: NodeContext, disk: Disk, file_system: FileSystem) -> None:
        self._rng = context.rng
        self._name = context.settings.name
        self._dispatcher = Dispatcher(context)
        self._assigner = RootAssigner(context, self._dispatcher, RootLocator(self._dispatcher))
        self._disk = disk
        self._file_system = file_system
        self._storage = LocalStorage(context, self._read_archive_digest)
        self._exports: dict[
            reducer_messages.ReadExport, list[bytes]
        ] = {}  # the records that remain

    def get_handlers(self) -> Handlers:
        return {
            Ping: self._storage.answer_ping,
            reducer_messages.CountSelection: self.count_selection,
            reducer_messages.CountParts: self.count_parts,
            reducer_messages.ReadStreamPart: self.read_part,
            reducer_messages.PrepareSeal: self._storage.answer_ping,
            reducer_messages.AssignRoots: self._assigner.assign_roots,
            reducer_messages.CountReportedWorkers: self.count_reported_workers,
            reducer_messages.CountProgress: self.count_progress,
            reducer_messages.ComputeDocument: self.compute_document,
            reducer_messages.ListRecordIds: self.list_record_ids,
            reducer_messages.FindMissing: self.find_missing,
            reducer_messages.BuildArchive: self.build_archive,
            reducer_messages.VerifyArchive: self.verify_archive,
            reducer_messages.OpenExport: self.open_export,
            reducer_messages.ReadExport: self.read_export,
        }

    async def count_selection(self, request: reducer_messages.CountSelection) -> RecordCounts:
        return count_records(await self._read_records(request.selection))

    async def count_reported_workers(self, request: reducer_messages.CountReportedWorkers) -> int:
        return count_records(await self._read_records(request.selection)).worker_count

    async def count_parts(self, request: reducer_messages.CountParts) -> list[RecordCounts]:
        return [count_records(await self._read_records(part)) for part in request.selection.parts]

    async def read_part(self, request: reducer_messages.ReadStreamPart) -> list[bytes]:
        part = request.selection
        return await self._storage.read_stream(part, part.batches, self._read_files)

    async def count_progress(self, request: reducer_messages.CountProgress) -> list[Progress]:
        counts = [count_records(await self._read_records(item)) for item in request.selections]
        return [Progress(item.record_count, item.worker_count) for item in counts]

    async def compute_document(
        self, request: reducer_messages.ComputeDocument
    ) -> tuple[bytes, Selection]:
        records = await self._read_records(request.selection)
        counts = msgspec.structs.asdict(count_records(records))
        lost_disks = request.selection.lost_disks
        document = {"state": request.state, **counts, "records": records, "lost_disks": lost_disks}
        return msgspec.json.encode(document), request.selection

    async def list_record_ids(self, request: reducer_messages.ListRecordIds) -> bytes:
        return b"".join(list_record_ids(await self._read_records(request.selection)))

    async def find_missing(self, request: reducer_messages.FindMissing) -> list[bytes]:
        present_ids = set(list_record_ids(await self._read_records(request.selection)))
        return [record_id for record_id in request.record_ids if record_id not in present_ids]

    async def build_archive(self, request: reducer_messages.BuildArchive) -> str:
        records = await self._read_records(request.selection)
        content = encode_archive(b"".join(records), request.description)
        path = request.path.partition("/")[2]

        def write_archive() -> None:
            self._disk.get_size(path)  # fails if the caller has abandoned the build
            self._disk.write(path, 0, [content])

        try:
            with convert_no_space_errors(path):
                await self._disk.run(write_archive)
        except OSError as error:
            raise UnavailableError(f"the archiver cannot write {path}: {error}") from error
        return await self.verify_archive(reducer_messages.VerifyArchive(request.path))

    async def verify_archive(self, request: reducer_messages.VerifyArchive) -> str:
        return await asyncio.to_thread(self._read_archive_digest, request.path)

    async def open_export(self, request: reducer_messages.OpenExport) -> bytes:
        exported_ids = set(split_records(request.exported_ids, RECORD_ID_SIZE))
        records = await self._read_records(request.selection)
        self._rng.shuffle(records)  # each replica stores the records in an order of its own
        export_id = self._rng.randbytes(16)
        records = [record for record in records if record[:RECORD_ID_SIZE] not in exported_ids]
        self._exports[reducer_messages.ReadExport(export_id, 0)] = records
        return export_id

    async def read_export(
        self, request: reducer_messages.ReadExport
    ) -> reducer_messages.ExportPage | None:
        if request not in self._exports:
            raise UnavailableError("the export has expired")
        records = self._exports.pop(request)
        if not records:
            return None
        page_size = self._rng.randint(1, len(records))
        next_request = reducer_messages.ReadExport(request.export_id, request.page_index + 1)
        page, self._exports[next_request] = records[:page_size], records[page_size:]
        return reducer_messages.ExportPage(b"".join(page), b"".join(list_record_ids(page)))

    async def _read_records(self, selection: Selection) -> list[bytes]:
        records: set[bytes] = set()
        for part in selection.parts:
            request = reducer_messages.ReadStreamPart(part, 0)
            if self._name in part.stream.replicas:
                records.update(await self.read_part(request))
            else:
                call = self._dispatcher.call_reducer(part.stream, 0, request, list[bytes])
                records.update(await call)
        return sorted(records)

    def _read_archive_digest(self, path: str) -> str:
        return count_records(decode_archive(self._read_file(path))).record_set_digest

    def _read_files(self, files: StreamFiles) -> list[bytes]:
        if files.archive_path is not None:
            return decode_archive(self._read_file(files.archive_path))
        records: set[bytes] = set()
        for number, offset, size, _, checksum in EXTENT.iter_unpack(files.extent_table):
            data = self._read_file(files.segment_paths[number])[offset : offset + size]
            if compute_checksum(data) != checksum:
                raise CorruptDataError("a batch fails its checksum")
            records.update(split_records(data))
        return sorted(records)

    def _read_file(self, absolute_path: str) -> bytes:
        file = self._file_system.files.get(absolute_path.partition("/")[2], File())
        return file.get_readable_content()

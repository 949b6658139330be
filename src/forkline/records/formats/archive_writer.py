"""Writes an archive from batches, most of which it never expands. See `archive`."""

import os
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import zstandard

from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer, rank_metadata
from forkline.records.formats import archive, archive_format
from forkline.records.formats.archive_format import ORDINAL, ArchiveInfo
from forkline.records.formats.batch import pack_coded_batch, split_batches, unpack_batches
from forkline.records.formats.batch_outline import BatchOutline, outline_batches
from forkline.records.formats.span_dictionary import SpanEncoder, SpanMemory
from forkline.records.kernels.record_ids import list_records
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.set_digest import hash_sorted_ids

# Of decoded records. A smaller batch repeats too many dictionary entries for each record, so
# several are coded again as one, and a larger one than CHUNK_SIZE as several.
MIN_KEPT_BATCH_SIZE = 2**15
RECODED_BATCH_SIZE = 2**20
CHUNK_SIZE = 4 * 2**20
SYNC_SIZE = 2**20  # a commit of the log can wait behind all that one fsync writes
_COMPRESSION_LEVEL = 1
# Kept for the next archive, because new pages cost a fifth of its time. At most 92 MiB.
_unused_memories: deque[SpanMemory] = deque(maxlen=1)


class _CopyTable:
    """The ID and metadata of every written copy. Metadata waits in a file, to bound the memory."""

    def __init__(self, metadata_file: BinaryIO) -> None:
        self._metadata_file = metadata_file
        self._record_ids = bytearray()
        self._metadata_sizes = [np.zeros(1, np.int64)]

    def add_copies(self, batches: bytes, outline: BatchOutline) -> None:
        self._record_ids += outline.record_ids
        spans, view = outline.metadata_spans, memoryview(batches)
        self._metadata_sizes.append(spans[:, 1].copy())
        self._metadata_file.write(
            b"".join(
                [view[start : start + size] for start, size in spans[spans[:, 1] > 0].tolist()]
            )
        )

    def select_copies(self) -> tuple[bytes, Any]:
        """Return the sorted record IDs, and the ordinals of all copies but the first smallest."""
        record_ids = np.frombuffer(self._record_ids, f"S{RECORD_ID_SIZE}")
        ordinals = np.argsort(record_ids, kind="stable")
        record_ids = record_ids[ordinals]
        is_first = np.ones(len(ordinals), np.bool_)
        is_first[1:] = record_ids[1:] != record_ids[:-1]
        starts = np.flatnonzero(np.append(is_first, True))
        chosen, offsets = ordinals[is_first], np.cumsum(np.concatenate(self._metadata_sizes))
        self._metadata_file.flush()

        def read_rank(ordinal: int) -> tuple[int, bytes]:
            start, end = offsets[ordinal : ordinal + 2].tolist()
            return rank_metadata(os.pread(self._metadata_file.fileno(), end - start, start))

        has_metadata = offsets[chosen + 1] > offsets[chosen]
        for index in np.flatnonzero(has_metadata & (np.diff(starts) > 1)).tolist():
            chosen[index] = min(ordinals[starts[index] : starts[index + 1]].tolist(), key=read_rank)
        is_superseded = np.ones(len(ordinals), np.bool_)
        is_superseded[chosen] = False
        return record_ids[is_first].tobytes(), np.flatnonzero(is_superseded)


def _code_records(buffer: Buffer) -> Iterator[tuple[Buffer, int]]:
    """Yield coded batches of a record buffer, each with its decoded size."""
    ends = np.cumsum([0, *(size for _, size, _ in list_records(buffer))])
    cuts = np.searchsorted(ends, np.arange(0, len(buffer), CHUNK_SIZE))
    for start, end in pairwise(sorted({*ends[cuts].tolist(), len(buffer)})):
        records = bytes(buffer[start:end])
        batch = pack_coded_batch([records])
        if unpack_batches(batch).tobytes() != records:
            raise CorruptDataError("a batch does not decode to the records that were coded")
        yield batch, len(records)


def _iterate_coded_batches(batch_buffers: Iterable[Buffer]) -> Iterator[tuple[Buffer, int]]:
    """Yield batches of a suitable size and coding, each with its decoded size."""
    pending, pending_size = [], 0
    for buffer in batch_buffers:
        for batch, decoded_size in split_batches(buffer):
            if MIN_KEPT_BATCH_SIZE <= decoded_size <= CHUNK_SIZE:
                yield batch, decoded_size
                continue
            pending.append(batch)
            pending_size += decoded_size or len(batch)
            if pending_size >= RECODED_BATCH_SIZE:
                yield from _code_records(unpack_batches(b"".join(pending)))
                pending, pending_size = [], 0
    yield from _code_records(unpack_batches(b"".join(pending)))


def _iterate_chunks(batch_buffers: Iterable[Buffer]) -> Iterator[bytes]:
    batches, size = [], 0
    for batch, decoded_size in _iterate_coded_batches(batch_buffers):
        batches.append(batch)
        size += decoded_size
        if size >= CHUNK_SIZE:
            yield b"".join(batches)
            batches, size = [], 0
    if batches:
        yield b"".join(batches)


def write_archive(
    path: str | Path,
    batch_buffers: Iterable[Buffer],
    description: bytes = b"",
    require_space: Callable[[int], None] = lambda _: None,
) -> ArchiveInfo:
    """Write the distinct records of concatenations of batches to `path`, and fsync the file.

    It then checks that the file decodes to the batches that were written. The caller passes a
    temporary path, renames the file and fsyncs the directory. `description` is stored with a
    checksum and is not interpreted. `require_space` gets the size of each large write
    before it, and may raise to end the build.
    """
    try:
        memory = _unused_memories.pop()
    except IndexError:
        memory = SpanMemory()
    encoder, compressor = SpanEncoder(memory), zstandard.ZstdCompressor(level=_COMPRESSION_LEVEL)
    with open(path, "wb") as file, tempfile.TemporaryFile(dir=Path(path).parent) as metadata_file:
        copies = _CopyTable(metadata_file)
        file.write(archive_format.HEADER)
        archive_format.write_frame(file, description)
        synced_size = 0
        for batches in _iterate_chunks(batch_buffers):
            outline = outline_batches(batches)
            require_space(len(batches))
            copies.add_copies(batches, outline)
            chunk = encoder.encode(batches, outline.entry_spans)
            frame = compressor.compress(chunk)
            require_space(len(frame))
            archive_format.write_frame(file, frame)
            file.flush()  # so that the next check of the space counts it
            if file.tell() - synced_size >= SYNC_SIZE:
                os.fdatasync(file.fileno())
                synced_size = file.tell()
        record_ids, superseded = copies.select_copies()
        digest = bytes.fromhex(hash_sorted_ids(record_ids))
        record_count = len(record_ids) // RECORD_ID_SIZE
        ordinals = superseded.astype(ORDINAL).tobytes()
        require_space(len(record_ids) + len(ordinals))
        archive_format.write_trailer(file, record_ids, ordinals, record_count, digest)
        file.flush()
        os.fsync(file.fileno())
    info = archive.verify_batches(path, memory)
    _unused_memories.append(memory)
    return info

"""A sealed run as one file of distinct records. `archive_format` describes the container.

A chunk is a zstd-compressed dictionary-coded block. Chunks hold records in arrival order, so that
writing needs one pass. If a later copy of a record has smaller metadata, it is written too, and the
ordinal of the earlier copy is listed as superseded; readers skip it.

Every reader raises `CorruptDataError` for a damaged file.
"""

import os
import tempfile
from array import array
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np
import zstandard

from forkline.errors import CorruptDataError
from forkline.records import archive_format, limits
from forkline.records.archive_format import ArchiveInfo, FrameReader
from forkline.records.block_decoder import BlockDecoder
from forkline.records.block_encoder import BlockEncoder
from forkline.records.encoding import Buffer, get_metadata, iterate_record_views, rank_metadata
from forkline.records.layout import RECORD_ID_SIZE
from forkline.records.record_ids import find_incorrect_id, list_records
from forkline.records.set_digest import hash_sorted_ids

__all__ = [
    "ArchiveInfo",
    "iterate_archive",
    "read_archive_info",
    "read_description",
    "read_record_ids",
    "verify_archive",
    "verify_checksums",
    "write_archive",
]

CHUNK_SIZE = 4 * 2**20
# Part of the format. A reader needs up to 45 MiB for the entries, and the texts.
DICTIONARY_CAPACITY, TEXT_CAPACITY = 2**20, 64 * 2**20
_MAX_BLOCK_SIZE = 2 * (CHUNK_SIZE + limits.MAX_RECORD_SIZE)
_COMPRESSION_LEVEL = 1
_ORDINAL = np.dtype("<u8")


class _CopyFilter:
    """Selects the copies to write. Their metadata waits in a file, so memory stays bounded."""

    def __init__(self, metadata_file: BinaryIO) -> None:
        self.ordinals_by_id: dict[bytes, int] = {}
        self.superseded_ordinals: list[int] = []
        self._metadata_file = metadata_file
        self._metadata_offsets = array("Q", [0])

    def iterate_accepted(self, buffer: Buffer) -> Iterator[memoryview]:
        """Yield runs of the new records and smaller copies in `buffer`."""
        view, start, end = memoryview(buffer), 0, 0
        for record_id, size, metadata_size in list_records(buffer):
            offset, end = end, end + size
            metadata = get_metadata(view[offset:end]) if metadata_size else b""
            if not self._accept(record_id, metadata):
                yield view[start:offset]
                start = end
            elif end - start >= CHUNK_SIZE // 4:
                yield view[start:end]
                start = end
        yield view[start:]

    def _accept(self, record_id: bytes, metadata: bytes) -> bool:
        previous_ordinal = self.ordinals_by_id.get(record_id)
        if previous_ordinal is not None:
            if rank_metadata(metadata) >= rank_metadata(self._read_metadata(previous_ordinal)):
                return False
            self.superseded_ordinals.append(previous_ordinal)
        offsets = self._metadata_offsets
        self.ordinals_by_id[record_id] = len(offsets) - 1
        offsets.append(offsets[-1] + (self._metadata_file.write(metadata) if metadata else 0))
        return True

    def _read_metadata(self, ordinal: int) -> bytes:
        start, end = self._metadata_offsets[ordinal : ordinal + 2]
        self._metadata_file.flush()
        return os.pread(self._metadata_file.fileno(), end - start, start)


def _iterate_chunks(record_buffers: Iterable[Buffer], copies: _CopyFilter) -> Iterator[memoryview]:
    """Yield the accepted records in chunks, each valid until the next is requested."""
    chunk = np.empty(2 * CHUNK_SIZE + limits.MAX_RECORD_SIZE, np.uint8).data
    size = 0
    for buffer in record_buffers:
        for records in copies.iterate_accepted(buffer):
            chunk[size : size + len(records)] = records
            size += len(records)
            if size >= CHUNK_SIZE:
                yield chunk[:size]
                size = 0
    if size:
        yield chunk[:size]


def _join_sorted(record_ids: bytes | bytearray) -> bytes:
    return np.sort(np.frombuffer(record_ids, f"S{RECORD_ID_SIZE}")).tobytes()


def write_archive(
    path: str | Path, record_buffers: Iterable[Buffer], description: bytes = b""
) -> ArchiveInfo:
    """Write the distinct records of `record_buffers` to `path` and fsync the file.

    The caller passes a temporary path, renames the file and fsyncs the directory.
    `description` is stored with a checksum and is not interpreted.
    """
    encoder = BlockEncoder(DICTIONARY_CAPACITY, TEXT_CAPACITY)
    compressor = zstandard.ZstdCompressor(level=_COMPRESSION_LEVEL)
    with open(path, "wb") as file, tempfile.TemporaryFile(dir=Path(path).parent) as metadata_file:
        copies = _CopyFilter(metadata_file)
        file.write(archive_format.HEADER)
        archive_format.write_frame(file, description)
        for chunk in _iterate_chunks(record_buffers, copies):
            archive_format.write_frame(file, compressor.compress(encoder.encode(chunk)))
        record_count = len(copies.ordinals_by_id)
        id_array = np.fromiter(copies.ordinals_by_id, f"S{RECORD_ID_SIZE}", record_count)
        record_ids = _join_sorted(id_array.tobytes())
        digest = hash_sorted_ids(record_ids)
        superseded = np.array(sorted(copies.superseded_ordinals), _ORDINAL).tobytes()
        archive_format.write_trailer(
            file, record_ids, superseded, record_count, bytes.fromhex(digest)
        )
        file.flush()
        os.fsync(file.fileno())
        return ArchiveInfo(record_count, digest, file.tell())


def read_archive_info(path: str | Path) -> ArchiveInfo:
    """Return what the footer states, without reading the rest."""
    with open(path, "rb") as file:
        return FrameReader(file).info


def read_description(path: str | Path) -> bytes:
    """Return the `description` of `write_archive`, without reading the records."""
    with open(path, "rb") as file:
        return FrameReader(file).read_description()


def _read_record_ids(reader: FrameReader) -> bytes:
    record_ids = reader.read_record_ids()
    if (
        len(record_ids) != reader.info.record_count * RECORD_ID_SIZE
        or hash_sorted_ids(record_ids) != reader.info.record_set_digest
    ):
        raise reader.build_error("the record IDs do not match the footer")
    return record_ids


def read_record_ids(path: str | Path) -> bytes:
    """Return the sorted record IDs, concatenated, without decoding any record."""
    with open(path, "rb") as file:
        return _read_record_ids(FrameReader(file))


def _decompress_block(chunk: bytes) -> bytes:
    if not 0 < zstandard.frame_content_size(chunk) <= _MAX_BLOCK_SIZE:
        raise CorruptDataError("a chunk has an invalid content size")
    return zstandard.ZstdDecompressor().decompress(chunk)


def _iterate_buffers(reader: FrameReader) -> Iterator[memoryview]:
    encoded_ordinals = reader.read_superseded()
    if len(encoded_ordinals) % _ORDINAL.itemsize:
        raise reader.build_error("the list of superseded ordinals is truncated")
    superseded = set(np.frombuffer(encoded_ordinals, _ORDINAL).tolist())
    decoder = BlockDecoder(DICTIONARY_CAPACITY, TEXT_CAPACITY, reader.version)
    first_ordinal = 0
    for chunk in reader.iterate_chunks():
        try:
            buffer = decoder.decode(_decompress_block(chunk))
        except (CorruptDataError, zstandard.ZstdError) as error:
            raise reader.build_error(str(error)) from None
        if superseded:
            records = dict(enumerate(iterate_record_views(buffer), first_ordinal))
            first_ordinal += len(records)
            kept = [stored for ordinal, stored in records.items() if ordinal not in superseded]
            buffer = memoryview(bytearray().join(kept))
        yield buffer


def iterate_archive(path: str | Path) -> Iterator[memoryview]:
    """Yield the records in record buffers of about `CHUNK_SIZE` bytes, in arrival order."""
    with open(path, "rb") as file:
        yield from _iterate_buffers(FrameReader(file))


def verify_checksums(path: str | Path) -> ArchiveInfo:
    """Check every byte of the file against its checksum, without decoding any record."""
    with open(path, "rb") as file:
        reader = FrameReader(file)
        for _ in reader.iterate_chunks():
            pass
        _read_record_ids(reader)
        reader.read_superseded()
        return reader.info


def verify_archive(path: str | Path) -> ArchiveInfo:
    """Decode and hash every record, and check that they are the set that the footer states."""
    record_ids = bytearray()
    with open(path, "rb") as file:
        reader = FrameReader(file)
        for buffer in _iterate_buffers(reader):
            records = list_records(buffer)
            if record_id := find_incorrect_id(buffer, records):
                raise reader.build_error(f"record {record_id.hex()} has another record ID")
            record_ids += b"".join(record[0] for record in records)
        if _join_sorted(record_ids) != _read_record_ids(reader):
            raise reader.build_error("the records do not match the list of record IDs")
        return reader.info

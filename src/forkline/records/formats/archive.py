"""Reads a sealed run from one file of distinct records. `archive_format` describes the container.

A chunk is a concatenation of dictionary-coded batches, coded by `span_dictionary` so that each key
and name is stored once, and compressed with zstd. In versions 1 and 2 it is one compressed block,
and all blocks share a dictionary. Of the copies of a record, all but one with the smallest metadata
are listed as superseded, and readers skip them.

Every reader raises `CorruptDataError` for a damaged file.
"""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import zstandard

from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.formats.archive_format import ORDINAL, ArchiveInfo, FrameReader
from forkline.records.formats.batch import pack_raw_batch, unpack_batches
from forkline.records.formats.block_decoder import BlockDecoder
from forkline.records.formats.span_dictionary import MAX_SPAN_BYTES, SpanDecoder, SpanMemory
from forkline.records.kernels.record_ids import find_incorrect_id, list_records
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.set_digest import hash_sorted_ids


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


def _decode_chunks(
    reader: FrameReader, decode: Callable[[bytes], memoryview]
) -> Iterator[memoryview]:
    decompressor = zstandard.ZstdDecompressor()
    for chunk in reader.iterate_chunks():
        try:
            if not 0 < zstandard.frame_content_size(chunk) <= MAX_SPAN_BYTES:
                raise CorruptDataError("a chunk has an invalid content size")
            decoded = decode(decompressor.decompress(chunk))
        except (CorruptDataError, zstandard.ZstdError) as error:
            raise reader.build_error(str(error)) from None
        yield decoded


def _create_record_decoder(version: int) -> Callable[[bytes], memoryview]:
    if version < 3:
        return BlockDecoder(version).decode
    decoder = SpanDecoder()
    return lambda chunk: unpack_batches(decoder.decode(chunk))


def _remove_records(buffer: memoryview, offsets: Any, rows: Any) -> memoryview:
    """Move the other records forward within `buffer`. `offsets` has each start and the end."""
    starts, ends = [0, *offsets[rows + 1].tolist()], [*offsets[rows].tolist(), len(buffer)]
    size = ends[0]
    for start, end in zip(starts[1:], ends[1:], strict=True):
        buffer[size : size + end - start] = buffer[start:end]
        size += end - start
    return buffer[:size]


def _iterate_buffers(reader: FrameReader) -> Iterator[memoryview]:
    encoded_ordinals = reader.read_superseded()
    if len(encoded_ordinals) % ORDINAL.itemsize:
        raise reader.build_error("the list of superseded ordinals is truncated")
    # Counted from the first record of the current buffer.
    superseded = np.unique(np.frombuffer(encoded_ordinals, ORDINAL))
    for buffer in _decode_chunks(reader, _create_record_decoder(reader.version)):
        if len(superseded):
            offsets = np.cumsum([0, *(size for _, size, _ in list_records(buffer))])
            record_count = np.uint64(len(offsets) - 1)
            rows = superseded[superseded < record_count].astype(np.int64)
            superseded = superseded[len(rows) :] - record_count
            buffer = _remove_records(buffer, offsets, rows)
        yield buffer


def iterate_archive(path: str | Path) -> Iterator[memoryview]:
    """Yield the records in record buffers of some megabytes, roughly in arrival order."""
    with open(path, "rb") as file:
        yield from _iterate_buffers(FrameReader(file))


def iterate_archive_batches(path: str | Path) -> Iterator[Buffer]:
    """Yield concatenations of batches that hold the records. A record can have several copies."""
    with open(path, "rb") as file:
        reader = FrameReader(file)
        if reader.version < 3:
            yield from (pack_raw_batch([bytes(buffer)]) for buffer in _iterate_buffers(reader))
        else:
            yield from _decode_chunks(reader, SpanDecoder().decode)


def verify_checksums(path: str | Path) -> ArchiveInfo:
    """Check every byte of the file against its checksum, without decoding any record."""
    with open(path, "rb") as file:
        reader = FrameReader(file)
        for _ in reader.iterate_chunks():
            pass
        _read_record_ids(reader)
        reader.read_superseded()
        return reader.info


def verify_batches(path: str | Path, memory: SpanMemory) -> ArchiveInfo:
    """Check that an archive of the current version decodes to the batches that were written."""
    with open(path, "rb") as file:
        reader = FrameReader(file)
        for _ in _decode_chunks(reader, SpanDecoder(memory).decode):
            pass
        _read_record_ids(reader)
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
        sorted_ids = np.sort(np.frombuffer(record_ids, f"S{RECORD_ID_SIZE}"))
        if sorted_ids.tobytes() != _read_record_ids(reader):
            raise reader.build_error("the records do not match the list of record IDs")
        return reader.info

"""Stored records and record buffers. `record_layout` describes the bytes."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any, TypeAlias

from forkline.errors import CorruptDataError
from forkline.records import canonical
from forkline.records.record import Record
from forkline.records.record_layout import ALIGNMENT, ENVELOPE, KEYS_OFFSET, RECORD_ID_SIZE

Buffer: TypeAlias = bytes | bytearray | memoryview


def encode_record(record: Record | Mapping[str, Any]) -> bytes:
    """Return the stored form of `record`. Its first 32 bytes are the record ID.

    Raises:
        InvalidRecordError: `record` is a mapping with an invalid field.
    """
    return record.to_stored() if isinstance(record, Record) else canonical.encode_fields(record)


def decode_record(stored: Buffer) -> Record:
    """Return the record of a stored record that Forkline produced."""
    return Record.from_stored(bytes(stored))


def iterate_record_views(buffer: Buffer) -> Iterator[memoryview]:
    """Yield a view of each stored record of a record buffer.

    Raises:
        CorruptDataError: A record's size is inconsistent with the buffer.
    """
    view = memoryview(buffer)
    offset = 0
    while offset < len(view):
        remaining_size = len(view) - offset
        size = ENVELOPE.unpack_from(view, offset)[1] if remaining_size >= KEYS_OFFSET else 0
        if not KEYS_OFFSET <= size <= remaining_size or size % ALIGNMENT:
            raise CorruptDataError(f"record at offset {offset} has invalid stored_size {size}")
        yield view[offset : offset + size]
        offset += size


def split_records(buffer: Buffer) -> Iterator[bytes]:
    """Yield a copy of each stored record of a record buffer."""
    return map(bytes, iterate_record_views(buffer))


def get_metadata(stored: bytes | memoryview) -> bytes:
    """Return the metadata section of a stored record."""
    metadata_size = ENVELOPE.unpack_from(stored)[2]
    if not metadata_size:
        return b""
    start = canonical.get_canonical_end(stored)
    return bytes(stored[start : start + metadata_size])


def rank_metadata(metadata: bytes) -> tuple[int, bytes]:
    """Return the sort key of a copy's metadata: the shortest first, then by byte value."""
    return len(metadata), metadata


def deduplicate_records(records: Iterable[bytes]) -> list[bytes]:
    """Return the copy of each record with the smallest metadata, in record ID order."""
    records_by_id: dict[bytes, bytes] = {}
    for stored in records:
        record_id = stored[:RECORD_ID_SIZE]
        previous = records_by_id.setdefault(record_id, stored)
        if previous != stored:
            records_by_id[record_id] = min(
                previous, stored, key=lambda copy: rank_metadata(get_metadata(copy))
            )
    return [records_by_id[record_id] for record_id in sorted(records_by_id)]

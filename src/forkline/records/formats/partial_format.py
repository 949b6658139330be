"""The bytes of a `Partial`: a header, then distinct stored records in record ID order."""

import struct
from collections.abc import Iterator, Sequence

from forkline.errors import CorruptDataError, InvalidRecordError
from forkline.records.encoding import Buffer, split_records

PARTIAL_MEDIA_TYPE = "application/vnd.forkline.partial"
PARTIAL_MAGIC = b"\x89FLP"  # No UTF-8 text starts with 0x89.
PARTIAL_VERSION = 1
_HEADER = struct.Struct("<4sIQ")  # magic, version, record count


def encode_partial(records: Sequence[bytes]) -> bytes:
    """Return the bytes of a Partial. `records` is the output of `deduplicate_records`."""
    return b"".join((_HEADER.pack(PARTIAL_MAGIC, PARTIAL_VERSION, len(records)), *records))


def split_partial(data: Buffer) -> Iterator[bytes]:
    """Yield the stored records of a Partial. `ingest.decode_partial` also verifies them.

    Raises:
        InvalidRecordError: The header, a record's size or the number of records is invalid.
    """
    if len(data) < _HEADER.size or data[: len(PARTIAL_MAGIC)] != PARTIAL_MAGIC:
        raise InvalidRecordError(f"not an encoded Partial: it starts with {bytes(data[:8])!r}")
    _, version, expected_count = _HEADER.unpack_from(data)
    if version != PARTIAL_VERSION:
        raise InvalidRecordError(f"Partial has version {version}, expected {PARTIAL_VERSION}")
    record_count = 0
    try:
        for stored in split_records(memoryview(data)[_HEADER.size :]):
            yield stored
            record_count += 1
    except CorruptDataError as error:
        raise InvalidRecordError(f"malformed Partial: {error}") from None
    if record_count != expected_count:
        raise InvalidRecordError(f"Partial has {record_count} records, expected {expected_count}")

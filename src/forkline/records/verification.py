"""Verification of stored records from an untrusted source.

A stored record is valid if its JSON form converts back to the same bytes. So every way to submit a
record has the same rules, and the export of an accepted record is accepted too.
"""

import struct

import msgspec

from forkline.errors import InvalidRecordError
from forkline.records import canonical, record_limits, validation

_MAX_PATH_SIZE = (record_limits.MAX_LINEAGE_DEPTH + 2) * (4 * record_limits.MAX_ID_LENGTH + 3)


def _check_sizes(sections: canonical.Sections) -> None:
    """Bound the memory of decoding, before any section is decoded."""
    id_count = canonical.count_ids(sections.masks)
    validation.check_limit(
        "evidence", max(id_count, len(sections.masks)), record_limits.MAX_IDS_PER_RECORD, "IDs"
    )
    validation.check_limit("lineage", len(sections.path), _MAX_PATH_SIZE, "bytes")
    validation.check_limit(
        "metadata", len(sections.metadata), record_limits.MAX_MARKED_METADATA_SIZE, "bytes"
    )


def verify_record(stored: bytes) -> None:
    """Check that `stored` is exactly what `encode_record` returns for a valid record.

    Raises:
        InvalidRecordError: A field is invalid, or the encoding or the record ID is not canonical.
    """
    validation.check_limit("record", len(stored), record_limits.MAX_RECORD_SIZE, "bytes")
    try:
        _check_sizes(canonical.split_sections(stored))
        expected = canonical.encode_fields(canonical.decode_fields(stored))
    except InvalidRecordError:
        raise
    except (msgspec.DecodeError, ValueError, struct.error, RecursionError) as error:
        raise InvalidRecordError(f"malformed stored record: {error}") from None
    if stored != expected:
        raise InvalidRecordError("stored record is not canonical or has an incorrect record ID")

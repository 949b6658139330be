"""The mark in the metadata of each exported record of an incomplete run.

Metadata is no part of a record's ID or of a result, and it stays with the record when a file is
filtered, split or concatenated. Every line of the export remains a record.
"""

import msgspec

from forkline.records import canonical
from forkline.records.layout import ENVELOPE, INCOMPLETE_EXPORT_FIELD

_FIELDS_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ENCODED_FIELD = msgspec.json.encode(INCOMPLETE_EXPORT_FIELD)


def add_export_mark(line: bytes, gap: str) -> bytes:
    """Return the JSON `line` of a record with the sentence `gap` in its metadata."""
    fields = _FIELDS_DECODER.decode(line)
    metadata = _FIELDS_DECODER.decode(fields.get("metadata", b"{}"))
    marked = fields | {"metadata": metadata | {INCOMPLETE_EXPORT_FIELD: gap}}
    return canonical.escape_line_breaks(msgspec.json.encode(marked)) + b"\n"


def read_export_mark(stored: bytes) -> str | None:
    """Return the sentence that `add_export_mark` gave a stored record, if any."""
    has_metadata = ENVELOPE.unpack_from(stored)[2] > 0
    if not (has_metadata and _ENCODED_FIELD in stored):
        return None
    metadata = msgspec.json.decode(canonical.split_sections(stored).metadata)
    gap = metadata.get(INCOMPLETE_EXPORT_FIELD)
    return None if gap is None else str(gap)

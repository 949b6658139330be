"""The marks in the metadata of each exported record, which say what a gate must know of its run.

Metadata is no part of a record's ID or of a result, and it stays with the record when a file is
filtered, split or concatenated. Every line of the export remains a record.
"""

import msgspec

from forkline.records import canonical
from forkline.records.record_layout import ENVELOPE
from forkline.records.record_limits import EXPORT_FIELDS as EXPORT_FIELDS
from forkline.records.record_limits import INCOMPLETE_EXPORT_FIELD as INCOMPLETE_EXPORT_FIELD
from forkline.records.record_limits import OPTIONS_EXPORT_FIELD as OPTIONS_EXPORT_FIELD
from forkline.records.record_limits import SURPLUS_EXPORT_FIELD as SURPLUS_EXPORT_FIELD

_FIELDS_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ENCODED_PREFIX = b'"forkline_'
_UNNAMED_WORKER_KEY = b'"shard_hash"'  # of `ImportDescription`


def add_export_marks(ndjson: bytes, marks: dict[str, str]) -> bytes:
    """Return `ndjson`, which is whole lines, with `marks` in the metadata of each record.

    An empty mark removes the stored one, which a record has if it was copied from another run.
    """
    all_marks = {name: text for name, text in marks.items() if text}
    common_marks = {name: text for name, text in all_marks.items() if name != SURPLUS_EXPORT_FIELD}
    keys = [f'"{name}"'.encode() for name in marks] + [_UNNAMED_WORKER_KEY] * bool(all_marks)
    if not common_marks and not any(key in ndjson for key in keys):
        return ndjson
    lines = []
    for fields in _FIELDS_DECODER.decode_lines(ndjson):
        encoded = bytes(fields.get("metadata", b"{}"))
        metadata = _FIELDS_DECODER.decode(encoded)
        added = all_marks if _UNNAMED_WORKER_KEY in encoded else common_marks
        kept = {name: value for name, value in metadata.items() if name not in marks}
        record = fields | {"metadata": kept | added}
        if not (kept or added):
            del record["metadata"]
        lines.append(msgspec.json.encode(record) + b"\n")
    return canonical.escape_line_breaks(b"".join(lines))


def read_export_marks(stored: bytes) -> dict[str, str]:
    """Return the marks that `add_export_marks` gave a stored record."""
    has_metadata = ENVELOPE.unpack_from(stored)[2] > 0
    if not (has_metadata and _ENCODED_PREFIX in stored):
        return {}
    metadata = msgspec.json.decode(canonical.split_sections(stored).metadata)
    return {name: str(metadata[name]) for name in EXPORT_FIELDS if metadata.get(name) is not None}

"""The fields of a record's metadata that gates read: export marks and the import description."""

import msgspec

from forkline.records.record_limits import EXPORT_FIELDS

IMPORT_FIELD = "imported_from"
LEGACY_IMPORT_FIELD = "left_out_count"  # of a log that release 0.3.0 or earlier imported
# Metadata that contains none of these byte strings has no such field.
FIELD_PREFIXES = b'"forklin', b'"importe', b'"left_ou'
_FIELDS = *EXPORT_FIELDS, IMPORT_FIELD
_LEGACY_FIELDS = sorted([*_FIELDS, LEGACY_IMPORT_FIELD, "filter", "model", "reducer", "scorer"])
_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ANY_SHARD_HASH = msgspec.Raw(b'"-"')
_IMPORT_KEY, _LEGACY_IMPORT_KEY = (f'"{x}"'.encode() for x in (IMPORT_FIELD, LEGACY_IMPORT_FIELD))


def may_be_imported(record: bytes) -> bool:
    """Return False if a record, stored or as JSON, is certainly not from a log or table."""
    return _IMPORT_KEY in record or _LEGACY_IMPORT_KEY in record


def extract_gate_metadata(metadata: bytes | memoryview) -> tuple[bytes, bytes]:
    """Return those fields, and separately the description's `sample_digests`, as JSON objects.

    The first is equal for all records of an import: of `shard_hash`, gates read only its presence.
    """
    fields, digests = _DECODER.decode(metadata), b"{}"
    is_legacy = LEGACY_IMPORT_FIELD in fields and IMPORT_FIELD not in fields
    names = _LEGACY_FIELDS if is_legacy else _FIELDS
    kept: dict[str, object] = {name: fields[name] for name in names if name in fields}
    try:
        description = _DECODER.decode(fields[IMPORT_FIELD]) if IMPORT_FIELD in fields else {}
    except msgspec.ValidationError:  # It is no object, and so a field of the user's own.
        description = {}
    if description:
        kept[IMPORT_FIELD], digests = description, bytes(description.pop("sample_digests", digests))
        if len(description.get("shard_hash", b"")) > len(b"null"):
            description["shard_hash"] = _ANY_SHARD_HASH
    return msgspec.json.encode(kept), digests

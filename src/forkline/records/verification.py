"""Verification of stored records from an untrusted source."""

import struct
from typing import Annotated

import msgspec

from forkline.errors import InvalidRecordError
from forkline.records import canonical, limits, validation
from forkline.records.fast_path import thread_state
from forkline.records.layout import KEY_SIZE, KIND_MASKS, UNSPECIFIED_KIND_MASK

_KEY = struct.Struct(f"{KEY_SIZE}s")
_KIND_COMBINATIONS = bytes(range(1, sum(KIND_MASKS.values()) + 1))
_MAX_PATH_SIZE = (limits.MAX_LINEAGE_DEPTH + 2) * (4 * limits.MAX_ID_LENGTH + 3)
_Names = Annotated[list[str], msgspec.Meta(max_length=limits.MAX_IDS_PER_RECORD)]
_decode_names = msgspec.msgpack.Decoder(_Names).decode


def _check_sizes(sections: canonical.Sections) -> None:
    """Bound the memory of decoding, before any section is decoded."""
    validation.check_limit("evidence", len(sections.masks), limits.MAX_IDS_PER_RECORD, "IDs")
    validation.check_limit("lineage", len(sections.path), _MAX_PATH_SIZE, "bytes")
    validation.check_limit("metadata", len(sections.metadata), limits.MAX_METADATA_SIZE, "bytes")
    if not sections.masks or len(sections.keys) != len(sections.masks) * KEY_SIZE:
        raise InvalidRecordError("evidence must be non-empty and complete", field="evidence")


def _check_masks(masks: bytes) -> None:
    is_flat = masks.count(UNSPECIFIED_KIND_MASK) == len(masks)
    if not is_flat and (invalid_masks := masks.translate(None, _KIND_COMBINATIONS)):
        raise InvalidRecordError(
            f"evidence has the invalid kind mask {invalid_masks[0]}", field="evidence"
        )


def _encode_names(sections: canonical.Sections) -> bytes:
    if not sections.names:
        return b""
    ids = _decode_names(sections.names)
    validation.check_limit("evidence", len(ids), len(sections.masks), "names")
    names: set[str] = set()
    name_keys = set(zip(canonical.compute_keys("evidence", ids, names)))
    if name_keys.difference(_KEY.iter_unpack(sections.keys)):
        raise InvalidRecordError("evidence has a name without a key", field="evidence")
    return canonical.encode_names(names)


def _encode_again(sections: canonical.Sections) -> bytes:
    _check_masks(sections.masks)
    *lineage, worker_id = canonical.decode_path(sections)
    return canonical.join_sections(
        validation.validate_estimate(sections.estimate),
        validation.validate_precision(sections.precision),
        validation.validate_sample_count(sections.sample_count),
        *thread_state.workspace.sort_evidence(sections.keys, sections.masks),
        msgspec.msgpack.encode(validation.validate_path(lineage, worker_id)),
        _encode_names(sections),
        sections.metadata and validation.encode_metadata(msgspec.json.decode(sections.metadata)),
    )


def verify_record(stored: bytes) -> None:
    """Check that `stored` is exactly what `encode_record` returns for a valid record.

    Raises:
        InvalidRecordError: A field is invalid, or the encoding or the record ID is not canonical.
    """
    validation.check_limit("record", len(stored), limits.MAX_RECORD_SIZE, "bytes")
    try:
        sections = canonical.split_sections(stored)
        _check_sizes(sections)
        if sections.scores:
            expected = canonical.encode_fields(canonical.decode_fields(stored))
        else:
            expected = _encode_again(sections)
    except InvalidRecordError:
        raise
    except (msgspec.DecodeError, ValueError, struct.error, RecursionError) as error:
        raise InvalidRecordError(f"malformed stored record: {error}") from None
    if stored != expected:
        raise InvalidRecordError("stored record is not canonical or has an incorrect record ID")

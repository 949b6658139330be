"""Conversion between a record's fields and its stored bytes. See `record_layout`."""

import binascii
import hashlib
from collections.abc import Collection, Mapping
from typing import Annotated, Any, NamedTuple

import msgspec

from forkline.records import record_limits, score_columns, score_validation, validation
from forkline.records.identifiers import SHA256_HEX_LENGTH, compute_name_key, resolve_ids
from forkline.records.record_layout import (
    ALIGNMENT,
    CANONICAL_HEADER,
    CANONICAL_OFFSET,
    DECLARATION_TRAILER,
    DECLARED_FLAG,
    DEFAULT_METRIC,
    ENVELOPE,
    KEY_SIZE,
    KEYS_OFFSET,
    KIND_MASKS,
    NULLABLE_VERSION,
    SCORED_VERSION,
    TAIL_HEADER,
    TEST_CASE_MASK,
    UNSCORED_VERSION,
    UNSPECIFIED_KIND_MASK,
)
from forkline.records.score_summary import summarize_columns

# The lengths bound the memory that an untrusted stored record can take.
_BY_KEY = msgspec.Meta(max_length=record_limits.MAX_IDS_PER_RECORD)
_STRINGS_DECODER = msgspec.msgpack.Decoder(Annotated[list[str], _BY_KEY])
_NAMES_DECODER = msgspec.msgpack.Decoder(Annotated[list[str | None], _BY_KEY])
_TAGS_DECODER = msgspec.msgpack.Decoder(Annotated[list[dict[str, str] | None], _BY_KEY])
# JSON permits these in a string, but `str.splitlines` and some HTTP clients end a line at them.
_LINE_BREAK_ESCAPES = {char.encode(): b"\\u%04x" % ord(char) for char in "\x85\u2028\u2029"}
# An export can spell a byte as a 6-byte escape, and names an ID under 4 kinds, scores and tags.
_MAX_EXPORT_GROWTH = 6 * 6
_encode_sorted = msgspec.msgpack.Encoder(order="sorted").encode


class Sections(NamedTuple):
    """A stored record, split at the boundaries of its layout."""

    estimate: float
    precision: float
    sample_count: int
    keys: bytes
    masks: bytes
    path: bytes
    names: bytes
    metadata: bytes
    tags: bytes = b""
    scores: bytes = b""  # empty exactly in layout 1
    has_null: bool = False
    declaration: bytes = b""


def _decode_digests(ids: Collection[Any]) -> list[bytes] | None:
    """Return the keys of `ids` if every one is a bare SHA-256 hex digest, else None."""
    try:
        if set(map(str.__len__, ids)) == {SHA256_HEX_LENGTH}:
            return list(map(binascii.unhexlify, ids))
    except (TypeError, ValueError):
        pass
    return None


def _compute_keys(field: str, ids: Collection[Any], names: set[str]) -> list[bytes]:
    """Return the keys of `ids` in any order, and add the IDs that are not digests to `names`."""
    keys, given_names = zip(*resolve_ids(validation.validate_names(field, ids)), strict=True)
    names.update(filter(None, given_names))
    return list(keys)


def _encode_names(names: set[str]) -> bytes:
    """Return the names section."""
    return msgspec.msgpack.encode(sorted(names)) if names else b""


def encode_evidence(evidence: object) -> tuple[bytes, bytes, bytes]:
    """Validate `evidence` and return its keys, kind masks and names sections."""
    masks_by_key: dict[bytes, int] = {}
    names: set[str] = set()
    for field, mask, ids in validation.split_evidence(evidence):
        masks = dict.fromkeys(_decode_digests(ids) or _compute_keys(field, ids, names), mask)
        if masks_by_key:
            for key in masks.keys() & masks_by_key.keys():
                masks[key] |= masks_by_key[key]
        masks_by_key |= masks
    keys = sorted(masks_by_key)
    return b"".join(keys), bytes(map(masks_by_key.__getitem__, keys)), _encode_names(names)


def encode_declaration(trial: str | None, retry: int) -> bytes:
    """Return the declaration section of a valid `trial` and `retry`. The defaults have none."""
    if trial is None and not retry:
        return b""
    text = (trial or "").encode()
    return text + DECLARATION_TRAILER.pack(retry, len(text))


def encode_declared_fields(fields: Mapping[str, Any]) -> bytes:
    """Validate `trial` and `retry`, and return the declaration section."""
    trial, retry = fields.get("trial"), fields.get("retry")
    if retry is not None:
        retry = validation.validate_integer("retry", retry, 0, record_limits.MAX_RETRY)
    if trial is not None:
        trial = validation.validate_name("trial", trial)
    return encode_declaration(trial, retry or 0)


def decode_declaration(declaration: bytes) -> tuple[str | None, int]:
    """Return the trial and the retry of a declaration section."""
    if not declaration:
        return None, 0
    retry, trial_size = DECLARATION_TRAILER.unpack(declaration[-DECLARATION_TRAILER.size :])
    return declaration[:trial_size].decode() or None, retry


def _split_path(section: bytes, version: int) -> tuple[bytes, bytes]:
    """Return the path and the declaration, which `path_size` covers together."""
    if not version & DECLARED_FLAG:
        return section, b""
    trial_size = DECLARATION_TRAILER.unpack(section[-DECLARATION_TRAILER.size :])[1]
    size = trial_size + DECLARATION_TRAILER.size
    return section[:-size], section[-size:]


def join_sections(
    estimate: float,
    precision: float,
    sample_count: int,
    keys: bytes | memoryview,
    masks: bytes | memoryview,
    path: bytes,
    names: bytes,
    metadata: bytes,
    tags: bytes = b"",
    scores: bytes = b"",
    has_null: bool = False,
    declaration: bytes = b"",
) -> bytes:
    """Return the stored record that consists of these sections, with its record ID."""
    version, tail = UNSCORED_VERSION, names
    if scores:
        version = NULLABLE_VERSION if has_null else SCORED_VERSION
        tail = b"".join((TAIL_HEADER.pack(len(names), len(tags)), names, tags, scores))
    if declaration:
        version, path = version | DECLARED_FLAG, path + declaration
    header = CANONICAL_HEADER.pack(
        estimate, precision, sample_count, len(masks), len(path), len(tail), version
    )
    canonical = b"".join((header, keys, masks, path, tail))
    size = CANONICAL_OFFSET + len(canonical) + len(metadata)
    padding = bytes(-size % ALIGNMENT)
    validation.check_limit("record", size, record_limits.MAX_RECORD_SIZE, "bytes")
    envelope = ENVELOPE.pack(hashlib.sha256(canonical).digest(), size + len(padding), len(metadata))
    return b"".join((envelope, canonical, metadata, padding))


def get_canonical_end(stored: bytes | memoryview) -> int:
    """Return the offset at which the canonical encoding ends and the metadata starts."""
    _, _, _, evidence_count, path_size, tail_size, _ = CANONICAL_HEADER.unpack_from(
        stored, CANONICAL_OFFSET
    )
    return int(KEYS_OFFSET + evidence_count * (KEY_SIZE + 1) + path_size + tail_size)


def split_sections(stored: bytes) -> Sections:
    """Return the sections of one stored record."""
    metadata_size = ENVELOPE.unpack_from(stored)[2]
    estimate, precision, sample_count, evidence_count, path_size, tail_size, version = (
        CANONICAL_HEADER.unpack_from(stored, CANONICAL_OFFSET)
    )
    masks_offset = KEYS_OFFSET + evidence_count * KEY_SIZE
    path_offset = masks_offset + evidence_count
    names_offset = path_offset + path_size
    tags_offset = scores_offset = metadata_offset = names_offset + tail_size
    path, declaration = _split_path(stored[path_offset:names_offset], version)
    layout = version & ~DECLARED_FLAG
    if layout != UNSCORED_VERSION:
        names_size, tags_size = TAIL_HEADER.unpack_from(stored, names_offset)
        names_offset += TAIL_HEADER.size
        tags_offset = names_offset + names_size
        scores_offset = tags_offset + tags_size
    return Sections(
        estimate,
        precision,
        sample_count,
        stored[KEYS_OFFSET:masks_offset],
        stored[masks_offset:path_offset],
        path,
        stored[names_offset:tags_offset],
        stored[metadata_offset : metadata_offset + metadata_size],
        stored[tags_offset:scores_offset],
        stored[scores_offset:metadata_offset],
        layout == NULLABLE_VERSION,
        declaration,
    )


def _encode_scored_fields(
    fields: Mapping[str, Any], path: bytes, metadata: bytes, score_range: object
) -> bytes:
    table = score_validation.validate_scores(fields["scores"])
    tags = score_validation.validate_tags(fields.get("tags"), table.names.keys())
    names, masks_by_key = dict(table.names), dict.fromkeys(table.names, TEST_CASE_MASK)
    evidence = fields.get("evidence")
    for field, mask, ids in validation.split_evidence(() if evidence is None else evidence, True):
        for key, name in resolve_ids(validation.validate_names(field, ids)):
            names[key] = names.get(key) or name
            if mask != UNSPECIFIED_KIND_MASK or key not in masks_by_key:
                masks_by_key[key] = masks_by_key.get(key, 0) | mask
    keys = sorted(masks_by_key)
    masks = bytes(map(masks_by_key.__getitem__, keys))
    validation.check_limit("evidence", count_ids(masks), record_limits.MAX_IDS_PER_RECORD, "IDs")
    columns = score_columns.build_columns(table.scores_by_metric, keys)
    if score_range is not None:
        ids = [names[key] or key.hex() for key in keys]
        for column in columns:
            score_validation.check_column_in_range(column, score_range, ids)
    derived = summarize_columns(columns, score_range)
    estimate, precision, sample_count = (
        default if fields.get(field) is None else fields[field]
        for field, default in zip(validation.DERIVED_FIELDS, derived, strict=False)
    )
    stored = join_sections(
        validation.validate_estimate(estimate),
        validation.validate_precision(precision),
        validation.validate_sample_count(sample_count),
        b"".join(keys),
        masks,
        path,
        msgspec.msgpack.encode(list(map(names.get, keys))) if any(names.values()) else b"",
        metadata,
        _encode_sorted(list(map(tags.get, keys))) if tags else b"",
        score_columns.encode_columns(columns, masks),
        any(column.has_null for column in columns),
        encode_declared_fields(fields),
    )
    # An export repeats a metric's name for each test, and spells out a score of one bit.
    metrics_size = sum(len(name) * len(scores) for name, scores in table.scores_by_metric.items())
    _check_export_size(stored, metrics_size + sum(len(column.values) for column in columns))
    return stored


def _check_export_size(stored: bytes, scores_size: int = 0) -> None:
    """Refuse a record whose export would be refused. `scores_size` is a lower bound on that."""
    if _MAX_EXPORT_GROWTH * (len(stored) + scores_size) > record_limits.MAX_RECORD_SIZE:
        size = scores_size
        if size <= record_limits.MAX_RECORD_SIZE:
            size = len(escape_line_breaks(msgspec.json.encode(decode_fields(stored))))
        validation.check_limit(
            "record", size, record_limits.MAX_RECORD_SIZE, "bytes of exported JSON"
        )


def escape_line_breaks(text: bytes) -> bytes:
    """Return JSON `text` with no character in a string at which a reader might end the line."""
    if not text.isascii():
        for line_break, escape in _LINE_BREAK_ESCAPES.items():
            if line_break[0] in text:  # Searching for one byte is much faster.
                text = text.replace(line_break, escape)
    return text


def count_ids(masks: bytes) -> int:
    """Return the number of IDs that the record lists: a key counts once for each of its kinds."""
    return int.from_bytes(masks).bit_count()


def encode_fields(
    fields: Mapping[str, Any],
    score_range: object = None,
) -> bytes:
    """Validate a record given as a mapping and return its stored bytes.

    `score_range` bounds the scores, and sets the precision that is derived from equal scores.
    """
    validation.validate_field_names(fields)
    path = msgspec.msgpack.encode(
        validation.validate_path(fields.get("lineage", []), fields["worker_id"])
    )
    metadata = validation.encode_metadata(fields.get("metadata"))
    if fields.get("scores") is not None:
        return _encode_scored_fields(fields, path, metadata, score_range)
    score_validation.validate_tags(fields.get("tags"), scored_keys=())
    estimate = validation.validate_estimate(fields["estimate"])
    precision = validation.validate_precision(fields["precision"])
    sample_count = validation.validate_sample_count(fields["sample_count"])
    keys, masks, names = encode_evidence(fields["evidence"])
    sections = estimate, precision, sample_count, keys, masks, path, names, metadata
    stored = join_sections(*sections, declaration=encode_declared_fields(fields))
    _check_export_size(stored)
    return stored


def decode_path(sections: Sections) -> list[str]:
    """Return the lineage followed by the worker ID."""
    return _STRINGS_DECODER.decode(sections.path)


def read_path(stored: bytes | memoryview) -> list[str]:
    """Return `decode_path` of a stored record, without copying its other sections."""
    header = CANONICAL_HEADER.unpack_from(stored, CANONICAL_OFFSET)
    evidence_count, path_size, _, version = header[3:]
    path_offset = KEYS_OFFSET + evidence_count * (KEY_SIZE + 1)
    path, _ = _split_path(bytes(stored[path_offset : path_offset + path_size]), version)
    return _STRINGS_DECODER.decode(path)


def has_declaration(stored: bytes | memoryview) -> bool:
    """Return whether a stored record has a trial or a retry above 0."""
    return bool(CANONICAL_HEADER.unpack_from(stored, CANONICAL_OFFSET)[-1] & DECLARED_FLAG)


def decode_ids(sections: Sections) -> list[str]:
    """Return the normalized evidence IDs in key order."""
    ids = sections.keys.hex(" ", KEY_SIZE).split(" ")
    if not sections.names:
        return ids
    if sections.scores:
        names_by_index = _NAMES_DECODER.decode(sections.names)
        return [name or digest for name, digest in zip(names_by_index, ids, strict=True)]
    names = {compute_name_key(name).hex(): name for name in _STRINGS_DECODER.decode(sections.names)}
    return list(map(names.get, ids, ids))


def decode_evidence(sections: Sections) -> list[str] | dict[str, list[str]]:
    """Return the evidence as a flat list, or by kind if it was given by kind."""
    ids, masks = decode_ids(sections), sections.masks
    distinct_masks = set(masks)
    if UNSPECIFIED_KIND_MASK in distinct_masks:
        return ids
    return {
        kind: [id_ for id_, mask in zip(ids, masks, strict=True) if mask & kind_mask]
        for kind, kind_mask in KIND_MASKS.items()
        if any(mask & kind_mask for mask in distinct_masks)
    }


def decode_scores(sections: Sections) -> dict[str, Any]:
    """Return the JSON form of `scores`, in key order. A single repeat is given without a list."""
    return label_scores(sections.scores, sections.masks, decode_ids(sections))


def label_scores(section: bytes, masks: bytes, ids: list[str]) -> dict[str, Any]:
    """Return `decode_scores` of a scores section whose keys have `masks` and `ids`."""
    scores_by_metric = {
        column.metric: {
            ids[index]: repeats[0] if len(repeats) == 1 else list(repeats)
            for index, repeats in column.restore_nulls().iterate_repeats()
        }
        for column in score_columns.decode_columns(section, masks)
    }
    if scores_by_metric.keys() == {DEFAULT_METRIC}:
        return scores_by_metric[DEFAULT_METRIC]
    scores_by_id: dict[str, dict[str, Any]] = {id_: {} for id_ in ids}
    for metric, scores in scores_by_metric.items():
        for id_, score in scores.items():
            scores_by_id[id_][metric] = score
    return {id_: scores for id_, scores in scores_by_id.items() if scores}


def decode_tags(sections: Sections) -> dict[str, dict[str, str]]:
    """Return the JSON form of `tags`, in key order."""
    if not sections.tags:
        return {}
    pairs = zip(decode_ids(sections), _TAGS_DECODER.decode(sections.tags), strict=True)
    return {id_: tags for id_, tags in pairs if tags}


def decode_fields(stored: bytes) -> dict[str, Any]:
    """Return the JSON form of a stored record. `encode_fields` is its inverse."""
    sections = split_sections(stored)
    *lineage, worker_id = decode_path(sections)
    fields = {
        "worker_id": worker_id,
        "estimate": sections.estimate,
        "precision": sections.precision,
        "sample_count": sections.sample_count,
        "evidence": decode_evidence(sections),
        "lineage": lineage,
    }
    trial, retry = decode_declaration(sections.declaration)
    if trial is not None:
        fields["trial"] = trial
    if retry:
        fields["retry"] = retry
    if sections.scores:
        fields["scores"] = decode_scores(sections)
    if sections.tags:
        fields["tags"] = decode_tags(sections)
    if sections.metadata:
        fields["metadata"] = msgspec.json.decode(sections.metadata)
    return fields

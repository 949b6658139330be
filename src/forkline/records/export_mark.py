"""The marks in the metadata of each exported record, which say what a gate must know of its run.

Metadata is no part of a record's ID or of a result, and it stays with the record when a file is
filtered, split or concatenated. Every line of the export remains a record.
"""

import functools
import re
from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec

from forkline.records import canonical
from forkline.records.encoding import get_metadata
from forkline.records.export_ids import join_export_ids
from forkline.records.record_limits import EXPORT_FIELDS as EXPORT_FIELDS
from forkline.records.record_limits import ID_EXPORT_FIELD as ID_EXPORT_FIELD
from forkline.records.record_limits import INCOMPLETE_EXPORT_FIELD as INCOMPLETE_EXPORT_FIELD
from forkline.records.record_limits import LATE_EXPORT_FIELD as LATE_EXPORT_FIELD
from forkline.records.record_limits import MAX_RECORD_SIZE
from forkline.records.record_limits import OPTIONS_EXPORT_FIELD as OPTIONS_EXPORT_FIELD
from forkline.records.record_limits import SURPLUS_EXPORT_FIELD as SURPLUS_EXPORT_FIELD
from forkline.records.record_limits import WORKERS_EXPORT_FIELD as WORKERS_EXPORT_FIELD

_FIELDS_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ENCODED_PREFIX = b'"forkline_'
_UNNAMED_WORKER_KEY = b'"shard_hash"'  # of `ImportDescription`
_LATE_GAP_PATTERN = re.compile(r"run '([^']+)' omits late records \(([0-9]{1,18})\), [^']*")
_ROSTER_GAP_PATTERN = re.compile(
    r"run '[^']+' (?:was sealed with ([0-9]+ of [0-9]+) workers)?(?: and )?"
    r"(?:lacks ([0-9]+) scores of its roster)?"
)
_WORKER_MARK_PATTERN = re.compile(r"([0-9]{1,18}) of ([0-9]{1,18})")
_WORKER_GAP_PATTERN = re.compile(rf"was sealed with {_WORKER_MARK_PATTERN.pattern} workers")


def format_late_gap(run_id: str, late_record_count: int) -> str:
    """Return the gap of an export that lacks only late records. `list_marked_gaps` parses it."""
    return (
        f"run {run_id!r} omits late records ({late_record_count}), which `forkline runs export "
        "--late` writes and `forkline runs amend --add-late` adds"
    )


def is_late_gap(gap: str) -> bool:
    """Return whether `gap` is from `format_late_gap`."""
    return bool(_LATE_GAP_PATTERN.fullmatch(gap))


def parse_roster_gap(gap: str) -> tuple[str, ...] | None:
    """If `gap` says only what a roster shows, return its "N of M" workers and its score count."""
    match = _ROSTER_GAP_PATTERN.fullmatch(gap.rpartition(": ")[2])  # after a table's file name
    return match.groups("") if match else None


def find_worker_counts(gaps: Iterable[str], worker_marks: Iterable[str]) -> set[tuple[int, int]]:
    """Return the reported and the expected workers of each exported run.

    `gaps` take precedence, because a copy of a run may expect more workers than its records mark.
    """
    matches = list(filter(None, map(_WORKER_GAP_PATTERN.search, gaps)))
    matches = matches or list(filter(None, map(_WORKER_MARK_PATTERN.fullmatch, worker_marks)))
    return {(int(match[1]), int(match[2])) for match in matches}


def can_cancel_gap(gap: str) -> bool:
    """Return whether late records or a roster can cancel `gap`, so that it must hide no other."""
    return is_late_gap(gap) or parse_roster_gap(gap) is not None


def list_marked_gaps(marks_by_record: Iterable[Mapping[str, str]]) -> list[str]:
    """Return the gaps that distinct records mark, except for late records that are among them."""
    gaps, late_counts = set(), Counter[str | None]()
    for marks in marks_by_record:
        gaps.add(marks.get(INCOMPLETE_EXPORT_FIELD))
        late_counts[marks.get(LATE_EXPORT_FIELD)] += 1

    def is_supplied(gap: str) -> bool:
        match = _LATE_GAP_PATTERN.fullmatch(gap)
        return bool(match and late_counts[match[1]] >= int(match[2]))

    return sorted(gap for gap in gaps if gap is not None and not is_supplied(gap))


def add_export_marks(ndjson: bytes, marks: dict[str, str]) -> bytes:
    """Return `ndjson`, which is whole lines, with `marks` in the metadata of each record.

    A record that was copied from another run has that run's marks. An empty mark removes the
    stored one, except for the options, which the copy's own override one by one.
    """
    all_marks = {name: text for name, text in marks.items() if text}
    common_marks = {name: text for name, text in all_marks.items() if name != SURPLUS_EXPORT_FIELD}
    keys = [f'"{name}"'.encode() for name in marks] + [_UNNAMED_WORKER_KEY] * bool(all_marks)
    if not common_marks and not any(key in ndjson for key in keys):
        return ndjson
    if common_marks and b'"metadata":' not in ndjson and len(ndjson) < MAX_RECORD_SIZE // 2:
        # Only a record ends with a brace before a raw line break.
        suffix = b',"metadata":%b}\n' % msgspec.json.encode(common_marks)
        return ndjson.replace(b"}\n", canonical.escape_line_breaks(suffix))
    lines = []
    for fields in _FIELDS_DECODER.decode_lines(ndjson):
        encoded = bytes(fields.get("metadata", b"{}"))
        metadata = _FIELDS_DECODER.decode(encoded)
        added = all_marks if _UNNAMED_WORKER_KEY in encoded else common_marks
        kept = {name: value for name, value in metadata.items() if name not in marks}
        if OPTIONS_EXPORT_FIELD in marks and OPTIONS_EXPORT_FIELD in metadata:
            stored_text = str(msgspec.json.decode(metadata[OPTIONS_EXPORT_FIELD]) or "")
            if text := _override_options(stored_text, marks[OPTIONS_EXPORT_FIELD]):
                added = added | {OPTIONS_EXPORT_FIELD: text}
        gap, stored_gap = added.get(INCOMPLETE_EXPORT_FIELD), metadata.get(INCOMPLETE_EXPORT_FIELD)
        if gap and stored_gap is not None and can_cancel_gap(gap):
            # Late records or a roster must not cancel the stored mark, which `gap` replaces.
            added = added | {INCOMPLETE_EXPORT_FIELD: f"a record is marked as incomplete; {gap}"}
        if ID_EXPORT_FIELD in metadata and (export_id := added.get(ID_EXPORT_FIELD)):
            stored_mark = str(msgspec.json.decode(metadata[ID_EXPORT_FIELD]) or "")
            added = added | {ID_EXPORT_FIELD: join_export_ids(stored_mark, export_id)}
        if len(line := _encode_line(fields, kept | added)) > MAX_RECORD_SIZE:
            # These marks must not make an accepted record too large to be read again.
            omitted_names = ID_EXPORT_FIELD, WORKERS_EXPORT_FIELD
            added = {name: text for name, text in added.items() if name not in omitted_names}
            line = _encode_line(fields, kept | added)
        lines.append(line)
    return b"".join(lines)


@functools.lru_cache(maxsize=8)
def _override_options(stored_text: str, text: str) -> str:
    """Return the options in `text`, and the others in `stored_text`, as JSON."""
    if not (stored_text and text):
        return stored_text or text
    try:
        stored, options = map(_FIELDS_DECODER.decode, (stored_text, text))
    except msgspec.DecodeError:
        return stored_text  # Gates refuse the copy because of it, and must refuse its export.
    if "stratify_by" in options and options["stratify_by"] != stored.get("stratify_by"):
        stored.pop("stratum_weights", None)
    return msgspec.json.encode(stored | options).decode()


def _encode_line(fields: Mapping[str, object], metadata: Mapping[str, object]) -> bytes:
    record = {**fields, "metadata": metadata}
    if not metadata:
        del record["metadata"]
    return canonical.escape_line_breaks(msgspec.json.encode(record)) + b"\n"


def read_export_marks(stored: bytes) -> dict[str, str]:
    """Return the marks that `add_export_marks` gave a stored record."""
    return select_export_marks(get_metadata(stored))


def select_export_marks(encoded: bytes) -> dict[str, str]:
    """Return the marks among the `encoded` metadata."""
    if _ENCODED_PREFIX not in encoded:
        return {}
    metadata = msgspec.json.decode(encoded)
    return {name: str(metadata[name]) for name in EXPORT_FIELDS if metadata.get(name) is not None}


def remove_export_ids(stored: bytes) -> bytes:
    """Return a stored record without `ID_EXPORT_FIELD`, for a caller that has checked the count."""
    if ID_EXPORT_FIELD.encode() not in (encoded := get_metadata(stored)):
        return stored
    metadata = _FIELDS_DECODER.decode(encoded)
    metadata.pop(ID_EXPORT_FIELD, None)
    encoded = msgspec.json.encode(metadata) if metadata else b""
    return canonical.join_sections(*canonical.split_sections(stored)._replace(metadata=encoded))

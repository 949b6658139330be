"""Validation of a record's fields. Every error names the field and the value."""

import difflib
import math
import numbers
import re
import reprlib
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import record_limits
from forkline.records.record_layout import KIND_MASKS, UNSPECIFIED_KIND_MASK

DERIVED_FIELDS = ("estimate", "precision", "sample_count", "evidence")  # optional with `scores`
FIELDS = ("worker_id", *DERIVED_FIELDS, "lineage", "metadata", "scores", "tags", "trial", "retry")
_FIELD_SET = frozenset(FIELDS)

_LONG_MARK_RUN = re.compile(
    f"(?:M.){{{record_limits.MAX_COMBINING_MARKS + 1},}}"
)  # of general categories
_METADATA_ENCODER = msgspec.json.Encoder(order="sorted")
_VALUE_FORMATTER = reprlib.Repr()
_VALUE_FORMATTER.maxstring = _VALUE_FORMATTER.maxother = 100
_VALUE_FORMATTER.maxlevel = 2


class JsonObject(dict[str, Any]):
    """A JSON object that remembers a repeated name, whose earlier value a dict would drop."""

    def __init__(self, pairs: list[tuple[str, Any]]) -> None:
        super().__init__(pairs)
        self.repeated_name = None
        if len(self) < len(pairs):
            self.repeated_name = Counter(name for name, _ in pairs).most_common(1)[0][0]


def format_value(value: object) -> str:
    """Return a `repr` of `value` whose length is bounded."""
    if isinstance(value, int) and value.bit_length() > 1024:
        return f"an integer of {value.bit_length()} bits"
    return _VALUE_FORMATTER.repr(value)


def build_field_error(field: str, requirement: str, value: object) -> InvalidRecordError:
    """Return the error for a `value` of `field` that does not meet `requirement`."""
    return InvalidRecordError(
        f"{field} must be {requirement}, got {format_value(value)}", field=field
    )


def prefix_error(error: InvalidRecordError, location: str, **details: Any) -> InvalidRecordError:
    """Return a copy of `error` whose message starts with `location`."""
    return type(error)(f"{location}: {error}", **{**error.details, **details})


def check_limit(field: str, size: int, limit: int, unit: str) -> None:
    """Raise `LimitExceededError` if `size` is greater than `limit`."""
    if size > limit:
        raise LimitExceededError(f"{field} has {size} {unit}; the limit is {limit}", field=field)


def build_unknown_field_error(
    name: object, known_names: Iterable[str], parent: str = ""
) -> InvalidRecordError:
    """Return the error for the key `name` of the object at `parent`."""
    text = name[:100] if isinstance(name, str) else format_value(name)
    field = (parent + text).encode(errors="backslashreplace").decode()
    matches = difflib.get_close_matches(text, known_names, n=1)
    hint = f"did you mean {matches[0]!r}?" if matches else f"expected one of {sorted(known_names)}"
    return InvalidRecordError(f"unknown field {field!r}; {hint}", field=field)


def check_distinct_names(value: object, field_template: str, **details: Any) -> None:
    """Refuse a JSON object that repeats a name. `field_template` has `{}` in place of the name."""
    if isinstance(value, JsonObject) and value.repeated_name is not None:
        name = value.repeated_name[:100].encode(errors="backslashreplace").decode()
        field = name.join(field_template.rsplit("{}", 1))
        raise InvalidRecordError(f"{field} occurs more than once", field=field, **details)


def validate_field_names(fields: object) -> None:
    """Check that `fields` is a mapping with every required field and no unknown one."""
    if not isinstance(fields, dict | Mapping):
        raise InvalidRecordError(f"a record must be an object, got {format_value(fields)}")
    if not _FIELD_SET.issuperset(fields):
        raise build_unknown_field_error(next(key for key in fields if key not in FIELDS), FIELDS)
    check_distinct_names(fields, "{}")
    check_distinct_names(fields.get("evidence"), "evidence.{}")
    if "worker_id" not in fields:
        raise InvalidRecordError("worker_id is required", field="worker_id")
    if fields.get("scores") is None:
        for field in DERIVED_FIELDS:
            if field not in fields:
                raise InvalidRecordError(f"{field} is required without scores", field=field)


def validate_number(field: str, value: object) -> float:
    """Return `value` as a float, which can be NaN or infinite. A bool is not a number."""
    if type(value) is float:
        return value
    if isinstance(value, bool) or not isinstance(value, int | numbers.Real):
        raise build_field_error(field, "a number", value)
    try:
        return float(value)
    except OverflowError:
        raise build_field_error(field, "within the range of float64", value) from None


def validate_estimate(value: object, field: str = "estimate") -> float:
    """Return the estimate, with -0.0 replaced by 0.0."""
    estimate = validate_number(field, value)
    if not abs(estimate) <= record_limits.MAX_ESTIMATE_MAGNITUDE:
        requirement = f"finite with magnitude at most {record_limits.MAX_ESTIMATE_MAGNITUDE:g}"
        raise build_field_error(field, requirement, value)
    return estimate + 0.0


def validate_precision(value: object) -> float:
    """Return the precision, which is 1 / variance of the estimate."""
    precision = validate_number("precision", value)
    if record_limits.MIN_PRECISION <= precision <= record_limits.MAX_PRECISION:
        return precision
    message = (
        f"precision must be finite and positive, between {record_limits.MIN_PRECISION:g} and "
        f"{record_limits.MAX_PRECISION:g}, got {format_value(value)}"
    )
    if precision > record_limits.MAX_PRECISION:
        message += (
            "; if all scores are equal, build the record with Record.from_scores, "
            "which gives it a finite precision"
        )
    raise InvalidRecordError(message, field="precision")


def validate_sample_count(value: object) -> int:
    """Return the sample count. A float with an integral value, such as 200.0, is valid."""
    count = validate_number("sample_count", value)
    if not (1 <= count <= record_limits.MAX_SAMPLE_COUNT and count.is_integer()):
        requirement = f"an integer between 1 and {record_limits.MAX_SAMPLE_COUNT:g}"
        raise build_field_error("sample_count", requirement, value)
    return int(count)


def validate_integer(field: str, value: Any, lowest: int, highest: int) -> int:
    """Return `value` as an int. A float with an integral value, such as 2.0, is valid."""
    is_number = isinstance(value, int | numbers.Real) and not isinstance(value, bool)
    if not (is_number and lowest <= value <= highest and value == int(value)):
        raise build_field_error(field, f"an integer between {lowest} and {highest}", value)
    return int(value)


def _validate_text(field: str, value: str) -> str:
    try:
        # The round trip also converts a subclass of str, which msgspec does not encode.
        return value.encode().decode()
    except UnicodeEncodeError:
        raise build_field_error(field, "valid Unicode without lone surrogates", value) from None


def _normalize_text(field: str, text: str) -> str:
    if unicodedata.is_normalized("NFC", text):
        return text
    # Normalization takes quadratic time in the length of a run of marks.
    if run := _LONG_MARK_RUN.search("".join(map(unicodedata.category, text))):
        unit = "consecutive combining marks and is not in Unicode form NFC"
        check_limit(field, len(run[0]) // 2, record_limits.MAX_COMBINING_MARKS, unit)
    return unicodedata.normalize("NFC", text)


def validate_name(field: str, value: object) -> str:
    """Return a worker ID, a trial, a lineage element or an evidence ID, in Unicode form NFC."""
    if not isinstance(value, str) or not value:
        raise build_field_error(field, "a non-empty string", value)
    check_limit(field, len(value), record_limits.MAX_ID_LENGTH, "characters")
    # The same file name is composed on Linux and decomposed on macOS. NFC can be longer.
    name = _normalize_text(field, _validate_text(field, value))
    check_limit(field, len(name), record_limits.MAX_ID_LENGTH, "characters")
    return name


def validate_tag_value(field: str, value: object) -> str:
    """Return the value of a tag, which is a name or the empty string."""
    if not isinstance(value, str):
        raise build_field_error(field, "a string", value)
    return validate_name(field, value) if value else ""


def are_plain_names(values: Collection[Any]) -> bool:
    """Return whether all `values` are ASCII strings that `validate_name` returns unchanged."""
    return (
        set(map(type, values)) == {str}
        and all(values)
        and max(map(len, values)) <= record_limits.MAX_ID_LENGTH
        and "".join(values).isascii()
    )


def validate_names(field: str, values: Collection[Any]) -> list[str]:
    """Return the elements of the list `field`, each checked by `validate_name`."""
    if are_plain_names(values):
        return list(values)
    return [validate_name(f"{field}[{index}]", value) for index, value in enumerate(values)]


def validate_path(lineage: object, worker_id: object) -> list[str]:
    """Return the lineage followed by the worker ID."""
    if not isinstance(lineage, list | Sequence) or isinstance(lineage, str | bytes):
        raise build_field_error("lineage", "a list of strings", lineage)
    check_limit("lineage", len(lineage), record_limits.MAX_LINEAGE_DEPTH, "elements")
    path = validate_names("lineage", lineage)
    path.append(validate_name("worker_id", worker_id))
    return path


def is_list_like(value: object) -> bool:
    """Return whether `value` is a list, tuple, set, array or another collection of elements."""
    return type(value) is list or (
        isinstance(value, Collection) and not isinstance(value, str | bytes | Mapping)
    )


def split_evidence(
    evidence: Any, can_be_empty: bool = False
) -> list[tuple[str, int, Collection[Any]]]:
    """Return the field name, kind mask and unchecked IDs of each non-empty list in `evidence`."""
    if is_list_like(evidence):
        id_lists = [("evidence", UNSPECIFIED_KIND_MASK, evidence)]
    elif isinstance(evidence, dict | Mapping):
        id_lists = []
        for kind, ids in evidence.items():
            if kind not in KIND_MASKS:
                raise build_unknown_field_error(kind, KIND_MASKS, "evidence.")
            if not is_list_like(ids):
                raise build_field_error(f"evidence.{kind}", "a list of IDs", ids)
            id_lists.append((f"evidence.{kind}", KIND_MASKS[kind], ids))
    else:
        raise build_field_error("evidence", "a list of IDs or an object of lists by kind", evidence)
    id_count = sum(len(ids) for _, _, ids in id_lists)
    if id_count == 0 and not can_be_empty:
        raise build_field_error("evidence", "non-empty", evidence)
    check_limit("evidence", id_count, record_limits.MAX_IDS_PER_RECORD, "IDs")
    return [id_list for id_list in id_lists if len(id_list[2])]


def _convert_json_value(field: str, value: object, depth: int) -> object:
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, str):
        return _validate_text(field, value)
    if isinstance(value, int | numbers.Real):
        number = validate_number(field, value)
        if not math.isfinite(number):
            raise build_field_error(field, "finite", value)
        return int(value) if isinstance(value, int | numbers.Integral) else number
    check_limit("metadata", depth, record_limits.MAX_METADATA_DEPTH, "levels of nesting")
    if isinstance(value, list | tuple):
        return [
            _convert_json_value(f"{field}[{index}]", item, depth + 1)
            for index, item in enumerate(value)
        ]
    if not isinstance(value, dict | Mapping) or not all(isinstance(key, str) for key in value):
        raise build_field_error(field, "a JSON value with string keys", value)
    return {
        _validate_text(field, key): _convert_json_value(f"{field}.{key[:100]}", item, depth + 1)
        for key, item in value.items()
    }


def encode_metadata(metadata: object) -> bytes:
    """Return `metadata` as compact JSON with sorted keys; no bytes if it is None or empty."""
    if metadata is None or metadata == {}:
        return b""
    if not isinstance(metadata, dict | Mapping):
        raise build_field_error("metadata", "an object", metadata)
    encoded = _METADATA_ENCODER.encode(_convert_json_value("metadata", metadata, depth=1))
    unmarked = {key: metadata[key] for key in metadata if key not in record_limits.EXPORT_FIELDS}
    max_size = record_limits.MAX_METADATA_SIZE
    if len(encoded) > max_size and len(unmarked) < len(metadata):
        encode_metadata(unmarked)
        max_size = record_limits.MAX_MARKED_METADATA_SIZE
    check_limit("metadata", len(encoded), max_size, "bytes")
    return encoded

"""Validation of a run's configuration and other small request documents."""

import contextlib
import json
import math
import numbers
import re
import reprlib
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from itertools import chain
from typing import Any, TypeVar

import msgspec

from forkline.backup_schema import RestoredRunRequest
from forkline.errors import InvalidRequestError, LimitExceededError
from forkline.records.validation import validate_tag_value
from forkline.schema import (
    DESIGN_OPTION_NAMES,
    MAX_OPTION_BYTES,
    MAX_ROSTER_LENGTH,
    SIDE_OPTION_NAMES,
    MethodOptions,
    PoolingOptions,
    RunConfig,
    RunFilter,
    RunInfo,
    RunRequest,
    get_method_fields,
)

DocumentT = TypeVar("DocumentT", bound=msgspec.Struct)

MAX_DOCUMENT_VALUES = MAX_ROSTER_LENGTH + 1000
MAX_VALUES_WITH_TESTS = 4_000_000  # of a document whose roster lists tests
_MAX_FIELD_DEPTH = 3  # a value of `missing_score` by metric, in `sides`
_NAMING_FIELDS = (
    "metric",
    "cluster_by",
    "score_range",
    "where",
    "missing_score",
    "stratify_by",
    "stratum_weights",
    "weight_by",
)
_TIME_FIELDS = ("created_after", "created_before")
_ERROR_LOCATION = re.compile(r"(?P<reason>.*) - at (?:`key` in )?`\$\.(?P<field>\w+)\S*`")


def decode_document(body: bytes, document_type: type[DocumentT]) -> DocumentT:
    """Return the JSON object in `body` as a `document_type`. An empty body gives the defaults."""
    # Unlike msgspec, `json` accepts NaN and lone surrogates, so validation can name the field.
    try:
        text = body.decode(json.detect_encoding(body), "surrogatepass")
        _check_value_count(text)
        fields = json.loads(text) if body.strip() else {}
    except LimitExceededError:
        raise
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the request body is malformed JSON: {error}") from None
    if not isinstance(fields, dict):
        raise InvalidRequestError(f"the request body must be an object, got {reprlib.repr(fields)}")
    return convert_document(fields, document_type)


def _check_value_count(text: str) -> None:
    """Refuse JSON whose values would take seconds and gigabytes to build."""
    if len(text) <= MAX_DOCUMENT_VALUES:
        return
    max_count = MAX_VALUES_WITH_TESTS if '"tests"' in text else MAX_DOCUMENT_VALUES
    unescaped = text.replace("\\\\", "").replace('\\"', "")
    # Each value after the first follows one of these characters, outside a string.
    structure = "".join(unescaped.split('"', 2 * max_count + 1)[::2])
    string_count = unescaped.count('"') // 2
    if max(string_count, sum(map(structure.count, ",:[{"))) > max_count:
        raise LimitExceededError(
            f"the request body exceeds the limit of {max_count:,} JSON keys and values; "
            f"a roster holds at most {MAX_ROSTER_LENGTH:,} IDs, and its packed form lists each "
            "test once",
            field="body",
        )


def convert_document(fields: Mapping[str, object], document_type: type[DocumentT]) -> DocumentT:
    """Return `fields` as a `document_type`. A field whose value is None has its default.

    Raises:
        InvalidRequestError: The message names the field and its value.
    """
    known_names = document_type.__struct_fields__
    for name in fields:
        if name not in known_names:
            raise InvalidRequestError(
                f"unknown field {name[:100]!r}; expected one of {sorted(known_names)}"
            )
    values = {name: convert_value(value) for name, value in fields.items() if value is not None}
    try:
        document = msgspec.convert(values, document_type)
        msgspec.json.encode(document)
    except UnicodeEncodeError as error:
        names = (name for name, value in values.items() if repr(error.object) in repr(value))
        field = next(names, "text")
        raise InvalidRequestError(
            f"invalid {field}: {reprlib.repr(error.object)} has a lone surrogate", field=field
        ) from None
    except msgspec.ValidationError as error:
        if (match := _ERROR_LOCATION.fullmatch(str(error))) is None:
            raise InvalidRequestError(str(error)) from None
        field = match["field"]
        raise InvalidRequestError(
            f"invalid {field}={reprlib.repr(fields[field])}: {match['reason']}", field=field
        ) from None
    try:
        return validate_names(document)
    except InvalidRequestError:
        if isinstance(document, RunRequest):
            return document  # 0.3.0 stored such names; `Lifecycle.create_run` refuses a new run
        raise


def validate_names(document: DocumentT) -> DocumentT:
    """Convert the metrics and tags in the options of the method as those in records are."""
    if not isinstance(document, MethodOptions) or isinstance(document, RestoredRunRequest):
        return document
    names = [name for name in _NAMING_FIELDS if getattr(document, name, None)]
    values = {name: _normalize_value(name, getattr(document, name)) for name in names}
    if isinstance(document, PoolingOptions):
        values["sides"] = tuple(map(validate_names, document.sides))
    return msgspec.structs.replace(document, **values)


def check_option_size(config: RunConfig) -> RunConfig:
    """Return `config`, or raise `InvalidRequestError` if its run could not store a result."""
    names = MethodOptions.__struct_fields__
    sizes = {name: len(msgspec.msgpack.encode(getattr(config, name))) for name in names}
    if (size := sum(sizes.values())) > MAX_OPTION_BYTES:
        field = max(sizes, key=sizes.__getitem__)
        raise InvalidRequestError(
            f"the options may take {MAX_OPTION_BYTES} bytes, got {size}, of which {field} takes "
            f"{sizes[field]}",
            field=field,
        )
    return config


def _normalize_value(field: str, value: object) -> object:
    if isinstance(value, dict):
        items = {_normalize_value(field, k): _normalize_value(field, v) for k, v in value.items()}
        if len(items) < len(value):
            message = f"invalid {field}={reprlib.repr(value)}: two keys have one Unicode form NFC"
            raise InvalidRequestError(message, field=field)
        return items
    try:
        return validate_tag_value(field, value) if isinstance(value, str) else value
    except LimitExceededError as error:
        raise InvalidRequestError(str(error), field=field) from None


def build_pooling_options(**fields: object) -> PoolingOptions:
    """Validate the keyword arguments of `pool`, `explain` or `compare`. None selects a default.

    Raises:
        InvalidRequestError: The message names the argument and its value.
    """
    if isinstance(fixed_kinds := fields.get("fixed_kinds"), str):
        fields["fixed_kinds"] = [fixed_kinds]
    return convert_document(fields, PoolingOptions)


def resolve_pooling_options(
    runs: Sequence[RunConfig | RunInfo], overrides: Mapping[str, object]
) -> PoolingOptions:
    """Return `overrides`, with the value that `runs` declare for each option that is None in it.

    Each of two `runs` keeps its own SIDE_OPTION_NAMES.

    Raises:
        InvalidRequestError: An override is invalid, or the runs differ in an option without one.
    """
    given = {name: value for name, value in overrides.items() if value is not None}
    declarations = [apply_overrides(get_method_fields(run), given) for run in runs]
    fields: dict[str, object] = {}
    for name, value in chain.from_iterable(item.items() for item in declarations):
        first = fields.setdefault(name, value)
        if first != value and name not in (*given, *DESIGN_OPTION_NAMES):
            raise InvalidRequestError(
                f"the runs were created with {name}={first!r} and {value!r}; "
                f"choose a value for {name}",
                field=name,
            )
    if len(runs) > 1:
        build_pooling_options(**declarations[0])  # so that an error names the option, not `sides`
        fields = {name: fields[name] for name in fields if name not in SIDE_OPTION_NAMES} | given
        fields["fixed_kinds"] = declarations[0]["fixed_kinds"]  # a union of the runs needs them
        fields["sides"] = [
            {name: item[name] for name in SIDE_OPTION_NAMES if name in item}
            for item in declarations
        ]
    return build_pooling_options(**fields)


def apply_overrides(declared: Mapping[str, Any], given: Mapping[str, Any]) -> dict[str, Any]:
    """Return the `given` options of the method, and the others that are `declared` as not None."""
    fields = {name: value for name, value in declared.items() if value is not None}
    if given.get("stratify_by") not in (None, declared.get("stratify_by")):
        fields.pop("stratum_weights", None)  # they are for the values of another tag
    return {**fields, **given}


def build_run_filter(**fields: object) -> RunFilter:
    """Validate the filters of the run list. None selects a default.

    A time is Unix seconds, or an ISO 8601 date or time as an object or as text. It is in UTC unless
    it has an offset.
    """
    times = {name: _parse_time(name, fields.get(name)) for name in _TIME_FIELDS}
    return convert_document(fields | times, RunFilter)


def _parse_time(field: str, value: object) -> float | None:
    if value is None:
        return None
    with contextlib.suppress(ValueError):
        if re.match(r"\d{4}-|\d{8}(T|$)", str(value)):
            time = datetime.fromisoformat(str(value))
            return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
        if math.isfinite(seconds := float(str(value))):
            return seconds
    raise InvalidRequestError(
        f"invalid {field}={reprlib.repr(value)}: expected a date such as 2027-01-31, a time such "
        "as 2027-01-31T08:00:00Z, or Unix seconds",
        field=field,
    )


def require_type(name: str, value: object, expected_type: Any, description: str) -> None:
    """Raise `InvalidRequestError` unless the argument `name` is an instance of `expected_type`."""
    if not isinstance(value, expected_type):
        raise InvalidRequestError(
            f"{name} must be {description}, got {reprlib.repr(value)}", field=name
        )


def convert_value(value: object, depth: int = 0) -> object:
    """Return containers as built-in types, a NumPy scalar as a number, and 200.0 as 200."""
    if isinstance(value, str):
        return str.__str__(value)  # msgspec encodes no subclass, such as NumPy's
    if isinstance(value, int | bytes) or depth > _MAX_FIELD_DEPTH:
        return value
    if type(value) is list and set(map(type, value)) == {str}:  # such as a roster's
        return value
    if type(value) is not dict and isinstance(value, numbers.Real):
        number = float(value)
        return int(number) if number.is_integer() and abs(number) < 2**53 else number
    if isinstance(value, dict | Mapping):
        return {key: convert_value(item, depth + 1) for key, item in value.items()}
    if getattr(value, "shape", None) == () and hasattr(value, "item"):  # it cannot be iterated
        return convert_value(value.item(), depth + 1)
    if isinstance(value, Iterable):
        return [convert_value(item, depth + 1) for item in value]
    return value

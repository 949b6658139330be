"""The general parser of JSON records. It needs no compiled code, and alone reports errors."""

import json
import re
from collections.abc import Iterator
from typing import Any

from forkline.errors import InvalidRecordError
from forkline.records.canonical import encode_fields
from forkline.records.validation import JsonObject

_VALUE_START = re.compile(r"[^ \t\r\n]")


def _load_json(text: bytes) -> Any:
    # Unlike msgspec, `json` accepts NaN and lone surrogates, so validation can name the field.
    try:
        return json.loads(text.decode(), object_pairs_hook=JsonObject)
    except UnicodeDecodeError as error:
        line_offset = text.count(b"\n", 0, error.start)
        message = f"text is not UTF-8 at byte 0x{text[error.start]:02x}"
    except json.JSONDecodeError as error:
        line_offset = error.lineno - 1
        context = error.doc[max(0, error.pos - 30) : error.pos + 10]
        message = f"malformed JSON near {context!r}: {error.msg.removesuffix(' at')}"
    except ValueError:
        line_offset, message = 0, "malformed JSON: an integer has too many digits"
    if line_offset:
        message += f" (at line {line_offset + 1} of the record)"
    raise InvalidRecordError(message)


def encode_json_record(text: bytes) -> bytes:
    """Return the stored record of one JSON object. This is the general parser."""
    return encode_fields(_load_json(text))


def iterate_json_records(text: str) -> Iterator[Any]:
    """Yield each unvalidated record of a sequence of objects and arrays. Raises `ValueError`."""
    decoder, offset = json.JSONDecoder(object_pairs_hook=JsonObject), 0
    while start := _VALUE_START.search(text, offset):
        value, offset = decoder.raw_decode(text, start.start())
        yield from value if value and isinstance(value, list) else [value]


def encode_regular_records(data: bytes) -> list[bytes] | None:
    """Return the records of a short, valid sequence of objects and arrays, or else None."""
    try:
        return list(map(encode_fields, iterate_json_records(data.decode())))
    except (ValueError, RecursionError):
        return None

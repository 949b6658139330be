"""The general parser of JSON records. It needs no compiled code, and alone reports errors."""

import json
from typing import Any

from forkline.errors import InvalidRecordError
from forkline.records.canonical import encode_fields
from forkline.records.validation import JsonObject

_WHITESPACE = " \t\r\n"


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


def encode_regular_records(data: bytes) -> list[bytes] | None:
    """Return the records of a short, valid sequence of objects and arrays, or else None."""
    decoder = json.JSONDecoder(object_pairs_hook=JsonObject)
    records: list[bytes] = []
    try:
        text = data.decode()
        while text := text.lstrip(_WHITESPACE):
            value, end = decoder.raw_decode(text)
            records += map(encode_fields, value if value and isinstance(value, list) else [value])
            text = text[end:]
    except (ValueError, RecursionError):
        return None
    return records

"""JSON text of a record's fields, for the compiled parser here or on a node."""

import msgspec

_encode, _decode = msgspec.json.Encoder().encode, msgspec.json.Decoder().decode


def encode_plain_json(fields: object) -> bytes | None:
    """Return `fields` as JSON, or None unless that text means exactly the same.

    msgspec silently encodes NaN as null, bytes as base64 and a set as a list. Such fields need
    `Record.from_dict`, which converts them or names the field and the value.
    """
    try:
        text = _encode(fields)
        return text if type(fields) is dict and _decode(text) == fields else None
    except (msgspec.MsgspecError, ValueError, TypeError, OverflowError, RecursionError):
        return None

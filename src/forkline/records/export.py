"""Rendering of stored records as NDJSON that can be submitted again."""

import msgspec
import numpy as np

from forkline.errors import CorruptDataError
from forkline.records import canonical
from forkline.records.encoding import Buffer, split_records
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.intrinsics import Bytes, compile_kernel, encode_hex_key, view_bytes
from forkline.records.layout import KEY_SIZE, KIND_MASKS, UNSPECIFIED_KIND_MASK
from forkline.records.structure import is_record_buffer

_QUOTE, _COMMA, _OPEN_ARRAY, _CLOSE_ARRAY = b'",[]'
_ELEMENT_SIZE = SHA256_HEX_LENGTH + len(b'"",')
# JSON permits these in a string, but `str.splitlines` and some HTTP clients end a line at them.
_LINE_BREAK_ESCAPES = {char.encode(): b"\\u%04x" % ord(char) for char in "\x85\u2028\u2029"}


@compile_kernel
def _render_digests(keys: bytes, masks: bytes, kind_mask: int, text: Bytes) -> int:
    """Write the keys of one kind as a JSON array; return its size, or 0 if there are none."""
    end = 0
    for index in range(len(masks)):
        if masks[index] & kind_mask:
            text[end] = _COMMA
            text[end + 1] = text[end + _ELEMENT_SIZE - 1] = _QUOTE
            encode_hex_key(keys, index * KEY_SIZE, text, end + 2)
            end += _ELEMENT_SIZE
    text[0], text[end] = _OPEN_ARRAY, _CLOSE_ARRAY
    return end + 1 if end else 0


def _render_evidence(sections: canonical.Sections) -> object:
    """Return a value whose JSON equals that of `canonical.decode_evidence`."""
    if sections.names or sections.scores:
        return canonical.decode_evidence(sections)
    keys, masks = sections.keys, sections.masks
    text = np.empty(len(masks) * _ELEMENT_SIZE + 1, np.uint8)
    if masks[0] == UNSPECIFIED_KIND_MASK:
        return msgspec.Raw(text.data[: _render_digests(keys, masks, masks[0], text)])
    evidence = {}
    for kind, kind_mask in KIND_MASKS.items():
        if size := _render_digests(keys, masks, kind_mask, text):
            evidence[kind] = msgspec.Raw(bytes(text.data[:size]))
    return evidence


def render_ndjson(buffer: Buffer) -> bytes:
    """Return one line of JSON for each stored record of a record buffer.

    Raises:
        CorruptDataError: A record is structurally invalid.
    """
    if not is_record_buffer(view_bytes(buffer)):
        raise CorruptDataError("a record buffer holds a malformed stored record")
    records = (
        canonical.decode_fields(stored, _render_evidence) for stored in split_records(buffer)
    )
    ndjson = msgspec.json.Encoder().encode_lines(records)
    if not ndjson.isascii():
        for line_break, escape in _LINE_BREAK_ESCAPES.items():
            ndjson = ndjson.replace(line_break, escape)
    return ndjson

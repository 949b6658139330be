"""Recognition of an ordinary submission in received bytes, free of I/O.

The *key* of a head is its request line and the header lines that the general path interprets,
without the value of Content-Length, and with a verified token's claims in place of the token. Heads
with equal keys get the same decision, so Python judges the first and stores a *template*. Header
order is part of the key; trace IDs and the like are not.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    are_texts_equal,
    cast_to_array,
    compile_kernel,
    copy_bytes,
    load_word,
    store_word,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.json_tokens import (
    CLOSE_ARRAY,
    COLON,
    COMMA,
    DECLINED,
    OPEN_ARRAY,
    OPEN_OBJECT,
    SPACE,
    peek_byte,
    skip_literal,
    skip_whitespace,
)
from forkline.records.kernels.record_writer import convert_record
from forkline.records.kernels.workspace import Workspace
from forkline.server.http.kernels.poll_state import (
    MAX_CHUNK_COUNT,
    MAX_HEAD_SIZE,
    MAX_KEY_SIZE,
    MAX_RECORD_COUNT,
    MAX_REQUEST_SIZE,
    MAX_STORED_SIZE,
    PollState,
)
from forkline.server.http.kernels.token_scanner import NO_EXPIRY, scan_token

INCOMPLETE = CHUNKED = -2
# The first rows of `PollState.header_names`.
SCANNED_HEADERS = ("content-length", "transfer-encoding", "authorization")
_CONTENT_LENGTH, _TRANSFER_ENCODING, _AUTHORIZATION = range(len(SCANNED_HEADERS))

_POST, _LINE_END = (int.from_bytes(word, "little") for word in (b"POST ", b"\r\n"))
_IS_TEXT = np.array([0x20 <= byte < 0x7F or byte == 9 for byte in range(256)])
_LOWERCASE_NAME_BYTES = np.array(
    [bytes([c]).lower()[0] if bytes([c]).isalnum() or c in b"-_" else 0 for c in range(256)]
)
_DIGIT_VALUES = np.array(
    [int(chr(c), 16) if c in b"0123456789abcdefABCDEF" else 16 for c in range(256)]
)
_MAX_DIGIT_COUNT = 8
_MAX_GAP_SIZE = 256  # of whitespace around a record
_MAX_PROBE_COUNT = 32
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@compile_inline_helper
def _skip_line(text: Bytes, position: int) -> int:
    while _IS_TEXT[peek_byte(text, position)]:
        position += 1
    return skip_literal(text, position, _LINE_END)


@compile_inline_helper
def _read_digits(text: Bytes, start: int, base: int) -> tuple[int, int]:
    """Return the end of the digits at `start`, and their value."""
    position, value = start, 0
    while position < start + _MAX_DIGIT_COUNT and _DIGIT_VALUES[peek_byte(text, position)] < base:
        position, value = position + 1, value * base + _DIGIT_VALUES[peek_byte(text, position)]
    return position, value


@compile_inline_helper
def _find_header_name(state: PollState, name: Bytes) -> int:
    for row in range(state.header_name_count):
        if state.header_names[row, 0] == len(name):
            difference = 0
            for index in range(len(name)):
                expected = state.header_names[row, index + 1]
                difference |= _LOWERCASE_NAME_BYTES[name[index]] ^ expected
            if difference == 0:
                return row
    return -1


@compile_inline_helper
def _extend_key(state: PollState, text: Bytes) -> bool:
    if state.key_size + len(text) > MAX_KEY_SIZE:
        return False
    copy_bytes(text, 0, state.key, state.key_size, len(text))
    state.key_size += len(text)
    return True


@compile_inline_helper
def _extend_key_by_claims(state: PollState, line: Bytes) -> bool:
    start = len(line)
    while start > 0 and line[start - 1] != SPACE:
        start -= 1
    size = scan_token(state, line[start:])
    return (
        size != DECLINED
        and _extend_key(state, line[:start])
        and _extend_key(state, state.claims[:size])
    )


@compile_helper
def scan_head(state: PollState, data: Bytes) -> tuple[int, int]:
    """Set `state.key`; return the head's size or DECLINED, and the body's size or CHUNKED."""
    text = data[:MAX_HEAD_SIZE]
    state.key_size, state.expires_at, body_size = 0, NO_EXPIRY, DECLINED
    start = _skip_line(text, skip_literal(text, 0, _POST))
    if start == DECLINED or not _extend_key(state, text[:start]):
        return DECLINED, 0
    while skip_literal(text, start, _LINE_END) == DECLINED:
        colon = start
        while _LOWERCASE_NAME_BYTES[peek_byte(text, colon)]:
            colon += 1
        end = _skip_line(text, colon)
        if colon == start or peek_byte(text, colon) != COLON or end == DECLINED:
            return DECLINED, 0
        row = _find_header_name(state, text[start:colon])
        if row in (_CONTENT_LENGTH, _TRANSFER_ENCODING) and body_size != DECLINED:
            return DECLINED, 0
        if row == _CONTENT_LENGTH:
            position = colon + 1
            while peek_byte(text, position) == SPACE:
                position += 1
            position, body_size = _read_digits(text, position, 10)
            if body_size == 0 or position + 2 != end:
                return DECLINED, 0
            # A line feed marks the position of Content-Length: no other line of a key is empty.
            start = end - 1
        elif row == _AUTHORIZATION and state.has_signing_key:
            if not _extend_key_by_claims(state, text[start : end - 2]):
                return DECLINED, 0
            start = end - 2
        if row >= 0 and not _extend_key(state, text[start:end]):
            return DECLINED, 0
        start, body_size = end, CHUNKED if row == _TRANSFER_ENCODING else body_size
    return DECLINED if body_size == DECLINED else start + 2, body_size


@compile_helper
def find_bucket(state: PollState) -> int:
    """Return the bucket of the template of `state.key`, or else a free one, or DECLINED."""
    store_word(state.key, state.key_size, 0)
    mixed = np.uint64(state.hash_seed)
    for offset in range(0, state.key_size, 8):
        mixed = (mixed ^ load_word(state.key, offset)) * _HASH_MULTIPLIER
        mixed ^= mixed >> np.uint64(32)
    state.key_hash = to_int(mixed >> np.uint64(1))
    for step in range(_MAX_PROBE_COUNT):
        bucket = (state.key_hash + step) & (len(state.buckets) - 1)
        row = state.buckets[bucket] - 1
        if row < 0 or (
            state.templates[row].key_hash == state.key_hash
            and state.templates[row].key_size == state.key_size
            and are_texts_equal(state.keys[row], 0, state.key, 0, state.key_size)
        ):
            return int(bucket)
    return DECLINED


@compile_kernel
def add_template(
    states: Any, head: bytes, run: int, encoding_index: int, is_last: bool, expects_continue: bool
) -> None:
    """Store the decision for the key of `head`. The table must not be full."""
    state = states[0]
    head_size, _ = scan_head(state, cast_to_array(head))
    bucket = find_bucket(state) if head_size == len(head) else DECLINED
    if bucket == DECLINED or state.buckets[bucket]:
        return
    template = state.templates[state.template_count]
    template.key_hash, template.key_size = state.key_hash, state.key_size
    template.run, template.encoding_index = run, encoding_index
    template.is_last, template.expects_continue = is_last, expects_continue
    copy_bytes(state.key, 0, state.keys[state.template_count], 0, state.key_size)
    state.template_count += 1
    state.buckets[bucket] = state.template_count


@compile_inline_helper
def _expect_line_end(text: Bytes, position: int) -> int:
    end = skip_literal(text, position, _LINE_END)
    is_cut = position >= len(text) or (position + 1 == len(text) and text[position] == 13)
    return INCOMPLETE if is_cut else end


@compile_helper
def read_chunks(text: Bytes, content: Bytes) -> int:
    """Return the content size of the chunked body that is all of `text`, INCOMPLETE or DECLINED.

    The content is copied to `content` unless that is empty. Extensions and trailers are declined.
    """
    position = content_size = 0
    for _ in range(MAX_CHUNK_COUNT):
        digits_end, size = _read_digits(text, position, 16)
        if digits_end == position < len(text) or content_size + size > MAX_REQUEST_SIZE:
            return DECLINED
        start = _expect_line_end(text, digits_end)
        position = _expect_line_end(text, start + size) if start >= 0 else start
        if position < 0:
            return position
        if size == 0:
            return content_size if position == len(text) else DECLINED
        if len(content):
            copy_bytes(text, start, content, content_size, size)
        content_size += size
    return DECLINED


@compile_inline_helper
def _skip_gap(text: Bytes, position: int) -> int:
    return skip_whitespace(text[: position + _MAX_GAP_SIZE], position)


@compile_helper
def convert_body(state: PollState, workspace: Workspace, body: Bytes) -> int:
    """Append the records of `body` to `state.stored`, without IDs; return their number or 0."""
    output = state.stored[state.stored_size :][:MAX_STORED_SIZE]
    position = _skip_gap(body, 0)
    is_array = peek_byte(body, position) == OPEN_ARRAY
    position, size = _skip_gap(body, position + is_array), 0
    for count in range(1, MAX_RECORD_COUNT + 1):
        if peek_byte(body, position) != OPEN_OBJECT:
            break
        text_size, stored_size = convert_record(body[position:], workspace, output[size:])
        if text_size == DECLINED:
            break
        position, size = _skip_gap(body, position + text_size), size + stored_size
        separator = peek_byte(body, position)
        position = _skip_gap(body, position + is_array)
        if position == len(body) and (not is_array or separator == CLOSE_ARRAY):
            state.stored_size += size
            return count
        if is_array and separator != COMMA:
            break
    return 0

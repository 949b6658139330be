"""Reading and writing of JSON's punctuation and strings.

A reader takes a position in `text` and returns the position after what it read, or DECLINED. Given
DECLINED it returns that, so a caller can read a sequence and check only the last position.
"""

import numpy as np

from forkline.compiled.intrinsics import (
    VECTOR_SIZE,
    Bytes,
    copy_vector,
    find_special_byte,
    load_byte,
    store_byte,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper

DECLINED = -1
QUOTE, BACKSLASH, COMMA, COLON, SPACE = b'"\\,: '
OPEN_OBJECT, CLOSE_OBJECT, OPEN_ARRAY, CLOSE_ARRAY = b"{}[]"
NULL, TRUE, FALSE = (int.from_bytes(word, "little") for word in (b"null", b"true", b"false"))

_LETTER_U = ord("u")
_ESCAPED_BY_LETTER = dict(zip(b'"\\/bfnrt', b'"\\/\b\f\n\r\t', strict=True))
_UNESCAPED = np.array([_ESCAPED_BY_LETTER.get(letter, -1) for letter in range(256)])
_ESCAPE_LETTERS = np.full(128, _LETTER_U)
_ESCAPE_LETTERS[list(_ESCAPED_BY_LETTER.values())] = list(_ESCAPED_BY_LETTER)
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_HEX_VALUES = np.array([_HEX_DIGITS.tobytes().find(bytes([c]).lower()) for c in range(256)])
# A string of these code points is in Unicode form NFC, and none but the ASCII ones is whitespace:
# Latin, Greek, Cyrillic, Hebrew, Arabic, punctuation, symbols, kana, Han, Hangul and emoji.
NORMALIZED_RANGES = np.array([
    (0x0000, 0x0084), (0x00A1, 0x02FF), (0x0388, 0x0482), (0x048A, 0x0590), (0x05D0, 0x05F4),
    (0x0620, 0x064A), (0x1E00, 0x1F70), (0x200B, 0x2027), (0x2030, 0x205E), (0x2060, 0x20CF),
    (0x2190, 0x2328), (0x2460, 0x27FF), (0x3001, 0x3029), (0x3041, 0x3098), (0x309B, 0x9FFF),
    (0xAC00, 0xD7A3), (0xFE0F, 0xFE0F), (0xFF01, 0xFFEE), (0x1F000, 0x1FAFF),
])  # fmt: skip


@compile_inline_helper
def peek_byte(text: Bytes, position: int) -> int:
    """Return the byte at `position`, or 0 if there is none."""
    return load_byte(text, position) if np.uint64(position) < np.uint64(len(text)) else 0


@compile_inline_helper
def skip_whitespace(text: Bytes, position: int) -> int:
    """Return the position of the next byte that is not whitespace."""
    character = peek_byte(text, position)
    while character <= SPACE and (1 << character) & (1 << SPACE | 1 << 9 | 1 << 10 | 1 << 13):
        position += 1
        character = peek_byte(text, position)
    return position


@compile_inline_helper
def skip_character(text: Bytes, position: int, character: int) -> int:
    """Read `character` and the whitespace around it."""
    if peek_byte(text, position) != character:
        position = skip_whitespace(text, position)
        if peek_byte(text, position) != character:
            return DECLINED
    return skip_whitespace(text, position + 1)


@compile_inline_helper
def skip_literal(text: Bytes, position: int, literal: int) -> int:
    """Read the non-zero bytes of the little-endian integer `literal`."""
    while literal:
        if peek_byte(text, position) != literal & 0xFF:
            return DECLINED
        position, literal = position + 1, literal >> 8
    return position


@compile_inline_helper
def open_container(text: Bytes, position: int, opener: int) -> tuple[int, bool]:
    """Read `[` or `{`, and all of an empty container. Also return whether a member follows."""
    position = skip_character(text, position, opener)
    if peek_byte(text, position) == opener + (CLOSE_ARRAY - OPEN_ARRAY):
        return position + 1, False
    return position, position != DECLINED


@compile_inline_helper
def advance_container(text: Bytes, position: int, closer: int) -> tuple[int, bool]:
    """Read a comma or `closer`. Also return whether a member follows."""
    position = skip_whitespace(text, position)
    character = peek_byte(text, position)
    if character == COMMA:
        return skip_whitespace(text, position + 1), True
    return position + 1 if character == closer else DECLINED, False


@compile_inline_helper
def _read_code_unit(text: Bytes, position: int) -> int:
    """Return the value of the escape `\\uXXXX` at `position`, or a negative number."""
    if peek_byte(text, position) != BACKSLASH or peek_byte(text, position + 1) != _LETTER_U:
        return -1
    value = 0
    for index in range(2, 6):
        value = value << 4 | _HEX_VALUES[peek_byte(text, position + index)]
    return value


@compile_inline_helper
def _read_code_point(text: Bytes, position: int) -> tuple[int, int]:
    """Read an escape or a UTF-8 sequence; return its code point, negative if invalid, and end."""
    first = peek_byte(text, position)
    if first == BACKSLASH:
        if peek_byte(text, position + 1) != _LETTER_U:
            return _UNESCAPED[peek_byte(text, position + 1)], position + 2
        value, low = _read_code_unit(text, position), _read_code_unit(text, position + 6)
        if 0xD800 <= value < 0xDC00 <= low < 0xE000:
            return 0x10000 + (value - 0xD800 << 10) + low - 0xDC00, position + 12
        size = 6
    elif 0xC2 <= first <= 0xF4:
        size = 2 + (first >= 0xE0) + (first >= 0xF0)
        value = first & 0x7F >> size
        for index in range(1, size):
            continuation = peek_byte(text, position + index) - 0x80
            value = value << 6 | (continuation if continuation < 0x40 else -0x80)
        if value < 1 << 5 * size - 4:  # overlong
            value = -1
    else:
        return first if SPACE <= first < 0x80 else -1, position + 1
    return -1 if 0xD800 <= value < 0xE000 or value > 0x10FFFF else value, position + size


@compile_inline_helper
def _write_code_point(output: Bytes, offset: int, value: int) -> int:
    size = 1 + (value >= 0x80) + (value >= 0x800) + (value >= 0x10000)
    for index in range(size - 1, 0, -1):
        store_byte(output, offset + index, 0x80 | value & 0x3F)
        value >>= 6
    store_byte(output, offset, value | 0xF00 >> size if size > 1 else value)
    return offset + size


@compile_inline_helper
def write_literal(output: Bytes, offset: int, literal: int) -> int:
    """Write the non-zero bytes of the little-endian integer `literal`, and return their end."""
    while literal:
        store_byte(output, offset, literal)
        offset, literal = offset + 1, literal >> 8
    return offset


@compile_inline_helper
def needs_escape(character: int) -> bool:
    """Return whether JSON must escape this code point."""
    return (character < SPACE) | (character == QUOTE) | (character == BACKSLASH)


@compile_inline_helper
def write_escape(output: Bytes, offset: int, character: int) -> int:
    """Write the shortest escape of a `character` that needs one, and return its end."""
    letter = _ESCAPE_LETTERS[character]
    offset = write_literal(output, offset, BACKSLASH | letter << 8)
    if letter != _LETTER_U:
        return offset
    digits = to_int(_HEX_DIGITS[character >> 4]) | to_int(_HEX_DIGITS[character & 15]) << 8
    return write_literal(output, offset, 0x3030 | digits << 16)


@compile_inline_helper
def _is_normalized(code_point: int) -> bool:
    is_found = False
    for index in range(len(NORMALIZED_RANGES)):
        is_found |= NORMALIZED_RANGES[index, 0] <= code_point <= NORMALIZED_RANGES[index, 1]
    return is_found


@compile_helper
def _finish_string(
    text: Bytes, position: int, output: Bytes, offset: int, is_name: bool
) -> tuple[int, int]:
    while True:
        if position + VECTOR_SIZE <= len(text):
            copy_vector(text, position, output, offset)
            size = find_special_byte(text, position)
            position, offset = position + size, offset + size
            if size == VECTOR_SIZE:
                continue
        if peek_byte(text, position) == QUOTE:
            return position + 1, offset
        code_point, position = _read_code_point(text, position)
        if code_point < 0 or (is_name and code_point >= 0x80 and not _is_normalized(code_point)):
            return DECLINED, offset
        if not is_name and needs_escape(code_point):
            offset = write_escape(output, offset, code_point)
        else:
            offset = _write_code_point(output, offset, code_point)


@compile_inline_helper
def read_string(
    text: Bytes, position: int, output: Bytes, offset: int, is_name: bool
) -> tuple[int, int]:
    """Copy a string without its quotes to `output`; also return its end there.

    A name is unescaped, and declined unless it is certainly in Unicode form NFC. Any other string
    keeps the escapes that JSON needs. `output` must have room for the rest of `text` and a vector.
    """
    if peek_byte(text, position) != QUOTE:
        return DECLINED, offset
    position += 1
    while position + VECTOR_SIZE <= len(text):
        copy_vector(text, position, output, offset)
        size = find_special_byte(text, position)
        if size < VECTOR_SIZE:
            if load_byte(text, position + size) == QUOTE:
                return position + size + 1, offset + size
            break
        position, offset = position + VECTOR_SIZE, offset + VECTOR_SIZE
    return _finish_string(text, position, output, offset, is_name)

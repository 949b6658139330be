"""The kernel that finds the end of a JSON record that the compiled parser declined.

It also refuses a record with so many values that loading it would take too much time or memory.
"""

from forkline.compiled.intrinsics import Bytes, cast_to_array, compile_kernel, load_byte
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.json_tokens import (
    BACKSLASH,
    CLOSE_ARRAY,
    CLOSE_OBJECT,
    COMMA,
    OPEN_ARRAY,
    OPEN_OBJECT,
    QUOTE,
    SPACE,
    skip_literal,
)

# Any record past these limits is also past a limit of one of its fields.
MAX_DEPTH = 2 * record_limits.MAX_METADATA_DEPTH
MAX_VALUE_COUNT = record_limits.MAX_IDS_PER_RECORD + record_limits.MAX_METADATA_SIZE
MAX_SCORED_VALUE_COUNT = (
    record_limits.MAX_IDS_PER_RECORD
    + record_limits.MAX_SCORES_PER_RECORD
    + record_limits.MAX_TAGS_PER_RECORD
)

COMPLETE, MALFORMED, TRUNCATED, TOO_DEEP, TOO_MANY_VALUES, TOO_MANY_SCORES = range(6)

_LINE_FEED = ord("\n")
_SCORES_NAME, _TAGS_NAME = (int.from_bytes(name, "little") for name in (b'"scores"', b'"tags"'))


@compile_inline_helper
def _find_string_end(text: Bytes, offset: int) -> int:
    """Return the offset of the first quote or control character after `offset`, or the end."""
    offset += 1
    while offset < len(text):
        character = load_byte(text, offset)
        if character == QUOTE or character < SPACE:
            return offset
        offset += 2 if character == BACKSLASH else 1
    return len(text)


@compile_kernel
def find_record_end(body: bytes, offset: int) -> tuple[int, int, int]:
    """Scan the JSON object that starts at `body[offset]`, reading at most MAX_RECORD_SIZE bytes.

    Returns:
        The status, the offset where the scan stopped, and the offset of the last field's name.
    """
    text = cast_to_array(body)[: offset + record_limits.MAX_RECORD_SIZE]
    depth = value_count = scored_value_count = 0
    is_in_scores = False
    field_offset = offset
    previous = 0  # the last character outside strings and whitespace, or a closing quote
    while offset < len(text):
        character = load_byte(text, offset)
        if character == QUOTE:
            if depth == 1 and (previous == OPEN_OBJECT) | (previous == COMMA):
                field_offset = offset
                is_in_scores = (
                    max(
                        skip_literal(text, offset, _SCORES_NAME),
                        skip_literal(text, offset, _TAGS_NAME),
                    )
                    > 0
                )
            offset = _find_string_end(text, offset)
            if offset == len(text):
                break
            if load_byte(text, offset) != QUOTE:
                return MALFORMED, offset + 1, field_offset
        elif character == COMMA:
            value_count += not is_in_scores
            scored_value_count += is_in_scores
            if value_count > MAX_VALUE_COUNT or scored_value_count > MAX_SCORED_VALUE_COUNT:
                return TOO_MANY_SCORES if is_in_scores else TOO_MANY_VALUES, offset, field_offset
        elif (character == OPEN_ARRAY) | (character == OPEN_OBJECT):
            # This ends the scan of an incomplete NDJSON line within the next two lines.
            if previous == CLOSE_OBJECT:
                return MALFORMED, offset + 1, field_offset
            depth += 1
            if depth > MAX_DEPTH:
                return TOO_DEEP, offset, field_offset
        elif (character == CLOSE_ARRAY) | (character == CLOSE_OBJECT):
            depth -= 1
            if depth == 0:
                return COMPLETE, offset + 1, field_offset
        if character > SPACE:
            previous = character
        offset += 1
    return TRUNCATED, len(text), field_offset


@compile_kernel
def count_line_feeds(text: bytes, end: int) -> int:
    """Return the number of line feeds in `text[:end]`. Unlike `bytes.count`, this vectorizes."""
    count = 0
    for offset in range(min(end, len(text))):
        count += text[offset] == _LINE_FEED
    return count

"""Conversion of `metadata` to its stored form: compact JSON with sorted keys."""

from forkline.compiled.intrinsics import Bytes, copy_bytes, copy_text, load_byte
from forkline.compiled.kernel_helpers import compile_helper
from forkline.records import record_limits
from forkline.records.kernels.json_numbers import copy_number
from forkline.records.kernels.json_tokens import (
    BACKSLASH,
    CLOSE_ARRAY,
    CLOSE_OBJECT,
    COLON,
    COMMA,
    DECLINED,
    FALSE,
    NULL,
    OPEN_ARRAY,
    OPEN_OBJECT,
    QUOTE,
    TRUE,
    advance_container,
    open_container,
    peek_byte,
    read_string,
    skip_character,
    skip_literal,
    write_literal,
)
from forkline.records.kernels.span_sort import sort_spans
from forkline.records.kernels.workspace import OFFSET, SIZE, Workspace

# Columns of `Workspace.containers`, the stack of open arrays and objects.
_CLOSER, _FIRST_MEMBER = range(2)
_LITERALS = (NULL, TRUE, FALSE)


@compile_helper
def _copy_scalar(text: Bytes, position: int, workspace: Workspace, offset: int) -> tuple[int, int]:
    output, character = workspace.text, peek_byte(text, position)
    if character == QUOTE:
        offset = write_literal(output, offset, QUOTE)
        position, offset = read_string(text, position, output, offset, False)
        return position, write_literal(output, offset, QUOTE)
    for literal in _LITERALS:
        if character == literal & 0xFF:
            return skip_literal(text, position, literal), write_literal(output, offset, literal)
    return copy_number(text, position, output, offset)


@compile_helper
def _sort_members(workspace: Workspace, first: int, count: int, end: int) -> bool:
    """Sort the members of the object that ends at `end`; return whether its keys are distinct."""
    output, members = workspace.text, workspace.object_members[first : first + count]
    for index in range(count):
        workspace.spans[index, OFFSET] = members[index, OFFSET] + 1
        workspace.spans[index, SIZE] = members[index, SIZE]
    if not sort_spans(output, workspace, count):
        return False
    offset = end + 1
    for index in workspace.order[:count]:
        start = members[index, OFFSET]
        size = (members[index + 1, OFFSET] - 1 if index + 1 < count else end) - start
        offset = write_literal(output, copy_text(output, start, output, offset, size), COMMA)
    copy_bytes(output, end + 1, output, members[0, OFFSET], offset - end - 2)
    return True


@compile_helper
def read_metadata(text: Bytes, position: int, workspace: Workspace) -> int:
    """Read an object into `workspace.text`, and set `workspace.metadata` to its span."""
    output, containers = workspace.text, workspace.containers
    start = offset = workspace.text_end
    depth = member_count = 0
    if peek_byte(text, position) != OPEN_OBJECT:
        return DECLINED
    while position != DECLINED and offset - start <= record_limits.MAX_METADATA_SIZE:
        if depth and containers[depth - 1, _CLOSER] == CLOSE_OBJECT:
            key_offset = offset
            if peek_byte(text, position) != QUOTE:
                return DECLINED
            position, offset = _copy_scalar(text, position, workspace, offset)
            for index in range(key_offset, offset):
                if load_byte(output, index) == BACKSLASH:  # An escape changes the sort order.
                    return DECLINED
            workspace.object_members[member_count, OFFSET] = key_offset
            workspace.object_members[member_count, SIZE] = offset - key_offset - 2
            member_count += 1
            position = skip_character(text, position, COLON)
            offset = write_literal(output, offset, COLON)
        opener = peek_byte(text, position)
        if (opener == OPEN_OBJECT) | (opener == OPEN_ARRAY):
            if depth == record_limits.MAX_METADATA_DEPTH:
                return DECLINED
            containers[depth, _CLOSER] = opener + CLOSE_ARRAY - OPEN_ARRAY
            containers[depth, _FIRST_MEMBER] = member_count
            depth += 1
            offset = write_literal(output, offset, opener)
            position, has_member = open_container(text, position, opener)
            if has_member:
                continue
        else:
            position, offset = _copy_scalar(text, position, workspace, offset)
            position, has_member = advance_container(text, position, containers[depth - 1, _CLOSER])
        while not has_member:
            if position == DECLINED or offset - start >= record_limits.MAX_METADATA_SIZE:
                return DECLINED
            depth -= 1
            first = containers[depth, _FIRST_MEMBER]
            count, member_count = member_count - first, first
            if count > 1 and not _sort_members(workspace, first, count, offset):
                return DECLINED
            offset = write_literal(output, offset, containers[depth, _CLOSER])
            if depth == 0:
                workspace.metadata[OFFSET] = start
                workspace.metadata[SIZE] = offset - start if count else 0
                workspace.text_end = offset
                return position
            position, has_member = advance_container(text, position, containers[depth - 1, _CLOSER])
        offset = write_literal(output, offset, COMMA)
    return DECLINED

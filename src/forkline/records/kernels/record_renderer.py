"""The kernels that render stored records as JSON Lines, exactly as `canonical.decode_fields` would.

The first kernel leaves out the floats, msgspec formats all of them in one call, and the second
kernel inserts them. The records need only pass `is_record_buffer`: one that is malformed in any
other way is declined, or rendered as text that does not convert back to it.
"""

from typing import Any

from forkline.compiled.intrinsics import (
    VECTOR_SIZE,
    Bytes,
    cast_to_array,
    compile_kernel,
    copy_bytes,
    copy_text,
    copy_vector,
    encode_hex_key,
    find_special_byte,
    load_byte,
    load_float,
    load_uint16,
    load_uint32,
    load_word,
    store_byte,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records import record_limits
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.kernels.json_numbers import write_digits
from forkline.records.kernels.json_tokens import (
    CLOSE_ARRAY,
    CLOSE_OBJECT,
    COLON,
    COMMA,
    DECLINED,
    OPEN_ARRAY,
    OPEN_OBJECT,
    QUOTE,
    needs_escape,
    skip_literal,
    write_escape,
    write_literal,
)
from forkline.records.kernels.message_pack import NIL, read_container, read_string
from forkline.records.kernels.record_names import locate_names
from forkline.records.kernels.score_access import locate_tail, read_column, read_declaration
from forkline.records.kernels.workspace import (
    DEFAULT_METRIC_WORD,
    OFFSET,
    SIZE,
    TEXT_MARGIN,
    Workspace,
    build_word_table,
)
from forkline.records.record_layout import (
    ESTIMATE_OFFSET,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    KIND_MASKS,
    METADATA_SIZE_OFFSET,
    PRECISION_OFFSET,
    SAMPLE_COUNT_OFFSET,
    STORED_SIZE_OFFSET,
    TEST_CASE_MASK,
    UNSPECIFIED_KIND_MASK,
)
from forkline.records.validation import FIELDS

_KEYWORDS = (*FIELDS, *KIND_MASKS)
_KEYWORD_TABLE = build_word_table(f'"{word}":' for word in _KEYWORDS)
_WORKER_ID, _ESTIMATE, _PRECISION, _SAMPLE_COUNT, _EVIDENCE, _LINEAGE = range(6)
_METADATA, _SCORES, _TAGS, _TRIAL, _RETRY = range(6, len(FIELDS))
_FIRST_KIND, _KIND_MASKS = len(FIELDS), tuple(KIND_MASKS.values())
_LINE_FEED, _DIGIT_ZERO = b"\n0"
_MAX_STRING_SIZE = 4 * record_limits.MAX_ID_LENGTH
# A writer returns an offset past `len(output) - _SLACK` to decline. Between two checks of that it
# writes less than this: the scores of one test and metric, or a few strings.
_SLACK = 2**18
_MAX_RECORD_FLOAT_COUNT = record_limits.MAX_SCORES_PER_RECORD + 2
_BATCH_TEXT_SIZE = 2**20  # `render_records` returns after this much, so that it stays in the cache
# Columns of `Workspace.cursors`, which has a row for each metric.
_COLUMN, _NEXT_VALUE, _END = range(3)


@compile_inline_helper
def _write_keyword(output: Bytes, offset: int, row: int) -> int:
    return copy_text(_KEYWORD_TABLE[row], 1, output, offset, _KEYWORD_TABLE[row, 0])


@compile_inline_helper
def _close_container(output: Bytes, offset: int, closer: int) -> int:
    """Every member is written with a comma after it. Replace the last one."""
    offset -= load_byte(output, offset - 1) == COMMA
    return write_literal(output, offset, closer | COMMA << 8)


@compile_helper
def _write_string(data: Bytes, start: int, end: int, output: Bytes, offset: int) -> int:
    """Write `data[start:end]` as a JSON string with a comma. `data` has one more vector."""
    if not 0 <= end - start <= _MAX_STRING_SIZE or end + VECTOR_SIZE > len(data):
        return len(output) - _SLACK + 1
    offset = write_literal(output, offset, QUOTE)
    while start < end:
        copy_vector(data, start, output, offset)
        size = min(find_special_byte(data, start), end - start)
        start, offset = start + size, offset + size
        if start < end and size < VECTOR_SIZE:
            character = load_byte(data, start)
            if needs_escape(character):
                offset = write_escape(output, offset, character)
            else:
                offset = write_literal(output, offset, character)
            start += 1
    return write_literal(output, offset, QUOTE | COMMA << 8)


@compile_inline_helper
def _copy_string(
    data: Bytes, position: int, end: int, output: Bytes, offset: int
) -> tuple[int, int]:
    """Render the MessagePack string at `position`; return its end and the end of the output."""
    start, position = read_string(data, position, end)
    if position > end or offset > len(output) - _SLACK:
        return position, len(output) - _SLACK + 1
    return position, _write_string(data, start, position, output, offset)


@compile_inline_helper
def _write_id(data: Bytes, workspace: Workspace, index: int, output: Bytes, offset: int) -> int:
    start, size = workspace.spans[index, OFFSET], workspace.spans[index, SIZE]
    if size:
        return _write_string(data, start, start + size, output, offset)
    store_byte(output, offset, QUOTE)
    encode_hex_key(data, TEXT_MARGIN + KEYS_OFFSET + index * KEY_SIZE, output, offset + 1)
    return write_literal(output, offset + 1 + SHA256_HEX_LENGTH, QUOTE | COMMA << 8)


@compile_inline_helper
def _defer_float(workspace: Workspace, value: float, output: Bytes, offset: int) -> int:
    count = workspace.float_count
    workspace.floats[count], workspace.float_offsets[count] = value, offset
    workspace.float_count = count + 1
    return write_literal(output, offset, COMMA)


@compile_helper
def _write_evidence(
    data: Bytes, workspace: Workspace, masks: Bytes, output: Bytes, offset: int
) -> int:
    all_masks = 0
    for index in range(len(masks)):
        all_masks |= masks[index]
    is_flat = all_masks & UNSPECIFIED_KIND_MASK > 0
    if not is_flat:
        offset = write_literal(output, offset, OPEN_OBJECT)
    for kind in range(1 if is_flat else len(_KIND_MASKS)):
        kind_mask = all_masks if is_flat else _KIND_MASKS[kind]
        if not all_masks & kind_mask:
            continue
        if not is_flat:
            offset = _write_keyword(output, offset, _FIRST_KIND + kind)
        offset = write_literal(output, offset, OPEN_ARRAY)
        for index in range(len(masks)):
            if masks[index] & kind_mask and offset <= len(output) - _SLACK:
                offset = _write_id(data, workspace, index, output, offset)
        offset = _close_container(output, offset, CLOSE_ARRAY)
    return offset if is_flat else _close_container(output, offset, CLOSE_OBJECT)


@compile_inline_helper
def _write_repeats(
    data: Bytes, workspace: Workspace, cursor: Any, count: int, output: Bytes, offset: int
) -> int:
    value_count, first = load_uint32(data, cursor[_COLUMN]), cursor[_NEXT_VALUE]
    is_pass_fail = read_column(data, cursor[_COLUMN], 0)[2]
    cursor[_NEXT_VALUE] = first + count
    if count > 1:
        offset = write_literal(output, offset, OPEN_ARRAY)
    for index in range(first, first + count):
        if is_pass_fail:
            bits = load_byte(data, cursor[_END] - (value_count + 7 >> 3) + (index >> 3))
            offset = write_literal(
                output, offset, _DIGIT_ZERO | bits >> (index & 7) & 1 | COMMA << 8
            )
        else:
            value = load_float(data, cursor[_END] - 8 * (value_count - index))
            offset = _defer_float(workspace, value, output, offset)
    return _close_container(output, offset, CLOSE_ARRAY) if count > 1 else offset


@compile_helper
def _write_scores(
    data: Bytes, workspace: Workspace, masks: Bytes, output: Bytes, offset: int
) -> int:
    _, _, position, end = locate_tail(data, TEXT_MARGIN)
    cursors = workspace.cursors
    metric_count = score_count = name_offset = name_size = 0
    while position < end:
        name_offset, name_size, _, value_count, next_position = read_column(
            data, position, len(masks)
        )
        score_count += value_count
        if metric_count == len(cursors) or score_count > record_limits.MAX_SCORES_PER_RECORD:
            return len(output) - _SLACK + 1
        cursor = cursors[metric_count]
        cursor[_COLUMN], cursor[_NEXT_VALUE], cursor[_END] = position, 0, next_position
        position, metric_count = next_position, metric_count + 1
    name_end = name_offset + name_size
    has_metrics = (
        metric_count > 1 or skip_literal(data, name_offset, DEFAULT_METRIC_WORD) != name_end
    )
    offset = write_literal(output, offset, OPEN_OBJECT)
    for index in range(len(masks)):
        is_open = False
        for metric in range(metric_count):
            cursor = cursors[metric]
            name_offset, name_size, _, _, _ = read_column(data, cursor[_COLUMN], 0)
            count = load_uint16(data, cursor[_COLUMN] + 4)
            if count == 0:
                count = load_uint16(data, name_offset + name_size + 2 * index)
            elif not masks[index] & TEST_CASE_MASK:
                count = 0
            if count == 0 or offset > len(output) - _SLACK:
                continue
            if not is_open:
                offset = _write_id(data, workspace, index, output, offset)
                offset = write_literal(output, offset - 1, COLON | has_metrics * OPEN_OBJECT << 8)
                is_open = True
            if has_metrics:
                offset = _write_string(data, name_offset, name_offset + name_size, output, offset)
                store_byte(output, offset - 1, COLON)
            offset = _write_repeats(data, workspace, cursor, count, output, offset)
        if is_open and has_metrics:
            offset = _close_container(output, offset, CLOSE_OBJECT)
    return _close_container(output, offset, CLOSE_OBJECT)


@compile_helper
def _write_tags(
    data: Bytes, workspace: Workspace, key_count: int, output: Bytes, offset: int
) -> int:
    _, position, end, _ = locate_tail(data, TEXT_MARGIN)
    position = read_container(data, position, end)[1]
    offset = write_literal(output, offset, OPEN_OBJECT)
    for index in range(key_count):
        if position >= end or offset > len(output) - _SLACK:
            return len(output) - _SLACK + 1
        if data[position] == NIL:
            position += 1
            continue
        offset = _write_id(data, workspace, index, output, offset)
        offset = write_literal(output, offset - 1, COLON | OPEN_OBJECT << 8)
        count, position = read_container(data, position, end)
        for element in range(2 * min(count, record_limits.MAX_TAG_NAMES_PER_RECORD)):
            position, offset = _copy_string(data, position, end, output, offset)
            store_byte(output, offset - 1, COMMA if element & 1 else COLON)
        offset = _close_container(output, offset, CLOSE_OBJECT)
    return _close_container(output, offset, CLOSE_OBJECT)


@compile_helper
def _render_record(workspace: Workspace, output: Bytes, offset: int) -> int:
    """Render the record at `workspace.text[TEXT_MARGIN]`; return its line's end or DECLINED."""
    data = workspace.text
    key_count = load_uint32(data, TEXT_MARGIN + EVIDENCE_COUNT_OFFSET)
    metadata_size = load_uint32(data, TEXT_MARGIN + METADATA_SIZE_OFFSET)
    sample_count = to_int(load_word(data, TEXT_MARGIN + SAMPLE_COUNT_OFFSET))
    path_offset = TEXT_MARGIN + KEYS_OFFSET + key_count * (KEY_SIZE + 1)
    path_end, trial_end, retry = read_declaration(data, TEXT_MARGIN, path_offset)
    masks = data[path_offset - key_count : path_offset]
    path_length, lineage_offset = read_container(data, path_offset, path_end)
    if (
        metadata_size > record_limits.MAX_METADATA_SIZE
        or sample_count < 0
        or retry < 0
        or not 0 < path_length <= record_limits.MAX_LINEAGE_DEPTH + 1
        or not locate_names(data, TEXT_MARGIN, workspace)
    ):
        return DECLINED
    position = lineage_offset
    for _ in range(path_length - 1):
        position = read_string(data, position, path_end)[1]
    offset = _write_keyword(output, write_literal(output, offset, OPEN_OBJECT), _WORKER_ID)
    offset = _copy_string(data, position, path_end, output, offset)[1]
    for field, field_offset in ((_ESTIMATE, ESTIMATE_OFFSET), (_PRECISION, PRECISION_OFFSET)):
        value = load_float(data, TEXT_MARGIN + field_offset)
        offset = _defer_float(workspace, value, output, _write_keyword(output, offset, field))
    offset = write_digits(output, _write_keyword(output, offset, _SAMPLE_COUNT), sample_count, 0)
    offset = _write_keyword(output, write_literal(output, offset, COMMA), _EVIDENCE)
    offset = _write_evidence(data, workspace, masks, output, offset)
    offset = write_literal(output, _write_keyword(output, offset, _LINEAGE), OPEN_ARRAY)
    position = lineage_offset
    for _ in range(path_length - 1):
        position, offset = _copy_string(data, position, path_end, output, offset)
    offset = _close_container(output, offset, CLOSE_ARRAY)
    if path_end < trial_end and offset <= len(output) - _SLACK:
        offset = _write_keyword(output, offset, _TRIAL)
        offset = _write_string(data, path_end, trial_end, output, offset)
    if retry:
        offset = write_digits(output, _write_keyword(output, offset, _RETRY), retry, 0)
        offset = write_literal(output, offset, COMMA)
    _, tags_offset, scores_offset, end = locate_tail(data, TEXT_MARGIN)
    if scores_offset < end:
        offset = _write_scores(
            data, workspace, masks, output, _write_keyword(output, offset, _SCORES)
        )
    if tags_offset < scores_offset:
        offset = _write_tags(
            data, workspace, key_count, output, _write_keyword(output, offset, _TAGS)
        )
    if offset > len(output) - _SLACK:
        return DECLINED
    if metadata_size:
        offset = copy_text(
            data, end, output, _write_keyword(output, offset, _METADATA), metadata_size
        )
    return write_literal(output, _close_container(output, offset, CLOSE_OBJECT) - 1, _LINE_FEED)


@compile_kernel
def render_records(
    buffer: Bytes, start: int, workspaces: Any, output: Bytes
) -> tuple[int, int, int]:
    """Render records from `buffer[start]` on, until one is declined or a limit is met.

    Returns:
        The offset in `buffer` after the last rendered record, the size of the text in `output`,
        and the number of values in `workspace.floats` that `insert_floats` must insert.
    """
    workspace = workspaces[0]
    size = workspace.float_count = float_count = 0
    while start < len(buffer) and size < _BATCH_TEXT_SIZE:
        stored_size = load_uint32(buffer, start + STORED_SIZE_OFFSET)
        if (
            stored_size > record_limits.MAX_RECORD_SIZE
            or float_count + _MAX_RECORD_FLOAT_COUNT > len(workspace.floats)
        ):
            break
        # The copy has the margins that vector loads need.
        copy_bytes(buffer, start, workspace.text, TEXT_MARGIN, stored_size)
        end = _render_record(workspace, output[: record_limits.MAX_RECORD_SIZE], size)
        if end == DECLINED:
            break
        start, size, float_count = start + stored_size, end, workspace.float_count
    return start, size, float_count


@compile_kernel
def insert_floats(floats_json: bytes, size: int, workspaces: Any, output: Bytes) -> int:
    """Complete the text of `render_records` after itself in `output`, and return its end.

    `floats_json` is the JSON array of the floats.
    """
    floats, offsets = cast_to_array(floats_json), workspaces[0].float_offsets
    position, offset, start, index = 0, size, 1, 0
    while start < len(floats):
        offset = copy_text(output, position, output, offset, offsets[index] - position)
        position, index = offsets[index], index + 1
        while start < len(floats) - 1 and load_byte(floats, start) != COMMA:
            store_byte(output, offset, load_byte(floats, start))
            start, offset = start + 1, offset + 1
        start += 1
    return copy_text(output, position, output, offset, size - position)

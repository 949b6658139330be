"""Reading of one JSON record into a workspace."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    VECTOR_SIZE,
    Bytes,
    are_texts_equal,
    find_difference,
    find_special_byte,
    load_byte,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.id_entries import read_id, read_name
from forkline.records.kernels.json_metadata import read_metadata
from forkline.records.kernels.json_numbers import read_float, read_short_float
from forkline.records.kernels.json_tokens import (
    CLOSE_ARRAY,
    CLOSE_OBJECT,
    COLON,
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
from forkline.records.kernels.name_cache import prepare_cache
from forkline.records.kernels.workspace import (
    DEFAULT_METRIC_WORD,
    FLAGS,
    LABEL,
    MAX_ENTRY_COUNT,
    METRICS,
    OFFSET,
    SCORED,
    SCORES_START,
    SIZE,
    TAG_NAMES,
    Workspace,
    build_word_table,
    reset_workspace,
)
from forkline.records.record_layout import KIND_MASKS, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK
from forkline.records.validation import FIELDS

_FIELD_TABLE, _KIND_TABLE = build_word_table(FIELDS), build_word_table(KIND_MASKS)
_KIND_MASKS = np.array(list(KIND_MASKS.values()))
_WORKER_ID, _ESTIMATE, _EVIDENCE, _LINEAGE, _METADATA, _SCORES = map(
    FIELDS.index, ("worker_id", "estimate", "evidence", "lineage", "metadata", "scores")
)
_TRIAL, _RETRY = map(FIELDS.index, ("trial", "retry"))
_LABEL_LIMITS = (record_limits.MAX_METRICS_PER_RECORD, record_limits.MAX_TAG_NAMES_PER_RECORD)
_DIGIT_ZERO, _DIGIT_NINE = b"09"
_ENDS_NUMBER = np.array([byte not in b"0123456789.eE" for byte in range(256)])


@compile_helper
def _read_keyword(text: Bytes, position: int, workspace: Workspace, table: Any) -> tuple[int, int]:
    """Read a member's name, which must be in `table`, and its colon; also return its row."""
    position, size = read_name(text, position, workspace)
    for row in range(len(table)):
        if table[row, 0] == size and are_texts_equal(
            table[row], 1, workspace.text, workspace.text_end, size
        ):
            return skip_character(text, position, COLON), row
    return DECLINED, 0


@compile_helper
def _read_path_element(text: Bytes, position: int, workspace: Workspace, row: int) -> int:
    position, size = read_name(text, position, workspace)
    workspace.path[row, OFFSET], workspace.path[row, SIZE] = workspace.text_end, size
    workspace.text_end += size
    return position


@compile_inline_helper
def _read_lineage(text: Bytes, position: int, workspace: Workspace) -> int:
    position, has_member = open_container(text, position, OPEN_ARRAY)
    while has_member:
        if workspace.path_length > record_limits.MAX_LINEAGE_DEPTH:
            return DECLINED
        position = _read_path_element(text, position, workspace, workspace.path_length)
        workspace.path_length += 1
        position, has_member = advance_container(text, position, CLOSE_ARRAY)
    return position


@compile_inline_helper
def _read_trial(text: Bytes, position: int, workspace: Workspace) -> int:
    position, size = read_name(text, position, workspace)
    workspace.trial[OFFSET], workspace.trial[SIZE] = workspace.text_end, size
    workspace.text_end += size
    return position


@compile_inline_helper
def _read_retry(text: Bytes, position: int, workspace: Workspace) -> int:
    position, value = read_float(text, position)
    # The invalid MAX_RETRY + 1 rounds to MAX_RETRY, so the general parser decides on that value.
    if not 0 <= value < record_limits.MAX_RETRY:
        return DECLINED
    workspace.retry = to_int(value)
    return position if workspace.retry == value else DECLINED


@compile_inline_helper
def _start_test_list(workspace: Workspace) -> None:
    """Predict that a list of tests repeats the first such list, if this is not the first."""
    if workspace.first_test_entry == MAX_ENTRY_COUNT:
        workspace.first_test_entry = workspace.entry_count
    else:
        workspace.predicted_entry = workspace.first_test_entry


@compile_helper
def _read_id_list(text: Bytes, position: int, workspace: Workspace, mask: int) -> int:
    if mask & (TEST_CASE_MASK | UNSPECIFIED_KIND_MASK):
        _start_test_list(workspace)
    position, has_member = open_container(text, position, OPEN_ARRAY)
    count = workspace.listed_id_count
    while has_member:
        position, entry = read_id(text, position, workspace)
        workspace.entries[np.uint64(entry), FLAGS] |= mask
        count += 1
        position, has_member = advance_container(text, position, CLOSE_ARRAY)
    workspace.listed_id_count = count
    return position if count <= record_limits.MAX_IDS_PER_RECORD else DECLINED


@compile_inline_helper
def _read_evidence(text: Bytes, position: int, workspace: Workspace) -> int:
    if peek_byte(text, position) == OPEN_ARRAY:
        return _read_id_list(text, position, workspace, UNSPECIFIED_KIND_MASK)
    seen_masks = 0
    position, has_member = open_container(text, position, OPEN_OBJECT)
    while has_member:
        position, kind = _read_keyword(text, position, workspace, _KIND_TABLE)
        if seen_masks & _KIND_MASKS[kind]:
            return DECLINED
        seen_masks |= _KIND_MASKS[kind]
        position = _read_id_list(text, position, workspace, _KIND_MASKS[kind])
        position, has_member = advance_container(text, position, CLOSE_OBJECT)
    return position


@compile_inline_helper
def _intern_label(workspace: Workspace, group: int, size: int, predicted: int) -> int:
    """Return the index of the metric or tag name at `workspace.text_end`, or DECLINED."""
    data, labels, count = workspace.text, workspace.labels[group], workspace.label_counts[group]
    for step in range(count):
        label = predicted + step - (count if predicted + step >= count else 0)
        if labels[label, SIZE] == size and are_texts_equal(
            data, labels[label, OFFSET], data, workspace.text_end, size
        ):
            return label
    if count == _LABEL_LIMITS[group]:
        return DECLINED
    labels[count, OFFSET], labels[count, SIZE] = workspace.text_end, size
    workspace.text_end += size
    workspace.label_counts[group] += 1
    return int(count)


@compile_inline_helper
def _read_label(
    text: Bytes, position: int, workspace: Workspace, group: int, predicted: int
) -> tuple[int, int]:
    """Read a metric or tag name, and also return its index or DECLINED.

    The end of the `predicted` name is known before its text is compared, so the CPU can read ahead.
    """
    start = position + 1
    if predicted < workspace.label_counts[group] and 0 < start <= len(text) - VECTOR_SIZE:
        span = workspace.labels[group][np.uint64(predicted)]
        size = min(to_int(span[SIZE]), VECTOR_SIZE - 1)
        if (
            (size == span[SIZE])
            & (load_byte(text, position) == QUOTE)
            & (load_byte(text, start + size) == QUOTE)
            & (find_special_byte(text, start) >= size)
            & (find_difference(text, start, workspace.text, to_int(span[OFFSET])) >= size)
        ):
            return start + size + 1, predicted
    position, size = read_name(text, position, workspace)
    return position, _intern_label(workspace, group, size, predicted)


@compile_inline_helper
def _read_score(text: Bytes, position: int) -> tuple[int, float]:
    # Passes and failures alternate unpredictably, so this does not branch on the digit.
    character = peek_byte(text, position)
    follower = peek_byte(text, position + 1)
    if character | 1 == _DIGIT_ZERO | 1 and _ENDS_NUMBER[follower]:
        return position + 1, float(character & 1)
    if character == NULL & 0xFF:
        return skip_literal(text, position, NULL), np.nan
    if character > _DIGIT_NINE:
        is_true = character == TRUE & 0xFF
        return skip_literal(text, position, TRUE if is_true else FALSE), 1.0 * is_true
    end, value = read_short_float(text, position)
    if end:
        return end, value
    position, value = read_float(text, position)
    return position if abs(value) <= record_limits.MAX_ESTIMATE_MAGNITUDE else DECLINED, value


@compile_inline_helper
def _read_repeats(text: Bytes, position: int, workspace: Workspace) -> tuple[int, int, int]:
    """Read a score or a list of scores; also return their range in `workspace.values`."""
    start = end = workspace.member_totals[METRICS]
    is_list = has_member = peek_byte(text, position) == OPEN_ARRAY
    if is_list:
        position = skip_character(text, position, OPEN_ARRAY)
    while has_member or end == start:
        if end == record_limits.MAX_SCORES_PER_RECORD or end - start == record_limits.MAX_REPEATS:
            return DECLINED, start, 0
        position, workspace.values[np.uint64(end)] = _read_score(text, position)
        end += 1
        if is_list:
            position, has_member = advance_container(text, position, CLOSE_ARRAY)
    workspace.member_totals[METRICS] = end
    return position, start, end - start


@compile_inline_helper
def _read_tag_value(text: Bytes, position: int, workspace: Workspace) -> tuple[int, int, int]:
    start = workspace.text_end
    position, workspace.text_end = read_string(text, position, workspace.text, start, True)
    workspace.member_totals[TAG_NAMES] += 1
    size = workspace.text_end - start
    if (
        size > record_limits.MAX_ID_LENGTH
        or workspace.member_totals[TAG_NAMES] > record_limits.MAX_TAGS_PER_RECORD
    ):
        return DECLINED, start, 0
    return position, start, size


@compile_inline_helper
def _add_member(workspace: Workspace, offset: int, size: int, label: int) -> None:
    member = workspace.members[np.uint64(workspace.member_count)]
    member[OFFSET], member[SIZE], member[LABEL] = offset, size, label
    workspace.member_count += 1


@compile_inline_helper
def _read_members(text: Bytes, position: int, workspace: Workspace, group: int) -> int:
    """Append to `workspace.members` the scores or the tags of one test."""
    is_object = group == TAG_NAMES or peek_byte(text, position) == OPEN_OBJECT
    has_member = True
    if is_object:
        position, has_member = open_container(text, position, OPEN_OBJECT)
        if not has_member and group == METRICS:
            return DECLINED
    label, seen_labels = -1, 0
    while has_member:
        if is_object:
            position, label = _read_label(text, position, workspace, group, label + 1)
            position = skip_character(text, position, COLON)
        else:
            if workspace.default_label < 0:
                size = (
                    write_literal(workspace.text, workspace.text_end, DEFAULT_METRIC_WORD)
                    - workspace.text_end
                )
                workspace.default_label = _intern_label(workspace, group, size, 0)
            label = workspace.default_label
        if label == DECLINED or seen_labels >> label & 1:
            return DECLINED
        seen_labels |= 1 << label
        if group == METRICS:
            position, offset, size = _read_repeats(text, position, workspace)
        else:
            position, offset, size = _read_tag_value(text, position, workspace)
        _add_member(workspace, offset, size, label)
        if not is_object:
            break
        position, has_member = advance_container(text, position, CLOSE_OBJECT)
    return position


@compile_helper
def _read_tests(text: Bytes, position: int, workspace: Workspace, group: int) -> int:
    """Read `scores` if `group` is METRICS, else `tags`."""
    _start_test_list(workspace)
    flag, column = SCORED << group, SCORES_START + 2 * group
    position, has_member = open_container(text, position, OPEN_OBJECT)
    if not has_member and group == METRICS:
        return DECLINED
    while has_member:
        position, index = read_id(text, position, workspace)
        entry = workspace.entries[np.uint64(index)]
        if position == DECLINED or entry[FLAGS] & flag:
            return DECLINED
        entry[FLAGS] |= flag
        entry[column] = workspace.member_count
        position = skip_character(text, position, COLON)
        is_scalar = peek_byte(text, position) | 0x20 != OPEN_OBJECT  # nor OPEN_ARRAY
        count, label = workspace.member_totals[METRICS], workspace.default_label
        if (
            group == METRICS
            and is_scalar
            and label >= 0
            and count < record_limits.MAX_SCORES_PER_RECORD
        ):
            # One more score without a metric is the usual case of `_read_members`.
            position, workspace.values[np.uint64(count)] = _read_score(text, position)
            workspace.member_totals[METRICS] = count + 1
            _add_member(workspace, count, 1, label)
        else:
            position = _read_members(text, position, workspace, group)
        entry[column + 1] = workspace.member_count
        position, has_member = advance_container(text, position, CLOSE_OBJECT)
    return position


@compile_helper
def read_record(text: Bytes, workspace: Workspace) -> int:
    """Read the record at the start of `text`, and return its end or DECLINED."""
    reset_workspace(workspace)
    prepare_cache(workspace)
    seen_fields = 0
    position, has_member = open_container(text, 0, OPEN_OBJECT)
    while has_member:
        position, field = _read_keyword(text, position, workspace, _FIELD_TABLE)
        if seen_fields >> field & 1:
            return DECLINED
        seen_fields |= 1 << field
        if field == _WORKER_ID:
            position = _read_path_element(text, position, workspace, 0)
        elif field == _LINEAGE:
            position = _read_lineage(text, position, workspace)
        elif peek_byte(text, position) == NULL & 0xFF:
            position = skip_literal(text, position, NULL)
        elif field < _EVIDENCE:
            position, value = read_float(text, position)
            workspace.header[field - _ESTIMATE] = value
        elif field == _EVIDENCE:
            position = _read_evidence(text, position, workspace)
        elif field == _TRIAL:
            position = _read_trial(text, position, workspace)
        elif field == _RETRY:
            position = _read_retry(text, position, workspace)
        elif field == _METADATA:
            position = read_metadata(text, position, workspace)
        else:
            position = _read_tests(
                text, position, workspace, METRICS if field == _SCORES else TAG_NAMES
            )
        position, has_member = advance_container(text, position, CLOSE_OBJECT)
    return position if seen_fields >> _WORKER_ID & 1 else DECLINED

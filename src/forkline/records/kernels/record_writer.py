"""The kernel that converts one JSON record to a stored record with its ID."""

import math
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    cast_to_array,
    compile_kernel,
    copy_bytes,
    copy_key,
    copy_text,
    store_byte,
    store_float,
    store_uint16,
    store_uint32,
    store_word,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.id_entries import sort_entries
from forkline.records.kernels.json_tokens import (
    COMMA,
    DECLINED,
    OPEN_OBJECT,
    peek_byte,
    skip_character,
    skip_literal,
    skip_whitespace,
)
from forkline.records.kernels.message_pack import (
    NIL,
    write_array_header,
    write_map_header,
    write_string,
)
from forkline.records.kernels.name_cache import FIRST_NAME
from forkline.records.kernels.record_ids import write_record_ids
from forkline.records.kernels.record_reader import read_record
from forkline.records.kernels.sha256_kernels import LANE_COUNT
from forkline.records.kernels.span_sort import sort_spans
from forkline.records.kernels.workspace import (
    DEFAULT_METRIC_WORD,
    FLAGS,
    LABEL,
    MAX_TEXT_SIZE,
    METRICS,
    OFFSET,
    SCORED,
    SCORES_END,
    SCORES_START,
    SIZE,
    TAG_NAMES,
    TAGGED,
    TAGS_END,
    TAGS_START,
    Workspace,
)
from forkline.records.record_layout import (
    ALIGNMENT,
    ALL_KINDS_MASK,
    COLUMN_HEADER_SIZE,
    DECLARATION_TRAILER_SIZE,
    DECLARED_FLAG,
    ESTIMATE_OFFSET,
    EVIDENCE_COUNT_OFFSET,
    FLOAT_BITS,
    KEY_SIZE,
    KEYS_OFFSET,
    METADATA_SIZE_OFFSET,
    NULLABLE_VERSION,
    PASS_FAIL_BITS,
    PATH_SIZE_OFFSET,
    PRECISION_OFFSET,
    SAMPLE_COUNT_OFFSET,
    SCORED_VERSION,
    STORED_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
    TAIL_SIZE_OFFSET,
    TEST_CASE_MASK,
    UNSCORED_VERSION,
    UNSPECIFIED_KIND_MASK,
    VERSION_OFFSET,
)
from forkline.records.score_summary import NULL_SUMMARY, compute_precision

compile_helper(compute_precision)

KIND_COUNTS = np.array([mask.bit_count() for mask in range(ALL_KINDS_MASK + 1)])
# What an export can add to twice the submitted text: for each score, and to the other fields.
_MAX_SCORE_GROWTH, _MAX_FIELD_GROWTH = 40, 8 * record_limits.MAX_METADATA_SIZE
# `convert_records` returns after this many stored bytes, or at this much space between records.
_MAX_RUN_SIZE, _MAX_GAP_SIZE = 2**18, 256


@compile_inline_helper
def _add_exactly(left: float, right: float) -> tuple[float, float]:
    total = left + right
    part = total - left
    return total, (left - (total - part)) + (right - part)


@compile_helper
def sum_exactly(values: Any) -> float:
    """Return `math.fsum(values)`, or NaN in the rare case that 106 bits do not determine it."""
    total = correction = error_bound = 0.0
    for value in values:
        total, error = _add_exactly(total, value)
        correction, error = _add_exactly(correction, error)
        error_bound += abs(error)
    margin = 2 * error_bound + abs(correction) * 2.0**-51 if error_bound else 0.0
    lowest = total + (correction - margin)
    return lowest if lowest == total + (correction + margin) else math.nan


@compile_helper
def derive_header(workspace: Workspace, key_count: int) -> None:
    """Fill the absent values of `workspace.header` as `scores.summarize_columns` does.

    It overwrites `workspace.column`.
    """
    means, header = workspace.means, workspace.header
    count = start = 0
    for repeat_count in workspace.counts[:key_count]:
        if repeat_count == 1:
            means[np.uint64(count)] = value = workspace.column[np.uint64(start)]
            count += not math.isnan(value)
        elif repeat_count:
            repeats, present_count = workspace.column[start : start + repeat_count], 0
            for value in repeats:
                repeats[present_count] = value
                present_count += not math.isnan(value)
            if present_count:
                means[count] = sum_exactly(repeats[:present_count]) / present_count
                count += 1
        start += repeat_count
    if count == 0:  # Every score is null.
        for index, value in enumerate(NULL_SUMMARY):
            header[index] = value if math.isnan(header[index]) else header[index]
        return
    values = means[:count]
    lowest = highest = values[0]
    total = squared_deviations = 0.0
    is_pass_fail = True
    for value in values:
        lowest, highest, total = min(lowest, value), max(highest, value), total + value
        is_pass_fail &= (value == 0) | (value == 1)
    if not is_pass_fail:
        total = sum_exactly(values)
        for index in range(count):
            values[index] = (values[index] - total / count) * (values[index] - total / count)
        squared_deviations = sum_exactly(values)
    if math.isnan(squared_deviations):
        return
    if math.isnan(header[0]):
        header[0] = min(max(total / count, lowest), highest) + 0.0
    if math.isnan(header[1]):
        spread = highest - lowest
        header[1] = compute_precision(count, total, squared_deviations, spread, is_pass_fail, 0.0)
    if math.isnan(header[2]):
        header[2] = count


@compile_helper
def _sort_labels(workspace: Workspace, group: int) -> int:
    labels, count = workspace.labels[group], workspace.label_counts[group]
    for label in range(count):
        workspace.spans[label, OFFSET] = labels[label, OFFSET]
        workspace.spans[label, SIZE] = labels[label, SIZE]
    sort_spans(workspace.text, workspace, count)
    return int(count)


@compile_inline_helper
def _find_member(workspace: Workspace, start: int, end: int, label: int) -> int:
    """Return the row of `workspace.members` with `label`, or `end`."""
    while start < end and workspace.members[np.uint64(start), LABEL] != label:
        start += 1
    return start


@compile_helper
def _write_tags(workspace: Workspace, key_count: int, output: Bytes, offset: int) -> int:
    data, labels = workspace.text, workspace.labels[TAG_NAMES]
    order = workspace.order[: _sort_labels(workspace, TAG_NAMES)]
    offset = write_array_header(output, offset, key_count)
    for index in workspace.distinct_entries[:key_count]:
        entry = workspace.entries[np.uint64(index)]
        start, end = to_int(entry[TAGS_START]), to_int(entry[TAGS_END])
        if start == end:
            store_byte(output, offset, NIL)
            offset += 1
            continue
        offset = write_map_header(output, offset, end - start)
        for label in order:
            row = _find_member(workspace, start, end, label)
            if row < end:
                name, value = labels[np.uint64(label)], workspace.members[np.uint64(row)]
                offset = write_string(data, name[OFFSET], name[SIZE], output, offset)
                offset = write_string(data, value[OFFSET], value[SIZE], output, offset)
    return offset


@compile_inline_helper
def _gather_column(workspace: Workspace, key_count: int, label: int) -> tuple[int, int]:
    """Fill `workspace.counts` and `column`; return the number of values and the largest count."""
    value_count = largest_count = 0
    for position in range(key_count):
        entry = workspace.entries[np.uint64(workspace.distinct_entries[position])]
        end = to_int(entry[SCORES_END])
        row = _find_member(workspace, to_int(entry[SCORES_START]), end, label)
        member = workspace.members[np.uint64(row)]
        workspace.counts[position] = count = member[SIZE] if row < end else 0
        if count == 1:
            workspace.column[np.uint64(value_count)] = workspace.values[np.uint64(member[OFFSET])]
        else:
            for index in range(count):
                workspace.column[value_count + index] = workspace.values[member[OFFSET] + index]
        value_count, largest_count = value_count + count, max(largest_count, count)
    return value_count, largest_count


@compile_inline_helper
def write_column(workspace: Workspace, name: Bytes, counts: Any, output: Bytes, offset: int) -> int:
    """Write `workspace.counts` and `column` as the metric `name`. Return the new offset."""
    key_count, test_count, value_count, repeat_count = counts
    values = workspace.column[:value_count]
    is_binary = True
    for index in range(value_count):
        is_binary &= (values[index] == 0) | (values[index] == 1)
    if repeat_count * test_count != value_count:
        repeat_count = 0
    store_uint32(output, offset, value_count)
    store_uint16(output, offset + 4, repeat_count)
    store_uint16(output, offset + 6, len(name))
    store_byte(output, offset + 8, PASS_FAIL_BITS if is_binary else FLOAT_BITS)
    offset += COLUMN_HEADER_SIZE
    offset = copy_text(name, 0, output, offset, len(name))
    for index in range(0 if repeat_count else key_count):
        store_uint16(output, offset, workspace.counts[index])
        offset += 2
    if is_binary:
        bits = 0
        for index in range(value_count):
            bits = (bits if index & 7 else 0) | to_int(values[index]) << (index & 7)
            store_byte(output, offset + (index >> 3), bits)
        offset += value_count + 7 >> 3
    else:
        for index in range(value_count):
            store_float(output, offset + 8 * index, values[index])
        offset += 8 * value_count
    return to_int(offset)


@compile_helper
def _write_columns(
    workspace: Workspace, key_count: int, test_count: int, output: Bytes, offset: int
) -> int:
    data, labels = workspace.text, workspace.labels[METRICS]
    order = workspace.order[: _sort_labels(workspace, METRICS)]
    default_label = order[0]
    for label in order:
        name_end = labels[label, OFFSET] + labels[label, SIZE]
        if skip_literal(data[:name_end], labels[label, OFFSET], DEFAULT_METRIC_WORD) == name_end:
            default_label = label
    for label in order:
        value_count, repeat_count = _gather_column(workspace, key_count, label)
        name = data[labels[label, OFFSET] : labels[label, OFFSET] + labels[label, SIZE]]
        counts = key_count, test_count, value_count, repeat_count
        offset = write_column(workspace, name, counts, output, offset)
        if label == default_label:
            derive_header(workspace, key_count)
    return offset


@compile_inline_helper
def _write_name(data: Bytes, span: Any, output: Bytes, offset: int) -> int:
    if span[SIZE]:
        return write_string(data, span[OFFSET], span[SIZE], output, offset)
    store_byte(output, offset, NIL)
    return offset + 1


@compile_helper
def _write_names(
    workspace: Workspace, key_count: int, is_scored: bool, output: Bytes, offset: int
) -> int:
    """Write the names in key order with nil for a digest, or else sorted."""
    data, spans, count = workspace.text, workspace.spans, 0
    if is_scored:
        offset = write_array_header(output, offset, key_count)
        for index in workspace.distinct_entries[:key_count]:
            offset = _write_name(data, workspace.entries[np.uint64(index)], output, offset)
        return offset
    for index in workspace.distinct_entries[:key_count]:
        entry, span = workspace.entries[np.uint64(index)], spans[np.uint64(count)]
        span[OFFSET], span[SIZE] = entry[OFFSET], entry[SIZE]
        count += entry[SIZE] > 0
    sort_spans(data, workspace, count)
    offset = write_array_header(output, offset, count)
    for index in workspace.order[:count]:
        offset = _write_name(data, spans[np.uint64(index)], output, offset)
    return offset


@compile_inline_helper
def _write_keys(workspace: Workspace, key_count: int, output: Bytes) -> int:
    """Write the keys and masks; return the number of test cases, or DECLINED."""
    test_count = id_count = 0
    for position in range(key_count):
        index = workspace.distinct_entries[position]
        flags = to_int(workspace.entries[np.uint64(index), FLAGS])
        if flags & (SCORED | TAGGED) == TAGGED:
            return DECLINED
        mask = flags & ALL_KINDS_MASK
        if flags & SCORED:
            mask = mask & ~UNSPECIFIED_KIND_MASK | TEST_CASE_MASK
        copy_key(workspace.keys, index * KEY_SIZE, output, KEYS_OFFSET + position * KEY_SIZE)
        store_byte(output, KEYS_OFFSET + key_count * KEY_SIZE + position, mask)
        test_count += mask & TEST_CASE_MASK
        id_count += KIND_COUNTS[np.uint64(mask)]
    return test_count if id_count <= record_limits.MAX_IDS_PER_RECORD else DECLINED


@compile_inline_helper
def _write_declaration(workspace: Workspace, output: Bytes, offset: int) -> int:
    trial = workspace.trial
    offset = copy_text(workspace.text, trial[OFFSET], output, offset, trial[SIZE])
    store_word(output, offset, workspace.retry)
    store_uint16(output, offset + 8, trial[SIZE])
    return offset + DECLARATION_TRAILER_SIZE


@compile_inline_helper
def _write_header(workspace: Workspace, output: Bytes) -> bool:
    estimate, precision, count = workspace.header[0], workspace.header[1], workspace.header[2]
    if not (
        abs(estimate) <= record_limits.MAX_ESTIMATE_MAGNITUDE
        and record_limits.MIN_PRECISION <= precision <= record_limits.MAX_PRECISION
        and 1 <= count <= record_limits.MAX_SAMPLE_COUNT
        and count == to_int(count)
    ):
        return False
    store_float(output, ESTIMATE_OFFSET, estimate)
    store_float(output, PRECISION_OFFSET, precision)
    store_word(output, SAMPLE_COUNT_OFFSET, to_int(count))
    return True


@compile_inline_helper
def write_envelope(
    workspace: Workspace,
    key_count: int,
    offsets: Any,
    metadata_size: int,
    version: int,
    output: Bytes,
) -> int:
    """Write the header and the padding around a record's sections; return its size or DECLINED."""
    path_offset, tail_offset, metadata_offset = offsets
    size = metadata_offset + metadata_size + ALIGNMENT - 1 & -ALIGNMENT
    if size > record_limits.MAX_RECORD_SIZE or not _write_header(workspace, output):
        return DECLINED
    store_word(output, metadata_offset + metadata_size, 0)
    store_uint32(output, STORED_SIZE_OFFSET, size)
    store_uint32(output, METADATA_SIZE_OFFSET, metadata_size)
    store_uint32(output, EVIDENCE_COUNT_OFFSET, key_count)
    store_uint32(output, PATH_SIZE_OFFSET, tail_offset - path_offset)
    store_uint32(output, TAIL_SIZE_OFFSET, metadata_offset - tail_offset)
    store_uint32(output, VERSION_OFFSET, version)
    return int(size)


@compile_helper
def _write_record(workspace: Workspace, text_size: int, output: Bytes) -> int:
    """Write what `read_record` read, except the record ID; return the size or DECLINED."""
    key_count, score_count = sort_entries(workspace), workspace.member_totals[METRICS]
    max_columns_size = 8 * score_count + workspace.label_counts[METRICS] * (2 * key_count + 16)
    if (
        key_count <= 0
        or len(output)
        < 256 + 40 * key_count + 2 * text_size + max_columns_size + workspace.metadata[SIZE]
        or 2 * text_size + _MAX_SCORE_GROWTH * score_count + _MAX_FIELD_GROWTH
        > record_limits.MAX_RECORD_SIZE
    ):
        return DECLINED
    test_count = _write_keys(workspace, key_count, output)
    if test_count == DECLINED:
        return DECLINED
    data, path_offset = workspace.text, KEYS_OFFSET + key_count * (KEY_SIZE + 1)
    offset = write_array_header(output, path_offset, workspace.path_length)
    for row in range(1, workspace.path_length + 1):
        element = workspace.path[row if row < workspace.path_length else 0]
        offset = write_string(data, element[OFFSET], element[SIZE], output, offset)
    is_declared = workspace.trial[SIZE] > 0 or workspace.retry > 0
    if is_declared:
        offset = _write_declaration(workspace, output, offset)
    tail_offset, is_scored = offset, score_count > 0
    names_offset = offset = offset + TAIL_HEADER_SIZE * is_scored
    if workspace.job_count or workspace.previous_name != FIRST_NAME:
        offset = _write_names(workspace, key_count, is_scored, output, offset)
    if is_scored:
        tags_offset = offset
        if workspace.member_totals[TAG_NAMES]:
            offset = _write_tags(workspace, key_count, output, offset)
        store_uint32(output, tail_offset, tags_offset - names_offset)
        store_uint32(output, tail_offset + 4, offset - tags_offset)
        offset = _write_columns(workspace, key_count, test_count, output, offset)
    metadata_size = workspace.metadata[SIZE]
    copy_bytes(data, workspace.metadata[OFFSET], output, offset, metadata_size)
    has_null = False
    for index in range(score_count):
        has_null |= math.isnan(workspace.values[np.uint64(index)])
    version = NULLABLE_VERSION if has_null else SCORED_VERSION if is_scored else UNSCORED_VERSION
    offsets, version = (path_offset, tail_offset, offset), version + DECLARED_FLAG * is_declared
    return write_envelope(workspace, key_count, offsets, metadata_size, version, output)


@compile_helper
def convert_record(text: Bytes, workspace: Workspace, output: Bytes) -> tuple[int, int]:
    """Convert the JSON record at the start of `text` to a stored record at the start of `output`.

    Any kernel can call this, and then `write_record_ids` for all the records that it converted. It
    reads no byte outside `text`, and can write to all of `output`. It declines a record that is
    invalid, incomplete or unusual, or for which `output` may be too small: 4 times the size of the
    text is enough if IDs have 20 characters.

    Returns:
        The size of the record's text and that of the stored record. Both are DECLINED if
        `canonical.encode_fields` must decide.
    """
    text_size = read_record(text[:MAX_TEXT_SIZE], workspace)
    size = DECLINED if text_size == DECLINED else _write_record(workspace, text_size, output)
    return DECLINED if size == DECLINED else text_size, size


@compile_kernel
def convert_records(
    text: bytes, start: int, is_in_array: bool, workspaces: Any, output: Bytes
) -> tuple[int, int]:
    """Convert consecutive records from `text[start]` on, until one is declined or a limit is met.

    Returns:
        The offset in `text` after the last converted record, and the size of the record buffer
        at the start of `output`.
    """
    data, workspace = cast_to_array(text), workspaces[0]
    end = position = start
    size = 0
    for _ in range(LANE_COUNT):
        if peek_byte(data, position) != OPEN_OBJECT or size >= _MAX_RUN_SIZE:
            break
        text_size, stored_size = convert_record(data[position:], workspace, output[size:])
        if text_size == DECLINED:
            break
        end, size = position + text_size, size + stored_size
        gap = data[: end + _MAX_GAP_SIZE]
        position = skip_character(gap, end, COMMA) if is_in_array else skip_whitespace(gap, end)
    write_record_ids(output, size, workspace.jobs, output, 0)
    return end, size

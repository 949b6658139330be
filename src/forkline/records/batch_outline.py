"""Finds the dictionary entries and the records of coded batches, without expanding them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.errors import CorruptDataError
from forkline.records.batch import BATCH_HEADER_SIZE, read_batch_header
from forkline.records.block_decoder import read_block_header, read_token
from forkline.records.block_format import BLOCK_VERSION, HAS_NAME, HAS_VALUE, HEADER_SIZES
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import (
    Bytes,
    compile_kernel,
    copy_key,
    load_byte,
    load_uint32,
    view_bytes,
)
from forkline.records.kernel_helpers import compile_inline_helper
from forkline.records.layout import (
    KEY_SIZE,
    KEYS_OFFSET,
    METADATA_SIZE_OFFSET,
    PATH_SIZE_OFFSET,
    RECORD_ID_SIZE,
    TAIL_HEADER_SIZE,
    TAIL_SIZE_OFFSET,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)
from forkline.records.message_pack import skip_element
from forkline.records.span_dictionary import MIN_SPAN_SIZE
from forkline.records.structure import read_record_sizes

_MALFORMED = -1


@dataclass(frozen=True)
class BatchOutline:
    """Offsets refer to the concatenation of batches."""

    entry_spans: Any  # rows of (offset, size): each key, and each entry's name and value
    record_ids: bytes
    metadata_spans: Any  # a row of (offset, size) for each record


def outline_batches(buffer: Buffer) -> BatchOutline:
    """Return the outline of batches that are all blocks of BLOCK_VERSION.

    Raises:
        CorruptDataError: A batch has another coding, or its sizes are inconsistent.
    """
    entry_spans = np.empty((len(buffer) // MIN_SPAN_SIZE + 1, 2), np.int64)
    metadata_spans = np.empty((len(buffer) // KEYS_OFFSET, 2), np.int64)
    record_ids = np.empty(len(metadata_spans) * RECORD_ID_SIZE, np.uint8)
    span_count, record_count = _outline_batches(
        view_bytes(buffer), entry_spans, record_ids, metadata_spans
    )
    if span_count == _MALFORMED:
        raise CorruptDataError("a dictionary-coded batch is malformed")
    ids = record_ids[: record_count * RECORD_ID_SIZE].tobytes()
    return BatchOutline(entry_spans[:span_count], ids, metadata_spans[:record_count])


@compile_inline_helper
def _list_entries(data: Bytes, start: int, end: int, spans: Any, count: int) -> int:
    """Append the spans of the block between `start` and `end`, and return the new count."""
    _, _, entry_count, text_size = read_block_header(data[start:end], BLOCK_VERSION)
    descriptors_offset = start + HEADER_SIZES[BLOCK_VERSION]
    for _ in range(load_uint32(data, start + 8)):
        spans[count, 0], spans[count, 1] = descriptors_offset, KEY_SIZE
        descriptors_offset, count = descriptors_offset + KEY_SIZE, count + 1
    position = descriptors_offset + entry_count
    texts_end = position + text_size
    for index in range(entry_count if text_size else 0):
        descriptor, spans[count, 0] = load_byte(data, descriptors_offset + index), position
        if descriptor & HAS_NAME:
            position = skip_element(data, position, texts_end)
        if descriptor & HAS_VALUE:
            position = skip_element(data, position, texts_end)
        if position > texts_end:
            return _MALFORMED
        spans[count, 1] = position - spans[count, 0]
        count += spans[count, 1] >= MIN_SPAN_SIZE
    return count


@compile_inline_helper
def _skip_tokens(stream: Bytes, position: int, count: int) -> int:
    """Return the position after `count` tokens, or one past the end of `stream`."""
    while count > 0:
        end = position + count  # each token has one byte without the continuation bit
        if end > len(stream):
            return len(stream) + 1
        for offset in range(position, end):
            count -= load_byte(stream, offset) < 0x80
        position = end
    return position


@compile_inline_helper
def _skip_record(stream: Bytes, start: int) -> tuple[int, int]:
    """Return the offset of a coded record's metadata and its end, which can be past `stream`."""
    size, key_count = read_record_sizes(stream, start, 2**31)
    position = start + KEYS_OFFSET
    if size == 0 or position >= len(stream):
        return 0, len(stream) + 1
    tail_size, scores_size = load_uint32(stream, start + TAIL_SIZE_OFFSET), 0
    is_scored = load_uint32(stream, start + VERSION_OFFSET) != UNSCORED_VERSION
    if is_scored:
        if position + TAIL_HEADER_SIZE > len(stream):
            return 0, len(stream) + 1
        coded_size = load_uint32(stream, position) + load_uint32(stream, position + 4)
        scores_size = max(0, tail_size - TAIL_HEADER_SIZE - coded_size)
        position += TAIL_HEADER_SIZE
    position = _skip_tokens(stream, position, key_count)
    if tail_size and not is_scored:
        name_count, position = read_token(stream, position)
        position = _skip_tokens(stream, position, name_count)
    path_size = load_uint32(stream, start + PATH_SIZE_OFFSET)
    canonical_size = KEYS_OFFSET + key_count * (KEY_SIZE + 1) + path_size + tail_size
    metadata_offset = position + path_size + scores_size
    return metadata_offset, metadata_offset + size - canonical_size


@compile_kernel
def _outline_batches(
    data: Bytes, entry_spans: Any, record_ids: Bytes, metadata_spans: Any
) -> tuple[int, int]:
    offset = span_count = record_count = 0
    while offset < len(data):
        coding, end, next_offset = read_batch_header(data, offset)
        start = offset + BATCH_HEADER_SIZE
        if coding != BLOCK_VERSION:
            return _MALFORMED, 0
        decoded_size, first_index, _, _ = read_block_header(data[start:end], BLOCK_VERSION)
        if decoded_size < 0 or first_index != 0:
            return _MALFORMED, 0
        span_count = _list_entries(data, start, end, entry_spans, span_count)
        position = end - load_uint32(data, start + 12)
        while position < end:
            metadata_offset, record_end = _skip_record(data[:end], position)
            if record_end > end:
                return _MALFORMED, 0
            copy_key(data, position, record_ids, record_count * RECORD_ID_SIZE)
            metadata_spans[record_count, 0] = metadata_offset
            metadata_spans[record_count, 1] = load_uint32(data, position + METADATA_SIZE_OFFSET)
            position, record_count = record_end, record_count + 1
        if span_count == _MALFORMED:
            return _MALFORMED, 0
        offset = next_offset
    return span_count, record_count

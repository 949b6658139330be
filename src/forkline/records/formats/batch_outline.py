"""Finds the dictionary entries and the records of coded batches, without expanding them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    compile_kernel,
    copy_key,
    load_byte,
    load_uint32,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.formats.batch import BATCH_HEADER_SIZE, read_batch_header
from forkline.records.formats.block_decoder import (
    measure_coded_record,
    read_block_header,
    skip_tokens,
)
from forkline.records.formats.block_format import BLOCK_VERSION, HAS_NAME, HAS_VALUE, HEADER_SIZES
from forkline.records.formats.span_dictionary import MIN_SPAN_SIZE
from forkline.records.kernels.message_pack import skip_element
from forkline.records.record_layout import (
    KEY_SIZE,
    KEYS_OFFSET,
    METADATA_SIZE_OFFSET,
    RECORD_ID_SIZE,
)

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
            size, key_count, tokens_offset, sizes = measure_coded_record(
                data[:end], position, 2**31
            )
            path_offset = skip_tokens(data[:end], tokens_offset, key_count)
            metadata_offset = path_offset + sizes[0] + sizes[1]
            record_end = metadata_offset + sizes[2]
            if size == 0 or path_offset < 0 or record_end > end:
                return _MALFORMED, 0
            copy_key(data, position, record_ids, record_count * RECORD_ID_SIZE)
            metadata_spans[record_count, 0] = metadata_offset
            metadata_spans[record_count, 1] = load_uint32(data, position + METADATA_SIZE_OFFSET)
            position, record_count = record_end, record_count + 1
        if span_count == _MALFORMED:
            return _MALFORMED, 0
        offset = next_offset
    return span_count, record_count

"""Batches: the unit in which records travel to replicas and lie in their logs.

A batch is an 8-byte header, a payload and zero padding to a multiple of 8. The payload is a record
buffer or one dictionary-coded block. The log and the transport add the checksums.
"""

import struct
from collections.abc import Iterator
from typing import Any

import numpy as np

from forkline.errors import CorruptDataError
from forkline.records.block_decoder import decode_block, read_block_header
from forkline.records.block_encoder import BlockEncoder, count_entries
from forkline.records.block_format import BLOCK_VERSION, Dictionary, allocate_dictionary
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import (
    Bytes,
    compile_kernel,
    copy_bytes,
    load_uint32,
    load_word,
    view_bytes,
)
from forkline.records.kernel_helpers import compile_inline_helper
from forkline.records.layout import ALIGNMENT, EVIDENCE_COUNT_OFFSET, KEY_SIZE, KEYS_OFFSET
from forkline.records.score_access import locate_tail
from forkline.records.structure import is_record_buffer, read_record_sizes

# The format tag is b"FB", the version and the coding: 0, or the version of the block.
_HEADER = struct.Struct("<II")  # format tag, payload size
BATCH_HEADER_SIZE = _HEADER.size
_RAW = int.from_bytes(b"FB\x01\x00", "little")
_CODING_SHIFT = 24
_DICTIONARY_CODED = _RAW | BLOCK_VERSION << _CODING_SHIFT

# Coding costs more CPU time than it saves below these values: see journal/batch-coding.md.
_MIN_CODED_RECORD_COUNT = 2
_MIN_REPEATED_KEY_FRACTION = 0.2
_SAMPLED_KEY_COUNT = 4  # of each record
_SAMPLE_SLOT_COUNT = 2048


@compile_kernel
def _is_worth_coding(buffer: Bytes, sampled_keys: Any) -> bool:
    """Estimate whether a block of a record buffer would omit many of its keys."""
    offset = record_count = sample_count = repeat_count = 0
    while offset < len(buffer):
        size, key_count = read_record_sizes(buffer, offset, len(buffer) - offset)
        if size == 0:
            return False
        # Keys are sorted hashes, so a record's first keys are a MinHash sample of its evidence.
        for row in range(min(key_count, _SAMPLED_KEY_COUNT)):
            word = load_word(buffer, offset + KEYS_OFFSET + row * KEY_SIZE + 8)
            slot = word % np.uint64(_SAMPLE_SLOT_COUNT)
            repeat_count += sampled_keys[slot] == word
            sampled_keys[slot], sample_count = word, sample_count + 1
        offset, record_count = offset + size, record_count + 1
    if record_count < _MIN_CODED_RECORD_COUNT:
        return False
    # A block omits the key of a scored name, even if no other record has it.
    names_offset, names_end, tags_end, scores_end = locate_tail(buffer, 0)
    has_names = names_end - names_offset > 2 * load_uint32(buffer, EVIDENCE_COUNT_OFFSET)
    is_repetitive = repeat_count >= _MIN_REPEATED_KEY_FRACTION * sample_count
    return is_repetitive or (has_names and tags_end < scores_end)


def pack_raw_batch(buffers: list[bytes]) -> bytes:
    """Return a batch that holds the record buffers unchanged."""
    return b"".join((_HEADER.pack(_RAW, sum(map(len, buffers))), *buffers))


def pack_coded_batch(buffers: list[bytes]) -> bytes:
    """Return a batch that holds each distinct key, name and set of tags of `buffers` once."""
    buffer = b"".join(buffers)
    block = BlockEncoder(count_entries(buffer), len(buffer)).encode(buffer)
    padding = bytes(-len(block) % ALIGNMENT)
    return b"".join((_HEADER.pack(_DICTIONARY_CODED, len(block)), block, padding))


def pack_batch(buffers: list[bytes]) -> bytes:
    """Return one batch of record buffers, dictionary-coded if that makes it much smaller."""
    buffer = b"".join(buffers)
    is_coded = _is_worth_coding(view_bytes(buffer), np.zeros(_SAMPLE_SLOT_COUNT, np.uint64))
    return pack_coded_batch([buffer]) if is_coded else pack_raw_batch([buffer])


@compile_inline_helper
def read_batch_header(batches: Bytes, offset: int) -> tuple[int, int, int]:
    """Return the coding, or -1 if unknown or incomplete, the payload's end and the batch's."""
    if offset + BATCH_HEADER_SIZE > len(batches):
        return -1, offset, offset
    tag, end = (
        load_uint32(batches, offset),
        offset + BATCH_HEADER_SIZE + load_uint32(batches, offset + 4),
    )
    coding, next_offset = tag >> _CODING_SHIFT, (end + ALIGNMENT - 1) & -ALIGNMENT
    if (
        next_offset > len(batches)
        or tag != _RAW | coding << _CODING_SHIFT
        or coding > BLOCK_VERSION
    ):
        return -1, offset, offset
    return coding, end, next_offset


@compile_kernel
def _measure_batches(batches: Bytes) -> tuple[int, int, int, int]:
    """Return the end of the valid batches, their decoded size and the capacities that they need."""
    offset = total_size = capacity = text_capacity = 0
    while offset < len(batches):
        coding, end, next_offset = read_batch_header(batches, offset)
        payload = batches[offset + BATCH_HEADER_SIZE : end]
        if coding == 0 and is_record_buffer(payload):
            total_size += len(payload)
        elif coding > 0:
            decoded_size, first_index, entry_count, text_size = read_block_header(payload, coding)
            if decoded_size < 0 or first_index != 0:
                break
            total_size += decoded_size
            capacity, text_capacity = max(capacity, entry_count), max(text_capacity, text_size)
        else:
            break
        offset = next_offset
    return offset, total_size, capacity, text_capacity


@compile_kernel
def _decode_batches(batches: Bytes, dictionary: Dictionary, output: Bytes) -> int:
    """Decode batches that `_measure_batches` accepted; return the end of the valid ones."""
    offset = start = 0
    while offset < len(batches):
        coding, end, next_offset = read_batch_header(batches, offset)
        payload = batches[offset + BATCH_HEADER_SIZE : end]
        size = read_block_header(payload, coding)[0] if coding else len(payload)
        if coding == 0:
            copy_bytes(payload, 0, output, start, size)
        elif not decode_block(payload, coding, dictionary, output[start : start + size]):
            break
        start, offset = start + size, next_offset
    return offset


def unpack_batches(buffer: Buffer) -> memoryview:
    """Return the record buffer of a concatenation of batches. It runs without the GIL.

    Raises:
        CorruptDataError: A batch or one of its records is structurally invalid.
    """
    batches = view_bytes(buffer)
    valid_size, decoded_size, capacity, text_capacity = _measure_batches(batches)
    if valid_size == len(batches):
        output = np.empty(decoded_size, np.uint8)
        valid_size = _decode_batches(batches, allocate_dictionary(capacity, text_capacity), output)
        if valid_size == len(batches):
            return output.data
    raise CorruptDataError(f"the batch at offset {valid_size} is malformed or of another version")


def split_batches(buffer: Buffer) -> Iterator[tuple[memoryview, int]]:
    """Yield each batch of a concatenation, with its decoded size if it has the current coding.

    The size is 0 for any other batch. Only `unpack_batches` validates them.
    """
    view = memoryview(buffer)
    while len(view) >= BATCH_HEADER_SIZE + 4:
        tag, payload_size, decoded_size = struct.unpack_from("<III", view)
        end = BATCH_HEADER_SIZE + payload_size + -payload_size % ALIGNMENT
        yield view[:end], decoded_size if tag == _DICTIONARY_CODED else 0
        view = view[end:]
    if len(view):
        yield view, 0

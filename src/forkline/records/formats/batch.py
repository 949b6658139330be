"""Batches: the unit in which records travel to replicas and lie in their logs.

A batch is an 8-byte header, a payload and zero padding to a multiple of 8. The payload is a record
buffer or one dictionary-coded block. The log and the transport add the checksums.
"""

import struct
from collections.abc import Iterator
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    cast_to_array,
    compile_kernel,
    copy_bytes,
    load_uint32,
    store_uint32,
    store_word,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.formats.block_decoder import decode_block, read_block_header
from forkline.records.formats.block_encoder import allocate_scratch, encode_block
from forkline.records.formats.block_format import BLOCK_VERSION, Dictionary, allocate_dictionary
from forkline.records.kernels.score_access import locate_tail
from forkline.records.kernels.structure import is_record_buffer, read_record_sizes
from forkline.records.kernels.workspace import Workspace, thread_memory
from forkline.records.record_layout import ALIGNMENT, KEY_SIZE, KEYS_OFFSET

# The format tag is b"FB", the version and the coding: 0, or the version of the block.
_HEADER = struct.Struct("<II")  # format tag, payload size
BATCH_HEADER_SIZE = _HEADER.size
_RAW = int.from_bytes(b"FB\x01\x00", "little")
_CODING_SHIFT = 24
_DICTIONARY_CODED = _RAW | BLOCK_VERSION << _CODING_SHIFT

# Coding costs more CPU time than it saves below these values: see journal/batch-coding.md.
_MIN_OMITTED_KEY_FRACTION = 0.2
_MIN_MEAN_NAME_SIZE = 2  # bytes of a record's names for each of its keys
_SAMPLED_KEY_COUNT = 4  # of each record
_SAMPLE_SLOT_COUNT = 2048


@compile_inline_helper
def _is_worth_coding(buffer: Bytes, workspace: Workspace) -> bool:
    """Estimate whether a block of a record buffer would omit many of its keys."""
    sampled_keys = workspace.key_slots[:_SAMPLE_SLOT_COUNT]
    for slot in range(len(sampled_keys)):
        sampled_keys[slot] = 0
    offset = sample_count = omitted_count = 0
    while offset < len(buffer):
        size, key_count = read_record_sizes(buffer, offset, len(buffer) - offset)
        if size == 0:
            return False
        # A block omits the key of a name, even if no other record has it.
        names_offset, names_end, _, _ = locate_tail(buffer, offset)
        has_names = names_end - names_offset > _MIN_MEAN_NAME_SIZE * key_count
        # Keys are sorted hashes, so a record's first keys are a MinHash sample of its evidence.
        for row in range(min(key_count, _SAMPLED_KEY_COUNT)):
            key_offset = offset + KEYS_OFFSET + row * KEY_SIZE
            slot = load_uint32(buffer, key_offset + 8) % _SAMPLE_SLOT_COUNT
            sample = load_uint32(buffer, key_offset + 12) >> 1
            omitted_count += has_names | (sampled_keys[slot] == sample)
            sampled_keys[slot], sample_count = sample, sample_count + 1
        offset += size
    return omitted_count >= _MIN_OMITTED_KEY_FRACTION * max(sample_count, 1)


@compile_kernel
def _encode_batch(
    buffer: bytes, may_decline: bool, workspaces: Any, rows: Any, slots: Any, output: Bytes
) -> int:
    """Return the size of the coded batch in `output`: 0 if declined, -1 if malformed."""
    records, workspace = cast_to_array(buffer), workspaces[0]
    if may_decline and not _is_worth_coding(records, workspace):
        return 0
    size = encode_block(records, rows, slots, workspace, output[BATCH_HEADER_SIZE:])
    if size < 0:
        return -1
    store_uint32(output, 0, _DICTIONARY_CODED)
    store_uint32(output, 4, size)
    store_word(output, BATCH_HEADER_SIZE + size, 0)
    return BATCH_HEADER_SIZE + size + ALIGNMENT - 1 & -ALIGNMENT


def pack_raw_batch(buffers: list[bytes]) -> bytes:
    """Return a batch that holds the record buffers unchanged."""
    return b"".join((_HEADER.pack(_RAW, sum(map(len, buffers))), *buffers))


def _pack_buffers(buffers: list[bytes], may_decline: bool) -> bytes:
    buffer = b"".join(buffers)
    rows, slots, output = allocate_scratch(len(buffer))
    size = _encode_batch(buffer, may_decline, thread_memory.workspace, rows, slots, output)
    if size < 0:
        raise CorruptDataError("a record buffer holds a malformed stored record")
    return output[:size].tobytes() if size else pack_raw_batch([buffer])


def pack_coded_batch(buffers: list[bytes]) -> bytes:
    """Return a batch that holds each distinct key, name and set of tags of `buffers` once."""
    return _pack_buffers(buffers, may_decline=False)


def pack_batch(buffers: list[bytes]) -> bytes:
    """Return one batch of record buffers, dictionary-coded if that makes it much smaller."""
    return _pack_buffers(buffers, may_decline=True)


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
def _decode_batches(batches: Bytes, dictionary: Dictionary, workspaces: Any, output: Bytes) -> int:
    """Decode batches that `_measure_batches` accepted; return the end of the valid ones."""
    offset = start = 0
    while offset < len(batches):
        coding, end, next_offset = read_batch_header(batches, offset)
        payload = batches[offset + BATCH_HEADER_SIZE : end]
        size = read_block_header(payload, coding)[0] if coding else len(payload)
        if coding == 0:
            copy_bytes(payload, 0, output, start, size)
        elif not decode_block(
            payload, coding, dictionary, workspaces[0], output[start : start + size]
        ):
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
        dictionary = allocate_dictionary(capacity, text_capacity)
        valid_size = _decode_batches(batches, dictionary, thread_memory.workspace, output)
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

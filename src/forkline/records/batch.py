"""Batches: the unit in which records travel to replicas and lie in their logs.

A batch is an 8-byte header, a payload and zero padding to a multiple of 8. The payload is a record
buffer or one dictionary-coded block. The log and the transport add the checksums.
"""

import struct
from collections.abc import Iterator

import numpy as np

from forkline.errors import CorruptDataError
from forkline.records.block_decoder import decode_block, read_block_header
from forkline.records.block_encoder import BlockEncoder, count_entries
from forkline.records.block_format import BLOCK_VERSION, Dictionary, allocate_dictionary
from forkline.records.canonical import split_sections
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import Bytes, compile_kernel, copy_bytes, load_uint32, view_bytes
from forkline.records.kernel_helpers import compile_inline_helper
from forkline.records.layout import (
    ALIGNMENT,
    KEY_SIZE,
    KEYS_OFFSET,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)
from forkline.records.structure import is_record_buffer

# The format tag is b"FB", the version and the coding: 0, or the version of the block.
_HEADER = struct.Struct("<II")  # format tag, payload size
BATCH_HEADER_SIZE = _HEADER.size
_RAW = int.from_bytes(b"FB\x01\x00", "little")
_CODING_SHIFT = 24
_DICTIONARY_CODED = _RAW | BLOCK_VERSION << _CODING_SHIFT

# Coding costs more CPU time than it saves below these values: see journal/batch-coding.md.
_MIN_CODED_RECORD_COUNT = 2
_MIN_REPEATED_KEY_FRACTION = 0.2


def _estimate_repeated_key_fraction(records: list[bytes]) -> float:
    # Keys are sorted hashes, so the first key of a record is a MinHash sample of its evidence.
    first_keys = {stored[KEYS_OFFSET : KEYS_OFFSET + KEY_SIZE] for stored in records}
    return 1 - len(first_keys) / len(records)


def _has_scored_names(stored: bytes) -> bool:
    """Return whether a block would omit most keys of `stored`, even if no other record has them."""
    if stored[VERSION_OFFSET] == UNSCORED_VERSION:
        return False
    sections = split_sections(stored)
    return len(sections.names) > 2 * len(sections.masks)


def pack_raw_batch(records: list[bytes]) -> bytes:
    """Return a batch that holds `records` unchanged."""
    return b"".join((_HEADER.pack(_RAW, sum(map(len, records))), *records))


def pack_coded_batch(records: list[bytes]) -> bytes:
    """Return a batch that holds each distinct key, name and set of tags of `records` once."""
    buffer = b"".join(records)
    block = BlockEncoder(count_entries(buffer), len(buffer)).encode(buffer)
    padding = bytes(-len(block) % ALIGNMENT)
    return b"".join((_HEADER.pack(_DICTIONARY_CODED, len(block)), block, padding))


def pack_batch(records: list[bytes]) -> bytes:
    """Return one batch of stored records, dictionary-coded if that makes it much smaller."""
    if len(records) >= _MIN_CODED_RECORD_COUNT and (
        _has_scored_names(records[0])
        or _estimate_repeated_key_fraction(records) >= _MIN_REPEATED_KEY_FRACTION
    ):
        return pack_coded_batch(records)
    return pack_raw_batch(records)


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

"""Dictionary coding of record buffers, shared by batches and archives.

A block is a header, the keys that it adds to the dictionary, and a stream. The stream holds each
record with one varint token in place of each key and its mask:

    token < 32    the next new key, whose kind mask is the token
    token >= 32   a dictionary entry: token - 32 is its zigzag-coded distance from the prediction

The prediction is the entry that followed the previous entry last time. Records that share evidence
list it in the same sorted order, so most tokens are the byte 32 and need no hash lookup.
"""

import secrets
import struct
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import (
    Bytes,
    are_keys_equal,
    compile_inline,
    compile_kernel,
    copy_bytes,
    copy_key,
    load_uint32,
    load_word,
    prefetch,
    view_bytes,
)
from forkline.records.layout import ALL_KINDS_MASK, KEY_SIZE, KEYS_OFFSET
from forkline.records.structure import has_valid_columns, read_record_sizes

# Keys, masks and successors. successors[i + 1] is the prediction after entry i, and successors[0]
# is the prediction at the start of a record.
Entries: TypeAlias = tuple[Bytes, Bytes, NDArray[np.int32]]

# Decoded size, dictionary size before the block, number of new keys, stream size.
_HEADER = struct.Struct("<IIII")
_HEADER_SIZE = _HEADER.size
_FIRST_REFERENCE_TOKEN = ALL_KINDS_MASK + 1
_MAX_TOKEN_SIZE = 5
_BYTES_PER_ID = KEY_SIZE + 1
_MIN_PREFETCHED_SLOT_COUNT = 2**20  # A smaller table stays in the cache.
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# Submitters choose keys, so the hash is seeded. The coded bytes do not depend on the seed.
_HASH_SEED = secrets.randbits(63)


@compile_inline
def _hash_key(records: Bytes, offset: int, mask: int, seed: int) -> int:
    state = np.uint64(seed ^ mask)
    for word_offset in range(offset, offset + KEY_SIZE, 8):
        state = (state ^ load_word(records, word_offset)) * _HASH_MULTIPLIER
        state ^= state >> np.uint64(32)
    return int(np.int64((state * _HASH_MULTIPLIER) >> np.uint64(1)))


@compile_inline
def _write_token(stream: Bytes, position: int, token: int) -> int:
    while token >= 0x80:
        stream[position] = token & 0x7F | 0x80
        token >>= 7
        position += 1
    stream[position] = token
    return position + 1


@compile_kernel
def _encode_records(
    records: Bytes, entries: Entries, slots: NDArray[np.int32], count: int, seed: int, stream: Bytes
) -> tuple[int, int]:
    """Return the stream size, or -1 for an invalid record, and the new dictionary size.

    A slot holds an entry's index + 1 in its low bits and part of its hash in the others.
    """
    keys, masks, successors = entries
    slot_mask = len(slots) - 1
    offset = position = 0
    while offset < len(records):
        size, evidence_count = read_record_sizes(records, offset, len(records) - offset)
        if size == 0 or count + evidence_count > len(masks):
            return -1, count
        copy_bytes(records, offset, stream, position, KEYS_OFFSET)
        position += KEYS_OFFSET
        masks_offset = offset + KEYS_OFFSET + evidence_count * KEY_SIZE
        if len(slots) >= _MIN_PREFETCHED_SLOT_COUNT:
            for row in range(evidence_count):
                key_offset = offset + KEYS_OFFSET + row * KEY_SIZE
                key_hash = _hash_key(records, key_offset, int(records[masks_offset + row]), seed)
                prefetch(slots, (key_hash >> 4) & slot_mask)
        previous = 0
        for row in range(evidence_count):
            key_offset = offset + KEYS_OFFSET + row * KEY_SIZE
            mask = records[masks_offset + row]
            index = prediction = np.int64(successors[previous])
            if not (
                index < count
                and are_keys_equal(records, key_offset, keys, index * KEY_SIZE)
                and masks[index] == mask
            ):
                key_hash = _hash_key(records, key_offset, int(mask), seed)
                tag = (key_hash >> 32) & ~slot_mask
                slot = (key_hash >> 4) & slot_mask
                while slots[slot]:
                    index = (slots[slot] & slot_mask) - 1
                    if (
                        slots[slot] & ~slot_mask == tag
                        and are_keys_equal(records, key_offset, keys, index * KEY_SIZE)
                        and masks[index] == mask
                    ):
                        break
                    slot = (slot + 1) & slot_mask
                if not slots[slot]:
                    if mask >= _FIRST_REFERENCE_TOKEN:
                        return -1, count
                    copy_key(records, key_offset, keys, count * KEY_SIZE)
                    masks[count] = stream[position] = mask
                    position += 1
                    count += 1
                    successors[count] = count
                    slots[slot] = tag | count
                    continue
                successors[previous] = index
            distance = int(index - prediction)
            token = _FIRST_REFERENCE_TOKEN + ((distance << 1) ^ (distance >> 63))
            position = _write_token(stream, position, token)
            previous = int(index + 1)
        tail_offset = masks_offset + evidence_count
        offset += size
        copy_bytes(records, tail_offset, stream, position, offset - tail_offset)
        position += offset - tail_offset
    return position, count


@compile_inline
def _read_token(block: Bytes, position: int) -> tuple[int, int]:
    """Return the token, or -1 if it is incomplete or too long, and the position after it."""
    token = 0
    for index in range(min(_MAX_TOKEN_SIZE, len(block) - position)):
        token |= int(np.int64(block[position + index] & 0x7F) << (7 * index))
        if block[position + index] < 0x80:
            return token, position + index + 1
    return -1, position


@compile_kernel
def read_block_header(block: Bytes) -> tuple[int, int, int]:
    """Return the decoded size, or -1 if invalid, and the dictionary size before and after."""
    if len(block) < _HEADER_SIZE:
        return -1, 0, 0
    decoded_size, first_index = load_uint32(block, 0), load_uint32(block, 4)
    new_key_count, stream_size = load_uint32(block, 8), load_uint32(block, 12)
    if len(block) != _HEADER_SIZE + new_key_count * KEY_SIZE + stream_size:
        return -1, 0, 0
    if decoded_size > stream_size * _BYTES_PER_ID:
        return -1, 0, 0
    return decoded_size, first_index, first_index + new_key_count


@compile_kernel
def decode_block(block: Bytes, entries: Entries, output: Bytes) -> bool:
    """Fill `output` and return whether `block` is valid. `entries` holds the earlier blocks."""
    keys, masks, successors = entries
    decoded_size, count, final_count = read_block_header(block)
    if decoded_size != len(output) or final_count > len(masks):
        return False
    if count == 0:
        successors[0] = 0
    copy_bytes(block, _HEADER_SIZE, keys, count * KEY_SIZE, (final_count - count) * KEY_SIZE)
    position = _HEADER_SIZE + (final_count - count) * KEY_SIZE
    offset = 0
    while position < len(block):
        size, evidence_count = read_record_sizes(block, position, len(output) - offset)
        if size == 0:
            return False
        copy_bytes(block, position, output, offset, KEYS_OFFSET)
        position += KEYS_OFFSET
        masks_offset = offset + KEYS_OFFSET + evidence_count * KEY_SIZE
        previous = 0
        for row in range(evidence_count):
            token, position = _read_token(block, position)
            if token >= _FIRST_REFERENCE_TOKEN:
                token -= _FIRST_REFERENCE_TOKEN
                index = int(successors[previous] + ((token >> 1) ^ -(token & 1)))
                if not 0 <= index < count:
                    return False
                successors[previous] = index
                previous = index + 1
            elif token >= 0 and count < final_count:
                index = count
                masks[index] = token
                count += 1
                successors[count] = count
            else:
                return False
            copy_key(keys, index * KEY_SIZE, output, offset + KEYS_OFFSET + row * KEY_SIZE)
            output[masks_offset + row] = masks[index]
        tail_offset = masks_offset + evidence_count
        offset += size
        if offset - tail_offset > len(block) - position:
            return False
        copy_bytes(block, position, output, tail_offset, offset - tail_offset)
        position += offset - tail_offset
        if not has_valid_columns(output, offset - size):
            return False
    return offset == len(output) and count == final_count


def allocate_entries(capacity: int) -> Entries:
    """Return an empty dictionary for at most `capacity` keys."""
    successors = np.empty(capacity + 1, np.int32)
    successors[0] = 0
    return np.empty(capacity * KEY_SIZE, np.uint8), np.empty(capacity, np.uint8), successors


def get_max_key_count(buffer_size: int) -> int:
    """Return an upper bound on the number of keys in a record buffer of `buffer_size` bytes."""
    return max(0, buffer_size - KEYS_OFFSET) // _BYTES_PER_ID


class BlockEncoder:
    """Codes record buffers as blocks that share a dictionary. A full dictionary starts again."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._entries = allocate_entries(capacity)
        self._slots = np.zeros(1 << (capacity * 3 // 2).bit_length(), np.int32)
        self._count = 0

    def encode(self, buffer: Buffer) -> bytes:
        """Return the block of `buffer`, which has at most `capacity` keys."""
        keys, _, successors = self._entries
        if self._count and self._count + get_max_key_count(len(buffer)) > self._capacity:
            self._count = self._slots[:] = successors[0] = 0
        first_index = self._count
        stream = np.empty(len(buffer), np.uint8)  # A token is shorter than its key.
        stream_size, self._count = _encode_records(
            view_bytes(buffer), self._entries, self._slots, first_index, _HASH_SEED, stream
        )
        if stream_size < 0:
            raise CorruptDataError("a record buffer holds a malformed stored record")
        header = _HEADER.pack(len(buffer), first_index, self._count - first_index, stream_size)
        new_keys = keys.data[first_index * KEY_SIZE : self._count * KEY_SIZE]
        return b"".join((header, new_keys, stream.data[:stream_size]))


class BlockDecoder:
    """Decodes the blocks of a `BlockEncoder` with the same `capacity`, in order."""

    def __init__(self, capacity: int) -> None:
        self._entries = allocate_entries(capacity)
        self._count = 0

    def decode(self, block: Buffer) -> memoryview:
        """Return the record buffer of `block`, or raise `CorruptDataError`."""
        data = view_bytes(block)
        decoded_size, first_index, final_count = read_block_header(data)
        if decoded_size < 0 or first_index not in (0, self._count):
            raise CorruptDataError("a dictionary-coded block has an invalid header")
        output = np.empty(decoded_size, np.uint8)
        self._count = 0  # A failure leaves entries uninitialized.
        if not decode_block(data, self._entries, output):
            raise CorruptDataError("a dictionary-coded block has an invalid record or token")
        self._count = final_count
        return output.data

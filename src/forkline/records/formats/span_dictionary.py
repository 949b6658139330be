"""Lossless coding of byte strings in which some marked spans recur, however far apart.

A sequence of chunks shares a dictionary of spans. A chunk is:

    header    see `HEADER`
    codes     LEB128 numbers, each of which appends to the output
    spans     the bytes of the chunk's new spans
    literals  all other bytes

The two low bits of a code are its kind, and the rest is its argument. A literal or a new span gives
its size. A reference gives the zigzag-coded distance of a span from the successor of the previous
reference in the chunk.
"""

import secrets
import struct
from typing import Any

import numpy as np
import xxhash

from forkline.compiled.intrinsics import (
    Bytes,
    are_texts_equal,
    compile_kernel,
    copy_bytes,
    copy_text,
    load_word,
    mix_word,
    prefetch,
    to_int,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.formats.block_decoder import read_token
from forkline.records.formats.block_encoder import write_token
from forkline.records.formats.block_format import MAX_TOKEN_SIZE

# Decoded size, spans before the chunk, size of the codes, size of the spans, XXH3-64 of the output.
HEADER = struct.Struct("<IIIIQ")
# Part of the format: a chunk that might exceed either starts a new dictionary.
MAX_SPAN_COUNT, MAX_SPAN_BYTES = 2**20, 64 * 2**20
MIN_SPAN_SIZE = 8
_LITERAL, _NEW_SPAN, _REFERENCE = range(3)
_PREFETCH_DISTANCE = 16
_INDEX_BITS = 32  # a slot is a span's 31-bit hash, followed by its index + 1
# Submitters choose the spans, so the hash is seeded. The coded bytes do not depend on the seed.
_HASH_SEED = secrets.randbits(63)


class SpanMemory:
    """The arrays of one encoder or decoder at a time. Only used pages become resident."""

    def __init__(self) -> None:
        self.dictionary = np.empty(MAX_SPAN_BYTES, np.uint8), np.zeros(MAX_SPAN_COUNT + 1, np.int32)
        # A growing hash table alternates between the two.
        self.slot_tables = [np.empty(2 * MAX_SPAN_COUNT >> shift, np.int64) for shift in (0, 1)]


class SpanEncoder:
    """Codes consecutive chunks for one `SpanDecoder`."""

    def __init__(self, memory: SpanMemory | None = None) -> None:
        self._memory = memory or SpanMemory()
        self._dictionary = self._memory.dictionary
        self._slots = np.zeros(1, np.int64)
        self._count = 0

    def encode(self, buffer: Buffer, spans: Any) -> bytes:
        """Return the chunk of `buffer`, which has at most MAX_SPAN_BYTES.

        `spans` has rows of (offset, size), ascending and disjoint, of at least MIN_SPAN_SIZE bytes.
        """
        (span_bytes, boundaries), spans = self._dictionary, spans[:MAX_SPAN_COUNT]
        assert len(buffer) <= MAX_SPAN_BYTES
        if (
            self._count + len(spans) > MAX_SPAN_COUNT
            or boundaries[self._count] + len(buffer) > MAX_SPAN_BYTES
        ):
            self._count = self._slots[:] = 0
        first = self._count
        while len(self._slots) < 2 * (first + len(spans)):
            # Each size is twice the last, so they are in different tables.
            size = 2 * len(self._slots)
            slots = self._memory.slot_tables[(2 * MAX_SPAN_COUNT // size).bit_length() % 2 ^ 1][
                :size
            ]
            slots[:] = 0
            _copy_slots(self._slots, slots)
            self._slots = slots
        data, hashes = view_bytes(buffer), np.zeros(len(spans) + _PREFETCH_DISTANCE, np.int64)
        _hash_spans(data, spans, _HASH_SEED, hashes)
        codes = np.empty((2 * len(spans) + 1) * MAX_TOKEN_SIZE, np.uint8)
        literals = np.empty(len(buffer), np.uint8)
        self._count, codes_size, literals_size = _encode_spans(
            data, spans, hashes, self._dictionary, self._slots, first, codes, literals
        )
        new_spans = span_bytes.data[boundaries[first] : boundaries[self._count]]
        checksum = xxhash.xxh3_64_intdigest(buffer)
        header = HEADER.pack(len(buffer), first, codes_size, len(new_spans), checksum)
        return b"".join((header, codes.data[:codes_size], new_spans, literals.data[:literals_size]))


class SpanDecoder:
    """Decodes the chunks of a `SpanEncoder`, in order."""

    def __init__(self, memory: SpanMemory | None = None) -> None:
        self._dictionary = (memory or SpanMemory()).dictionary
        self._count = 0

    def decode(self, chunk: Buffer) -> memoryview:
        """Return exactly the bytes that were encoded, or raise `CorruptDataError`."""
        if len(chunk) < HEADER.size:
            raise CorruptDataError("a chunk is shorter than its header")
        size, first, codes_size, spans_size, checksum = HEADER.unpack_from(chunk)
        body, (span_bytes, boundaries) = view_bytes(chunk)[HEADER.size :], self._dictionary
        if (
            first not in (0, self._count)
            or codes_size + spans_size > len(body)
            or max(size, boundaries[first] + spans_size) > MAX_SPAN_BYTES
        ):
            raise CorruptDataError("a chunk has an invalid header")
        end = boundaries[first] + spans_size
        span_bytes[boundaries[first] : end] = body[codes_size : codes_size + spans_size]
        output, literals = np.empty(size, np.uint8), body[codes_size + spans_size :]
        self._count = _decode_spans(
            body[:codes_size], literals, (span_bytes[:end], boundaries), first, output
        )
        if self._count < 0 or xxhash.xxh3_64_intdigest(output.data) != checksum:
            raise CorruptDataError("a chunk does not decode to the bytes that were written")
        return output.data


@compile_kernel
def _hash_spans(data: Bytes, spans: Any, seed: int, hashes: Any) -> None:
    for index in range(len(spans)):
        start, last = spans[index, 0], spans[index, 0] + spans[index, 1] - 8
        state = mix_word(np.uint64(seed), load_word(data, last))
        for offset in range(start, last, 8):
            state = mix_word(state, load_word(data, offset))
        hashes[index] = to_int(mix_word(state, np.uint64(spans[index, 1])) >> np.uint64(33))


@compile_kernel
def _copy_slots(old_slots: Any, slots: Any) -> None:
    for value in old_slots:
        if value:
            slot = value >> _INDEX_BITS & len(slots) - 1
            while slots[np.uint64(slot)]:
                slot = slot + 1 & len(slots) - 1
            slots[np.uint64(slot)] = value


@compile_inline_helper
def _is_span(data: Bytes, start: int, size: int, dictionary: Any, index: int) -> bool:
    span_bytes, boundaries = dictionary
    offset = to_int(boundaries[np.uint64(index)])
    return boundaries[np.uint64(index + 1)] - offset == size and are_texts_equal(
        data, start, span_bytes, offset, size
    )


@compile_kernel
def _encode_spans(
    data: Bytes,
    spans: Any,
    hashes: Any,
    dictionary: Any,
    slots: Any,
    count: int,
    codes: Bytes,
    literals: Bytes,
) -> tuple[int, int, int]:
    """Return the new number of spans, and the sizes of the codes and of the literals."""
    span_bytes, boundaries = dictionary
    slot_mask = len(slots) - 1
    position = codes_size = literals_size = prediction = 0
    for row in range(len(spans) + 1):
        start = spans[row, 0] if row < len(spans) else len(data)
        if position < start:
            codes_size = write_token(codes, codes_size, start - position << 2 | _LITERAL)
            literals_size = copy_text(data, position, literals, literals_size, start - position)
        if row == len(spans):
            break
        prefetch(slots, hashes[row + _PREFETCH_DISTANCE] & slot_mask)
        size, slot, index = spans[row, 1], hashes[row] & slot_mask, count
        while slots[np.uint64(slot)]:
            candidate = slots[np.uint64(slot)] - (hashes[row] << _INDEX_BITS) - 1
            if 0 <= candidate < count and _is_span(data, start, size, dictionary, candidate):
                index = candidate
                break
            slot = slot + 1 & slot_mask
        if index == count:
            count += 1
            slots[np.uint64(slot)] = hashes[row] << _INDEX_BITS | count
            boundaries[count] = copy_text(data, start, span_bytes, boundaries[index], size)
            code = size << 2 | _NEW_SPAN
        else:
            distance, prediction = index - prediction, index + 1
            code = (distance << 1 ^ distance >> 63) << 2 | _REFERENCE
        codes_size, position = write_token(codes, codes_size, code), start + size
    return count, codes_size, literals_size


@compile_kernel
def _decode_spans(codes: Bytes, literals: Bytes, dictionary: Any, count: int, output: Bytes) -> int:
    """Fill `output`, and return the new number of spans, or -1 if the chunk is malformed."""
    span_bytes, boundaries = dictionary
    position = offset = literals_offset = prediction = 0
    while position < len(codes):
        code, position = read_token(codes, position)
        kind, argument = code & 3, code >> 2
        if kind == _LITERAL:
            if argument > min(len(literals) - literals_offset, len(output) - offset):
                return -1
            copy_bytes(literals, literals_offset, output, offset, argument)
            literals_offset, offset = literals_offset + argument, offset + argument
            continue
        if kind == _NEW_SPAN and count < MAX_SPAN_COUNT:
            if boundaries[count] + argument > len(span_bytes):
                return -1
            boundaries[count + 1] = boundaries[count] + argument
            index, count = count, count + 1
        elif kind == _REFERENCE:
            index = prediction + (argument >> 1 ^ -(argument & 1))
            prediction = index + 1
        else:
            return -1
        if not 0 <= index < count:
            return -1
        start = to_int(boundaries[np.uint64(index)])
        size = boundaries[np.uint64(index + 1)] - start
        if size > len(output) - offset:
            return -1
        offset = copy_text(span_bytes, start, output, offset, size)
    return count if offset == len(output) else -1

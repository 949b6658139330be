"""Hash tables that number 32-byte keys, or byte strings, in order of first appearance.

Items are stored densely and compared in full. A slot has 32 bits: the item's index plus one in as
many low bits as a slot's position has, and bits of the item's hash in the others. 0 is empty.
"""

import secrets
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    are_texts_equal,
    compile_kernel,
    compile_subroutine,
    copy_text,
    load_byte,
    load_word,
    multiply_fold,
    prefetch,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.numerics.arrays import Array, GrowingArray, allocate_zeros
from forkline.records.record_layout import KEY_SIZE

KEY_WORDS = 4
_HALF_BITS = np.uint64(32)
_LOW_HALF = np.uint64(2**32 - 1)
_ONE = np.uint64(1)
_PREFETCH_DISTANCE = 16
_MIN_SLOT_COUNT = 32
# Below this, tables grow fourfold, because growth inserts every item again.
_MIN_DOUBLED_SLOT_COUNT = 2**21
_REHASHED_KEYS_PER_CALL = 2**15
# Random for each process, so that a submitter cannot choose IDs that collide.
TABLE_SEED = tuple(np.frombuffer(secrets.token_bytes(8 * KEY_WORDS), np.uint64))


def _allocate_slots(slots: Array, item_count: int) -> Array | None:
    """Return empty slots, if there are no `slots` or `item_count` items would fill over 5/8."""
    slot_count = max(len(slots), _MIN_SLOT_COUNT)
    while slot_count * 5 < item_count * 8:
        slot_count *= 4 if slot_count < _MIN_DOUBLED_SLOT_COUNT else 2
    if slot_count == len(slots):
        return None
    return allocate_zeros((slot_count,), np.uint32, is_index=True)


class KeyTable:
    """Maps each distinct key to a dense index."""

    def __init__(self) -> None:
        self.keys = GrowingArray(np.uint64, KEY_WORDS, is_append_only=True)
        self.slots = np.zeros(_MIN_SLOT_COUNT, np.uint32)

    def __len__(self) -> int:
        return self.keys.length

    def __getstate__(self) -> GrowingArray:
        """The slots are not pickled: every addition changes all of their pages."""
        return self.keys

    def __setstate__(self, keys: GrowingArray) -> None:
        self.keys, self.slots = keys, np.zeros(0, np.uint32)
        self.intern(keys.values[:0])  # allocates and fills the slots

    @property
    def size_bytes(self) -> int:
        return self.keys.size_bytes + self.slots.nbytes

    def intern(self, keys: Array) -> Array:
        """Return the index of each row of `keys`, adding the new ones."""
        stored, count = self.keys.reserve(len(keys)), self.keys.length
        if (slots := _allocate_slots(self.slots, count + len(keys))) is not None:
            for start in range(0, count, _REHASHED_KEYS_PER_CALL):
                end = min(count, start + _REHASHED_KEYS_PER_CALL)
                _fill_slots(slots, compute_hashes(stored[start:end], TABLE_SEED), start)
            self.slots = slots
        hashes, indexes = compute_hashes(keys, TABLE_SEED), np.empty(len(keys), np.uint32)
        self.keys.length = _intern_keys(self.slots, stored, count, keys, hashes, indexes)
        return indexes


def compute_hashes(keys: Array, seed: tuple[np.uint64, ...]) -> Array:
    """Return a 64-bit hash of each row of `keys`."""
    hashes = np.empty(len(keys), np.uint64)
    _hash_keys(keys, seed, hashes)
    return hashes


def find_keys(slots: Array, keys: Array, queries: Array) -> Array:
    """Return the index in `keys` of each row of `queries`, or `len(keys)`.

    `slots` may also hold later keys, which another thread may be adding.
    """
    indexes = np.empty(len(queries), np.int64)
    _find_keys(slots, keys, queries, compute_hashes(queries, TABLE_SEED), indexes)
    return indexes


class TextTable:
    """Maps each distinct pair of a number (the prefix) and a byte string to a dense index.

    Text i is `data[bounds[i] : bounds[i + 1]]`. A kernel adds texts with `intern_text`, between a
    call of `reserve` and one of `commit`.
    """

    def __init__(self) -> None:
        self.data = GrowingArray(np.uint8, is_append_only=True)
        self.bounds = GrowingArray(np.int64, is_append_only=True)
        self.prefixes = GrowingArray(np.int32, is_append_only=True)
        self._hashes = GrowingArray(np.uint64, is_append_only=True)
        self._slots = np.zeros(_MIN_SLOT_COUNT, np.uint32)
        self._count = np.zeros(1, np.int64)
        self.bounds.pad_to(1)

    def __len__(self) -> int:
        return self.prefixes.length

    @property
    def size_bytes(self) -> int:
        arrays = self.data, self.bounds, self.prefixes, self._hashes
        return sum(array.size_bytes for array in arrays) + self._slots.nbytes

    def reserve(self, text_count: int, size: int) -> tuple[Any, ...]:
        """Return the table for `intern_text`, with room for `text_count` texts of `size` bytes."""
        if (slots := _allocate_slots(self._slots, len(self) + text_count)) is not None:
            _fill_slots(slots, self._hashes.values, 0)
            self._slots = slots
        columns = (item.reserve(text_count) for item in (self.bounds, self.prefixes, self._hashes))
        return self._slots, self.data.reserve(size + KEY_SIZE), *columns, self._count, TABLE_SEED

    def commit(self) -> None:
        """Take note of the texts that a kernel has added."""
        self.prefixes.length = self._hashes.length = count = int(self._count[0])
        self.bounds.length, self.data.length = count + 1, int(self.bounds.storage[count])


@compile_subroutine
def hash_key(seed: Any, keys: Any, index: Any) -> Any:
    """Return a 64-bit hash that depends on all four words of `keys[index]`."""
    word0, word1, word2, word3 = keys[index, 0], keys[index, 1], keys[index, 2], keys[index, 3]
    left = multiply_fold(word0 ^ seed[0], word1 ^ seed[1]) + word1
    right = multiply_fold(word2 ^ seed[2], word3 ^ seed[3]) + word3
    return multiply_fold(left ^ seed[2], right ^ seed[1])


@compile_kernel
def _hash_keys(keys: Any, seed: Any, hashes: Any) -> None:
    for i in range(len(keys)):
        hashes[i] = hash_key(seed, keys, i)


@compile_inline_helper
def _split_hash(slots: Any, item_hash: Any) -> Any:
    """Return the first position to probe, the hash bits of the slot, and the position mask."""
    mask = np.uint64(len(slots) - 1)
    return (item_hash >> _HALF_BITS) & mask, item_hash & _LOW_HALF & ~mask, mask


@compile_inline_helper
def _probe_keys(slots: Any, keys: Any, key_count: Any, queries: Any, i: Any, key_hash: Any) -> Any:
    """Return the index of `queries[i]` below `key_count`, or `key_count`, and its slot."""
    position, tag, mask = _split_hash(slots, key_hash)
    while slots[position] != 0:
        index = (slots[position] ^ tag) - _ONE  # at least `mask` if the hash bits differ
        if index < min(mask, np.uint64(key_count)):
            difference = np.uint64(0)
            for word in range(KEY_WORDS):
                difference |= keys[index, word] ^ queries[i, word]
            if difference == 0:
                return np.int64(index), position
        position = (position + _ONE) & mask
    return np.int64(key_count), position


@compile_inline_helper
def _prefetch_key(slots: Any, keys: Any, hashes: Any, i: Any) -> None:
    """A lookup has two dependent cache misses: request the slot first, then the stored key."""
    if i + 2 * _PREFETCH_DISTANCE < len(hashes):
        prefetch(slots, _split_hash(slots, hashes[i + 2 * _PREFETCH_DISTANCE])[0])
        position, tag, mask = _split_hash(slots, hashes[i + _PREFETCH_DISTANCE])
        index = (slots[position] ^ tag) - _ONE
        prefetch(keys, np.int64(index) * (index < mask) * KEY_WORDS)


@compile_kernel
def _find_keys(slots: Any, keys: Any, queries: Any, hashes: Any, indexes: Any) -> None:
    for i in range(len(queries)):
        _prefetch_key(slots, keys, hashes, i)
        indexes[i] = _probe_keys(slots, keys, len(keys), queries, i, hashes[i])[0]


@compile_kernel
def _intern_keys(
    slots: Any, keys: Any, key_count: int, queries: Any, hashes: Any, indexes: Any
) -> int:
    for i in range(len(queries)):
        _prefetch_key(slots, keys, hashes, i)
        index, position = _probe_keys(slots, keys, key_count, queries, i, hashes[i])
        indexes[i] = index
        if index == key_count:
            for word in range(KEY_WORDS):
                keys[np.uint64(index), word] = queries[i, word]
            key_count += 1
            slots[position] = _split_hash(slots, hashes[i])[1] | np.uint64(key_count)
    return key_count


@compile_kernel
def _fill_slots(slots: Any, hashes: Any, first_index: int) -> None:
    for i in range(len(hashes)):
        if i + 2 * _PREFETCH_DISTANCE < len(hashes):
            prefetch(slots, _split_hash(slots, hashes[i + 2 * _PREFETCH_DISTANCE])[0])
        position, tag, mask = _split_hash(slots, hashes[i])
        while slots[position] != 0:
            position = (position + _ONE) & mask
        slots[position] = tag | np.uint64(first_index + i + 1)


@compile_inline_helper
def hash_text(seed: Any, prefix: int, source: Any, start: int, end: int) -> Any:
    """Return a 64-bit hash of `prefix` and `source[start:end]`."""
    state = multiply_fold(seed[0] ^ np.uint64(prefix), seed[1] ^ np.uint64(end - start))
    first = last = np.uint64(0)
    if end - start < 8:
        for position in range(start, end):
            first = first << np.uint64(8) | np.uint64(load_byte(source, position))
    else:
        while end - start > 16:
            first, last = load_word(source, start), load_word(source, start + 8)
            state, start = multiply_fold(first ^ seed[2], last ^ state), start + 16
        first, last = load_word(source, min(start, end - 8)), load_word(source, end - 8)
    return multiply_fold(multiply_fold(first ^ seed[2], last ^ state) ^ seed[3], seed[1])


@compile_inline_helper
def intern_text_inline(table: Any, prefix: int, source: Any, start: int, end: int) -> int:
    """Return the index of `prefix` and `source[start:end]` in a `TextTable`, adding it if new."""
    slots, data, bounds, prefixes, hashes, counts, seed = table
    text_hash, size = hash_text(seed, prefix, source, start, end), end - start
    position, tag, mask = _split_hash(slots, text_hash)
    while slots[position] != 0:
        index = (slots[position] ^ tag) - _ONE
        if (
            index < mask
            and prefixes[index] == prefix
            and bounds[index + _ONE] - bounds[index] == size
            and are_texts_equal(source, start, data, bounds[index], size)
        ):
            return np.int64(index)  # type: ignore[return-value]
        position = (position + _ONE) & mask
    count: int = counts[0]
    bounds[count + 1] = copy_text(source, start, data, bounds[count], size)
    prefixes[count], hashes[count], counts[0] = prefix, text_hash, count + 1
    slots[position] = tag | np.uint64(count + 1)
    return count


@compile_helper
def intern_text(table: Any, prefix: int, source: Any, start: int, end: int) -> int:
    """Call `intern_text_inline`, for a kernel with several calls: it compiles faster."""
    return intern_text_inline(table, prefix, source, start, end)

"""A hash table that numbers 32-byte keys in order of first appearance.

Keys are stored densely, four words each. A slot holds the upper 32 bits of the key's hash and the
key's index plus one; 0 is an empty slot. The slot position is a prefix of the stored hash bits, so
growing the table is one sequential pass that reads no key.
"""

import secrets
from typing import Any

import numpy as np

from forkline.pooling.arrays import Array, GrowingArray, allocate_zeros
from forkline.pooling.intrinsics import compile_inline, compile_kernel, multiply_fold
from forkline.records.intrinsics import prefetch

KEY_WORDS = 4
_TAG_SHIFT = np.uint64(32)
_INDEX_MASK = np.uint64(2**32 - 1)
_ONE = np.uint64(1)
_PREFETCH_DISTANCE = 16
# Random for each process, so that a submitter cannot choose IDs that collide.
TABLE_SEED = tuple(np.frombuffer(secrets.token_bytes(8 * KEY_WORDS), np.uint64))


class KeyTable:
    """Maps each distinct key to a dense index. Lookups compare whole keys."""

    def __init__(self) -> None:
        self.keys = GrowingArray(np.uint64, KEY_WORDS)
        self.slots = np.zeros(16, np.uint64)

    def __len__(self) -> int:
        return self.keys.length

    @property
    def size_bytes(self) -> int:
        return self.keys.size_bytes + self.slots.nbytes

    def reserve(self, key_count: int) -> None:
        """Make room for `key_count` more keys at a load factor of at most 5/8."""
        self.keys.reserve(key_count)
        minimum_slot_count = (len(self) + key_count) * 8 // 5 + 1
        if minimum_slot_count > len(self.slots):
            slots = allocate_zeros((1 << minimum_slot_count.bit_length(),), np.uint64)
            _copy_slots(self.slots, slots)
            self.slots = slots

    def intern(self, words: Array, key_offsets: Array) -> Array:
        """Return the index of the key at each of `key_offsets` in `words`, adding new keys."""
        self.reserve(len(key_offsets))
        indexes = np.empty(len(key_offsets), np.uint32)
        self.keys.length = _intern_keys(
            self.slots, self.keys.storage, len(self), TABLE_SEED, words, key_offsets, indexes
        )
        return indexes


@compile_inline
def load_key(words: Any, offset: Any) -> Any:
    """Return the four words at `offset`. Unsigned indexes need no check for negative values."""
    first = np.uint64(offset)
    third = first + _ONE + _ONE
    return words[first], words[first + _ONE], words[third], words[third + _ONE]


@compile_inline
def hash_key(seed: Any, key: Any) -> Any:
    """Return a 64-bit hash that depends on all four words."""
    word0, word1, word2, word3 = key
    left = multiply_fold(word0 ^ seed[0], word1 ^ seed[1]) + word1
    right = multiply_fold(word2 ^ seed[2], word3 ^ seed[3]) + word3
    return multiply_fold(left ^ seed[2], right ^ seed[1])


@compile_inline
def _get_home_slot(slots: Any, tag: Any) -> Any:
    return (np.uint64(tag) * np.uint64(len(slots))) >> _TAG_SHIFT


@compile_inline
def _probe_slots(slots: Any, keys: Any, key_count: Any, tag: Any, key: Any) -> Any:
    """Return the index of `key` among the first `key_count` keys or `key_count`, and its slot."""
    word0, word1, word2, word3 = key
    position = _get_home_slot(slots, tag)
    while slots[position] != 0:
        index = (slots[position] & _INDEX_MASK) - _ONE
        if slots[position] >> _TAG_SHIFT == tag and np.int64(index) < key_count:
            difference = (keys[index, 0] ^ word0) | (keys[index, 1] ^ word1)
            if difference | (keys[index, 2] ^ word2) | (keys[index, 3] ^ word3) == 0:
                return np.int64(index), position
        position = (position + _ONE) & np.uint64(len(slots) - 1)
    return np.int64(key_count), position


@compile_inline
def intern_key(slots: Any, keys: Any, key_count: Any, tag: Any, key: Any) -> Any:
    """Return the index of a key whose hash has the upper half `tag`: `key_count` if it is new."""
    index, position = _probe_slots(slots, keys, key_count, tag, key)
    if index == key_count:
        slots[position] = (tag << _TAG_SHIFT) | np.uint64(key_count + 1)
        keys[index, 0], keys[index, 1], keys[index, 2], keys[index, 3] = key
    return index


@compile_kernel
def find_keys(slots: Any, keys: Any, seed: Any, queries: Any, indexes: Any) -> None:
    """Write the index in `keys` of each row of `queries`, or `len(keys)`.

    `slots` may also hold later keys, which another thread may be adding.
    """
    for i in range(len(queries)):
        key = queries[i, 0], queries[i, 1], queries[i, 2], queries[i, 3]
        indexes[i] = hash_key(seed, key) >> _TAG_SHIFT
    for i in range(len(queries)):
        if i + _PREFETCH_DISTANCE < len(queries):
            prefetch(slots, _get_home_slot(slots, indexes[i + _PREFETCH_DISTANCE]))
        key = queries[i, 0], queries[i, 1], queries[i, 2], queries[i, 3]
        indexes[i] = _probe_slots(slots, keys, len(keys), np.uint64(indexes[i]), key)[0]


@compile_kernel
def _intern_keys(
    slots: Any, keys: Any, key_count: int, seed: Any, words: Any, offsets: Any, indexes: Any
) -> int:
    tags = indexes  # each tag is overwritten by its key's index after its last use
    for i in range(len(offsets)):
        tags[i] = hash_key(seed, load_key(words, offsets[i])) >> _TAG_SHIFT
    for i in range(len(offsets)):
        # Two dependent cache misses for each key: request the slot first, then the stored key.
        if i + 2 * _PREFETCH_DISTANCE < len(offsets):
            prefetch(slots, _get_home_slot(slots, tags[i + 2 * _PREFETCH_DISTANCE]))
            tag = tags[i + _PREFETCH_DISTANCE]
            slot = slots[_get_home_slot(slots, tag)]
            is_match = np.uint64(slot >> _TAG_SHIFT == tag)
            prefetch(keys, np.int64(((slot & _INDEX_MASK) - _ONE) * is_match) * KEY_WORDS)
        index = intern_key(slots, keys, key_count, np.uint64(tags[i]), load_key(words, offsets[i]))
        key_count += index == key_count
        indexes[i] = index
    return key_count


@compile_kernel
def _copy_slots(source: Any, destination: Any) -> None:
    for slot in source:
        if slot != 0:
            position = _get_home_slot(destination, slot >> _TAG_SHIFT)
            while destination[position] != 0:
                position = (position + _ONE) & np.uint64(len(destination) - 1)
            destination[position] = slot

"""The keys of names that recur, so that such a name is neither scanned, normalized nor hashed.

The cache is the end of `Workspace.text`, and holds only normalized names that JSON spells without
escapes. A hit compares the whole name, so the cache cannot change a result. Only the parser admits
a name, at its second miss: most names of one worker alone never recur. A full cache is emptied.

A cached name is known by the offset of its text, which a quote follows. Its key, its size and two
predictions precede it: the name that followed it last time in JSON, and in a stored record. Only a
name that was not predicted is looked up in `cache_slots`, where a slot is part of the name's
hash and its offset in the cache. `cache_occupancy` has a bit for each slot that is in use: unlike
the slots, it stays in the CPU's cache.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from forkline.compiled.intrinsics import (
    VECTOR,
    VECTOR_SIZE,
    Bytes,
    are_texts_equal,
    copy_key,
    copy_text,
    define_intrinsic,
    find_special_byte,
    get_pointer,
    load_byte,
    load_uint32,
    mix_word,
    prefetch,
    shuffle,
    splat,
    store_byte,
    store_uint32,
    store_word,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.json_tokens import QUOTE
from forkline.records.kernels.sha256_kernels import (
    DIGEST_OFFSET,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
    hash_messages,
)
from forkline.records.kernels.workspace import CACHE_OFFSET, CACHE_SIZE, Workspace
from forkline.records.record_layout import KEY_SIZE

# Distances of a cached name's fields from its text.
JSON_ORDER, STORED_ORDER, _SIZE_FIELD = 4, 8, 12
_KEY_FIELD = _SIZE_FIELD + KEY_SIZE
# An empty name, whose predictions are the first names of a record.
FIRST_NAME = CACHE_OFFSET + _KEY_FIELD
_MAX_NAME_SIZE = 512
# A record can wait for this many lookups, and for one more for every so many other names.
_MIN_LOOKUP_COUNT, _NAMES_PER_LOOKUP = 4, 4
_MAX_USED_SIZE = CACHE_SIZE - _KEY_FIELD - _MAX_NAME_SIZE - 2 * VECTOR_SIZE
_HALF_WORDS, _WORDS = (
    ir.VectorType(ir.IntType(bits), 8 * VECTOR_SIZE // bits) for bits in (32, 64)
)


@define_intrinsic
def _hash_vector(_: Any, data: Any, offset: Any, seeds: Any, seed_offset: Any, size: Any) -> Any:
    """Return the NH hash, as in UMAC, of a vector whose bytes from index `size` count as zeros."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        text, seeds = (
            builder.load(get_pointer(context, builder, signature, arguments, i, VECTOR), align=1)
            for i in (0, 2)
        )
        size = builder.trunc(arguments[4], VECTOR.element)
        sizes = builder.insert_element(splat(text, 0), size, ir.IntType(32)(0))
        indexes = ir.Constant(VECTOR, list(range(VECTOR_SIZE)))
        is_text = builder.icmp_unsigned("<", indexes, shuffle(builder, sizes, sizes, [0] * 64))
        terms = builder.select(is_text, text, splat(text, 0)), seeds
        sums = builder.add(*(builder.bitcast(term, _HALF_WORDS) for term in terms))
        words = builder.bitcast(sums, _WORDS)
        low, high = (
            builder.and_(words, splat(words, 2**32 - 1)),
            builder.lshr(words, splat(words, 32)),
        )
        words = builder.mul(low, high)
        for mask in (4, 2, 1):
            words = builder.add(words, shuffle(builder, words, words, [i ^ mask for i in range(8)]))
        return builder.extract_element(words, ir.IntType(32)(0))

    return types.uint64(data, types.intp, seeds, types.intp, types.intp), generate


@compile_inline_helper
def _hash_name(data: Bytes, offset: int, size: int, seeds: Bytes) -> Any:
    state = np.uint64(size)
    while True:
        state = mix_word(state, _hash_vector(data, offset, seeds, 0, min(size, VECTOR_SIZE)))
        if size <= VECTOR_SIZE:
            return state
        offset, size = offset + VECTOR_SIZE, size - VECTOR_SIZE


@compile_inline_helper
def _is_full(workspace: Workspace) -> bool:
    has_free_slots = 2 * workspace.cache_count < len(workspace.cache_slots)
    return bool(workspace.cache_used_size > _MAX_USED_SIZE or not has_free_slots)


@compile_inline_helper
def prepare_cache(workspace: Workspace) -> None:
    """Call this between records: the entries of a record refer to the cache."""
    if _is_full(workspace) or not workspace.cache_used_size:
        for index in range(len(workspace.cache_occupancy)):
            workspace.cache_occupancy[index] = 0
        workspace.cache_count, workspace.cache_used_size = 0, _KEY_FIELD
        store_word(workspace.text, FIRST_NAME - STORED_ORDER, 0)
    workspace.previous_name = FIRST_NAME
    workspace.lookup_count = workspace.deferred_count = 0


@compile_inline_helper
def predict_name(workspace: Workspace, order: int) -> tuple[int, int]:
    """Return the offset and size of the name that is likely to be next. The size can be 0."""
    name = CACHE_OFFSET + _KEY_FIELD + load_uint32(workspace.text, workspace.previous_name - order)
    return name, load_uint32(workspace.text, name - _SIZE_FIELD)


@compile_inline_helper
def copy_cached_key(workspace: Workspace, name: int, key_offset: int) -> None:
    """Copy the key of a cached name to `workspace.keys`."""
    copy_key(workspace.text, name - _KEY_FIELD, workspace.keys, key_offset)


@compile_inline_helper
def _locate_slot(workspace: Workspace, name_hash: Any) -> tuple[int, int]:
    """Return the first slot to probe, and the bits of the hash that a slot holds."""
    tag = to_int(name_hash >> np.uint64(32)) & -CACHE_SIZE
    return to_int(name_hash) & len(workspace.cache_slots) - 1, tag


@compile_inline_helper
def _is_occupied(workspace: Workspace, slot: int) -> bool:
    return load_byte(workspace.cache_occupancy, slot >> 3) >> (slot & 7) & 1 > 0


@compile_inline_helper
def _find_slot(workspace: Workspace, offset: int, size: int, name_hash: Any) -> tuple[int, int]:
    """Return the cached name and its slot, or 0 and a free slot."""
    data, slots = workspace.text, workspace.cache_slots
    slot, tag = _locate_slot(workspace, name_hash)
    while _is_occupied(workspace, slot):
        name = CACHE_OFFSET + (to_int(slots[np.uint64(slot)]) ^ tag)
        if (
            name < CACHE_OFFSET + CACHE_SIZE
            and load_uint32(data, name - _SIZE_FIELD) == size
            and are_texts_equal(data, offset, data, name, size)
        ):
            return name, slot
        slot = slot + 1 & len(slots) - 1
    return 0, slot


@compile_inline_helper
def find_cached_name(workspace: Workspace, offset: int, size: int, order: int, index: int) -> int:
    """Return the cached copy of a name in `workspace.text`, or `offset` to leave it to a job.

    A lookup repairs the prediction, but waits for memory. If predictions keep failing before the
    name at `index` of its record, `compute_keys` makes the lookups instead, which overlaps them.
    """
    name_hash = _hash_name(workspace.text, offset, size, workspace.cache_seeds)
    slot = _locate_slot(workspace, name_hash)[0]
    if _is_occupied(workspace, slot):
        other_count = index - workspace.job_count - workspace.lookup_count
        if workspace.lookup_count > _MIN_LOOKUP_COUNT + other_count // _NAMES_PER_LOOKUP:
            prefetch(workspace.cache_slots, slot)
            workspace.deferred_count += 1
        else:
            name = _find_slot(workspace, offset, size, name_hash)[0]
            if name:
                store_uint32(workspace.text, workspace.previous_name - order, name - FIRST_NAME)
                workspace.previous_name, workspace.lookup_count = name, workspace.lookup_count + 1
                return name
    workspace.name_hashes[np.uint64(workspace.job_count)] = name_hash
    prefetch(workspace.cache_fingerprints, name_hash % np.uint64(len(workspace.cache_fingerprints)))
    return offset


@compile_inline_helper
def _remove_cached_jobs(workspace: Workspace) -> int:
    """Copy the keys of the jobs' cached names, and return the number of jobs that remain."""
    jobs, hashes, miss_count = workspace.jobs, workspace.name_hashes, 0
    for index in range(workspace.job_count):
        slot, tag = _locate_slot(workspace, hashes[index])
        if _is_occupied(workspace, slot):
            name = (
                CACHE_OFFSET + (to_int(workspace.cache_slots[np.uint64(slot)]) ^ tag) % CACHE_SIZE
            )
            prefetch(workspace.text, name - _KEY_FIELD)
            prefetch(workspace.text, name + VECTOR_SIZE - _KEY_FIELD)
            prefetch(workspace.text, name + VECTOR_SIZE - 1)
    for index in range(workspace.job_count):
        job, name_hash = jobs[index], hashes[index]
        name = _find_slot(workspace, job[MESSAGE_OFFSET], job[MESSAGE_SIZE], name_hash)[0]
        if name:
            copy_cached_key(workspace, name, job[DIGEST_OFFSET])
            continue
        for column in range(len(job)):
            jobs[np.uint64(miss_count), column] = job[column]
        hashes[np.uint64(miss_count)], miss_count = name_hash, miss_count + 1
    return miss_count


@compile_helper
def compute_keys(workspace: Workspace) -> int:
    """Run `workspace.jobs`. Return the number of names not in the cache, whose jobs come first."""
    miss_count = _remove_cached_jobs(workspace) if workspace.deferred_count else workspace.job_count
    hash_messages(workspace.text, workspace.jobs[:miss_count], workspace.keys, True)
    return miss_count


@compile_inline_helper
def _has_special_byte(data: Bytes, offset: int, size: int) -> bool:
    for index in range(0, size, VECTOR_SIZE):
        if find_special_byte(data, offset + index) < min(size - index, VECTOR_SIZE):
            return True
    return False


@compile_helper
def admit_names(workspace: Workspace, miss_count: int) -> None:
    """Count or admit the names that `compute_keys` missed, which must be normalized."""
    data, fingerprints = workspace.text, workspace.cache_fingerprints
    for index in range(miss_count):
        name_hash, job = workspace.name_hashes[index], workspace.jobs[index]
        position, fingerprint = name_hash % np.uint64(len(fingerprints)), name_hash >> np.uint64(48)
        is_repeated, fingerprints[position] = fingerprints[position] == fingerprint, fingerprint
        offset, size = job[MESSAGE_OFFSET], job[MESSAGE_SIZE]
        if not is_repeated or size > _MAX_NAME_SIZE or _is_full(workspace):
            continue
        name, slot = _find_slot(workspace, offset, size, name_hash)
        if name or _has_special_byte(data, offset, size):
            continue
        name = CACHE_OFFSET + workspace.cache_used_size + _KEY_FIELD
        copy_key(workspace.keys, job[DIGEST_OFFSET], data, name - _KEY_FIELD)
        store_uint32(data, name - _SIZE_FIELD, size)
        store_word(data, name - STORED_ORDER, 0)
        store_byte(data, copy_text(data, offset, data, name, size), QUOTE)
        tag = to_int(name_hash >> np.uint64(32)) & -CACHE_SIZE
        workspace.cache_slots[slot] = tag | name - CACHE_OFFSET
        workspace.cache_occupancy[slot >> 3] |= 1 << (slot & 7)
        workspace.cache_used_size = name + size + 1 - CACHE_OFFSET
        workspace.cache_count += 1

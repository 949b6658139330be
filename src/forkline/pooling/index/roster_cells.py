"""Counts the cells of a roster that no record has reported.

A cell is one repeat of one test by one owner, which is a trial or a worker. A record reports as
many repeats of a test as its longest list has in any metric, nulls included, and so none of a test
that only its evidence names. A record without scores reports every repeat of its tests. Records of
one trial report the same cells, so the longest list counts. A worker's records of different trials
report different cells, so their lists add up.

Tests are compared by a 64-bit hash of their keys. A cell is therefore taken for reported in error
with a probability of 2^-64 for each test that its owner has reported.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, load_uint16, multiply_fold
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.key_table import KEY_WORDS, TABLE_SEED, KeyTable
from forkline.pooling.index.record_chunk import (
    REFERENCES_END,
    REFERENCES_START,
    SCORES_END,
    SCORES_OFFSET,
    RecordChunk,
)
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.records.kernels.score_access import read_column
from forkline.records.record_layout import TEST_CASE_MASK, UNSPECIFIED_KIND_MASK
from forkline.records.record_limits import MAX_REPEATS

_PLANNED = -2  # in place of a trial index, so that an owner's placeholders sort first
# Columns of the hash table of one owner's tests.
_HASH, _MISSING_REPEATS, _LAST_TRIAL, _TRIAL_REPEATS = range(4)


class RosterCells:
    """The *test list* of each row of an index: the hash and the repeat count of each of its tests.

    A complete record has the list of its placeholder, so equal lists are stored once.
    """

    def __init__(self) -> None:
        self._lists = KeyTable()  # by a 128-bit hash of the list
        self._list_indexes = GrowingArray(np.uint32, is_append_only=True)  # by row
        self._bounds = GrowingArray(np.int64, is_append_only=True)  # of each list in the next two
        self._test_hashes = GrowingArray(np.int64, is_append_only=True)
        self._repeat_counts = GrowingArray(np.uint16, is_append_only=True)
        self._bounds.pad_to(1)

    @property
    def size_bytes(self) -> int:
        arrays = self._list_indexes, self._bounds, self._test_hashes, self._repeat_counts
        return self._lists.size_bytes + sum(array.size_bytes for array in arrays)

    def add_records(self, chunk: RecordChunk, entry_hashes: Array) -> None:
        """Append a row for each record of `chunk`."""
        hashes, counts, lengths, list_keys = list_reported_tests(chunk, entry_hashes)
        known_count, indexes = len(self._lists), self._lists.intern(list_keys)
        # Lists are numbered by first appearance, so a new one raises the running maximum.
        is_new = np.diff(np.maximum.accumulate(np.concatenate([[known_count - 1], indexes]))) > 0
        is_kept = np.repeat(is_new, lengths)
        self._bounds.extend(self._test_hashes.length + np.cumsum(lengths[is_new]))
        self._test_hashes.extend(np.compress(is_kept, hashes))
        self._repeat_counts.extend(np.compress(is_kept, counts))
        self._list_indexes.extend(indexes)

    def get_repeat_counts(self, placeholder_rows: Array) -> Array:
        """Return the `repeats` of each placeholder, which all of its tests have."""
        starts = self._bounds.values[self._list_indexes.values[placeholder_rows]]
        return np.take(self._repeat_counts.values, starts)

    def mark_rows_with_tests_of(self, rows: Array) -> Array | bool:
        """Return a mask of the rows that share a test with `rows`, or True if lists are long."""
        hashes, list_indexes = self._test_hashes.values, self._list_indexes.values
        if len(hashes) > len(list_indexes):
            return True
        lists = np.repeat(np.arange(len(self._lists)), np.diff(self._bounds.values))
        is_marked = np.zeros(len(self._lists), np.bool_)
        is_marked[list_indexes[rows]] = True
        is_marked[lists[_is_member(hashes, hashes[is_marked[lists]])]] = True
        return is_marked.take(list_indexes)

    def are_all_planned(
        self, rows: Array, is_placeholder: Array, workers: Array, trials: Array
    ) -> bool:
        """Return whether each record has the test list of a placeholder of one of its owners."""
        lists = self._list_indexes.values.take(rows).astype(np.int64)
        by_worker, by_trial = (
            owners.astype(np.int64) << 32 | lists for owners in (2 * workers, 2 * trials + 1)
        )
        planned = np.where(trials < 0, by_worker, by_trial)[is_placeholder]
        is_open = ~is_placeholder
        is_open[is_open] = ~_is_member(by_trial[is_open], planned)
        return bool(_is_member(by_worker[is_open], planned).all())

    def count_missing_cells(
        self, rows: Array, is_placeholder: Array, workers: Array, trials: Array
    ) -> tuple[Array, Array, Array]:
        """Return the number of missing cells by worker index and by trial index, and a mask of the
        records that report no test of their owners' entries.

        The other arguments have an element for each of `rows`. A trial is -1 if undeclared.
        """
        # A record counts for its worker and for its trial. A placeholder has one owner.
        has_owner = np.concatenate([~is_placeholder | (trials < 0), trials >= 0])
        owners = np.concatenate([2 * workers, 2 * trials + 1])[has_owner].astype(np.int64)
        groups = np.tile(np.where(is_placeholder, _PLANNED, trials), 2)[has_owner].astype(np.int64)
        lists = np.tile(self._list_indexes.values[rows], 2)[has_owner].astype(np.int64)
        order = np.argsort(owners << 32 | groups - _PLANNED)
        bounds, is_planned = self._bounds.values, groups == _PLANNED
        test_counts = np.bincount(owners[is_planned], np.diff(bounds)[lists[is_planned]])
        slots = np.empty((2 * int(test_counts.max(initial=0)), _TRIAL_REPEATS + 1), np.int64)
        missing_counts = np.zeros(len(test_counts), np.int64)
        test_lists = bounds, self._test_hashes.values, self._repeat_counts.values
        is_matched = np.zeros(len(order), np.bool_)
        sorted_rows = owners[order], groups[order], lists[order], is_matched
        _count_missing(sorted_rows, test_lists, slots, missing_counts)
        is_unplanned = ~is_placeholder
        is_unplanned[np.flatnonzero(has_owner)[order[is_matched]] % len(rows)] = False
        return missing_counts[::2], missing_counts[1::2], is_unplanned


def list_reported_tests(chunk: RecordChunk, entry_hashes: Array) -> tuple[Array, ...]:
    """Return the hashes and repeat counts of the concatenated test lists of `chunk`'s records, and
    each list's length and key. The first two arrays can be longer than the lists.
    """
    hashes = np.empty(len(chunk.references), np.int64)
    counts = np.zeros(len(chunk.references), np.uint16)
    lengths = np.empty(len(chunk.records), np.int64)
    list_keys = np.zeros((len(chunk.records), KEY_WORDS), np.uint64)
    source = chunk.data, chunk.records, chunk.references, chunk.masks, entry_hashes
    _list_tests(source, TABLE_SEED, hashes, counts, lengths, list_keys)
    return hashes, counts, lengths, list_keys


def _is_member(values: Array, members: Array) -> Array:
    """Like `np.isin`, which sorts both arrays together and takes several times as long."""
    if not (len(members) and len(values)):
        return np.zeros(len(values), np.bool_)
    members = np.sort(members)
    return np.asarray(members.take(members.searchsorted(values), mode="clip") == values)


@compile_kernel
def _list_tests(
    source: Any, seed: Any, hashes: Any, counts: Any, lengths: Any, list_keys: Any
) -> None:
    """Write the records' test lists one after the other, and the length and hash of each."""
    data, records, references, masks, entry_hashes = source
    end = 0
    for row in range(len(records)):
        first, start = records[row, REFERENCES_START], end
        key_count = records[row, REFERENCES_END] - first
        key_counts = counts[start : start + key_count]
        position, scores_end = records[row, SCORES_OFFSET], records[row, SCORES_END]
        is_scored = position < scores_end
        test_mask = 0 if is_scored else TEST_CASE_MASK | UNSPECIFIED_KIND_MASK
        for i in range(key_count):
            key_counts[i] = (masks[first + i] & test_mask != 0) * MAX_REPEATS
        while position < scores_end:
            name_offset, name_size, _, _, next_position = read_column(data, position, key_count)
            repeat_count = load_uint16(data, position + 4)
            for i in range(key_count):
                count = repeat_count or load_uint16(data, name_offset + name_size + 2 * i)
                if masks[first + i] & TEST_CASE_MASK and key_counts[i] < count:
                    key_counts[i] = count
            position = next_position
        low = high = np.uint64(0)
        for i in range(key_count):
            test_hash, repeats = entry_hashes[references[first + i]], key_counts[i]
            if repeats:
                hashes[end], counts[end], end = test_hash, repeats, end + 1
                low += multiply_fold(test_hash ^ seed[0], np.uint64(repeats) ^ seed[1])
                high += multiply_fold(test_hash ^ seed[2], np.uint64(repeats) ^ seed[3])
        lengths[row], list_keys[row, 0], list_keys[row, 1] = end - start, low, high


@compile_inline_helper
def _find_slot(slots: Any, test_hash: int) -> int:
    """Return the row of `slots` that has `test_hash`, or a free one, whose hash is 0."""
    position = (test_hash & 0xFFFFFFFF) * len(slots) >> 32
    while slots[position, _HASH] != test_hash and slots[position, _HASH] != 0:
        position = position + 1 if position + 1 < len(slots) else 0
    return position


@compile_inline_helper
def _count_owner_cells(
    groups: Any, lists: Any, is_matched: Any, test_lists: Any, all_slots: Any
) -> Any:
    """Return the missing cells of one owner, whose rows are sorted by `groups`."""
    bounds, hashes, repeat_counts = test_lists
    if len(lists) == 1:
        return np.int64(repeat_counts[bounds[lists[0]] : bounds[lists[0] + 1]].sum())
    planned_count = test_count = 0
    while planned_count < len(lists) and groups[planned_count] == _PLANNED:
        test_count += bounds[lists[planned_count] + 1] - bounds[lists[planned_count]]
        planned_count += 1
    for row in range(1, len(lists) if planned_count == 1 else 0):
        if lists[row] == lists[0]:
            is_matched[:] = True
            return 0
    slots, missing_count = all_slots[: 2 * test_count], 0
    for position in range(len(slots)):
        slots[position, _HASH] = slots[position, _MISSING_REPEATS] = 0
    for row in range(len(lists)):
        for i in range(bounds[lists[row]], bounds[lists[row] + 1]):
            slot, count = slots[_find_slot(slots, hashes[i])], np.int64(repeat_counts[i])
            if row < planned_count:
                change = max(0, count - slot[_MISSING_REPEATS])
                slot[_HASH] = hashes[i]
            else:
                reported = slot[_TRIAL_REPEATS] if slot[_LAST_TRIAL] == groups[row] else 0
                change = -min(slot[_MISSING_REPEATS], max(0, count - reported))
                slot[_TRIAL_REPEATS] = max(reported, count)
                is_matched[row] |= slot[_HASH] == hashes[i]
            slot[_LAST_TRIAL] = groups[row]
            slot[_MISSING_REPEATS] += change
            missing_count += change
    return missing_count


@compile_kernel
def _count_missing(rows: Any, test_lists: Any, slots: Any, missing_counts: Any) -> None:
    owners, groups, lists, is_matched = rows
    start = 0
    for end in range(1, len(owners) + 1):
        if end == len(owners) or owners[end] != owners[start]:
            if groups[start] == _PLANNED:
                missing_counts[owners[start]] = _count_owner_cells(
                    groups[start:end], lists[start:end], is_matched[start:end], test_lists, slots
                )
            start = end

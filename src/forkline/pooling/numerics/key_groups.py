"""Groups and sorts rows by integer keys in linear time. `np.unique` takes ten times as long."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, mix_word
from forkline.pooling.numerics.arrays import Array

_MAX_COUNTED_KEYS_PER_ROW = 4


def find_first_rows(*keys: Array) -> Array:
    """Return, for each row of the integer columns `keys`, the index of the first equal row.

    It is fastest if the first column has small numbers, few of which recur with other values.
    """
    table, firsts = np.array(keys, np.int64).view(np.uint64), np.empty(len(keys[0]), np.int64)
    _find_first_rows(table, np.zeros((2, 2 << len(firsts).bit_length()), np.int32), firsts)
    return firsts


def list_distinct_rows(*keys: Array) -> Array:
    """Return the ascending indexes of the rows of `keys` that equal no earlier row."""
    return np.flatnonzero(find_first_rows(*keys) == np.arange(len(keys[0])))


def number_labels(labels: Array) -> tuple[Array, Array]:
    """Return the sorted distinct values of small non-negative `labels`, and each one's index."""
    indexes = np.bincount(labels)
    distinct = np.flatnonzero(indexes > 0)
    indexes[distinct] = np.arange(len(distinct))
    return distinct, indexes[labels]


def number_keys(keys: Array) -> tuple[Array, Array]:
    """Return the result of `number_labels` for any integers."""
    if len(keys) and 0 <= keys.min() <= keys.max() < _MAX_COUNTED_KEYS_PER_ROW * len(keys):
        return number_labels(keys)
    rows, indexes = number_labels(find_first_rows(keys))
    distinct, ranks = np.unique(keys[rows], return_inverse=True)
    return distinct, ranks[indexes]


def sort_rows(rows: Array, labels: Array) -> Array:
    """Return `rows` stably sorted by their small non-negative `labels`."""
    order, counts = np.empty_like(rows), np.bincount(labels)
    _scatter_rows(rows, labels.astype(np.int64, copy=False), counts.cumsum() - counts, order)
    return order


@compile_kernel
def _find_first_rows(table: Any, slots: Any, firsts: Any) -> None:
    """A row tries the slot of its first column in `slots[0]`, and then hashes into `slots[1]`."""
    mask = np.uint64(slots.shape[1] - 1)
    for row in range(len(firsts)):
        slot, level, is_equal = table[0, row] & mask, 0, False
        while not is_equal:
            slots[level, slot] = slots[level, slot] or row + 1
            firsts[row], is_equal = slots[level, slot] - 1, True
            for column in range(len(table) * (firsts[row] != row)):
                is_equal &= table[column, row] == table[column, firsts[row]]
            for column in range(len(table) * (level == 0 and not is_equal)):
                # The first slot must not start the hash, because it would cancel the first column.
                slot = mix_word(slot if column else np.uint64(0), table[column, row])
            slot, level = (slot + np.uint64(1)) & mask, 1


@compile_kernel
def _scatter_rows(rows: Any, labels: Any, starts: Any, order: Any) -> None:
    for index in range(len(rows)):
        order[starts[labels[index]]] = rows[index]
        starts[labels[index]] += 1

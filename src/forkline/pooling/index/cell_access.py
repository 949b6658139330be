"""The helpers with which kernels read a `ScoreLog` and `Cells`.

`log` is (segments, keys, passes, values, repeats) of a `ScoreLog`, and for a metric's scores also
the number of a test's repeats that count. `cells` is `Cells.get_arguments()`.
"""

from typing import Any

import numpy as np

from forkline.compiled import intrinsics
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    KNOWN_COUNT,
    KNOWN_START,
    NEW_START,
    PASSES_START,
    REPEATS_START,
    VALUES_START,
)

# Columns of `holders`: the groups and the workers that hold a test.
GROUP_COUNT, WORKER_COUNT = range(2)
# Means that differ by less than this fraction of their magnitude differ by rounding only.
EQUALITY_TOLERANCE = 1e-12
_PREFETCH_DISTANCE = 3  # in segments
_MAX_PREFETCHED_COUNT = 256


# A compiled function cannot return a slice without reference counting, so these are inlined
# before they are typed.
@intrinsics.compile_inline
def get_known_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, KNOWN_START]
    return log[1][start : start + log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def get_new_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, NEW_START]
    return log[1][start : start + log[0][segment, KEY_COUNT] - log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def load_means(log: Any, segment: Any, scratch: Any) -> Any:
    """Return the mean of each key's first repeats in a metric's segment."""
    segments, _, passes, values, repeats, repeat_limit = log
    count, start = segments[segment, KEY_COUNT], segments[segment, VALUES_START]
    bits, repeats_start = (
        passes[segments[segment, PASSES_START] :],
        segments[segment, REPEATS_START],
    )
    if repeats_start >= 0:
        counts, scores, offset = repeats[repeats_start:], values[max(0, start) :], np.uint64(0)
        for i in range(np.uint64(count)):
            used_count, total, pass_count = np.uint64(min(counts[i], repeat_limit)), 0.0, 0
            if start >= 0:
                for j in range(offset, offset + used_count):
                    total += scores[j]
            else:
                for j in range(offset, offset + used_count):
                    pass_count += bits[j]
            scratch[i], offset = (total + pass_count) / used_count, offset + np.uint64(counts[i])
    elif start >= 0:
        return values[start : start + count]
    else:
        for i in range(np.uint64(count)):
            scratch[i] = bits[i]
    return scratch[:count]


@intrinsics.compile_inline
def load_group(cells: Any, group: Any) -> Any:
    """Return the keys and the values of the cells of `group`. The next call overwrites them."""
    cell_keys, cell_values, bounds, group_segments, log, key_buffer, value_buffer = cells
    segment = group_segments[group]
    if segment < 0:
        start, end = bounds[group], bounds[group + 1]
        return cell_keys[start:end], cell_values[start:end]
    prefetch_segments(log, group_segments, group)
    known_keys, new_keys = get_known_keys(log, segment), get_new_keys(log, segment)
    copy_values(known_keys, key_buffer)
    copy_values(new_keys, key_buffer[len(known_keys) :])
    return key_buffer[: len(known_keys) + len(new_keys)], load_means(log, segment, value_buffer)


@compile_inline_helper
def copy_values(source: Any, target: Any) -> None:
    for i in range(len(source)):
        target[i] = source[i]


@compile_inline_helper
def prefetch_segments(log: Any, order: Any, index: Any) -> None:
    """The segments of a group are scattered over the log, so the hardware cannot predict them."""
    segments, keys, passes, values = log[:4]
    if index + 3 * _PREFETCH_DISTANCE >= len(order):
        return
    row_start = order[index + 3 * _PREFETCH_DISTANCE] * segments.shape[1]
    intrinsics.prefetch(segments, row_start)
    intrinsics.prefetch(segments, row_start + segments.shape[1] - 1)
    segment = segments[order[index + 2 * _PREFETCH_DISTANCE]]
    count = min(segment[KEY_COUNT], _MAX_PREFETCHED_COUNT)
    intrinsics.prefetch(keys, segment[NEW_START])
    intrinsics.prefetch(keys, segment[NEW_START] + 16)
    for i in range(0, count, 16):
        intrinsics.prefetch(keys, segment[KNOWN_START] + i)
    if segment[VALUES_START] < 0:
        for i in range(0, count + 63, 64):
            intrinsics.prefetch(passes, segment[PASSES_START] + i)
    else:
        for i in range(0, count + 7, 8):
            intrinsics.prefetch(values, segment[VALUES_START] + i)


@compile_inline_helper
def prefetch_new_keys(log: Any, order: Any, index: Any, means: Any, holders: Any) -> None:
    """Follow `prefetch_segments` with the rows of a segment's new keys, which are adjacent."""
    new_keys = get_new_keys(log, order[min(index + _PREFETCH_DISTANCE, len(order) - 1)])
    if len(new_keys):
        first = np.int64(new_keys[0])
        for key in range(first, first + min(len(new_keys), _MAX_PREFETCHED_COUNT) + 7, 8):
            intrinsics.prefetch(means, key)
            intrinsics.prefetch(holders, key * holders.shape[1])


@compile_inline_helper
def have_same_known_keys(log: Any, segment: int, other: int) -> Any:
    rows = log[0]
    return (
        other >= 0
        and rows[segment, KNOWN_START] == rows[other, KNOWN_START]
        and rows[segment, KNOWN_COUNT] == rows[other, KNOWN_COUNT]
    )


@compile_inline_helper
def is_at_mean(value: Any, mean: Any) -> Any:
    return abs(value - mean) <= EQUALITY_TOLERANCE * abs(mean)

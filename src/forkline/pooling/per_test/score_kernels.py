"""The passes over a partition's scores that answer `score_queries`.

`log` is (segments, keys, passes, means, repeats) of a `ScoreLog`. `cells` is (keys, values, group
ends): the mean score of each group on each test that it holds, sorted by group.
"""

from typing import Any

import numpy as np

from forkline.pooling.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.per_test import score_queries as queries
from forkline.pooling.per_test.score_index import (
    CONTEXT,
    KEY_COUNT,
    KEY_HASH,
    KEYS_START,
    MEANS_START,
    PASSES_START,
    REPEATS_START,
    SUBJECT,
    TOTAL_COUNT,
)
from forkline.records import intrinsics
from forkline.records.kernel_helpers import compile_inline_helper
from forkline.records.layout import KIND_MASKS

# Columns of `holders`: the groups and the workers that hold a test.
GROUP_COUNT, WORKER_COUNT = range(2)
# Cells that differ only in this many last bits differ by rounding, and hash alike.
_ROUNDED_BITS = 16
_LABEL_HASH_BITS = 36
_PREFETCH_DISTANCE = 2  # in segments
_MAX_PREFETCHED_COUNT = 256
_CELL_PREFETCH_DISTANCE = np.uint64(128)
_SETTING_KINDS = KIND_MASKS["prompt"] | KIND_MASKS["base_model"]
# A record with this many IDs of a kind, and one for every other test, lists them by test.
_MIN_PER_TEST_ID_COUNT = 4


# A compiled function cannot return a slice without reference counting, so these two are inlined
# before they are typed.
@intrinsics.compile_inline
def _get_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, KEYS_START]
    return log[1][start : start + log[0][segment, KEY_COUNT]]


@intrinsics.compile_inline
def _load_means(log: Any, segment: Any, scratch: Any) -> Any:
    """Return the value of each key of a metric's segment."""
    segments, _, passes, means, _ = log
    count, start = segments[segment, KEY_COUNT], segments[segment, MEANS_START]
    if start >= 0:
        return means[start : start + count]
    bits = passes[segments[segment, PASSES_START] :]
    for i in range(np.uint64(count)):
        scratch[i] = bits[i]
    return scratch[:count]


@compile_inline_helper
def _prefetch_segments(log: Any, order: Any, index: Any) -> None:
    """The segments of a group are scattered over the log, so the hardware cannot predict them."""
    segments, keys, passes, means, _ = log
    if index + 2 * _PREFETCH_DISTANCE < len(order):
        intrinsics.prefetch(segments, order[index + 2 * _PREFETCH_DISTANCE] * segments.shape[1])
        segment = segments[order[index + _PREFETCH_DISTANCE]]
        for i in range(0, min(segment[KEY_COUNT], _MAX_PREFETCHED_COUNT), 16):
            intrinsics.prefetch(keys, segment[KEYS_START] + i)
            if segment[MEANS_START] < 0:
                intrinsics.prefetch(passes, segment[PASSES_START] + i)
            else:
                intrinsics.prefetch(means, segment[MEANS_START] + i)
                intrinsics.prefetch(means, segment[MEANS_START] + i + 8)


@compile_inline_helper
def _get_later_key(keys: Any, cell: Any) -> Any:
    return np.int64(keys[min(cell + _CELL_PREFETCH_DISTANCE, np.uint64(len(keys) - 1))])


@compile_inline_helper
def _find_run_end(values: Any, start: Any, limit: Any) -> Any:
    end = start + 1
    while end < limit and values[end] == values[start]:
        end += 1
    return end


@compile_kernel
def build_cells(log: Any, order: Any, cells: Any, sums: Any, holders: Any, scratch: Any) -> int:
    """Average a worker's records, then a group's workers. Return the number of cells.

    `order` is (segments, groups, workers), sorted as in a `Grouping`. `sums` receives the sum of
    each test's cells.
    """
    segments, groups, _ = order
    cell_keys, cell_values, group_ends = cells
    totals = scratch[0]  # the weighted sum and the weight of each test in the current group
    cell_count = start = 0
    for group in range(len(group_ends)):
        end = start
        while end < len(groups) and groups[end] == group:
            end += 1
        if end == start + 1:
            _prefetch_segments(log, segments, start)
            keys = _get_keys(log, segments[start])
            means = _load_means(log, segments[start], scratch[1])
            group_keys, group_values = cell_keys[cell_count:], cell_values[cell_count:]
            for i in range(np.uint64(len(keys))):
                key, mean = keys[i], means[i]
                group_keys[i], group_values[i] = key, mean
                sums[key] += mean
                holders[key, GROUP_COUNT] += 1
                holders[key, WORKER_COUNT] += 1
            cell_count += len(keys)
        elif end > start:
            group_keys, group_values = cell_keys[cell_count:], cell_values[cell_count:]
            count = _add_workers(log, order, start, end, group_keys, scratch)
            for i in range(count):
                key = group_keys[i]
                group_values[i] = totals[key, 0] / totals[key, 1]
                sums[key] += group_values[i]
                holders[key, GROUP_COUNT] += 1
                holders[key, WORKER_COUNT] += int(totals[key, 1] + 0.5)
                totals[key, 0] = totals[key, 1] = 0.0
            cell_count += count
        group_ends[group], start = cell_count, end
    return cell_count


@compile_inline_helper
def _add_workers(log: Any, order: Any, start: Any, end: Any, cell_keys: Any, scratch: Any) -> Any:
    """Sum one group's scores by test, with the weight 1 for each worker. Return the cell count."""
    segments, _, workers = order
    totals, buffer, copy_counts = scratch
    cell_count = np.uint64(0)
    while start < end:
        _prefetch_segments(log, segments, start)
        worker_segments = segments[start : _find_run_end(workers, start, end)]
        start += len(worker_segments)
        is_reexecuted = len(worker_segments) > 1
        for key in _get_keys(log, segments[min(start, end - 1)]):
            intrinsics.prefetch(totals, 2 * np.int64(key))
        for segment in worker_segments[: len(worker_segments) * is_reexecuted]:
            for key in _get_keys(log, segment):
                copy_counts[key] += 1
        for segment in worker_segments:
            keys, means = _get_keys(log, segment), _load_means(log, segment, buffer)
            for i in range(np.uint64(len(keys))):
                key = keys[i]
                weight = 1.0 / copy_counts[key] if is_reexecuted else 1.0
                cell_keys[cell_count] = key  # branch-free: a new test is unpredictable
                cell_count += np.uint64(totals[key, 1] == 0)
                totals[key, 0] += weight * means[i]
                totals[key, 1] += weight
        for segment in worker_segments[: len(worker_segments) * is_reexecuted]:
            for key in _get_keys(log, segment):
                copy_counts[key] = 0
    return np.int64(cell_count)


@compile_kernel
def count_attempts(log: Any, order: Any, scratch: Any, last_workers: Any, attempts: Any) -> None:
    """Count each test's scores and passes. Re-executions of a test are left out."""
    segments, _, workers = order
    for index in range(len(segments)):
        keys, means = _get_keys(log, segments[index]), _load_means(log, segments[index], scratch)
        repeats_start, worker = log[0][segments[index], REPEATS_START], workers[index] + 1
        for i in range(len(keys)):
            if last_workers[keys[i]] != worker:
                last_workers[keys[i]] = worker
                count = log[4][repeats_start + i] if repeats_start >= 0 else 1
                attempts[keys[i], 0] += count
                attempts[keys[i], 1] += int(means[i] * count + 0.5)


@compile_kernel
def mark_keys(log: Any, segments: Any, is_marked: Any) -> None:
    """Mark the keys of `segments`."""
    for segment in segments:
        for key in _get_keys(log, segment):
            is_marked[key] = True


@compile_kernel
def select_cells(cells: Any, is_selected: Any, output: Any) -> int:
    """Copy the cells of the selected tests, and return their number."""
    keys, values, group_ends = cells
    start = count = np.uint64(0)
    for group in range(len(group_ends)):
        for cell in range(start, np.uint64(group_ends[group])):  # branch-free
            output[0][count], output[1][count] = keys[cell], values[cell]
            count += np.uint64(is_selected[keys[cell]])
        output[2][group], start = count, np.uint64(group_ends[group])
    return int(count)


@compile_kernel
def hash_cells(cells: Any, value_bits: Any, key_facts: Any, hashes: Any) -> None:
    """Write a hash of each group's cells that adds across partitions."""
    keys, _, group_ends = cells
    start = np.uint64(0)
    for group in range(len(group_ends)):
        total, end = np.uint64(0), np.uint64(group_ends[group])
        for cell in range(start, end):
            intrinsics.prefetch(key_facts, _get_later_key(keys, cell) * key_facts.shape[1])
            bits = np.uint64((value_bits[cell] + (1 << (_ROUNDED_BITS - 1))) >> _ROUNDED_BITS)
            total += multiply_fold(
                np.uint64(key_facts[keys[cell], KEY_HASH]), bits ^ SHARED_SEED[0]
            )
        hashes[group], start = np.int64(total), end


@compile_kernel
def sum_tests(tests: Any, value_bits: Any, holders: Any, mantissa_sums: Any) -> Any:
    """Add the values exactly. Return the shared tests, and the sum and maximum of the workers."""
    shared_count = worker_sum = max_worker_count = 0
    for test in tests:
        bits, worker_count = value_bits[test], holders[test, WORKER_COUNT]
        exponent, sign = (bits >> 52) & 2047, 1 + 2 * (bits >> 63)
        mantissa = bits & (2**52 - 1) | np.int64(exponent > 0) << 52
        row = mantissa_sums[max(1, exponent)]
        row[0] += sign * (mantissa >> queries.MANTISSA_SPLIT_BITS)
        row[1] += sign * (mantissa & ((1 << queries.MANTISSA_SPLIT_BITS) - 1))
        shared_count += worker_count > 1
        worker_sum += worker_count
        max_worker_count = max(max_worker_count, worker_count)
    return shared_count, worker_sum, max_worker_count


@compile_kernel
def sum_residuals(tests: Any, columns: Any, scales: Any, sums: Any, cluster_sums: Any) -> None:
    """Fill `Moments.test_sums` and `cluster_sums`. `clusters` is empty or -1 without a cluster."""
    values, holders, clusters = columns
    mean, inverse_unit, scale, worker_scale = scales
    for test in tests:
        residual, worker_count = (values[test] - mean) * inverse_unit, holders[test, WORKER_COUNT]
        square = residual * residual
        fixed_residual, fixed_square = int(residual * scale), int(square * scale)
        sums[queries.SQUARES] += fixed_square
        sums[queries.CUBES] += int(square * residual * scale)
        sums[queries.WORKER_WEIGHTED_SUM] += int(residual * worker_scale) * worker_count
        sums[queries.SHARED_SUM] += fixed_residual * (worker_count > 1)
        sums[queries.SHARED_SQUARES] += fixed_square * (worker_count > 1)
        if len(clusters) and clusters[test] >= 0:
            cluster_sums[clusters[test]] += fixed_residual
        else:
            sums[queries.UNCLUSTERED_SUM] += fixed_residual
            sums[queries.UNCLUSTERED_SQUARES] += fixed_square


@compile_kernel
def sum_shifts(
    cells: Any, columns: Any, groups: Any, scales: Any, sums: Any, scratch: Any, blocks: Any
) -> int:
    """Fill `Moments.group_sums`, and a row of `blocks` for each cluster of each group.

    Deleting a group shifts the mean of a test that others hold too, and removes a private test.
    SHIFT_SQUARES has only the tests without a cluster. Returns the number of blocks.
    """
    keys, cell_values, group_ends = cells
    means, values, holders, clusters = columns
    multiplicities, group_scales = groups
    mean, inverse_unit, private_factor, private_square_factor = scales
    start, block_count = np.uint64(0), 0
    for group in range(len(group_ends)):
        multiplicity, scale, first_block = multiplicities[group], group_scales[group], block_count
        shift_sum = square_sum = weight_sum = private_count = 0
        end = np.uint64(group_ends[group])
        for cell in range(start, end if multiplicity else start):
            intrinsics.prefetch(holders, _get_later_key(keys, cell) * holders.shape[1])
            intrinsics.prefetch(values, _get_later_key(keys, cell))
            key = keys[cell]
            holder_count = holders[key, GROUP_COUNT]
            is_private = holder_count <= multiplicity
            if is_private:
                shift = (values[key] - mean) * inverse_unit * private_factor
                square = shift * shift * private_square_factor
                private_count += 1
            else:
                other_count = holder_count - multiplicity
                ratio = multiplicity / (np.float64(holder_count) * other_count)
                shift = (cell_values[cell] - means[key]) * inverse_unit * (ratio * holder_count)
                square = shift * shift
                weight_sum += int(ratio * other_count * scale)
            shift_sum += int(shift * scale)
            if len(clusters) == 0 or clusters[key] < 0:
                square_sum += int(square * scale)
                continue
            if scratch[clusters[key]] <= first_block:  # one more than the cluster's last block
                blocks[block_count, 0] = group * len(scratch) + clusters[key]
                blocks[block_count, 1] = blocks[block_count, 2] = 0
                block_count += 1
                scratch[clusters[key]] = block_count
            blocks[scratch[clusters[key]] - 1, 1] += int(shift * scale)
            blocks[scratch[clusters[key]] - 1, 2] += is_private
        sums[queries.SHIFT_SUM, group], sums[queries.SHIFT_SQUARES, group] = shift_sum, square_sum
        sums[queries.SHARED_WEIGHT, group] = weight_sum
        sums[queries.PRIVATE_COUNT, group], start = private_count, end
    return block_count


@compile_kernel
def label_context(log: Any, order: Any, worker_count: Any, states: Any, labels: Any) -> None:
    """Label each ID by its set of workers, or with 0 if it is in one branch or in all workers."""
    segments, groups, workers = order
    for index in range(len(segments)):
        worker, group = workers[index] + 1, groups[index] + 1
        worker_hash = multiply_fold(np.uint64(worker) ^ SHARED_SEED[0], SHARED_SEED[1])
        worker_hash = multiply_fold(worker_hash, SHARED_SEED[2])
        for key in _get_keys(log, segments[index]):
            state = states[key]  # last worker, first group, worker count, hash
            if state[0] != worker:
                state[0], state[1] = worker, state[1] or group
                state[2] += 1
                state[3] += np.int64(worker_hash)
                is_crossed = state[1] != group and state[2] < worker_count
                label = state[2] << _LABEL_HASH_BITS | state[3] & ((1 << _LABEL_HASH_BITS) - 1)
                labels[key] = label if is_crossed else 0


@compile_kernel
def rank_context(
    log: Any, segments: Any, positions: Any, labels: Any, query: Any, answer: Any
) -> None:
    """Write the answer to `ContextQuery`."""
    test_counts, max_test_worker_count = query
    width = queries.CONTEXT_GROUPS_PER_RECORD
    for index in range(len(segments)):
        segment, row = log[0][segments[index]], answer[positions[index]]
        id_count, min_worker_count, share = segment[TOTAL_COUNT], 0, queries.FULL_CONTEXT_SHARE
        if id_count >= max(_MIN_PER_TEST_ID_COUNT, test_counts[positions[index]] // 2):
            # Workers share the input of a test because they share the test.
            min_worker_count = max_test_worker_count + 1
            if not (CONTEXT - segment[SUBJECT]) & _SETTING_KINDS:
                share = -(-share * _MIN_PER_TEST_ID_COUNT // id_count)
        for key in _get_keys(log, segments[index]):
            label = labels[key]
            if label == 0 or label < row[width - 1] or label >> _LABEL_HASH_BITS < min_worker_count:
                continue
            column = 0
            while row[column] > label:
                column += 1
            if row[column] != label:
                for i in range(width - 1, column, -1):
                    row[i], row[width + i] = row[i - 1], row[width + i - 1]
                row[column], row[width + column] = label, 0
            row[width + column] += share

"""The passes over a partition's scores that answer `score_queries`.

`log` is (segments, keys, passes, values, repeats) of a `ScoreLog`, and for a metric's scores also
the number of a test's repeats that count. `cells` is (keys, values, group ends): the mean score of
each group on each test that it holds, sorted by group.
"""

from typing import Any

import numpy as np

from forkline.pooling.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.key_table import hash_key
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.per_test import score_queries as queries
from forkline.pooling.per_test.score_index import (
    CONTEXT,
    KEY_COUNT,
    KNOWN_COUNT,
    KNOWN_START,
    NEW_START,
    PASSES_START,
    REPEATS_START,
    SUBJECT,
    TOTAL_COUNT,
    VALUES_START,
    get_key,
)
from forkline.records import intrinsics
from forkline.records.kernel_helpers import compile_inline_helper
from forkline.records.layout import KIND_MASKS

# Columns of `holders`: the groups and the workers that hold a test.
GROUP_COUNT, WORKER_COUNT = range(2)
# Cells that differ only in this many last bits differ by rounding, and hash alike.
_ROUNDED_BITS = 16
# Means that differ by less than this fraction of their magnitude differ by rounding only.
EQUALITY_TOLERANCE = 1e-12
_LABEL_HASH_BITS = 36
_PREFETCH_DISTANCE = 3  # in segments
_MAX_PREFETCHED_COUNT = 256
_CELL_PREFETCH_DISTANCE = np.uint64(128)
_SETTING_KINDS = KIND_MASKS["prompt"] | KIND_MASKS["base_model"]
# A record with this many IDs of a kind, and one for every other test, lists them by test.
_MIN_PER_TEST_ID_COUNT = 4


# A compiled function cannot return a slice without reference counting, so these three are inlined
# before they are typed.
@intrinsics.compile_inline
def _get_known_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, KNOWN_START]
    return log[1][start : start + log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def _get_new_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, NEW_START]
    return log[1][start : start + log[0][segment, KEY_COUNT] - log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def _load_means(log: Any, segment: Any, scratch: Any) -> Any:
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


@compile_inline_helper
def _prefetch_segments(log: Any, order: Any, index: Any, sums: Any, holders: Any) -> None:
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
    new_keys = _get_new_keys(log, order[index + _PREFETCH_DISTANCE])
    if len(new_keys):  # they are nearly consecutive
        first = np.int64(new_keys[0])
        for key in range(first, first + min(len(new_keys), _MAX_PREFETCHED_COUNT) + 7, 8):
            intrinsics.prefetch(sums, key)
            intrinsics.prefetch(holders, key * holders.shape[1])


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
def build_cells(log: Any, order: Any, cells: Any, columns: Any, scratch: Any) -> int:
    """Average a worker's records, then a group's workers. Return the number of cells.

    `order` is (segments, groups, workers), sorted as in a `Grouping`. `columns` is (means, holders,
    is_known). The first two start as zeros, and receive the mean and the number of a test's cells.
    """
    segments, groups, _ = order
    cell_keys, cell_values, group_ends = cells
    sums, holders, _ = columns
    totals, buffer, _, summed_keys, _ = scratch
    cell_count = start = 0
    for group in range(len(group_ends)):
        end = start
        while end < len(groups) and groups[end] == group:
            end += 1
        output = cell_keys[cell_count:], cell_values[cell_count:]
        if end == start + 1:
            _prefetch_segments(log, segments, start, sums, holders)
            known_keys = _get_known_keys(log, segments[start])
            means = _load_means(log, segments[start], buffer)
            _add_cells(known_keys, means, output, 0, columns)
            new_keys = _get_new_keys(log, segments[start])
            _add_cells(new_keys, means[len(known_keys) :], output, len(known_keys), columns)
            cell_count += len(means)
        elif end > start:
            count, summed_count = _add_workers(log, order, start, end, output, columns, scratch)
            for key in summed_keys[:summed_count]:
                output[0][count], output[1][count] = key, totals[key, 0] / totals[key, 1]
                sums[key] += output[1][count]
                holders[key, GROUP_COUNT] += 1
                holders[key, WORKER_COUNT] += int(totals[key, 1] + 0.5)
                totals[key, 0] = totals[key, 1] = 0.0
                count += 1
            cell_count += count
        group_ends[group], start = cell_count, end
    for key in range(len(sums)):
        sums[key] /= max(1, holders[key, GROUP_COUNT])
    return cell_count


@compile_inline_helper
def _add_cells(keys: Any, means: Any, output: Any, first_cell: int, columns: Any) -> None:
    """Add a cell for each of `keys`, which one worker of the group holds."""
    cell_keys, cell_values = output[0][first_cell:], output[1][first_cell:]
    for i in range(len(keys)):
        cell_keys[i] = keys[i]
    for i in range(len(keys)):
        cell_values[i] = means[i]
    for i in range(len(keys)):
        columns[0][keys[i]] += means[i]
        columns[1][keys[i], GROUP_COUNT] += 1
        columns[1][keys[i], WORKER_COUNT] += 1


@compile_inline_helper
def _add_score(scratch: Any, summed_count: Any, key: Any, mean: float, weight: float) -> Any:
    """Add to the group's totals of `key`, and return the new number of keys that have totals."""
    totals = scratch[0]
    scratch[3][summed_count] = key  # branch-free: a new test is unpredictable
    summed_count += np.uint64(totals[key, 1] == 0)
    totals[key, 0] += weight * mean
    totals[key, 1] += weight
    return summed_count


@compile_inline_helper
def _store_dense_totals(log: Any, segment: int, scratch: Any) -> None:
    totals, dense = scratch[0], scratch[4]
    if segment >= 0:
        keys = _get_known_keys(log, segment)
        for i in range(len(keys)):
            totals[keys[i], 0], totals[keys[i], 1] = dense[0, i], dense[1, i]


@compile_inline_helper
def _have_same_known_keys(log: Any, segment: int, other: int) -> Any:
    rows = log[0]
    return (
        other >= 0
        and rows[segment, KNOWN_START] == rows[other, KNOWN_START]
        and rows[segment, KNOWN_COUNT] == rows[other, KNOWN_COUNT]
    )


@compile_inline_helper
def _add_workers(
    log: Any, order: Any, start: int, end: int, output: Any, columns: Any, scratch: Any
) -> Any:
    """Sum one group's scores by test, with the weight 1 for each worker.

    A test that only one record lists gets its cell at once. Any other gets a weighted sum and a
    weight in `totals`, and is listed in `summed_keys`. Returns the number of each.

    While consecutive workers have the known keys of `dense_segment`, their totals are in `dense`,
    where vector instructions make the same additions in the same order.
    """
    segments, _, workers = order
    sums, holders, is_known = columns
    totals, buffer, copy_counts, _, dense = scratch
    cell_count, summed_count, dense_segment = np.uint64(0), np.uint64(0), -1
    while start < end:
        _prefetch_segments(log, segments, start, sums, holders)
        worker_segments = segments[start : _find_run_end(workers, start, end)]
        start, segment = start + len(worker_segments), worker_segments[0]
        if len(worker_segments) > 1 or not _have_same_known_keys(log, segment, dense_segment):
            _store_dense_totals(log, dense_segment, scratch)
            dense_segment = -1
        if len(worker_segments) > 1:
            for step in range(3):
                for segment in worker_segments:
                    means = _load_means(log, segment, buffer)
                    for i in range(len(means)):
                        key = get_key(log[1], log[0][segment], i)
                        if step == 1:
                            weight = 1.0 / copy_counts[key]
                            summed_count = _add_score(scratch, summed_count, key, means[i], weight)
                        else:
                            copy_counts[key] = copy_counts[key] + 1 if step == 0 else 0
            continue
        keys, means = _get_known_keys(log, segment), _load_means(log, segment, buffer)
        if dense_segment >= 0:
            dense_sums, dense_weights = dense[0], dense[1]
            for i in range(len(keys)):
                dense_sums[i] += means[i]
                dense_weights[i] += 1.0
        else:
            next_segment = segments[start] if start < end else -1
            is_repeated = _have_same_known_keys(log, segment, next_segment)
            for key in _get_known_keys(log, segment if is_repeated else next_segment):
                intrinsics.prefetch(totals, 2 * np.int64(key))
            for i in range(len(keys)):
                summed_count = _add_score(scratch, summed_count, keys[i], means[i], 1.0)
            if is_repeated:
                dense_segment = segment
                for i in range(len(keys)):
                    dense[0, i], dense[1, i] = totals[keys[i], 0], totals[keys[i], 1]
        keys, means = _get_new_keys(log, segment), means[len(keys) :]
        for i in range(len(keys)):
            key = keys[i]
            if is_known[key]:
                _store_dense_totals(log, dense_segment, scratch)
                dense_segment = -1
                summed_count = _add_score(scratch, summed_count, key, means[i], 1.0)
            else:
                output[0][cell_count] = key
                output[1][cell_count] = sums[key] = 0.0 + means[i]
                holders[key, GROUP_COUNT] = holders[key, WORKER_COUNT] = 1
                cell_count += np.uint64(1)
    _store_dense_totals(log, dense_segment, scratch)
    return np.int64(cell_count), np.int64(summed_count)


@compile_kernel
def count_attempts(log: Any, order: Any, scratch: Any, last_workers: Any, attempts: Any) -> None:
    """Count each test's scores and passes. Re-executions of a test are left out."""
    segments, _, workers = order
    for index in range(len(segments)):
        segment, means = log[0][segments[index]], _load_means(log, segments[index], scratch)
        repeats_start, worker = segment[REPEATS_START], workers[index] + 1
        for i in range(len(means)):
            key = get_key(log[1], segment, i)
            if last_workers[key] != worker:
                last_workers[key] = worker
                count = min(log[4][repeats_start + i], log[5]) if repeats_start >= 0 else 1
                attempts[key, 0] += count
                attempts[key, 1] += int(means[i] * count + 0.5)


@compile_kernel
def rate_attempts(tests: Any, attempts: Any, drawn_count: int, needs_all: bool, rates: Any) -> None:
    """Write the fraction of a test's subsets of `drawn_count` scores in which any or all pass."""
    for test in tests:
        count, pass_count = attempts[test, 0], attempts[test, 1]
        hit_count, fraction = pass_count if needs_all else count - pass_count, 1.0
        for drawn in range(drawn_count):
            fraction *= max(0, hit_count - drawn) / (count - drawn)
        rates[test] = fraction if needs_all else 1 - fraction


@compile_kernel
def mark_keys(log: Any, segments: Any, is_marked: Any) -> None:
    """Mark the keys of `segments`."""
    previous = -1
    for segment in segments:
        if not _have_same_known_keys(log, segment, previous):
            for key in _get_known_keys(log, segment):
                is_marked[key] = True
        for key in _get_new_keys(log, segment):
            is_marked[key] = True
        previous = segment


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


@compile_inline_helper
def _is_at_mean(value: Any, mean: Any) -> Any:
    return abs(value - mean) <= EQUALITY_TOLERANCE * abs(mean)


@compile_kernel
def describe_groups(cells: Any, columns: Any, has_pairs: bool, hashes: Any, counts: Any) -> None:
    """Fill `Totals.cell_hashes` and `min_holder_counts`.

    After a private test, only the tests with 2 to MAX_COPY_COUNT holders matter. `has_pairs` says
    whether there are any.
    """
    keys, values, group_ends = cells
    means, holders, key_words = columns
    value_bits, start = values.view(np.int64), np.uint64(0)
    for group in range(len(group_ends)):
        total, end, has_private = np.uint64(0), np.uint64(group_ends[group]), False
        matching_count = differing_count = np.int64(queries.NO_HOLDER_COUNT)
        if group + 2 * _PREFETCH_DISTANCE < len(group_ends):  # most scans end within a few cells
            intrinsics.prefetch(keys, group_ends[group + 2 * _PREFETCH_DISTANCE])
            intrinsics.prefetch(values, group_ends[group + _PREFETCH_DISTANCE])
            for key in keys[group_ends[group + 1] :][:16]:
                intrinsics.prefetch(holders, np.int64(key) * holders.shape[1])
        for cell in range(start, end):
            key = keys[cell]
            holder_count = np.int64(holders[key, GROUP_COUNT])
            if holder_count == 1:
                has_private = True
                break
            is_matching = _is_at_mean(values[cell], means[key])
            matching_count = min(matching_count, holder_count if is_matching else matching_count)
            differing_count = min(differing_count, differing_count if is_matching else holder_count)
            bits = np.uint64((value_bits[cell] + (1 << (_ROUNDED_BITS - 1))) >> _ROUNDED_BITS)
            total += multiply_fold(hash_key(SHARED_SEED, key_words, key), bits ^ SHARED_SEED[0])
        for cell in range(start, end if has_private and has_pairs else start):
            intrinsics.prefetch(means, _get_later_key(keys, cell))
            if not _is_at_mean(values[cell], means[keys[cell]]):
                differing_count = min(differing_count, np.int64(holders[keys[cell], GROUP_COUNT]))
                if differing_count == 2:
                    break
        hashes[group], start = np.int64(total), end
        counts[0, group], counts[1, group] = matching_count, 1 if has_private else differing_count
        counts[2, group] = min(differing_count, queries.MAX_COPY_COUNT + 1)


@compile_kernel
def drop_copies(cells: Any, columns: Any, ranks: Any, best_ranks: Any, output: Any) -> None:
    """Keep the cells of each test that have its lowest rank, and count them in `kept_holders`.

    A cell that may be a copy has the rank of its group, and any other has rank 0.
    """
    keys, values, group_ends = cells
    means, holders, kept_holders = columns
    count = np.uint64(0)
    for is_ranked in (False, True):
        start = np.uint64(0)
        for group in range(len(group_ends)):
            for cell in range(start, np.uint64(group_ends[group])):
                key = keys[cell]
                is_copy = holders[key, GROUP_COUNT] < ranks[1, group]
                rank = ranks[0, group] * (is_copy & _is_at_mean(values[cell], means[key]))
                if not is_ranked:
                    best_ranks[key] = min(best_ranks[key], rank)
                elif rank == best_ranks[key]:
                    output[0][count], output[1][count] = key, values[cell]
                    kept_holders[key, GROUP_COUNT] += 1
                    count += np.uint64(1)
            output[2][group], start = count, np.uint64(group_ends[group])


@compile_kernel
def sum_tests(tests: Any, value_bits: Any, holders: Any, mantissa_sums: Any) -> Any:
    """Add the values exactly. Return the counts of `Totals`, and `has_pairs` for the groups."""
    shared_count = worker_sum = max_worker_count = pair_count = 0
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
        pair_count += 1 < holders[test, GROUP_COUNT] <= queries.MAX_COPY_COUNT
    return shared_count, worker_sum, max_worker_count, pair_count > 0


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

    Deleting a group shifts the mean of a test that others hold too, and removes a private test. A
    score that at most `max_copy_counts` groups have alike is private to each, because any of them
    may be its origin. SHIFT_SQUARES has only the tests without a cluster. Returns the block count.
    """
    keys, cell_values, group_ends = cells
    means, values, holders, clusters = columns
    multiplicities, max_copy_counts, group_scales = groups
    mean, inverse_unit, private_square_factor = scales
    start, block_count = np.uint64(0), 0
    for group in range(len(group_ends)):
        multiplicity, scale, first_block = multiplicities[group], group_scales[group], block_count
        copy_limit = max_copy_counts[group] + multiplicity
        shift_sum = square_sum = weight_sum = private_count = 0
        end = np.uint64(group_ends[group])
        for cell in range(start, end if multiplicity else start):
            intrinsics.prefetch(holders, _get_later_key(keys, cell) * holders.shape[1])
            intrinsics.prefetch(values, _get_later_key(keys, cell))
            key = keys[cell]
            holder_count = holders[key, GROUP_COUNT]
            is_private = holder_count < copy_limit and (
                holder_count <= multiplicity or _is_at_mean(cell_values[cell], means[key])
            )
            if is_private:
                shift = (values[key] - mean) * inverse_unit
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
        sums[queries.SHARED_WEIGHT, group], sums[queries.KEPT_COUNT, group] = (
            weight_sum,
            end - start,
        )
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
        segment = log[0][segments[index]]
        for i in range(segment[KEY_COUNT]):
            key = get_key(log[1], segment, i)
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
        for key_index in range(segment[KEY_COUNT]):
            label = labels[get_key(log[1], segment, key_index)]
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

"""The passes over a partition's scores that answer `score_queries`.

`log` is (segments, keys, passes, values, repeats) of a `ScoreLog`, and for a metric's scores also
the number of a test's repeats that count. `cells` is `Cells.get_arguments()`.
"""

from typing import Any

import numpy as np

from forkline.compiled import intrinsics
from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.cell_access import (
    GROUP_COUNT,
    WORKER_COUNT,
    copy_values,
    get_known_keys,
    get_new_keys,
    have_same_known_keys,
    is_at_mean,
    load_group,
    load_means,
    prefetch_new_keys,
    prefetch_segments,
)
from forkline.pooling.index.score_index import (
    CONTEXT,
    KEY_COUNT,
    PASSES_START,
    REPEATS_START,
    SUBJECT,
    TOTAL_COUNT,
    get_key,
)
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.scores import score_queries as queries
from forkline.records.record_limits import MAX_REPEATS

# Scores that differ only in this many last bits differ by rounding, and hash alike.
_ROUNDED_BITS = 16
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)  # for Fibonacci hashing
# A record with this many IDs of a kind, and one for every other test, lists them by test.
_MIN_PER_TEST_ID_COUNT = 4


@compile_inline_helper
def _find_run_end(values: Any, start: Any, limit: Any) -> Any:
    end = start + 1
    while end < limit and values[end] == values[start]:
        end += 1
    return end


@compile_kernel
def build_cells(log: Any, order: Any, cells: Any, columns: Any, scratch: Any) -> None:
    """Average a worker's records, then a group's workers.

    `order` is (segments, groups, workers), sorted as in a `Grouping`. `cells` is the first four
    fields of `Cells`. `columns` is (means, holders, is_known). The first two start as zeros, and
    receive the mean and the number of each test's cells. `scratch` ends with the indexes of the
    known keys, and is otherwise uninitialized.
    """
    segments, groups, _ = order
    cell_keys, cell_values, bounds, group_segments = cells
    sums, holders, _ = columns
    totals, copy_counts, summed_keys, known_keys = scratch[0], scratch[2], scratch[3], scratch[5]
    for key in known_keys:
        totals[key, 0] = totals[key, 1] = copy_counts[key] = 0
    cell_count = start = group = 0
    while group < len(group_segments):
        end = start
        while end < len(groups) and groups[end] == group:
            end += 1
        if end == start + 1:
            run_length = _add_single_segments(log, order, start, columns, scratch)
            for i in range(run_length):
                bounds[group + i], group_segments[group + i] = cell_count, segments[start + i]
            start, group = start + run_length, group + run_length
            continue
        bounds[group], group_segments[group] = cell_count, -1
        output = cell_keys[cell_count:], cell_values[cell_count:]
        count, summed_count = _add_workers(log, order, start, end, output, columns, scratch)
        for key in summed_keys[:summed_count]:
            output[0][count], output[1][count] = key, totals[key, 0] / totals[key, 1]
            sums[key] += output[1][count]
            holders[key, GROUP_COUNT] += 1
            holders[key, WORKER_COUNT] += int(totals[key, 1] + 0.5)
            totals[key, 0] = totals[key, 1] = 0.0
            count += 1
        cell_count, start, group = cell_count + count, end, group + 1
    bounds[group] = cell_count
    for key in known_keys:
        if holders[key, GROUP_COUNT] > 1:
            sums[key] /= holders[key, GROUP_COUNT]


@compile_inline_helper
def _add_single_segments(log: Any, order: Any, start: int, columns: Any, scratch: Any) -> int:
    """Add consecutive groups of one segment each, with equal known keys. Return their number."""
    segments, groups, _ = order
    sums, holders, _ = columns
    keys, dense_sums, end = get_known_keys(log, segments[start]), scratch[4][0], start
    for i in range(len(keys)):
        dense_sums[i] = sums[keys[i]]
    while True:
        prefetch_segments(log, segments, end)
        prefetch_new_keys(log, segments, end, sums, holders)
        new_keys, means = (
            get_new_keys(log, segments[end]),
            load_means(log, segments[end], scratch[1]),
        )
        for i in range(len(keys)):
            dense_sums[i] += means[i]
        for i in range(len(new_keys)):
            sums[new_keys[i]] += means[len(keys) + i]
            holders[new_keys[i], GROUP_COUNT] += 1
            holders[new_keys[i], WORKER_COUNT] += 1
        end += 1
        if (
            end == len(segments)
            or groups[end] != groups[end - 1] + 1
            or (end + 1 < len(segments) and groups[end + 1] == groups[end])
            or not have_same_known_keys(log, segments[end], segments[start])
        ):
            break
    for i in range(len(keys)):
        sums[keys[i]] = dense_sums[i]
        holders[keys[i], GROUP_COUNT] += end - start
        holders[keys[i], WORKER_COUNT] += end - start
    return end - start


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
        keys = get_known_keys(log, segment)
        for i in range(len(keys)):
            totals[keys[i], 0], totals[keys[i], 1] = dense[0, i], dense[1, i]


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
    totals, buffer, copy_counts, _, dense, _ = scratch
    cell_count, summed_count, dense_segment = np.uint64(0), np.uint64(0), -1
    while start < end:
        prefetch_segments(log, segments, start)
        prefetch_new_keys(log, segments, start, sums, holders)
        worker_segments = segments[start : _find_run_end(workers, start, end)]
        start, segment = start + len(worker_segments), worker_segments[0]
        if len(worker_segments) > 1 or not have_same_known_keys(log, segment, dense_segment):
            _store_dense_totals(log, dense_segment, scratch)
            dense_segment = -1
        if len(worker_segments) > 1:
            for step in range(3):
                for segment in worker_segments:
                    means = load_means(log, segment, buffer)
                    for i in range(len(means)):
                        key = get_key(log[1], log[0][segment], i)
                        if step == 1:
                            weight = 1.0 / copy_counts[key]
                            summed_count = _add_score(scratch, summed_count, key, means[i], weight)
                        elif step == 0 and not is_known[key]:
                            totals[key, 0], totals[key, 1], copy_counts[key] = 0.0, 0.0, 1
                        else:
                            copy_counts[key] = copy_counts[key] + 1 if step == 0 else 0
            continue
        keys, means = get_known_keys(log, segment), load_means(log, segment, buffer)
        if dense_segment >= 0:
            dense_sums, dense_weights = dense[0], dense[1]
            for i in range(len(keys)):
                dense_sums[i] += means[i]
                dense_weights[i] += 1.0
        else:
            next_segment = segments[start] if start < end else -1
            is_repeated = have_same_known_keys(log, segment, next_segment)
            for key in get_known_keys(log, segment if is_repeated else next_segment):
                intrinsics.prefetch(totals, 2 * np.int64(key))
            for i in range(len(keys)):
                summed_count = _add_score(scratch, summed_count, keys[i], means[i], 1.0)
            if is_repeated:
                dense_segment = segment
                for i in range(len(keys)):
                    dense[0, i], dense[1, i] = totals[keys[i], 0], totals[keys[i], 1]
        keys, means = get_new_keys(log, segment), means[len(keys) :]
        for i in range(len(keys)):
            key = keys[i]
            if is_known[key]:
                summed_count = _add_score(scratch, summed_count, key, means[i], 1.0)
            else:
                output[0][cell_count] = key
                output[1][cell_count] = sums[key] = 0.0 + means[i]
                holders[key, GROUP_COUNT] = holders[key, WORKER_COUNT] = 1
                cell_count += np.uint64(1)
    _store_dense_totals(log, dense_segment, scratch)
    return np.int64(cell_count), np.int64(summed_count)


@compile_kernel
def count_passes(log: Any, segments: Any, dense: Any, counts: Any) -> None:
    """Add 2**32 for each score of `segments`, and 1 for each pass. They have no repeats or values.

    `dense` starts as zeros, and holds the counts of consecutive segments with equal known keys.
    """
    for index in range(len(segments)):
        segment, later = segments[index], segments[min(index + 1, len(segments) - 1)]
        keys, passes = get_known_keys(log, segment), log[2][log[0][segment, PASSES_START] :]
        for i in range(len(keys)):
            dense[i] += 2**32 + passes[i]
        if later == segment or not have_same_known_keys(log, segment, later):
            for i in range(len(keys)):
                counts[keys[i]] += dense[i]
                dense[i] = 0
        keys, passes = get_new_keys(log, segment), passes[len(keys) :]
        for i in range(len(keys)):
            counts[keys[i]] += 2**32 + passes[i]


@compile_kernel
def count_attempts(log: Any, order: Any, scratch: Any, attempts: Any, choices: Any) -> int:
    """Count each test's scores and its fewest passes, in one record of each worker.

    That is any of the worker's records with the most scores for the test. If their passes differ,
    each gets a row in `choices`: the key, the worker, and its passes and failures above the fewest.
    Returns the number of those rows.
    """
    segments, _, workers = order
    buffer, states = scratch  # the last worker, its most scores, and their fewest and most passes
    start = choice_count = 0
    while start < len(segments):
        end, worker = _find_run_end(workers, start, len(segments)), workers[start] + 1
        for step in range(min(2, end - start)):
            for index in range(start, end):
                segment, means = log[0][segments[index]], load_means(log, segments[index], buffer)
                repeats_start = segment[REPEATS_START]
                for i in range(len(means)):
                    key = get_key(log[1], segment, i)
                    # In `FilledScores`, a start of -n marks values that are means of n repeats.
                    count = log[4][repeats_start + i] if repeats_start >= 0 else -repeats_start
                    count, state = min(count, log[5]), states[key]
                    pass_count = int(means[i] * count + 0.5)
                    if state[0] != worker:
                        state[0], state[1], state[2], state[3] = worker, 0, 0, 0
                    if step == 0 and count >= state[1]:
                        fewest = most = pass_count
                        if count == state[1]:
                            fewest, most = min(fewest, state[2]), max(most, state[3])
                        attempts[key, 0] += count - state[1]
                        attempts[key, 1] += fewest - state[2]
                        state[1], state[2], state[3] = count, fewest, most
                    elif count == state[1] and state[2] < state[3]:
                        row = choices[choice_count]
                        row[0], row[1] = key, worker
                        row[2], row[3] = pass_count - state[2], state[3] - pass_count
                        choice_count += 1
        start = end
    return choice_count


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
def rate_choices(
    choices: Any, attempts: Any, needs_all: bool, polynomials: Any, rates: Any
) -> None:
    """Write the expectation of `rate_attempts` over `choices`, which are sorted by key and worker.

    The three scratch rows of `polynomials` have degree k. The subsets of k of h hits are the
    coefficient of x**k in (1 + x)**h, and the expectation of that is a product over workers.
    """
    product, drawn_count, start = polynomials[0], polynomials.shape[1] - 1, 0
    while start < len(choices):
        test, end = choices[start, 0], _find_run_end(choices[:, 0], start, len(choices))
        count, pass_count = attempts[test, 0], attempts[test, 1]
        if count < drawn_count:
            start = end
            continue
        scale, failure_count = drawn_count / count, count - pass_count  # it prevents overflow
        for degree in range(drawn_count + 1):
            product[degree] = degree == 0
        while start < end:
            worker_end = _find_run_end(choices[:, 1], start, end)
            _multiply_by_mean_power(polynomials, choices[start:worker_end, 3 - needs_all], scale)
            failure_count -= choices[start, 2] + choices[start, 3]
            start = worker_end
        hit_count = pass_count if needs_all else failure_count
        total, hit_subsets, all_subsets = product[drawn_count], 1.0, 1.0
        for drawn in range(drawn_count):
            hit_subsets *= scale * max(0, hit_count - drawn) / (drawn + 1)
            all_subsets *= scale * (count - drawn) / (drawn + 1)
            total += hit_subsets * product[drawn_count - drawn - 1]
        fraction = min(1.0, total / all_subsets)
        rates[test] = fraction if needs_all else 1 - fraction


@compile_inline_helper
def _multiply_by_mean_power(polynomials: Any, exponents: Any, scale: float) -> None:
    """Multiply `polynomials[0]` by the mean of (1 + `scale` * x)**e over `exponents`."""
    product, term, total = polynomials[0], polynomials[1], polynomials[2]
    for degree in range(len(total)):
        total[degree] = 0.0
    for index in range(len(exponents)):
        copy_values(product, term)
        for _ in range(exponents[index]):
            for degree in range(len(term) - 1, 0, -1):
                term[degree] += scale * term[degree - 1]
        for degree in range(len(term)):
            total[degree] += term[degree]
    for degree in range(len(total)):
        product[degree] = total[degree] / len(exponents)


@compile_kernel
def find_extremes(log: Any, segments: Any, sign: float, scratch: Any, extremes: Any) -> None:
    """Raise `extremes` to the maximum of `sign` times each key's scores in `segments`."""
    for segment in segments:
        means = load_means(log, segment, scratch)
        for i in range(len(means)):
            key = get_key(log[1], log[0][segment], i)
            extremes[key] = max(extremes[key], sign * means[i])


@compile_kernel
def compare_reexecutions(log: Any, order: Any, scratch: Any, counts: Any, extremes: Any) -> None:
    """Add the answer to `DifferingScoresQuery` to `counts`, a column for each segment of `order`.

    `extremes` gets a column for each of their scores: its test's lowest and highest in the group.
    """
    segments, groups = order
    buffer, states = scratch  # lowest, highest, and the number of lowest, highest and all scores
    start = score_index = 0
    while start < len(segments):
        end = _find_run_end(groups, start, len(segments))
        for step in range(4):
            for index in range(start, end):
                means = load_means(log, segments[index], buffer)
                for i in range(len(means)):
                    mean, state = means[i], states[get_key(log[1], log[0][segments[index]], i)]
                    if step == 0:
                        state[0] = state[1] = mean
                        state[2] = state[3] = state[4] = 0
                    elif step == 1:
                        state[0], state[1] = min(state[0], mean), max(state[1], mean)
                    elif step == 2:
                        state[2] += mean == state[0]
                        state[3] += mean == state[1]
                        state[4] += 1
                    else:
                        tie_count = state[3] if mean == state[1] else 1.0
                        tie_count = state[2] if mean == state[0] else tie_count
                        counts[0, index] += int(state[4] - tie_count)
                        counts[1, index] += mean > state[0]
                        counts[2, index] += int(state[2]) * (mean > state[0])
                        extremes[0, score_index], extremes[1, score_index] = state[0], state[1]
                        score_index += 1
        start = end


@compile_kernel
def compare_references(log: Any, order: Any, references: Any, scratch: Any, counts: Any) -> None:
    """Write the answer to `ReferenceScoresQuery`. A reference without a segment is -1."""
    segments, groups, positions = order
    reference_segments, thresholds, sign = references
    buffer, states = scratch  # of each key: the latest reference's number, and its score
    start = number = 0
    while start < len(segments):
        end = _find_run_end(groups, start, len(segments))
        for column in range(thresholds.shape[1]):
            reference, number = reference_segments[groups[start], column], number + 1
            threshold = thresholds[groups[start], column]
            if reference < 0 or threshold == np.inf:
                continue
            means = load_means(log, reference, buffer)
            for i in range(len(means)):
                key = get_key(log[1], log[0][reference], i)
                states[key, 0], states[key, 1] = number, sign * means[i]
            for index in range(start, end):
                segment, means = log[0][segments[index]], load_means(log, segments[index], buffer)
                lower_count = equal_count = higher_count = 0
                for i in range(len(means)):
                    key, score = get_key(log[1], segment, i), sign * means[i]
                    is_held, other_score = states[key, 0] == number, states[key, 1]
                    is_good = is_held & (other_score >= threshold)
                    lower_count += is_good & (score < other_score)
                    equal_count += is_good & (score == other_score)
                    higher_count += is_held & (score >= threshold) & (score > other_score)
                row = counts[:, positions[index], column]
                row[0], row[1], row[2] = lower_count, equal_count, higher_count
        start = end


@compile_kernel
def find_repeat_limit(log: Any, segments: Any, min_counts: Any, is_selected: Any) -> int:
    """Return the fewest repeats of a selected key. `min_counts` includes each segment's nulls."""
    limit = MAX_REPEATS
    for index in range(len(segments)):
        segment = log[0][segments[index]]
        start = segment[REPEATS_START]
        for i in range(segment[KEY_COUNT] if min_counts[index] < limit else 0):
            if is_selected[get_key(log[1], segment, i)]:
                count: Any = np.int64(log[4][start + i]) if start >= 0 else 1
                limit = min(limit, max(count, min_counts[index]))
    return limit


@compile_kernel
def sum_key_values(log: Any, segments: Any, positions: Any, values: Any, sums: Any) -> None:
    """Set `sums` at `positions` to the sum of `values` over the keys of each of `segments`."""
    for index in range(len(segments)):
        segment, total = log[0][segments[index]], 0
        for i in range(segment[KEY_COUNT]):
            total += values[get_key(log[1], segment, i)]
        sums[positions[index]] = total


@compile_kernel
def mark_keys(log: Any, segments: Any, is_marked: Any) -> None:
    """Mark the keys of `segments`."""
    previous = -1
    for segment in segments:
        if not have_same_known_keys(log, segment, previous):
            for key in get_known_keys(log, segment):
                is_marked[key] = True
        for key in get_new_keys(log, segment):
            is_marked[key] = True
        previous = segment


@compile_kernel
def list_selected(is_selected: Any, indexes: Any) -> None:
    """Write the indexes of the true elements to `indexes`, which has room for one more."""
    count = np.uint64(0)
    for index in range(len(is_selected)):  # branch-free
        indexes[count] = index
        count += np.uint64(is_selected[index])


@compile_kernel
def select_cells(cells: Any, is_selected: Any, output: Any) -> None:
    """Copy the cells of the selected tests to `output`: (keys, values, bounds)."""
    count = np.uint64(0)
    for group in range(len(cells[3])):
        keys, values = load_group(cells, group)
        for i in range(len(keys)):  # branch-free
            output[0][count], output[1][count] = keys[i], values[i]
            count += np.uint64(is_selected[keys[i]])
        output[2][group + 1] = count


@compile_kernel
def label_keys(cells: Any, groups: Any) -> None:
    """Set `groups` to the last group that holds each key."""
    for group in range(len(cells[3])):
        for key in load_group(cells, group)[0]:
            groups[key] = group


@compile_kernel
def count_min_holders(log: Any, order: Any, columns: Any, scratch: Any, counts: Any) -> None:
    """Lower `counts` to the answer to `MinHoldersQuery`. `order` is (segments, positions)."""
    segments, positions = order
    means, holders, has_retries = columns
    lowest_count = 0  # of all tests; found when a record first needs it
    for index in range(len(segments)):
        segment, position = log[0][segments[index]], positions[index]
        if segment[KEY_COUNT] == 0:
            continue
        # The new keys of a segment come last, and are usually private.
        if holders[get_key(log[1], segment, segment[KEY_COUNT] - 1), WORKER_COUNT] == 1:
            counts[0, position] = 1
            continue
        prefetch_segments(log, segments, index)
        if lowest_count == 0:
            lowest_count = queries.NO_HOLDER_COUNT
            for count in holders[:, WORKER_COUNT]:
                lowest_count = min(lowest_count, count if count else lowest_count)
        values = load_means(log, segments[index], scratch)
        matching = differing = np.int32(queries.NO_HOLDER_COUNT)
        for i in range(len(values) - 1, -1, -1):  # branch-free, but for the exit
            key = get_key(log[1], segment, i)
            count = holders[key, WORKER_COUNT]
            is_match = (count == 1) | has_retries | is_at_mean(values[np.uint64(i)], means[key])
            matching = min(matching, count if is_match else matching)
            differing = min(differing, differing if is_match else count)
            if (count == 1) | (differing == lowest_count):
                break
        counts[0, position], counts[1, position] = matching, differing


@compile_kernel
def count_new_scores(log: Any, order: Any, has_retries: bool, scratch: Any, counts: Any) -> None:
    """Add the answer to `NewScoresQuery` to `counts`. `order` is (segments, positions, ranks).

    Each test has a Bloom filter of its scores. A false positive only adds a reading.
    """
    segments, positions, ranks = order
    buffer, filters = scratch  # columns: the lower ranks, all so far, the latest rank
    for index in range(len(segments)):
        prefetch_segments(log, segments, index)
        segment, rank = log[0][segments[index]], ranks[index]
        value_bits = load_means(log, segments[index], buffer).view(np.int64)
        for i in range(len(value_bits)):
            row = filters[get_key(log[1], segment, i)]
            if row[2] != rank:
                row[0], row[2] = row[1], rank
            rounded = (value_bits[i] * (not has_retries) + 2**_ROUNDED_BITS // 2) >> _ROUNDED_BITS
            bit = 1 << np.int64(np.uint64(rounded) * _GOLDEN_RATIO >> np.uint64(58))
            counts[positions[index]] += (row[0] & bit) == 0
            row[1] |= bit


@compile_kernel
def label_holders(log: Any, order: Any, limits: Any, states: Any, labels: Any) -> None:
    """Write each ID's label, as `HolderSetsQuery` defines it, or 0."""
    segments, groups, positions = order
    record_count, min_holder_count, has_one_branch = limits
    hash_bits = queries.LABEL_HASH_BITS
    for index in range(len(segments)):
        record, group = positions[index] + 1, groups[index] + 1
        record_hash = multiply_fold(np.uint64(record) ^ SHARED_SEED[0], SHARED_SEED[1])
        record_hash = multiply_fold(record_hash, SHARED_SEED[2])
        segment = log[0][segments[index]]
        for i in range(segment[KEY_COUNT]):
            key = get_key(log[1], segment, i)
            state = states[key]  # first group, holder count, hash
            state[0] = state[0] or group
            state[1] += 1
            state[2] += np.int64(record_hash)
            minority_count = min(state[1], record_count - state[1])
            is_shared = (has_one_branch or state[0] != group) and state[1] >= min_holder_count
            label = minority_count << hash_bits | state[2] & ((1 << hash_bits) - 1)
            labels[key] = label if is_shared and minority_count else 0


@compile_kernel
def label_entries(log: Any, segments: Any, scale: Any, buffer: Any, output: Any) -> None:
    """Write each key of `segments`, and its rounded score or else the subject of its segment."""
    (lowest, unit), (keys, labels), count = scale, output, 0
    for segment in segments:
        row = log[0][segment]
        for i in range(row[KEY_COUNT]):
            keys[count + i], labels[count + i] = get_key(log[1], row, i), row[SUBJECT]
        if row[SUBJECT] >= 0:
            means = load_means(log, segment, buffer)
            for i in range(len(means)):
                labels[count + i] = np.int64((means[i] - lowest) / unit + 0.5)
        count += row[KEY_COUNT]


@compile_kernel
def add_edge_hashes(sources: Any, targets: Any, labels: Any, colors: Any, sums: Any) -> None:
    """Add a hash of each edge's label and of its source's color to the sum of its target."""
    for i in range(len(labels)):
        state = multiply_fold(np.uint64(colors[sources[i]]) ^ SHARED_SEED[0], SHARED_SEED[1])
        sums[targets[i]] += multiply_fold(state ^ np.uint64(labels[i]), SHARED_SEED[2] ^ state)


@compile_kernel
def rank_context(
    log: Any, segments: Any, positions: Any, labels: Any, test_counts: Any, answer: Any
) -> None:
    """Write the answer to `ContextQuery`."""
    width = answer.shape[1] // 2
    for index in range(len(segments)):
        segment, row = log[0][segments[index]], answer[positions[index]]
        id_count, share = segment[TOTAL_COUNT], queries.FULL_CONTEXT_SHARE
        is_by_test = id_count >= max(_MIN_PER_TEST_ID_COUNT, test_counts[positions[index]] // 2)
        if is_by_test and not (CONTEXT - segment[SUBJECT]) & queries.SETTING_KINDS:
            share = -(-share * _MIN_PER_TEST_ID_COUNT // id_count)
        for key_index in range(segment[KEY_COUNT]):
            label = labels[get_key(log[1], segment, key_index)]
            if label == 0 or label < row[width - 1]:
                continue
            column = 0
            while row[column] > label:
                column += 1
            if row[column] != label:
                for i in range(width - 1, column, -1):
                    row[i], row[width + i] = row[i - 1], row[width + i - 1]
                row[column], row[width + column] = label, 0
            row[width + column] += share

"""The helpers with which kernels read entries and cells.

An *entry* is what one record contributes to one test: the weighted total of its scores that count,
their weight, and the weight of its missing scores. A *cell* is the sum of one group's entries.
Imputing x for the missing scores gives (total + x * null weight) / (score weight + null weight).

`log` is `ScoreLog.arrays`, `entries` is `Entries.get_arguments()`, and `cells` is
`Cells.get_arguments()`. Each load overwrites the arrays that the previous one returned.
"""

from typing import Any

import numpy as np

from forkline.compiled import intrinsics
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.index.score_index import (
    KEY_COUNT,
    KNOWN_COUNT,
    KNOWN_START,
    NEW_START,
    NULL_COUNT,
    NULL_PASS,
    PASSES_START,
    REPEATS_START,
    VALUES_START,
)

# Columns of `holders`: the groups that hold a test, and the sum of their workers that do.
GROUP_COUNT, WORKER_COUNT = range(2)
# Columns of an entry. A cell has the first three. Tied attempts count whole in ATTEMPT_COUNT.
ENTRY_SIZE = 4
TOTAL, SCORE_WEIGHT, NULL_WEIGHT, ATTEMPT_COUNT = range(ENTRY_SIZE)
# Columns of `Entries.records`. A record that lacks the metric has the segment of another one.
# TIES_START is -1 if no other record can have its slots. A list that is shorter than
# EXPECTED_COUNT omits repeats. In a record without any score, one null stands for MIN_COUNT.
# All scores of a record that IS_OMITTED are missing.
SEGMENT, KIND, TIES_START, EXPECTED_COUNT, MIN_COUNT, IS_OMITTED = range(6)
HAS_METRIC, LACKS_METRIC, PLACEHOLDER, UNPLACED_PLACEHOLDER, MET_PLACEHOLDER = range(5)  # of KIND
# Columns of `Entries.key_factors`: the share of a test's omitted repeats that is missing, and the
# slots of unplaced placeholders for each of its other slots.
OMITTED_SHARE, UNPLACED_RATIO = range(2)
# Means that differ by less than this fraction of their magnitude differ by rounding only.
EQUALITY_TOLERANCE = 1e-12
_MAX_PREFETCHED_COUNT = 256


# A compiled function cannot return a slice without reference counting, so the functions that
# return one are inlined before they are typed.
@intrinsics.compile_inline
def get_known_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, KNOWN_START]
    return log[1][start : start + log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def get_new_keys(log: Any, segment: Any) -> Any:
    start = log[0][segment, NEW_START]
    return log[1][start : start + log[0][segment, KEY_COUNT] - log[0][segment, KNOWN_COUNT]]


@intrinsics.compile_inline
def load_keys(entries: Any, record: Any) -> Any:
    """Return the keys of the tests of `record`."""
    return entries[5][0][: _write_keys(entries, record)]


@compile_inline_helper
def is_plain(entries: Any, record: Any) -> Any:
    """Return whether `record` has one attempt at each test, and is the only one of its trial."""
    row = entries[1][record]
    has_other_weights = row[TIES_START] >= 0 or row[EXPECTED_COUNT] > 1 or len(entries[3]) > 0
    return not (row[KIND] or row[IS_OMITTED] or has_other_weights)


@intrinsics.compile_inline
def load_plain_scores(entries: Any, record: Any) -> Any:
    """Return the keys of a record that `is_plain`, and its scores. A missing one is NaN."""
    return entries[5][0][: _write_plain_scores(entries, record)], entries[5][2]


@intrinsics.compile_inline
def load_entries(entries: Any, record: Any) -> Any:
    """Return the keys of the tests of `record`, and an array whose row i is the entry of key i."""
    return entries[5][0][: _write_entries(entries, record)], entries[5][1]


@intrinsics.compile_inline
def load_scores(entries: Any, record: Any) -> Any:
    """Return the keys on which `record` has a score that counts or is imputed, and the scores."""
    count = _write_scores(entries, record)
    return entries[5][0][:count], entries[5][2][:count]


@intrinsics.compile_inline
def load_sums(cells: Any, group: Any) -> Any:
    """Return the keys of the cells of `group`, and their rows, including those without a score."""
    if cells[3][group] >= 0:
        prefetch_records(cells[4], cells[3], group)
        return load_entries(cells[4], cells[3][group])
    start, end = cells[2][group], cells[2][group + 1]
    return cells[0][start:end], cells[1][start:end]


@intrinsics.compile_inline
def load_group(cells: Any, group: Any) -> Any:
    """Return the keys and the values of the cells of `group` that have a value."""
    count = _write_group(cells, group)
    return cells[4][5][0][:count], cells[4][5][2][:count]


@intrinsics.compile_inline
def load_weights(cells: Any, group: Any) -> Any:
    """Return the number of slots in each cell of `group`. `load_group` must have loaded it last."""
    return cells[4][5][3][: cells[5][group]]


@compile_inline_helper
def get_repeat_count(entries: Any, record: Any, i: Any) -> Any:
    """Return the number of attempts of `record` at its key `i`."""
    log, row = entries[0], entries[1][record]
    start = log[0][row[SEGMENT], REPEATS_START]
    return 1 if start < 0 or row[KIND] == LACKS_METRIC else np.int64(log[4][start + i])


@compile_inline_helper
def get_score(entries: Any, record: Any, attempt: Any) -> Any:
    """Return a score of `record`, or NaN. Its attempts are numbered in the order of its keys."""
    log, row = entries[0], entries[1][record]
    segment = log[0][row[SEGMENT]]
    if row[KIND] != HAS_METRIC:
        return np.nan
    if segment[VALUES_START] >= 0:
        return log[3][segment[VALUES_START] + attempt]
    score = log[2][segment[PASSES_START] + attempt]
    return np.nan if score == NULL_PASS else np.float64(score)


@compile_inline_helper
def get_attempt_weight(entries: Any, record: Any, attempt: Any) -> Any:
    """Return an attempt's share of its slot, which is 0 if another one replaces it."""
    start = entries[1][record, TIES_START]
    tie_count = 1 if start < 0 else entries[2][start + attempt]
    return 1 / tie_count if tie_count > 1 else np.float64(tie_count)


@compile_inline_helper
def has_any_score(entries: Any, record: Any, start: Any, count: Any) -> Any:
    """Return whether `record` has a score in the `count` attempts from `start`."""
    end = start + count
    while start < end and np.isnan(get_score(entries, record, start)):
        start += 1
    return start < end


@compile_inline_helper
def find_run_end(values: Any, start: Any) -> Any:
    """Return the end of the equal `values` from `start`."""
    end = start + 1
    while end < len(values) and values[end] == values[start]:
        end += 1
    return end


@compile_inline_helper
def is_at_mean(value: Any, mean: Any) -> Any:
    return abs(value - mean) <= EQUALITY_TOLERANCE * abs(mean)


@compile_inline_helper
def prefetch_records(entries: Any, order: Any, index: Any) -> None:
    """Prefetch the records after `order[index]`, which are scattered over the log."""
    (segments, keys, passes, values, _), records = entries[0], entries[1]
    if index + 6 >= len(order):
        return
    intrinsics.prefetch(records, np.int64(order[index + 6]) * records.shape[1])
    row_start = records[order[index + 4], SEGMENT] * segments.shape[1]
    intrinsics.prefetch(segments, row_start)
    intrinsics.prefetch(segments, row_start + segments.shape[1] - 1)
    segment = segments[records[order[index + 2], SEGMENT]]
    count = min(segment[KEY_COUNT], _MAX_PREFETCHED_COUNT)
    intrinsics.prefetch(keys, segment[NEW_START])
    for i in range(0, count, 16):
        intrinsics.prefetch(keys, segment[KNOWN_START] + i)
    if segment[VALUES_START] < 0:
        for i in range(0, count + 63, 64):
            intrinsics.prefetch(passes, segment[PASSES_START] + i)
    else:
        for i in range(0, count + 7, 8):
            intrinsics.prefetch(values, segment[VALUES_START] + i)


@compile_inline_helper
def _copy_values(source: Any, target: Any) -> None:
    for i in range(len(source)):
        target[i] = source[i]


@compile_inline_helper
def _write_keys(entries: Any, record: Any) -> Any:
    log, segment, keys = entries[0], entries[1][record, SEGMENT], entries[5][0]
    if entries[1][record, KIND] == MET_PLACEHOLDER:
        return 0
    _copy_values(get_known_keys(log, segment), keys)
    _copy_values(get_new_keys(log, segment), keys[log[0][segment, KNOWN_COUNT] :])
    return log[0][segment, KEY_COUNT]


@compile_inline_helper
def _write_plain_scores(entries: Any, record: Any) -> Any:
    log, scores = entries[0], entries[5][2]
    segment = log[0][entries[1][record, SEGMENT]]
    if segment[VALUES_START] >= 0:
        _copy_values(log[3][segment[VALUES_START] :][: segment[KEY_COUNT]], scores)
    else:
        passes = log[2][segment[PASSES_START] :][: segment[KEY_COUNT]]
        for i in range(len(passes)):
            scores[i] = np.nan if passes[i] == NULL_PASS else np.float64(passes[i])
    for i in range(len(scores[: segment[KEY_COUNT] * (segment[NULL_COUNT] > 0)])):
        scores[i] = entries[4][1] if np.isnan(scores[i]) else scores[i]
    return _write_keys(entries, record)


@compile_helper
def _write_entries(entries: Any, record: Any) -> Any:
    keys = entries[5][0][: _write_keys(entries, record)]
    rows, description = entries[5][1], entries[1][record]
    key_factors, null_score, start = entries[3], entries[4][1], 0
    # The first loop is a faster special case of the second.
    if description[EXPECTED_COUNT] == 1 and not (len(key_factors) or description[IS_OMITTED]):
        for i in range(len(keys)):
            score, weight = get_score(entries, record, i), get_attempt_weight(entries, record, i)
            score = null_score if np.isnan(score) else score
            is_null = np.isnan(score)
            rows[i, TOTAL], rows[i, ATTEMPT_COUNT] = 0.0 if is_null else weight * score, weight > 0
            rows[i, SCORE_WEIGHT], rows[i, NULL_WEIGHT] = weight * (not is_null), weight * is_null
        return len(keys)
    for i in range(len(keys)):
        count, row = get_repeat_count(entries, record, i), rows[i]
        share = key_factors[keys[i], OMITTED_SHARE] if len(key_factors) else 0.0
        length = max(count, description[MIN_COUNT])
        omitted_count = length - count + share * (description[EXPECTED_COUNT] - length)
        omitted_weight = _sum_repeats(entries, record, start, count, omitted_count, row)
        ratio = key_factors[keys[i], UNPLACED_RATIO] if len(key_factors) else 0.0
        # The test's other entries take the weight of an unplaced placeholder.
        growth = -1.0 if ratio and description[KIND] == UNPLACED_PLACEHOLDER else ratio
        row[NULL_WEIGHT] += growth * (row[SCORE_WEIGHT] + row[NULL_WEIGHT])
        row[ATTEMPT_COUNT] *= 1 + growth
        if not np.isnan(null_score):
            row[TOTAL] += null_score * row[NULL_WEIGHT]
            row[SCORE_WEIGHT], row[NULL_WEIGHT] = row[SCORE_WEIGHT] + row[NULL_WEIGHT], 0.0
        row[NULL_WEIGHT] += omitted_weight  # An omitted repeat is no null, whatever a null scores.
        if description[IS_OMITTED]:
            row[NULL_WEIGHT] += row[SCORE_WEIGHT]
            row[TOTAL] = row[SCORE_WEIGHT] = 0.0
        start += count
    return len(keys)


@compile_inline_helper
def _sum_repeats(
    entries: Any, record: Any, start: Any, count: Any, omitted_count: float, row: Any
) -> Any:
    """Write the entry of one list of repeats to `row`, and return the weight of its omitted ones.

    The positions of omitted repeats are unknown, so they come first, where they always count. A
    list without a score is null in each of them. If missing scores are left out, they do not count
    toward the repeat limit.
    """
    repeat_limit, null_score, imputed_score, _ = entries[4]
    is_imputed, has_score = (
        not np.isnan(imputed_score),
        has_any_score(entries, record, start, count),
    )
    omitted_count = min(omitted_count, repeat_limit) * (is_imputed or not has_score)
    omitted_weight = omitted_count * get_attempt_weight(entries, record, start)
    total, score_weight, null_weight = 0.0, 0.0, omitted_weight * (not has_score)
    attempt_count, remaining = omitted_count * (null_weight > 0), repeat_limit - omitted_count
    for attempt in range(start, start + count):
        if remaining <= 0:
            break
        score = get_score(entries, record, attempt)
        weight = min(1.0, remaining) * get_attempt_weight(entries, record, attempt)
        attempt_count += weight > 0
        if np.isnan(score):
            null_weight += weight
            remaining -= is_imputed or not np.isnan(null_score) or weight == 0
        else:
            total, score_weight = total + weight * score, score_weight + weight
            remaining -= 1
    row[TOTAL], row[SCORE_WEIGHT], row[NULL_WEIGHT] = total, score_weight, null_weight
    row[ATTEMPT_COUNT] = attempt_count
    return omitted_weight * has_score


@compile_helper
def _write_values(entries: Any, keys: Any, rows: Any) -> Any:
    """Write the key, the value and the weight of each of `rows` that has a value."""
    (_, _, imputed_score, score_factor), (used_keys, _, values, weights) = entries[4], entries[5]
    null_factor, count = 0.0 if np.isnan(imputed_score) else 1.0, np.uint64(0)
    imputed_score = imputed_score if null_factor else 0.0
    for i in range(len(keys)):  # branch-free
        weight = rows[i, SCORE_WEIGHT] + null_factor * rows[i, NULL_WEIGHT]
        total = score_factor * rows[i, TOTAL] + imputed_score * rows[i, NULL_WEIGHT]
        used_keys[count], values[count], weights[count] = keys[i], total / weight, weight
        count += np.uint64(weight > 0)
    return np.int64(count)


@compile_inline_helper
def _write_scores(entries: Any, record: Any) -> Any:
    (_, _, imputed_score, score_factor), (keys, rows, scores, weights) = entries[4], entries[5]
    if not is_plain(entries, record) or score_factor == 0:
        return _write_values(entries, keys[: _write_entries(entries, record)], rows)
    key_count, count = _write_plain_scores(entries, record), np.uint64(0)
    for i in range(np.uint64(key_count)):
        weights[i] = 1.0
    if entries[0][0][entries[1][record, SEGMENT], NULL_COUNT] == 0:
        return key_count
    for i in range(np.uint64(key_count)):  # branch-free
        score = imputed_score if np.isnan(scores[i]) else scores[i]
        keys[count], scores[count] = keys[i], score
        count += np.uint64(not np.isnan(score))
    return np.int64(count)


@compile_helper
def _write_group(cells: Any, group: Any) -> Any:
    keys, sums, bounds, group_records, entries, _ = cells
    if group_records[group] >= 0:
        prefetch_records(entries, group_records, group)
        return _write_scores(entries, group_records[group])
    return _write_values(entries, keys[bounds[group] : bounds[group + 1]], sums[bounds[group] :])

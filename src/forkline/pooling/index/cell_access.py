"""The helpers with which kernels read entries and cells.

An *entry* is what one record contributes to one test: the mean of its scores that count, their
weight, and the weight of its missing scores. A *cell* is the sum of one group's entries. Imputing x
for the missing scores gives the *value* (total + x * null weight) / (score weight + null weight).

Each `load_` function overwrites the buffers of an `EntryReader`, and returns the number of keys.
Its loops are simple enough for LLVM to vectorize.
"""

from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import prefetch
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.index.score_index import (
    COMMON_COUNT,
    COMMON_START,
    KEY_COUNT,
    MAX_REPEAT_COUNT,
    NULL_PASS,
    PASSES_START,
    RARE_START,
    REPEATS_START,
    VALUES_START,
)
from forkline.pooling.numerics.arrays import Array

# Rows of `EntryReader.columns`. Tied attempts count whole in ATTEMPT_COUNT. WEIGHT includes the
# imputed scores. Where it is 0, VALUE is undefined.
COLUMN_COUNT = 7
TOTAL, SCORE_WEIGHT, NULL_WEIGHT, ATTEMPT_COUNT, SCORE, VALUE, WEIGHT = range(COLUMN_COUNT)
# Rows of `EntryReader.terms`: the first three in fixed point, and further bits of TOTAL.
TERM_COUNT, TOTAL_FRACTION = 4, 3
# A record's *code* determines its entries, given the `Rule` and the key factors. Its fields:
HAS_METRIC, LACKS_METRIC, PLACEHOLDER, UNPLACED_PLACEHOLDER, MET_PLACEHOLDER = range(5)
KIND_MASK = 7
IS_OMITTED = 8  # all of its scores are missing
IS_PADDED = 16  # it has no score, and each of its lists stands for `Rule.min_list_length` nulls
IS_COMPLEX = 32  # it may have or lack repeats, or is unplaced; only these use the key factors
# The bits from TIES_SHIFT have the number of attempts that count in each of its slots, or 0 if its
# own do not. With HAS_TIE_LIST, they have the start of one such number for each attempt instead.
HAS_TIE_LIST, TIES_SHIFT = 64, 7
NO_TIES = 1 << TIES_SHIFT  # the tie fields of a record whose attempts all count whole
# Columns of `key_factors`: the share of a test's omitted repeats that is missing, and whether its
# other entries take the weight of its unplaced placeholders.
OMITTED_SHARE, IS_PLACED = range(2)
# Means that differ by less than this fraction of their magnitude differ by rounding only.
EQUALITY_TOLERANCE = 1e-12
_MAX_PREFETCHED_COUNT = 256


class LogArrays(NamedTuple):
    """The fields of a `ScoreLog` that have entries."""

    segments: Array
    keys: Array
    passes: Array
    values: Array
    repeats: Array
    summaries: Array


class Rule(NamedTuple):
    """The parts of a `ScoreSelection` that sums depend on."""

    repeat_limit: int
    min_list_length: int
    max_list_length: int  # of the records that have a score
    has_null_score: bool
    null_score: float
    imputes_repeats: bool  # the omitted repeats of a list are missing scores


class Imputation(NamedTuple):
    """How the sums of a cell give its value."""

    score_factor: float
    null_factor: float  # 0 if missing scores are left out
    score: float
    # Of each key, or empty: the nulls of unplaced placeholders for each of its other slots.
    unplaced_ratios: Array


class FixedPoint(NamedTuple):
    """Two powers of two. A weight of 1, or a score of `magnitude`, is `one` in fixed point."""

    one: float
    magnitude: float


class EntryReader(NamedTuple):
    """The entries of one metric, and the buffers of one kernel call."""

    log: LogArrays
    segments: Array  # by row; a record that lacks the metric has the segment of another one
    codes: Array  # by row
    tie_counts: Array
    key_factors: Array  # empty if all are 0
    rule: Rule
    imputation: Imputation
    keys: Array
    columns: Array
    terms: Array


class CellReader(NamedTuple):
    """The cells of each group, in no order within a group."""

    entries: EntryReader
    rows: Array  # of each group: its only record, whose entries are its cells, or -1
    starts: Array  # of each other group, in the next three
    ends: Array
    keys: Array
    terms: Array  # like `EntryReader.terms`
    sums: Array  # unless empty, it replaces `terms` with a row of three floats for each cell
    scale: FixedPoint
    has_fractions: bool  # if not, TOTAL_FRACTION is 0 in all cells


@compile_inline_helper
def find_run_end(values: Any, start: Any) -> Any:
    """Return the end of the equal `values` from `start`."""
    end = start + 1
    while end < len(values) and values[end] == values[start]:
        end += 1
    return end


@compile_inline_helper
def order_float(value: Any) -> Any:
    """Map floats to integers in the same order. LLVM vectorizes only a minimum of integers."""
    bits = np.float64(value).view(np.int64)
    return bits ^ ((bits >> 63) & (2**63 - 1))


@compile_inline_helper
def restore_float(number: Any) -> Any:
    """Invert `order_float`."""
    return np.int64(number ^ ((number >> 63) & (2**63 - 1))).view(np.float64)


@compile_inline_helper
def is_at_mean(value: Any, mean: Any) -> Any:
    return abs(value - mean) <= EQUALITY_TOLERANCE * abs(mean)


@compile_inline_helper
def get_repeat_count(reader: Any, row: Any, i: Any) -> Any:
    """Return the number of attempts of `row` at its key `i`."""
    start = reader.log.segments[reader.segments[row], REPEATS_START]
    if start < 0 or reader.codes[row] & KIND_MASK == LACKS_METRIC:
        return 1
    return np.int64(reader.log.repeats[start + i])


@compile_inline_helper
def get_list_lengths(reader: Any, row: Any) -> Any:
    """Return the length to which the lists of `row` are padded, and that of a complete list."""
    rule, kind = reader.rule, reader.codes[row] & KIND_MASK
    min_length = rule.min_list_length if reader.codes[row] & IS_PADDED else 1
    longest = int(reader.log.summaries[reader.segments[row], MAX_REPEAT_COUNT])
    length = max(min_length, 1 if kind == LACKS_METRIC else longest)
    return min_length, length if kind >= PLACEHOLDER else max(length, rule.max_list_length)


@compile_inline_helper
def get_score(reader: Any, row: Any, attempt: Any) -> Any:
    """Return a score of `row`, or NaN. Its attempts are numbered in the order of its keys."""
    segment = reader.log.segments[reader.segments[row]]
    if reader.codes[row] & KIND_MASK != HAS_METRIC:
        return np.nan
    if segment[VALUES_START] >= 0:
        return reader.log.values[segment[VALUES_START] + attempt]
    score = reader.log.passes[segment[PASSES_START] + attempt]
    return np.nan if score == NULL_PASS else np.float64(score)


@compile_inline_helper
def get_attempt_weight(reader: Any, row: Any, attempt: Any) -> Any:
    """Return an attempt's share of its slot, which is 0 if another one replaces it."""
    ties = reader.codes[row] >> TIES_SHIFT
    tie_count = reader.tie_counts[ties + attempt] if reader.codes[row] & HAS_TIE_LIST else ties
    return 1 / tie_count if tie_count else 0.0


@compile_inline_helper
def has_any_score(reader: Any, row: Any, start: Any, count: Any) -> Any:
    """Return whether `row` has a score in the `count` attempts from `start`."""
    end = start + count
    while start < end and np.isnan(get_score(reader, row, start)):
        start += 1
    return start < end


@compile_inline_helper
def prefetch_records(reader: Any, rows: Any, index: Any, needs_common: bool) -> None:
    """Prefetch the records after `rows[index]`, which are scattered over the log."""
    log = reader.log
    if index + 9 >= len(rows):
        return
    prefetch(reader.segments, np.int64(rows[index + 9]))
    prefetch(reader.codes, np.int64(rows[index + 9]))
    prefetch(log.segments, reader.segments[rows[index + 6]] * log.segments.shape[1])
    segment = log.segments[reader.segments[rows[index + 3]]]
    first = 0 if needs_common else segment[COMMON_COUNT]
    end = min(segment[KEY_COUNT], first + _MAX_PREFETCHED_COUNT)
    for i in range(0, end - segment[COMMON_COUNT] + 15, 16):
        prefetch(log.keys, segment[RARE_START] + i)
    if segment[VALUES_START] < 0:
        for i in range(first, end + 63, 64):
            prefetch(log.passes, segment[PASSES_START] + i)
    else:
        for i in range(first, end + 7, 8):
            prefetch(log.values, segment[VALUES_START] + i)


@compile_inline_helper
def prefetch_attempts(reader: Any, rows: Any, index: Any, attempts: Any) -> None:
    """Prefetch some `attempts` of the record whose rare keys `prefetch_records` prefetches."""
    log = reader.log
    segment = log.segments[reader.segments[rows[min(index + 3, len(rows) - 1)]]]
    for attempt in attempts:
        if segment[VALUES_START] >= 0:
            prefetch(log.values, segment[VALUES_START] + attempt)
        else:
            prefetch(log.passes, segment[PASSES_START] + attempt)


@compile_inline_helper
def find_common_keys(reader: Any, rows: Any, index: Any, end: Any) -> Any:
    """Return the number of common keys of `rows[index]`, and whether the next row has the same."""
    row, next_row = rows[index], rows[min(index + 1, end - 1)]
    if reader.codes[row] & KIND_MASK == MET_PLACEHOLDER:
        return 0, False
    segment = reader.log.segments[reader.segments[row]]
    is_same = segment[COMMON_START] == reader.log.segments[reader.segments[next_row], COMMON_START]
    has_next = index + 1 < end and reader.codes[next_row] & KIND_MASK != MET_PLACEHOLDER
    return segment[COMMON_COUNT], is_same and has_next


@compile_inline_helper
def count_repeated_keys(cells: Any, group: Any) -> Any:
    """Return how many of the first keys of `group` are known to be those of the previous one."""
    if not (0 < group < len(cells.rows) and min(cells.rows[group - 1], cells.rows[group]) >= 0):
        return 0
    count, is_repeated = find_common_keys(cells.entries, cells.rows, group - 1, group + 1)
    return count * is_repeated


@compile_inline_helper
def copy_values(source: Any, start: Any, target: Any, target_start: Any, count: Any) -> None:
    for i in range(count):  # An unsigned index needs no test for wraparound.
        target[np.uint64(target_start + i)] = source[np.uint64(start + i)]


@compile_inline_helper
def load_keys(reader: Any, row: Any, first: Any) -> Any:
    """Load the keys of `row`. `first` is 0, or its COMMON_COUNT to skip the common keys."""
    if reader.codes[row] & KIND_MASK == MET_PLACEHOLDER:
        return 0
    segment, keys = reader.log.segments[reader.segments[row]], reader.log.keys
    common_count, count = segment[COMMON_COUNT] - first, segment[KEY_COUNT] - first
    copy_values(keys, segment[COMMON_START], reader.keys, 0, common_count)
    copy_values(keys, segment[RARE_START], reader.keys, common_count, count - common_count)
    return count


@compile_inline_helper
def _load_attempts(reader: Any, row: Any, first: Any) -> Any:
    """Load what `_get_entry` needs: SCORE and SCORE_WEIGHT of each attempt, or else the entries."""
    count, code, columns = load_keys(reader, row, first), reader.codes[row], reader.columns
    if code & IS_COMPLEX:
        _sum_lists(reader, row, first, count)
        return count
    segment, ties = reader.log.segments[reader.segments[row]], code >> TIES_SHIFT
    scores, weights = columns[SCORE], columns[SCORE_WEIGHT]
    if code & KIND_MASK != HAS_METRIC:
        for i in range(count):
            scores[i] = np.nan
    elif segment[VALUES_START] >= 0:
        copy_values(reader.log.values, segment[VALUES_START] + first, scores, 0, count)
    else:
        start = segment[PASSES_START] + first
        for i in range(count):
            outcome = reader.log.passes[np.uint64(start + i)]
            scores[i] = np.nan if outcome == NULL_PASS else np.float64(outcome)
    if code & HAS_TIE_LIST:
        for i in range(count):
            tie_count = reader.tie_counts[np.uint64(ties + first + i)]
            weights[i] = 1 / tie_count if tie_count else 0.0
    else:
        for i in range(count):
            weights[i] = 1 / ties if ties else 0.0
    return count


@compile_inline_helper
def _get_entry(reader: Any, code: Any, i: Any) -> Any:
    """Return the score and both weights of the loaded attempt `i`, unless `code` IS_COMPLEX."""
    return _weigh_attempt(
        reader.rule, code, reader.columns[SCORE, i], reader.columns[SCORE_WEIGHT, i]
    )


@compile_inline_helper
def read_entry(reader: Any, row: Any, i: Any) -> Any:
    """Return the total and both weights of `row` at its key `i`, unless it IS_COMPLEX."""
    score, weight = get_score(reader, row, i), get_attempt_weight(reader, row, i)
    score, score_weight, null_weight = _weigh_attempt(reader.rule, reader.codes[row], score, weight)
    return score * score_weight, score_weight, null_weight


@compile_inline_helper
def _weigh_attempt(rule: Any, code: Any, score: float, weight: float) -> Any:
    is_missing = (np.isnan(score) & (not rule.has_null_score)) | (code & IS_OMITTED != 0)
    score_weight = 0.0 if is_missing else weight
    return rule.null_score if np.isnan(score) else score, score_weight, weight - score_weight


@compile_inline_helper
def _complete_entries(reader: Any, code: Any, count: Any) -> None:
    columns = reader.columns
    for i in range(0 if code & IS_COMPLEX else count):
        score, score_weight, null_weight = _get_entry(reader, code, i)
        columns[TOTAL, i], columns[SCORE, i] = score * score_weight, score
        columns[SCORE_WEIGHT, i], columns[NULL_WEIGHT, i] = score_weight, null_weight


@compile_inline_helper
def load_entries(reader: Any, row: Any) -> Any:
    """Load the keys of `row`, the first three columns and SCORE."""
    count = _load_attempts(reader, row, 0)
    _complete_entries(reader, reader.codes[row], count)
    return count


@compile_helper
def _sum_lists(reader: Any, row: Any, first: Any, key_count: Any) -> None:
    """Write the entries of a record that IS_COMPLEX.

    The positions of omitted repeats are unknown, so they come first, where they always count. A
    list without a score is null in each of them. If missing scores are left out, they do not count
    toward the repeat limit.
    """
    rule = reader.rule
    code = reader.codes[row]
    columns = reader.columns
    factors = reader.key_factors
    (min_length, max_length), start = get_list_lengths(reader, row), 0
    for i in range(first):
        start += get_repeat_count(reader, row, i)
    for i in range(key_count):
        count, key = get_repeat_count(reader, row, first + i), reader.keys[i]
        share = factors[key, OMITTED_SHARE] if len(factors) else 0.0
        length, has_score = max(count, min_length), has_any_score(reader, row, start, count)
        omitted_count = min(length - count + share * (max_length - length), rule.repeat_limit)
        omitted_count *= rule.imputes_repeats or not has_score
        omitted_weight = omitted_count * get_attempt_weight(reader, row, start)
        total, score_weight, null_weight = 0.0, 0.0, omitted_weight * (not has_score)
        attempt_count = omitted_count * (null_weight > 0)
        remaining = rule.repeat_limit - omitted_count
        for attempt in range(start, start + count):
            if remaining <= 0:
                break
            score = get_score(reader, row, attempt)
            weight = min(1.0, remaining) * get_attempt_weight(reader, row, attempt)
            attempt_count += weight > 0
            if np.isnan(score):
                null_weight += weight
                remaining -= rule.imputes_repeats or rule.has_null_score or weight == 0
            else:
                total, score_weight = total + weight * score, score_weight + weight
                remaining -= 1
        if code & KIND_MASK == UNPLACED_PLACEHOLDER and len(factors) and factors[key, IS_PLACED]:
            null_weight = attempt_count = 0.0
        if rule.has_null_score:
            total += rule.null_score * null_weight
            score_weight, null_weight = score_weight + null_weight, 0.0
        # An omitted repeat is no null, whatever a null scores.
        null_weight += omitted_weight * has_score
        if code & IS_OMITTED:
            total, score_weight, null_weight = 0.0, 0.0, null_weight + score_weight
        columns[TOTAL, i], columns[SCORE, i] = total, total / score_weight if score_weight else 0.0
        columns[SCORE_WEIGHT, i], columns[NULL_WEIGHT, i] = score_weight, null_weight
        columns[ATTEMPT_COUNT, i], start = attempt_count, start + count


@compile_inline_helper
def _write_terms(terms: Any, i: Any, entry: Any, scale: Any, sign: Any) -> None:
    score, weight = entry[0] * (1 / scale.magnitude), np.int64(entry[1] * (sign * scale.one))
    total = score * weight  # so rounding the weight changes no mean
    terms[SCORE_WEIGHT, i], terms[NULL_WEIGHT, i] = weight, np.int64(entry[2] * (sign * scale.one))
    terms[TOTAL, i] = np.int64(total)
    terms[TOTAL_FRACTION, i] = np.int64((total - np.int64(total)) * scale.one)


@compile_inline_helper
def add_common_terms(reader: Any, row: Any, scale: Any, sign: Any, sums: Any) -> Any:
    """Add the terms of the common keys of `row` to `sums`, and return their number.

    It reads the log without a buffer. The record must have one score and weight for each key.
    """
    log, code, rule = reader.log, reader.codes[row], reader.rule
    segment, ties = log.segments[reader.segments[row]], code >> TIES_SHIFT
    weight, count = (
        np.int64((1 / ties if ties else 0.0) * (sign * scale.one)),
        segment[COMMON_COUNT],
    )
    is_omitted, has_metric = code & IS_OMITTED != 0, code & KIND_MASK == HAS_METRIC
    null_weight = 0 if rule.has_null_score and not is_omitted else weight
    weights = rule.null_score, (weight - null_weight, 0 if is_omitted else weight, weight)
    start = segment[VALUES_START]
    if has_metric and start >= 0:
        for i in range(count):
            _add_terms(sums, i, log.values[np.uint64(start + i)], weights, scale)
    else:
        start = segment[PASSES_START] if has_metric else 0
        for i in range(count):
            outcome = log.passes[np.uint64(start + i)] if has_metric else NULL_PASS
            _add_terms(
                sums, i, np.nan if outcome == NULL_PASS else np.float64(outcome), weights, scale
            )
    return count


@compile_inline_helper
def _add_terms(sums: Any, i: Any, score: float, weights: Any, scale: Any) -> None:
    """`weights` has a null's score, its SCORE_WEIGHT, that of a score and the total weight."""
    null_score, (null_weight, score_weight, weight) = weights
    score, score_weight = (null_score, null_weight) if np.isnan(score) else (score, score_weight)
    total = score * (1 / scale.magnitude) * score_weight
    sums[SCORE_WEIGHT, i] += score_weight
    sums[NULL_WEIGHT, i] += weight - score_weight
    sums[TOTAL, i] += np.int64(total)
    sums[TOTAL_FRACTION, i] += np.int64((total - np.int64(total)) * scale.one)


@compile_inline_helper
def load_terms(reader: Any, row: Any, scale: Any, sign: Any, first: Any) -> Any:
    """Load the keys from `first`, SCORE, ATTEMPT_COUNT, and `sign` times the entries' `terms`."""
    count, code, columns = _load_attempts(reader, row, first), reader.codes[row], reader.columns
    for i in range(count if code & IS_COMPLEX else 0):
        loaded = columns[SCORE, i], columns[SCORE_WEIGHT, i], columns[NULL_WEIGHT, i]
        _write_terms(reader.terms, i, loaded, scale, sign)
    for i in range(0 if code & IS_COMPLEX else count):
        score, score_weight, null_weight = _get_entry(reader, code, i)
        _write_terms(reader.terms, i, (score, score_weight, null_weight), scale, sign)
        columns[SCORE, i], columns[ATTEMPT_COUNT, i] = score, score_weight + null_weight > 0
    return count


@compile_inline_helper
def convert_terms(terms: Any, index: Any, scale: Any, has_fraction: bool, has_nulls: bool) -> Any:
    """Return the total, the score weight and the null weight of the column `index` of `terms`.

    Memory bandwidth limits the callers, so a row without effect is not read: TOTAL replaces it.
    """
    unit = 1 / scale.one
    fraction = terms[TOTAL_FRACTION * has_fraction, index] * (unit * has_fraction)
    total = (terms[TOTAL, index] + fraction) * (unit * scale.magnitude)
    return total, terms[SCORE_WEIGHT, index] * unit, terms[NULL_WEIGHT * has_nulls, index] * unit


@compile_inline_helper
def add_unplaced_nulls(reader: Any, key: Any, sums: Any) -> Any:
    """Return a total and two weights with their part of the unplaced placeholders of `key`."""
    total, score_weight, null_weight = sums
    weight = reader.imputation.unplaced_ratios[key] * (score_weight + null_weight)
    if reader.rule.has_null_score:
        return total + reader.rule.null_score * weight, score_weight + weight, null_weight
    return total, score_weight, null_weight + weight


@compile_inline_helper
def get_loaded_sums(reader: Any, i: Any) -> Any:
    return reader.columns[TOTAL, i], reader.columns[SCORE_WEIGHT, i], reader.columns[NULL_WEIGHT, i]


@compile_inline_helper
def _impute_scores(imputation: Any, sums: Any) -> Any:
    total, score_weight, null_weight = sums
    weight = score_weight + imputation.null_factor * null_weight
    return (imputation.score_factor * total + imputation.score * null_weight) / weight, weight


@compile_inline_helper
def is_simple(reader: Any, code: Any) -> Any:
    """Return whether `read_score` gives the VALUE and the WEIGHT of a record's entries.

    Its weight must be a power of two, so that the bits are those of the general path. The log has
    a null for each test of a placeholder.
    """
    ties, imputation = code >> TIES_SHIFT, reader.imputation
    is_plain = imputation.score_factor > 0 and not len(imputation.unplaced_ratios)
    flags = code & (2**TIES_SHIFT - 1)
    return is_plain and flags in (HAS_METRIC, PLACEHOLDER) and ties > 0 and ties & (ties - 1) == 0


@compile_inline_helper
def get_null_entry(reader: Any) -> Any:
    """Return the value of a null, and its weight relative to a score."""
    if reader.rule.has_null_score:
        return reader.rule.null_score, 1.0
    imputation = reader.imputation
    return imputation.score if imputation.null_factor else np.nan, imputation.null_factor


@compile_inline_helper
def read_score(scores: Any, index: Any, null_code: float, null_entry: Any, weight: float) -> Any:
    """Return the value and the weight of an element of `values` or `passes` in the log."""
    score = np.float64(scores[np.uint64(index)])
    is_null = np.isnan(score) | (score == null_code)
    return null_entry[0] if is_null else score, weight * null_entry[1] if is_null else weight


@compile_inline_helper
def load_scores(reader: Any, row: Any, first: Any) -> Any:
    """Load the keys of `row` from `first`, VALUE and WEIGHT."""
    code, columns, log = reader.codes[row], reader.columns, reader.log
    ties, has_tie_list = code >> TIES_SHIFT, code & HAS_TIE_LIST > 0
    if not is_simple(reader, code & (HAS_TIE_LIST - 1) | NO_TIES if has_tie_list else code):
        return _load_any_scores(reader, row, first)
    count, segment = load_keys(reader, row, first), log.segments[reader.segments[row]]
    null, start, max_tie_count = get_null_entry(reader), segment[VALUES_START], 0
    weight = 1.0 if has_tie_list else 1 / ties
    for i in range(count * (start >= 0)):
        value, columns[WEIGHT, i] = read_score(log.values, start + first + i, np.nan, null, weight)
        columns[VALUE, i] = value + 0.0
    start = segment[PASSES_START]
    for i in range(count * (start >= 0)):
        columns[VALUE, i], columns[WEIGHT, i] = read_score(
            log.passes, start + first + i, float(NULL_PASS), null, weight
        )
    for i in range(count * has_tie_list):
        tie_count = reader.tie_counts[np.uint64(ties + first + i)]
        max_tie_count = max(max_tie_count, tie_count)
        columns[WEIGHT, i] *= 0.5 if tie_count == 2 else np.float64(tie_count)
        columns[VALUE, i] = columns[VALUE, i] if tie_count else np.nan
    return count if max_tie_count <= 2 else _load_any_scores(reader, row, first)


@compile_helper
def _load_any_scores(reader: Any, row: Any, first: Any) -> Any:
    count = _load_attempts(reader, row, first)
    _impute_entries(reader, reader.codes[row], count)
    return count


@compile_helper
def _impute_entries(reader: Any, code: Any, count: Any) -> None:
    _complete_entries(reader, code, count)
    columns = reader.columns
    for i in range(count * (len(reader.imputation.unplaced_ratios) > 0)):
        sums = add_unplaced_nulls(reader, reader.keys[i], get_loaded_sums(reader, i))
        columns[TOTAL, i], columns[SCORE_WEIGHT, i], columns[NULL_WEIGHT, i] = sums
    for i in range(count):
        columns[VALUE, i], columns[WEIGHT, i] = _impute_scores(
            reader.imputation, get_loaded_sums(reader, i)
        )


@compile_inline_helper
def load_group(cells: Any, group: Any) -> Any:
    """Load the keys of the cells of `group`, VALUE and WEIGHT."""
    reader, columns, imputation = cells.entries, cells.entries.columns, cells.entries.imputation
    if cells.rows[group] >= 0:
        prefetch_records(reader, cells.rows, group, True)
        return load_scores(reader, cells.rows[group], 0)
    start, count = cells.starts[group], cells.ends[group] - cells.starts[group]
    copy_values(cells.keys, start, reader.keys, 0, count)
    if len(imputation.unplaced_ratios):
        _load_unplaced_group(cells, start, count)
    elif len(cells.sums):
        for i in range(count):
            sums = _get_copied_sums(cells, np.uint64(start + i))
            columns[VALUE, i], columns[WEIGHT, i] = _impute_scores(imputation, sums)
    else:
        next_start = cells.starts[min(group + 1, len(cells.rows) - 1)]
        for offset in range(next_start, next_start + min(count, 32), 8):
            prefetch(cells.keys, offset)
            prefetch(cells.terms, TOTAL * len(cells.keys) + offset)
            prefetch(cells.terms, SCORE_WEIGHT * len(cells.keys) + offset)
        scale = cells.scale
        has_fractions = cells.has_fractions
        has_nulls = imputation.null_factor > 0
        for i in range(count):
            sums = convert_terms(cells.terms, np.uint64(start + i), scale, has_fractions, has_nulls)
            columns[VALUE, i], columns[WEIGHT, i] = _impute_scores(imputation, sums)
    return count


@compile_inline_helper
def _get_copied_sums(cells: Any, cell: Any) -> Any:
    return cells.sums[cell, TOTAL], cells.sums[cell, SCORE_WEIGHT], cells.sums[cell, NULL_WEIGHT]


@compile_helper
def _load_unplaced_group(cells: Any, start: Any, count: Any) -> None:
    columns = cells.entries.columns
    for i in range(count):
        if len(cells.sums):
            sums = _get_copied_sums(cells, start + i)
        else:
            sums = convert_terms(cells.terms, start + i, cells.scale, True, True)
        columns[TOTAL, i], columns[SCORE_WEIGHT, i], columns[NULL_WEIGHT, i] = sums
    _impute_entries(cells.entries, IS_COMPLEX, count)

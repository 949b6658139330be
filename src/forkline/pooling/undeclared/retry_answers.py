"""Answers the queries of `retry_bounds.py` and `carried_scores.py` for one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.cell_access import ATTEMPT_COUNT, NULL_WEIGHT, SCORE_WEIGHT, TOTAL
from forkline.pooling.index.entries import LOWEST_SCORE
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.queries import KeyedSums
from forkline.pooling.undeclared import bound_queries as queries
from forkline.pooling.undeclared.bound_queries import (
    CarriedRecords,
    RecordPairsQuery,
    RetrySumsQuery,
)


def compare_records(scores: SelectedScores, query: RecordPairsQuery) -> Array:
    """Return this partition's answer to `query`."""
    records = query.records
    entries = scores.get_entries(query.metric, records.selection)
    flags = np.zeros((2, len(records.positions), query.reference_count), np.uint8)
    size = entries.count_entries(records.positions)
    scratch = (
        allocate_empty((scores.key_count,), np.int32),
        allocate_empty((min(size, (query.reference_count + 1) * entries.max_key_count),), float),
        np.empty(query.reference_count + 1, np.int64),
    )
    for side, sign in enumerate((1, -1)):
        positions = records.positions[::sign].copy()
        order = positions, records.groups[::sign].copy(), sign * query.best_scores[side, positions]
        _compare_records(entries.get_arguments(), order, float(sign), scratch, flags[side])
    flags[1] = flags[1, ::-1]
    return flags


def sum_retries(
    scores: SelectedScores, query: RetrySumsQuery, tests: Array, weights: Array
) -> KeyedSums:
    """Answer `query`, whose sample has the keys `tests`. `weights` is empty if all are 1."""
    metric, grouping = query.sample.metric, query.sample.grouping
    columns = (
        scores.get_table(metric, grouping).means,
        weights,
        scores.get_test_sums(metric, grouping),
        _get_carried_totals(scores, metric, query.carried) if query.carried else np.empty((0, 2)),
    )
    keys = allocate_empty((len(tests),), np.int64)
    rows = allocate_empty((len(tests), queries.CARRIED_SUM + 2), np.int64)
    scale = tuple(map(float, (query.threshold, query.lowest, query.unit, query.centering.scale)))
    count = _sum_retries(tests, columns, scale, keys, rows)
    return KeyedSums.from_rows(keys[:count], rows[:count])


def count_own_tests(scores: SelectedScores, query: queries.OwnTestsQuery) -> Array:
    """Return this partition's answer to `query`."""
    table = scores.get_table(query.metric, query.records)
    is_own = table.holders[:, access.GROUP_COUNT] == 1
    return table.entries.sum_key_values(query.records.positions, is_own.astype(np.int64))


def _get_carried_totals(scores: SelectedScores, metric: str, carried: CarriedRecords) -> Array:
    """Return, by key and side, the total that the records lose if all score as the kept ones."""
    records = carried.records

    def build_totals() -> Array:
        entries = scores.get_entries(metric, records.selection)
        totals, scratch = (allocate_zeros((scores.key_count, size), float) for size in (2, 6))
        order = np.array(records.positions), np.array(records.groups), np.array(carried.weights)
        _sum_carried_totals(entries.get_arguments(), order, scratch, totals)
        return totals

    key = "carried", metric, records.cache_key, carried.weights.tobytes()
    return scores.cache.get_or_build(key, build_totals)


@compile_kernel
def _compare_records(entries: Any, order: Any, sign: float, scratch: Any, flags: Any) -> None:
    """Fill one side of the answer. `matrix` has a row for each reference, and one for a record."""
    positions, groups, best_scores = order
    key_columns, matrix, best_columns = scratch
    start = 0
    while start < len(positions):
        end, keys = access.find_run_end(groups, start), access.load_keys(entries, positions[start])
        size = len(keys)
        for i in range(size):
            key_columns[keys[i]] = i
        for index in range(start, end):
            row = min(index - start, flags.shape[1])
            scores, best_columns[row] = matrix[row * size : (row + 1) * size], 0
            for i in range(size):
                scores[i] = np.nan
            keys, values = access.load_scores(entries, positions[index])
            for i in range(len(keys)):
                scores[key_columns[keys[i]]] = sign * values[i]
                if access.is_at_mean(sign * values[i], best_scores[index]):
                    best_columns[row] = key_columns[keys[i]]
            for other in range(row):
                flags[index, other] = _compare_scores(
                    scores, matrix[other * size :], best_scores[start + other], best_columns[other]
                )
        start = end


@compile_inline_helper
def _compare_scores(scores: Any, references: Any, best_score: float, first_column: int) -> int:
    """Start at one of the reference's best scores, so that unrelated records exit early."""
    flags = 0
    for column in range(first_column, first_column + len(scores)):
        i = column if column < len(scores) else column - len(scores)
        is_changed = not access.is_at_mean(scores[i], references[i])
        if access.is_at_mean(references[i], best_score):
            flags |= queries.HAS_BEST_SCORE | queries.CHANGES_BEST_SCORE * is_changed
        flags |= queries.HAS_WORSE_SCORE * (is_changed and scores[i] < references[i])
        if (
            flags & queries.HAS_WORSE_SCORE
            and flags - queries.HAS_WORSE_SCORE != queries.HAS_BEST_SCORE
        ):
            break
    return flags


@compile_kernel
def _sum_carried_totals(entries: Any, order: Any, scratch: Any, totals: Any) -> None:
    """A row of `scratch` has the total and the weight of each side's kept records, and of all."""
    positions, groups, weights = order
    for index in range(len(positions)):
        keys, rows = access.load_entries(entries, positions[index])
        for side in range(3):
            weight = 1.0 if side == 2 else weights[side, index]
            for i in range(len(keys) if weight else 0):
                scratch[keys[i], 2 * side] += weight * rows[i, TOTAL]
                scratch[keys[i], 2 * side + 1] += weight * rows[i, SCORE_WEIGHT]
        if index + 1 == len(positions) or groups[index + 1] != groups[index]:
            for key in keys:
                sums = scratch[key]
                for side in range(2):
                    if sums[2 * side + 1]:
                        kept_mean = sums[2 * side] / sums[2 * side + 1]
                        totals[key, side] += sums[5] * (sums[4] / sums[5] - kept_mean)
                for column in range(6):
                    sums[column] = 0.0


@compile_kernel
def _sum_retries(tests: Any, columns: Any, scale: Any, keys: Any, rows: Any) -> int:
    """Write a row for each run of `tests` with equal keys, and return the number of rows."""
    values, weights, test_sums, carried_totals = columns
    threshold, lowest, unit, weight_scale = scale
    count = 0
    for test in tests:
        sums, value = test_sums[test], values[test]
        key = max(1, round(sums[SCORE_WEIGHT] + sums[NULL_WEIGHT])) << 32
        key += max(1, round(sums[ATTEMPT_COUNT]))
        if count == 0 or keys[count - 1] != key:
            keys[count], count = key, count + 1
            for column in range(rows.shape[1]):
                rows[count - 1, column] = 0
        row, mean = rows[count - 1], sums[TOTAL] / sums[SCORE_WEIGHT]
        factor = weight_scale * (weights[test] if len(weights) else 1.0)
        row[queries.TEST_COUNT] += 1
        row[queries.WEIGHT_SUM] += int(factor)
        residual = (value - lowest) / unit
        row[queries.VALUE_SUM] += int(residual * factor)
        row[queries.VALUE_SQUARES] += int(residual * residual * factor)
        row[queries.ATTEMPT_MEAN_SUM] += int((mean - lowest) / unit * factor)
        for side in range(2):
            sign, extreme = 1 - 2 * side, sums[LOWEST_SCORE + side]
            is_good = sign * (extreme - threshold) >= 0 or access.is_at_mean(extreme, threshold)
            row[queries.GOOD_COUNT + side] += is_good
            if not access.is_at_mean(extreme, value):
                row[queries.EXTREME_SUM + side] += int(sign * (value - extreme) / unit * factor)
            if len(carried_totals):
                distance = sign * carried_totals[test, side] / sums[SCORE_WEIGHT]
                row[queries.CARRIED_SUM + side] += int(distance / unit * factor)
    return count

"""Answers the queries of `retry_bounds.py` and `carried_scores.py` for one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.answers.grouped_scores import get_table
from forkline.pooling.answers.sample_cells import SampleCells, SampleTests
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_access import ATTEMPT_COUNT, NULL_WEIGHT, SCORE_WEIGHT, TOTAL
from forkline.pooling.index.entry_sums import LOWEST_SCORE
from forkline.pooling.index.score_index import COMMON_START, KEY_COUNT, RARE_START
from forkline.pooling.numerics.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.queries import bound_queries as queries
from forkline.pooling.queries.bound_queries import (
    CarriedRecords,
    RecordPairsQuery,
    RetrySumsQuery,
)
from forkline.pooling.queries.evidence_queries import KeyedSums

_RECENT_ROW_COUNT = 2**12


def compare_records(scores: SelectedScores, query: RecordPairsQuery) -> Array:
    """Return this partition's answer to `query`."""
    records = query.records
    entries = scores.get_entries(query.metric, records.selection)
    flags = np.zeros((2, len(records.positions), query.reference_count), np.uint8)
    sizes = scores.log.segments[entries.state.segments[scores.rows[records.positions]], KEY_COUNT]
    scratch = (
        allocate_empty((scores.key_count,), np.uint32),
        allocate_empty((min(sizes.sum(), (query.reference_count + 1) * sizes.max()),), float),
        np.empty(query.reference_count, np.int64),
    )
    for side, sign in enumerate((1, -1)):
        positions = records.positions[::sign]
        order = (
            scores.rows[positions],
            records.groups[::sign].copy(),
            sign * query.best_scores[side, positions],
        )
        _compare_records(entries.get_reader(), order, float(sign), scratch, flags[side])
    flags[1] = flags[1, ::-1]
    return flags


def sum_sample_retries(subset: SampleCells, query: RetrySumsQuery) -> KeyedSums:
    """Return this partition's answer to `query`, whose sample is `subset`."""
    totals = get_carried_totals(subset.scores, query.sample.metric, query.carried)
    arrays = subset.means[subset.is_selected], subset.table.key_sums, totals
    return sum_retries(subset, query, subset.list_keys(), arrays)


def sum_retries(
    subset: SampleTests, query: RetrySumsQuery, tests: Array, arrays: tuple[Array, Array, Array]
) -> KeyedSums:
    """`arrays` has the means of `tests`, and the key sums and carried totals that they index."""
    weights = np.empty(0)
    if query.sample.weights:
        weights = subset.weigh_tests(query.sample, query.centering)[1][subset.is_selected]
    columns = arrays[0], weights, *arrays[1:]
    keys = allocate_empty((len(tests),), np.int64)
    rows = allocate_empty((len(tests), queries.CARRIED_SUM + 2), np.int64)
    scale = tuple(map(float, (query.threshold, query.lowest, query.unit, query.centering.scale)))
    count = _sum_retries(tests, columns, scale, np.full(_RECENT_ROW_COUNT, -1), (keys, rows))
    return KeyedSums.from_rows(keys[:count], rows[:count])


def count_own_tests(scores: SelectedScores, query: queries.OwnTestsQuery) -> Array:
    """Return this partition's answer to `query`."""
    table, sizes = get_table(scores, query.metric, query.records), np.bincount(query.records.groups)
    is_own = table.worker_counts <= sizes.max()
    if len(sizes) > 1 and (is_undecided := is_own & (table.worker_counts > 1)).any():
        entries, rows, owners = table.entries, table.groups.rows, np.zeros(len(is_own), np.int32)
        if 4 * np.count_nonzero(is_undecided) < len(is_own):
            rows = rows[entries.sum_key_values(rows, is_undecided, needs_value=False) > 0]
        _find_owners(entries.get_reader(), rows, table.groups.groups, owners)
        is_own &= owners >= 0
    return table.sum_by_record(is_own)


def get_carried_totals(
    scores: SelectedScores, metric: str, carried: CarriedRecords | None
) -> Array:
    """Return, by key and side, the total that the records lose if all score as the kept ones."""
    if not carried:
        return np.empty((0, 2))
    records = carried.records

    def build_totals() -> Array:
        entries = scores.get_entries(metric, records.selection)
        totals, scratch = (allocate_zeros((scores.key_count, size), float) for size in (2, 6))
        order = scores.rows[records.positions], np.array(records.groups), np.array(carried.weights)
        _sum_carried_totals(entries.get_reader(), order, scratch, totals)
        return totals

    key = "carried", metric, records.cache_key, carried.weights.tobytes()
    return scores.cache.get_or_build(key, build_totals)


@compile_kernel
def _find_owners(reader: Any, rows: Any, groups: Any, owners: Any) -> None:
    """Set `owners` to one more than the only group that has a score for each key, or to -1."""
    for index, row in enumerate(rows):
        access.prefetch_records(reader, rows, index, True)
        for i in range(access.load_scores(reader, row, 0)):
            if reader.columns[access.WEIGHT, i] > 0:
                key, owner = reader.keys[i], groups[row] + 1
                owners[key] = owner if owners[key] in (0, owner) else -1


@compile_kernel
def _compare_records(reader: Any, order: Any, sign: float, scratch: Any, flags: Any) -> None:
    """Fill one side of the answer. `matrix` has a row for each reference, and one for a record."""
    rows, groups, best_scores = order
    key_columns, matrix, best_columns = scratch
    start, keys, values = 0, reader.keys, reader.columns[access.VALUE]
    while start < len(rows):
        end, size = access.find_run_end(groups, start), access.load_keys(reader, rows[start], 0)
        first_segment, has_columns = reader.log.segments[reader.segments[rows[start]]], False
        for index in range(start, end):
            row = min(index - start, flags.shape[1])
            scores = matrix[row * size : (row + 1) * size]
            access.prefetch_records(reader, rows, index, True)
            segment = reader.log.segments[reader.segments[rows[index]]]
            is_aligned = segment[COMMON_START] == first_segment[COMMON_START]
            is_aligned &= segment[RARE_START] == first_segment[RARE_START]
            if not (is_aligned or has_columns):
                for i in range(access.load_keys(reader, rows[start], 0)):
                    key_columns[keys[i]], has_columns = i, True
            count = access.load_scores(reader, rows[index], 0)
            for i in range(count * is_aligned):
                scores[i] = sign * values[i]  # 0 / 0 without a score
            for i in range(count * (not is_aligned)):
                scores[key_columns[keys[i]]] = sign * values[i]
            if row < flags.shape[1] and index + 1 < end:
                column = 0
                for i in range(size):
                    column = max(column, i * access.is_at_mean(scores[i], best_scores[index]))
                best_columns[row] = column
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
def _sum_carried_totals(reader: Any, order: Any, scratch: Any, totals: Any) -> None:
    """A row of `scratch` has the total and the weight of each side's kept records, and of all."""
    (rows, groups, weights), columns = order, reader.columns
    for index in range(len(rows)):
        keys = reader.keys[: access.load_entries(reader, rows[index])]
        for side in range(3):
            weight = 1.0 if side == 2 else weights[side, index]
            for i in range(len(keys) if weight else 0):
                scratch[keys[i], 2 * side] += weight * columns[TOTAL, i]
                scratch[keys[i], 2 * side + 1] += weight * columns[SCORE_WEIGHT, i]
        if index + 1 == len(rows) or groups[index + 1] != groups[index]:
            for key in keys:
                sums = scratch[key]
                for side in range(2):
                    if sums[2 * side + 1]:
                        kept_mean = sums[2 * side] / sums[2 * side + 1]
                        totals[key, side] += sums[5] * (sums[4] / sums[5] - kept_mean)
                for column in range(6):
                    sums[column] = 0.0


@compile_kernel
def _sum_retries(tests: Any, columns: Any, scale: Any, recent_rows: Any, output: Any) -> int:
    """Add each of `tests` to a row that has its key, and return the number of rows.

    `recent_rows` finds a row by a hash of its key. After a collision, a key gets a further row.
    """
    values, weights, test_sums, carried_totals = columns
    (threshold, lowest, unit, weight_scale), (keys, rows) = scale, output
    count = 0
    for index, test in enumerate(tests):
        sums, value = test_sums[:, test], values[index]
        slot_count = max(1, int(np.rint(sums[SCORE_WEIGHT] + sums[NULL_WEIGHT])))
        attempt_count = max(1, int(np.rint(sums[ATTEMPT_COUNT])))
        key = (slot_count << 32) + attempt_count
        key_hash = (61 * slot_count + attempt_count) & (_RECENT_ROW_COUNT - 1)
        if recent_rows[key_hash] < 0 or keys[recent_rows[key_hash]] != key:
            recent_rows[key_hash], keys[count], count = count, key, count + 1
            for column in range(rows.shape[1]):
                rows[count - 1, column] = 0
        row, mean = rows[recent_rows[key_hash]], sums[TOTAL] / sums[SCORE_WEIGHT]
        factor = weight_scale * (weights[index] if len(weights) else 1.0)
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

"""Sums the weighted entries of records in one pass over the log, for all factors and slices.

An entry's weight in the estimate is that of its test, over the test's branches and the slots of its
branch's cell. A new record changes those weights, so these sums cannot be kept. Cells by part would
compress little: small forks share few tests.
"""

from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.answers.grouped_scores import GroupedScores
from forkline.pooling.answers.sample_cells import SampleCells
from forkline.pooling.index import cell_access as access
from forkline.pooling.index import score_index as log_fields
from forkline.pooling.numerics.arrays import Array, allocate_empty, allocate_zeros, hash_array
from forkline.pooling.numerics.key_groups import sort_rows
from forkline.pooling.queries.moment_queries import InfluenceQuery, PartSumsQuery

# If fewer than one in this many common keys are selected, a scalar loop over those is faster.
_MAX_VECTOR_SPARSITY = 4
_TRANSPOSED_ROW_COUNT = 32  # at a time, so that they stay in the first-level cache


def sum_parts(subsets: Sequence[SampleCells], query: PartSumsQuery) -> list[Array]:
    """Return this partition's answer to `query`, whose samples are `subsets`."""
    scores, table, grouping = subsets[0].scores, subsets[0].table, query.samples[0].grouping
    starts, rows = np.cumsum([0, *(item.group_count for item in query.parts)]), table.groups.rows

    def arrange_records() -> Array:
        """Return each record's row, branch and parts, sorted by branch and last part."""
        columns = np.empty((2 + len(query.parts), len(scores.row_positions)), np.int32)
        columns[0], columns[1] = np.arange(columns.shape[1]), table.groups.groups
        for column, item, start in zip(columns[2:], query.parts, starts, strict=False):
            column[scores.rows.take(item.positions)] = item.groups + start
        order = sort_rows(rows, columns[-1].take(rows))
        return columns.take(sort_rows(order, columns[1].take(order)), axis=1)

    name = "parts", grouping.digest, *(item.digest for item in query.parts)
    records = scores.cache.get_or_build(name, arrange_records)
    answer = allocate_empty((len(subsets), 2, starts[-1]), np.int64)
    remaining = [*range(len(subsets))]
    while remaining:
        labels, indexes = np.zeros(scores.key_count, np.uint32), list[int]()
        weights, offsets = allocate_zeros((2, scores.key_count), float)
        for index in remaining:
            subset, centering = subsets[index], query.centerings[index]
            if not (indexes and weights.take(subset.list_keys()).any()):
                values, shares = subset.weigh_tests(query.samples[index], centering)
                subset.put_rows(
                    weights, shares * centering.scale / np.maximum(1, subset.group_counts)
                )
                subset.put_rows(offsets, subset.means - values + centering.mean)
                subset.put_rows(labels, np.uint32(len(indexes)))
                indexes.append(index)
        remaining = [index for index in remaining if index not in indexes]
        units = np.array([query.centerings[index].unit for index in indexes])
        columns, sole = (
            (weights, offsets, labels, 1 / units),
            None if indexes[1:] else subsets[indexes[0]],
        )
        # Fits that differ only in their cluster tags or their detail have the same sums.
        key = query.samples[0].metric, grouping.cache_key, name, *map(hash_array, columns)
        sums = scores.sample_cache.get_or_build(
            key, partial(_sum_entries, table, sole, records, starts[-1], columns)
        )
        _transpose_sums(sums, np.array(indexes), answer)
    return np.split(answer, starts[1:-1], 2)


def sum_influences(subset: SampleCells, query: InfluenceQuery) -> Array:
    """Return this partition's answer to `query`, whose sample is `subset`."""
    scores, table, centering = subset.scores, subset.table, query.centering
    values, test_weights = subset.weigh_tests(query.sample, centering)
    totals, slot_counts = subset.take_rows(table.key_sums[access.TOTAL]), subset.slot_counts
    worker_counts, rows = subset.worker_counts, table.groups.rows
    factors, private_shares, offsets = np.zeros((3, scores.key_count))
    weights, is_shared = test_weights * centering.scale / slot_counts, worker_counts > 1
    if query.positions is None:
        weights = weights * worker_counts / np.maximum(1, worker_counts - 1)
    else:
        rows = rows[np.isin(scores.row_positions[rows], query.positions)]
    subset.put_rows(factors, weights)
    origins = np.where(is_shared, totals / slot_counts, subset.means - values + centering.mean)
    subset.put_rows(offsets, origins)
    records = np.array([rows, np.full_like(rows, -1), scores.row_positions[rows]], np.int32)
    labels, inverse_units = np.zeros(scores.key_count, np.uint32), np.array([1 / centering.unit])
    columns = factors, offsets, labels, inverse_units
    sums = _sum_entries(table, None, records, scores.record_count, columns)
    if query.positions is not None:
        return np.asarray(sums[query.positions, 0])
    subset.put_rows(private_shares, test_weights * centering.scale * ~is_shared)
    return np.array([sums[:, 1], table.sum_by_record(private_shares)])


def _sum_entries(
    table: GroupedScores, subset: SampleCells | None, records: Array, part_count: int, columns: Any
) -> Array:
    """Return, for each part, the weight and the residual sum of each label. See `_sum_records`.

    If only the keys of `subset` have weights, only its cells are read.
    """
    size, width = table.entries.log.max_key_count, 2 * len(columns[3])
    output = np.zeros(width, np.int64), allocate_zeros((part_count, width), np.int64)
    scratch = np.zeros_like(columns[0]), np.empty((3, size)), np.zeros((4, size), np.int64)
    keys = subset.key_slice.keys if subset and subset.key_slice else ()
    with subset.open_cells(table) if subset else table.open_cells() as cells:
        source = table.entries.get_reader(), cells, np.array(keys, np.int64), table.groups.sole_rows
        _sum_records(source, records, columns, scratch, output)
    return output[1]


@compile_kernel
def _transpose_sums(sums: Any, indexes: Any, answer: Any) -> None:
    """Copy the `sums` of `_sum_entries` to the samples at `indexes` in `answer`."""
    for start in range(0, len(sums), _TRANSPOSED_ROW_COUNT):
        for column in range(sums.shape[1]):
            target = answer[indexes[column // 2], column % 2]
            for part in range(start, min(start + _TRANSPOSED_ROW_COUNT, len(sums))):
                target[np.uint64(part)] = sums[np.uint64(part), column]


@compile_inline_helper
def _compute_terms(weight: float, residual: float) -> Any:
    return int(weight), int(weight * residual if weight > 0 else 0.0)


@compile_inline_helper
def _read_score(source: Any, index: Any, weight: float) -> Any:
    scores, start, null_code, null_entry, tie_share = source
    return access.read_score(scores, start + index, null_code, null_entry, weight * tie_share)


@compile_inline_helper
def _add_terms(totals: Any, label: Any, terms: Any) -> None:
    totals[np.uint64(2 * label)] += terms[0]
    totals[np.uint64(2 * label + 1)] += terms[1]


@compile_inline_helper
def _add_record(
    source: Any, keys: Any, segment: Any, columns: Any, common: Any, totals: Any
) -> None:
    """Add a record with one attempt for each key.

    `source` has its array in the log, its start and the other arguments of `read_score`. `common`
    has the value of `_gather_common_keys`, and its arrays. If those list all common keys and there
    are several labels, it adds to their last two rows, for `_flush_common_keys`.
    """
    (factors, offsets, labels, inverse_units), (count, (floats, integers)) = columns, common
    common_count, weight_sum, residual_sum = segment[log_fields.COMMON_COUNT], 0, 0
    rare_start = segment[log_fields.RARE_START]
    rare_count, inverse_unit = segment[log_fields.KEY_COUNT] - common_count, inverse_units[0]
    if count < 0 and len(inverse_units) == 1:  # The sums stay in vector registers.
        for i in range(common_count):
            score, weight = _read_score(source, i, floats[0, i])
            terms = _compute_terms(weight, (score - floats[1, i]) * inverse_unit)
            weight_sum, residual_sum = weight_sum + terms[0], residual_sum + terms[1]
        for i in range(rare_count):
            key = keys[np.uint64(rare_start + i)]
            score, weight = _read_score(source, common_count + i, factors[key])
            terms = _compute_terms(weight, (score - offsets[key]) * inverse_unit)
            weight_sum, residual_sum = weight_sum + terms[0], residual_sum + terms[1]
        _add_terms(totals, 0, (weight_sum, residual_sum))
        return
    for i in range(common_count * (count < 0)):
        score, weight = _read_score(source, i, floats[0, i])
        terms = _compute_terms(weight, (score - floats[1, i]) * floats[2, i])
        integers[2, i] += terms[0]
        integers[3, i] += terms[1]
    for i in range(count):
        score, weight = _read_score(source, integers[0, i], floats[0, i])
        _add_terms(
            totals, integers[1, i], _compute_terms(weight, (score - floats[1, i]) * floats[2, i])
        )
    for i in range(rare_count):
        key = keys[np.uint64(rare_start + i)]
        if factors[key]:
            score, weight = _read_score(source, common_count + i, factors[key])
            residual = (score - offsets[key]) * inverse_units[labels[key]]
            _add_terms(totals, labels[key], _compute_terms(weight, residual))


@compile_inline_helper
def _flush_common_keys(integers: Any, count: Any, totals: Any) -> None:
    for i in range(count):
        _add_terms(totals, integers[1, i], (integers[2, i], integers[3, i]))
        integers[2, i] = integers[3, i] = 0


@compile_inline_helper
def _has_next_in_parts(records: Any, index: Any) -> Any:
    """Return whether the record after that at `index` is in the same parts."""
    is_same = index + 1 < records.shape[1]
    for row in range(2, len(records) * is_same):
        is_same &= records[row, index] == records[row, index + 1]
    return is_same


@compile_helper
def _gather_common_keys(keys: Any, segment: Any, columns: Any, common: Any) -> int:
    """Copy the `columns` of the selected common keys, with their indexes, and return their number.

    If they are many, copy those of all common keys and return -1.
    """
    (factors, offsets, labels, inverse_units), (floats, integers) = columns, common
    start, size, count = segment[log_fields.COMMON_START], segment[log_fields.COMMON_COUNT], 0
    for i in range(size):
        count += factors[keys[np.uint64(start + i)]] > 0
    is_dense, count = _MAX_VECTOR_SPARSITY * count >= size, 0
    for i in range(size):
        key = keys[np.uint64(start + i)]
        floats[0, count], floats[1, count] = factors[key], offsets[key]
        floats[2, count] = inverse_units[labels[key]]
        integers[0, count], integers[1, count] = i, labels[key]
        count += is_dense or factors[key] > 0
    return -1 if is_dense else count


@compile_helper
def _add_any_record(reader: Any, row: Any, columns: Any, is_dense: bool, totals: Any) -> None:
    (factors, offsets, labels, inverse_units), loaded = columns, reader.columns
    count, weight_sum, residual_sum = access.load_scores(reader, row, 0), 0, 0
    if is_dense and len(inverse_units) == 1:
        for i in range(count):
            key = reader.keys[i]
            residual = (loaded[access.VALUE, i] - offsets[key]) * inverse_units[0]
            terms = _compute_terms(factors[key] * loaded[access.WEIGHT, i], residual)
            weight_sum, residual_sum = weight_sum + terms[0], residual_sum + terms[1]
        _add_terms(totals, 0, (weight_sum, residual_sum))
        return
    for i in range(count):
        key = reader.keys[i]
        if factors[key]:
            residual = (loaded[access.VALUE, i] - offsets[key]) * inverse_units[labels[key]]
            weight = factors[key] * loaded[access.WEIGHT, i]
            _add_terms(totals, labels[key], _compute_terms(weight, residual))


@compile_kernel
def _sum_records(source: Any, records: Any, columns: Any, scratch: Any, output: Any) -> None:
    """Add each record's weight and residual sum, by label, to the row of each of its parts.

    `source` has the entries, the branches' cells, the keys of those if they are a slice, and
    `RowGroups.sole_rows`. `records` has the rows, their sorted branches and their parts. `columns`
    has, by key, the weight of a branch, the score whose residual is 0 and the label; and each
    label's inverse unit. With the branch -1, those weights are of a slot.
    """
    (reader, cells, slice_keys, sole_rows), (totals, sums) = source, output
    log, rows, weights, null = reader.log, records[0], columns[0], access.get_null_entry(reader)
    factors, common, loaded = scratch[0], scratch[1:], cells.entries
    loaded_branch, common_start, count, pending_count = -1, -2, 0, 0
    for index, row in enumerate(rows):
        is_sparse = count >= 0 and _MAX_VECTOR_SPARSITY * count < common[0].shape[1]
        access.prefetch_records(reader, rows, index, not is_sparse)
        if is_sparse:  # The later record probably has these common keys.
            access.prefetch_attempts(reader, rows, index, common[1][0, :count])
        segment, code = log.segments[reader.segments[row]], reader.codes[row]
        branch = records[1, index]
        tie_count, is_simple = code >> access.TIES_SHIFT, access.is_simple(reader, code)
        if is_simple and branch >= 0 and sole_rows[branch] >= 0:  # Its entries are the cells.
            branch, tie_count = -1, 1
        if branch != loaded_branch:
            loaded_branch, common_start = branch, -2
            for i in range(access.load_group(cells, branch) if branch >= 0 else 0):
                key = np.uint64(slice_keys[loaded.keys[i]] if len(slice_keys) else loaded.keys[i])
                slot_count = loaded.columns[access.WEIGHT, i]
                factors[key] = weights[key] / slot_count if slot_count > 0 else 0.0
        slots = weights if branch < 0 else factors, columns[1], columns[2], columns[3]
        if is_simple:
            if segment[log_fields.COMMON_START] != common_start:
                _flush_common_keys(common[1], pending_count, totals)
                common_start = segment[log_fields.COMMON_START]
                count = _gather_common_keys(log.keys, segment, slots, common)
            share, gathered = 1 / tie_count, (count, common)
            pending_count = segment[log_fields.COMMON_COUNT] * (count < 0 and len(totals) > 2)
            if segment[log_fields.VALUES_START] >= 0:
                values = log.values, segment[log_fields.VALUES_START], np.nan, null, share
                _add_record(values, log.keys, segment, slots, gathered, totals)
            else:
                start, null_code = segment[log_fields.PASSES_START], float(log_fields.NULL_PASS)
                outcomes = log.passes, start, null_code, null, share
                _add_record(outcomes, log.keys, segment, slots, gathered, totals)
        elif tie_count or code & access.HAS_TIE_LIST:
            _add_any_record(reader, row, slots, not is_sparse, totals)
        if _has_next_in_parts(records, index):
            continue
        _flush_common_keys(common[1], pending_count, totals)
        pending_count = 0
        for part in records[2:, index]:
            for i in range(len(totals)):
                sums[np.uint32(part), i] += totals[i]
        for i in range(len(totals)):
            totals[i] = 0

"""Sums the weighted entries of records in one pass over the log, for all factors and slices.

An entry's weight in the estimate is that of its test, over the test's branches and the slots of its
branch's cell. A new record changes those weights, so these sums cannot be kept. Cells by part would
compress little: small forks share few tests.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index import score_index as log_fields
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.entries import sort_rows
from forkline.pooling.index.grouped_scores import GroupedScores
from forkline.pooling.index.sample_cells import SampleCells
from forkline.pooling.scores.moment_queries import InfluenceQuery, PartSumsQuery

# If fewer than one in this many common keys are selected, a scalar loop over those is faster.
_MAX_VECTOR_SPARSITY = 4


def sum_parts(subsets: Sequence[SampleCells], query: PartSumsQuery) -> list[Array]:
    """Return this partition's answer to `query`, whose samples are `subsets`."""
    scores, table, parts = subsets[0].scores, subsets[0].table, query.parts
    starts = np.cumsum([0, *(item.group_count for item in parts)])
    row_parts = np.empty((len(scores.row_positions), len(parts)), np.int32)
    for index, item in enumerate(parts):
        row_parts[scores.rows.take(item.positions), index] = item.groups + starts[index]
    order = scores.cache.get_or_build(
        ("order", query.samples[0].grouping.digest),
        lambda: np.array(sort_rows(table.groups.rows, table.groups.groups[table.groups.rows])),
    )
    answer = allocate_empty((len(subsets), 3, starts[-1]), np.int64)
    originals: dict[tuple[int, float], int] = {}  # Samples may differ only in their cluster tags.
    sources = [
        originals.setdefault((id(subset), centering.unit), index)
        for index, (subset, centering) in enumerate(zip(subsets, query.centerings, strict=True))
    ]
    remaining = list(originals.values())
    while remaining:
        labels, indexes = np.zeros(scores.key_count, np.uint32), list[int]()
        weights, offsets = allocate_zeros((2, scores.key_count), float)
        for index in remaining:
            subset, centering = subsets[index], query.centerings[index]
            if indexes and weights.take(subset.list_keys()).any():
                continue
            values, test_weights = subset.weigh_tests(query.samples[index], centering)
            test_weights = test_weights * centering.scale / np.maximum(1, subset.group_counts)
            subset.put_rows(weights, test_weights)
            subset.put_rows(offsets, subset.means - values + centering.mean)
            subset.put_rows(labels, np.uint32(len(indexes)))
            indexes.append(index)
        remaining = [index for index in remaining if index not in indexes]
        centerings = [query.centerings[index] for index in indexes]
        inverse_units = np.array([1 / item.unit for item in centerings])
        columns = np.zeros_like(weights), offsets, labels, inverse_units
        sums = _sum_entries(table, order, weights, columns, row_parts, starts[-1])
        answer[indexes, 0], answer[indexes, 1:] = sums[::2], sums[1::2, None]
    return np.split(answer if len(originals) == len(sources) else answer[sources], starts[1:-1], 2)


def sum_influences(subset: SampleCells, query: InfluenceQuery) -> Array:
    """Return this partition's answer to `query`, whose sample is `subset`."""
    scores, table, centering = subset.scores, subset.table, query.centering
    values, test_weights = subset.weigh_tests(query.sample, centering)
    totals, slot_counts = map(subset.take_rows, table.key_sums[:2])
    slot_counts, worker_counts = np.where(subset.is_selected, slot_counts, 1), subset.worker_counts
    shares, shifts, private_shares, offsets = np.zeros((4, scores.key_count))
    weights, is_shared = test_weights * centering.scale / slot_counts, worker_counts > 1
    subset.put_rows(shares, weights)
    subset.put_rows(shifts, weights * worker_counts / np.maximum(1, worker_counts - 1))
    subset.put_rows(private_shares, test_weights * centering.scale * ~is_shared)
    origins = np.where(is_shared, totals / slot_counts, subset.means - values + centering.mean)
    subset.put_rows(offsets, origins)
    order = np.array([table.groups.rows, np.full_like(table.groups.rows, -1)])
    labels, row_parts = np.zeros(scores.key_count, np.uint32), scores.row_positions[:, None].copy()
    rows = []
    for row, factors in enumerate((shares, shifts)):
        columns = factors, offsets, labels, np.array([1 / centering.unit])
        rows.append(
            _sum_entries(table, order, factors, columns, row_parts, scores.record_count)[row]
        )
    return np.array([*rows, table.sum_by_record(private_shares)])


def _sum_entries(
    table: GroupedScores,
    order: Array,
    weights: Array,
    columns: Any,
    row_parts: Array,
    part_count: int,
) -> Array:
    """Return the weights and the residual sums of each label, by part. See `_sum_records`."""
    size, sums = (
        table.entries.log.max_key_count,
        allocate_zeros((part_count, 2 * len(columns[3])), np.int64),
    )
    common = np.empty((3, size)), np.empty((2, size), np.uint32)
    with table.open_cells() as cells:
        output = np.zeros(sums.shape[1], np.int64), row_parts, sums
        _sum_records(cells, order, weights, columns, common, output)
    return sums.T


@compile_inline_helper
def _compute_terms(weight: float, residual: float) -> Any:
    return int(weight), int(weight * residual if weight > 0 else 0.0)


@compile_inline_helper
def _read_score(source: Any, index: Any, weight: float) -> Any:
    """Return a score and its weight. `source` is that of `_add_record`."""
    scores, start, null_code, (null_score, null_weight, score_weight) = source
    score = np.float64(scores[np.uint64(start + index)])
    is_null = np.isnan(score) | (score == null_code)
    return null_score if is_null else score, weight * (null_weight if is_null else score_weight)


@compile_inline_helper
def _add_terms(totals: Any, label: Any, weight: float, residual: float) -> None:
    weight_term, residual_term = _compute_terms(weight, residual)
    totals[np.uint64(2 * label)] += weight_term
    totals[np.uint64(2 * label + 1)] += residual_term


@compile_inline_helper
def _add_record(
    source: Any, keys: Any, segment: Any, columns: Any, common: Any, totals: Any
) -> None:
    """Add a record with one attempt for each key.

    `source` has its array in the log, its start, the number that stands for a null, and the score
    and weight of a null with the weight of a score. `common` is the value of `_gather_common_keys`,
    and its arrays.
    """
    (factors, offsets, labels, inverse_units), (count, (floats, integers)) = columns, common
    common_count, weight_sum, residual_sum = segment[log_fields.COMMON_COUNT], 0, 0
    rare_start = segment[log_fields.RARE_START]
    rare_count, inverse_unit = segment[log_fields.KEY_COUNT] - common_count, inverse_units[0]
    if count < 0:
        for i in range(common_count):
            score, weight = _read_score(source, i, floats[0, i])
            terms = _compute_terms(weight, (score - floats[1, i]) * inverse_unit)
            weight_sum, residual_sum = weight_sum + terms[0], residual_sum + terms[1]
        for i in range(rare_count):
            key = keys[np.uint64(rare_start + i)]
            score, weight = _read_score(source, common_count + i, factors[key])
            terms = _compute_terms(weight, (score - offsets[key]) * inverse_unit)
            weight_sum, residual_sum = weight_sum + terms[0], residual_sum + terms[1]
        totals[0], totals[1] = weight_sum, residual_sum
        return
    for i in range(count):
        score, weight = _read_score(source, integers[0, i], floats[0, i])
        _add_terms(totals, integers[1, i], weight, (score - floats[1, i]) * floats[2, i])
    for i in range(rare_count):
        key = keys[np.uint64(rare_start + i)]
        if factors[key]:
            score, weight = _read_score(source, common_count + i, factors[key])
            _add_terms(
                totals, labels[key], weight, (score - offsets[key]) * inverse_units[labels[key]]
            )


@compile_helper
def _gather_common_keys(keys: Any, segment: Any, columns: Any, common: Any) -> int:
    """Copy the `columns` of the selected common keys, and return their number.

    If one sample has many of them, copy those of all common keys and return -1.
    """
    (factors, offsets, labels, inverse_units), (floats, integers) = columns, common
    start, size, count = segment[log_fields.COMMON_START], segment[log_fields.COMMON_COUNT], 0
    for i in range(size):
        key = keys[np.uint64(start + i)]
        floats[0, i], floats[1, i] = factors[key], offsets[key]
        count += factors[key] > 0
    if len(inverse_units) == 1 and _MAX_VECTOR_SPARSITY * count >= size:
        return -1
    count = 0
    for i in range(size):
        label = labels[keys[np.uint64(start + i)]]
        if floats[0, i] > 0:
            floats[0, count], floats[1, count] = floats[0, i], floats[1, i]
            floats[2, count], integers[0, count], integers[1, count] = (
                inverse_units[label],
                i,
                label,
            )
            count += 1
    return count


@compile_helper
def _add_any_record(reader: Any, row: Any, columns: Any, totals: Any) -> None:
    (factors, offsets, labels, inverse_units), loaded = columns, reader.columns
    for i in range(access.load_scores(reader, row, 0)):
        key = reader.keys[i]
        if factors[key]:
            residual = (loaded[access.VALUE, i] - offsets[key]) * inverse_units[labels[key]]
            _add_terms(totals, labels[key], factors[key] * loaded[access.WEIGHT, i], residual)


@compile_kernel
def _sum_records(
    cells: Any, order: Any, weights: Any, columns: Any, common: Any, output: Any
) -> None:
    """Add each record's weight and residual sum, by label, to the row of each of its parts.

    `order` has the rows and their sorted branches. `columns` has, by key, room for the weight of a
    slot in the current branch, the score whose residual is 0 and the label; and each label's
    inverse unit. With the branch -1, the weights of the slots are given.
    """
    reader, (totals, row_parts, sums), rows = cells.entries, output, order[0]
    log, rule, factors, common_start, count = reader.log, reader.rule, columns[0], -2, 0
    null_score = rule.null_score if rule.has_null_score else reader.imputation.score
    null_factor = 1.0 if rule.has_null_score else reader.imputation.null_factor
    for index, row in enumerate(rows):
        if order[1, index] != (order[1, index - 1] if index else -1):
            for i in range(access.load_group(cells, order[1, index])):
                key, slot_count = reader.keys[i], reader.columns[access.WEIGHT, i]
                factors[key] = weights[key] / slot_count if slot_count > 0 else 0.0
            common_start = -2
        is_sparse = count >= 0 and _MAX_VECTOR_SPARSITY * count < common[0].shape[1]
        access.prefetch_records(reader, rows, index, not is_sparse)
        if is_sparse and index + 3 < len(rows):  # The later record probably has these common keys.
            later = log.segments[reader.segments[rows[index + 3]]]
            for position in common[1][0, :count]:
                if later[log_fields.VALUES_START] >= 0:
                    prefetch(log.values, later[log_fields.VALUES_START] + position)
                else:
                    prefetch(log.passes, later[log_fields.PASSES_START] + position)
        segment, code = log.segments[reader.segments[row]], reader.codes[row]
        tie_count, flags = code >> access.TIES_SHIFT, code & (2**access.TIES_SHIFT - 1)
        if not tie_count and not flags & access.HAS_TIE_LIST:
            continue
        # Only with a power of two as its weight does an entry have the same bits on both paths.
        if flags or tie_count & (tie_count - 1) or len(reader.imputation.unplaced_ratios):
            _add_any_record(reader, row, columns, totals)
        else:
            if segment[log_fields.COMMON_START] != common_start:
                common_start = segment[log_fields.COMMON_START]
                count = _gather_common_keys(log.keys, segment, columns, common)
            nulls, gathered = (null_score, null_factor / tie_count, 1 / tie_count), (count, common)
            start = segment[log_fields.VALUES_START]
            if start >= 0:
                source = log.values, start, np.nan, nulls
                _add_record(source, log.keys, segment, columns, gathered, totals)
            else:
                start, null_code = segment[log_fields.PASSES_START], float(log_fields.NULL_PASS)
                outcomes = log.passes, start, null_code, nulls
                _add_record(outcomes, log.keys, segment, columns, gathered, totals)
        for part in row_parts[row]:
            for i in range(len(totals)):
                sums[np.uint32(part), i] += totals[i]
        for i in range(len(totals)):
            totals[i] = 0

"""Answers `moment_queries` from the cells of one partition."""

import math
from typing import Any

import numpy as np

from forkline.pooling.index import moment_kernels as kernels
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.cell_access import WORKER_COUNT
from forkline.pooling.index.sample_cells import CellSource, SampleCells
from forkline.pooling.queries import KeyedSums
from forkline.pooling.scores import moment_queries as queries
from forkline.pooling.scores.score_queries import Sample

_EXPONENT_COUNT = 2048
_NO_WEIGHTS = np.empty(0)


def answer_sample_query(source: CellSource, query: queries.SampleQuery) -> Any:
    """Return the answer of the partition `source` to `query`."""
    match query:
        case queries.TotalsQuery():
            return _compute_totals(source, query.sample)
        case queries.CellRangeQuery():
            limits = np.array([math.inf, -math.inf])
            kernels.widen_cell_range(source.get_cells(query.sample).cells.get_arguments(), limits)
            return limits * [1, -1]
        case queries.WeightSurveyQuery():
            return _survey_weights(source, query.sample)
        case queries.TestMomentsQuery():
            return _sum_tests(source, query)
        case queries.TagSumsQuery():
            return _sum_tag_values(source, query)
        case queries.BranchMomentsQuery():
            return _sum_branches(source, query)
        case queries.FactorMomentsQuery():
            return _sum_parts(source, query)
        case queries.JointWeightsQuery():
            return _sum_joint_weights(source, query)
        case queries.RecordSharesQuery():
            holders = source.get_cells(query.sample).table.holders
            worker_counts = np.maximum(1, holders[:, WORKER_COUNT], dtype=np.int64)
            return source.sum_by_record(query.sample, queries.TEST_SHARE_SCALE // worker_counts)
        case queries.BranchPairsQuery():
            return _count_values(source.list_sole_group_pairs(query.sample))
    raise TypeError(f"query must be a query about a sample, got {type(query).__name__}")


def _compute_totals(source: CellSource, sample: Sample) -> queries.Totals:
    subset = source.get_cells(sample)
    is_selected, cells, table = subset.is_selected, subset.cells, subset.table
    values, limits = subset.values, np.array([[math.inf, -math.inf]] * 2)
    bins = np.zeros((2, _EXPONENT_COUNT, 2), np.int64)
    test_values, holders = subset.take_rows(values), subset.take_rows(table.holders)
    counts = kernels.sum_tests(is_selected, test_values, holders, bins[0], limits[0])
    if sample.other_grouping:
        own_means = subset.take_rows(table.means)
        kernels.sum_tests(is_selected, own_means, holders, bins[1], limits[0].copy())
    cell_counts = cells.count_by_group()
    kernels.widen_cell_range(cells.get_arguments(), limits[1])
    cluster_sizes = []
    for tag in sample.cluster_tags:
        column = source.get_tag(sample, tag)
        sizes = np.bincount(
            subset.take_rows(column.codes)[is_selected], minlength=len(column.hashes) + 1
        )[:-1]
        cluster_sizes.append(KeyedSums(column.hashes[sizes > 0], sizes[sizes > 0, None]))
    lowest, highest, lowest_cell, highest_cell = limits.ravel().tolist()
    return queries.Totals(
        *counts,
        _list_used_bins(bins[0]),
        _list_used_bins(bins[1]),
        lowest,
        highest,
        lowest_cell,
        highest_cell,
        cell_counts,
        cluster_sizes,
    )


def _survey_weights(source: CellSource, sample: Sample) -> queries.WeightSurvey:
    assert sample.weights
    subset, strata, untagged_counts = source.get_cells(sample), {}, [0, 0]
    invalid_values, weights = list[str](), np.ones(1)
    for index, name in enumerate((sample.weights.stratify_by, sample.weights.weight_by)):
        if name is None:
            continue
        column = source.get_tag(sample, name)
        codes = subset.take_rows(column.codes)[subset.is_selected]
        counts = np.bincount(codes, minlength=len(column.hashes) + 1)
        untagged_counts[index], is_used = int(counts[-1]), counts[:-1] > 0
        if index == 0:
            values = column.decode_values(is_used, queries.MAX_STRATUM_COUNT + 1)
            strata = {value: int(column.hashes[code]) for value, code in values.items()}
        else:
            numbers = column.numbers
            is_valid = (numbers >= queries.MIN_TEST_WEIGHT) & (numbers <= queries.MAX_TEST_WEIGHT)
            invalid_values = list(column.decode_values(is_used & ~is_valid, 1))
            weights = numbers[is_used & is_valid]
    limits = float(weights.min(initial=math.inf)), float(weights.max(initial=0))
    return queries.WeightSurvey(strata, untagged_counts, invalid_values, *limits)


def weigh_tests(
    source: CellSource, sample: Sample, centering: queries.Centering
) -> tuple[SampleCells, Array, Array]:
    """Return the cells, and of each key the value without its stratum's offset, and the weight."""
    subset = source.get_cells(sample)
    if not sample.weights:
        return subset, subset.values, _NO_WEIGHTS
    factors, means = centering.stratum_factors, centering.stratum_means
    strata = np.zeros(len(subset.values), np.int32)
    if name := sample.weights.stratify_by:
        strata = _label_keys(source, sample, queries.TagValues(name, centering.stratum_hashes))
    weights = factors.take(strata, mode="clip")  # A key outside the sample may have any label.
    if name := sample.weights.weight_by:
        column = source.get_tag(sample, name)
        numbers = np.nan_to_num(column.numbers).clip(0, queries.MAX_TEST_WEIGHT)
        weights *= np.append(numbers, 0)[column.codes]
    return subset, subset.values - (means - centering.mean).take(strata, mode="clip"), weights


def _get_kernel_arguments(centering: queries.Centering) -> tuple[float, ...]:
    values = centering.mean, centering.own_mean, 1 / centering.unit, centering.scale
    return tuple(map(float, values))


def _take_weights(subset: SampleCells, weights: Array) -> Array:
    return subset.take_rows(weights) if len(weights) else weights


def _sum_tests(source: CellSource, query: queries.TestMomentsQuery) -> queries.TestMoments:
    subset, values, weights = weigh_tests(source, query.sample, query.centering)
    values, weights = subset.take_rows(values), _take_weights(subset, weights)
    sums, is_selected = np.zeros(queries.TEST_SUM_COUNT, np.int64), subset.is_selected
    columns = values, weights, subset.take_rows(subset.table.holders)
    kernels.sum_residuals(is_selected, columns, _get_kernel_arguments(query.centering), sums)
    counts = np.zeros(2 * queries.HISTOGRAM_MIDDLE + 1, np.int64)
    if query.score_range:
        scales = *map(float, query.score_range), float(query.centering.scale)
        kernels.fill_histogram(is_selected, values, scales, np.empty(1), counts)
    points = np.flatnonzero(counts != 0)
    max_weight = float(weights[is_selected].max(initial=0)) if query.sample.weights else 1.0
    return queries.TestMoments(sums, max_weight, KeyedSums(points, counts[points, None]))


def _sum_tag_values(source: CellSource, query: queries.TagSumsQuery) -> Array:
    subset, values, weights = weigh_tests(source, query.sample, query.centering)
    labels = _label_keys(source, query.sample, query.tag)
    values, own_values, labels = map(subset.take_rows, (values, subset.table.means, labels))
    columns = values, _take_weights(subset, weights), own_values, labels
    sums = np.zeros((queries.TAG_SUM_COUNT, len(query.tag.hashes) + 2), np.int64)
    kernels.sum_by_label(subset.is_selected, columns, _get_kernel_arguments(query.centering), sums)
    return sums


def _sum_branches(source: CellSource, query: queries.BranchMomentsQuery) -> queries.GroupMoments:
    subset, values, weights = weigh_tests(source, query.sample, query.centering)
    max_copy_counts = np.ones(query.sample.grouping.group_count, np.int64)
    if query.max_copy_counts is not None:
        max_copy_counts[:] = query.max_copy_counts
    sums = np.zeros((queries.GROUP_SUM_COUNT, len(max_copy_counts)), np.int64)
    totals = kernels.sum_branches(
        subset.cells.get_arguments(),
        (values, weights, subset.table.means, subset.table.holders),
        max_copy_counts,
        _get_kernel_arguments(query.centering),
        sums,
    )
    return queries.GroupMoments(sums, *totals)


def _sum_parts(source: CellSource, query: queries.FactorMomentsQuery) -> queries.GroupMoments:
    subset, values, weights = weigh_tests(source, query.sample, query.centering)
    cells, groups = source.get_cells(query.sample.regroup(query.parts)).cells, query.part_groups
    columns = values, weights, subset.table.means, subset.table.holders
    centering, counts = _get_kernel_arguments(query.centering), cells.count_by_group()
    totals = allocate_zeros((len(values), 2), float)
    cell_weights = allocate_empty((0 if groups is None else int(counts.sum()),), float)
    sums, branches = np.zeros((queries.TAG_SUM_COUNT, len(counts)), np.int64), query.part_branches
    kernels.sum_parts(
        cells.get_arguments(), branches.copy(), columns, centering, (totals, cell_weights), sums
    )
    if groups is None:
        return queries.GroupMoments(sums, 0, 0, 0.0)
    parts, totals[:] = np.argsort(groups, kind="stable"), 0
    order = parts, groups[parts], (np.cumsum(counts) - counts)[parts]
    scratch = totals, cell_weights, allocate_empty((len(values) + 1,), np.uint32)
    noise = kernels.sum_part_noise(cells.get_arguments(), order, columns, centering, scratch)
    return queries.GroupMoments(sums, *noise)


def _sum_joint_weights(source: CellSource, query: queries.JointWeightsQuery) -> KeyedSums | None:
    subset, _, weights = weigh_tests(source, query.sample, query.centering)
    labels, scale = _label_keys(source, query.sample, query.columns), float(query.centering.scale)
    if query.rows:
        row_labels = _label_keys(source, query.sample, query.rows).astype(np.int64)
        keys = subset.take_rows(np.arange(len(labels)))[subset.is_selected]
        keys = keys[np.minimum(labels, row_labels)[keys] >= 0]
        weights = (weights[keys] if len(weights) else np.ones(len(keys))) * scale
        pairs = row_labels[keys] * len(query.columns.hashes) + labels[keys]
        return query.merge_answers([KeyedSums.from_rows(pairs, weights.astype(np.int64)[:, None])])
    rows, columns = (
        np.empty((query.max_count, 2), np.int64),
        (weights, subset.table.holders, labels),
    )
    last_rows = np.zeros(len(query.columns.hashes), np.int64)
    count = kernels.sum_joint_weights(subset.cells.get_arguments(), columns, scale, last_rows, rows)
    return KeyedSums.from_rows(rows[:count, 0], rows[:count, 1:]) if count >= 0 else None


def _label_keys(source: CellSource, sample: Sample, tag: queries.TagValues) -> Array:
    """Return the index in `tag.hashes` of the value of each key of `sample`, or -1."""
    if not len(tag.hashes):
        return np.full(len(source.get_cells(sample).values), -1, np.int32)
    column = source.get_tag(sample, tag.name)
    numbers = np.append(np.searchsorted(tag.hashes, column.hashes), -1)
    labels: Array = numbers.astype(np.int32)[column.codes]
    return labels


def _list_used_bins(bins: Array) -> KeyedSums:
    exponents = np.flatnonzero(bins[:, 0] | bins[:, 1])
    return KeyedSums(exponents, bins[exponents])


def _count_values(values: Array) -> KeyedSums:
    distinct, counts = np.unique(values, return_counts=True)
    return KeyedSums(distinct, counts[:, None])

"""Answers `moment_queries` from the cells of one partition."""

import math
from typing import Any

import numpy as np

from forkline.pooling.index import moment_kernels as kernels
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_access import WORKER_COUNT
from forkline.pooling.index.sample_cells import CellSource
from forkline.pooling.scores import moment_queries as queries
from forkline.pooling.scores.score_queries import KeyedSums, Sample, get_fixed_point_scale

_EXPONENT_COUNT = 2048
_NO_CLUSTERS = np.empty(0, np.int32)
_NO_GROUPS = np.empty(0, np.int64)


def answer_sample_query(source: CellSource, query: queries.SampleQuery) -> Any:
    """Return the answer of the partition `source` to `query`."""
    match query:
        case queries.TotalsQuery():
            return _compute_totals(source, query.sample)
        case queries.MomentsQuery():
            return _compute_moments(source, query)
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
    cluster_sizes = _count_values(_NO_GROUPS)
    if sample.cluster_by is not None:
        column = source.get_tag(sample, sample.cluster_by)
        sizes = np.bincount(
            subset.take_rows(column.codes)[is_selected], minlength=len(column.hashes) + 1
        )[:-1]
        cluster_sizes = KeyedSums.from_rows(column.hashes[sizes > 0], sizes[sizes > 0, None])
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


def _compute_moments(source: CellSource, query: queries.MomentsQuery) -> queries.ScoreMoments:
    subset = source.get_cells(query.sample)
    table, end_group = subset.table, query.first_group + len(query.cell_counts)
    values, clusters = subset.values, _number_clusters(source, query)
    cluster_sums = np.zeros(len(query.cluster_hashes), np.int64)
    test_sums = np.zeros(queries.UNCLUSTERED_SQUARES + 1, np.int64)
    term_counts = query.test_count, query.worker_test_count
    center = float(query.mean), 1 / query.unit
    scales = *center, *(float(get_fixed_point_scale(count)) for count in term_counts)
    if not query.first_group:
        test_clusters = subset.take_rows(clusters) if len(clusters) else clusters
        columns = subset.take_rows(values), subset.take_rows(table.holders), test_clusters
        kernels.sum_residuals(subset.is_selected, columns, scales, test_sums, cluster_sums)

    cells = subset.cells.select_groups(query.first_group, end_group)
    group_sums = np.zeros((queries.PRIVATE_COUNT + 1, len(query.cell_counts)), np.int64)
    max_block_count = np.minimum(cells.count_by_group(), len(cluster_sums)).sum()
    blocks = np.empty((max_block_count, 3), np.int64)
    square_factor = query.test_count / max(1, query.test_count - 1)
    block_count = kernels.sum_shifts(
        cells.get_arguments(),
        (table.means, values, table.holders, clusters),
        (np.array(query.max_copy_counts, np.int64), get_fixed_point_scale(query.cell_counts)),
        (*center, square_factor),
        group_sums,
        np.zeros(len(cluster_sums), np.int64),
        blocks,
    )
    block_sums = KeyedSums.from_rows(blocks[:block_count, 0], blocks[:block_count, 1:])
    return queries.ScoreMoments(test_sums, group_sums, cluster_sums, block_sums)


def _number_clusters(source: CellSource, query: queries.MomentsQuery) -> Array:
    """Return each key's index in `query.cluster_hashes`, or -1."""
    if not len(query.cluster_hashes):
        return _NO_CLUSTERS
    assert query.sample.cluster_by is not None
    column = source.get_tag(query.sample, query.sample.cluster_by)
    numbers = np.append(np.searchsorted(query.cluster_hashes, column.hashes), -1)
    clusters: Array = numbers.astype(np.int32)[column.codes]
    return clusters


def _list_used_bins(bins: Array) -> KeyedSums:
    exponents = np.flatnonzero(bins[:, 0] | bins[:, 1])
    return KeyedSums(exponents, bins[exponents])


def _count_values(values: Array) -> KeyedSums:
    distinct, counts = np.unique(values, return_counts=True)
    return KeyedSums(distinct, counts[:, None])

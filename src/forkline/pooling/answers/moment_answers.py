"""Answers `moment_queries` from the cells of one partition."""

import math
from contextlib import AbstractContextManager
from typing import Any

import numpy as np

from forkline.pooling.answers import moment_kernels as kernels
from forkline.pooling.answers.attempts import sum_pass_rates
from forkline.pooling.answers.grouped_scores import get_table
from forkline.pooling.answers.part_sums import sum_influences
from forkline.pooling.answers.sample_cells import SampleCells, SampleTests
from forkline.pooling.index.cell_access import CellReader
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries.evidence_queries import KeyedSums
from forkline.pooling.queries.score_queries import (
    MAX_SLICED_TAG_COUNT,
    Grouping,
    Sample,
    SliceSumsQuery,
    TagSizesQuery,
)

_EXPONENT_COUNT = 2048


def answer_sample_query(subset: SampleCells, query: queries.SampleQuery) -> Any:
    """Return this partition's answer to `query`, whose sample is `subset`."""
    match query:
        case queries.TotalsQuery():
            return _compute_totals(subset, query.sample.cluster_tags)
        case queries.BranchMomentsQuery():
            return _sum_branches(subset, query)
        case queries.FactorNoiseQuery():
            return _sum_factor_noise(subset, query)
        case queries.InfluenceQuery():
            return sum_influences(subset, query)
        case queries.PassRatesQuery():
            return sum_pass_rates(subset, query)
        case queries.JointWeightsQuery() if not isinstance(query.rows, queries.TagValues):
            return _sum_joint_weights(subset, query)
        case queries.RecordSharesQuery():
            shares, keys = np.zeros(subset.scores.key_count, np.int64), subset.list_keys()
            shares[keys] = np.int64(queries.TEST_SHARE_SCALE) // subset.table.worker_counts[keys]
            return subset.table.sum_by_record(shares)
    return answer_test_query(subset, query)


def answer_test_query(subset: SampleTests, query: object) -> Any:
    """Answer a query that reads no cell."""
    match query:
        case queries.WeightSurveyQuery():
            return _survey_weights(subset, query.sample)
        case queries.TestMomentsQuery():
            return _sum_tests(subset, query)
        case queries.TagSumsQuery():
            return _sum_tag_values(subset, query)
        case queries.JointWeightsQuery():
            return _sum_tag_pairs(subset, query)
        case TagSizesQuery():
            return subset.count_tag_values(query.tag)
        case SliceSumsQuery():
            return _sum_slices(subset, query)
    raise TypeError(f"query must be a query about a sample, got {type(query).__name__}")


def sum_values(subset: SampleTests, values: Array) -> tuple[Any, KeyedSums, float, float]:
    """Return the four counts of `Totals`, and the exact sum and the range of `values`."""
    limits, bins = np.array([math.inf, -math.inf]), np.zeros((_EXPONENT_COUNT, 2), np.int64)
    counts = kernels.sum_tests(subset.is_selected, values, subset.worker_counts, bins, limits)
    exponents = (bins[:, 0] | bins[:, 1] != 0).nonzero()[0]
    return counts, KeyedSums(exponents, bins[exponents]), float(limits[0]), float(limits[1])


def _compute_totals(subset: SampleCells, cluster_tags: list[str]) -> queries.Totals:
    counts, mantissa_sums, lowest, highest = sum_values(subset, subset.values)
    cell_counts, lowest_cell, highest_cell = subset.cell_extent
    test_count, shared_count, worker_test_count, max_worker_count = counts
    return queries.Totals(
        test_count,
        shared_count,
        worker_test_count,
        max_worker_count,
        mantissa_sums,
        lowest,
        highest,
        lowest_cell,
        highest_cell,
        *subset.entry_extent,
        cell_counts,
        list(map(subset.count_tag_values, cluster_tags)),
    )


def _survey_weights(subset: SampleTests, sample: Sample) -> queries.WeightSurvey:
    assert sample.weights
    strata, untagged_counts = {}, [0, 0]
    invalid_values, weights = list[str](), np.ones(1)
    for index, name in enumerate((sample.weights.stratify_by, sample.weights.weight_by)):
        if name is None:
            continue
        column, counts = subset.get_tag(name), subset.count_tag_codes(name)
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


def _get_kernel_arguments(centering: queries.Centering) -> tuple[float, ...]:
    values = centering.mean, centering.own_mean, 1 / centering.unit, centering.scale
    return tuple(map(float, values))


def _sum_tests(subset: SampleTests, query: queries.TestMomentsQuery) -> queries.TestMoments:
    values, weights = subset.weigh_tests(query.sample, query.centering)
    sums, is_selected = np.zeros(queries.TEST_SUM_COUNT, np.int64), subset.is_selected
    columns = values, weights, subset.worker_counts
    kernels.sum_residuals(is_selected, columns, _get_kernel_arguments(query.centering), sums)
    counts = np.zeros(2 * queries.HISTOGRAM_MIDDLE + 1, np.int64)
    if query.score_range:
        scales = *map(float, query.score_range), float(query.centering.scale)
        kernels.fill_histogram(is_selected, values, scales, np.empty(1), counts)
    points = np.flatnonzero(counts != 0)
    max_weight = float(weights.max(initial=0)) if query.sample.weights else 1.0
    return queries.TestMoments(sums, max_weight, KeyedSums(points, counts[points, None]))


def _sum_tag_values(subset: SampleTests, query: queries.TagSumsQuery) -> Array:
    values, weights = subset.weigh_tests(query.sample, query.centering)
    columns = values, weights, subset.means, *subset.label_codes(query.tag)
    sums = np.zeros((queries.TAG_SUM_COUNT, len(query.tag.hashes) + 2), np.int64)
    kernels.sum_by_label(subset.is_selected, columns, _get_kernel_arguments(query.centering), sums)
    return sums


def _sum_branches(subset: SampleCells, query: queries.BranchMomentsQuery) -> queries.GroupMoments:
    columns = *subset.weigh_tests(query.sample, query.centering), subset.means, subset.group_counts
    max_copy_counts = np.ones(query.sample.grouping.group_count, np.int64)
    if query.max_copy_counts is not None:
        max_copy_counts[:] = query.max_copy_counts
    sums = np.zeros((queries.GROUP_SUM_COUNT, len(max_copy_counts)), np.int64)
    centering = _get_kernel_arguments(query.centering)
    with subset.open_cells(subset.table) as cells:
        totals = kernels.sum_branches(cells, columns, max_copy_counts, centering, sums)
    return queries.GroupMoments(sums, *totals)


def _sum_factor_noise(subset: SampleCells, query: queries.FactorNoiseQuery) -> queries.GroupMoments:
    values, weights = subset.weigh_tests(query.sample, query.centering)
    totals, _, null_weights = map(subset.take_rows, subset.table.key_sums[:3])
    if imputed_score := query.sample.grouping.selection.imputed_score:
        totals = totals + imputed_score * null_weights
    columns = values, weights / subset.slot_counts, totals / subset.slot_counts
    sums = np.zeros(query.groups.group_count, np.int64)
    with _open_groups(subset, query.sample, query.groups) as cells:
        noise = kernels.sum_noise(cells, columns, _get_kernel_arguments(query.centering), sums)
    return queries.GroupMoments(sums, *noise)


def _open_groups(
    subset: SampleCells, sample: Sample, groups: Grouping
) -> AbstractContextManager[CellReader]:
    return subset.open_cells(
        get_table(subset.scores, sample.metric, sample.regroup(groups).grouping)
    )


def _sum_joint_weights(subset: SampleCells, query: queries.JointWeightsQuery) -> KeyedSums | None:
    assert not isinstance(query.rows, queries.TagValues)
    weights = subset.weigh_tests(query.sample, query.centering)[1] * query.centering.scale
    weights /= subset.slot_counts if query.rows else np.maximum(1, subset.group_counts)
    columns = weights, subset.label_keys(query.columns)
    rows, last_rows = np.empty((query.max_count, 2), np.int64), np.zeros_like(query.columns.hashes)
    with _open_groups(subset, query.sample, query.rows or query.sample.grouping) as cells:
        count = kernels.sum_joint_weights(cells, columns, bool(query.rows), last_rows, rows)
    if count < 0:
        return None
    return KeyedSums.from_rows(rows[:count, 0], rows[:count, 1:])


def _sum_tag_pairs(subset: SampleTests, query: queries.JointWeightsQuery) -> KeyedSums | None:
    assert isinstance(query.rows, queries.TagValues)
    weights = subset.weigh_tests(query.sample, query.centering)[1] * query.centering.scale
    rows, columns = subset.label_keys(query.rows), subset.label_keys(query.columns)
    keys = np.flatnonzero(np.minimum(rows, columns) >= 0)
    pairs = rows[keys].astype(np.int64) * len(query.columns.hashes) + columns[keys]
    return query.merge_answers([KeyedSums.from_rows(pairs, weights[keys, None].astype(np.int64))])


def _sum_slices(subset: SampleTests, query: SliceSumsQuery) -> dict[str, dict[str, list[int]]]:
    sums: dict[str, Any] = {name: {} for name in sorted(subset.tag_names)[:MAX_SLICED_TAG_COUNT]}
    if not (
        names := sums.keys() - (query.sample.declared_tags if query.omits_declared_tags else ())
    ):
        return sums
    values = (subset.values[subset.is_selected] * query.scale).astype(np.int64)
    for name in names:
        column, counts = subset.get_tag(name), subset.count_tag_codes(name)
        totals = np.zeros_like(counts)
        np.add.at(totals, subset.take_rows(column.codes)[subset.is_selected], values)
        listed = column.decode_values(counts[:-1] > 0, query.max_value_count + 1)
        sums[name] = {value: [int(counts[n]), int(totals[n])] for value, n in listed.items()}
    return sums

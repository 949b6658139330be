"""Answers `paired_queries` from one partition's matrices of the runs."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import structs

from forkline.compiled.intrinsics import compile_kernel, multiply_fold, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.answers import moment_answers as answers
from forkline.pooling.answers import score_matrix
from forkline.pooling.answers.attempts import RateTable, sum_rates
from forkline.pooling.answers.retry_answers import sum_retries
from forkline.pooling.answers.sample_cells import SampleTests
from forkline.pooling.answers.score_matrix import (
    MatrixBuilder,
    MatrixRows,
    RunMatrices,
    ScoreMatrix,
)
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.index.key_table import KeyTable, find_keys
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.cost_tails import COST_SUM_COUNT, sum_cost_powers
from forkline.pooling.numerics.key_groups import find_first_rows, number_labels
from forkline.pooling.numerics.table_cache import TableCache, cache_attribute
from forkline.pooling.queries import paired_queries as queries
from forkline.pooling.queries.bound_queries import RetrySumsQuery
from forkline.pooling.queries.evidence_queries import KeyedSums, Query
from forkline.pooling.queries.moment_queries import TAG_SUM_COUNT, GroupMoments
from forkline.pooling.queries.score_queries import TRIAL_COUNT_BITS, Sample, TrialCountsQuery
from forkline.pooling.structure.shared_settings import sum_paired_cells

_BYTES_PER_TEST, _CACHED_BYTES_PER_TEST, _MIN_CACHE_BYTES = 72, 512, 2**22
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class _CommonRows:
    """The tests that all `runs` name. `indexes` has their rows in each run."""

    def __init__(self, runs: Sequence[MatrixRows]) -> None:
        self._tags: dict[str, list[TagColumn]] = {}
        self.runs, self.indexes = runs, [np.arange(len(runs[0].ids))]
        for other in runs[1:]:
            (table := KeyTable()).intern(other.ids)
            rows = find_keys(table.slots, table.keys.values, runs[0].ids)
            self.indexes = [np.flatnonzero(rows < len(other.ids)), rows[rows < len(other.ids)]]

    def get_tags(self, name: str) -> list[TagColumn]:
        """Return a tag in each run, and then the smaller of their values."""
        if name not in self._tags:
            sides = zip(self.runs, self.indexes, strict=True)
            columns = [run.get_tag(name).select_keys(rows) for run, rows in sides]
            self._tags[name] = [*columns, functools.reduce(TagColumn.unite, columns)]
        return list(self._tags[name])


class _PairedTests(SampleTests):
    """The tests at `indexes` in `common`. All have a value in each of `matrices`."""

    def __init__(self, common: _CommonRows, matrices: list[ScoreMatrix], indexes: Array) -> None:
        self.common, self.matrices, self.indexes = common, matrices, indexes
        self.rows = [rows.take(indexes) for rows in common.indexes]
        self.own_means = [x.means.take(rows) for x, rows in zip(matrices, self.rows, strict=True)]
        self.is_selected = np.ones(len(indexes), np.bool_)

    @property
    def nbytes(self) -> int:
        return _BYTES_PER_TEST * len(self.indexes)

    @property
    def means(self) -> Array:
        return self.own_means[0]

    @cache_attribute
    def worker_counts(self) -> Array:
        return self.matrices[0].worker_counts.take(self.rows[0])

    @cache_attribute
    def values(self) -> Array:
        if len(self.matrices) == 1:
            return self.means
        values: Array = self.means - self.own_means[1]
        magnitudes = np.maximum(np.abs(self.means), np.abs(self.own_means[1]))
        values[np.abs(values) <= EQUALITY_TOLERANCE * magnitudes] = 0.0
        return values

    @cache_attribute
    def is_unscored(self) -> Array:
        masks = [x.is_unscored.take(rows) for x, rows in zip(self.matrices, self.rows, strict=True)]
        return np.asarray(masks[0] | masks[-1])

    @property
    def tag_names(self) -> set[str]:
        return {name for run in self.common.runs for name in run.tags}

    def take_rows(self, column: Array) -> Array:
        return column.take(self.indexes)

    def get_tag(self, name: str) -> TagColumn:
        return self.common.get_tags(name)[-1]


class MatrixPair:
    """The matrices of two runs, or of one. No answer depends on an earlier query."""

    def __init__(self, runs: Sequence[RunMatrices | MatrixBuilder]) -> None:
        self._runs = runs
        self._common: _CommonRows | None = None
        self._cache = TableCache(0)

    def answer_query(self, paired: Query) -> Any:
        """Return this partition's answer to a `PairedQuery`."""
        assert isinstance(paired, queries.PairedQuery)
        query: Any = paired.query
        tests, side = self._get_tests(paired.matrices, query.sample), paired.side
        match query:
            case queries.PairedTotalsQuery():
                return _compute_totals(tests, query.sample)
            case queries.CellSumsQuery():
                return _sum_groups(tests, side, query)
            case queries.PairedCellsQuery():
                return _sum_paired_groups(tests, query)
            case queries.CellJointWeightsQuery():
                return _sum_joint_weights(tests, side, query)
            case queries.PairedRatesQuery():
                return _sum_rate_differences(tests, query)
            case queries.CostPowersQuery():
                return _sum_costs(tests, side, query)
            case queries.BranchPairsQuery():
                return _count_branch_pairs(tests, query)
            case queries.SliceAgreementQuery():
                return _count_slice_agreement(tests, query, self._cache)
            case queries.TagAgreementQuery():
                return _count_tag_conflicts(tests, query)
            case queries.ChangedTestsQuery():
                return _find_changed_tests(tests, side, query.limit)
            case queries.HoldersQuery():
                builder = self._runs[side]
                assert isinstance(builder, MatrixBuilder)
                return builder.count_held_rows(paired.matrices[side], tests.rows[side])
            case TrialCountsQuery():
                sides = zip(tests.matrices, tests.rows, strict=True)
                a, b = (x.worker_counts.take(rows).astype(np.int64) for x, rows in sides)
                return KeyedSums.count_keys(a << TRIAL_COUNT_BITS | b)
            case RetrySumsQuery():
                matrix = tests.matrices[side]
                columns = tests.own_means[side], matrix.key_sums, matrix.carried_totals
                return sum_retries(tests, query, tests.rows[side], columns)
        return answers.answer_test_query(tests, query)

    def _get_tests(self, names: list[queries.MatrixName], sample: Sample) -> _PairedTests:
        sides = [*zip(self._runs, names, strict=True)]
        if not (common := self._common):
            common = _CommonRows([run.get_rows(name) for run, name in sides])
            max_bytes = _MIN_CACHE_BYTES + _CACHED_BYTES_PER_TEST * len(common.indexes[0])
            self._common, self._cache = common, TableCache(max_bytes)

        def select_all() -> _PairedTests:
            matrices = [run.get_matrix(name) for run, name in sides]
            is_selected = np.ones(len(common.indexes[0]), np.bool_)
            for side, (matrix, rows) in enumerate(zip(matrices, common.indexes, strict=True)):
                is_selected &= matrix.worker_counts.take(rows) > 0
                for name, value in sample.where.items():
                    column = common.get_tags(name)[side]
                    is_selected &= column.match_value(value, matrix.is_unscored.take(rows))
            return _PairedTests(common, matrices, np.flatnonzero(is_selected))

        def select_slice() -> _PairedTests:
            tests = self._get_tests(names, structs.replace(sample, slice_tags={}))
            [(name, value)] = sample.slice_tags.items()
            column = self._cache.get_or_build(
                (key, name), lambda: tests.get_tag(name).select_keys(tests.indexes)
            )
            indexes = tests.indexes[column.match_value(value, tests.is_unscored)]
            return _PairedTests(common, tests.matrices, indexes)

        key = *(name.token for name in names), *sample.where.items()
        select = select_slice if sample.slice_tags else select_all
        return self._cache.get_or_build((key, *sample.slice_tags.items()), select)


def _compute_totals(tests: _PairedTests, sample: Sample) -> queries.PairedTotals:
    _, mantissa_sums, lowest, highest = answers.sum_values(tests, tests.values)
    sides = [
        _measure_cells(rows, matrix.means, matrix.worker_counts, matrix.extents, matrix.unit)
        for matrix, rows in zip(tests.matrices, tests.rows, strict=True)
    ]
    counts, lowest_cells, highest_cells, distances = map(list, zip(*sides, strict=True))
    return queries.PairedTotals(
        counts,
        lowest_cells,
        highest_cells,
        list(map(tests.count_tag_values, sample.cluster_tags)),
        len(tests.indexes),
        mantissa_sums,
        answers.sum_values(tests, tests.means)[1],
        lowest,
        highest,
        max(distances),
    )


def _sum_groups(tests: _PairedTests, side: int, query: queries.CellSumsQuery) -> GroupMoments:
    matrix, centering = tests.matrices[side], query.centering
    cells = matrix.factors[query.factor_index]
    shares = (
        cells.shares if query.sibling_index is None else matrix.sibling_shares[query.sibling_index]
    )
    columns = *tests.weigh_tests(query.sample, centering), tests.own_means[side]
    own_mean = centering.own_mean - centering.mean if side else centering.own_mean
    scales = centering.mean, own_mean, 1 / centering.unit, centering.scale, matrix.unit
    sums = np.zeros((query.group_count, queries.CELL_COUNT + 1), np.int64)
    arrays, sign = (cells.starts, cells.groups, shares, cells.distances), 1.0 - 2 * side
    noise = _sum_cells(arrays, tests.rows[side], columns, (*map(float, scales), sign), sums.ravel())
    return GroupMoments(sums.T.copy(), *noise)


def _sum_paired_groups(
    tests: _PairedTests, query: queries.PairedCellsQuery
) -> queries.PairedMoments:
    centering, runs, count = query.centering, [], len(query.columns)
    for matrix, rows, index in zip(tests.matrices, tests.rows, query.factor_indexes, strict=True):
        cells = matrix.factors[index]
        arrays = cells.starts, cells.groups, cells.shares, cells.distances
        runs.append((arrays, rows, float(matrix.unit / centering.unit)))
    columns = *tests.weigh_tests(query.sample, centering), tests.means, np.array(query.columns)
    scales = tuple(
        map(float, (centering.mean, centering.own_mean, 1 / centering.unit, centering.scale))
    )
    sums = np.zeros((count, TAG_SUM_COUNT), np.int64)
    fields = sum_paired_cells(runs[0], runs[1], columns, scales, np.zeros((count, 2)), sums)
    return queries.PairedMoments(sums.T.copy(), *fields)


def _sum_joint_weights(
    tests: _PairedTests, side: int, query: queries.CellJointWeightsQuery
) -> KeyedSums | None:
    cells = tests.matrices[side].factors[query.factor_index]
    labels = tests.label_keys(query.columns)
    weights = tests.weigh_tests(query.sample, query.centering)[1] * query.centering.scale
    columns, table = (tests.rows[side], labels, weights), _create_sum_table(query.max_count)
    arrays, limits = (
        (cells.starts, cells.groups, cells.shares),
        (len(query.columns.hashes), query.max_count),
    )
    return _list_sums(table) if _sum_by_label(arrays, columns, limits, table) else None


def _create_sum_table(max_key_count: int) -> Array:
    """Return an empty hash table for `_add_to_sum`. A row has one more than its key, and a sum."""
    return np.zeros((2 << max_key_count.bit_length(), 2), np.int64)


def _list_sums(table: Array) -> KeyedSums:
    rows = table[table[:, 0] > 0]
    return KeyedSums.from_rows(rows[:, 0] - 1, rows[:, 1:])


def _sum_rate_differences(tests: _PairedTests, query: queries.PairedRatesQuery) -> list[Array]:
    a, b = (matrix.rates for matrix in tests.matrices)
    assert a
    assert b
    own, other = a.profiles.take(tests.rows[0]), b.profiles.take(tests.rows[1])
    firsts, profiles = number_labels(find_first_rows(own, other))
    own, other = own[firsts], other[firsts]
    start = 2 * tests.matrices[0].attempt_counts.index(query.attempt_counts[0])
    end, factors = start + 2 * len(query.attempt_counts), []
    counts = np.minimum(a.rate_counts[own], b.rate_counts[other]).clip(start, end) - start
    table = RateTable(profiles, a.rates[own, start:end] - b.rates[other, start:end], counts)
    for side, index, group_count in query.factors:
        cells = tests.matrices[side].factors[index]
        groups = cells.groups.take(cells.starts.take(tests.rows[side]), mode="clip")
        factors.append((groups.astype(np.int32), group_count))
    return sum_rates(tests, query, table, factors)


def _sum_costs(tests: _PairedTests, side: int, query: queries.CostPowersQuery) -> Array:
    weights = tests.weigh_tests(query.sample, query.centering)[1]
    scales = tuple(map(float, (query.mean, query.highest, query.centering.scale)))
    costs = np.abs(tests.own_means[side] - query.origin)
    residuals = (tests.values - query.centering.mean) / query.centering.unit
    sum_cost_powers(costs, residuals, weights, scales, sums := np.zeros(COST_SUM_COUNT, int))
    return sums


def _count_branch_pairs(tests: _PairedTests, query: queries.BranchPairsQuery) -> KeyedSums:
    (a, b), count = (matrix.factors[0] for matrix in tests.matrices), len(tests.indexes)
    cells, table = (
        ((a.starts, a.groups), (b.starts, b.groups)),
        _create_sum_table(min(count, query.max_count)),
    )
    _count_sole_groups(cells, tuple(tests.rows), table)
    return _list_sums(table)


def _count_slice_agreement(
    tests: _PairedTests, query: queries.SliceAgreementQuery, cache: TableCache
) -> Array:
    a, b, _ = tests.common.get_tags(query.tag)

    def count_code_pairs() -> Array:
        pairs = tests.take_rows(a.codes).astype(np.int64) << 32 | tests.take_rows(b.codes)
        pairs, counts = np.unique(pairs, return_counts=True)
        return np.array([*np.divmod(pairs, 2**32), counts])

    codes_a, codes_b, counts = cache.get_or_build((tests, query.tag), count_code_pairs)
    differs = (codes_a == a.find_code(query.value)) != (codes_b == b.find_code(query.value))
    masks = differs, codes_a < len(a.hashes), codes_b < len(b.hashes)
    return np.array([counts[mask].sum() for mask in masks])


def _count_tag_conflicts(tests: _PairedTests, query: queries.TagAgreementQuery) -> Array:
    count = 0
    for name in query.tags:
        a, b, _ = tests.common.get_tags(name)
        codes_a, codes_b = tests.take_rows(a.codes), tests.take_rows(b.codes)
        has_both = (codes_a < len(a.hashes)) & (codes_b < len(b.hashes))
        codes_a, codes_b = codes_a[has_both], codes_b[has_both]
        differs = a.hashes[codes_a] != b.hashes[codes_b]
        if name == query.weight_tag:
            differs &= a.numbers[codes_a] != b.numbers[codes_b]
        count += int(np.count_nonzero(differs))
    return np.array([count])


def _find_changed_tests(tests: _PairedTests, side: int, limit: int) -> queries.ChangedTests:
    differences, run = -tests.values if side else tests.values, tests.common.runs[0]
    threshold, count = np.nextafter(0, 1), int(np.count_nonzero(differences > 0))
    if count > limit:
        threshold = np.sort(differences)[-limit] if limit else np.inf
    indexes = np.flatnonzero(differences >= threshold)
    if len(indexes) > limit:  # Among the ties at the threshold, only the lowest IDs can count.
        prefixes = run.ids[tests.rows[0][indexes], 0].byteswap()
        prefixes[differences[indexes] > threshold] = 0
        indexes = indexes[prefixes <= np.sort(prefixes)[limit - 1]]
    columns = (array[indexes].tolist() for array in (tests.rows[0], differences, *tests.own_means))
    rows = [
        (-difference, run.ids[row].tobytes(), run.get_test_id(row), *scores)
        for row, difference, *scores in zip(*columns, strict=True)
    ]
    return queries.ChangedTests(count, sorted(rows)[:limit])


@compile_kernel
def _measure_cells(rows: Any, means: Any, worker_counts: Any, extents: Any, unit: float) -> Any:
    """Return the (worker, test) pairs, the lowest and the highest cell, and `max_distance`."""
    count, lowest, highest, distance = 0, math.inf, -math.inf, 0.0
    for row in rows:
        count += worker_counts[row]
        lowest = min(lowest, means[row] + extents[score_matrix.LOWEST_DISTANCE, row] * unit)
        highest = max(highest, means[row] + extents[score_matrix.HIGHEST_DISTANCE, row] * unit)
        distance = max(distance, extents[score_matrix.MAX_DISTANCE, row] * unit)
    return count, lowest, highest, distance


@compile_inline_helper
def _prefetch_cells(cells: Any, rows: Any, index: Any) -> None:
    """Prefetch the cells of the rows after `rows[index]`, which are in no order."""
    if index + 12 < len(rows):
        prefetch(cells[0], rows[index + 12])
        start = np.int64(cells[0][rows[index + 5]])
        for offset in start, start + 12:
            prefetch(cells[1], offset)
            prefetch(cells[2], offset)
            prefetch(cells[3], offset)


@compile_kernel
def _sum_cells(cells: Any, rows: Any, columns: Any, scales: Any, totals: Any) -> Any:
    """Fill `totals` with the columns of `GroupMoments.sums`, and return its other fields.

    A higher cell of the second run lowers the difference, so its `sign` is -1.
    """
    (starts, groups, shares, distances), (values, weights, own_means) = cells, columns
    mean, own_mean, inverse_unit, scale, distance_unit, sign = scales
    cell_squares, noise_squares, max_cell_weight = 0, 0, 0.0
    distance_factor = distance_unit * inverse_unit
    for index, row in enumerate(rows):
        _prefetch_cells(cells, rows, index)
        weight, residual = weights[index], (values[index] - mean) * inverse_unit
        own_residual, factor = (own_means[index] - own_mean) * inverse_unit, weight * scale
        squares, noise, max_share = 0.0, 0.0, np.float32(0)
        for cell in range(np.uint64(starts[row]), np.uint64(starts[row + 1])):
            start, share = np.uint64(4 * groups[cell]), np.float64(shares[cell])
            distance, max_share = distances[cell] * distance_factor, max(max_share, shares[cell])
            totals[start] += int(factor * share)
            totals[start + np.uint64(1)] += int(factor * share * (residual + sign * distance))
            totals[start + np.uint64(2)] += int(factor * share * (own_residual + distance))
            totals[start + np.uint64(queries.CELL_COUNT)] += 1
            squares, noise = squares + share * share, noise + share * share * (distance * distance)
        cell_squares += int(factor * weight * squares)
        noise_squares += int(factor * weight * (noise + squares * residual * residual))
        max_cell_weight = max(max_cell_weight, weight * max_share)
    return cell_squares, noise_squares, max_cell_weight


@compile_inline_helper
def _add_to_sum(table: Any, key: Any, value: Any) -> Any:
    """Add `value` to the sum of the non-negative `key`, and return whether that is new."""
    mask = np.uint64(len(table) - 1)
    slot = multiply_fold(np.uint64(key), _HASH_MULTIPLIER) & mask
    while table[slot, 0] != key + 1 and table[slot, 0]:
        slot = (slot + np.uint64(1)) & mask
    is_new, table[slot, 0] = table[slot, 0] == 0, key + 1
    table[slot, 1] += value
    return is_new


@compile_kernel
def _count_sole_groups(cells: Any, rows: Any, table: Any) -> None:
    """Count the tests with one cell in each run, by the pair of their groups."""
    ((starts_a, groups_a), (starts_b, groups_b)), (rows_a, rows_b) = cells, rows
    for index in range(len(rows_a)):
        start_a, start_b = starts_a[rows_a[index]], starts_b[rows_b[index]]
        if starts_a[rows_a[index] + 1] - start_a == 1 == starts_b[rows_b[index] + 1] - start_b:
            _add_to_sum(table, np.int64(groups_a[start_a]) << 32 | np.int64(groups_b[start_b]), 1)


@compile_kernel
def _sum_by_label(cells: Any, columns: Any, limits: Any, table: Any) -> bool:
    """Add the weight of each pair of a group and a label. Return False if there are too many."""
    (starts, groups, shares), (rows, labels, weights) = cells, columns
    label_count, free_count = limits
    for index, label in enumerate(labels):
        start, end = starts[rows[index]], starts[rows[index] + (label >= 0)]
        for cell in range(np.uint64(start), np.uint64(end)):
            key = np.int64(groups[cell]) * label_count + label
            free_count -= _add_to_sum(table, key, int(weights[index] * shares[cell]))
            if free_count < 0:
                return False
    return True

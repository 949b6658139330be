"""One partition's scores of a run, as sparse matrices of tests and groups."""

from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.answers.attempts import RateTable, get_attempts, tabulate_rates
from forkline.pooling.answers.grouped_scores import GroupedScores, get_table
from forkline.pooling.answers.retry_answers import get_carried_totals
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.score_index import COMMON_COUNT, COMMON_START, KEY_COUNT
from forkline.pooling.index.tag_table import TagColumn, mark_keys, pack_values
from forkline.pooling.numerics.arrays import Array, allocate_empty, allocate_zeros, hash_array
from forkline.pooling.numerics.key_groups import sort_rows
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.paired_queries import (
    MatricesQuery,
    MatrixName,
    MatrixSource,
    Multipliers,
)
from forkline.pooling.queries.score_queries import MAX_SLICED_TAG_COUNT, Sample
from forkline.records.kernels.message_pack import read_string

# Rows of `ScoreMatrix.extents`: of the branches' distances, and of the magnitudes of all distances.
LOWEST_DISTANCE, HIGHEST_DISTANCE, MAX_DISTANCE = range(3)
# Of a cell while it is summed. It has a sibling share for each of `MatrixSource.multipliers`.
_COLUMN, _SHARE, _DISTANCE_SUM, _SIBLING_SHARES = range(4)
_PREFETCH_DISTANCE = 32
_MIN_RECORD_WEIGHT = 1e-12  # A cell's sum of weights is positive once a record lists its key.


class MatrixRows(Struct, frozen=True):
    """The tests that a record set names, in no particular order."""

    ids: Array  # rows of a `KeyTable`
    names: Array  # in UTF-8
    name_spans: Array  # empty if the ID is written as its digest
    tags: dict[str, TagColumn]  # those that can slice the tests, and those that options name

    @property
    def nbytes(self) -> int:
        tag_bytes = sum(column.nbytes for column in self.tags.values())
        return self.ids.nbytes + self.names.nbytes + self.name_spans.nbytes + tag_bytes

    def get_tag(self, name: str) -> TagColumn:
        """Return a tag, which may have no value."""
        spans, codes = np.zeros((0, 2), np.int64), np.zeros(len(self.ids), np.int32)
        return self.tags.get(name) or TagColumn(spans.ravel(), np.zeros(1, np.uint8), spans, codes)

    def get_test_id(self, row: int) -> str:
        start, end = self.name_spans[row]
        return str(self.names[start:end].tobytes().decode() or self.ids[row].tobytes().hex())


class FactorCells(Struct, frozen=True):
    """The cells of one factor. Those of test t are from `starts[t]` to `starts[t + 1]`."""

    starts: Array
    groups: Array
    shares: Array  # of the test's weight; float32
    distances: Array  # from the test's mean, in the unit of the matrix; float32


class ScoreMatrix(Struct, frozen=True):
    """One metric of one hypothesis, with or without imputed scores. Tests are `MatrixRows`."""

    unit: float
    means: Array
    worker_counts: Array  # 0 if the test has no value
    is_unscored: Array  # all of its scores are imputed
    extents: Array
    factors: list[FactorCells]
    sibling_shares: list[Array]  # of the branches' cells, with each of the source's `multipliers`
    key_sums: Array  # these two are the input of the bounds for retries, or empty
    carried_totals: Array
    attempt_counts: list[int]
    rates: RateTable | None  # pass@k and pass^k for those, if there are any

    @property
    def nbytes(self) -> int:
        arrays = [x for c in self.factors for x in (c.starts, c.groups, c.shares, c.distances)]
        arrays += self.means, self.worker_counts, self.extents, *self.sibling_shares
        arrays += self.rates or ()
        return sum(array.nbytes for array in (*arrays, self.key_sums, self.carried_totals))


class RunMatrices(Struct, frozen=True):
    """All matrices that a summary names."""

    rows: MatrixRows
    matrices: dict[bytes, ScoreMatrix]  # by token

    @property
    def nbytes(self) -> int:
        return self.rows.nbytes + sum(matrix.nbytes for matrix in self.matrices.values())

    def get_rows(self, _: MatrixName) -> MatrixRows:
        return self.rows

    def get_matrix(self, name: MatrixName) -> ScoreMatrix:
        return self.matrices[name.token]


class _CellMultipliers(NamedTuple):
    """The keys that the records of group g list are from `starts[g]` to `starts[g + 1]`."""

    starts: Array
    keys: Array
    means: Array

    @property
    def nbytes(self) -> int:
        return 12 * int(self.starts[-1])


class MatrixBuilder:
    """Derives matrices from an index, and caches them in its snapshot."""

    def __init__(self, scores: SelectedScores) -> None:
        self._scores = scores

    @cache_attribute
    def _keys(self) -> Array:
        """The key of each row. The index may also hold records outside the set."""

        def list_keys() -> Array:
            scores, is_named = self._scores, np.zeros(self._scores.key_count, np.bool_)
            segments = scores.test_segments[scores.row_positions >= 0]
            mark_keys(scores.log.segments, scores.log.keys, segments[segments >= 0], is_named)
            return np.flatnonzero(is_named)

        return self._scores.cache.get_or_build("named keys", list_keys)

    def get_rows(self, name: MatrixName) -> MatrixRows:
        assert name.source
        tags = sorted([*name.source.sample.where, *name.source.sample.declared_tags])
        return self._scores.cache.get_or_build(("rows", *tags), lambda: self._build_rows(tags))

    def get_matrix(self, name: MatrixName) -> ScoreMatrix:
        source = name.source
        assert source
        return self._scores.cache.get_or_build(name.token, lambda: self._build_matrix(source))

    def collect_matrices(self, query: MatricesQuery) -> RunMatrices | None:
        """Return the answer to `query`."""
        result = RunMatrices(self.get_rows(query.matrices[0]), {})
        for name in query.matrices:
            result.matrices[name.token] = self.get_matrix(name)
            if result.nbytes > query.max_bytes:
                return None
        return result

    def count_held_rows(self, name: MatrixName, rows: Array) -> Array:
        """Return how many of `rows` each record has a score for."""
        assert name.source
        sample, is_counted = name.source.sample, np.zeros(self._scores.key_count, np.int64)
        is_counted[self._keys[rows]] = 1
        return get_table(self._scores, sample.metric, sample.grouping).sum_by_record(is_counted)

    def _build_rows(self, option_tags: list[str]) -> MatrixRows:
        log, table, tags = self._scores.log, self._scores.tags, {}
        for name in sorted(table.names)[:MAX_SLICED_TAG_COUNT] + option_tags:
            tags[name] = table.get_column(name).select_keys(self._keys)
        indexes, spans = log.test_ids.take(self._keys), np.zeros((len(self._keys), 2), np.int64)
        _locate_names(log.names, log.name_starts.take(indexes), spans)
        names = pack_values(log.names, spans)
        return MatrixRows(log.id_words.take(indexes, axis=0), names, spans, tags)

    def _build_matrix(self, source: MatrixSource) -> ScoreMatrix:
        scores, keys, metric = self._scores, self._keys, source.sample.metric
        table = get_table(scores, metric, source.sample.grouping)
        extents = np.zeros((3, len(keys)), np.float32)
        factors = [self._build_cells(source, n, extents) for n in range(len(source.factors))]
        is_unscored = (table.key_sums[access.SCORE_WEIGHT] == 0) & table.is_imputed
        rates = None
        if source.attempt_counts:
            attempts = get_attempts(scores, metric, source.sample.grouping)
            rates = tabulate_rates(attempts, keys, source.attempt_counts)
        return ScoreMatrix(
            source.unit,
            table.averages.means.take(keys),
            table.worker_counts.take(keys),
            is_unscored.take(keys),
            extents,
            [cells for cells, _ in factors],
            [*factors[0][1]] if factors else [],
            table.key_sums.take(keys if source.has_retry_bounds else keys[:0], axis=1),
            get_carried_totals(scores, metric, source.carried).take(
                keys if source.carried else keys[:0], axis=0
            ),
            source.attempt_counts,
            rates,
        )

    def _build_cells(
        self, source: MatrixSource, index: int, extents: Array
    ) -> tuple[FactorCells, Array]:
        """Return the cells of the factor at `index` and their sibling shares. Widen `extents`."""
        scores, sample, factor = self._scores, source.sample, source.factors[index]
        grouping, is_branches = factor.grouping, index == 0
        branches = get_table(scores, sample.metric, sample.grouping)
        table = get_table(scores, sample.metric, sample.regroup(grouping).grouping)
        max_copy_counts = np.ones(grouping.group_count, np.int8)
        if is_branches and source.max_copy_counts is not None:
            max_copy_counts[:] = source.max_copy_counts
        order = sort_rows(np.arange(grouping.group_count), factor.columns)
        slot_weights = np.array(() if factor.slot_weights is None else factor.slot_weights, float)
        groups = (
            order,
            table.groups.sole_rows[order],
            np.array(factor.columns),
            slot_weights,
            max_copy_counts,
        )
        multipliers = source.multipliers if is_branches else []
        limits = table.max_cell_counts.clip(max=factor.columns.max() + 1)
        starts = limits.cumsum(dtype=np.int64) - limits
        summed = (
            starts,
            starts.copy(),
            allocate_empty((int(limits.sum()), _SIBLING_SHARES + len(multipliers)), float),
        )
        siblings = (
            *self._stack_multipliers(table, sample, multipliers),
            np.ones((scores.key_count, len(multipliers))),
        )
        tests = branches.averages.means, branches.averages.group_counts
        with table.open_cells() as cells:
            _transpose_cells(cells, groups, siblings, tests, summed)
        size = int((summed[1] - starts).sum())
        result = FactorCells(
            np.empty(len(self._keys) + 1, np.uint32),
            np.empty(size, np.uint32),
            np.empty(size, np.float32),
            np.empty(size, np.float32),
        )
        sibling_shares = np.empty((len(multipliers), size), np.float32)
        output = result.starts, result.groups, result.shares, result.distances, sibling_shares
        column_branches = np.array(() if factor.branches is None else factor.branches, np.int64)
        _pack_cells(
            summed, self._keys, 1 / source.unit, is_branches, column_branches, output, extents
        )
        return result, sibling_shares

    def _stack_multipliers(
        self, table: GroupedScores, sample: Sample, all_values: list[Multipliers | None]
    ) -> _CellMultipliers:
        """Return the cells with a row of `means` for each of `all_values`."""
        items = [self._get_multipliers(table, sample, x) if x else None for x in all_values]
        no_cells = np.zeros(sample.grouping.group_count + 1, np.int64), np.empty(0, np.uint32)
        starts, keys, *_ = next(filter(None, items), no_cells)  # All items have the same.
        means = np.empty((len(items), starts[-1]))
        for row, item in zip(means, items, strict=True):
            row[:] = item.means[: len(row)] if item else 1
        return _CellMultipliers(starts, keys, means)

    def _get_multipliers(
        self, table: GroupedScores, sample: Sample, values: Multipliers
    ) -> _CellMultipliers:
        """Average the records' `values` by cell. Metrics with equal nulls share the result."""
        grouping = sample.grouping

        def average_values() -> _CellMultipliers:
            scores, order = (
                self._scores,
                sort_rows(np.arange(len(values.record_rows)), grouping.groups),
            )
            bounds = np.append(0, np.bincount(grouping.groups).cumsum())
            rows = scores.rows[grouping.positions[order]]
            size = min(
                grouping.group_count * scores.key_count,
                int(scores.log.segments[table.entries.state.segments[rows], KEY_COUNT].sum()),
            )
            cells = _CellMultipliers(
                np.empty_like(bounds),
                allocate_empty((size + 1,), np.uint32),
                allocate_empty((size,), float),
            )
            common_count = table.entries.log.max_key_count
            scratch = (
                allocate_zeros((scores.key_count, 2), float),
                np.empty((2, common_count)),
                np.empty((2, common_count), np.uint32),
            )
            labels = np.empty(0, np.uint16)
            if values.values:
                tag = scores.tags.get_column(values.tag)
                columns = np.full(len(tag.hashes) + 2, len(values.values), np.uint16)
                columns[[*map(tag.find_code, values.values)]] = range(len(values.values))
                labels = columns.take(tag.codes)
            records = bounds, rows, values.record_rows[order].astype(np.int64)
            multipliers = np.array(values.table), labels
            _average_records(table.entries.get_reader(), records, multipliers, scratch, cells)
            return cells

        if grouping.selection.imputed_score is not None:  # Its value changes no weight.
            sample = sample.reselect(imputed_score=0.0)
        key = (
            "multipliers",
            grouping.digest,
            grouping.selection.executions.digest,
            *map(hash_array, (values.record_rows, values.table)),
            (values.tag, *values.values, sample.metric, sample.grouping.cache_key)
            if values.values
            else (),
        )
        return self._scores.sample_cache.get_or_build(key, average_values)


@compile_kernel
def _locate_names(names: Any, starts: Any, spans: Any) -> None:
    for row in range(len(starts)):
        if starts[row]:
            spans[row, 0], spans[row, 1] = read_string(names, int(starts[row]), len(names))


@compile_inline_helper
def _store_common_sums(scratch: Any, count: Any) -> None:
    sums, common_sums, common_keys = scratch
    for i in range(count):
        sums[common_keys[0, i], 0], sums[common_keys[0, i], 1] = (
            common_sums[0, i],
            common_sums[1, i],
        )


@compile_kernel
def _average_records(reader: Any, records: Any, multipliers: Any, scratch: Any, cells: Any) -> None:
    """Fill `cells`. While records have the same common keys, the sums of those are contiguous.

    The multipliers of a slice can differ a thousandfold. So with `labels`, each record counts by
    its weight in the cell, which is 0 for a null or a later retry.
    """
    (bounds, rows, table_rows), (table, labels) = records, multipliers
    (sums, common_sums, common_keys), weights = scratch, reader.columns[access.WEIGHT]
    cells.starts[0] = count = 0
    for group in range(len(bounds) - 1):
        common_start, common_count = -1, 0
        for index in range(bounds[group], bounds[group + 1]):
            access.prefetch_records(reader, rows, index, len(labels) > 0)
            later_row = table_rows[min(index + 4, len(rows) - 1)]
            for column in range(0, table.shape[1] + 7, 8):
                prefetch(table, later_row * table.shape[1] + column)
            row, values = rows[index], table[table_rows[index]]
            size = (
                access.load_scores(reader, row, 0)
                if len(labels)
                else access.load_keys(reader, row, 0)
            )
            segment = reader.log.segments[reader.segments[row]]
            if size and segment[COMMON_START] != common_start:
                _store_common_sums(scratch, common_count)
                common_start, common_count = segment[COMMON_START], segment[COMMON_COUNT]
                for i, key in enumerate(reader.keys[:common_count]):
                    cells.keys[np.uint64(count)], count = key, count + (sums[key, 1] == 0)
                    common_sums[0, i], common_sums[1, i] = sums[key, 0], sums[key, 1]
                    common_keys[0, i], common_keys[1, i] = key, labels[key] if len(labels) else 0
            value, products = values[0], reader.columns[access.VALUE]
            for i in range(min(size, common_count) * (len(labels) > 0)):
                products[i] = values[common_keys[1, i]]
            for i in range(min(size, common_count)):
                weight = max(weights[i], _MIN_RECORD_WEIGHT) if len(labels) else 1.0
                common_sums[0, i] += weight * (products[i] if len(labels) else value)
                common_sums[1, i] += weight
            for entry in range(np.uint64(common_count), np.uint64(size)):
                key = reader.keys[entry]
                weight = max(weights[entry], _MIN_RECORD_WEIGHT) if len(labels) else 1.0
                cells.keys[np.uint64(count)], count = key, count + (sums[key, 1] == 0)
                sums[key, 0] += weight * (values[labels[key]] if len(labels) else value)
                sums[key, 1] += weight
        _store_common_sums(scratch, common_count)
        for cell in range(cells.starts[group], count):
            key = cells.keys[cell]
            cells.means[cell], sums[key, 0], sums[key, 1] = sums[key, 0] / sums[key, 1], 0, 0
        cells.starts[group + 1] = count


@compile_kernel
def _transpose_cells(cells: Any, groups: Any, siblings: Any, tests: Any, summed: Any) -> None:
    """Append each cell to the list of its test, or add it to the last one of the same column."""
    order, sole_rows, columns, slot_weights, max_copy_counts = groups
    multiplier_starts, multiplier_keys, mean_multipliers, multipliers = siblings
    (means, branch_counts), (starts, ends, sums) = tests, summed
    keys, loaded, last_column = cells.entries.keys, cells.entries.columns, -1
    for position, group in enumerate(order):
        if sole_rows[position] >= 0:
            access.prefetch_records(cells.entries, sole_rows, position, True)
        for index in range(len(mean_multipliers)):
            for cell in range(
                np.uint64(multiplier_starts[group]), np.uint64(multiplier_starts[group + 1])
            ):
                multipliers[multiplier_keys[cell], index] = mean_multipliers[index, cell]
        count, column = access.load_group(cells, group), columns[group]
        for i in range(count):
            if column != last_column:
                later = (
                    sums.shape[1] * ends[keys[np.uint64(min(i + _PREFETCH_DISTANCE, count - 1))]]
                )
                prefetch(sums, later)
                prefetch(sums, later + sums.shape[1] - 1)
            key, value, weight = keys[i], loaded[access.VALUE, i], loaded[access.WEIGHT, i]
            if not (weight > 0 and branch_counts[key]):
                continue
            share = weight * slot_weights[group] if len(slot_weights) else 1 / branch_counts[key]
            distance = 0.0 if access.is_at_mean(value, means[key]) else value - means[key]
            is_copy = not distance and branch_counts[key] <= max_copy_counts[group] > 1
            own_share, end = 1.0 if is_copy else share, ends[key]
            row = sums[np.uint64(max(end, 1) - 1)]
            if column == last_column and end > starts[key] and row[_COLUMN] == column:
                row[_SHARE] += own_share
                row[_DISTANCE_SUM] += own_share * distance
                for index in range(len(mean_multipliers)):
                    row[_SIBLING_SHARES + index] += share * multipliers[key, index]
            else:
                row, ends[key] = sums[np.uint64(end)], end + 1
                row[_COLUMN], row[_SHARE], row[_DISTANCE_SUM] = (
                    column,
                    own_share,
                    own_share * distance,
                )
                for index in range(len(mean_multipliers)):
                    row[_SIBLING_SHARES + index] = share * multipliers[key, index]
        last_column = column


@compile_kernel
def _pack_cells(
    summed: Any,
    keys: Any,
    inverse_unit: float,
    is_branches: bool,
    branches: Any,
    output: Any,
    extents: Any,
) -> None:
    """Copy the lists of `keys`. Those of a further factor get shares that sum to 1.

    With the `branches` of the columns, each branch of a test gets the same total share.
    """
    (starts, ends, sums), (row_starts, groups, shares, distances, sibling_shares) = summed, output
    row_starts[0] = count = np.uint64(0)
    for row, key in enumerate(keys):
        first, branch_share = starts[key], 0.0
        for cell in range(starts[key], ends[key] if len(branches) else starts[key]):
            branch, branch_share = (
                branches[int(sums[cell, _COLUMN])],
                branch_share + sums[cell, _SHARE],
            )
            if cell + 1 == ends[key] or branches[int(sums[cell + 1, _COLUMN])] != branch:
                for index in range(first, cell + 1):
                    sums[index, _SHARE] /= branch_share
                    sums[index, _DISTANCE_SUM] /= branch_share
                first, branch_share = cell + 1, 0.0
        total, offset, lowest, highest = 1.0 if is_branches else 0.0, 0.0, 0.0, 0.0
        for cell in range(starts[key], starts[key] if is_branches else ends[key]):
            total, offset = total + sums[cell, _SHARE], offset + sums[cell, _DISTANCE_SUM]
        for cell in range(np.uint64(starts[key]), np.uint64(ends[key])):
            share = sums[cell, _SHARE]
            distance = (sums[cell, _DISTANCE_SUM] / share - offset / total) * inverse_unit
            groups[count], shares[count] = sums[cell, _COLUMN], share / total
            distances[count] = distance
            for index in range(len(sibling_shares)):
                sibling_shares[index, count] = sums[cell, _SIBLING_SHARES + index]
            lowest, highest, count = (
                min(lowest, distance),
                max(highest, distance),
                count + np.uint64(1),
            )
        if is_branches:
            extents[LOWEST_DISTANCE, row], extents[HIGHEST_DISTANCE, row] = lowest, highest
        extents[MAX_DISTANCE, row] = max(extents[MAX_DISTANCE, row], highest, -lowest)
        row_starts[row + 1] = count

"""One partition's scores for a fixed record set, averaged by group and test."""

import threading
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.pooling.index import score_kernels as kernels
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.cell_access import GROUP_COUNT, WORKER_COUNT
from forkline.pooling.index.score_index import (
    CONTEXT,
    KEY_COUNT,
    MIN_REPEAT_COUNT,
    REPEATS_START,
    ROW,
    SUBJECT,
    TAGS,
    TOTAL_COUNT,
    VALUES_START,
    ScoreLog,
)
from forkline.pooling.index.tag_table import TagTable
from forkline.pooling.scores.score_queries import (
    NO_HOLDER_COUNT,
    ContextQuery,
    DifferingScoresQuery,
    Grouping,
    HolderSetsQuery,
    KeyedSums,
    NeighborHashesQuery,
    NewScoresQuery,
    ReexecutionRule,
    ReferenceScoresQuery,
    RetryRule,
)
from forkline.records.record_layout import TEST_CASE_MASK
from forkline.records.record_limits import MAX_REPEATS

# A fit alternates between the table of the branches and that of one other grouping.
_MAX_CACHED_TABLE_COUNT = 2
_CHUNK_ENTRY_COUNT = 2**15  # bounds the memory of temporary arrays


@dataclass(frozen=True, eq=False)
class Cells:
    """The mean score of each group on each test that it holds, in no order within a group.

    The cells of a group that has one segment stay in the log. Those of any other group g are from
    `bounds[g]` to `bounds[g + 1]` in `keys` and `values`.
    """

    keys: Array
    values: Array
    bounds: Array
    group_segments: Array  # -1 for the other groups
    log_arrays: tuple[Any, ...]
    max_segment_size: int

    def get_arguments(self) -> tuple[Any, ...]:
        """Return the cells as the kernels take them, with new buffers for one segment."""
        buffers = np.empty(self.max_segment_size, np.uint32), np.empty(self.max_segment_size)
        return self.keys, self.values, self.bounds, self.group_segments, self.log_arrays, *buffers

    def count_by_group(self) -> Array:
        """Return the number of cells of each group."""
        counts, groups = np.diff(self.bounds), np.flatnonzero(self.group_segments >= 0)
        counts[groups] = self.log_arrays[0][:, KEY_COUNT][self.group_segments[groups]]
        return counts

    def select_groups(self, start: int, end: int) -> "Cells":
        """Return the cells of the groups from `start` to `end`, which are numbered from 0."""
        bounds, segments = self.bounds[start : end + 1], self.group_segments[start:end]
        return replace(self, bounds=bounds, group_segments=segments)

    def allocate_subset(self, max_count: int) -> "Cells":
        """Return empty cells of the same groups, with room for `max_count` and one more."""
        keys, values = _allocate_cells(max_count)
        segments = np.full_like(self.group_segments, -1)
        bounds = np.zeros_like(self.bounds)
        return replace(self, keys=keys, values=values, bounds=bounds, group_segments=segments)


def _allocate_cells(max_count: int) -> tuple[Array, Array]:
    """Only the pages that a kernel writes become resident."""
    return allocate_empty((max_count + 1,), np.uint32), allocate_empty((max_count + 1,), float)


@dataclass(frozen=True, eq=False)
class Attempts:
    """The output of `count_attempts`."""

    counts: Array  # the scores and the fewest passes of each key
    choices: Array  # among re-executions, sorted by key


@dataclass(frozen=True, eq=False)
class CellTable:
    """One metric under one grouping. The arrays other than `cells` have a row for each key."""

    cells: Cells
    means: Array
    holders: Array
    order: tuple[Array, Array, Array]

    @cached_property
    def is_held(self) -> Array:
        """Whether any record has a score for each key."""
        is_held: Array = self.holders[:, GROUP_COUNT] > 0
        return is_held

    @cached_property
    def attempts(self) -> Attempts:
        """The scores and passes of each key, in one record of each worker."""
        (segments, _, workers), log = self.order, self.cells.log_arrays
        is_plain = np.maximum(log[0][segments, VALUES_START], log[0][segments, REPEATS_START]) < 0
        is_plain &= np.bincount(workers)[workers] == 1
        counts = allocate_zeros(self.means.shape, np.int64)
        dense = np.zeros(self.cells.max_segment_size, np.int64)
        kernels.count_passes(log, np.sort(segments[is_plain]), dense, counts)
        attempts = np.column_stack([counts >> 32, counts & (2**32 - 1)])
        others = tuple(column[~is_plain] for column in self.order)
        choices = allocate_empty((int(log[0][others[0], KEY_COUNT].sum()), 4), np.int32)
        scratch = np.empty(len(dense)), allocate_zeros((len(self.means), 4), np.int32)
        choices = choices[: kernels.count_attempts(log, others, scratch, attempts, choices)]
        return Attempts(attempts, choices[np.argsort(choices[:, 0], kind="stable")])

    @cached_property
    def sole_groups(self) -> Array:
        """The group of each key that only one group holds, else -1."""
        groups = np.empty(len(self.means), np.int32)
        kernels.label_keys(self.cells.get_arguments(), groups)
        return np.where(self.holders[:, GROUP_COUNT] == 1, groups, -1)


class SelectedScores:
    """The part of `log` that belongs to a set of records. Thread-safe.

    `row_positions` gives each row's position in record ID order, or -1 if it is not in the set.
    """

    def __init__(self, log: ScoreLog, row_positions: Array, record_count: int) -> None:
        self.log = log
        self.key_count = len(log.key_words)
        self._row_positions = row_positions
        self._record_count = record_count
        self._log_arrays = log.segments, log.keys, log.passes, log.values, log.repeats
        self._tables: dict[tuple[str, bytes, int], CellTable] = {}
        self._lock = threading.Lock()

    @cached_property
    def positions(self) -> Array:
        """The record position of each segment."""
        positions: Array = self._row_positions[self.log.segments[:, ROW]]
        return positions

    @property
    def has_tags(self) -> bool:
        """Whether any record in the log gives tags."""
        return bool((self.log.segments[:, SUBJECT] == TAGS).any() or len(self.log.other_tags))

    @cached_property
    def tags(self) -> TagTable:
        """The tags that the records give."""
        has_first_tags = np.zeros(self.key_count, np.bool_)
        is_tags = self.log.segments[:, SUBJECT] == TAGS
        segments = np.flatnonzero(is_tags & (self.positions >= 0))
        kernels.mark_keys(self._log_arrays, segments, has_first_tags)
        return TagTable(self.log, has_first_tags, self._row_positions)

    def find_test_segments(self) -> Array:
        """Return each record's longest segment of a metric, which lists its null tests too."""
        segments = np.flatnonzero((self.log.segments[:, SUBJECT] >= 0) & (self.positions >= 0))
        segments = segments[np.argsort(-self.log.segments[segments, TOTAL_COUNT], kind="stable")]
        return segments[np.unique(self.positions[segments], return_index=True)[1]]

    def match_tags(self, where: dict[str, str]) -> Array:
        """Return whether each key has all tag values of `where`."""
        is_matching = np.ones(self.key_count, np.bool_)
        for name, value in where.items():
            is_matching &= self.tags.get_column(name).find_keys(value)
        return is_matching

    def get_table(self, metric: str, grouping: Grouping) -> CellTable:
        """Return the cells of `metric`, from a cache if they were used lately."""
        with self._lock:
            key = metric, *grouping.cache_key
            if (table := self._tables.pop(key, None)) is None:
                if len(self._tables) == _MAX_CACHED_TABLE_COUNT:
                    del self._tables[next(iter(self._tables))]
                table = self.build_table(metric, grouping, grouping.repeat_limit)
            self._tables[key] = table
            return table

    def count_holder_sets(self, query: HolderSetsQuery) -> KeyedSums:
        """Return this partition's answer to `query`."""
        _, labels = self._label_holders(query)
        labels, counts = np.unique(labels[labels > 0], return_counts=True)
        return query.merge_answers([KeyedSums(labels, counts[:, None])])

    def rank_context(self, query: ContextQuery) -> Array:
        """Return this partition's answer to `query`."""
        segments, labels = self._label_holders(query.sets)
        keys = np.flatnonzero(labels)
        labels[keys] *= np.isin(labels[keys], query.labels)
        answer = np.zeros((self._record_count, 2 * query.set_count), np.int64)
        positions, test_counts = self.positions[segments], np.array(query.test_counts, np.int64)
        kernels.rank_context(self._log_arrays, segments, positions, labels, test_counts, answer)
        return answer

    def _label_holders(self, query: HolderSetsQuery) -> tuple[Array, Array]:
        """Return the segments of the kind of `query`, and the label of each key."""
        is_kind = np.maximum(0, CONTEXT - self.log.segments[:, SUBJECT]) & query.kind > 0
        if query.kind == TEST_CASE_MASK:
            is_kind = np.bincount(self.find_test_segments(), minlength=len(is_kind)) > 0
        branches = query.branches
        segments, groups, _ = self._sort_segments(is_kind, branches)
        states = allocate_zeros((self.key_count, 3), np.int64)
        labels = allocate_zeros((self.key_count,), np.int64)
        order = segments, groups, query.ranks[self.positions[segments]]
        limits = len(branches.positions), query.min_holder_count, branches.group_count == 1
        kernels.label_holders(self._log_arrays, order, limits, states, labels)
        return segments, labels

    def sum_by_record(self, table: CellTable, values: Array) -> Array:
        """Return the sum of the integer `values` of each record's keys in `table`."""
        segments, sums = np.sort(table.order[0]), np.zeros(self._record_count, np.int64)
        kernels.sum_key_values(self._log_arrays, segments, self.positions[segments], values, sums)
        return sums

    def count_min_holders(self, table: CellTable, has_retries: bool) -> Array:
        """Return this partition's answer to a `MinHoldersQuery` about `table`."""
        counts = np.full((2, self._record_count), NO_HOLDER_COUNT, np.int32)
        segments, scratch = np.sort(table.order[0]), np.empty(table.cells.max_segment_size)
        order = segments, self.positions[segments]
        columns = table.means, table.holders, has_retries
        kernels.count_min_holders(table.cells.log_arrays, order, columns, scratch, counts)
        return counts

    def count_new_scores(self, query: NewScoresQuery) -> Array:
        """Return this partition's answer to `query`."""
        is_metric = self._find_metric_segments(query.metric)
        segments, ranks, _ = self._sort_segments(is_metric, query.order)
        buffer = np.empty(self.log.segments[:, KEY_COUNT][segments].max(initial=0))
        scratch = buffer, allocate_zeros((self.key_count, 3), np.int64)
        order, counts = (
            (segments, self.positions[segments], ranks),
            np.zeros(self._record_count, np.int64),
        )
        log_arrays = self._get_score_arrays(self._get_min_repeat_count(is_metric))
        kernels.count_new_scores(log_arrays, order, query.order.has_retries, scratch, counts)
        return counts

    def iterate_entries(self, query: NeighborHashesQuery) -> Iterator[tuple[Array, Array, Array]]:
        """Yield the record position, key and label of each score and other ID, in chunks."""
        is_metric = self._find_metric_segments(query.metric)
        log_arrays = self._get_score_arrays(self._get_min_repeat_count(is_metric))
        is_used = (is_metric | (self.log.segments[:, SUBJECT] < CONTEXT)) & (self.positions >= 0)
        segments = np.flatnonzero(is_used & (query.colors[self.positions] != 0))
        all_sizes, scale = self.log.segments[:, KEY_COUNT], (float(query.lowest), float(query.unit))
        chunk_indexes = np.cumsum(all_sizes[segments]) // _CHUNK_ENTRY_COUNT
        for chunk in np.split(segments, np.flatnonzero(np.diff(chunk_indexes)) + 1):
            sizes = all_sizes[chunk]
            keys, labels = np.empty((2, sizes.sum()), np.int64)
            buffer = np.empty(sizes.max(initial=0))
            kernels.label_entries(log_arrays, chunk, scale, buffer, (keys, labels))
            yield np.repeat(self.positions[chunk].astype(np.int64), sizes), keys, labels

    def find_repeat_limit(self, metric: str, is_selected: Array) -> int:
        """Return the fewest repeats that any record has for a key that `is_selected`."""
        segments = np.flatnonzero(self._find_metric_segments(metric) & (self.positions >= 0))
        min_counts = self.log.summaries[segments, MIN_REPEAT_COUNT].astype(np.int64)
        return kernels.find_repeat_limit(self._log_arrays, segments, min_counts, is_selected)

    def _get_score_arrays(self, repeat_limit: int) -> tuple[Any, ...]:
        """Return the kernels' `log` argument for each test's first `repeat_limit` repeats."""
        return *self._log_arrays, repeat_limit

    def _find_metric_segments(self, metric: str) -> Array:
        is_metric: Array = self.log.segments[:, SUBJECT] == self.log.find_subject(metric)
        return is_metric

    def _get_min_repeat_count(self, is_metric: Array) -> int:
        counts = self.log.summaries[:, MIN_REPEAT_COUNT][is_metric & (self.positions >= 0)]
        return int(counts.min(initial=MAX_REPEATS))

    def _sort_segments(self, is_subject: Array, grouping: Grouping) -> tuple[Array, Array, Array]:
        """Return the selected segments in the order of `grouping`, and their groups and workers."""
        segments = np.flatnonzero(is_subject & (self.positions >= 0))
        ranks = np.full(self._record_count, -1)
        ranks[grouping.positions] = np.arange(len(grouping.positions))
        pairs = np.sort(ranks[self.positions[segments]] << 32 | segments)
        ranks, segments = np.divmod(pairs[np.searchsorted(pairs, 0) :], 1 << 32)
        return segments, grouping.groups[ranks], grouping.workers[ranks]

    def build_table(self, metric: str, grouping: Grouping, repeat_limit: int = 0) -> CellTable:
        """Return the cells of `metric` over each test's first `repeat_limit` repeats.

        The default is the number that every test has, which no rule for retries can bias.
        """
        is_metric = self._find_metric_segments(metric)
        order = self._sort_segments(is_metric, grouping)
        key_counts = self.log.segments[:, KEY_COUNT][order[0]]
        is_copied = np.bincount(order[1])[order[1]] > 1
        is_known = self.log.is_known.copy()  # which an addition could change during the kernel
        known_keys = np.flatnonzero(is_known)
        shared_cell_count = len(known_keys) * grouping.group_count  # any other key has one cell
        max_cell_count = min(key_counts[is_copied].sum(), self.key_count + shared_cell_count)
        cells = (
            *_allocate_cells(int(max_cell_count)),
            np.empty(grouping.group_count + 1, np.int64),
            np.empty(grouping.group_count, np.int64),
        )
        means = allocate_zeros((self.key_count,), float)
        holders = allocate_zeros((self.key_count, 2), np.int32)
        max_key_count = int(key_counts.max(initial=0))
        scratch = (
            allocate_empty((self.key_count, 2), float),
            np.empty(max_key_count),
            allocate_empty((self.key_count,), np.uint32),
            np.empty(self.key_count + 1, np.uint32),
            np.empty((2, max_key_count)),
            known_keys,
        )
        log_arrays = self._get_score_arrays(repeat_limit or self._get_min_repeat_count(is_metric))
        if isinstance(rule := grouping.attempt_rule, ReexecutionRule):
            log_arrays = self._replace_reexecutions(log_arrays, is_metric, rule)
        columns = means, holders, is_known
        kernels.build_cells(log_arrays, order, cells, columns, scratch)
        table = CellTable(Cells(*cells, log_arrays, max_key_count), means, holders, order)
        return self._discard_retries(metric, table, rule) if isinstance(rule, RetryRule) else table

    def count_differing_scores(self, query: DifferingScoresQuery) -> Array:
        """Return this partition's answer to `query`."""
        is_metric = self._find_metric_segments(query.metric)
        log_arrays = self._get_score_arrays(self._get_min_repeat_count(is_metric))
        segments, counts, _ = self._compare_reexecutions(log_arrays, is_metric, query.records)
        answer = np.zeros((3, self._record_count), np.int64)
        answer[:, self.positions[segments]] = counts
        return answer

    def compare_references(self, query: ReferenceScoresQuery) -> Array:
        """Return this partition's answer to `query`."""
        is_metric = self._find_metric_segments(query.metric)
        log_arrays = self._get_score_arrays(self._get_min_repeat_count(is_metric))
        segments, groups, _ = self._sort_segments(is_metric, query.records)
        positions, record_segments = self.positions[segments], np.full(self._record_count, -1)
        record_segments[positions] = segments
        size, count = self.log.segments[segments, KEY_COUNT].max(initial=0), len(query.references.T)
        counts = np.zeros((3, self._record_count, count), np.int32)
        kernels.compare_references(
            log_arrays,
            (segments, groups, positions),
            (record_segments[query.references], np.array(query.thresholds), float(query.sign)),
            (np.empty(size), allocate_zeros((self.key_count, 2), float)),
            counts,
        )
        return counts

    def _compare_reexecutions(
        self, log_arrays: tuple[Any, ...], is_metric: Array, records: Grouping
    ) -> tuple[Array, Array, Array]:
        segments, groups, _ = self._sort_segments(is_metric, records)
        sizes = self.log.segments[segments, KEY_COUNT]
        scratch = np.empty(sizes.max(initial=0)), allocate_empty((self.key_count, 5), float)
        counts, extremes = np.zeros((3, len(segments)), np.int64), np.empty((2, sizes.sum()))
        kernels.compare_reexecutions(log_arrays, (segments, groups), scratch, counts, extremes)
        return segments, counts, extremes

    def _replace_reexecutions(
        self, log_arrays: tuple[Any, ...], is_metric: Array, rule: ReexecutionRule
    ) -> tuple[Any, ...]:
        """Return a copy of `log_arrays` in which the records of `rule` have its scores."""
        segments, _, extremes = self._compare_reexecutions(log_arrays, is_metric, rule.records)
        rows, keys, passes, values, *rest = log_arrays
        rows, sizes = rows.copy(), rows[segments, KEY_COUNT]
        rows[segments, VALUES_START] = len(values) + np.cumsum(sizes) - sizes
        rows[segments, REPEATS_START] = -1
        return rows, keys, passes, np.r_[values, extremes[int(rule.is_highest)]], *rest

    def _discard_retries(self, metric: str, table: CellTable, rule: RetryRule) -> CellTable:
        """Give every cell the score that `rule` takes for its test's first attempt."""
        log_arrays, sign = table.cells.log_arrays, 1.0 if rule.is_highest else -1.0
        segments = np.flatnonzero(self._find_metric_segments(metric) & (self.positions >= 0))
        buffer = np.empty(self.log.segments[segments, KEY_COUNT].max(initial=0))
        extremes = np.full(self.key_count, -np.inf)
        kernels.find_extremes(log_arrays, segments, sign, buffer, extremes)
        firsts = self.build_table(metric, rule.records, log_arrays[-1])
        if (limit := rule.score_limit) is not None:
            shares = firsts.holders[:, WORKER_COUNT] / rule.min_worker_count
            extremes = sign * (limit + shares * (firsts.means - limit))
        has_firsts = firsts.holders[:, WORKER_COUNT] >= rule.min_worker_count
        means = np.where(table.is_held, np.where(has_firsts, firsts.means, sign * extremes), 0) + 0
        cells = table.cells.allocate_subset(count := int(table.cells.count_by_group().sum()))
        output = cells.keys, cells.values, cells.bounds
        kernels.select_cells(table.cells.get_arguments(), table.is_held, output)
        cells.values[:count] = means[cells.keys[:count]]
        return replace(table, cells=cells, means=means)

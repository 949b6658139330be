"""Answers `score_queries` for one partition."""

import threading
from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.pooling.index import score_kernels as kernels
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE, GROUP_COUNT, WORKER_COUNT
from forkline.pooling.index.cell_table import CellTable, SelectedScores
from forkline.pooling.index.filled_scores import FilledScores
from forkline.pooling.index.key_table import find_keys
from forkline.pooling.index.moment_answers import answer_sample_query
from forkline.pooling.index.sample_cells import SampleCells
from forkline.pooling.index.score_graph import hash_ids, hash_neighbors, list_edges
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.queries import MergedQuery
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.fill_queries import FilledQuery, MissingCountsQuery, RecordMomentsQuery
from forkline.pooling.scores.moment_queries import SampleQuery
from forkline.pooling.scores.score_queries import KeyedSums, Sample

_CHUNK_TEST_COUNT = 2**14  # bounds the memory of temporary arrays
# Of the samples that wait for their moments. The cells of further ones are selected again.
_MAX_CACHED_CELL_COUNT = 2**20
_NO_GROUPS = np.empty(0, np.int64)


class ScoreSnapshot:
    """Answers queries about `scores`. With `other`, also about its difference to that run.

    Both must be the same partition. No answer depends on an earlier query. Thread-safe.
    """

    def __init__(self, scores: SelectedScores, other: SelectedScores | None = None) -> None:
        self.selection, self._other = scores, other
        self._lock = threading.Lock()
        self._united_tags: dict[str, TagColumn] = {}
        # What the samples of the latest table have in common, and what a fit's second round reuses.
        self._cache: dict[tuple[object, ...], Any] = {}
        self._cached_table: CellTable | None = None
        self._filled_snapshots: dict[object, ScoreSnapshot] = {}  # only the latest

    def answer_query(self, query: MergedQuery) -> Any:
        """Return this partition's answer to `query`."""
        with self._lock:
            match query:
                case SampleQuery():
                    return answer_sample_query(self, query)
                case queries.AttemptsQuery():
                    return self._count_attempts(query.sample)
                case queries.AttemptSumsQuery():
                    return self._sum_attempts(query)
                case queries.DifferingScoresQuery():
                    return self.selection.count_differing_scores(query)
                case queries.ReferenceScoresQuery():
                    return self.selection.compare_references(query)
                case queries.NeighborHashesQuery():
                    return hash_neighbors(self.selection, query, self._hash_other_ids(query, []))
                case queries.ScoreEdgesQuery():
                    other_hashes = self._hash_other_ids(query.records, query.tag_names)
                    return list_edges(self.selection, query, other_hashes)
                case queries.RepeatLimitQuery():
                    is_selected = self._select_tests(query.sample)
                    return self.selection.find_repeat_limit(query.sample.metric, is_selected)
                case queries.MinHoldersQuery():
                    table, grouping = self._get_table(query.sample), query.sample.grouping
                    return self.selection.count_min_holders(table, grouping.has_retries)
                case queries.NewScoresQuery():
                    return self.selection.count_new_scores(query)
                case queries.TagConflictsQuery():
                    columns = (self.selection.tags.get_column(name) for name in query.names)
                    return sum(column.conflict_count for column in columns)
                case FilledQuery():
                    return self._get_filled_snapshot(query).answer_query(query.query)
                case MissingCountsQuery() if isinstance(self.selection, FilledScores):
                    return self.selection.count_missing_scores(query.where)
                case RecordMomentsQuery() if isinstance(self.selection, FilledScores):
                    return self.selection.sum_record_moments(query)
                case queries.SliceAgreementQuery():
                    return self._count_slice_agreement(query)
                case queries.SliceSumsQuery():
                    return self._sum_slices(query)
                case queries.ChangedTestsQuery():
                    return self._find_changed_tests(query.sample, query.limit)
                case queries.HolderSetsQuery():
                    return self.selection.count_holder_sets(query)
                case queries.ContextQuery():
                    return self.selection.rank_context(query)
        raise TypeError(f"query must be a query about scores, got {type(query).__name__}")

    @cached_property
    def _other_keys(self) -> Array:
        """The index of each key in the other run, or the other run's key count."""
        assert self._other
        log = self._other.log
        return find_keys(log.key_slots, log.key_words, self.selection.log.key_words)

    def _join_column(self, other_column: Array, missing: float) -> Array:
        """Return the other run's value for each key of this run."""
        return np.append(other_column, other_column.dtype.type(missing)).take(self._other_keys)

    def _hash_other_ids(self, query: queries.NeighborHashesQuery, tag_names: list[str]) -> Array:
        if query.other is None:
            return np.zeros(1, np.uint64)
        assert self._other
        return self._join_column(hash_ids(self._other, query.other, tag_names)[0], 0)

    def _get_table(self, sample: Sample) -> CellTable:
        table = self.selection.get_table(sample.metric, sample.grouping)
        if table is not self._cached_table:
            self._cached_table, self._cache = table, {}
        return table

    def _get_other_table(self, sample: Sample) -> CellTable:
        assert self._other
        assert sample.other_grouping
        return self._other.get_table(sample.metric, sample.other_grouping)

    def get_tag(self, sample: Sample, name: str) -> TagColumn:
        column = self.selection.tags.get_column(name)
        if sample.other_grouping is None:
            return column
        if name not in self._united_tags:
            assert self._other
            other_column = self._other.tags.get_column(name)
            self._united_tags[name] = column.unite(other_column, self._other_keys)
        return self._united_tags[name]

    def _get_base(self, sample: Sample) -> tuple[Array, Array]:
        """Return whether each key is in the unsliced `sample`, and its mean or difference."""
        table, other_grouping = self._get_table(sample), sample.other_grouping
        key = "base", other_grouping and other_grouping.cache_key, *sample.where.items()
        if key not in self._cache:
            is_selected, values = _filter_keys(self.selection, table.is_held, sample), table.means
            if other_grouping:
                assert self._other
                other_table = self._get_other_table(sample)
                is_other = _filter_keys(self._other, other_table.is_held, sample)
                is_selected = is_selected & self._join_column(is_other, False)
                other_means = self._join_column(other_table.means, 0)
                values = values - other_means
                values[np.abs(values) <= EQUALITY_TOLERANCE * np.abs(other_means)] = 0
            self._cache[key] = is_selected, values
        base: tuple[Array, Array] = self._cache[key]
        return base

    def _select_tests(self, sample: Sample) -> Array:
        table, (is_selected, _) = self._get_table(sample), self._get_base(sample)
        for name, value in sample.slice_tags.items():
            is_selected = is_selected & self.get_tag(sample, name).find_keys(value)
        if sample.sharing:
            branches = self.selection.get_table(sample.metric, sample.branches or sample.grouping)
            is_shared = branches.holders[:, WORKER_COUNT] > 1
            is_selected = is_selected & (is_shared == (sample.sharing == "shared"))
        if sample.attempt_count:
            is_selected = is_selected & (table.attempts.counts[:, 0] >= sample.attempt_count)
        return is_selected

    def _get_values(self, sample: Sample, subset: SampleCells) -> Array:
        if not sample.attempt_count:
            return self._get_base(sample)[1]
        attempts, values = self._get_table(sample).attempts, np.zeros(self.selection.key_count)
        tests = np.flatnonzero(subset.is_selected) if subset.tests is None else subset.tests
        count, needs_all = sample.attempt_count, sample.needs_all_attempts
        kernels.rate_attempts(tests, attempts.counts, count, needs_all, values)
        polynomials = np.empty((3, count + 1))
        kernels.rate_choices(attempts.choices, attempts.counts, needs_all, polynomials, values)
        return values

    def _build_subset(self, sample: Sample) -> SampleCells:
        table, is_selected = self._get_table(sample), self._select_tests(sample)
        test_count, cells = np.count_nonzero(is_selected), table.cells
        subset = SampleCells(table, None, is_selected, cells, self._get_base(sample)[1])
        if 2 * test_count < len(is_selected):
            tests = _list_selected(is_selected)
            subset = replace(subset, tests=tests, is_selected=np.ones(test_count, np.bool_))
        if sample.attempt_count:
            cells = replace(
                cells.allocate_subset(0), bounds=np.zeros(1, np.int64), group_segments=_NO_GROUPS
            )
        elif test_count < np.count_nonzero(table.is_held):
            holder_counts = subset.take_rows(table.holders)[:, GROUP_COUNT]
            cells = cells.allocate_subset(int((holder_counts * subset.is_selected).sum()))
            output = cells.keys, cells.values, cells.bounds
            kernels.select_cells(table.cells.get_arguments(), is_selected, output)
        return replace(subset, cells=cells, values=self._get_values(sample, subset))

    def get_cells(self, sample: Sample) -> SampleCells:
        """Return the tests and cells of `sample`, from a cache if they were used lately."""
        self._get_table(sample)
        if (subset := self._cache.get(key := _get_cache_key(sample))) is None:
            subset = self._build_subset(sample)
            cached = [item for item in self._cache.values() if isinstance(item, SampleCells)]
            if sum(len(s.cells.keys) + len(s.is_selected) for s in cached) < _MAX_CACHED_CELL_COUNT:
                self._cache[key] = subset
        return subset

    def list_sole_group_pairs(self, sample: Sample) -> Array:
        """Return g * other group count + h for each test that only groups g and h hold."""
        assert sample.other_grouping
        groups = self._get_table(sample).sole_groups
        if (key := ("pairs", sample.other_grouping.cache_key)) not in self._cache:
            other_groups = self._join_column(self._get_other_table(sample).sole_groups, -1)
            pairs = groups.astype(np.int64) * sample.other_grouping.group_count + other_groups
            self._cache[key] = (groups >= 0) & (other_groups >= 0), pairs
        is_pair, pairs = self._cache[key]
        return np.take(pairs, _list_selected(is_pair & self._select_tests(sample)))

    def sum_by_record(self, sample: Sample, values: Array) -> Array:
        """Return the sum of the integer `values`, one for each key, over each record's tests."""
        table = self._get_table(sample)
        return self.selection.sum_by_record(table, self._select_tests(sample) * values)

    def _sum_attempts(self, query: queries.AttemptSumsQuery) -> KeyedSums:
        attempts, firsts = (
            self.selection.get_table(query.metric, item) for item in (query.attempts, query.firsts)
        )
        parts = []
        for tests in np.array_split(
            np.flatnonzero(attempts.is_held), 1 + len(attempts.means) // _CHUNK_TEST_COUNT
        ):
            keys = firsts.holders[tests, WORKER_COUNT].astype(np.int64) << 32
            keys += attempts.holders[tests, WORKER_COUNT]
            residuals = (attempts.means[tests] - query.center) / query.unit
            shifts = (firsts.means - attempts.means)[tests] * firsts.is_held[tests] / query.unit
            terms = residuals, np.square(residuals), shifts, np.square(shifts)
            columns = [(term * query.scale).astype(np.int64) for term in terms]
            parts.append(KeyedSums.from_rows(keys, np.column_stack([np.ones_like(keys), *columns])))
        return KeyedSums.merge(parts)

    def _count_attempts(self, sample: Sample) -> KeyedSums:
        counts, pass_counts = self._get_table(sample).attempts.counts[self._select_tests(sample)].T
        columns = np.ones(len(counts)), pass_counts, pass_counts == counts
        sums = np.column_stack([np.bincount(counts, column) for column in columns])
        keys = np.flatnonzero(sums[:, 0])
        return KeyedSums(keys, sums[keys].astype(np.int64))

    def _get_filled_snapshot(self, query: FilledQuery) -> "ScoreSnapshot":
        fills = query.fill, query.other_fill
        if fills not in self._filled_snapshots:
            self._filled_snapshots.clear()
            scores, other = self.selection, self._other
            self._filled_snapshots[fills] = ScoreSnapshot(
                FilledScores(scores, query.fill) if query.fill else scores,
                FilledScores(other, query.other_fill) if other and query.other_fill else other,
            )
        return self._filled_snapshots[fills]

    def _count_slice_agreement(self, query: queries.SliceAgreementQuery) -> Array:
        assert self._other
        own, other = (scores.tags.get_column(query.tag) for scores in (self.selection, self._other))
        is_own = own.find_keys(query.value)
        is_other = self._join_column(other.find_keys(query.value), False)
        masks = (
            is_own != is_other,
            own.codes < len(own.hashes),
            self._join_column(other.codes < len(other.hashes), False),
        )
        is_selected = self._select_tests(query.sample)
        return np.array([np.count_nonzero(is_selected & mask) for mask in masks])

    def _sum_slices(self, query: queries.SliceSumsQuery) -> dict[str, dict[str, list[int]]]:
        sample, scale = query.sample, query.scale
        if not (sample.other_grouping or self.selection.has_tags):
            return {}
        names, is_selected = self.selection.tags.list_names(), self._select_tests(sample)
        if sample.other_grouping and self._other:
            names |= self._other.tags.list_names()
        values, sums = (self._get_base(sample)[1][is_selected] * scale).astype(np.int64), {}
        for name in sorted(names)[: queries.MAX_SLICED_TAG_COUNT]:
            column = self.get_tag(sample, name)
            codes, totals = column.codes[is_selected], np.zeros(len(column.hashes) + 1, np.int64)
            np.add.at(totals, codes, values)
            counts = np.bincount(codes)[: len(column.hashes)]
            listed = column.decode_values(counts > 0, query.max_value_count + 1)
            sums[name] = {value: [int(counts[n]), int(totals[n])] for value, n in listed.items()}
        return sums

    def _find_changed_tests(self, sample: Sample, limit: int) -> queries.ChangedTests:
        differences = self._get_base(sample)[1]
        tests = _list_selected(self._select_tests(sample) & (differences > 0))
        count = len(tests)
        if count > limit:
            tests = tests[differences[tests] >= np.sort(differences[tests])[-limit]]
        words = self.selection.log.key_words
        tests = tests[np.lexsort((*words[tests].byteswap().T[::-1], -differences[tests]))[:limit]]
        means, other_means = self._get_table(sample).means, self._get_other_table(sample).means
        rows = [
            (
                -float(differences[test]),
                words[test].tobytes(),
                self.selection.log.get_test_id(test),
                float(means[test]),
                float(other_means[self._other_keys[test]]),
            )
            for test in tests.tolist()
        ]
        return queries.ChangedTests(count, rows)


def _get_cache_key(sample: Sample) -> tuple[object, ...]:
    """Identify `sample` among those of one table."""
    other_key = sample.other_grouping and sample.other_grouping.cache_key
    tags = frozenset(sample.where.items()), frozenset(sample.slice_tags.items())
    return other_key, *tags, sample.sharing, sample.attempt_count, sample.needs_all_attempts


def _filter_keys(scores: SelectedScores, is_selected: Array, sample: Sample) -> Array:
    return is_selected & scores.match_tags(sample.where) if sample.where else is_selected


def _list_selected(is_selected: Array) -> Array:
    """Return `np.flatnonzero(is_selected)`, which mispredicts a branch for each sparse element."""
    indexes = np.empty(np.count_nonzero(is_selected) + 1, np.int64)
    kernels.list_selected(is_selected, indexes)
    return indexes[:-1]

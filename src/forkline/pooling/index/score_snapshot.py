"""Selects the tests of a `Sample` in one partition, and routes each query to its answer."""

import threading
from functools import cached_property
from typing import Any

import numpy as np

from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.attempts import Attempts, get_attempts
from forkline.pooling.index.cell_table import CellTable
from forkline.pooling.index.context_sets import count_holder_sets, rank_context
from forkline.pooling.index.entries import SHORTEST_LIST, SLOT_COUNT
from forkline.pooling.index.moment_answers import answer_sample_query, weigh_tests
from forkline.pooling.index.sample_cells import SampleCells
from forkline.pooling.index.score_graph import hash_ids, hash_neighbors, list_edges
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.queries import KeyedSums, MergedQuery
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.moment_queries import SampleQuery
from forkline.pooling.scores.score_queries import Grouping, Sample
from forkline.pooling.undeclared import bound_queries as undeclared
from forkline.pooling.undeclared import copy_answers, retry_answers
from forkline.records.record_limits import MAX_REPEATS


class ScoreSnapshot:
    """Answers queries about `selection`, and about its difference to a run that it is paired with.

    No answer depends on an earlier query. Thread-safe.
    """

    def __init__(self, selection: SelectedScores) -> None:
        self.selection = selection
        self._lock = threading.Lock()
        self._united_tags: dict[str, TagColumn] = {}

    def answer_query(self, query: MergedQuery) -> Any:
        """Return this partition's answer to `query`."""
        scores = self.selection
        with self._lock:
            match query:
                case SampleQuery():
                    return answer_sample_query(self, query)
                case queries.SlotCountsQuery():
                    return scores.get_slots(query.metric, query.selection).counts
                case queries.RecordSumsQuery():
                    entries = scores.get_entries(query.metric, query.selection)
                    return entries.sum_scores(query.lowest, query.unit)
                case queries.RepeatsQuery():
                    return self._count_repeats(query.sample)
                case queries.MissingCountsQuery():
                    return self._count_missing_scores(query.sample)
                case queries.AttemptsQuery(sample):
                    counts = self._get_attempts(sample).counts
                    return KeyedSums.count_keys(counts[self._select_tests(sample)])
                case queries.TagSizesQuery():
                    return self._count_tag_values(query.sample, query.tag)
                case queries.TagConflictsQuery():
                    return sum(scores.tags.get_column(name).conflict_count for name in query.names)
                case queries.SliceAgreementQuery():
                    return self._count_slice_agreement(query)
                case queries.SliceSumsQuery():
                    return self._sum_slices(query)
                case queries.ChangedTestsQuery():
                    return self._find_changed_tests(query.sample, query.limit)
                case queries.HolderSetsQuery():
                    return count_holder_sets(scores, query)
                case queries.ContextQuery():
                    return rank_context(scores, query)
                case queries.NeighborHashesQuery():
                    return hash_neighbors(scores, query, self._hash_other_ids(query, []))
                case queries.ScoreEdgesQuery():
                    other_hashes = self._hash_other_ids(query.records, query.tag_names)
                    return list_edges(scores, query, other_hashes)
                case undeclared.MinHoldersQuery():
                    return copy_answers.count_min_holders(scores, query)
                case undeclared.NewScoresQuery():
                    return copy_answers.count_new_scores(scores, query)
                case undeclared.RecordPairsQuery():
                    return retry_answers.compare_records(scores, query)
                case undeclared.OwnTestsQuery():
                    return retry_answers.count_own_tests(scores, query)
                case undeclared.RetrySumsQuery():
                    tests = np.flatnonzero(self._select_tests(query.sample))
                    weights = np.empty(0)
                    if query.sample.weights:
                        *_, weights = weigh_tests(self, query.sample, query.centering)
                    return retry_answers.sum_retries(scores, query, tests, weights)
        raise TypeError(f"query must be a query about scores, got {type(query).__name__}")

    def get_cells(self, sample: Sample) -> SampleCells:
        """Return the tests and cells of `sample`."""
        table, is_selected = self._get_table(sample), self._select_tests(sample)
        test_count, cells, tests = np.count_nonzero(is_selected), table.cells, None
        if sample.attempt_count:
            cells, values = cells.select_groups(0, 0), np.zeros(len(is_selected))
            rule = np.flatnonzero(is_selected), sample.attempt_count, sample.needs_all_attempts
            values[rule[0]] = self.selection.sample_cache.get_or_build(
                ("rates", sample.needs_all_attempts, *_get_cache_key(sample)),
                lambda: self._get_attempts(sample).compute_rates(*rule),
            )
        else:
            values = self._get_values(sample)
            if test_count < np.count_nonzero(table.is_held):
                key = "cells", *_get_cache_key(sample)
                cells = self.selection.sample_cache.get_or_build(
                    key, lambda: table.select_tests(is_selected)
                )
        if 2 * test_count < len(is_selected):
            tests, is_selected = np.flatnonzero(is_selected), np.ones(test_count, np.bool_)
        return SampleCells(table, tests, is_selected, cells, values)

    def get_tag(self, sample: Sample, name: str) -> TagColumn:
        """Return each key's value of a tag, in either run of a comparison."""
        column = self.selection.tags.get_column(name)
        if sample.other_grouping is None:
            return column
        if name not in self._united_tags:
            other_column = self._other.tags.get_column(name)
            self._united_tags[name] = column.unite(other_column, self.selection.other_keys)
        return self._united_tags[name]

    def list_sole_group_pairs(self, sample: Sample) -> Array:
        """Return g * other group count + h for each test that only groups g and h hold."""
        assert sample.other_grouping
        groups = self.selection.get_sole_groups(sample.metric, sample.grouping)
        tests = np.flatnonzero(self._select_tests(sample) & (groups >= 0))
        other_groups = self._other.get_sole_groups(sample.metric, sample.other_grouping)
        other_groups = other_groups[self.selection.other_keys[tests]]
        pairs = groups[tests].astype(np.int64) * sample.other_grouping.group_count + other_groups
        return np.compress(other_groups >= 0, pairs)

    def sum_by_record(self, sample: Sample, values: Array) -> Array:
        """Return the sum of the integer `values`, one for each key, over each record's tests."""
        entries = self._get_table(sample).entries
        return entries.sum_key_values(
            sample.grouping.positions, self._select_tests(sample) * values
        )

    @cached_property
    def _other(self) -> SelectedScores:
        assert self.selection.other
        return self.selection.other.pair_with(self.selection)

    def _hash_other_ids(self, query: queries.NeighborHashesQuery, tag_names: list[str]) -> Array:
        if query.other is None:
            return np.zeros(1, np.uint64)
        return self.selection.join_column(hash_ids(self._other, query.other, tag_names)[0], 0)

    def _get_table(self, sample: Sample) -> CellTable:
        return self.selection.get_table(sample.metric, sample.grouping)

    def _get_other_table(self, sample: Sample) -> CellTable:
        assert sample.other_grouping
        return self._other.get_table(sample.metric, sample.other_grouping)

    def _get_attempts(self, sample: Sample) -> Attempts:
        return get_attempts(self.selection, sample.metric, sample.grouping)

    def _get_values(self, sample: Sample) -> Array:
        """Return each key's mean, or its difference to the other run."""
        means = self._get_table(sample).means
        if not sample.other_grouping:
            return means

        def subtract_means() -> Array:
            other_means = self.selection.join_column(self._get_other_table(sample).means, 0)
            values: Array = means - other_means
            values[np.abs(values) <= access.EQUALITY_TOLERANCE * np.abs(other_means)] = 0
            return values

        key = (
            "differences",
            sample.metric,
            sample.grouping.cache_key,
            sample.other_grouping.cache_key,
        )
        return self.selection.sample_cache.get_or_build(key, subtract_means)

    def _select_tests(self, sample: Sample) -> Array:
        """Return whether each key is in `sample`."""

        def build_mask() -> Array:
            is_selected = self._get_table(sample).is_held & self._match_tags(sample)
            if sample.other_grouping:
                is_other = self._get_other_table(sample).is_held
                is_selected &= self.selection.join_column(is_other, False)
            if sample.sharing:
                table = self.selection.get_table(sample.metric, sample.branches or sample.grouping)
                is_shared = table.holders[:, access.WORKER_COUNT] > 1
                is_selected &= is_shared == (sample.sharing == "shared")
            if sample.attempt_count:
                is_selected &= self._get_attempts(sample).counts >= sample.attempt_count
            return np.asarray(is_selected)

        return self.selection.sample_cache.get_or_build(
            ("mask", *_get_cache_key(sample)), build_mask
        )

    def _match_tags(self, sample: Sample) -> Array:
        """Return whether each key has the tags of `sample`. Both runs must agree on `where`."""
        scores = self.selection
        if not (sample.where or sample.slice_tags):
            return np.ones(scores.key_count, np.bool_)
        is_matching, is_unscored = _match_where(scores, sample, sample.grouping)
        if sample.other_grouping:
            masks = _match_where(self._other, sample, sample.other_grouping)
            is_matching &= scores.join_column(masks[0], False)
            is_unscored |= scores.join_column(masks[1], False)
        for name, value in sample.slice_tags.items():
            is_matching &= _match_value(self.get_tag(sample, name), value, is_unscored)
        return is_matching

    def _count_repeats(self, sample: Sample) -> KeyedSums:
        counts = self.selection.get_repeat_counts(sample.metric, sample.grouping.selection)
        is_counted = (counts[:, SLOT_COUNT] > 0) & self._match_tags(sample)
        if other := sample.other_grouping:  # Its index may have keys of records outside its set.
            other_counts = self._other.get_repeat_counts(sample.metric, other.selection)
            is_counted &= self.selection.join_column(other_counts[:, SLOT_COUNT] > 0, False)
        counts = counts[is_counted].astype(np.int64)
        keys = counts[:, SLOT_COUNT] * (MAX_REPEATS + 1) + counts[:, SHORTEST_LIST]
        return KeyedSums.count_keys(keys)

    def _count_missing_scores(self, sample: Sample) -> Array:
        sums = self.selection.get_test_sums(sample.metric, sample.grouping)
        sums = sums[(sums[:, access.NULL_WEIGHT] > 0) & self._match_tags(sample)]
        # The root rounds the total up, so only a rounding error may raise a test's count.
        counts = (sums[:, access.NULL_WEIGHT] * queries.MISSING_COUNT_SCALE + 1e-3).astype(np.int64)
        return np.array([counts.sum(), np.count_nonzero(sums[:, access.SCORE_WEIGHT] == 0)])

    def _count_tag_values(self, sample: Sample, tag: str) -> KeyedSums:
        column = self.get_tag(sample, tag)
        counts = np.bincount(column.codes[self._select_tests(sample)])[: len(column.hashes)]
        codes = np.flatnonzero(counts)
        return KeyedSums(column.hashes[codes], counts[codes, None])

    def _count_slice_agreement(self, query: queries.SliceAgreementQuery) -> Array:
        own, other = (scores.tags.get_column(query.tag) for scores in (self.selection, self._other))
        is_own = own.find_keys(query.value)
        is_other = self.selection.join_column(other.find_keys(query.value), False)
        masks = (
            is_own != is_other,
            own.codes < len(own.hashes),
            self.selection.join_column(other.codes < len(other.hashes), False),
        )
        is_selected = self._select_tests(query.sample)
        return np.array([np.count_nonzero(is_selected & mask) for mask in masks])

    def _sum_slices(self, query: queries.SliceSumsQuery) -> dict[str, dict[str, list[int]]]:
        sample, scale = query.sample, query.scale
        if not (sample.other_grouping or len(self.selection.log.first_tags)):
            return {}
        names, is_selected = self.selection.tags.list_names(), self._select_tests(sample)
        if sample.other_grouping:
            names |= self._other.tags.list_names()
        values, sums = (self._get_values(sample)[is_selected] * scale).astype(np.int64), {}
        for name in sorted(names)[: queries.MAX_SLICED_TAG_COUNT]:
            column = self.get_tag(sample, name)
            codes, totals = column.codes[is_selected], np.zeros(len(column.hashes) + 1, np.int64)
            np.add.at(totals, codes, values)
            counts = np.bincount(codes)[: len(column.hashes)]
            listed = column.decode_values(counts > 0, query.max_value_count + 1)
            sums[name] = {value: [int(counts[n]), int(totals[n])] for value, n in listed.items()}
        return sums

    def _find_changed_tests(self, sample: Sample, limit: int) -> queries.ChangedTests:
        differences = self._get_values(sample)
        tests = np.flatnonzero(self._select_tests(sample) & (differences > 0))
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
                float(other_means[self.selection.other_keys[test]]),
            )
            for test in tests.tolist()
        ]
        return queries.ChangedTests(count, rows)


def _get_cache_key(sample: Sample) -> tuple[object, ...]:
    """Identify the cells of `sample`."""
    groupings = sample.grouping, sample.other_grouping, sample.branches
    tags = frozenset(sample.where.items()), frozenset(sample.slice_tags.items())
    keys = (grouping and grouping.cache_key for grouping in groupings)
    return sample.metric, *keys, *tags, sample.sharing, sample.attempt_count


def _match_where(scores: SelectedScores, sample: Sample, grouping: Grouping) -> tuple[Array, Array]:
    """Return the keys of one run that match `sample.where`, and those with only imputed scores."""
    is_matching, is_unscored = (
        np.ones(scores.key_count, np.bool_),
        np.zeros(scores.key_count, np.bool_),
    )
    if grouping.selection.imputed_score is not None:
        is_unscored = scores.get_test_sums(sample.metric, grouping)[:, access.SCORE_WEIGHT] == 0
    for name, value in sample.where.items():
        is_matching &= _match_value(scores.tags.get_column(name), value, is_unscored)
    return is_matching, is_unscored


def _match_value(column: TagColumn, value: str, is_unscored: Array) -> Array:
    """An attempt that fails may report no tags, so an unscored test without the tag matches too."""
    is_untagged = column.codes == len(column.hashes)
    is_matching: Array = column.find_keys(value) | (is_unscored & is_untagged)
    return is_matching

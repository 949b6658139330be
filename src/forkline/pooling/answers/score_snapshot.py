"""Selects the tests of a `Sample` in one partition, and routes each query to its answer."""

from functools import lru_cache
from typing import Any

import numpy as np

from forkline.pooling.answers import copy_answers, retry_answers
from forkline.pooling.answers.attempts import get_attempts
from forkline.pooling.answers.context_sets import count_holder_sets, rank_context
from forkline.pooling.answers.grouped_scores import GroupedScores, get_table
from forkline.pooling.answers.matrix_pair import MatrixPair
from forkline.pooling.answers.moment_answers import answer_sample_query, answer_test_query
from forkline.pooling.answers.part_sums import sum_parts
from forkline.pooling.answers.sample_cells import KeySlice, SampleCells
from forkline.pooling.answers.score_graph import hash_neighbors, list_edges
from forkline.pooling.answers.score_matrix import MatrixBuilder
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_table import SLICED_CELL_BYTES
from forkline.pooling.index.entry_sums import SHORTEST_LIST, SLOT_COUNT
from forkline.pooling.numerics.arrays import Array, hash_array
from forkline.pooling.numerics.table_cache import TableCache
from forkline.pooling.queries import bound_queries as undeclared
from forkline.pooling.queries import score_queries as queries
from forkline.pooling.queries.evidence_queries import KeyedSums, MergedQuery
from forkline.pooling.queries.moment_queries import PartSumsQuery, SampleQuery
from forkline.pooling.queries.paired_queries import MatricesQuery, PairedQuery
from forkline.pooling.queries.score_queries import Sample
from forkline.records.record_limits import MAX_REPEATS

# With fewer scores, masking the cells outside a slice takes less time than copying those in it.
MIN_SLICED_SCORE_COUNT = 2**14
_MIN_SPLIT_VALUE_COUNT = 4  # of a tag whose slices are all copied at once


class ScoreSnapshot:
    """Answers queries about `selection`. No answer depends on an earlier query. Thread-safe."""

    def __init__(self, selection: SelectedScores) -> None:
        self.selection = selection
        self._samples = TableCache(selection.sample_cache.max_bytes)
        # The queries about one matrix are consecutive, and share its selection of tests.
        self._get_matrices = lru_cache(1)(lambda _: MatrixPair([MatrixBuilder(selection)]))

    def answer_query(self, query: MergedQuery) -> Any:
        """Return this partition's answer to `query`."""
        scores = self.selection
        match query:
            case SampleQuery():
                return answer_sample_query(self.get_cells(query.sample), query)
            case PartSumsQuery():
                return sum_parts(list(map(self.get_cells, query.samples)), query)
            case PairedQuery([name]):
                return self._get_matrices(name.token).answer_query(query)
            case MatricesQuery():
                return MatrixBuilder(scores).collect_matrices(query)
            case queries.SlotCountsQuery():
                return scores.get_slots(query.metric, query.selection).counts
            case queries.RecordSumsQuery():
                return scores.sum_by_record(query)
            case queries.RepeatsQuery():
                return self._count_repeats(query.sample)
            case queries.MissingCountsQuery():
                return self._count_missing_scores(query.sample)
            case queries.AttemptsQuery(sample):
                counts = get_attempts(scores, sample.metric, sample.grouping).counts
                return KeyedSums.count_keys(counts[self.get_cells(sample).list_keys()])
            case queries.TrialCountsQuery(sample):
                cells = self.get_cells(sample)
                counts = cells.worker_counts[cells.is_selected].astype(np.int64)
                return KeyedSums.count_keys(counts << queries.TRIAL_COUNT_BITS)
            case queries.TagSizesQuery() | queries.SliceSumsQuery():
                return answer_test_query(self.get_cells(query.sample), query)
            case queries.TagConflictsQuery():
                return sum(scores.tags.get_column(name).conflict_count for name in query.names)
            case queries.HolderSetsQuery():
                return count_holder_sets(scores, query)
            case queries.ContextQuery():
                return rank_context(scores, query)
            case queries.NeighborHashesQuery():
                return hash_neighbors(scores, query)
            case queries.ScoreEdgesQuery():
                return list_edges(scores, query)
            case undeclared.MinHoldersQuery():
                return copy_answers.count_min_holders(scores, query)
            case undeclared.NewScoresQuery():
                return copy_answers.count_new_scores(scores, query)
            case undeclared.RecordPairsQuery():
                return retry_answers.compare_records(scores, query)
            case undeclared.OwnTestsQuery():
                return retry_answers.count_own_tests(scores, query)
            case undeclared.RetrySumsQuery():
                return retry_answers.sum_sample_retries(self.get_cells(query.sample), query)
        raise TypeError(f"query must be a query about scores, got {type(query).__name__}")

    def get_cells(self, sample: Sample) -> SampleCells:
        """Return the tests and cells of `sample`."""
        key = _identify_tests(sample), *sample.slice_tags.items()
        return self._samples.get_or_build(key, lambda: self._select_tests(sample))

    def _get_table(self, sample: Sample) -> GroupedScores:
        return get_table(self.selection, sample.metric, sample.grouping)

    def _select_tests(self, sample: Sample) -> SampleCells:
        scores, table, masks = self.selection, self._get_table(sample), self._get_masks(sample)
        if scores.score_count < MIN_SLICED_SCORE_COUNT:
            return SampleCells(scores, table, None, masks[1] & self._match_tags(sample))
        max_cell_count = scores.sample_cache.max_bytes // SLICED_CELL_BYTES
        if len(sample.slice_tags) == 1:  # The other slices of the tag will follow.
            [(name, value)] = sample.slice_tags.items()
            column = scores.tags.get_column(name)
            code, count = column.find_code(value), len(column.hashes)
            size = table.max_cell_count + count * sample.grouping.group_count
            is_split = code < count and count >= _MIN_SPLIT_VALUE_COUNT and size <= max_cell_count
            if is_split and not masks[2][column.list_keys(count)].any():  # see `match_value`
                keys = column.list_keys(code)
                key_slice = KeySlice(keys, code, column.list_key_sets, (column.digest, count))
                return SampleCells(scores, table, key_slice, masks[1].take(keys))
        is_selected = masks[1] & self._match_tags(sample)
        if 4 * np.count_nonzero(is_selected) < len(is_selected):
            keys = np.flatnonzero(is_selected)
            if table.max_cell_counts.take(keys).sum() <= max_cell_count:
                key_slice = KeySlice(keys, 0, lambda: [keys], hash_array(keys))
                return SampleCells(scores, table, key_slice, is_selected[keys])
        return SampleCells(scores, table, None, is_selected)

    def _get_masks(self, sample: Sample) -> Array:
        """Return three masks of the keys.

        They have the keys that match `where`, those that are in `sample` but for its slice, and
        those with only imputed scores.
        """

        def build_masks() -> Array:
            scores, table = self.selection, self._get_table(sample)
            is_matching = np.ones(scores.key_count, np.bool_)
            is_unscored = (table.key_sums[access.SCORE_WEIGHT] == 0) & table.is_imputed
            for name, value in sample.where.items():
                is_matching &= scores.tags.get_column(name).match_value(value, is_unscored)
            masks = [is_matching, is_matching & (table.worker_counts > 0), is_unscored]
            if sample.sharing:
                table = get_table(scores, sample.metric, sample.branches or sample.grouping)
                masks[1] &= (table.worker_counts > 1) == (sample.sharing == "shared")
            return np.array(masks)

        return self._samples.get_or_build(_identify_tests(sample), build_masks)

    def _match_tags(self, sample: Sample) -> Array:
        """Return whether each key has the tags of `sample`, even if it has no score."""
        masks = self._get_masks(sample)
        is_matching: Array = masks[0]
        for name, value in sample.slice_tags.items():
            column = self.selection.tags.get_column(name)
            is_matching = is_matching & column.match_value(value, masks[2])
        return is_matching

    def _count_repeats(self, sample: Sample) -> KeyedSums:
        counts = self.selection.get_repeat_counts(sample.metric, sample.grouping.selection)
        is_counted = (counts[:, SLOT_COUNT] > 0) & self._match_tags(sample)
        lengths = counts[is_counted, SHORTEST_LIST].clip(max=MAX_REPEATS).astype(np.int64)
        slot_counts = counts[is_counted, SLOT_COUNT].astype(np.int64)
        return KeyedSums.count_keys(slot_counts * (MAX_REPEATS + 1) + lengths)

    def _count_missing_scores(self, sample: Sample) -> Array:
        sums = self._get_table(sample).key_sums
        keys = np.flatnonzero((sums[access.NULL_WEIGHT] > 0) & self._match_tags(sample))
        # The root rounds the total up, so only a rounding error may raise a test's count.
        counts = sums[access.NULL_WEIGHT, keys] * queries.MISSING_COUNT_SCALE + 1e-3
        unscored_count = np.count_nonzero(sums[access.SCORE_WEIGHT, keys] == 0)
        return np.array([counts.astype(np.int64).sum(), unscored_count])


def _identify_tests(sample: Sample) -> tuple[object, ...]:
    """Return a cache key for `sample` without its slice."""
    keys = sample.grouping.cache_key, sample.branches and sample.branches.cache_key
    return sample.metric, keys, sample.sharing, *sample.where.items()

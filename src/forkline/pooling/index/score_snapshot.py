"""Selects the tests of a `Sample` in one partition, and routes each query to its answer."""

from typing import Any

import numpy as np

from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, hash_array
from forkline.pooling.index.attempts import get_attempts
from forkline.pooling.index.cell_table import SLICED_CELL_BYTES
from forkline.pooling.index.context_sets import count_holder_sets, rank_context
from forkline.pooling.index.entry_sums import SHORTEST_LIST, SLOT_COUNT
from forkline.pooling.index.grouped_scores import GroupedScores, get_table
from forkline.pooling.index.moment_answers import answer_sample_query
from forkline.pooling.index.part_sums import sum_parts
from forkline.pooling.index.sample_cells import KeySlice, SampleCells
from forkline.pooling.index.score_graph import hash_neighbors, list_edges
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.index.table_cache import TableCache, cache_attribute
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.queries import KeyedSums, MergedQuery
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.moment_queries import PartSumsQuery, SampleQuery
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.undeclared import bound_queries as undeclared
from forkline.pooling.undeclared import copy_answers, retry_answers
from forkline.records.record_limits import MAX_REPEATS

# With fewer scores, masking the cells outside a slice takes less time than copying those in it.
MIN_SLICED_SCORE_COUNT = 2**14
_MIN_SPLIT_VALUE_COUNT = 4  # of a tag whose slices are all copied at once


class ScoreSnapshot:
    """Answers queries about `selection`, and about its difference to a run that it is paired with.

    No answer depends on an earlier query. Thread-safe.
    """

    def __init__(self, selection: SelectedScores) -> None:
        self.selection = selection
        self._samples = TableCache(selection.sample_cache.max_bytes)

    def answer_query(self, query: MergedQuery) -> Any:
        """Return this partition's answer to `query`."""
        scores = self.selection
        match query:
            case SampleQuery():
                return answer_sample_query(self.get_cells(query.sample), query)
            case PartSumsQuery():
                return sum_parts(list(map(self.get_cells, query.samples)), query)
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
            case queries.TagSizesQuery():
                return self.get_cells(query.sample).count_tag_values(query.tag)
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
                return retry_answers.sum_retries(self.get_cells(query.sample), query)
        raise TypeError(f"query must be a query about scores, got {type(query).__name__}")

    def get_cells(self, sample: Sample) -> SampleCells:
        """Return the tests and cells of `sample`."""
        key = _identify_tests(sample), *sample.slice_tags.items()
        return self._samples.get_or_build(key, lambda: self._select_tests(sample))

    @cache_attribute
    def _other(self) -> SelectedScores:
        assert self.selection.other
        return self.selection.other.pair_with(self.selection)

    def _get_tables(self, sample: Sample) -> tuple[GroupedScores, GroupedScores | None]:
        other = sample.other_grouping
        table = get_table(self.selection, sample.metric, sample.grouping)
        return table, get_table(self._other, sample.metric, other) if other else None

    def _select_tests(self, sample: Sample) -> SampleCells:
        scores, tables, masks = self.selection, self._get_tables(sample), self._get_masks(sample)
        if scores.score_count < MIN_SLICED_SCORE_COUNT:
            return SampleCells(scores, tables, None, masks[1] & self._match_tags(sample))
        max_cell_count = scores.sample_cache.max_bytes // SLICED_CELL_BYTES
        if len(sample.slice_tags) == 1:  # The other slices of the tag will follow.
            [(name, value)] = sample.slice_tags.items()
            column = scores.get_tag(name, is_united=bool(tables[1]))
            code, count = column.find_code(value), len(column.hashes)
            size = tables[0].max_cell_count + count * sample.grouping.group_count
            is_split = code < count and count >= _MIN_SPLIT_VALUE_COUNT and size <= max_cell_count
            if is_split and not masks[2][column.list_keys(count)].any():  # see `_match_value`
                keys = column.list_keys(code)
                key_slice = KeySlice(keys, code, column.list_key_sets, (column.digest, count))
                return SampleCells(scores, tables, key_slice, masks[1].take(keys))
        is_selected = masks[1] & self._match_tags(sample)
        if 4 * np.count_nonzero(is_selected) < len(is_selected):
            keys = np.flatnonzero(is_selected)
            if tables[0].max_cell_counts.take(keys).sum() <= max_cell_count:
                key_slice = KeySlice(keys, 0, lambda: [keys], hash_array(keys))
                return SampleCells(scores, tables, key_slice, is_selected[keys])
        return SampleCells(scores, tables, None, is_selected)

    def _get_masks(self, sample: Sample) -> Array:
        """Return three masks of the keys. Both runs of a comparison must agree on `where`.

        They have the keys that match `where`, those that are in `sample` but for its slice, and
        those with only imputed scores in a run.
        """

        def build_masks() -> Array:
            scores, (table, other_table) = self.selection, self._get_tables(sample)
            masks = _match_where(scores, table, sample.where)
            if other_table:
                other_masks = _match_where(self._other, other_table, sample.where)
                joined = [scores.join_column(mask, False) for mask in other_masks]
                masks = [masks[0] & joined[0], masks[1] & joined[1], masks[2] | joined[2]]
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
            column = self.selection.get_tag(name, is_united=bool(sample.other_grouping))
            is_matching = is_matching & _match_value(column, value, masks[2])
        return is_matching

    def _count_repeats(self, sample: Sample) -> KeyedSums:
        counts = self.selection.get_repeat_counts(sample.metric, sample.grouping.selection)
        is_counted = (counts[:, SLOT_COUNT] > 0) & self._match_tags(sample)
        if other := sample.other_grouping:  # Its index may have keys of records outside its set.
            other_counts = self._other.get_repeat_counts(sample.metric, other.selection)
            is_counted &= self.selection.join_column(other_counts[:, SLOT_COUNT] > 0, False)
        lengths = counts[is_counted, SHORTEST_LIST].clip(max=MAX_REPEATS).astype(np.int64)
        slot_counts = counts[is_counted, SLOT_COUNT].astype(np.int64)
        return KeyedSums.count_keys(slot_counts * (MAX_REPEATS + 1) + lengths)

    def _count_missing_scores(self, sample: Sample) -> Array:
        sums = self._get_tables(sample)[0].key_sums
        keys = np.flatnonzero((sums[access.NULL_WEIGHT] > 0) & self._match_tags(sample))
        # The root rounds the total up, so only a rounding error may raise a test's count.
        counts = sums[access.NULL_WEIGHT, keys] * queries.MISSING_COUNT_SCALE + 1e-3
        unscored_count = np.count_nonzero(sums[access.SCORE_WEIGHT, keys] == 0)
        return np.array([counts.astype(np.int64).sum(), unscored_count])

    def _count_slice_agreement(self, query: queries.SliceAgreementQuery) -> Array:
        own, other = (scores.tags.get_column(query.tag) for scores in (self.selection, self._other))

        def count_code_pairs() -> Array:
            keys = self.get_cells(query.sample).list_keys()
            pairs = (
                own.codes[keys].astype(np.int64) << 32
                | other.codes[self.selection.other_keys[keys]]
            )
            pairs, counts = np.unique(pairs, return_counts=True)
            return np.array([*np.divmod(pairs, 2**32), counts])

        key = query.tag, _identify_tests(query.sample), *query.sample.slice_tags.items()
        codes, other_codes, counts = self._samples.get_or_build(key, count_code_pairs)
        differs = (codes == own.find_code(query.value)) != (
            other_codes == other.find_code(query.value)
        )
        answer: Array = (
            np.array([differs, codes < len(own.hashes), other_codes < len(other.hashes)]) @ counts
        )
        return answer

    def _sum_slices(self, query: queries.SliceSumsQuery) -> dict[str, dict[str, list[int]]]:
        sample, scale = query.sample, query.scale
        if not (sample.other_grouping or len(self.selection.log.first_tags)):
            return {}
        names, subset = self.selection.tags.names, self.get_cells(sample)
        if sample.other_grouping:
            names = names | self._other.tags.names
        values, sums = (subset.values[subset.is_selected] * scale).astype(np.int64), {}
        for name in sorted(names)[: queries.MAX_SLICED_TAG_COUNT]:
            column, counts = subset.get_tag(name), subset.count_tag_codes(name)
            totals = np.zeros_like(counts)
            np.add.at(totals, subset.take_rows(column.codes)[subset.is_selected], values)
            listed = column.decode_values(counts[:-1] > 0, query.max_value_count + 1)
            sums[name] = {value: [int(counts[n]), int(totals[n])] for value, n in listed.items()}
        return sums

    def _find_changed_tests(self, sample: Sample, limit: int) -> queries.ChangedTests:
        subset, log = self.get_cells(sample), self.selection.log
        tests, differences = subset.list_keys(), subset.values[subset.is_selected]
        threshold, count = np.nextafter(0, 1), int(np.count_nonzero(differences > 0))
        if count > limit:
            threshold = np.sort(differences)[-limit] if limit else np.inf
        indexes = np.flatnonzero(differences >= threshold)
        if len(indexes) > limit:  # Among the ties at the threshold, only the lowest IDs can count.
            prefixes = log.id_words[log.test_ids[tests[indexes]], 0].byteswap()
            prefixes[differences[indexes] > threshold] = 0
            indexes = indexes[prefixes <= np.sort(prefixes)[limit - 1]]
        tests, differences = tests[indexes], differences[indexes]
        assert subset.other_table
        means = subset.table.averages.means[tests]
        other_means = subset.other_table.averages.means[self.selection.other_keys[tests]]
        columns = (array.tolist() for array in (tests, differences, means, other_means))
        rows = [
            (
                -difference,
                log.id_words[log.test_ids[test]].tobytes(),
                log.get_test_id(test),
                *scores,
            )
            for test, difference, *scores in zip(*columns, strict=True)
        ]
        return queries.ChangedTests(count, sorted(rows)[:limit])


def _identify_tests(sample: Sample) -> tuple[object, ...]:
    """Return a cache key for `sample` without its slice."""
    other, branches = sample.other_grouping, sample.branches
    keys = sample.grouping.cache_key, other and other.cache_key, branches and branches.cache_key
    return sample.metric, keys, sample.sharing, *sample.where.items()


def _match_where(
    scores: SelectedScores, table: GroupedScores, where: dict[str, str]
) -> list[Array]:
    """Return `ScoreSnapshot._match_keys` for one run."""
    is_matching = np.ones(scores.key_count, np.bool_)
    is_unscored = table.key_sums[access.SCORE_WEIGHT] == 0 if table.is_imputed else ~is_matching
    for name, value in where.items():
        is_matching &= _match_value(scores.tags.get_column(name), value, is_unscored)
    return [is_matching, is_matching & (table.worker_counts > 0), is_unscored]


def _match_value(column: TagColumn, value: str, is_unscored: Array) -> Array:
    """An attempt that fails may report no tags, so an unscored test without the tag matches too."""
    is_untagged = column.codes == len(column.hashes)
    is_matching: Array = (column.codes == column.find_code(value)) | (is_unscored & is_untagged)
    return is_matching

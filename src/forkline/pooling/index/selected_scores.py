"""One partition's scores for a fixed record set, and the tables that are derived from them."""

import copy
from dataclasses import replace
from functools import cached_property, partial

import numpy as np
from msgspec import structs

from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_table import CellSums, CellTable, sum_cells
from forkline.pooling.index.entries import OMITTED_COUNT, SCORED_OMITTED_COUNT, SLOT_COUNT, Entries
from forkline.pooling.index.key_table import find_keys
from forkline.pooling.index.score_index import HIGHEST, LOWEST, ROW, SCORE_COUNT, SUBJECT, ScoreLog
from forkline.pooling.index.slots import Slots, select_slots
from forkline.pooling.index.table_cache import TableCache
from forkline.pooling.index.tag_table import TagTable
from forkline.pooling.scores.score_queries import Grouping, ScoreSelection

_MIN_CACHE_BYTES = 2**22
_CACHE_BYTES_PER_LOG_BYTE = 2
# The segments of about 8 metrics. Those of more can exceed memory, and do not enlarge the cache.
_MAX_SEGMENT_BYTES_PER_RECORD = 2**11
_WEIGHTS = [access.SCORE_WEIGHT, access.NULL_WEIGHT]
_COUNT_DECIMALS = 6  # sums of the weights of tied attempts are whole numbers up to rounding


class SelectedScores:
    """The part of `log` that belongs to a set of records. Thread-safe.

    `row_positions` gives each row's position in record ID order, or -1 if it is not in the set.
    """

    def __init__(self, log: ScoreLog, row_positions: Array, record_count: int) -> None:
        self.log, self._row_positions = log, row_positions
        self.key_count, self.record_count = len(log.key_words), record_count
        self.other: SelectedScores | None = None  # the same partition of the compared run
        segment_bytes = log.segments.nbytes + log.summaries.nbytes
        log_bytes = min(segment_bytes, _MAX_SEGMENT_BYTES_PER_RECORD * record_count)
        log_bytes += sum(array.nbytes for array in (*log.arrays[1:], log.key_words))
        max_bytes = max(_MIN_CACHE_BYTES, _CACHE_BYTES_PER_LOG_BYTE * log_bytes)
        # The many arrays of slices are used briefly, and must not evict the tables that they need.
        self.cache, self.sample_cache = TableCache(max_bytes), TableCache(max_bytes // 2)

    def pair_with(self, other: "SelectedScores") -> "SelectedScores":
        """Return these scores as one side of a comparison. The copy shares the cache."""
        paired = copy.copy(self)
        paired.other = other
        return paired

    @cached_property
    def positions(self) -> Array:
        """The record position of each segment."""
        positions: Array = self._row_positions[self.log.segments[:, ROW]]
        return positions

    @cached_property
    def test_segments(self) -> Array:
        """A segment of each record that lists its tests."""
        return self._find_segments(self.log.segments[:, SUBJECT] >= 0)

    @cached_property
    def tags(self) -> TagTable:
        """The tags that the records give."""
        return TagTable(self.log, self._row_positions)

    @cached_property
    def other_keys(self) -> Array:
        """The index of each key in the other run, or the other run's key count."""
        assert self.other
        return find_keys(self.other.log.key_slots, self.other.log.key_words, self.log.key_words)

    def join_column(self, other_column: Array, missing: float) -> Array:
        """Return the other run's value for each key of this run."""
        return np.append(other_column, other_column.dtype.type(missing)).take(self.other_keys)

    def get_slots(self, metric: str, selection: ScoreSelection) -> Slots:
        """Return the attempts that count in each slot."""
        selection = ScoreSelection(selection.executions, replaces_nulls=selection.replaces_nulls)

        def build_slots() -> Slots:
            segments = self._get_metric_segments(metric)
            all_segments = np.where(segments >= 0, segments, self.test_segments)
            return select_slots(self.log, all_segments, segments >= 0, selection)

        return self.cache.get_or_build(("slots", metric, selection), build_slots)

    def get_repeat_counts(self, metric: str, selection: ScoreSelection) -> Array:
        """Return `Entries.count_repeats`."""
        entries = self.get_slots(metric, selection).entries
        key = "repeats", metric, entries.selection
        return self.cache.get_or_build(key, lambda: entries.count_repeats().round(_COUNT_DECIMALS))

    def get_entries(self, metric: str, selection: ScoreSelection) -> Entries:
        """Return the entries of `metric` under `selection`."""
        summed = _get_summed_selection(selection)
        key = "entries", metric, summed
        entries = self.cache.get_or_build(key, lambda: self._build_entries(metric, summed))
        return replace(entries, selection=selection)

    def get_test_sums(self, metric: str, grouping: Grouping) -> Array:
        """Return `Entries.sum_by_test` for the records of `grouping`."""
        selection = _get_summed_selection(grouping.limited_selection)
        return self.cache.get_or_build(
            ("tests", metric, grouping.digest, selection),
            lambda: self.get_entries(metric, selection).sum_by_test(grouping.positions),
        )

    def get_table(self, metric: str, grouping: Grouping) -> CellTable:
        """Return the cells of `metric` under `grouping`."""
        entries = self.get_entries(metric, grouping.limited_selection)
        get_sums, key = (
            partial(self._get_cell_sums, metric, grouping),
            ("means", metric, grouping.cache_key),
        )
        means = self.cache.get_or_build(key, lambda: get_sums().compute_means(entries))
        return CellTable(means, entries, get_sums)

    def get_sole_groups(self, metric: str, grouping: Grouping) -> Array:
        """Return `CellTable.find_sole_groups`."""
        key = "sole groups", metric, grouping.cache_key
        return self.cache.get_or_build(key, self.get_table(metric, grouping).find_sole_groups)

    def _get_cell_sums(self, metric: str, grouping: Grouping) -> CellSums:
        selection = _get_summed_selection(grouping.limited_selection)

        def build_sums() -> CellSums:
            segments = self._get_metric_segments(metric)[grouping.positions]
            summaries = self.log.summaries
            segments = segments[(segments >= 0) & (summaries[segments, SCORE_COUNT] > 0)]
            limits = np.maximum(-summaries[segments, LOWEST], summaries[segments, HIGHEST])
            magnitude = float(limits.max(initial=abs(selection.null_score or 0)))
            return sum_cells(self.get_entries(metric, selection), grouping, magnitude)

        return self.cache.get_or_build(("sums", metric, grouping.digest, selection), build_sums)

    def _find_segments(self, is_subject: Array) -> Array:
        """Return one of the segments that `is_subject` selects for each record, or -1."""
        selected = np.flatnonzero(is_subject & (self.positions >= 0))
        segments = np.full(self.record_count, -1)
        segments[self.positions[selected]] = selected
        return segments

    def _get_metric_segments(self, metric: str) -> Array:
        subjects = self.log.segments[:, SUBJECT]
        return self.cache.get_or_build(
            ("segments", metric),
            lambda: self._find_segments(subjects == self.log.find_subject(metric)),
        )

    def _build_entries(self, metric: str, selection: ScoreSelection) -> Entries:
        entries = replace(self.get_slots(metric, selection).entries, selection=selection)
        if selection.omits_reruns:
            entries = replace(entries, records=entries.records.copy())
            entries.records[:, access.IS_OMITTED] = selection.executions.is_rerun
        is_unplaced = selection.executions.is_unplaced
        if not (selection.max_attempt_count or is_unplaced.any()):
            return entries
        entries = replace(entries, key_factors=np.zeros((self.key_count, 2)))
        if selection.max_attempt_count:
            shares = self._compute_missing_shares(metric, selection)
            entries.key_factors[:, access.OMITTED_SHARE] = shares
        if is_unplaced.any():
            unplaced, placed = (
                entries.sum_by_test(np.flatnonzero(mask))[:, _WEIGHTS].sum(axis=1)
                for mask in (is_unplaced, ~is_unplaced)
            )
            entries.key_factors[:, access.UNPLACED_RATIO] = _divide(unplaced, placed)
        return entries

    def _compute_missing_shares(self, metric: str, selection: ScoreSelection) -> Array:
        """Return the share of each key's omitted repeats that is missing."""
        counts = self.get_repeat_counts(metric, selection)
        missing_counts = _limit_omitted_counts(counts, OMITTED_COUNT, selection)
        if selection.other:
            assert self.other
            other_counts = self.other.get_repeat_counts(metric, selection.other)
            omitted = _limit_omitted_counts(other_counts, SCORED_OMITTED_COUNT, selection.other)
            # The runs may have different numbers of workers, so they are compared by share.
            shares = self.join_column(_divide(omitted, omitted + other_counts[:, SLOT_COUNT]), 0)
            missing_counts -= shares * (missing_counts + counts[:, SLOT_COUNT])
        return _divide(missing_counts.round(_COUNT_DECIMALS).clip(0), counts[:, OMITTED_COUNT])


def _get_summed_selection(selection: ScoreSelection) -> ScoreSelection:
    """Return the same value for all selections that have the same entries.

    Imputing changes entries only if lists of repeats are unequal, and then alike for any score.
    """
    has_own_entries = selection.imputed_score is not None and selection.max_attempt_count > 0
    return structs.replace(
        selection, imputed_score=0.0 if has_own_entries else None, is_indicator=False
    )


def _limit_omitted_counts(counts: Array, column: int, selection: ScoreSelection) -> Array:
    limits = (selection.max_attempt_count - counts[:, SLOT_COUNT]).clip(0)
    omitted_counts: Array = np.minimum(counts[:, column], limits)
    return omitted_counts


def _divide(numerators: Array, denominators: Array) -> Array:
    """Return the quotients, and 0 where the denominator is 0."""
    quotients: Array = numerators / np.where(denominators, denominators, np.inf)
    return quotients

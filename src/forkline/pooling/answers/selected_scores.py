"""One partition's scores for a fixed record set, and their entries under each selection."""

import copy
from collections.abc import Hashable
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.answers.slots import (
    ExecutionRows,
    Slots,
    SlotTable,
    arrange_executions,
)
from forkline.pooling.index import cell_access as access
from forkline.pooling.index import entry_sums
from forkline.pooling.index.cell_access import UNPLACED_PLACEHOLDER, Imputation, Rule
from forkline.pooling.index.entries import NO_KEY_FACTORS, Entries, EntryState
from forkline.pooling.index.entry_sums import (
    FULL_SLOT_COUNT,
    OMITTED_COUNT,
    SHORTEST_LIST,
    SLOT_COUNT,
    KeySums,
)
from forkline.pooling.index.kept_tables import (
    KeptTables,
    SnapshotTables,
    TableRequest,
    build_request,
)
from forkline.pooling.index.score_index import ScoreLog
from forkline.pooling.index.tag_table import TagTable
from forkline.pooling.numerics.arrays import Array, GrowingArray, hash_array
from forkline.pooling.numerics.table_cache import TableCache, cache_attribute
from forkline.pooling.queries import score_queries as queries
from forkline.pooling.queries.score_queries import Executions, Grouping, ScoreSelection

# Below this, building a table takes about as long as finding its changes.
MIN_KEPT_SCORE_COUNT = 2**14
_MIN_CACHE_BYTES = 2**22
_CACHE_BYTES_PER_LOG_BYTE, _KEPT_BYTES_PER_SCORE = 2, 32
# The segments of about 8 metrics. Those of more can exceed memory, and do not enlarge the cache.
_MAX_SEGMENT_BYTES_PER_RECORD = 2**11
_COUNT_DECIMALS = 6  # sums of the weights of tied attempts are whole numbers up to rounding
_NO_TIE_COUNTS = GrowingArray(np.int32)


class RowGroups(NamedTuple):
    """A `Grouping` by row."""

    rows: Array  # ascending
    groups: Array  # by row, or -1
    workers: Array  # by row, or -1: the lowest row in its group that shares a slot with it
    worker_digest: bytes
    sole_rows: Array  # of each group: its only record, or -1
    summed_groups: Array  # `groups` without the `sole_rows`

    @property
    def nbytes(self) -> int:
        return self.rows.nbytes + self.sole_rows.nbytes + 3 * self.groups.nbytes


class SelectedScores:
    """The part of `log` that belongs to the records at `rows`. Thread-safe.

    `row_positions` gives each row's position in record ID order, or -1 if it is not in the set.
    The caches and the kept tables grow with `log`, up to `max_cache_bytes` together.
    """

    def __init__(
        self,
        log: ScoreLog,
        rows: Array,
        row_positions: Array,
        kept: KeptTables,
        max_cache_bytes: int,
    ) -> None:
        self.log, self.rows, self.row_positions = log, rows, row_positions
        self.key_count, self.record_count = len(log.test_ids), len(rows)
        self.other: SelectedScores | None = None  # the same partition of the compared run
        segment_bytes = log.segments.nbytes + log.summaries.nbytes
        log_bytes = min(segment_bytes, _MAX_SEGMENT_BYTES_PER_RECORD * len(rows))
        log_bytes += sum(x.nbytes for x in (log.keys, log.passes, log.values, log.id_words))
        max_bytes = min(_CACHE_BYTES_PER_LOG_BYTE * log_bytes, max_cache_bytes // 4)
        max_bytes = max(_MIN_CACHE_BYTES, max_bytes)
        # The many arrays of slices are used briefly, and must not evict the tables that they need.
        self.cache, self.sample_cache = TableCache(max_bytes), TableCache(max_bytes // 2)
        self.score_count = len(log.passes) + len(log.values)  # in the whole index
        kept = choose_kept_tables(log, kept)
        self._row_summaries = kept.rows
        score_bytes = min(_KEPT_BYTES_PER_SCORE * self.score_count, max_cache_bytes // 2)
        self.tables = SnapshotTables(kept, max(2 * max_bytes, score_bytes))
        self._latest_log = kept.share_log(log)

    def pair_with(self, other: "SelectedScores") -> "SelectedScores":
        """Return these scores as one side of a comparison. The copy shares the caches."""
        paired = copy.copy(self)
        paired.other = other
        return paired

    @cache_attribute
    def _records(self) -> Array:
        return self._row_summaries.get_records(self.log, len(self.row_positions))

    @cache_attribute
    def _row_labels(self) -> Array:
        return np.minimum(self.row_positions, 0)

    @property
    def test_segments(self) -> Array:
        """By row: a segment that lists the record's tests."""
        return self._records["test_segment"]

    @cache_attribute
    def tags(self) -> TagTable:
        """The tags that the records give."""
        return self.cache.get_or_build("tags", lambda: TagTable(self.log, self.row_positions))

    @cache_attribute
    def other_keys(self) -> Array:
        """The index of each key in the other run, or the other run's key count."""
        assert self.other
        return self.other.log.find_tests(self.log)

    def join_column(self, other_column: Array, missing: float) -> Array:
        """Return the other run's value for each key of this run."""
        return np.append(other_column, other_column.dtype.type(missing)).take(self.other_keys)

    def get_executions(self, executions: Executions) -> ExecutionRows:
        """Return `executions` by row."""
        return self.cache.get_or_build(
            executions.digest,
            lambda: arrange_executions(
                executions, self.row_positions, self.log, self.test_segments
            ),
        )

    def get_row_groups(self, grouping: Grouping) -> RowGroups:
        """Return `grouping` by row."""
        key = "groups", grouping.digest, grouping.selection.executions.digest
        return self.cache.get_or_build(key, lambda: self._group_rows(grouping))

    def get_slots(self, metric: str, selection: ScoreSelection) -> Slots:
        """Return the attempts that count in each slot."""
        key, name = ("slots", selection.replaces_nulls), selection.executions.digest

        def select_slots() -> Slots:
            executions = self.get_executions(selection.executions)
            create = partial(SlotTable, key[1])
            entries = self._get_unselected_entries(metric, selection.executions)
            request = TableRequest(
                metric, key, create, entries, executions.units, 0, name, executions
            )
            with self.tables.open_table(request) as table:
                return table.slots

        return self.cache.get_or_build((metric, key, name), select_slots)

    def get_entries(self, metric: str, selection: ScoreSelection) -> Entries:
        """Return the entries of `metric` under `selection`."""
        key = "entries", metric, identify_entries(selection)
        entries = self.cache.get_or_build(key, lambda: self._build_entries(metric, selection))
        if (score := selection.imputed_score) is None:
            return entries
        ratios = entries.imputation.unplaced_ratios
        imputation = Imputation(float(not selection.is_indicator), 1.0, float(score), ratios)
        return entries._replace(imputation=imputation)

    def sum_by_key(self, metric: str, entries: Entries, workers: Array, name: Hashable) -> KeySums:
        """Return the sums of the records whose `workers` are not negative; see `TableRequest`."""
        scale = entries.choose_scale(np.flatnonzero(workers >= 0))
        request = build_request(entry_sums.KeySumTable, scale, metric, entries, workers, name)
        with self.tables.open_table(request) as table:
            return table.convert_sums(entries, self.key_count)

    def sum_by_record(self, query: queries.RecordSumsQuery) -> Array:
        """Return this partition's answer to `query`."""
        entries = self.get_entries(query.metric, query.selection)
        name = identify_entries(query.selection)
        scaling = float(query.lowest), float(query.unit), float(queries.RECORD_SUM_SCALE)
        labels, scaling = self._row_labels, scaling if query.has_sums else (0.0, 1.0, 0.0)
        request = build_request(
            entry_sums.RecordSumTable, scaling, query.metric, entries, labels, name
        )
        with self.tables.open_table(request) as table:
            sums = np.empty((4 if query.has_sums else 2, self.record_count), np.int64)
            entry_sums.gather_rows(table.sums.values, self.rows, sums)
            return sums

    def get_repeat_counts(self, metric: str, selection: ScoreSelection) -> Array:
        """Return `RepeatTable.convert_counts`."""
        name = "repeats", metric, selection.executions.digest, selection.replaces_nulls

        def count_repeats() -> Array:
            entries = self._select_attempts(metric, selection)
            is_placeholder = entries.state.codes & access.KIND_MASK >= access.PLACEHOLDER
            labels, scale = np.minimum(self.row_positions, 0), entries.choose_scale(self.rows)
            labels[is_placeholder] = -1
            request = build_request(
                entry_sums.RepeatTable, scale._replace(magnitude=1.0), metric, entries, labels, name
            )
            with self.tables.open_table(request) as table:
                counts = table.convert_counts(self.key_count).round(_COUNT_DECIMALS)
            # Another execution may continue a list. No trial lacks more than all of a test's do.
            absent_counts = (counts[:, FULL_SLOT_COUNT] - counts[:, SLOT_COUNT]).clip(0)
            min_lengths = np.floor(entries.rule.max_list_length - absent_counts)
            counts[:, SHORTEST_LIST] = np.maximum(counts[:, SHORTEST_LIST], min_lengths)
            return counts

        return self.cache.get_or_build(name, count_repeats)

    def _group_rows(self, grouping: Grouping) -> RowGroups:
        groups = np.full(len(self.row_positions), -1, np.int32)
        rows = self.rows.take(grouping.positions)
        groups[rows], sole_rows = grouping.groups, np.full(grouping.group_count, -1)
        is_alone = (np.bincount(grouping.groups) == 1).take(grouping.groups)
        summed_groups = groups.copy()
        sole_rows[grouping.groups[is_alone]], summed_groups[rows[is_alone]] = rows[is_alone], -1
        workers = np.arange(len(groups), dtype=np.int32)
        workers[groups < 0] = -1
        units = self.get_executions(grouping.selection.executions).trial_units
        if len(rows := np.flatnonzero((groups >= 0) & (units >= 0))):
            rows = rows[(np.bincount(units[rows]) > 1).take(units[rows])]
            _, firsts, pairs = np.unique(
                units[rows].astype(np.int64) << 32 | groups[rows],
                return_index=True,
                return_inverse=True,
            )
            workers[rows] = rows[firsts[pairs]]
        rows = np.flatnonzero(groups >= 0)
        return RowGroups(rows, groups, workers, hash_array(workers), sole_rows, summed_groups)

    def _get_unselected_entries(self, metric: str, executions: Executions) -> Entries:
        """Return the input of `SlotTable`."""

        def build_entries() -> Entries:
            segments, summaries = self._row_summaries.get_metric(self.log, self._records, metric)
            codes = self.get_executions(executions).codes.copy()
            min_length, max_length = _add_metric_flags(summaries, self.row_positions, codes)
            rule = Rule(0, min_length, max_length, False, 0.0, False)
            state = EntryState(segments, codes, NO_KEY_FACTORS)
            return Entries(self._latest_log, summaries, state, _NO_TIE_COUNTS, rule)

        return self.cache.get_or_build(("records", metric, executions.digest), build_entries)

    def _select_attempts(self, metric: str, selection: ScoreSelection) -> Entries:
        entries = self._get_unselected_entries(metric, selection.executions)
        codes, tie_counts = entries.state.codes & (access.HAS_TIE_LIST - 1), _NO_TIE_COUNTS
        if self.get_executions(selection.executions).has_units:
            ties, tie_counts, _ = self.get_slots(metric, selection)
            codes |= ties[: len(codes)]
        else:
            codes |= access.NO_TIES
        return entries._replace(state=entries.state._replace(codes=codes), tie_counts=tie_counts)

    def _build_entries(self, metric: str, selection: ScoreSelection) -> Entries:
        entries, null_score = self._select_attempts(metric, selection), selection.null_score
        rule = Rule(
            int(selection.repeat_limit),
            entries.rule.min_list_length,
            entries.rule.max_list_length,
            null_score is not None,
            float(null_score or 0),
            selection.imputed_score is not None and selection.max_attempt_count > 0,
        )
        entries, codes = entries._replace(rule=rule), entries.state.codes
        if selection.omits_reruns:
            codes[self.get_executions(selection.executions).is_rerun] |= access.IS_OMITTED
        has_unplaced = selection.executions.is_unplaced.any()
        if not (selection.max_attempt_count or has_unplaced):
            return entries
        factors = np.zeros((self.key_count, 2))
        if selection.max_attempt_count:
            factors[:, access.OMITTED_SHARE] = self._compute_missing_shares(metric, selection)
        entries = entries._replace(state=entries.state._replace(key_factors=factors))
        if not has_unplaced:
            return entries
        is_unplaced, weights = codes & access.KIND_MASK == UNPLACED_PLACEHOLDER, []
        for side in True, False:
            workers = np.arange(len(codes), dtype=np.int32)
            workers[(is_unplaced != side) | (self.row_positions < 0)] = -1
            name = side, identify_entries(selection)
            sums = self.sum_by_key(metric, entries, workers, name).sums
            weights.append(sums[access.SCORE_WEIGHT] + sums[access.NULL_WEIGHT])
        ratios, factors = _divide(*weights), factors.copy()
        factors[:, access.IS_PLACED] = weights[1] > 0
        imputation = entries.imputation._replace(unplaced_ratios=ratios)
        return entries._replace(
            state=entries.state._replace(key_factors=factors), imputation=imputation
        )

    def _compute_missing_shares(self, metric: str, selection: ScoreSelection) -> Array:
        """Return the share of each key's omitted repeats that is missing."""
        counts = self.get_repeat_counts(metric, selection)
        missing_counts = _limit_omitted_counts(counts, OMITTED_COUNT, selection)
        if selection.other:
            assert self.other
            other_counts = self.other.get_repeat_counts(metric, selection.other)
            omitted = _limit_omitted_counts(
                other_counts, entry_sums.SCORED_OMITTED_COUNT, selection.other
            )
            # The runs may have different numbers of workers, so they are compared by share.
            shares = self.join_column(_divide(omitted, omitted + other_counts[:, SLOT_COUNT]), 0)
            missing_counts -= shares * (missing_counts + counts[:, SLOT_COUNT])
        return _divide(missing_counts.round(_COUNT_DECIMALS).clip(0), counts[:, OMITTED_COUNT])


def choose_kept_tables(log: ScoreLog, kept: KeptTables) -> KeptTables:
    """Return `kept`, or temporary tables if `log` is small."""
    return kept if len(log.passes) + len(log.values) >= MIN_KEPT_SCORE_COUNT else KeptTables()


def identify_entries(selection: ScoreSelection) -> Hashable:
    """Return the same value for all selections that have the same entries.

    Imputing changes entries only if lists of repeats are unequal, and then alike for any score.
    """
    rule = selection.null_score, selection.replaces_nulls, selection.repeat_limit
    count = selection.max_attempt_count
    omissions = count and (count, selection.other, selection.imputed_score is None)
    return selection.executions.digest, rule, selection.omits_reruns, omissions


def _limit_omitted_counts(counts: Array, column: int, selection: ScoreSelection) -> Array:
    """A repeat that one execution omits is not missing if another of the same trial has it."""
    max_counts = np.minimum(counts[:, FULL_SLOT_COUNT], selection.max_attempt_count)
    limits = (max_counts - counts[:, SLOT_COUNT]).clip(0)
    omitted_counts: Array = np.minimum(counts[:, column], limits)
    return omitted_counts


def _divide(numerators: Array, denominators: Array) -> Array:
    """Return the quotients, and 0 where the denominator is 0."""
    quotients: Array = numerators / np.where(denominators, denominators, np.inf)
    return quotients


@compile_kernel
def _add_metric_flags(summaries: Any, row_positions: Any, codes: Any) -> tuple[int, int]:
    """Complete the `codes` of `ExecutionRows`, and return the two list lengths of a `Rule`.

    Unless a roster says how many, a record without a score has as many repeats as the others.
    """
    min_length, max_length = 0, 1
    for row, item in enumerate(summaries):
        if row_positions[row] >= 0 and (item.scored_count or codes[row] & access.KIND_MASK):
            length = item.list_length if item.scored_count else 1
            min_length = min(length, min_length or length)
            max_length = max(max_length, length)
    for row, item in enumerate(summaries):
        kind, is_padded = codes[row] & access.KIND_MASK, (item.scored_count == 0) & (min_length > 1)
        has_lists = (item.list_length > 1) | ((kind == 0) & (max_length > 1))
        is_complex = is_padded | has_lists | (kind == UNPLACED_PLACEHOLDER)
        codes[row] |= access.LACKS_METRIC * ((kind == 0) & (not item.has_metric))
        codes[row] |= access.IS_PADDED * is_padded | access.IS_COMPLEX * is_complex
    return max(1, min_length), max_length

"""Arranges the records that share a prompt, an observation or a base model into factors.

The IDs alone give the factors. One is *ambiguous* if the IDs may have its sets by chance, or if
they may be the tests' own inputs. Its term is scaled by the size of its effects, and only widens.
"""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec import structs

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.design.factors import Factor, RecordSet, rate_minority
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.design.score_overlaps import rank_records
from forkline.pooling.numerics.arithmetic import has_ties
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.numerics.key_groups import (
    find_first_rows,
    number_keys,
    sort_rows,
)
from forkline.pooling.queries.evidence_queries import KeyedSums, Rounds, gather_rounds
from forkline.pooling.queries.holder_queries import SETTING_KINDS
from forkline.pooling.queries.score_queries import (
    CONTEXT_GROUPS_PER_RECORD,
    FULL_CONTEXT_SHARE,
    LABEL_HASH_BITS,
    ContextQuery,
    Grouping,
    HolderSetsQuery,
)
from forkline.pooling.structure.disjoint_sets import arrange_factors
from forkline.pooling.structure.input_sets import (
    classify_holder_sets,
    find_shard_sets,
    rate_heterogeneity,
)
from forkline.records.record_layout import KIND_MASKS, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

_CONTEXT_KINDS = sorted({*KIND_MASKS.values(), UNSPECIFIED_KIND_MASK} - {TEST_CASE_MASK})
# Among observations that are listed by test, a setting is one that divides nearly all records.
# If none does, one that divides fewer records is ambiguous.
_MIN_DIVIDED_SHARE, _MIN_DIFFERING_SHARE = 0.9, 0.4
# The search for divisions reads this many sets of each record, or more within the limit for all.
_MIN_SEARCHED_SET_COUNT, _MAX_SEARCHED_SET_COUNT, _MAX_MEMBER_COUNT = 32, 512, 2**18


def find_context_factors(records: RecordSet, scores: MetricScores) -> Rounds[list[Factor]]:
    """Return factors of disjoint sets of records that share an ID. No kind displaces another."""
    columns = records.columns
    kinds = _CONTEXT_KINDS if columns.metrics.max_context_size else []
    rows = yield from gather_rounds(
        _find_kind_factors(records, scores, kind)
        for kind in kinds
        if columns.view_sizes[kind].any()
    )
    return [factor for row in rows for factor in row]


def _find_kind_factors(records: RecordSet, scores: MetricScores, kind: int) -> Rounds[list[Factor]]:
    if kind in records.derived:
        return list(records.derived[kind])
    # The setting of one record counts only in a run of one branch, which has no other term for it.
    min_holder_count = 1 if kind & SETTING_KINDS else 2
    branches = scores.build_sample(records).grouping
    ranks = np.arange(len(records.columns.estimates), dtype=np.int32)
    query = HolderSetsQuery(scores.metric, branches, ranks, kind, min_holder_count)
    setting_labels, ambiguous_labels, test_sets = yield from _list_sets(records, query)
    can_overlap = records.columns.view_sizes[kind].max() > 1
    if can_overlap and has_ties(np.r_[setting_labels, ambiguous_labels] >> LABEL_HASH_BITS):
        # The hashes order equally even sets, so they must not depend on record IDs.
        query = structs.replace(query, ranks=(yield from rank_records(records, scores)))
        setting_labels, ambiguous_labels, test_sets = yield from _list_sets(records, query)
    rows, ambiguous_rows = yield from _arrange_ambiguous_sets(
        records, query, ambiguous_labels, test_sets
    )
    rater, rated_rows = _SetRater(records, scores), []
    for row in ambiguous_rows:
        rated_rows.append((row, (yield from rater.rate_sets(row))))
    if len(setting_labels):
        labels, shares = yield from _rank_sets(records, query, setting_labels)
        rows += _arrange_sets(labels * (shares >= FULL_CONTEXT_SHARE))
        partial_rows = _arrange_sets(labels * (shares < FULL_CONTEXT_SHARE))
        rows += filter(_divides_records, partial_rows)
        if labels[:, 1].any():
            covers, rated_covers = yield from _find_covers(rater, query, setting_labels, labels)
            rows += [x for x in covers if not any(_have_equal_groups(x, row) for row in rows)]
            rated_rows += rated_covers
            if not any(np.bincount(cover)[cover].min() > 1 for cover in covers):
                for row in filter(_divides_some_records, partial_rows):
                    rated_rows.append((row, (yield from rater.rate_sets(np.arange(len(row))))))
    factors, has_local_setting = [], None
    for row, rating in [*((row, 1.0) for row in rows), *rated_rows]:
        if not rating:
            continue
        # An ID that only a few records lack is common to the run, unless they have another one.
        has_several_sets = np.count_nonzero(np.bincount(row)[1:]) > 1
        relevance = 1.0 if has_several_sets else rate_minority(row, records.test_counts)
        if relevance < 1 and kind & SETTING_KINDS and 2 * np.count_nonzero(row) > len(row):
            if has_local_setting is None:
                has_local_setting = yield from _find_local_settings(records, query, setting_labels)
            relevance = 1.0 if has_local_setting[row == 0].any() else relevance
        if relevance:
            factors.append(records.build_factor("context", row, relevance * rating))
    if query.ranks is ranks and not rater.moments:  # No score was read, so any metric has these.
        records.derived[kind] = factors
    return factors


def _list_sets(
    records: RecordSet, query: HolderSetsQuery
) -> Rounds[tuple[Integers, Integers, KeyedSums]]:
    """Return the labels of settings' sets, those of ambiguous sets, and the tests' sets."""
    id_counts = records.columns.view_sizes[query.kind][records.positions]
    [id_sets] = yield [query]
    if not len(id_sets.keys) or 2 * id_counts.sum() <= records.test_counts.sum():
        return id_sets.keys, id_sets.keys[:0], KeyedSums(id_sets.keys[:0], id_sets.sums[:0])
    [test_sets] = yield [structs.replace(query, kind=TEST_CASE_MASK)]
    return *classify_holder_sets(id_sets, test_sets), test_sets


def _rank_sets(
    records: RecordSet,
    query: HolderSetsQuery,
    labels: Integers,
    set_count: int = CONTEXT_GROUPS_PER_RECORD,
) -> Rounds[list[Integers]]:
    """Return the `set_count` most even of each record's sets among `labels`, and their shares."""
    set_count = min(set_count, int(records.columns.view_sizes[query.kind].max()) + 1)
    [answer] = yield [ContextQuery(query, labels, records.all_test_counts, set_count)]
    return np.split(answer[records.positions], 2, axis=1)


def _find_local_settings(
    records: RecordSet, query: HolderSetsQuery, known_labels: Integers
) -> Rounds[Array]:
    """Return whether each record may have a setting whose set is not among `known_labels`.

    `query` omits the sets within one of several branches, such as that of a single record.
    """
    groups, selection = np.zeros_like(records.positions), query.branches.selection
    query = structs.replace(
        query, branches=Grouping.from_groups(records.positions, groups, selection)
    )
    setting_labels, ambiguous_labels, _ = yield from _list_sets(records, query)
    if not len(labels := np.setdiff1d(np.r_[setting_labels, ambiguous_labels], known_labels)):
        return np.zeros(len(records.positions), np.bool_)
    labels, _ = yield from _rank_sets(records, query, labels, set_count=1)
    return labels[:, 0] > 0


def _divides_records(row: Integers) -> bool:
    """Return whether the sets of a factor hold nearly all records, and none does so alone."""
    sizes = np.bincount(row)[1:]
    return bool(sizes.max() < _MIN_DIVIDED_SHARE * len(row) <= sizes.sum())


def _divides_some_records(row: Integers) -> bool:
    """Return whether a factor has several sets, with too few records for `_divides_records`."""
    share = np.count_nonzero(row) / len(row)
    return bool(_MIN_DIFFERING_SHARE <= share < _MIN_DIVIDED_SHARE and np.ptp(row[row > 0]))


def _arrange_ambiguous_sets(
    records: RecordSet, query: HolderSetsQuery, labels: Integers, test_sets: KeyedSums
) -> Rounds[tuple[list[Integers], list[Integers]]]:
    """Return the factors of the sets with `labels` that are shards, and those of the others."""
    if not len(labels):
        return [], []
    labels, _ = yield from _rank_sets(records, query, labels)
    shard_labels = find_shard_sets(np.nonzero(labels)[0], labels[labels > 0], test_sets)
    is_shard = np.isin(labels, shard_labels) & bool(query.kind & SETTING_KINDS)
    return _arrange_sets(labels * is_shard), _arrange_sets(labels * ~is_shard)


@dataclass
class _SetRater:
    records: RecordSet
    scores: MetricScores
    moments: tuple[Array, ...] = ()  # the rows with a score, their means and their variances

    def rate_sets(self, row: Integers) -> Rounds[float]:
        """Return the weight of an ambiguous factor, which has the set `row` of each record."""
        if not self.moments:
            column, positions = (yield from self.scores.load_column()), self.records.positions
            _, rows, own_rows = np.intersect1d(positions, column.positions, return_indices=True)
            variances = 1 / column.compute_precisions(0, first_only=False)[own_rows]
            self.moments = rows, column.compute_estimates()[own_rows], variances
        return rate_heterogeneity(row[self.moments[0]], *self.moments[1:])


def _find_covers(
    rater: _SetRater, query: HolderSetsQuery, all_labels: Integers, labels: Integers
) -> Rounds[tuple[list[Integers], list[tuple[Integers, float]]]]:
    """Return the factors in which nearly every record has a set, and ambiguous ones with a weight.

    Other IDs can displace the sets of such a factor from `labels`, the answer of `_rank_sets`, or
    from the greedy packing.
    """
    record_count = len(labels)
    if record_count <= (100 * len(all_labels) ** 2).bit_length():
        return [], []  # two of so many sets can be complements by chance
    if labels[:, -1].any():
        set_count = max(_MIN_SEARCHED_SET_COUNT, _MAX_MEMBER_COUNT // record_count)
        set_count = min(set_count, _MAX_SEARCHED_SET_COUNT)
        labels, _ = yield from _rank_sets(rater.records, query, all_labels, set_count)
    flags = np.zeros((2, len(all_labels)), np.bool_)
    covers = _search_covers(labels[:, :_MIN_SEARCHED_SET_COUNT], record_count, flags)
    # Among more sets, or without some records, many divisions arise by chance.
    # The effects of the sets that are found make those of such a division differ too.
    ratings, rated_covers = [], []
    for row in covers:
        ratings.append((yield from rater.rate_sets(row)))
    for min_count in (record_count, math.ceil(_MIN_DIVIDED_SHARE * record_count)):
        if unexplained_share := 1 - max(ratings, default=0):
            for row in _search_covers(labels, min_count, flags):
                ratings.append((yield from rater.rate_sets(row)))
                rated_covers.append((row, unexplained_share * ratings[-1]))
    return covers, rated_covers


def _search_covers(labels: Integers, min_count: int, all_flags: Array) -> list[Integers]:
    """Return factors of the sets in `labels` that hold at least `min_count` records.

    `all_flags` keeps the state of `arrange_factors`, so that no later search uses the same sets.
    """
    # A set is complete if it divides the records more evenly than the last of each full row.
    labels = labels * (labels >> LABEL_HASH_BITS > labels[:, -1].max() >> LABEL_HASH_BITS)
    if not labels.any():
        return []
    members, starts = _list_members(labels)
    factors = np.empty((CONTEXT_GROUPS_PER_RECORD, len(labels)), np.int64)
    flags = all_flags[:, : len(starts) - 1].copy()
    count = arrange_factors(members, starts, (min_count, len(labels), len(labels)), flags, factors)
    all_flags[:, : len(starts) - 1] = flags
    return list(filter(_divides_records, factors[:count] + 1))


def _have_equal_groups(row: Integers, other_row: Integers) -> bool:
    return np.array_equal(find_first_rows(row), find_first_rows(other_row))


def _arrange_sets(labels: Integers) -> list[Integers]:
    """Return each factor's set of each record, or 0. `labels` has a row for each record."""
    if not labels.any():
        return []
    factor_labels = np.zeros((CONTEXT_GROUPS_PER_RECORD, len(labels)), np.int64)
    _assign_sets(*_list_members(labels), factor_labels)
    return [row for row in factor_labels if row.any()]


def _list_members(labels: Integers) -> tuple[Integers, Integers]:
    """Return the records of each set, the most even set first, and the offset of each set."""
    cells = np.flatnonzero(labels != 0)
    sets = number_keys(-labels.ravel()[cells])[1]
    return sort_rows(cells // labels.shape[1], sets), np.append(0, np.cumsum(np.bincount(sets)))


@compile_kernel
def _assign_sets(records: Array, starts: Array, factor_labels: Any) -> None:
    """Put each set in the first factor that has none of its records."""
    for index in range(len(starts) - 1):
        members = records[starts[index] : starts[index + 1]]
        for labels in factor_labels:
            is_free = True
            for record in members:
                is_free &= labels[record] == 0
            if is_free:
                for record in members:
                    labels[record] = index + 1
                break

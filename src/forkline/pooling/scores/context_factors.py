"""Arranges the records that share a prompt, an observation or a base model into factors."""

from dataclasses import replace
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.means.setting_factors import arrange_factors
from forkline.pooling.queries import Integers, Rounds, gather_rounds
from forkline.pooling.scores.factors import Factor, RecordSet, rate_minority
from forkline.pooling.scores.input_sets import classify_holder_sets, has_heterogeneous_sets
from forkline.pooling.scores.score_queries import (
    CONTEXT_GROUPS_PER_RECORD,
    FULL_CONTEXT_SHARE,
    LABEL_HASH_BITS,
    SETTING_KINDS,
    ContextQuery,
    HolderSetsQuery,
)
from forkline.records.record_layout import KIND_MASKS, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

_CONTEXT_KINDS = sorted({*KIND_MASKS.values(), UNSPECIFIED_KIND_MASK} - {TEST_CASE_MASK})
# Among observations that are listed by test, a setting is one that divides nearly all records.
_MIN_DIVIDED_SHARE = 0.9
_MAX_EXTRA_PAGE_COUNT = 3  # of CONTEXT_GROUPS_PER_RECORD sets each, in the search for exact covers


def find_context_factors(records: RecordSet, metric: str) -> Rounds[list[Factor]]:
    """Return factors of disjoint sets of records that share an ID. No kind displaces another."""
    columns = records.columns
    kinds = _CONTEXT_KINDS if columns.metrics.max_context_size else []
    rows = yield from gather_rounds(
        _find_kind_factors(records, metric, kind)
        for kind in kinds
        if columns.view_sizes[kind].any()
    )
    return [factor for row in rows for factor in row]


def _find_kind_factors(records: RecordSet, metric: str, kind: int) -> Rounds[list[Factor]]:
    branches = records.tree_factors[0].grouping
    id_counts = records.columns.view_sizes[kind][records.positions]
    is_listed_by_test = 2 * id_counts.sum() > records.test_counts.sum()
    # The setting of one record counts only in a run of one branch, which has no other term for it.
    min_holder_count = 1 if kind & SETTING_KINDS and not is_listed_by_test else 2
    query = HolderSetsQuery(metric, branches, kind, min_holder_count)
    [id_sets] = yield [query]
    labels, ambiguous_labels = id_sets.keys, id_sets.keys[:0]
    if is_listed_by_test and len(labels):
        [test_sets] = yield [HolderSetsQuery(metric, branches, TEST_CASE_MASK, min_holder_count)]
        labels, ambiguous_labels = classify_holder_sets(id_sets, test_sets)
    rows = yield from _arrange_ambiguous_sets(records, query, ambiguous_labels)
    if len(labels):
        context_query = ContextQuery(query, labels, records.columns.metrics.test_counts)
        [answer] = yield [context_query]
        labels, shares = np.split(answer[records.positions], [CONTEXT_GROUPS_PER_RECORD], axis=1)
        rows += _arrange_sets(records, labels * (shares >= FULL_CONTEXT_SHARE))
        partial_rows = _arrange_sets(records, labels * (shares < FULL_CONTEXT_SHARE))
        rows += filter(_divides_records, partial_rows)
        if labels[:, 1].any():
            for cover in (yield from _find_exact_covers(records, context_query, labels)):
                if not any(_have_equal_groups(cover, row) for row in rows):
                    rows.append(cover)
    factors = []
    for row in rows:
        # An ID that only a few records lack is common to the run, unless they have another one.
        has_several_sets = len(np.unique(row[row > 0])) > 1
        if relevance := 1.0 if has_several_sets else rate_minority(row, records.test_counts):
            factors.append(records.build_factor("context", row, relevance))
    return factors


def _divides_records(row: Integers) -> bool:
    """Return whether the sets of a factor hold nearly all records, and none does so alone."""
    sizes = np.bincount(row)[1:]
    return bool(sizes.max() < _MIN_DIVIDED_SHARE * len(row) <= sizes.sum())


def _arrange_ambiguous_sets(
    records: RecordSet, query: HolderSetsQuery, labels: Integers
) -> Rounds[list[Integers]]:
    """Return the factors of the sets with `labels` that differ in score."""
    if not len(labels):
        return []
    metrics = records.columns.metrics
    [answer] = yield [ContextQuery(query, labels, metrics.test_counts)]
    column = metrics.by_name[query.metric]
    _, rows, column_rows = np.intersect1d(records.positions, column.positions, return_indices=True)
    estimates = column.compute_estimates()[column_rows]
    variances = 1 / column.compute_precisions(0, first_only=False)[column_rows]
    return [
        row
        for row in _arrange_sets(records, answer[records.positions, :CONTEXT_GROUPS_PER_RECORD])
        if has_heterogeneous_sets(row[rows], estimates, variances)
    ]


def _find_exact_covers(
    records: RecordSet, query: ContextQuery, page: Integers
) -> Rounds[list[Integers]]:
    """Return the factors in which each record has a set. `page` has the labels that `query` gave.

    Other IDs can displace the sets of such a factor from that page, or from the greedy packing.
    """
    record_count, pages = len(page), []
    if record_count <= (100 * len(query.labels) ** 2).bit_length():
        return []  # two of so many sets can be complements by chance
    for page_index in range(_MAX_EXTRA_PAGE_COUNT + 1):
        # A set is complete if it divides the records more evenly than the last of each full row.
        cutoff = page[:, -1].max() >> LABEL_HASH_BITS
        pages.append(page * (page >> LABEL_HASH_BITS > cutoff))
        balances = query.labels >> LABEL_HASH_BITS
        query = replace(query, labels=query.labels[balances <= min(cutoff, balances.max() - 1)])
        if not len(query.labels) or page_index == _MAX_EXTRA_PAGE_COUNT:
            break
        [answer] = yield [query]
        page = answer[records.positions, :CONTEXT_GROUPS_PER_RECORD]
    if not (labels := np.hstack(pages)).any():
        return []
    members, starts = _list_members(records, labels)
    factors = np.empty((CONTEXT_GROUPS_PER_RECORD, record_count), np.int64)
    flags = np.zeros((2, len(starts) - 1), np.bool_)
    limits = record_count, record_count, record_count
    count = arrange_factors(members, starts, limits, flags, factors)
    return list(filter(_divides_records, factors[:count] + 1))


def _have_equal_groups(row: Integers, other_row: Integers) -> bool:
    pair_count = len(np.unique(row * (other_row.max() + 1) + other_row))
    return pair_count == len(np.unique(row)) == len(np.unique(other_row))


def _arrange_sets(records: RecordSet, labels: Integers) -> list[Integers]:
    """Return each factor's set of each record, or 0. `labels` has a row for each record."""
    if not labels.any():
        return []
    factor_labels = np.zeros((CONTEXT_GROUPS_PER_RECORD, len(labels)), np.int64)
    _assign_sets(*_list_members(records, labels), factor_labels)
    return [row for row in factor_labels if row.any()]


def _list_members(records: RecordSet, labels: Integers) -> tuple[Integers, Integers]:
    """Return the records of each set, the most even set first, and the offset of each set."""
    rows, columns = np.nonzero(labels)
    distinct_labels, sets = np.unique(labels[rows, columns], return_inverse=True)
    # Ties go by scores, because the hash in a label depends on the workers' names.
    fingerprints = np.bincount(sets, records.fingerprints[rows])
    sets = np.argsort(np.lexsort((fingerprints, -(distinct_labels >> LABEL_HASH_BITS))))[sets]
    return rows[np.argsort(sets, kind="stable")], np.r_[0, np.cumsum(np.bincount(sets))]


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

"""Arranges the records that share a prompt, an observation or a base model into factors."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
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
        [answer] = yield [ContextQuery(query, labels, records.columns.metrics.test_counts)]
        labels, shares = np.split(answer[records.positions], [CONTEXT_GROUPS_PER_RECORD], axis=1)
        rows += _arrange_sets(records, labels * (shares >= FULL_CONTEXT_SHARE))
        partial_rows = _arrange_sets(records, labels * (shares < FULL_CONTEXT_SHARE))
        rows += filter(_divides_records, partial_rows)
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
    """Return the factors of the sets with `labels` that divide the records and differ in score."""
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
        if _divides_records(row) and has_heterogeneous_sets(row[rows], estimates, variances)
    ]


def _arrange_sets(records: RecordSet, labels: Integers) -> list[Integers]:
    """Return each factor's set of each record, or 0. `labels` has a row for each record."""
    rows, columns = np.nonzero(labels)
    if not len(rows):
        return []
    distinct_labels, sets = np.unique(labels[rows, columns], return_inverse=True)
    # Ties go by scores, because the hash in a label depends on the workers' names.
    fingerprints = np.bincount(sets, records.fingerprints[rows])
    sets = np.argsort(np.lexsort((fingerprints, -(distinct_labels >> LABEL_HASH_BITS))))[sets]
    factor_labels = np.zeros((CONTEXT_GROUPS_PER_RECORD, len(labels)), np.int64)
    starts = np.r_[0, np.cumsum(np.bincount(sets))]
    _assign_sets(rows[np.argsort(sets, kind="stable")], starts, factor_labels)
    return [row for row in factor_labels if row.any()]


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

"""Finds the records that may be retries which carry the good scores of an earlier record over.

Among records on the same tests, one *may continue* another if it is nowhere worse, or keeps all of
the other's best scores. Independent records on short shards do so by chance, so nothing is
concluded from it: the carry-over bound only covers the means without such records.
"""

import numpy as np

from forkline.pooling.index import score_index
from forkline.pooling.index.arrays import Array
from forkline.pooling.queries import Floats, Integers, Rounds
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.metric_scores import MetricScores
from forkline.pooling.scores.score_queries import Grouping
from forkline.pooling.structure.key_groups import (
    find_first_rows,
    number_labels,
    sort_rows,
)
from forkline.pooling.undeclared import bound_queries as queries
from forkline.pooling.undeclared.bound_queries import CarriedRecords

_MAX_PAIR_COUNT = 2**20  # every pair of up to 1,024 records is compared
_MIN_REFERENCE_COUNT = 4


def find_carried_records(
    records: RecordSet, scores: MetricScores, column: MetricColumn, is_declared: bool
) -> Rounds[CarriedRecords | None]:
    """Return the groups of `records` in which some record may continue another, if any."""
    all_groups = records.group_equal_tests(is_declared)[column.positions]
    column_rows = np.flatnonzero(all_groups >= 0)
    column_rows = sort_rows(column_rows, column.positions[column_rows])
    positions, groups = column.positions[column_rows], number_labels(all_groups[column_rows])[1]
    # A clone continues its original, and needs no comparison.
    hashed = score_index.FINGERPRINT, score_index.LIST_FINGERPRINT
    column = MetricColumn(
        positions, column.test_counts[column_rows], column.summaries.take(column_rows, 0)
    )
    means, words = column.compute_estimates(), column.summaries.view(np.int64).T
    clones = find_first_rows(groups, *words[[*hashed]], means.view(np.int64), column.test_counts)
    originals = np.flatnonzero(clones == np.arange(len(clones)))
    is_varied = np.bincount(groups[originals])[groups] > 1
    if not is_varied.any():
        return None

    def group_rows(rows: Integers) -> tuple[Integers, Grouping]:
        """Return `rows` in the order of their groups and means, and their grouping."""
        rows = rows[np.lexsort((means[rows], groups[rows]))]
        numbers, ranks = number_labels(groups[rows])[1], np.arange(len(rows))
        return rows, Grouping.from_sorted(positions[rows], numbers, ranks, scores.selection)

    rows, grouping = group_rows(originals[is_varied[originals]])
    best_scores = np.zeros((2, len(records.columns.estimates)))
    best_scores[:, positions] = column.summaries[:, [score_index.HIGHEST, score_index.LOWEST]].T
    count = max(_MIN_REFERENCE_COUNT, _MAX_PAIR_COUNT // len(rows))
    count = min(count, int(np.bincount(grouping.groups).max()) - 1)
    [flags] = yield [queries.RecordPairsQuery(scores.metric, grouping, best_scores, count)]
    is_first = np.zeros((2, len(positions)), np.bool_)
    for side, sign in enumerate((1, -1)):
        order = rows[::sign]
        is_first[side, order] = ~_may_continue(
            groups[order], sign * means[order], flags[side, ::sign]
        )
    min_weights = is_first[:, clones] / np.bincount(clones)[clones]
    is_affected = is_varied & (np.bincount(groups, min_weights.min(axis=0) < 1)[groups] > 0)
    if not is_affected.any():
        return None
    rows, grouping = group_rows(np.flatnonzero(is_affected))
    weights = [
        _minimize_means(grouping.groups, sign * means[rows], min_weights[side, rows])
        for side, sign in enumerate((1, -1))
    ]
    return CarriedRecords(grouping, np.array(weights))


def _may_continue(groups: Integers, means: Floats, flags: Array) -> Array:
    """Return whether each record may continue one with a lower mean. `means` ascend in a group."""
    is_start, reference_count = np.diff(groups, prepend=-1) != 0, flags.shape[1]
    starts, groups = np.flatnonzero(is_start), np.cumsum(is_start) - 1
    references = np.minimum(
        starts[groups, None] + np.arange(reference_count), np.arange(len(means))[:, None]
    )
    best_flags = flags & (queries.HAS_BEST_SCORE | queries.CHANGES_BEST_SCORE)
    is_pair = (flags & queries.HAS_WORSE_SCORE == 0) | (best_flags == queries.HAS_BEST_SCORE)
    may_continue: Array = (is_pair & (means[references] < means[:, None])).any(axis=1)
    # If a large group continues its references, its other records may continue each other.
    is_large = np.bincount(groups) > reference_count + 1
    is_suspect = (is_large & (np.bincount(groups, may_continue) > 0))[groups]
    may_continue |= is_suspect & (means > means[references[:, -1]])
    return may_continue


def _minimize_means(groups: Array, means: Floats, min_weights: Floats) -> Floats:
    """Return the weights, from `min_weights` to 1, that give each group its lowest mean."""
    weights = np.ones_like(min_weights)
    while True:  # Lowering the weights above a group's mean lowers it, until none is left.
        group_means = np.bincount(groups, means * weights) / np.bincount(groups, weights)
        if not (is_lowered := (weights > min_weights) & (means >= group_means[groups])).any():
            return weights
        weights[is_lowered] = min_weights[is_lowered]

"""Finds the records that may be retries which carry the good scores of an earlier record over.

Among records on the same tests, one *may continue* another if it is nowhere worse, or keeps all of
the other's best scores. Independent records on short shards do so by chance, so nothing is
concluded from it: the carry-over bound only covers the means without such records.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.index import score_index
from forkline.pooling.index.metric_columns import MetricColumn
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.numerics.key_groups import (
    find_first_rows,
    number_labels,
    sort_rows,
)
from forkline.pooling.queries import bound_queries as queries
from forkline.pooling.queries.bound_queries import CarriedRecords
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.score_queries import Grouping

_MAX_PAIR_COUNT = 2**20  # every pair of up to 1,024 records is compared
_MIN_REFERENCE_COUNT = 4
_KEEPS_BEST_SCORES = queries.HAS_WORSE_SCORE | queries.HAS_BEST_SCORE


def find_carried_records(
    records: RecordSet, scores: MetricScores, column: MetricColumn, is_declared: bool
) -> Rounds[CarriedRecords | None]:
    """Return the groups of `records` in which some record may continue another, if any."""
    all_groups = records.group_equal_tests(is_declared)[column.positions]
    if not len(indexes := np.flatnonzero(all_groups >= 0)):
        return None
    indexes = sort_rows(indexes, column.positions[indexes])
    column, groups = column.select_records(indexes), number_labels(all_groups[indexes])[1]
    # A clone continues its original, and needs no comparison.
    means, hashed = (
        column.compute_estimates(),
        (score_index.FINGERPRINT, score_index.LIST_FINGERPRINT),
    )
    contents = (item.view(np.int64) for item in (means, *map(column.get_field, hashed)))
    clones = find_first_rows(groups, column.test_counts, *contents)
    is_original = clones == np.arange(len(clones))
    if not (is_varied := np.bincount(groups, is_original)[groups] > 1).any():
        return None
    order = np.lexsort((means, groups))

    def group_rows(is_kept: Array) -> tuple[Integers, Grouping]:
        """Return the kept rows in the order of their groups and means, and their grouping."""
        rows = order[is_kept[order]]
        numbers = number_labels(groups[rows])[1]
        return rows, Grouping.from_groups(column.positions[rows], numbers, scores.selection)

    rows, grouping = group_rows(is_original & is_varied)
    best_scores = np.zeros((2, len(records.columns.estimates)))
    for side, field in enumerate((score_index.HIGHEST, score_index.LOWEST)):
        best_scores[side, column.positions] = column.get_field(field)
    sizes, count = (
        np.bincount(grouping.groups),
        max(_MIN_REFERENCE_COUNT, _MAX_PAIR_COUNT // len(rows)),
    )
    count = min(count, int(sizes.max()) - 1)
    [flags] = yield [queries.RecordPairsQuery(scores.metric, grouping, best_scores, count)]
    is_first = np.zeros((2, len(means)), np.bool_)
    _mark_first_records(rows, sizes, means, flags.copy(), is_first)
    min_weights = is_first.take(clones, axis=1) / np.bincount(clones)[clones]
    is_affected = is_varied & (np.bincount(groups, np.minimum(*min_weights) < 1)[groups] > 0)
    if not is_affected.any():
        return None
    rows, grouping = group_rows(is_affected)
    weights = np.ones((2, len(rows)))
    _minimize_means(np.bincount(grouping.groups), means[rows], min_weights.take(rows, 1), weights)
    return CarriedRecords(grouping, weights)


@compile_kernel
def _mark_first_records(rows: Any, sizes: Any, means: Any, flags: Any, is_first: Any) -> None:
    """Mark, by side, the records that can continue none with a worse mean."""
    start, reference_count = 0, flags.shape[2]
    for size in sizes:
        for side in range(2):
            sign, first, is_suspect = 1 - 2 * side, start + side * (size - 1), False
            for rank in range(size):
                row, may_continue = rows[first + sign * rank], False
                for other in range(min(rank, reference_count)):
                    pair = flags[side, first + sign * rank, other]
                    keeps_best = pair | queries.HAS_WORSE_SCORE == _KEEPS_BEST_SCORES
                    if keeps_best or not pair & queries.HAS_WORSE_SCORE:
                        may_continue |= sign * means[rows[first + sign * other]] < sign * means[row]
                is_first[side, row], is_suspect = not may_continue, is_suspect or may_continue
            # If a large group continues its references, its other records may continue each other.
            if is_suspect and size > reference_count + 1:
                limit = sign * means[rows[first + sign * (reference_count - 1)]]
                for row in rows[start : start + size]:
                    is_first[side, row] &= sign * means[row] <= limit
        start += size


@compile_kernel
def _minimize_means(sizes: Any, means: Any, min_weights: Any, weights: Any) -> None:
    """Lower `weights` from 1 toward `min_weights`, to give each group its worst mean by side."""
    start = 0
    for size in sizes:
        for side in range(2):
            sign, is_lowered = 1 - 2 * side, True
            while is_lowered:  # Lowering the weights above a group's mean lowers it.
                total, weight, is_lowered = 0.0, 0.0, False
                for i in range(start, start + size):
                    total, weight = (
                        total + sign * means[i] * weights[side, i],
                        weight + weights[side, i],
                    )
                for i in range(start, start + size):
                    if (
                        weights[side, i] > min_weights[side, i]
                        and sign * means[i] >= total / weight
                    ):
                        weights[side, i], is_lowered = min_weights[side, i], True
        start += size

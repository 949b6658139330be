"""Measures the weight of each scored record where workers share tests.

Each distinct test counts once. A worker's weight therefore comes mostly from its private tests,
and workers with nearly equal test counts can differ severalfold in weight.
"""

import numpy as np

from forkline.pooling.design.factors import RecordSet, are_siblings_uneven
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.key_groups import list_distinct_rows
from forkline.pooling.queries.evidence_queries import PlannedEvidenceQuery, Rounds, map_queries
from forkline.pooling.queries.moment_queries import RecordSharesQuery
from forkline.pooling.structure.linked_executions import link_executions


def sum_test_shares(
    records: RecordSet, scores: MetricScores, may_share_tests: bool
) -> Rounds[Array | None]:
    """Return three rows by record, or None if the test counts show evenness.

    The first is the answer to `RecordSharesQuery`, and the others are the `LinkedExecutions`.
    """
    columns, positions = records.columns, records.positions
    if records.branch_depth == 0 or not may_share_tests:
        return None
    if not (
        np.ptp(columns.node_indexes[positions]) and np.ptp(columns.test_set_indexes[positions])
    ):
        return None
    [shares] = yield [RecordSharesQuery(scores.build_sample(records))]
    # If each test set has one weight, workers differ only in how many others repeat theirs.
    rows = positions[records.distinct_rows]
    sets, weights = columns.test_set_indexes[rows], shares[rows].astype(np.float64)
    is_uneven = are_siblings_uneven(np.zeros(sets.max() + 1, np.int64), sets, weights)
    if not is_uneven:
        return None
    all_sets = columns.test_set_indexes
    links = np.array(
        (yield from map_queries(PlannedEvidenceQuery, link_executions(all_sets, rows)))
    )
    # Imputed scores add records that are not among `rows`. Their test sets give their labels.
    labels = np.tile(links.max() + 1 + np.arange(all_sets.max() + 1), (2, 1))
    labels[:, sets] = links
    labels = labels[:, all_sets]
    labels[:, rows] = links
    return np.array([shares, *labels])


def omit_linked_groups(test_shares: Array | None) -> Array | None:
    """Return `test_shares` in which each shard is a group of its own."""
    return None if test_shares is None else test_shares[[0, 1, 1]]


def has_shards_in_subforks(records: RecordSet, test_shares: Array) -> bool:
    """Return whether a linked group has workers in several forks, some of them below a branch.

    Equal weights for small forks would then give the group more than the weight of one worker.
    """
    rows, columns, branches = records.distinct_rows, records.columns, records.branches
    positions = records.positions[rows]
    groups, forks = test_shares[2, positions], columns.node_parents[columns.node_indexes[positions]]
    is_split = np.bincount(groups[list_distinct_rows(groups, forks)])[groups] > 1
    return bool((is_split & (forks > branches.labels[branches.record_groups[rows]])).any())

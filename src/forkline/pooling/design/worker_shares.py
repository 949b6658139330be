"""Measures the weight of each scored record where workers share tests.

Each distinct test counts once. A worker's weight therefore comes mostly from its private tests,
and workers with nearly equal test counts can differ severalfold in weight.
"""

import math

import numpy as np

from forkline.pooling.design.factors import RecordSet, are_siblings_uneven
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import PlannedEvidenceQuery, Rounds
from forkline.pooling.queries.holder_queries import HolderRangeQuery
from forkline.pooling.queries.moment_queries import RecordSharesQuery
from forkline.records.record_layout import TEST_CASE_MASK


def sum_test_shares(
    records: RecordSet, scores: MetricScores, may_share_tests: bool
) -> Rounds[Array | None]:
    """Return two rows by record, or None if the test counts show evenness.

    The first is the answer to `RecordSharesQuery`, and the second that of `_link_executions`.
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
    return np.array([shares, (yield from _link_executions(records))]) if is_uneven else None


def _link_executions(records: RecordSet) -> Rounds[Integers]:
    """Return equal, positive keys for the executions of one shard, and 0 for any other record.

    An interrupted execution has only a part of the shard's tests. The executions have the same
    rarely shared tests, and at most one execution has further tests of its own.
    """
    rows, keys = (
        records.positions[records.distinct_rows],
        np.zeros(len(records.all_test_counts), np.int64),
    )
    weights = np.full(len(keys), -1)
    weights[rows] = 1 + (hash_keys(rows) >> np.uint64(32))
    rare, private = yield [
        PlannedEvidenceQuery(HolderRangeQuery(TEST_CASE_MASK, weights, *limits))
        for limits in ((2, math.isqrt(len(rows))), (1, 1))
    ]
    hashes = rare[2, rows]
    groups = np.unique(hashes, return_inverse=True)[1]
    keys[rows] = hashes * (np.bincount(groups, private[0, rows] > 0) < 2)[groups]
    return keys

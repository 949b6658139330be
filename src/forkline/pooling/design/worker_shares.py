"""Measures the weight of each scored record where workers share tests.

Each distinct test counts once. A worker's weight therefore comes mostly from its private tests,
and workers with nearly equal test counts can differ severalfold in weight.
"""

import numpy as np

from forkline.pooling.design.factors import RecordSet, are_siblings_uneven
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.moment_queries import RecordSharesQuery


def sum_test_shares(
    records: RecordSet, scores: MetricScores, may_share_tests: bool
) -> Rounds[Array | None]:
    """Return the answer to `RecordSharesQuery`, or None if the test counts show evenness."""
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
    return np.asarray(shares) if is_uneven else None

"""Finds records on the same tests that do not show how often each outcome occurred."""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.numerics.arithmetic import compute_chi_squared_ratio, sum_ordered
from forkline.pooling.queries import Integers, Rounds, gather_rounds
from forkline.pooling.scores.attempt_counts import SIGNIFICANCE
from forkline.pooling.scores.carried_scores import find_carrying_records
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.score_queries import (
    DifferingScoresQuery,
)

# Under 1% of the pairs of records with this many continuous scores are ordered by chance.
_MIN_ORDERED_TEST_COUNT = 8
_SIGN_TEST_SIGNIFICANCE = 0.01
_MAX_CARRYING_RECORD_COUNT = 4  # `carried_scores.py` tests any number


@dataclass(frozen=True)
class _RecordGroups:
    """Groups of records. The fields from `highest` on have an element for each group."""

    rows: Integers  # in a `MetricColumn`
    groups: Integers
    raised_counts: Integers  # the scores above their test's lowest in the group
    highest: Integers  # the position of the record with the highest mean
    distances: Array  # the mean number of tests on which two records differ
    expected_squares: Array  # the squared deviations of `raised_counts`, if records are alike
    has_lowest: Array  # whether one record is lowest on every test


def find_attempt_groups(run: RecordSet, metric: str) -> Rounds[Integers]:
    """Return the position of each record, or of the highest one of its group.

    Further attempts could have equalled a record of a group, or its records may carry good scores
    over.
    """
    columns, attempts = run.columns, run.positions.copy()
    column = columns.metrics.by_name[metric]
    keys = columns.node_indexes * len(attempts) + columns.evidence_set_indexes
    if found := (yield from _compare_records(run, metric, keys, len(attempts))):
        values = np.unique(column.compute_estimates(), return_inverse=True)[1]
        is_tied = column.is_pass_fail | (np.bincount(values)[values[found.rows]] > 1)
        is_discrete, sizes = np.bincount(found.groups, is_tied) > 0, np.bincount(found.groups)
        # Two attempts that differ on d tests on average are equal with a probability below exp(-d).
        may_merge = is_discrete & (found.distances <= 1 + np.frexp(sizes)[1])
        is_long = run.test_counts[found.highest] >= _MIN_ORDERED_TEST_COUNT
        is_open = (may_merge | found.has_lowest & (is_discrete | is_long))[found.groups]
        attempts[column.positions[found.rows[is_open]]] = found.highest[found.groups[is_open]]
    # Other records form groups only if the whole run shows that scores are carried over.
    evidence_keys, keys = keys, columns.test_set_indexes
    tasks: list[Rounds[Any]] = [
        find_carrying_records(run, metric),
        _compare_records(run, metric, keys, _MAX_CARRYING_RECORD_COUNT),
    ]
    worker_keys = columns.node_indexes * len(attempts) + keys
    if columns.metrics.max_context_size and len(np.unique(worker_keys)) < len(
        np.unique(evidence_keys)
    ):
        tasks.append(_compare_records(run, metric, worker_keys, len(attempts)))
    positions, *groupings = yield from gather_rounds(tasks)
    for item in filter(None, groupings):
        is_open = _find_carried_scores(run, item, column.is_pass_fail)[item.groups]
        attempts[column.positions[item.rows[is_open]]] = item.highest[item.groups[is_open]]
    if len(positions):
        estimates = np.zeros(len(attempts))
        estimates[column.positions] = column.compute_estimates()
        positions = positions[np.lexsort((run.fingerprints[positions], -estimates[positions]))]
        _, firsts, groups = np.unique(keys[positions], return_index=True, return_inverse=True)
        attempts[positions] = positions[firsts[groups]]
    return attempts


def _find_carried_scores(run: RecordSet, found: _RecordGroups, is_pass_fail: bool) -> Array:
    """Return the groups whose records agree on some tests, if the others differ one way."""
    is_open: Array = (found.distances > 0) & (found.distances < run.test_counts[found.highest])
    sign_count = int(np.maximum(0, found.distances[is_open].astype(np.int64) - 1).sum())
    if found.has_lowest.all() and math.ldexp(1, -sign_count) < SIGNIFICANCE:
        return is_open
    if is_pass_fail or not is_open.any():
        return np.zeros_like(is_open)
    # A graded failure can be retried with a lower score, so this is a sign test (Cochran's Q).
    sizes, totals, squares = (
        np.bincount(found.groups, found.raised_counts**power)[is_open] for power in range(3)
    )
    ratios = (squares - totals * totals / sizes) / found.expected_squares[is_open]
    q = sum_ordered(ratios * (sizes - 1))
    count = int(sizes.sum()) - len(sizes)
    return is_open & (q > count * compute_chi_squared_ratio(1 - _SIGN_TEST_SIGNIFICANCE, count))


def _compare_records(
    run: RecordSet, metric: str, keys: Integers, max_size: int
) -> Rounds[_RecordGroups | None]:
    """Compare the records without repeats that have equal `keys`, if at most `max_size` do."""
    column = run.columns.metrics.by_name[metric]
    rows = np.flatnonzero(~column.is_repeated)
    groups = np.unique(keys[column.positions[rows]], return_inverse=True)[1]
    sizes = np.bincount(groups)[groups]
    if not (is_grouped := (sizes > 1) & (sizes <= max_size)).any():
        return None
    positions = column.positions[rows := rows[is_grouped]]
    factor = replace(run, positions=positions).build_factor("branches", groups[is_grouped])
    [answer] = yield [DifferingScoresQuery(metric, factor.grouping)]
    differing_counts, raised_counts, lower_counts = answer[:, positions]
    groups = factor.record_groups
    sizes = np.bincount(groups)
    order = np.lexsort((factor.records.fingerprints, column.compute_estimates()[rows], groups))
    return _RecordGroups(
        rows=rows,
        groups=groups,
        raised_counts=raised_counts,
        highest=positions[order[np.cumsum(sizes) - 1]],
        distances=np.bincount(groups, differing_counts) / (sizes * (sizes - 1)),
        expected_squares=np.bincount(groups, lower_counts) / sizes,
        has_lowest=np.bincount(groups, raised_counts == 0) > 0,
    )

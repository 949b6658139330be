"""Finds records that carry another's good scores over, among many records on the same tests.

A later attempt keeps every good score of its predecessor. Each record is compared with a few
references, the worst records on its tests, so the cost is linear in the number of scores.
"""

from dataclasses import replace

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_index import HIGHEST, LOWEST, SQUARED_DEVIATIONS
from forkline.pooling.numerics.arithmetic import has_ties, round_levels
from forkline.pooling.queries import Floats, Integers, Rounds, gather_rounds
from forkline.pooling.scores.factors import Factor, RecordSet
from forkline.pooling.scores.score_queries import ReferenceScoresQuery

_MIN_RECORD_COUNT, _MIN_TEST_COUNT = 3, 8
_MAX_REFERENCE_COUNT = 16  # of a group
_MAX_PAIR_COUNT = 2**16  # of a record and a reference, unless each group has two references
_LOG2_E = 1.4426950408889634
_MIN_EVIDENCE_BITS = 10  # a likelihood ratio of 1,024


def find_carrying_records(run: RecordSet, metric: str) -> Rounds[Integers]:
    """Return the positions of all records on each test set in which scores may be carried over."""
    column = run.columns.metrics.by_name[metric]
    test_sets = run.columns.test_set_indexes[column.positions]
    is_varied = column.summaries[:, LOWEST] < column.summaries[:, HIGHEST]
    rows = np.flatnonzero(~column.is_repeated & is_varied & (column.test_counts >= _MIN_TEST_COUNT))

    def omit_small_groups(rows: Integers) -> Integers:
        return rows[
            np.flatnonzero(np.bincount(test_sets[rows])[test_sets[rows]] >= _MIN_RECORD_COUNT)
        ]

    rows = omit_small_groups(rows)
    ranks = np.unique(run.fingerprints[column.positions[rows]], return_inverse=True)[1]
    distinct = np.unique(test_sets[rows] * len(rows) + ranks, return_index=True)[1]
    if not len(rows := omit_small_groups(rows[distinct])):
        return rows
    factor = replace(run, positions=column.positions[rows]).build_factor(
        "branches", test_sets[rows]
    )
    signs = (1,) if column.is_pass_fail else (1, -1)  # a low graded score may be the good one
    results = yield from gather_rounds(_test_groups(factor, metric, rows, sign) for sign in signs)
    is_found = np.bincount(test_sets)[test_sets] > 1
    if not any(is_run_wide for is_run_wide, _ in results):
        is_found = np.isin(test_sets, factor.labels[np.any([row for _, row in results], axis=0)])
    return column.positions[np.flatnonzero(is_found & ~column.is_repeated)]


def _test_groups(
    factor: Factor, metric: str, rows: Integers, sign: int
) -> Rounds[tuple[bool, Array]]:
    """Return whether the run, and each group alone, carries over scores that are high by `sign`."""
    column, groups = factor.records.columns.metrics.by_name[metric], factor.record_groups
    positions, sizes = factor.records.positions, np.bincount(groups)
    means = sign * column.compute_estimates()[rows]
    stddevs = np.sqrt(column.summaries[rows, SQUARED_DEVIATIONS] / column.test_counts[rows])
    best_scores = sign * column.summaries[rows, HIGHEST if sign > 0 else LOWEST]
    thresholds = means + np.minimum(stddevs, (best_scores - means) / 2)

    counts = np.minimum(sizes // 2, np.clip(_MAX_PAIR_COUNT // len(rows), 2, _MAX_REFERENCE_COUNT))
    is_used = np.arange(counts.max()) < counts[:, None]
    means, ranks = round_levels(means - best_scores.max()), positions
    if has_ties(means, groups):
        ranks = (yield from factor.records.rank_records(metric))[positions]
    order = np.lexsort((ranks, means, groups))
    starts = np.cumsum(sizes) - sizes
    references = order[starts[:, None] + np.arange(counts.max()) * is_used]
    limits = np.where(is_used, thresholds[references], np.inf)
    [answer] = yield [
        ReferenceScoresQuery(metric, factor.grouping, positions[references], limits, sign)
    ]
    lost_counts, kept_counts, gained_counts = answer = answer[:, positions[order]].astype(np.int64)
    groups, means, reference_means = groups[order], means[order], means[references]
    is_successor = (
        (kept_counts > 0) & (lost_counts == 0) & (means[:, None] > reference_means[groups])
    )
    forks = factor.records.columns.node_parents[factor.records.columns.node_indexes[positions]]
    is_successor &= ~_find_independent_forks(
        groups, forks[order], forks[references], lost_counts > 0
    )
    # The next attempt gains on average at most as many good scores as it keeps. A reference without
    # such a successor is a broken worker.
    is_next = gained_counts <= 3 * (kept_counts + 1)
    is_successor &= np.logical_or.reduceat(is_successor & is_next, starts)[groups]
    # Effects explain a successor in another fork, unless most references have one each.
    has_successor = np.logical_or.reduceat(is_successor, starts) & is_used
    successor_counts = np.bincount(groups, is_successor.any(axis=1))
    is_common = 2 * np.minimum(has_successor.sum(axis=1), successor_counts) > counts
    is_successor &= is_common[groups, None] | (forks[order, None] == forks[references][groups])
    bits = _compute_evidence_bits(answer, is_successor, sizes, is_used)
    if not lost_counts[:, 0].any():  # Each group has one first attempt, so a sign test applies.
        mean_gains = np.add.reduceat((gained_counts * is_successor)[:, 0], starts) // sizes
        bits = np.maximum(bits, np.maximum(0, mean_gains - 1))
    # One record that is better than all others shows no carrying.
    successor_counts = np.bincount(groups, is_successor.any(axis=1))
    return (
        bool(successor_counts.sum() > 1 and bits.sum() >= _MIN_EVIDENCE_BITS),
        (successor_counts > 1) & (bits >= _MIN_EVIDENCE_BITS + len(sizes).bit_length()),
    )


def _find_independent_forks(
    groups: Integers, forks: Integers, reference_forks: Integers, has_loss: Array
) -> Array:
    """Return, for each record and reference, whether they are in two forks that carry nothing over.

    A fork's effect recurs in every group, so a strong fork often keeps all good scores of a weak
    one. It is independent if, in any group, all of its records lose one.
    """
    stride = int(forks.max()) + 1
    _, cells = np.unique(groups * stride + forks, return_inverse=True)
    is_refuted = np.column_stack([np.bincount(cells, ~row)[cells] == 0 for row in has_loss.T])
    pairs = forks[:, None] * stride + reference_forks[groups]
    return np.isin(pairs, pairs[is_refuted & (forks[:, None] != reference_forks[groups])])


def _compute_evidence_bits(
    counts: Integers, is_successor: Array, sizes: Integers, is_used: Array
) -> Floats:
    """Return the log likelihood ratio of each group for successors by design against by chance.

    `counts` and `is_successor` list the records by group. `is_used` marks each group's references.
    """
    (lost_counts, kept_counts, gained_counts), starts = counts, np.cumsum(sizes) - sizes
    other_counts = sizes[:, None] - 1
    # Of two exchangeable records that lose L good scores on average, one loses none with a
    # probability below exp(-L). The references are selected as the worst, which multiplies that.
    reference_counts = is_used.sum(axis=1, keepdims=True)
    difference_counts = np.add.reduceat(lost_counts + gained_counts, starts)
    mean_losses = difference_counts.sum(axis=1, keepdims=True) / (
        2 * other_counts * reference_counts
    )
    exponents = np.minimum(4 * _LOG2_E * mean_losses, 256).astype(np.int64)
    expected_counts = np.sqrt(np.sqrt(np.ldexp(1.0, -exponents))) * other_counts
    expected_counts *= sizes[:, None] / reference_counts
    ratios = np.add.reduceat(is_successor.astype(np.int64), starts) / expected_counts
    # Workers with effects are not exchangeable. A Poisson count L with a mean of at least 1 is 0
    # less often than the mean of 4**(1 - L) over its other values, so near misses bound the chance.
    is_near = (lost_counts > 0) & (kept_counts > 0)
    terms = (1 << 40) >> 2 * np.minimum(lost_counts, 21)
    chances = (1 + np.add.reduceat(terms * is_near, starts)) / (1 << 38)
    # Under the alternative, half of the references have a successor.
    ratios = (1 + np.minimum(ratios, 1 / chances)) / 2
    bits: Floats = (_compute_rounded_log2(ratios) * is_used).sum(axis=1)
    return bits


def _compute_rounded_log2(values: Floats) -> Floats:
    """Round down to a multiple of 1/4, which is exact in sums and equal on every platform."""
    logarithms: Floats = (np.frexp(np.square(np.square(values)))[1] - 1) / 4
    return logarithms

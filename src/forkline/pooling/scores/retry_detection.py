"""Finds attempts in separate records whose number may depend on their scores.

Records have no order, and equal records merge. Each rule that this module returns is one way to
read such attempts, and the interval covers all of them.
"""

import math
from dataclasses import replace
from typing import Literal

import numpy as np
from scipy import special

from forkline.pooling.means.arithmetic import round_quantile
from forkline.pooling.queries import Integers, Rounds
from forkline.pooling.scores.attempt_counts import SIGNIFICANCE, analyze_attempt_counts
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.score_queries import (
    NO_HOLDER_COUNT,
    AttemptRule,
    AttemptsQuery,
    DifferingScoresQuery,
    ReexecutionRule,
    RetryRule,
    Sample,
    Totals,
)

# A few passed tests may have run again for another reason, such as a speculative re-execution.
_MAX_UNFAILING_RATIO = 0.5
_MAX_PASS_COUNT = 4  # tests with more passes were not repeated for a failure
# Under 1% of the pairs of records with this many continuous scores are ordered by chance.
_MIN_ORDERED_TEST_COUNT = 8

# How firmly pass/fail scores show that each test's lowest score is that of its first attempt.
_Certainty = Literal["none", "possible", "likely", "certain"]


def list_attempt_rules(
    run: RecordSet, metric: str, totals: Totals
) -> Rounds[list[AttemptRule | None]]:
    """Return each rule that the scores leave open, the estimate's first. None counts all scores."""
    if run.columns.metrics.by_name[metric].test_counts.sum() == totals.test_count:
        return [None]
    attempts = yield from _group_reexecutions(run, metric)
    certainty = yield from _detect_retried_failures(run, metric, totals, attempts)
    is_likely = certainty in ("likely", "certain")
    rules: list[AttemptRule | None] = []
    if is_likely:
        rules.append(RetryRule(run.group_attempts(attempts, run.positions[:1]), NO_HOLDER_COUNT))
    if certainty == "certain":
        return rules
    first, extremes = yield from analyze_attempt_counts(
        run, metric, totals, attempts, has_retries=certainty != "none"
    )
    rules = [*([first] if first else rules), None, *extremes]
    if len(positions := np.flatnonzero(np.bincount(attempts)[attempts] > 1)):
        factor = replace(run, positions=positions).build_factor("branches", attempts[positions])
        rules += [ReexecutionRule(factor.grouping, is_highest) for is_highest in (False, True)]
    return rules


def _group_reexecutions(run: RecordSet, metric: str) -> Rounds[Integers]:
    """Return the position of each record, or of the highest one of its group.

    A group is the records of one worker on the same evidence, if they do not show how often each
    outcome occurred: further attempts could have equalled one of them, or they may carry over the
    best score so far.
    """
    columns, attempts = run.columns, run.positions.copy()
    column = columns.metrics.by_name[metric]
    nodes = columns.node_indexes[column.positions]
    rows = np.flatnonzero((np.bincount(nodes)[nodes] > 1) & ~column.is_repeated)
    keys = nodes[rows] * len(attempts) + columns.evidence_set_indexes[column.positions[rows]]
    groups = np.unique(keys, return_inverse=True)[1]
    is_grouped = np.bincount(groups)[groups] > 1
    if not is_grouped.any():
        return attempts
    rows = rows[is_grouped]
    positions = column.positions[rows]
    factor = replace(run, positions=positions).build_factor("branches", groups[is_grouped])
    [answer] = yield [DifferingScoresQuery(metric, factor.grouping)]
    (differing_counts, raised_counts), groups = answer[:, positions], factor.record_groups
    sizes, estimates = np.bincount(groups), column.compute_estimates()
    values = np.unique(estimates, return_inverse=True)[1]
    is_discrete = column.is_pass_fail | (np.bincount(values)[values[rows]] > 1)
    is_discrete = np.bincount(groups, is_discrete) > 0
    # Two attempts that differ on d tests on average are equal with a probability below exp(-d).
    distances = np.bincount(groups, differing_counts) / (sizes * (sizes - 1))
    is_open = is_discrete & (distances <= 1 + np.frexp(sizes)[1])
    is_long = column.test_counts[rows] >= _MIN_ORDERED_TEST_COUNT
    is_open[groups[(raised_counts == 0) & (is_discrete[groups] | is_long)]] = True
    order = np.lexsort((columns.metrics.fingerprints[positions], estimates[rows], groups))
    highest = positions[order[np.cumsum(sizes) - 1]]
    attempts[positions] = np.where(is_open[groups], highest[groups], positions)
    return attempts


def _detect_retried_failures(
    run: RecordSet, metric: str, totals: Totals, attempts: Integers
) -> Rounds[_Certainty]:
    """Look for pass/fail tests that were repeated until they passed.

    If n attempts do not depend on their scores and pass at the rate p, then at least p**n of the
    tests pass all, by Jensen's inequality. A test that is retried for a failure never does. Neither
    does one whose equal attempts merged, so each group of `attempts` counts once.
    """
    column, mean = run.columns.metrics.by_name[metric], totals.compute_mean()
    if not column.is_pass_fail or column.has_repeats:
        return "none"
    pass_counts = np.rint(column.compute_estimates() * column.test_counts).astype(np.int64)
    # Retries leave few passes for each test, and more attempts on the tests that fail.
    shift = mean - int(pass_counts.sum()) / int(column.test_counts.sum())
    has_many_passes = totals.shared_count < totals.test_count <= pass_counts.sum() / 2
    error = math.sqrt(mean * (1 - mean) / totals.test_count)
    is_shifted = not has_many_passes and 2 * shift > error
    sets = run.columns.test_set_indexes[column.positions]
    carried_count = _count_carried_passes(sets, column.test_counts, pass_counts, totals)
    if not is_shifted and carried_count is None:
        return "none"
    histogram, all_histogram = yield [
        AttemptsQuery(Sample(metric, run.group_attempts(run.positions, positions), {}, None))
        for positions in (np.unique(attempts), run.positions)
    ]
    (min_n, (base_count, _, base_unfailing_count)), *rows = zip(
        histogram.keys.tolist(), histogram.sums.tolist(), strict=True
    )
    observed = sum(row[2] for _, row in rows)
    has_no_lone_failure = base_count == base_unfailing_count

    def compute_expected(min_rate: float) -> float:
        return math.fsum(c * math.prod([max(min_rate, s / (n * c))] * n) for n, (c, s, _) in rows)

    def is_significant(min_rate: float) -> bool:
        lone_failure_count = base_count * (1 - min_rate) if min_rate and has_no_lone_failure else 0
        expected = compute_expected(min_rate) + lone_failure_count  # these are not seen either
        return round_quantile(float(special.pdtr(observed, expected))) < SIGNIFICANCE

    # At the run's rate, harder tests that are repeated by design are significant too.
    is_lacking = observed < _MAX_UNFAILING_RATIO * compute_expected(0)
    if not (is_shifted and (is_lacking or has_no_lone_failure) and is_significant(mean)):
        return "possible" if carried_count == all_histogram.sums[:, 2].sum() else "none"
    is_exact = not observed and all(s <= _MAX_PASS_COUNT * c for _, (c, s, _) in rows)
    if min_n == 1 and is_significant(mean * (is_exact and has_no_lone_failure)):
        return "certain" if is_exact else "likely"
    return "possible"


def _count_carried_passes(
    sets: Integers, test_counts: Integers, pass_counts: Integers, totals: Totals
) -> int | None:
    """Return how many tests never fail if each shard's later records carry its passes over.

    Returns None unless the records are repeats of disjoint shards, which differ too much for the
    passes to be nested by chance.
    """
    record_counts, sizes = np.bincount(sets), np.zeros(sets.max() + 1, np.int64)
    sizes[sets] = test_counts
    if sizes.sum() != totals.test_count or not 1 < record_counts.max() <= _MAX_PASS_COUNT:
        return None
    lowest, highest = sizes, np.zeros_like(sizes)
    np.minimum.at(lowest, sets, pass_counts)
    np.maximum.at(highest, sets, pass_counts)
    sign_count = int(np.maximum(0, highest - lowest - 1).sum())  # that follow a shard's first
    return int(lowest.sum()) if math.ldexp(1, -sign_count) < SIGNIFICANCE else None

"""Finds attempts in separate records whose number may depend on their scores.

Records have no order, and equal records merge. Each rule that this module returns is one way to
read such attempts, and the interval covers all of them.
"""

import math
from dataclasses import replace
from typing import Literal

import numpy as np
from scipy import special

from forkline.pooling.means.arithmetic import has_ties, round_quantile
from forkline.pooling.queries import Integers, Rounds
from forkline.pooling.scores.attempt_counts import SIGNIFICANCE, analyze_attempt_counts
from forkline.pooling.scores.attempt_groups import find_attempt_groups
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.score_queries import (
    NO_HOLDER_COUNT,
    AttemptRule,
    AttemptsQuery,
    ReexecutionRule,
    RetryRule,
    Sample,
    Totals,
)

# A few passed tests may have run again for another reason, such as a speculative re-execution.
_MAX_UNFAILING_RATIO = 0.5
_MAX_PASS_COUNT = 4  # tests with more passes were not repeated for a failure

# How firmly pass/fail scores show that each test's lowest score is that of its first attempt.
_Certainty = Literal["none", "possible", "likely", "certain"]


def list_attempt_rules(
    run: RecordSet, metric: str, totals: Totals
) -> Rounds[list[AttemptRule | None]]:
    """Return each rule that the scores leave open, the estimate's first. None counts all scores."""
    if run.columns.metrics.by_name[metric].test_counts.sum() == totals.test_count:
        return [None]
    attempts = yield from find_attempt_groups(run, metric)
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
    if has_many_passes or 2 * shift <= error:
        return "none"
    counts, ranks = np.bincount(column.positions, pass_counts, len(attempts)), run.positions
    if has_ties(counts, attempts):
        ranks = yield from run.rank_records(metric)
    order = np.lexsort((ranks, -counts))  # The record with the most passes stands for its group.
    grouping = run.group_attempts(attempts, order[np.unique(attempts[order], return_index=True)[1]])
    [histogram] = yield [AttemptsQuery(Sample(metric, grouping, {}, None))]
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
    if not ((is_lacking or has_no_lone_failure) and is_significant(mean)):
        return "none"
    is_exact = not observed and all(s <= _MAX_PASS_COUNT * c for _, (c, s, _) in rows)
    if min_n == 1 and is_significant(mean * (is_exact and has_no_lone_failure)):
        return "certain" if is_exact else "likely"
    return "possible"

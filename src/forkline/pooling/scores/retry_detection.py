"""Finds attempts in separate records whose number may depend on their scores.

Records have no order, and equal records merge. Each rule that this module returns is one way to
read such attempts, and the interval covers all of them.
"""

import math
from dataclasses import replace
from typing import Literal

import numpy as np
from scipy import special

from forkline.pooling.numerics.arithmetic import has_ties, round_quantile
from forkline.pooling.queries import Integers, Rounds
from forkline.pooling.scores.attempt_counts import SIGNIFICANCE, analyze_attempt_counts
from forkline.pooling.scores.attempt_groups import find_attempt_groups
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.moment_queries import Totals, TotalsQuery
from forkline.pooling.scores.sample_fit import compute_unit
from forkline.pooling.scores.score_queries import (
    NO_HOLDER_COUNT,
    AttemptRule,
    AttemptsQuery,
    AttemptSumsQuery,
    ReexecutionRule,
    RetryRule,
    Sample,
)

# A few passed tests may have run again for another reason, such as a speculative re-execution.
_MAX_UNFAILING_RATIO = 0.5
_MAX_PASS_COUNT = 4  # tests with more passes were not repeated for a failure

# How firmly pass/fail scores show that each test's lowest score is that of its first attempt.
_Certainty = Literal["none", "possible", "likely", "certain"]


def list_attempt_rules(
    run: RecordSet, metric: str, totals: Totals, originals: RecordSet | None
) -> Rounds[list[AttemptRule | None]]:
    """Return each rule that the scores leave open, the estimate's first. None counts all scores.

    `originals` is the result of `omit_certain_copies`. It does not change the estimate's rule.
    """
    if run.columns.metrics.by_name[metric].test_counts.sum() == totals.test_count:
        return [None]
    attempts = yield from find_attempt_groups(run, metric)
    rules = yield from _list_retry_rules(run, metric, totals, attempts)
    if None not in rules:
        return rules
    if originals and (yield from _can_hide_retries(run, originals, metric, totals, attempts)):
        # A copy adds attempts that do not depend on a score, and so hides those that do.
        [totals] = yield [TotalsQuery(Sample(metric, originals.tree_factors[0].grouping, {}, None))]
        if any(hidden_rules := (yield from _list_retry_rules(originals, metric, totals, attempts))):
            mean_rule = RetryRule(run.group_attempts(attempts, originals.positions), 1)
            rules += [rule or mean_rule for rule in hidden_rules]
            rules = [*{rule and rule.digest: rule for rule in rules}.values()]
    if len(positions := np.flatnonzero(np.bincount(attempts)[attempts] > 1)):
        factor = replace(run, positions=positions).build_factor("branches", attempts[positions])
        rules += [ReexecutionRule(factor.grouping, is_highest) for is_highest in (False, True)]
    return rules


def _can_hide_retries(
    run: RecordSet, originals: RecordSet, metric: str, totals: Totals, attempts: Integers
) -> Rounds[bool]:
    """Return whether `originals` repeats few tests, and `run` has uneven attempt counts too.

    Otherwise the omission itself looks like retries, as for the seeds of a deterministic task.
    """
    column = originals.select_column(metric)
    _, rows = np.unique(run.columns.test_set_indexes[column.positions], return_index=True)
    if column.test_counts[rows].sum() == totals.test_count:
        return False  # The records are seeds of disjoint shards.
    whole, subset = (run.group_attempts(attempts, item.positions) for item in (run, originals))
    unit = compute_unit(*run.select_column(metric).observed_range)
    [answer] = yield [AttemptSumsQuery(metric, whole, subset, totals.compute_mean(), unit, 1.0)]
    original_counts, attempt_counts = np.divmod(answer.keys, 1 << 32)
    test_counts = answer.sums[:, 0]

    def compute_scaled_variance(counts: Integers) -> int:
        return totals.test_count * int(test_counts @ counts**2) - int(test_counts @ counts) ** 2

    if 2 * test_counts[original_counts > 1].sum() >= totals.test_count:
        return False
    return compute_scaled_variance(original_counts) <= 2 * compute_scaled_variance(attempt_counts)


def _list_retry_rules(
    run: RecordSet, metric: str, totals: Totals, attempts: Integers
) -> Rounds[list[AttemptRule | None]]:
    """Return the rules for retries in `run`, which may be a subset of the records."""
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
    return [*([first] if first else rules), None, *extremes]


def _detect_retried_failures(
    run: RecordSet, metric: str, totals: Totals, attempts: Integers
) -> Rounds[_Certainty]:
    """Look for pass/fail tests that were repeated until they passed.

    If n attempts do not depend on their scores and pass at the rate p, then at least p**n of the
    tests pass all, by Jensen's inequality. A test that is retried for a failure never does. Neither
    does one whose equal attempts merged, so each group of `attempts` counts once.
    """
    column, mean = run.select_column(metric), totals.compute_mean()
    if not column.is_pass_fail or column.has_repeats:
        return "none"
    pass_counts = np.rint(column.compute_estimates() * column.test_counts).astype(np.int64)
    # Retries leave few passes for each test, and more attempts on the tests that fail.
    shift = mean - int(pass_counts.sum()) / int(column.test_counts.sum())
    has_many_passes = totals.shared_count < totals.test_count <= pass_counts.sum() / 2
    error = math.sqrt(mean * (1 - mean) / totals.test_count)
    if has_many_passes or 2 * shift <= error:
        return "none"
    counts = np.bincount(column.positions, pass_counts, len(attempts))
    ranks = np.arange(len(attempts))
    if has_ties(counts, attempts):
        ranks = yield from run.rank_records(metric)
    order = np.lexsort((ranks, -counts))  # The record with the most passes stands for its group.
    order = order[np.isin(order, run.positions)]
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

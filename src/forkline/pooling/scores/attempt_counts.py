"""Tests whether the number of a test's attempts predicts its scores, on any scale."""

import math
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_index import SQUARED_DEVIATIONS
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    compute_mean,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.queries import Floats, Integers, Rounds, gather_rounds
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.moment_queries import Totals
from forkline.pooling.scores.sample_fit import SampleFit, compute_unit, cover_alternatives
from forkline.pooling.scores.score_queries import Grouping, RetryRule, Sample

SIGNIFICANCE = 0.001
# A test belongs to a shared suite if most of the records with a private test hold it, within these
# limits on their number.
_MIN_SUITE_HOLDER_COUNT, _MAX_SUITE_HOLDER_COUNT = 3, 16
# The level at which records differ in `_list_completions`. A false finding only costs width.
_RECORD_EFFECT_SIGNIFICANCE = 0.01
# The levels if under half of the tests have several attempts: in place of SIGNIFICANCE, and for
# the rule of the records with a private test, whose false findings cost less width.
_FEW_RETRIES_SIGNIFICANCE, _ORIGINALS_SIGNIFICANCE = 0.01, 0.1
_MAX_STOPPED_SHARE = 0.1  # of tests with at most half of the attempts, for `_list_completions`
# With fewer tests, an allowance for the variance between attempts hides too many retries.
_MIN_LARGE_TEST_COUNT = 50
# A record may be a retry if another has this many times its private tests.
_MIN_PRIVATE_TEST_RATIO = 8


@dataclass(frozen=True)
class _AttemptSums:
    """The answer to an `AttemptSumsQuery`, with an element for each of its keys."""

    first_counts: Integers
    attempt_counts: Integers
    test_counts: Floats
    totals: Floats
    squares: Floats
    shifts: Floats
    shift_squares: Floats


def analyze_attempt_counts(
    run: RecordSet, metric: str, totals: Totals, attempts: Integers, has_retries: bool
) -> Rounds[tuple[RetryRule | None, list[RetryRule]]]:
    """Return the rule of the first attempts, if the records show them, and the rules that bound it.

    Records with equal `attempts` are one attempt. There are no rules unless `has_retries` is set,
    or the number of attempts predicts the scores.
    """
    column, attempt_count = run.select_column(metric), len(np.unique(attempts[run.positions]))
    # If every test is private or held by all records, there is nothing to compare it with.
    repeat_count = int(column.test_counts.sum()) - totals.test_count
    is_one_suite = repeat_count == totals.shared_count * (attempt_count - 1)
    if is_one_suite and totals.max_worker_count == attempt_count >= _MAX_SUITE_HOLDER_COUNT:
        return None, []
    grouping = run.group_attempts(attempts, run.positions)
    center, unit = totals.compute_mean(), compute_unit(*column.observed_range)
    scale = float(queries.get_fixed_point_scale(totals.test_count))

    def sum_attempts(whole: Grouping, firsts: Grouping) -> Rounds[_AttemptSums]:
        [answer] = yield [queries.AttemptSumsQuery(metric, whole, firsts, center, unit, scale)]
        first_counts, attempt_counts = np.divmod(answer.keys, 1 << 32)
        counts, *sums = answer.sums.T.astype(np.float64)
        return _AttemptSums(first_counts, attempt_counts, counts, *(row / scale for row in sums))

    def list_hidden_retry_rules(limit: float) -> Rounds[list[RetryRule]]:
        """Read only the records with many private tests, if those with few are their retries."""
        private = Sample(metric, grouping, {}, None, sharing="private", branches=grouping)
        [shares] = yield [moment_queries.RecordSharesQuery(private)]
        is_first = _MIN_PRIVATE_TEST_RATIO * shares > shares.max()
        if not shares[~is_first].any():
            return []
        firsts = run.group_attempts(attempts, np.flatnonzero(is_first))
        sums, own = yield from gather_rounds(
            [sum_attempts(grouping, firsts), sum_attempts(firsts, grouping)]
        )
        # Only the scores in `firsts` count, so that a worker's effect causes no slope.
        own = replace(own, first_counts=own.attempt_counts, attempt_counts=own.first_counts)
        z_score = _compute_slope_z_score(own, _MIN_SUITE_HOLDER_COUNT, 1, 0.0)
        shift = abs(sum_ordered(sums.shifts))
        if abs(z_score) <= limit or shift <= limit * math.sqrt(sum_ordered(sums.shift_squares)):
            return []
        return [RetryRule(firsts, 1, is_highest) for is_highest in (False, True)]

    [holder_counts] = yield [queries.MinHoldersQuery(Sample(metric, grouping, {}, None))]
    has_private_test = holder_counts[0] == 1
    originals = run.group_attempts(attempts, np.flatnonzero(has_private_test))
    majority = len(np.unique(originals.workers)) // 2 + 1
    suite_count = min(max(majority, _MIN_SUITE_HOLDER_COUNT), _MAX_SUITE_HOLDER_COUNT)
    sums = yield from sum_attempts(grouping, originals)
    # Retried tests can average as much as the others, but then they differ among themselves.
    is_large = totals.test_count >= _MIN_LARGE_TEST_COUNT
    noise = _estimate_attempt_variance(column, sums, center, unit) if is_large else 0.0
    z_scores = (_compute_slope_z_score(sums, suite_count, n, noise) for n in (1, 2))
    slope_z_score = max(z_scores, key=abs)
    has_few_repeats = 2 * totals.shared_count < totals.test_count
    significance = _FEW_RETRIES_SIGNIFICANCE if has_few_repeats else SIGNIFICANCE
    value = compute_critical_value(1 - significance, free_count := max(1, totals.test_count - 2))
    limit = value * math.sqrt((free_count + 2) / (free_count + value * value))  # as a z score
    # A few retries do not reach `limit`, and can still move the estimate by a standard error.
    may_have_few_retries = (
        has_few_repeats
        and abs(slope_z_score) > compute_critical_value(1 - _ORIGINALS_SIGNIFICANCE)
        and sums.first_counts.min() > 0
        and sums.shift_squares.any()
    )
    original_rules = [RetryRule(originals, 1)] if may_have_few_retries else []
    if not has_retries and abs(slope_z_score) <= limit:
        if sums.first_counts.max() < 2:
            return None, original_rules
        return None, original_rules + (yield from list_hidden_retry_rules(limit))

    extremes = [RetryRule(originals, suite_count, is_highest) for is_highest in (False, True)]
    completions = _list_completions(column, sums, grouping)
    # A retry has no private test, and fewer tests than the attempt before it.
    ranks = ~has_private_test[run.positions] * (1 + run.test_counts.max() - run.test_counts)
    order = replace(run, attempt_rule=extremes[0]).build_factor("branches", ranks).grouping
    [new_counts] = yield [queries.NewScoresQuery(metric, order)]
    firsts = run.group_attempts(attempts, np.flatnonzero(new_counts))
    sums = yield from sum_attempts(run.tree_factors[0].grouping, firsts)
    # Attempts that follow a low score regress to the mean, so the first ones are lower (Hausman).
    shift = math.copysign(1, slope_z_score) * sum_ordered(sums.shifts)
    shift_error = math.sqrt(sum_ordered(sums.shift_squares))
    if shift > limit * shift_error > 0:
        return RetryRule(firsts, 1), [extremes[slope_z_score > 0]]
    if -shift > compute_critical_value(1 - _RECORD_EFFECT_SIGNIFICANCE, free_count) * shift_error:
        completions = []  # No stopping rule moves later attempts away from the mean.
    design_effect = _compute_design_effect(column, new_counts[column.positions] > 0)
    is_predictive = abs(slope_z_score) > limit * math.sqrt(design_effect)
    if has_retries:
        return None, extremes
    if is_predictive:
        return None, [*extremes, *completions]
    return None, original_rules + (yield from list_hidden_retry_rules(limit))


def _list_completions(column: MetricColumn, sums: _AttemptSums, whole: Grouping) -> list[RetryRule]:
    """Bound the mean if every test had the most attempts, which no stopping rule can bias.

    That assumes that later attempts are like the first. Records with both a private and a repeated
    test can refute that, and so can the records' means.
    """
    max_count = int(sums.attempt_counts.max())
    is_stopped = 2 * sums.attempt_counts <= max_count
    record_count = len(column.test_counts)
    max_effect = compute_chi_squared_ratio(1 - _RECORD_EFFECT_SIGNIFICANCE, record_count - 1)
    if (
        compute_mean(sums.test_counts, is_stopped.astype(np.float64)) > _MAX_STOPPED_SHARE
        or _compute_design_effect(column, column.test_counts > 0) > max_effect
        or not sums.first_counts[~is_stopped].any()
    ):
        return []
    return [
        RetryRule(whole, max_count, bool(index), float(score))
        for index, score in enumerate(column.observed_range)
    ]


def cover_attempt_rules(*fits: SampleFit | None) -> SampleFit | None:
    """Cover one sample's fit under each rule. Completions replace wider extremes."""
    extremes, completions = pairs = list[SampleFit](), list[SampleFit]()
    for fit in fits:
        if fit and isinstance(rule := fit.sums.query.sample.grouping.attempt_rule, RetryRule):
            pairs[rule.score_limit is not None].append(fit)
    omitted = []
    if len(extremes) == len(completions) == 2:
        omitted = max(pairs, key=lambda pair: abs(pair[1].mean - pair[0].mean))
    return cover_alternatives(*(fit for fit in fits if not any(fit is item for item in omitted)))


def _estimate_attempt_variance(
    column: MetricColumn, sums: _AttemptSums, center: float, unit: float
) -> float:
    """Return the variance between the attempts at one test, in multiples of `unit` squared."""
    counts = column.test_counts.astype(np.float64)
    squares = counts * np.square((column.compute_estimates() - center) / unit)
    squares += column.summaries[:, SQUARED_DEVIATIONS] / unit / unit
    attempt_count = sum_ordered(sums.attempt_counts * sums.test_counts)
    total = sum_ordered(squares) / sum_ordered(counts) * attempt_count
    within = max(0.0, total - sum_ordered(sums.attempt_counts * sums.squares))
    return within / max(1.0, attempt_count - sum_ordered(sums.test_counts))


def _compute_slope_z_score(
    sums: _AttemptSums, suite_count: int, min_attempt_count: int, noise: float
) -> float:
    """Correlate the tests' means with their attempts, apart from the differences between suites.

    `noise` is the variance between attempts, of which a test with few attempts retains more.
    """
    suites = sums.first_counts * (sums.first_counts >= suite_count)
    suites[sums.attempt_counts < min_attempt_count] = -1
    strata, counts = np.unique(suites, return_inverse=True)[1], sums.test_counts
    stratum_counts, stratum_totals = sum_by_group(strata, counts), sum_by_group(strata, sums.totals)
    min_counts = np.full(len(stratum_counts), queries.NO_HOLDER_COUNT)
    np.minimum.at(min_counts, strata, sums.attempt_counts)
    retry_shares = 1 - min_counts[strata] / sums.attempt_counts
    retry_shares -= (sum_by_group(strata, counts * retry_shares) / stratum_counts)[strata]
    variances = sum_by_group(strata, sums.squares) / stratum_counts
    variances -= np.square(stratum_totals / stratum_counts)
    noise_shares = sum_by_group(strata, counts / sums.attempt_counts) / stratum_counts
    excesses = np.minimum(noise, variances / noise_shares)[strata]
    excesses *= 1 / sums.attempt_counts - noise_shares[strata]
    weights = counts * np.square(retry_shares)
    variance = sum_ordered(weights * variances[strata]) + max(0.0, sum_ordered(weights * excesses))
    return sum_ordered(retry_shares * sums.totals) / math.sqrt(variance) if variance > 0 else 0.0


def _compute_design_effect(column: MetricColumn, is_selected: Array) -> float:
    """Return how much the effects of the selected records inflate the variance of their mean."""
    counts = column.test_counts[is_selected].astype(np.float64)
    estimates = column.compute_estimates()[is_selected]
    between = sum_ordered(counts * np.square(estimates - compute_mean(counts, estimates)))
    if not between:
        return 1.0
    total = between + sum_ordered(column.summaries[is_selected, SQUARED_DEVIATIONS])
    return max(1.0, between / total * (sum_ordered(counts) - 1) / (len(counts) - 1))

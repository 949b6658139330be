"""pass@k and pass^k of a pass/fail metric. They are exact over repeats and declared trials."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from forkline.pooling.queries.evidence_queries import KeyedSums, Query, Rounds, gather_rounds
from forkline.pooling.queries.moment_queries import PassRatesQuery
from forkline.pooling.queries.score_queries import AttemptsQuery
from forkline.pooling.scores.covered_fits import CoveredFit
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.rate_fits import RateFits, RateResponse, fit_rates, list_responses
from forkline.results import Interval, RepeatedPassRate, ScoreSummary

_ATTEMPT_COUNTS = (2, 3, 4, 5, 6, 7, 8, 10, 16, 20, 32, 50, 64, 100)


def list_pass_rates(
    runs: Sequence[tuple[MetricDesign, CoveredFit]],
) -> Rounds[tuple[RepeatedPassRate, ...]]:
    """Return the rates of `runs[0]` for each k that half of its tests have scores for.

    Two further `runs` have its missing scores as failures and as passes, and then give the bounds.
    """
    design, covered = runs[0]
    has_attempts = 2 * covered.fit.totals.shared_count >= covered.fit.test_count
    has_attempts |= design.scores.traits.max_repeat_count > 1
    if design.scale.model != "pass_fail" or not has_attempts:
        return ()
    samples = [design.sample] + [design.impute_scores(0.0).sample] * design.selected.may_lack_scores
    histograms: list[KeyedSums] = yield list(map(AttemptsQuery, samples))
    scored, planned = histograms[0], histograms[-1]
    has_half = 2 * np.cumsum(scored.sums[::-1, 0]) >= covered.fit.test_count
    if not (counts := [k for k in _ATTEMPT_COUNTS if k <= scored.keys[::-1][has_half].max()]):
        return ()
    fits = yield from gather_rounds(_fit_run(*run, counts) for run in runs)
    summaries, estimates = [], np.nan_to_num(fits[0].estimates).tolist()
    for rate, response in enumerate(list_responses(covered.fit.estimate, counts, estimates)):
        limits, k = list_rate_limits(fits, rate, [response]), counts[rate // 2]
        sides = [runs[index] for index, _ in _select_fits(fits, rate)]
        ends = [x for run in sides for x in _cover_attempts(*run, k, bool(rate % 2), limits)]
        summaries.append(build_rate_summary(fits[0], rate, limits + ends))
    return tuple(
        RepeatedPassRate(
            k=k,
            pass_at_k=any_passes,
            pass_hat_k=all_pass,
            short_test_count=int(planned.sums[planned.keys < k, 0].sum()),
        )
        for k, any_passes, all_pass in zip(counts, summaries[::2], summaries[1::2], strict=True)
    )


def may_have_copied_attempts(design: MetricDesign, mean: CoveredFit, k: int) -> bool:
    """Return whether some of a test's `k` attempts may be copies of others."""
    has_undeclared_workers = mean.fit.totals.shared_count and not design.selected.is_declared
    is_mixed = has_undeclared_workers and k > design.scores.traits.min_repeat_count
    return bool(is_mixed or len({item.records for item in design.hypotheses}) > 1)


def list_rate_limits(
    fits: Sequence[RateFits], rate: int, responses: Sequence[RateResponse]
) -> list[float]:
    """Return the values that the interval of `rate` covers. `fits[1:]` have imputed scores."""
    limits = [float(fits[0].estimates[rate])]
    for index, signs in _select_fits(fits, rate):
        limits += fits[index].list_limits(rate, signs, responses)
    return limits


def build_rate_summary(fits: RateFits, rate: int, limits: list[float]) -> ScoreSummary:
    """Return the estimate of `rate`, with the interval that covers `limits`."""
    fit = fits.mean.fit
    lower, upper = (float(fit.scale.clip(end(limits))) for end in (min, max))
    return ScoreSummary(
        estimate=float(fits.estimates[rate]),
        interval=Interval(lower=lower, upper=upper, confidence=fit.interval.confidence),
        test_count=int(fits.test_counts[rate]),
    )


def _select_fits(fits: Sequence[RateFits], rate: int) -> list[tuple[int, list[int]]]:
    """Return the index of each of `fits` that gives a bound, and the signs of its bounds."""
    has_ends = len(fits) > 2 and all(item.test_counts[rate] for item in fits[1:])
    return [(1, [1]), (2, [-1])] if has_ends else [(0, [1, -1])]


def _fit_run(design: MetricDesign, mean: CoveredFit, counts: list[int]) -> Rounds[RateFits]:
    def add_factors(query: PassRatesQuery, keys: list[tuple[int, int]]) -> Query:
        factors = mean.widest_fit.details.sums.runs[0].factors
        return replace(query, groupings=[factors[index].grouping for _, index in keys])

    return fit_rates(mean, design.sample, counts, add_factors)


def _cover_attempts(
    design: MetricDesign, mean: CoveredFit, k: int, needs_all: bool, limits: list[float]
) -> list[float]:
    """Return what a rate with `limits` must cover if its attempts may be copies or retries.

    Copies move both rates toward the pass rate p. By Jensen's inequality, pass^k is at least
    p**k, and pass@k at most 1 - (1 - p)**k. Retries may move a rate either way, up to k times
    as far as they move p.
    """
    bounds, values = mean.fit.interval, []
    if needs_all:
        limit = math.prod([bounds.lower] * k)
        lowest, highest = limit, bounds.upper
    else:
        limit = 1 - math.prod([1 - bounds.upper] * k)
        lowest, highest = bounds.lower, limit
    if may_have_copied_attempts(design, mean, k):
        values.append(limit)
    if mean.depends_on_retries:  # Retries then select the tests that have k attempts.
        values += [lowest, highest]
    elif mean.estimate_range:
        below, above = (k * (value - mean.fit.estimate) for value in mean.estimate_range)
        values += [max(lowest, min(limits) + below), min(highest, max(limits) + above)]
    return values

"""pass@k and pass^k of a pass/fail metric. They are exact over repeats and declared trials."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from forkline.pooling.queries import KeyedSums, Rounds
from forkline.pooling.scores.covered_fits import CoveredFit
from forkline.pooling.scores.fitting import Detail, fit_samples
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.sample_sums import FittedRun
from forkline.pooling.scores.score_fit import ScoreFit, compute_hull
from forkline.pooling.scores.score_queries import AttemptsQuery
from forkline.pooling.scores.tag_clusters import ClusterTags
from forkline.results import Interval, RepeatedPassRate

_ATTEMPT_COUNTS = (2, 3, 4, 5, 6, 7, 8, 10, 16, 20, 32, 50, 64, 100)


def list_pass_rates(
    runs: Sequence[tuple[MetricDesign, CoveredFit]], tags: ClusterTags
) -> Rounds[tuple[RepeatedPassRate, ...]]:
    """Return the rates of `runs[0]` for each k that half of its tests have scores for.

    The intervals also cover the other `runs`, which have its missing scores imputed.
    """
    design, covered = runs[0]
    has_attempts = 2 * covered.fit.totals.shared_count >= covered.fit.test_count
    has_attempts |= design.scores.traits.max_repeat_count > 1
    if design.scale.model != "pass_fail" or not has_attempts:
        return ()
    histogram: KeyedSums
    [histogram] = yield [AttemptsQuery(design.sample)]
    has_half = 2 * np.cumsum(histogram.sums[::-1, 0]) >= covered.fit.test_count
    counts = [k for k in _ATTEMPT_COUNTS if k <= histogram.keys[::-1][has_half].max()]
    rows = []
    for run in runs if counts else ():
        rows.append((yield from _fit_rates(*run, tags, counts)))
    rates = [fit.cover_fits(*others).build_summary() for fit, *others in zip(*rows, strict=True)]
    if counts and design.selected.may_lack_scores:
        [histogram] = yield [AttemptsQuery(design.impute_scores(0.0).sample)]
    return tuple(
        RepeatedPassRate(
            k=k,
            pass_at_k=any_passes,
            pass_hat_k=all_pass,
            short_test_count=int(histogram.sums[histogram.keys < k, 0].sum()),
        )
        for k, any_passes, all_pass in zip(counts, rates[::2], rates[1::2], strict=True)
    )


def _fit_rates(
    design: MetricDesign, covered: CoveredFit, tags: ClusterTags, attempt_counts: list[int]
) -> Rounds[list[ScoreFit | None]]:
    """Return the fits of pass@k and pass^k for each k of `attempt_counts`."""
    sample = tags.cluster_sample(design.sample, tags.drawn[0]) if tags.drawn else design.sample
    samples = [
        replace(sample, attempt_count=k, needs_all_attempts=needs_all)
        for k in attempt_counts
        for needs_all in (False, True)
    ]
    runs, source = [FittedRun(design.hypotheses[0].factors[:1], design.scale)], covered.widest_fit
    confidence = design.options.confidence
    fits = yield from fit_samples(samples, runs, confidence, Detail.INTERVAL, source.details)
    return [fit and _cover_undeclared_attempts(fit, design, covered) for fit in fits]


def _cover_undeclared_attempts(fit: ScoreFit, design: MetricDesign, mean: CoveredFit) -> ScoreFit:
    """Widen a rate whose attempts may be copies or retries, given the fit of the pass rate p.

    Copies move both rates toward p. By Jensen's inequality, pass^k is at least p**k, and pass@k at
    most 1 - (1 - p)**k. Retries may move a rate either way, up to k times as far as they move p.
    """
    k, bounds = fit.sample.attempt_count, mean.fit.interval
    if fit.sample.needs_all_attempts:
        limit = math.prod([bounds.lower] * k)
        lowest, highest = limit, bounds.upper
    else:
        limit = 1 - math.prod([1 - bounds.upper] * k)
        lowest, highest = bounds.lower, limit
    has_undeclared_workers = mean.fit.totals.shared_count and not design.selected.is_declared
    values = [fit.estimate]
    if len(design.hypotheses) > 1 or (
        has_undeclared_workers and k > design.scores.traits.min_repeat_count
    ):
        values.append(limit)
    if mean.depends_on_retries:  # Retries then select the tests that have k attempts.
        values += [lowest, highest]
    elif mean.estimate_range:
        below, above = (k * (value - mean.fit.estimate) for value in mean.estimate_range)
        values += [
            max(lowest, fit.interval.lower + below),
            min(highest, fit.interval.upper + above),
        ]
    covered = Interval(lower=min(values), upper=max(values), confidence=bounds.confidence)
    return replace(fit, interval=compute_hull(fit.interval, covered))

"""pass@k and pass^k of a pass/fail metric. They are exact over repeats and declared trials."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from forkline.pooling.queries import Floats, Integers, KeyedSums, Rounds
from forkline.pooling.scores.covered_fits import CoveredFit
from forkline.pooling.scores.factor_terms import Weighting
from forkline.pooling.scores.group_spread import GROUP_ROW_COUNT, measure_spread
from forkline.pooling.scores.margins import Bound, FactorTerm, TestTerm
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.moment_queries import PassRatesQuery, TagValues
from forkline.pooling.scores.sample_sums import FactorKey
from forkline.pooling.scores.score_fit import build_bounds, list_distances
from forkline.pooling.scores.score_queries import AttemptsQuery, get_fixed_point_scale
from forkline.results import Interval, RepeatedPassRate, ScoreSummary

_ATTEMPT_COUNTS = (2, 3, 4, 5, 6, 7, 8, 10, 16, 20, 32, 50, 64, 100)
_MAX_CLUSTER_SUM_COUNT = 2**11  # pairs of a cluster and a k in one answer, of 64 bytes each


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
    queries, summaries = [_build_query(*run) for run in runs], list[ScoreSummary]()
    size = max(1, _MAX_CLUSTER_SUM_COUNT // sum(len(tag.hashes) + 1 for tag in queries[-1].tags))
    for batch in (counts[start : start + size] for start in range(0, len(counts), size)):
        answers = yield [replace(query, attempt_counts=batch) for query in queries]
        fits = [_RateFits(*run, answer) for run, answer in zip(runs, answers, strict=True)]
        summaries += [_summarize_rate(fits, n, batch[n // 2]) for n in range(2 * len(batch))]
    return tuple(
        RepeatedPassRate(
            k=k,
            pass_at_k=any_passes,
            pass_hat_k=all_pass,
            short_test_count=int(planned.sums[planned.keys < k, 0].sum()),
        )
        for k, any_passes, all_pass in zip(counts, summaries[::2], summaries[1::2], strict=True)
    )


def _summarize_rate(fits: list["_RateFits"], rate: int, k: int) -> ScoreSummary:
    estimate, ends = float(fits[0].estimates[rate]), [x for x in fits[1:] if x.test_counts[rate]]
    limits = [estimate]
    for fit, signs in [(ends[0], [1]), (ends[1], [-1])] if ends[1:] else [(fits[0], [1, -1])]:
        limits += fit.list_limits(rate, k, bool(rate % 2), signs)
    lower, upper = float(max(0.0, min(limits))), float(min(1.0, max(limits)))
    interval = Interval(lower=lower, upper=upper, confidence=fits[0].confidence)
    test_count = int(fits[0].test_counts[rate])
    return ScoreSummary(estimate=estimate, interval=interval, test_count=test_count)


def _build_query(design: MetricDesign, mean: CoveredFit) -> PassRatesQuery:
    """Ask for the sums by stratum, and then by the cluster tags that `_RateFits` measures."""
    sums, source = mean.fit.details.sums, mean.widest_fit.details
    tags = [(sums.strata and sums.strata.tag) or TagValues("", np.empty(0, np.int64))]
    names, sizes = source.sums.sample.cluster_tags, source.sums.totals[0].cluster_sizes
    tags += [TagValues(name, sizes[names.index(name)].keys) for name in _list_measured_tags(mean)]
    centering = replace(sums.centerings[0], scale=get_fixed_point_scale(mean.fit.test_count))
    return PassRatesQuery(design.sample, centering, [], tags)


def _list_measured_tags(mean: CoveredFit) -> list[str]:
    """Clusters may differ in their rates at equal means. With strata, their term is scaled too."""
    source, strata = mean.widest_fit.details, mean.fit.details.sums.strata
    if (strata and strata.tag) or mean.widest_fit.test_count != mean.fit.test_count:
        return []
    return [key for key in source.terms.factor_terms if isinstance(key, str)]


class _RateFits:
    """The rates of one run. Its arrays have an element for each rate, in the order of the answer.

    A rate combines the attempts of several branches, so no branch has a rate of its own. The terms
    of the factors are those of the fit `mean`, in proportion to the tests' spread.
    """

    @np.errstate(invalid="ignore")  # A rate that no test has the attempts for is NaN.
    def __init__(self, design: MetricDesign, mean: CoveredFit, answer: list[Integers]) -> None:
        self._design, self._mean, sums = design, mean, mean.fit.details.sums
        self.confidence = design.options.confidence
        scale, strata = get_fixed_point_scale(mean.fit.test_count), sums.strata
        self._clusters = dict(zip(_list_measured_tags(mean), answer[1:], strict=True))
        has_strata = strata and strata.tag
        rows = (answer[0][:-1] if has_strata else answer[0]).transpose(1, 0, 2)
        counts, (weights, squares, totals, products, squared_values) = rows[0], rows[1:] / scale
        shares = (counts > 0) * (strata.weights[:, None] if strata and has_strata else 1.0)
        shares, weights = shares / _sum_rows(shares), np.where(weights > 0, weights, math.inf)
        means, factors = totals / weights, np.square(shares / weights)
        self.test_counts, self.estimates = counts.sum(0), _sum_rows(shares * means).clip(0, 1)
        # One test does not show the spread of its stratum, so its distance from the mean stands in.
        means = np.where(counts > 1, means, self.estimates)
        deviations = (squared_values - means * (2 * products - means * squares)).clip(0)
        # The squares of very light tests' weights are 0 in fixed point.
        self._square_sums = np.maximum(_sum_rows(factors * squares), 1 / self.test_counts.clip(1))
        leverages = _sum_rows(factors * squares * squares / np.square(weights) * (counts > 1))
        leverages = np.maximum(self._square_sums, leverages / self._square_sums)
        self._variances = _sum_rows(factors * deviations) / np.maximum(1e-9, 1 - leverages)
        self._freedoms = np.maximum(1, (1 - leverages) / self._square_sums)
        self._max_weights = (shares / weights).max(0) * sums.tests.max_weight

    def list_limits(self, rate: int, k: int, needs_all: bool, signs: list[int]) -> list[float]:
        """Return the lower bound for the sign 1, the upper one for -1, and values to cover too."""
        source, estimate = self._mean.widest_fit.details, float(self.estimates[rate])
        variance, max_weight = (
            self._variances[rate] / source.unit / source.unit,
            self._max_weights[rate],
        )
        ratio = math.sqrt(variance / source.tests.variance) if source.tests.variance else 1.0
        counts = 1 / max_weight if 0 < max_weight < 1 else 1, 1 / self._square_sums[rate]
        tests, weightings = TestTerm(*counts, self._freedoms[rate], variance, 0, 0, 0), []
        measured: dict[FactorKey, Any] = {
            x: self._measure_clusters(x, rate) for x in self._clusters
        }
        for terms, shift, _ in source.weightings:
            pairs = zip(source.terms.factor_terms, terms, strict=True)
            terms = [_scale_term(term, ratio, measured.get(key, {})) for key, term in pairs]
            weightings.append(Weighting(terms, shift * ratio))
        width, bounds = 1 / source.unit, []
        for sign in signs:
            x = estimate if sign > 0 else 1 - estimate
            bounds.append(
                Bound(sign, self.confidence, True, False, x, width, (x, 0), (width, 0), 0)
            )
        distances = list_distances(build_bounds(bounds, tests), weightings, source.terms.groups)
        limits = [estimate + distance * source.unit for distance in distances]
        return limits + self._cover_undeclared_attempts(k, needs_all, [estimate, *limits])

    def _measure_clusters(self, name: str, rate: int) -> dict[str, float]:
        """Return the fields of the tag's term that the rate has of its own, if it has a term."""
        counts, weights, _, totals = self._clusters[name][:, :, rate].T
        sums = np.array([weights, *[totals / self._mean.widest_fit.details.unit] * 2])
        groups, last_count = np.empty((GROUP_ROW_COUNT, len(weights))), max(1, int(counts[-1]))
        end, *values = measure_spread(sums, np.empty(0), last_count, False, groups, 0)
        names = "group_count", "degrees_of_freedom", "square_sum", "variance"
        return dict(zip(names, [*values[:3], values[4]], strict=True)) if end else {}

    def _cover_undeclared_attempts(
        self, k: int, needs_all: bool, limits: list[float]
    ) -> list[float]:
        """Return what a rate with `limits` must cover if its attempts may be copies or retries.

        Copies move both rates toward the pass rate p. By Jensen's inequality, pass^k is at least
        p**k, and pass@k at most 1 - (1 - p)**k. Retries may move a rate either way, up to k times
        as far as they move p.
        """
        design, mean, bounds, values = self._design, self._mean, self._mean.fit.interval, []
        if needs_all:
            limit = math.prod([bounds.lower] * k)
            lowest, highest = limit, bounds.upper
        else:
            limit = 1 - math.prod([1 - bounds.upper] * k)
            lowest, highest = bounds.lower, limit
        has_undeclared_workers = mean.fit.totals.shared_count and not design.selected.is_declared
        if len(design.hypotheses) > 1 or (
            has_undeclared_workers and k > design.scores.traits.min_repeat_count
        ):
            values.append(limit)
        if mean.depends_on_retries:  # Retries then select the tests that have k attempts.
            values += [lowest, highest]
        elif mean.estimate_range:
            below, above = (k * (value - mean.fit.estimate) for value in mean.estimate_range)
            values += [max(lowest, min(limits) + below), min(highest, max(limits) + above)]
        return values


def _sum_rows(rows: Floats) -> Floats:
    """Add `rows` from first to last."""
    total: Floats = np.cumsum(rows, axis=0)[-1]
    return total


def _scale_term(term: FactorTerm, ratio: float, measured: dict[str, Any]) -> FactorTerm:
    variance, noise = term.variance * ratio * ratio, term.noise_variance * ratio * ratio
    fields = {"variance": variance, "size_trend": term.size_trend * ratio, **measured}
    return term._replace(start=0, end=0, noise_variance=noise, **fields)

"""The intervals of pass@k and pass^k, or of their differences, from the fit of the pass rate.

A *rate* is pass@k or pass^k for one k. Rates are numbered as in the answer to `PassRatesQuery`.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from forkline.pooling.design.strata import measure_stratum_distance, restore_absorbed_moments
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.group_spread import GROUP_ROW_COUNT, measure_spread
from forkline.pooling.numerics.margins import Bound, FactorTerm, Position, TermKind, TestTerm
from forkline.pooling.queries.evidence_queries import Query, Rounds
from forkline.pooling.queries.moment_queries import PassRatesQuery, TagValues
from forkline.pooling.queries.score_queries import Sample, get_fixed_point_scale
from forkline.pooling.scores.covered_fits import CoveredFit
from forkline.pooling.scores.factor_terms import Weighting, can_omit_strata
from forkline.pooling.scores.sample_sums import FactorKey
from forkline.pooling.scores.score_fit import build_bounds, list_distances

_MAX_GROUP_SUM_COUNT = 2**11  # pairs of a group and a k in one answer, of 64 bytes each
_MIN_PRIVATE_SHARE = 0.999  # of a factor's squared weights, if each test lies in one group


class RateResponse(NamedTuple):
    """How the effects of groups move one rate of one run."""

    slope: float  # over how far they move the pass rate
    positions: list[float]  # the `Position.rate` that gives their skewness, for each bound


def fit_rates(
    mean: CoveredFit,
    sample: Sample,
    attempt_counts: list[int],
    convert: Callable[[PassRatesQuery, list[tuple[int, int]]], Query],
) -> Rounds["RateFits"]:
    """Return the rates of `sample`, whose pass rate has the fit `mean`.

    `convert` adds the factors of records with the given keys to a query.
    """
    sums, source = mean.fit.details.sums, mean.widest_fit.details
    tags = [(sums.strata and sums.strata.tag) or TagValues("", np.empty(0, np.int64))]
    keys, factors, group_count = _list_measured_factors(mean), [], 1 + len(tags[0].hashes)
    for key in keys:
        if isinstance(key, str):
            sizes = source.sums.totals[0].cluster_sizes[source.sums.sample.cluster_tags.index(key)]
            tags.append(TagValues(key, sizes.keys))
        else:
            factors.append(key)
        group_count += int(source.terms.factor_terms[key].group_count)
    centering = replace(sums.centerings[0], scale=get_fixed_point_scale(mean.fit.test_count))
    size, answers = max(1, _MAX_GROUP_SUM_COUNT // group_count), []
    for start in range(0, len(attempt_counts), size):
        query = PassRatesQuery(sample, centering, attempt_counts[start : start + size], tags)
        answers += yield [convert(query, factors)]
    by_stratum, *by_group = (np.concatenate(x, axis=2) for x in zip(*answers, strict=True))
    return RateFits(mean, by_stratum, dict(zip(keys, by_group, strict=True)))


def _list_measured_factors(mean: CoveredFit) -> list[FactorKey]:
    """Return the tags, and then the factors of records in which each test lies in one group.

    Their groups have rates of their own, which may differ at equal means.
    """
    source = mean.widest_fit.details
    if mean.widest_fit.test_count != mean.fit.test_count:
        return []
    min_square_sum = _MIN_PRIVATE_SHARE / source.tests.effective_count
    keys = [
        key
        for key, term in source.terms.factor_terms.items()
        if term.cell_square_sum >= min_square_sum and term.kind != TermKind.fork
    ]
    return sorted(keys, key=lambda key: not isinstance(key, str))


def list_responses(
    pass_rate: float, attempt_counts: list[int], rates: list[float]
) -> list[RateResponse]:
    """Return how each of a run's `rates` responds to an effect on the logits of its tests.

    The effect moves a test's p by p (1 - p), and its p**k by k p**k (1 - p). The means of those are
    differences of consecutive rates. They fall with k, so an earlier one bounds a missing one.
    """
    counts, responses = [1, *attempt_counts], []
    for index, k in enumerate(attempt_counts, 1):
        end = index + (k + 1 in counts)
        for needs_all in range(2):
            values = [pass_rate, *rates[needs_all::2]]
            first, step = values[1] - values[0], values[end] - values[end - 1]
            ratio = step / (counts[end] - counts[end - 1]) / first if abs(first) > 1e-9 else 0.0
            # `ratio` is about p**k, or (1 - p)**k, of the tests that vary. Their effects are skewed
            # as that is near 1, even if tests that never vary keep the rate in the middle.
            ratio, positions = min(1.0, max(0.0, ratio)), [values[index], 1 - values[index]]
            positions[1 - needs_all] = max(ratio, positions[1 - needs_all])
            responses.append(RateResponse(k * ratio, positions))
    return responses


class RateFits:
    """The rates of one run, or their differences. Its arrays have an element for each rate."""

    @np.errstate(invalid="ignore")  # A rate that no test has the attempts for is NaN.
    def __init__(
        self, mean: CoveredFit, by_stratum: Integers, by_group: dict[FactorKey, Integers]
    ) -> None:
        self.mean, self._by_group, sums = mean, by_group, mean.fit.details.sums
        scale, strata = get_fixed_point_scale(mean.fit.test_count), sums.strata
        has_strata, self._is_difference = strata and strata.tag, len(sums.runs) > 1
        rows = (by_stratum[:-1] if has_strata else by_stratum).transpose(1, 0, 2)
        counts, (weights, squares, totals, products, *powers) = rows[0], rows[1:] / scale
        shares = (counts > 0) * (strata.weights[:, None] if strata and has_strata else 1.0)
        shares, weights = shares / _sum_rows(shares), np.where(weights > 0, weights, math.inf)
        means, factors = totals / weights, np.square(shares / weights)
        self.test_counts = counts.sum(0)
        self.estimates = _sum_rows(shares * means).clip(-self._is_difference, 1)
        self._stratum_offsets = (means - self.estimates) * (counts > 0)
        self._test_weights = shares / counts.clip(1)
        # One test does not show the spread of its stratum, so its distance from the mean stands in.
        means = np.where(counts > 1, means, self.estimates)
        deviations = (powers[0] - means * (2 * products - means * squares)).clip(0)
        # The squares of very light tests' weights are 0 in fixed point.
        self._square_sums = np.maximum(_sum_rows(factors * squares), 1 / self.test_counts.clip(1))
        leverages = _sum_rows(factors * squares * squares / np.square(weights) * (counts > 1))
        leverages = np.maximum(self._square_sums, leverages / self._square_sums)
        self._absorbed_shares = (leverages - self._square_sums) * bool(has_strata)
        self._stratum_deviations = shares * (means - self.estimates)
        self._variances = _sum_rows(factors * deviations) / np.maximum(1e-9, 1 - leverages)
        self._freedoms = np.maximum(1, (1 - leverages) / self._square_sums)
        self._max_weights = (shares / weights).max(0) * sums.tests.max_weight
        # These two are exact for equal weights within a stratum.
        centers = means * squares / weights
        cubes = powers[1] - centers * (3 * deviations + means * means * squares)
        fourths = powers[2] - centers * (4 * cubes + centers * (6 * deviations + means * products))
        self._third_moments = _sum_rows(factors * shares / weights * cubes)
        self._fourth_power_sums = _sum_rows(factors * factors * fourths.clip(0))

    def list_limits(
        self, rate: int, signs: Sequence[int], responses: Sequence[RateResponse]
    ) -> list[float]:
        """Return the lower bound for the sign 1, the upper one for -1, and values to cover too.

        `responses` has an element for each run.
        """
        slope = max(item.slope for item in responses)
        source, estimate = self.mean.widest_fit.details, float(self.estimates[rate])
        width, max_weight = 1 / source.unit, self._max_weights[rate]
        variance = self._variances[rate] * width * width
        ratio = math.sqrt(variance / source.tests.variance) if source.tests.variance else 1.0
        counts = 1 / max_weight if 0 < max_weight < 1 else 1, 1 / self._square_sums[rate]
        cube = width * width * width
        powers = self._third_moments[rate] * cube, self._fourth_power_sums[rate] * cube * width
        tests, weightings = TestTerm(*counts, self._freedoms[rate], variance, *powers, 0), []
        measured = {key: self._measure_groups(key, rate) for key in self._by_group}
        for terms, shift, _ in source.weightings:
            pairs = zip(source.terms.factor_terms, terms, strict=True)
            terms = [_scale_term(term, ratio, slope, measured.get(key, {})) for key, term in pairs]
            weightings.append(Weighting(terms, shift * max(ratio, slope)))
        rows = [self._build_bound(sign, estimate, responses) for sign in signs]
        for index, row in enumerate(rows if len(self._test_weights) > 1 else ()):
            ends = row.rate * row.width + row.sign * width * self._stratum_offsets[:, rate]
            distance = measure_stratum_distance(ends, self._test_weights[:, rate], counts[0])
            rows[index] = row._replace(stratum_distance=distance)
        absorbed = float(self._absorbed_shares[rate]), width * self._stratum_deviations[:, rate]
        bounds = build_bounds((x, restore_absorbed_moments(tests, *absorbed, x.sign)) for x in rows)
        distances = list_distances(bounds, weightings, source.terms.groups)
        return [estimate + distance * source.unit for distance in distances]

    def _build_bound(self, sign: int, estimate: float, responses: Sequence[RateResponse]) -> Bound:
        width, confidence = 1 / self.mean.widest_fit.details.unit, self.mean.fit.interval.confidence
        position = Position(estimate if sign > 0 else 1 - estimate, width)
        rates, widths = (responses[0].positions[sign < 0], 0.0), (width, 0.0)
        if self._is_difference:
            position = Position((1 + sign * estimate) / 2, 2 * width)
            rates, widths = (rates[0], responses[1].positions[sign > 0]), (width, width)
        return Bound(sign, confidence, True, self._is_difference, *position, rates, widths, 0)

    def _measure_groups(self, key: FactorKey, rate: int) -> dict[str, float]:
        """Return the fields of a factor's term that the rate has of its own, if it has a term."""
        counts, weights, _, totals = self._by_group[key][:, :, rate].T
        source, is_noise = (
            self.mean.widest_fit.details,
            self._is_difference and isinstance(key, str),
        )
        groups, last_count = np.empty((GROUP_ROW_COUNT, len(weights))), max(1, int(counts[-1]))

        def measure_totals(totals: Floats) -> tuple[int, float, float, float, float]:
            sums = np.array([weights, *[totals / source.unit] * 2])
            values = measure_spread(sums, np.empty(0), last_count, is_noise, groups, 0)
            return *values[:4], values[5]

        end, count, freedom, square_sum, variance = measure_totals(totals)
        if not end:
            return {}
        shares = weights / weights.sum()
        offsets, retained = source.terms.project_on_strata(
            key, shares, self._stratum_offsets[:, rate]
        )
        if len(offsets) and can_omit_strata(retained, freedom):
            variance = measure_totals(totals - weights * offsets * (shares > 0))[-1] / retained
            freedom = max(1.0, freedom * retained)
        names = "group_count", "degrees_of_freedom", "square_sum", "variance"
        return dict(zip(names, (count, freedom, square_sum, variance), strict=True))


def _sum_rows(rows: Floats) -> Floats:
    """Add `rows` from first to last."""
    total: Floats = np.cumsum(rows, axis=0)[-1]
    return total


def _scale_term(
    term: FactorTerm, ratio: float, slope: float, measured: dict[str, Any]
) -> FactorTerm:
    """Multiply the noise of `term` by `ratio`, and its effects by `slope` if that is larger."""
    effect_variance = max(0.0, term.variance - term.noise_variance)
    added = max(0.0, slope * slope - ratio * ratio) * effect_variance
    variance = measured.get("variance", term.variance * ratio * ratio + added)
    own, other = (variance if 0 <= x < math.inf else x for x in term.run_variances)
    return term._replace(**measured)._replace(
        start=0,
        end=0,
        variance=variance,
        noise_variance=term.noise_variance * ratio * ratio,
        run_variances=(own, other),
        size_trend=term.size_trend * ratio,
    )

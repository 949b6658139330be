"""The differences of two runs' pass@k and pass^k, paired by test."""

from collections.abc import Sequence

from msgspec import structs

from forkline.pooling.paired.paired_fits import PairedTermBuilder
from forkline.pooling.queries.evidence_queries import Query, Rounds, gather_rounds
from forkline.pooling.queries.moment_queries import PassRatesQuery
from forkline.pooling.queries.paired_queries import PairedQuery, PairedRatesQuery
from forkline.pooling.scores.covered_fits import CoveredFit
from forkline.pooling.scores.pass_rates import build_rate_summary, list_rate_limits
from forkline.pooling.scores.rate_fits import RateFits, fit_rates, list_responses
from forkline.results import RepeatedPassRate, Result, ScoreSummary


def compare_pass_rates(
    fits: Sequence[CoveredFit], results: Sequence[Result]
) -> Rounds[list[RepeatedPassRate]]:
    """Return the differences for each k for which both runs have `attempt_counts`.

    `fits[0]` is the difference of the pass rates. Two further `fits` are the lowest and the highest
    one under the missing scores, and then give the bounds.
    """
    counts = min((side.attempt_counts for x in fits for side in _get_terms(x).sides), key=len)
    if not counts or fits[0].depends_on_retries:
        return []
    responses = []
    for result in results:
        rows = result.repeated_pass_rates
        rates = [x.estimate for row in rows for x in (row.pass_at_k, row.pass_hat_k)]
        responses.append(list_responses(result.estimate or 0.0, [x.k for x in rows], rates))

    def fit_differences(mean: CoveredFit) -> Rounds[RateFits]:
        terms = _get_terms(mean)

        def add_factors(query: PassRatesQuery, keys: list[tuple[int, int]]) -> Query:
            factors = [[*key, len(terms.get_factor(key).labels)] for key in keys]
            paired = PairedRatesQuery(**structs.asdict(query), factors=factors)
            return PairedQuery([side.matrix for side in terms.sides], 0, paired)

        return fit_rates(mean, mean.fit.sample, counts, add_factors)

    def summarize_rate(rate: int) -> ScoreSummary:
        limits = list_rate_limits(rate_fits, rate, [row[rate] for row in responses])
        ends = fits[0].estimate_range or (fits[0].fit.estimate,) * 2
        # Retries move a rate up to k times as far as they move the pass rate.
        below, above = (counts[rate // 2] * (end - fits[0].fit.estimate) for end in ends)
        return build_rate_summary(rate_fits[0], rate, [min(limits) + below, max(limits) + above])

    rate_fits = yield from gather_rounds(map(fit_differences, fits))
    return [
        RepeatedPassRate(k=k, pass_at_k=summarize_rate(2 * n), pass_hat_k=summarize_rate(2 * n + 1))
        for n, k in enumerate(counts)
        if rate_fits[0].test_counts[2 * n]
    ]


def _get_terms(mean: CoveredFit) -> PairedTermBuilder:
    terms = mean.widest_fit.details.terms
    assert isinstance(terms, PairedTermBuilder)
    return terms

"""The estimate of a gate on pass@k or pass^k."""

from forkline.errors import InvalidRequestError, RunIncompleteError
from forkline.gates.bounds import GateInterval, get_metric
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.results import Comparison, Interval, ScoreSummary


def _get_rate(evidence: GateEvidence, options: GateOptions, side: int) -> ScoreSummary:
    name, result, k = evidence.inputs[side].name, evidence.results[side], options.attempt_count
    rates = {rate.k: rate for rate in result.repeated_pass_rates}
    if k not in rates:
        raise InvalidRequestError(
            f"k must be one of {list(rates)}, for which {name} has enough pass/fail attempts, "
            f"got {k}"
        )
    rate = rates[k].pass_at_k if options.pass_at_k else rates[k].pass_hat_k
    # The interval covers the tests that have k attempts only with their null scores.
    if (short_count := rates[k].short_test_count) and not options.allow_incomplete:
        raise RunIncompleteError(
            f"{short_count:,} tests of {name} have fewer than {k} attempts; pass "
            "--allow-incomplete to omit them"
        )
    return rate


def compute_pass_rate(
    evidence: GateEvidence, options: GateOptions, gated: GateInterval
) -> ScoreSummary:
    """Return one run's rate, or the difference of two. `gated` is the interval of their mean.

    Raises:
        InvalidRequestError: A run has no rate for this k.
        RunIncompleteError: A run lacks scores other than nulls, which the rate's interval omits.
    """
    document = evidence.document
    counts = document.test_counts if isinstance(document, Comparison) else None
    causes = []  # with the step that resolves each
    if evidence.amended:
        causes.append(
            ("a run has late records", "gate a copy from `forkline runs amend --add-late`")
        )
    if gated.is_sequential:
        causes.append(("a run is open", "seal it"))
    if counts and options.allow_different_tests and counts.only_a + counts.only_b:
        causes.append(("the runs have different tests", "select their common tests with --where"))
    if gated.has_counted_parts:
        causes += [
            (x.description, "list the tests of each trial in a --roster") for x in gated.parts
        ]
    if causes:
        cause, step = causes[0]
        raise RunIncompleteError(
            f"{cause}, for which a gate on pass@k or pass^k has no bound; {step}"
        )
    for side, (run, result) in enumerate(zip(evidence.inputs, evidence.results, strict=True)):
        # The bounds of a rate omit random missing scores, even if the gate does not accept them.
        share = result.missing_scores.share if result.missing_scores else None
        is_omitted = evidence.options.select_side(side).omits_missing(get_metric(evidence), share)
        if result.missing_scores and is_omitted and side not in gated.random_sides:
            raise RunIncompleteError(
                f"the missing scores of {run.name} do not count as random, as its pass@k and "
                "pass^k assume; seal the run, or pass --missing-score unknown"
            )
    a = _get_rate(evidence, options, 0)
    if not isinstance(document, Comparison):
        return a
    b = _get_rate(evidence, options, 1)
    for rate in document.repeated_pass_rates:
        if rate.k == options.attempt_count:
            return rate.pass_at_k if options.pass_at_k else rate.pass_hat_k
    # The intervals allow for copies or retries. Those are biases, so the margins add in full.
    difference = a.estimate - b.estimate
    interval = Interval(
        lower=a.interval.lower - b.interval.upper,
        upper=a.interval.upper - b.interval.lower,
        confidence=a.interval.confidence,
    )
    return ScoreSummary(
        estimate=difference, interval=interval, test_count=min(a.test_count, b.test_count)
    )

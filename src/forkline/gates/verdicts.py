"""The verdicts of a comparison. Each names a run only where a gate at 0 would decide."""

import dataclasses
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from forkline.errors import ConflictError, InvalidRequestError
from forkline.gates.bounds import (
    GateInterval,
    bound_null_shares,
    compute_gate_interval,
    measure_null_share,
)
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.gates.missing_parts import get_design
from forkline.gates.open_runs import check_pending_records
from forkline.gates.refusals import check_evidence
from forkline.results import (
    Comparison,
    MissingScores,
    Result,
    ScoreDifference,
    SliceDifference,
    Verdict,
    get_verdict,
)

D = TypeVar("D", bound=ScoreDifference)
_INFORMATIVE_SIZE_REASON = "a branch's size predicts its score"


class _Outcome(NamedTuple):
    verdict: Verdict
    reason: str | None  # if a gate refuses, or decides on another interval than the reported one
    gated: GateInterval | None  # None if a gate refuses


def decide_verdicts(evidence: GateEvidence, options: GateOptions) -> Comparison:
    """Return the comparison of `evidence` with every verdict and its reason. Never refuses."""
    comparison = evidence.document
    assert isinstance(comparison, Comparison)
    verdict, reason, gated = _compute_verdict(evidence, options)

    def decide_slice(item: SliceDifference) -> SliceDifference:
        # The method imputes a slice's null scores. Other missing scores may all be in one slice.
        slice_reason = reason and f"{reason}; gate this slice with --where"
        if get_verdict(item.interval) == "inconclusive":
            slice_reason = None
        elif gated and not (gated.has_counted_parts or gated.notes or gated.is_sequential):
            slice_reason = (
                None
                if options.allow_incomplete and not gated.parts
                else _find_slice_reason(item, evidence, gated)
            )
        if item.has_tag_conflicts and not options.allow_different_tests:
            slice_reason = "the runs disagree on which tests have this value"
        if item.has_informative_branch_size and not options.allow_informative_branch_size:
            slice_reason = _INFORMATIVE_SIZE_REASON
        return _withhold_verdict(item, slice_reason)

    all_tests = comparison.all_tests
    if all_tests and all_tests.interval == comparison.interval:
        all_tests = _set_verdict(all_tests, verdict, reason)
    elif all_tests:
        all_tests = _withhold_verdict(all_tests, reason)
    return replace(
        comparison,
        verdict=verdict,
        verdict_reason=reason if verdict == "inconclusive" else None,
        all_tests=all_tests,
        metrics={name: _decide_metric(evidence, options, name) for name in comparison.metrics},
        slices=list(map(decide_slice, comparison.slices)),
    )


def _set_verdict(item: D, verdict: Verdict, reason: str | None) -> D:
    reason = reason if verdict == "inconclusive" else None
    return replace(item, verdict=verdict, verdict_reason=reason)


def _withhold_verdict(item: D, reason: str | None) -> D:
    return _set_verdict(item, "inconclusive" if reason else get_verdict(item.interval), reason)


def _compute_verdict(evidence: GateEvidence, options: GateOptions) -> _Outcome:
    try:
        check_evidence(evidence, options)
        gated = compute_gate_interval(evidence, options)
        if (verdict := get_verdict(gated.interval)) != "inconclusive":
            check_pending_records(evidence, options)
    except (ConflictError, InvalidRequestError) as error:
        return _Outcome("inconclusive", str(error), None)
    causes = [*(part.description for part in gated.parts), *gated.notes]
    causes += ["a run is open"] * gated.is_sequential
    return _Outcome(verdict, "; ".join(causes) or None, gated)


def _find_slice_reason(
    item: SliceDifference, evidence: GateEvidence, gated: GateInterval
) -> str | None:
    """Return why a slice has no winner, in runs whose missing scores are null or random.

    Scores count as random only within `max_missing_share` of the slice, and all that a run lacks
    may be in it. Its imputed estimates bound the sum of both sides' null shares.
    """
    max_null_share = bound_null_shares(item.filled_estimates, evidence)
    needs_imputation = bool(gated.parts)
    for side in gated.random_sides:
        result, max_share = (
            evidence.results[side],
            evidence.options.select_side(side).get_max_missing_share(),
        )
        size_ratio, null_share = (
            get_design(result).test_count / item.test_count,
            measure_null_share(result),
        )
        counted_share = size_ratio * gated.counted_shares[side] * (1 - null_share)
        if counted_share + min(max_null_share, size_ratio * null_share) > max_share:
            if counted_share > 1e-9 or not evidence.value_range:
                return "this slice may lack more than --max-missing-share; gate it with --where"
            needs_imputation = True
    verdicts = {get_verdict(each.interval) for each in item.filled_estimates}
    is_changed = needs_imputation and verdicts - {get_verdict(item.interval)}
    return "this slice lacks scores" if is_changed else None


def _decide_metric(evidence: GateEvidence, options: GateOptions, name: str) -> ScoreDifference:
    """Return the difference in the metric `name`, with the verdict of a gate that names it."""
    comparison, amended = evidence.document, evidence.amended and evidence.amended.document
    assert isinstance(comparison, Comparison)
    assert not isinstance(amended, Result)
    item = comparison.metrics[name]
    if name != comparison.a.metric and get_verdict(item.interval) == "inconclusive":
        return _withhold_verdict(item, None)  # The method has not imputed its null scores.
    has_shares = any(result.metrics[name].missing_share for result in evidence.results)
    lacks_scores = name in comparison.incomplete_metrics and not has_shares
    if not options.allow_incomplete and (lacks_scores or (amended and name not in amended.metrics)):
        return _withhold_verdict(item, f"{name} lacks scores; gate it with --metric")
    outcome = _compute_verdict(_select_evidence(evidence, name), options)
    return _set_verdict(item, outcome.verdict, outcome.reason)


def _select_evidence(evidence: GateEvidence, name: str) -> GateEvidence:
    """Return the evidence of a gate that chooses the metric `name`."""
    comparison, amended = evidence.document, evidence.amended
    assert isinstance(comparison, Comparison)
    return dataclasses.replace(
        evidence,
        document=_select_metric(comparison, name, evidence.options.get_score_range(name)),
        options=replace(evidence.options, metric=name),
        inputs=[
            dataclasses.replace(run, chosen_names={*run.chosen_names, "metric"})
            for run in evidence.inputs
        ],
        amended=amended and _select_evidence(amended, name),
    )


def _select_metric(
    comparison: Comparison, name: str, score_range: tuple[float, ...] | None
) -> Comparison:
    """Return `comparison` with the metric `name` in the fields that a gate reads."""
    item, is_headline = comparison.metrics[name], name == comparison.a.metric

    def select_result(result: Result) -> Result:
        warnings = tuple(warning for warning in result.warnings if warning != "ambiguous_metric")
        warnings += ("informative_branch_size",) * item.has_informative_branch_size
        if is_headline:
            return replace(result, warnings=warnings)
        summary = result.metrics[name]
        share = summary.missing_share
        return replace(
            result,
            warnings=warnings,
            metric=name,
            estimate=summary.estimate,
            interval=summary.interval,
            score_range=score_range or ((0.0, 1.0) if summary.score_model == "pass_fail" else None),
            missing_scores=MissingScores(count=0, share=share) if share else None,
        )

    comparison = replace(comparison, a=select_result(comparison.a), b=select_result(comparison.b))
    if is_headline:
        return comparison
    omitted_by_a, omitted_by_b = comparison.omitted_by_a, comparison.omitted_by_b
    return replace(
        comparison,
        difference=item.difference,
        interval=item.interval,
        distribution_free_interval=None,
        new_values_interval=None,
        omitted_by_a=omitted_by_a and replace(omitted_by_a, other_mean=None),
        omitted_by_b=omitted_by_b and replace(omitted_by_b, other_mean=None),
        filled_estimates=list(item.filled_estimates),
    )

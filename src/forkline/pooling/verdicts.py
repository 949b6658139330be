"""The verdicts of a comparison. Each names a run only where a gate at 0 would decide."""

import dataclasses
from collections.abc import Sequence
from typing import TypeVar

from msgspec.structs import replace

from forkline.errors import ConflictError, InvalidRequestError
from forkline.pooling.differences import get_verdict
from forkline.pooling.gate_intervals import Assumptions, GateInput, compute_difference_interval
from forkline.results import ComparedTestCounts, Comparison, ScoreDifference, Verdict
from forkline.schema import MethodOptions

D = TypeVar("D", bound=ScoreDifference)


def apply_default_gate(
    comparison: Comparison,
    options: MethodOptions,
    gaps_a: Sequence[str] = (),
    gaps_b: Sequence[str] = (),
    declared_metric: str | None = None,
) -> Comparison:
    """Return `apply_gate_rule` for a gate that has no other options than `options`."""
    a = GateInput("A", comparison.a, gaps_a, declared_metric)
    b = GateInput("B", comparison.b, gaps_b, declared_metric)
    assumptions = Assumptions(
        metric=options.metric, score_range=options.score_range, cluster_by=options.cluster_by
    )
    return apply_gate_rule(comparison, a, b, assumptions)


def apply_gate_rule(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions
) -> Comparison:
    """Return `comparison` with the verdicts that hold under every reading of `a` and `b`."""
    verdict, reason = _compute_verdict(comparison, a, b, assumptions)

    def decide_subset(item: D) -> D:
        # The weight of what is missing is known only for the headline's tests.
        is_undecided = reason or (
            item.has_informative_branch_size and not assumptions.allow_informative_branch_size
        )
        return replace(item, verdict="inconclusive" if is_undecided else get_verdict(item.interval))

    def decide_metric(name: str) -> Verdict:
        return _compute_verdict(*_select_metric(comparison, a, b, assumptions, name))[0]

    all_tests = comparison.all_tests
    if all_tests and all_tests.interval == comparison.interval:
        all_tests = replace(all_tests, verdict=verdict)
    elif all_tests:
        all_tests = decide_subset(all_tests)
    return replace(
        comparison,
        verdict=verdict,
        verdict_reason=reason if verdict == "inconclusive" else None,
        all_tests=all_tests,
        metrics={
            name: replace(item, verdict=decide_metric(name))
            for name, item in comparison.metrics.items()
        },
        slices=[decide_subset(item) for item in comparison.slices],
    )


def _compute_verdict(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions
) -> tuple[Verdict, str | None]:
    """Return the verdict, and the reason if a gate refuses or uses a wider interval."""
    try:
        gated = compute_difference_interval(comparison, a, b, assumptions)
    except (ConflictError, InvalidRequestError) as error:
        return "inconclusive", str(error)
    causes = [part.description for part in gated.missing_parts]
    if gated.present_interval != comparison.interval:
        causes.append("a run is open" if gated.is_sequential else "workers may have effects")
    return get_verdict(gated.interval), "; ".join(causes) or None


def _select_metric(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions, name: str
) -> tuple[Comparison, GateInput, GateInput, Assumptions]:
    """Return the arguments of a gate that names the metric `name`."""
    item, is_headline = comparison.metrics[name], name == a.result.metric
    sides = []
    for run in a, b:
        warnings = tuple(each for each in run.result.warnings if each != "ambiguous_metric")
        if item.has_informative_branch_size:
            warnings += ("informative_branch_size",)
        result, gaps = replace(run.result, warnings=warnings), run.gaps
        if not is_headline:
            summary = result.metrics[name]
            result = replace(
                result,
                metric=name,
                estimate=summary.estimate,
                score_range=(0.0, 1.0) if summary.score_model == "pass_fail" else None,
                missing_scores=None,
            )
            gaps = [f"{name} lacks scores"] if name in comparison.incomplete_metrics else gaps
        sides.append(dataclasses.replace(run, result=result, gaps=gaps))
    if not is_headline:
        comparison = replace(
            comparison,
            difference=item.difference,
            interval=item.interval,
            test_counts=ComparedTestCounts(common=item.test_count, only_a=0, only_b=0),
            omitted_by_a=None,
            omitted_by_b=None,
            worker_effects_interval=None,
        )
    return comparison, sides[0], sides[1], dataclasses.replace(assumptions, metric=name)

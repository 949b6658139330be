"""The verdicts of a comparison. Each names a run only where a gate at 0 would decide."""

import dataclasses
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from forkline.errors import ConflictError, InvalidRecordError, InvalidRequestError
from forkline.importers.definition_checks import check_compared_scores, check_pooled_scores
from forkline.importers.import_options import ImportOptions
from forkline.pooling.differences import get_verdict
from forkline.pooling.filling.filled_gate import FilledGate
from forkline.pooling.gate_intervals import Assumptions, GateInput, compute_difference_interval
from forkline.pooling.record_survey import RecordSurvey
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import ComparedTestCounts, Comparison, ScoreDifference, Verdict
from forkline.schema import PoolingOptions

D = TypeVar("D", bound=ScoreDifference)
_DECIDING_ENDS = {"a_higher": (0,), "b_higher": (1,), "inconclusive": ()}


def apply_default_gate(
    comparison: Comparison,
    options: PoolingOptions,
    runs: Sequence[GateInput],
    read_records: Callable[[int], Iterable[bytes]],
    admit_fill: Callable[[int], object] = lambda _: None,
) -> Comparison:
    """Return `apply_gate_rule` for a gate that has no other options than `options`."""
    assumptions = Assumptions(
        metric=options.metric, score_range=options.score_range, cluster_by=options.cluster_by
    )
    gate = FilledGate(runs, options, assumptions, read_records, admit_fill, stops_at_zero=True)
    return apply_gate_rule(comparison, gate)


def build_gate_inputs(
    comparison: Comparison,
    options: PoolingOptions,
    surveys: Sequence[RecordSurvey],
    declared_metrics: Sequence[str | None] = (None, None),
) -> list[GateInput]:
    """Return the sides of `comparison`, with what the metadata of their records says."""
    import_options = ImportOptions(
        metric=options.metric,
        is_run_metric=options.metric in declared_metrics,
        cluster_by=options.cluster_by,
        where=options.where,
    )
    runs, all_scores = [], []
    for side, (name, result) in enumerate((("A", comparison.a), ("B", comparison.b))):
        survey, conflict = surveys[side], None
        summary = survey.build_summary()
        gaps = list(summary.marked_gaps)
        try:
            imports = survey.collect_imports(name, is_export=result.run_id is None)
            gaps += imports.list_gaps(result.worker_count, result.expected_workers)
            scores = imports.list_scores(result.metric or options.metric or DEFAULT_METRIC)
            check_pooled_scores(scores, import_options)
            all_scores += scores
            check_compared_scores(all_scores, import_options)
        except (ConflictError, InvalidRecordError) as error:
            conflict = str(error)
        runs.append(GateInput(name, result, gaps, declared_metrics[side], summary, conflict))
    return runs


def withhold_verdicts(comparison: Comparison, gaps: Sequence[str]) -> Comparison:
    """Return `comparison`, without any winner if its runs have the further `gaps`."""
    if not gaps:
        return comparison
    runs = GateInput("A", comparison.a, gaps), GateInput("B", comparison.b)
    return apply_default_gate(comparison, PoolingOptions(), runs, lambda _: ())


def apply_gate_rule(comparison: Comparison, gate: FilledGate) -> Comparison:
    """Return `comparison` with the verdicts that hold under every reading of `gate.inputs`."""
    (a, b), assumptions = gate.inputs, gate.assumptions
    verdict, reason = _compute_verdict(comparison, a, b, assumptions, gate)

    def decide_subset(item: D, has_tag_conflicts: bool = False) -> D:
        # The weight of what is missing is known only for the headline's tests.
        is_undecided = (
            reason
            or (item.has_informative_branch_size and not assumptions.allow_informative_branch_size)
            or (has_tag_conflicts and not assumptions.allow_different_tests)
        )
        return replace(item, verdict="inconclusive" if is_undecided else get_verdict(item.interval))

    def decide_metric(name: str) -> Verdict:
        arguments = _select_metric(comparison, a, b, assumptions, name)
        return _compute_verdict(*arguments, gate)[0]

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
        slices=[decide_subset(item, item.has_tag_conflicts) for item in comparison.slices],
    )


def _compute_verdict(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions, gate: FilledGate
) -> tuple[Verdict, str | None]:
    """Return the verdict, and the reason if a gate refuses or uses a wider interval."""
    try:
        gated = compute_difference_interval(comparison, a, b, assumptions)
        # Only the headline's metric is filled in, and only toward the bound that decides.
        is_headline = a.result.metric == gate.inputs[0].result.metric
        ends = _DECIDING_ENDS[get_verdict(gated.interval)] if is_headline else ()
        gated = gate.widen_interval(gated, ends)
    except (ConflictError, InvalidRequestError) as error:
        return "inconclusive", str(error)
    causes = [*(part.description for part in gated.missing_parts), *gated.other_readings]
    if causes and not is_headline:
        return "inconclusive", None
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

"""Finds the cheapest change after which an inconclusive gate would decide.

A declaration costs nothing, a rerun costs the missing scores, and a larger run costs most.
"""

import math

import msgspec

from forkline.errors import ConflictError
from forkline.gates.bounds import GateInterval, compute_gate_interval
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions, NextStep
from forkline.gates.missing_parts import list_missing_parts
from forkline.gates.open_runs import check_pending_records
from forkline.gates.refusals import check_evidence
from forkline.results import Interval, ScoreSummary

# A field of `GateOptions`, its value, and the condition under which the caller may set that.
_DECLARATIONS = (
    ("assume_same_overlap", True, "the missing workers share tests as the others do"),
    ("allow_different_tests", True, "the sides differ in their tests by design"),
    ("distribution_free", False, "no fork or shared ID can fail whole"),
)
_WAIT_MESSAGE = "Wait for the remaining workers, or for the seal."
_MAX_REPORTED_FACTOR = 100.0
# The margin toward the nearer end of the range shrinks more slowly than the square root.
_SIZE_HEADROOM_FACTOR = 1.1


def find_next_step(evidence: GateEvidence, options: GateOptions, gated: GateInterval) -> NextStep:
    """Return the next step of a gate that is inconclusive on `gated`."""
    for name, value, condition in _DECLARATIONS:
        changed = msgspec.structs.replace(options, **{name: value})
        try:
            check_evidence(evidence, changed)
            check_pending_records(evidence, changed)
            declared = compute_gate_interval(evidence, changed)
        except ConflictError:
            continue
        if (decision := options.decide_interval(declared.interval)) != "inconclusive":
            option = "--" + name.replace("_", "-")
            verb = "pass" if value else "omit"
            message = f"If {condition}, {verb} {option}: the gate would {decision}."
            return NextStep(
                action="declare", message=message, expected_decision=decision, option=option
            )
    decision = options.decide_interval(gated.present_interval)
    if _expects_records(evidence, gated):
        return NextStep(action="wait", message=_WAIT_MESSAGE, expected_decision=decision)
    if decision == "inconclusive":
        return _plan_larger_run(evidence, options, evidence.estimate, gated.present_interval)
    if not gated.parts:
        message = (
            "Seal a copy with the late records (`forkline runs amend --add-late`), and gate that."
            if evidence.amended
            else "Report per-test scores on both sides."
        )
        return NextStep(action="rerun_missing", message=message, expected_decision="inconclusive")
    message = (
        f"Obtain the missing scores in a complete run: if they are like the rest, the gate would "
        f"{decision}. If their cause is unrelated to the scores, pass --missing-score random"
    )
    if (share := max(gated.missing_shares)) > evidence.options.get_max_missing_share():
        message += f" --max-missing-share {math.ceil(100 * share - 1e-10) / 100:g}"
    message += " instead."
    if any(part.option == "--repeats planned" for part in list_missing_parts(evidence, options)):
        message += " If the numbers of attempts differ by design, pass --repeats planned."
    return NextStep(action="rerun_missing", message=message, expected_decision=decision)


def find_pass_rate_step(
    evidence: GateEvidence, options: GateOptions, gated: GateInterval, rate: ScoreSummary
) -> NextStep:
    """Return the next step of a gate that is inconclusive on `rate`. `gated` is that of the mean.

    The interval of a rate already allows for nulls, so it does not show what their scores decide.
    """
    if _expects_records(evidence, gated):
        return NextStep(action="wait", message=_WAIT_MESSAGE, expected_decision="inconclusive")
    if gated.parts:
        message = "Obtain the missing scores in a complete run, because they widen the interval."
        return NextStep(action="rerun_missing", message=message, expected_decision="inconclusive")
    return _plan_larger_run(evidence, options, rate.estimate, rate.interval)


def _expects_records(evidence: GateEvidence, gated: GateInterval) -> bool:
    return any(
        evidence.is_pending(side) or (gated.parts and evidence.get_completeness(side).is_open)
        for side in range(len(evidence.inputs))
    )


def _plan_larger_run(
    evidence: GateEvidence, options: GateOptions, estimate: float, interval: Interval
) -> NextStep:
    """Assume that `estimate` stays, and that margins fall as the square root of the size."""
    decision = options.decide_interval(
        msgspec.structs.replace(interval, lower=estimate, upper=estimate)
    )
    nearest = min(options.minimum, options.maximum, key=lambda bound: abs(bound - estimate))
    ratio = 1.0
    for bound in (options.minimum, options.maximum) if decision == "pass" else (nearest,):
        margin = interval.upper - estimate if bound > estimate else estimate - interval.lower
        ratio = max(ratio, margin / abs(bound - estimate) if bound != estimate else math.inf)
    results, factor = evidence.results, _SIZE_HEADROOM_FACTOR * ratio * ratio
    needs_branches = (options.distribution_free and interval != evidence.document.interval) or any(
        result.limiting_factor in ("few_branches", "fork_effects", "worker_disagreement")
        for result in results
    )
    noun = "clusters of tests" if results[0].cluster_count else "tests"
    noun = "branches" if needs_branches else noun
    if is_reported := factor <= _MAX_REPORTED_FACTOR:
        factor = math.ceil(10 * factor) / 10
        message = (
            f"Run about {factor:g} times as many {noun}: at the same estimate, the gate would "
            f"{decision}."
        )
    else:
        message = (
            f"The estimate is so near the bound that {_MAX_REPORTED_FACTOR:g} times as many {noun} "
            "would not decide."
        )
    if any("possible_worker_effects" in result.warnings for result in results):
        message += " If the workers are only shards of one evaluation, pass --branch-depth 0 first."
    if any(result.score_model == "unbounded" for result in results):
        message += " If the scores are grades on a known scale, pass --score-range first."
    return NextStep(
        action="add_branches" if needs_branches else "add_tests",
        message=message,
        expected_decision=decision if is_reported else "inconclusive",
        factor=factor if is_reported else None,
    )

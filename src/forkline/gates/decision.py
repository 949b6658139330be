"""`evaluate_gate`, through which every command, route and function gets its decision."""

import msgspec

from forkline.errors import ConflictError
from forkline.gates.bounds import compute_gate_interval, get_metric
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import Decision, GateOptions, GateReport, MissingSummary
from forkline.gates.next_step import find_next_step, find_pass_rate_step
from forkline.gates.open_runs import check_pending_records
from forkline.gates.refusals import (
    check_bounds,
    check_evidence,
    check_export_options,
)
from forkline.gates.repeated_attempts import compute_pass_rate
from forkline.gates.verdicts import decide_verdicts
from forkline.results import Comparison, Result


def evaluate_gate(evidence: GateEvidence, options: GateOptions) -> GateReport:
    """Decide whether the score or the difference in `evidence` is within the bounds of `options`.

    Without a bound, the report has no decision. Its document is then read as it stands, so it is
    refused unless its runs are complete, or lack scores at random.

    Raises:
        ConflictError: The evidence supports no decision. The message names the option that would.
        InvalidRequestError: The metric is unknown, or an option does not fit the scores.
    """
    document, sides = evidence.document, range(len(evidence.inputs))
    are_random = [
        evidence.options.select_side(side).get_missing_score(get_metric(evidence)) == "random"
        for side in sides
    ]
    report = GateReport(
        decision=None,
        at_least=options.at_least,
        at_most=options.at_most,
        completeness=list(map(evidence.get_completeness, sides)),
        result=document if isinstance(document, Result) else None,
        comparison=decide_verdicts(evidence, options) if isinstance(document, Comparison) else None,
    )
    if not options.has_bound:
        for completeness, is_random in zip(report.completeness, are_random, strict=True):
            check = completeness.check_bounded if is_random else completeness.check_whole
            check(options.allow_incomplete)
        if evidence.conflict:
            raise ConflictError(evidence.conflict)
        check_export_options(evidence)
        return report
    check_evidence(evidence, options)
    gated = compute_gate_interval(evidence, options)
    rate = compute_pass_rate(evidence, options, gated) if options.attempt_count else None
    interval, present = (rate or gated).interval, gated.present_interval
    check_bounds(evidence, options, interval)
    if (decision := options.decide_interval(interval)) != "inconclusive":
        check_pending_records(evidence, options)
    if rate:
        name = f"pass{'@' if options.pass_at_k else '^'}{options.attempt_count}"
        is_decided = decision != "inconclusive"
        return msgspec.structs.replace(
            report,
            decision=decision,
            gate_interval=interval,
            pass_rate=rate,
            next_step=None if is_decided else find_pass_rate_step(evidence, options, gated, rate),
            notes=[name],
        )
    new_values_decision: Decision | None = None
    if document.new_values_interval:
        for_new_values = compute_gate_interval(evidence, options, "new_values_interval")
        is_same = options.decide_interval(for_new_values.interval) == decision
        new_values_decision = decision if is_same else "inconclusive"
    return msgspec.structs.replace(
        report,
        decision=decision,
        gate_interval=interval,
        missing=MissingSummary(
            lower_shift=interval.lower - present.lower,
            upper_shift=interval.upper - present.upper,
            parts=list(gated.parts),
        ),
        missing_shares=list(gated.missing_shares) if any(are_random) else [],
        sequential_interval=present if gated.is_sequential else None,
        new_values_decision=new_values_decision,
        next_step=find_next_step(evidence, options, gated) if decision == "inconclusive" else None,
        notes=list(gated.notes),
    )

"""The report of a gate as sentences and as JSON fields."""

from collections.abc import Sequence
from typing import Any

import msgspec

from forkline.gates.gate_schema import GateReport

_VERBS = {"pass": "is", "fail": "is not", "inconclusive": "may or may not be"}


def build_gate_fields(report: GateReport) -> dict[str, Any]:
    """Return the output of --json. The fields of a comparison stand beside those of its gate."""
    fields: dict[str, Any] = msgspec.to_builtins(report)
    comparison: dict[str, Any] = fields.pop("comparison", {})
    return comparison | (fields if report.decision else {})


def describe_bounds(report: GateReport) -> str:
    """Return a phrase such as "at least 0.5"."""
    bounds = {"at least": report.at_least, "at most": report.at_most}
    return " and ".join(f"{name} {value!r}" for name, value in bounds.items() if value is not None)


def describe_decision(report: GateReport, subject: str) -> str:
    """Return the decision about `subject` as a sentence."""
    assert report.decision
    subject = f"{report.notes[0]} of {subject}" if report.pass_rate else subject
    return f"{subject} {_VERBS[report.decision]} {describe_bounds(report)}"


def explain_decision(report: GateReport, names: Sequence[str]) -> list[str]:
    """Return sentences on the interval of the decision, and on what would decide otherwise."""
    # Loads Rich, which --json does not need.
    from forkline.cli.views.result_views import NumberFormat, describe_fixed_tags, format_share

    document, interval, missing = (
        report.comparison or report.result,
        report.gate_interval,
        report.missing,
    )
    assert document
    assert document.interval
    assert interval
    sign, sentences = "+" if report.comparison else "", []
    numbers = NumberFormat(report.sequential_interval or document.interval)
    bounds = numbers.format_interval(interval, sign)
    if report.pass_rate:
        return [f"{report.notes[0]} is {numbers.format_value(report.estimate, sign)} ({bounds})."]
    assert missing
    if report.sequential_interval:
        progress = " and ".join(
            f"{item.expected_workers - item.missing_worker_count:,} of {item.expected_workers:,}"
            for item in report.completeness
            if item.is_open and item.expected_workers
        )
        sentences.append(
            f"Allowing for repeated looks after {progress} workers, the interval is "
            f"{numbers.format_interval(report.sequential_interval, sign)}."
        )
    if any(report.missing_shares):
        pairs = zip(names, report.missing_shares, strict=True)
        shares = " and ".join(f"{format_share(share)} in {name}" for name, share in pairs)
        sentences.append(f"Missing scores are declared random. Their share is {shares}.")
    if missing.parts:
        causes = (f"{part.description} ({format_share(part.share)})" for part in missing.parts)
        lower, upper = (
            numbers.format_value(x, "+") for x in (missing.lower_shift, missing.upper_shift)
        )
        sentences += [
            f"Missing scores move the lower bound by {lower} and the upper bound by {upper}, "
            f"so the gate decides on {bounds}.",
            f"By weight: {'; '.join(causes)}.",
        ]
    if report.notes:
        sentences.append(f"The interval {bounds} allows for this: {'; '.join(report.notes)}.")
    if report.new_values_decision and report.new_values_decision != report.decision:
        sentences.append(
            f"This decision is for {describe_fixed_tags(document.fixed_tags)}. For new values the "
            "gate would be inconclusive; to gate on those, pass --cluster-by."
        )
    return sentences + ([report.next_step.message] if report.next_step else [])

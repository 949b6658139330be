"""The explanation of a result as tables and plots."""

from collections.abc import Sequence

from rich.console import RenderableType
from rich.table import Table

from forkline.cli.views.result_views import (
    MAX_ROWS,
    IntervalPlot,
    NumberFormat,
    render_result,
    render_summaries,
    shorten_id,
    summarize_result,
)
from forkline.cli.views.terminal import build_table, build_text
from forkline.results import (
    Branch,
    Explanation,
)


def render_explanation(explanation: Explanation) -> list[RenderableType]:
    """Return the result, the causes of its width, and what would narrow it."""
    sections = render_result(explanation.result)
    if sealed := explanation.sealed_result:
        notice = (
            f"The sealed result is {summarize_result(sealed)}, by {sealed.method}. "
            f"The figures below are pooled again by {explanation.result.method}."
        )
        sections.insert(0, build_text(notice))
    shares, interval = explanation.variance_shares, explanation.result.interval
    if shares is None or interval is None:
        return sections
    share_rows = [
        (name.replace("_", " ").capitalize(), f"{getattr(shares, name):.1%}")
        for name in shares.__struct_fields__
    ]
    evidence_rows = [
        (shorten_id(item.id), ", ".join(item.kinds) or "-", f"{item.record_count:,}")
        for item in explanation.most_shared_evidence[:MAX_ROWS]
    ]
    action_rows = [
        (f"{item.variance_share:.0%}", item.message) for item in explanation.recommendations
    ]
    groups = {"Shared": explanation.shared_tests, "Private": explanation.private_tests}
    summaries = [(name, item) for name, item in groups.items() if item is not None]
    # A tag that every test has, such as the task of one log, repeats the estimate.
    test_count = max((item.test_count for item in explanation.result.metrics.values()), default=0)
    slices = [
        (f"{item.tag}={item.value}", item)
        for item in explanation.slices
        if item.test_count < test_count
    ]
    numbers = NumberFormat(interval)
    branches = explanation.branches[:MAX_ROWS] if explanation.branch_count > 1 else []
    has_hidden_branches = explanation.branch_count > MAX_ROWS
    tables = [
        render_summaries(
            "Tests of several workers and of one", summaries if len(summaries) > 1 else []
        ),
        render_summaries(f"Slices ({len(slices)} of {explanation.slice_count:,})", slices),
        build_table(["", ">"], share_rows, "Sources of variance"),
        build_table(["ID", "Kind", "Records>"], evidence_rows, "Most shared evidence"),
        _render_branches(
            f"Branches ({len(branches)} of {explanation.branch_count:,})", branches, numbers
        ),
        _render_branches(
            "Branches that deviate most",
            explanation.deviating_branches if has_hidden_branches else [],
            numbers,
        ),
        _render_influential_records(explanation, numbers),
        build_table(["Variance>", "Change"], action_rows, "To narrow the interval"),
    ]
    return sections + [table for table in tables if table.row_count]


def _render_branches(title: str, branches: Sequence[Branch], numbers: NumberFormat) -> Table:
    plot = IntervalPlot(
        [b for item in branches for b in (item.interval.lower, item.interval.upper)] or [0]
    )
    rows = [
        (
            "/".join(branch.path),
            f"{branch.record_count:,}",
            numbers.format_value(branch.estimate),
            f"{branch.weight:.1%}",
            plot.draw_interval(branch.interval),
        )
        for branch in branches
    ]
    return build_table(["Path", "Records>", "Estimate>", "Weight>", ""], rows, title)


def _render_influential_records(explanation: Explanation, numbers: NumberFormat) -> Table:
    rows = [
        (
            record.worker_id,
            numbers.format_value(record.estimate),
            f"{record.weight:.2%}",
            f"{record.influence:+.3g}",
        )
        for record in explanation.influential_records[:MAX_ROWS]
    ]
    headers = ["Worker", "Estimate>", "Weight>", "Influence>"]
    return build_table(headers, rows, "Most influential records")

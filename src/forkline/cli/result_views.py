"""Results, explanations and comparisons as tables."""

import math
from statistics import NormalDist

from rich.console import RenderableType
from rich.table import Table
from rich.text import Text

from forkline.cli.terminal import Cell, build_table, build_text
from forkline.cli.text import format_count
from forkline.results import Comparison, Explanation, Interval, Result

PLOT_WIDTH = 29
MAX_ROWS = 10
MAX_ID_WIDTH = 48  # so that a row fits 80 columns; --json has whole IDs


class NumberFormat:
    """Formats values with the decimals that resolve `interval`."""

    def __init__(self, interval: Interval) -> None:
        half_width = (interval.upper - interval.lower) / 2
        magnitude = max(abs(interval.lower), abs(interval.upper))
        decimals = 2 - math.floor(math.log10(half_width)) if half_width > 0 else math.inf
        self._specifier = f".{max(0, decimals)}f" if decimals <= 12 and magnitude < 1e15 else ".15g"

    def format_value(self, value: float, sign: str = "") -> str:
        """Return `value`; with `sign` "+", a positive one shows its sign."""
        return format(value, sign + self._specifier)

    def format_interval(self, interval: Interval, sign: str = "") -> str:
        """Return the two bounds."""
        lower, upper = (
            self.format_value(bound, sign) for bound in (interval.lower, interval.upper)
        )
        return f"{lower} to {upper}"


def format_confidence(interval: Interval) -> str:
    """Return, for example, "95%"."""
    return f"{interval.confidence * 100:.10g}%"


def summarize_result(result: Result) -> str:
    """Return the estimate and its interval on one line."""
    if result.estimate is None or result.interval is None:
        return "no records"
    numbers = NumberFormat(result.interval)
    return (
        f"{numbers.format_value(result.estimate)} ({format_confidence(result.interval)} interval "
        f"{numbers.format_interval(result.interval)})"
    )


def render_result(result: Result, true_value: float | None = None) -> list[RenderableType]:
    """Return the headline figures, and a plot of the interval beside the two dishonest ones."""
    rows: list[tuple[Cell, Cell]] = []
    if result.run_id is not None:
        rows.append(("Run", f"{result.run_id} ({result.state})"))
    rows.append(("Estimate", build_text(summarize_result(result), "bold")))
    rows.append(("Records", _describe_records(result)))
    if result.distinct_evidence is None or result.disagreement is None:
        return [build_table(["", ""], rows)]
    disagreement = result.disagreement
    rows += [
        ("Evidence", format_count(result.distinct_evidence.count, "distinct ID")),
        ("Worth", f"{result.effective_workers:,.1f} independent workers"),
        ("Limited by", str(result.limiting_factor).replace("_", " ")),
        (
            "Disagreement",
            f"Q = {disagreement.q:.4g}, expected {disagreement.expected_q:.4g}, "
            f"I^2 = {disagreement.i_squared:.0%}",
        ),
    ]
    return [build_table(["", ""], rows), _render_intervals(result, true_value)]


def _describe_records(result: Result) -> str:
    description = f"{result.record_count:,} from {format_count(result.worker_count, 'worker')}"
    if result.reexecuted_worker_count:
        description += f" ({result.reexecuted_worker_count:,} re-executed)"
    if result.is_incomplete:
        expected_count = result.expected_workers
        description += "; INCOMPLETE" + (f", expected {expected_count:,}" if expected_count else "")
    return description


def _render_intervals(result: Result, true_value: float | None) -> RenderableType:
    interval, naive, distinct = result.interval, result.naive, result.distinct_evidence
    assert result.estimate is not None
    assert interval is not None
    assert naive is not None
    assert distinct is not None
    intervals = {
        "Forkline": interval,
        "Distinct evidence": _build_interval(result.estimate, distinct.standard_error, interval),
        "Naive": _build_interval(naive.estimate, naive.standard_error, interval),
    }
    marks = [] if true_value is None else [true_value]
    plot = _Plot(
        marks + [bound for item in intervals.values() for bound in (item.lower, item.upper)]
    )
    numbers = NumberFormat(min(intervals.values(), key=lambda item: item.upper - item.lower))
    rows: list[list[Cell]] = [
        [
            name,
            numbers.format_interval(item),
            plot.draw_interval(item),
            *("covers" if item.lower <= mark <= item.upper else "misses" for mark in marks),
        ]
        for name, item in intervals.items()
    ]
    rows += [["True value", numbers.format_value(mark), plot.draw_point(mark)] for mark in marks]
    return build_table(["Method", f"{format_confidence(interval)} interval", "", ""], rows)


def _build_interval(estimate: float, standard_error: float, template: Interval) -> Interval:
    confidence = template.confidence
    half_width = -NormalDist().inv_cdf((1 - confidence) / 2) * standard_error
    return Interval(lower=estimate - half_width, upper=estimate + half_width, confidence=confidence)


class _Plot:
    """A horizontal axis, in ASCII, that spans `values`."""

    def __init__(self, values: list[float]) -> None:
        self._minimum = min(values)
        self._span = (max(values) - self._minimum) or 1.0

    def draw_interval(self, interval: Interval) -> Text:
        start, end = self._get_column(interval.lower), self._get_column(interval.upper)
        bar = "|" if start == end else "[" + "-" * (end - start - 1) + "]"
        return Text(" " * start + bar, "cyan")

    def draw_point(self, value: float) -> Text:
        return Text(" " * self._get_column(value) + "*", "bold yellow")

    def _get_column(self, value: float) -> int:
        return round((value - self._minimum) / self._span * (PLOT_WIDTH - 1))


def render_explanation(explanation: Explanation) -> list[RenderableType]:
    """Return the result, the causes of its width, and what would narrow it."""
    sections = render_result(explanation.result)
    shares, interval = explanation.variance_shares, explanation.result.interval
    if shares is None or interval is None:
        return sections
    share_rows = [
        (name.replace("_", " ").capitalize(), f"{getattr(shares, name):.1%}")
        for name in shares.__struct_fields__
    ]
    evidence_rows = [
        (_shorten_id(item.id), ", ".join(item.kinds) or "-", f"{item.record_count:,}")
        for item in explanation.most_shared_evidence[:MAX_ROWS]
    ]
    action_rows = [
        (f"{item.variance_share:.0%}", item.message) for item in explanation.recommendations
    ]
    tables = [
        build_table(["", ">"], share_rows, "Sources of variance"),
        build_table(["ID", "Kind", "Records>"], evidence_rows, "Most shared evidence"),
        _render_branches(explanation, NumberFormat(interval)),
        _render_influential_records(explanation, NumberFormat(interval)),
        build_table(["Variance>", "Change"], action_rows, "To narrow the interval"),
    ]
    return sections + [table for table in tables if table.row_count]


def _shorten_id(evidence_id: str) -> str:
    return evidence_id if len(evidence_id) <= MAX_ID_WIDTH else evidence_id[:MAX_ID_WIDTH] + "..."


def _render_branches(explanation: Explanation, numbers: NumberFormat) -> Table:
    branches = explanation.branches[:MAX_ROWS]
    plot = _Plot(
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
    title = f"Branches ({len(branches)} of {explanation.branch_count:,})"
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


def render_comparison(comparison: Comparison, name_a: str, name_b: str) -> RenderableType:
    """Return both results, their difference and the verdict."""
    numbers, interval = NumberFormat(comparison.interval), comparison.interval
    difference = (
        f"{numbers.format_value(comparison.difference, '+')} ({format_confidence(interval)} "
        f"interval {numbers.format_interval(interval, '+')})"
    )
    verdict = {
        "a_higher": "A is higher",
        "b_higher": "B is higher",
        "inconclusive": "no significant difference",
    }[comparison.verdict]
    shared = format_count(comparison.shared_evidence_count, "evidence ID")
    rows: list[tuple[Cell, ...]] = [
        ("A", summarize_result(comparison.a), name_a),
        ("B", summarize_result(comparison.b), name_b),
        ("A - B", build_text(difference, "bold")),
        ("Shared", f"{shared}, correlation {comparison.correlation:.2f}"),
        ("Verdict", verdict),
    ]
    return build_table(["", "", ""], rows)

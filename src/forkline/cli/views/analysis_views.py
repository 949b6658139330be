"""Rankings, trends and test reports as tables and sentences."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from rich.table import Table

from forkline.analysis.analysis_schema import (
    RankReport,
    RunScore,
    TestReport,
    Trend,
    TrendRegression,
)
from forkline.cli.views.result_views import MAX_ROWS, WARNINGS, NumberFormat
from forkline.cli.views.terminal import build_table
from forkline.cli.views.text import format_count

_PROBLEM_TITLES = {"mostly_errors": "Mostly errors", "never_passes": "Never pass", "flaky": "Flaky"}


class AnalysisView(NamedTuple):
    """What a command prints. `title` holds no text of a user."""

    title: str
    tables: list[Table]
    sentences: list[str]
    warnings: list[str]
    notes: Sequence[str] = ()  # the report's own, which its JSON has verbatim


def _format_scores(runs: Sequence[RunScore]) -> list[list[str]]:
    """Return the estimate and the interval of each run, all with the same decimals."""
    intervals = sorted(filter(None, (x.interval for x in runs)), key=lambda x: x.upper - x.lower)
    numbers = NumberFormat(intervals[len(intervals) // 2])
    return [
        [numbers.format_value(run.estimate), numbers.format_interval(run.interval)]
        if run.interval and run.estimate is not None
        else ["", ""]
        for run in runs
    ]


def _list_warnings(runs: Sequence[RunScore]) -> list[str]:
    warnings = [f"{run.name} is not compared: {run.problem}" for run in runs if run.problem]
    warnings += [
        f"{run.name} is incomplete: {'; '.join(part.description for part in run.missing)}"
        for run in runs
        if run.missing
    ][:MAX_ROWS]
    for name in dict.fromkeys(name for run in runs for name in run.warnings):
        first, *others = (run.name for run in runs if name in run.warnings)
        subject = f"{first} and {len(others):,} more" if others else first
        warnings.append(f"{subject}: {WARNINGS.get(name, name)}")
    return warnings


def _describe_missing_scores(run: RunScore) -> str:
    share = min(1.0, sum(part.share for part in run.missing))
    return f"lacks {share:.1%}" if share else "incomplete" * bool(run.missing)


def _describe_metric(report: RankReport | Trend) -> str:
    return (report.metric or "reported means") + ", lower is better" * report.lower_is_better


def render_ranking(ranking: RankReport) -> AnalysisView:
    """Return a row for each run."""
    rows = [
        [
            " to ".join(map(str, sorted({entry.rank.lower, entry.rank.upper}))),
            entry.name,
            *scores,
            _describe_missing_scores(entry),
        ]
        for entry, scores in zip(ranking.entries, _format_scores(ranking.entries), strict=True)
    ]
    table = build_table(
        ["Rank", "Run", "Estimate>", "Interval", ""], rows, _describe_metric(ranking)
    )
    heading = "Best" if len(ranking.tied_for_best) == 1 else "Tied for best"
    sentences = [
        f"{heading}: {', '.join(ranking.tied_for_best) or 'none; the verdicts form a cycle'}",
        f"All ranks hold together with {100 * ranking.confidence:.10g}% confidence.",
    ]
    warnings = _list_warnings([*ranking.excluded, *ranking.entries])
    return AnalysisView("ranking", [table], sentences, warnings, ranking.notes)


def _format_block(names: Sequence[str]) -> str:
    return names[0] if len(names) == 1 else f"the mean of {names[0]} to {names[-1]}"


def _describe_regression(item: TrendRegression, heading: str) -> str:
    numbers = NumberFormat(item.interval)
    return (
        f"{heading} at {item.name}, "
        + (f"recovered at {item.recovered_at}" if item.recovered_at else "not recovered")
        + f": {_format_block(item.compared)} differs from {_format_block(item.baseline)} by "
        f"{numbers.format_value(item.difference, '+')} "
        f"({numbers.format_interval(item.interval, '+')})."
    )


def _render_changes(item: TrendRegression, test_names: Mapping[str, str]) -> list[Table]:
    numbers = NumberFormat(item.interval)
    slices = [
        [
            f"{row.tag}={row.value}",
            numbers.format_value(row.difference, "+"),
            numbers.format_interval(row.interval, "+"),
            f"{row.test_count:,}",
        ]
        for row in item.slices
    ]
    tests = [[test_names.get(row.id, row.id), f"{row.difference:+.3g}"] for row in item.tests]
    sections = [
        (["Slice", "Change>", "Interval", "Tests>"], slices, "Slices"),
        (["Test", "Change>"], tests, "Tests"),
    ]
    return [
        build_table(headers, rows[:MAX_ROWS], f"{noun} that got worse at {item.name}")
        for headers, rows, noun in sections
        if rows
    ]


def render_trend(trend: Trend, test_names: Mapping[str, str]) -> AnalysisView:
    """Return a row for each checkpoint, and the slices and tests of each regression."""
    found = [(item, "Regression") for item in trend.regressions]
    found += [(item, "Possible regression") for item in trend.possible_regressions]
    events = {item.recovered_at: "recovered" for item, _ in found}
    events |= {item.name: heading.upper() for item, heading in found}
    has_steps, rows = any(x.step not in (None, x.name) for x in trend.checkpoints), []
    for run, scores in zip(trend.checkpoints, _format_scores(trend.checkpoints), strict=True):
        notes = events.get(run.name), _describe_missing_scores(run), run.problem and "NOT COMPARED"
        steps = [run.step or ""] * has_steps
        rows.append([*steps, run.name, *scores, ", ".join(filter(None, notes))])
    headers = [*["Step>"] * has_steps, "Checkpoint", "Estimate>", "Interval", ""]
    tables = [build_table(headers, rows, _describe_metric(trend))]
    tables += [table for item, _ in found for table in _render_changes(item, test_names)]
    sentences = [_describe_regression(*pair) for pair in found]
    if not sentences:
        count = sum(not run.problem for run in trend.checkpoints)
        sentences = [f"No regression found in {format_count(count, 'checkpoint')}."]
    if not trend.is_conclusive:
        sentences.append("Some checkpoints lack data, which may hide a regression.")
    return AnalysisView("trend", tables, sentences, _list_warnings(trend.checkpoints), trend.notes)


def render_tests(report: TestReport, test_names: Mapping[str, str], limit: int) -> AnalysisView:
    """Return a table for each problem."""
    headers = ["Test", "Passes>", "Errors>", "Attempts>", "Runs>", "Flaky runs>", "Flips>"]
    tables = []
    for problem, count in report.problem_counts.items():
        rows = []
        for test in [item for item in report.tests if problem in item.problems][:limit]:
            counts = test.pass_count, test.error_count, test.attempt_count, test.run_count
            texts = map("{:,}".format, (*counts, test.flaky_run_count, test.flip_count))
            rows.append([test_names.get(test.id, test.id), *texts])
        if rows:
            title = f"{_PROBLEM_TITLES[problem]} ({len(rows):,} of {count:,})"
            tables.append(build_table(headers, rows, title))
    sentence = (
        f"{len(report.tests):,} of {format_count(report.test_count, 'test')} in "
        f"{format_count(len(report.runs), 'run')} have a problem in {report.metric}."
    )
    return AnalysisView("tests", tables, [sentence], report.notes)

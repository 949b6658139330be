"""A comparison of two runs as tables."""

from collections.abc import Mapping, Sequence

from rich.table import Table

from forkline.cli.views.result_views import (
    MAX_ROWS,
    NumberFormat,
    describe_metric,
    describe_verdict,
    format_confidence,
    list_interval_rows,
    list_warnings,
    shorten_id,
    summarize_result,
)
from forkline.cli.views.terminal import Cell, build_table, build_text
from forkline.cli.views.text import format_count
from forkline.results import (
    ChangedTest,
    Comparison,
    ScoreDifference,
)


def _format_difference(item: Comparison | ScoreDifference) -> str:
    numbers = NumberFormat(item.interval)
    return (
        f"{numbers.format_value(item.difference, '+')} ({format_confidence(item.interval)} "
        f"interval {numbers.format_interval(item.interval, '+')})"
    )


def _render_differences(
    title: str, header: str, differences: Sequence[tuple[str, ScoreDifference]]
) -> Table:
    rows = []
    for name, item in differences:
        numbers = NumberFormat(item.interval)
        difference = numbers.format_value(item.difference, "+")
        interval = numbers.format_interval(item.interval, "+")
        rows.append((name, f"{item.test_count:,}", difference, interval, describe_verdict(item)))
    return build_table([header, "Tests>", "A - B>", "Interval", "Verdict"], rows, title)


def _render_changed_tests(
    title: str, tests: Sequence[ChangedTest], count: int, test_names: Mapping[str, str]
) -> Table:
    rows = [
        (shorten_id(test_names.get(test.id, test.id)), f"{test.a:.4g}", f"{test.b:.4g}")
        for test in tests[:MAX_ROWS]
    ]
    return build_table(["Test", "A>", "B>"], rows, f"{title} ({len(rows)} of {count:,})")


def _excludes_zero(item: ScoreDifference) -> bool:
    return not item.interval.lower <= 0 <= item.interval.upper


def render_comparison(
    comparison: Comparison, name_a: str, name_b: str, test_names: Mapping[str, str]
) -> list[Table]:
    """Return both results and their difference, then the metrics, slices and changed tests."""
    rows: list[tuple[Cell, ...]] = [
        ("A", summarize_result(comparison.a), name_a),
        ("B", summarize_result(comparison.b), name_b),
        ("A - B", build_text(_format_difference(comparison), "bold")),
        *list_interval_rows(comparison, comparison.a),
    ]
    if comparison.a.metric is not None:
        rows.append(("Metric", describe_metric(comparison.a)))
    counts = comparison.test_counts
    assert counts is not None
    shared = format_count(counts.common, "test")
    rows.append(("Shared", f"{shared}, correlation {comparison.correlation:.2f}"))
    if counts.only_a or counts.only_b:
        rows.append(("Unpaired", f"{counts.only_a:,} only in A, {counts.only_b:,} only in B"))
        if counts.common and comparison.all_tests:
            item = comparison.all_tests
            rows.append(("All tests", f"{_format_difference(item)}; {describe_verdict(item)}"))
    rows.append(("Verdict", describe_verdict(comparison)))
    for side, result in (("A", comparison.a), ("B", comparison.b)):
        rows += [("Warning", f"{side}: {text}") for text in list_warnings(result)]
    metrics = list(comparison.metrics.items()) if len(comparison.metrics) > 1 else []
    slices = [
        (f"{item.tag}={item.value}", item)
        for item in comparison.slices
        if item.test_count < counts.common
    ]
    # A slice with a significant difference is never cut off, and the largest changes come first.
    slices.sort(key=lambda pair: (not _excludes_zero(pair[1]), -abs(pair[1].difference)))
    shown_count = max(MAX_ROWS, sum(_excludes_zero(item) for _, item in slices))
    slices = slices[:shown_count]
    slice_title = f"Slices ({len(slices)} of {comparison.slice_count:,}; simultaneous intervals)"
    tables = [
        _render_differences("Metrics", "Metric", metrics),
        _render_differences(slice_title, "Slice", slices),
        _render_changed_tests(
            "Lower in A", comparison.b_higher_tests, comparison.b_higher_count, test_names
        ),
        _render_changed_tests(
            "Higher in A", comparison.a_higher_tests, comparison.a_higher_count, test_names
        ),
    ]
    return [build_table(["", "", ""], rows), *(table for table in tables if table.row_count)]

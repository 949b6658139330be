"""Results, explanations and comparisons as tables."""

import math
from collections.abc import Mapping, Sequence
from decimal import ROUND_CEILING, ROUND_FLOOR, Decimal, localcontext

from rich.console import RenderableType
from rich.table import Table
from rich.text import Text

from forkline.cli.views.terminal import Cell, build_table, build_text
from forkline.cli.views.text import format_count
from forkline.gates.completeness import count_missing_workers
from forkline.pooling.numerics.reference_intervals import compute_reference_intervals
from forkline.results import (
    METHOD_VERSION,
    SCORE_METHOD_VERSION,
    Branch,
    ChangedTest,
    Comparison,
    Explanation,
    Interval,
    Result,
    ScoreDifference,
    ScoreSummary,
)

PLOT_WIDTH = 29
MAX_ROWS = 10
MAX_ID_WIDTH = 48  # so that a row fits 80 columns; --json has whole IDs
VERDICTS = {"a_higher": "A is higher", "b_higher": "B is higher", "inconclusive": "inconclusive"}
# By limiting factor: the change that narrows the interval most.
REMEDIES: dict[str, str] = {
    "sample_size": "more tests would narrow the interval",
    "shared_evidence": "more distinct tests, clusters or prompts would narrow the interval",
    "undeclared_sharing": "IDs for what the workers share would narrow the interval",
    "worker_disagreement": "more workers would narrow the interval",
    "fork_effects": "more branches would narrow the interval",
    "few_branches": "more branches would narrow the interval",
}
WARNINGS: dict[str, str] = {
    "unknown_spread": "all scores are equal, so the width is a guess; pass --score-range",
    "shared_private_difference": "the tests that workers share score differently from the others",
    "missing_cluster_tag": (
        "some tests lack the tag of --cluster-by, and count as independent; without that option, a "
        "tag with many values widens the interval, unless you pass --cluster-by none"
    ),
    "outlying_fork": (
        "one fork differs from the others by more than the interval assumes, so forks may fail "
        "whole; the distribution-free interval allows for that"
    ),
    "invalid_weights": "--stratify-by, --weight-by or --missing-score cannot apply to this run",
    "missing_metric": "records have no score in this metric",
    "ambiguous_metric": "the records have several metrics; choose one with --metric",
    "possible_worker_effects": (
        "the interval allows for an effect of each worker without a lineage; pass --branch-depth 0 "
        "if they are only shards of one evaluation"
    ),
    "unequal_repeats": (
        "tests have unequal numbers of repeats or attempts, as when failures are retried, so only "
        "the first ones count; pass --repeats planned if the numbers were decided in advance"
    ),
    "undeclared_trials": (
        "records may be retries of each other, so the interval also covers the estimate without "
        "them; give each record its trial, and each further execution a higher retry"
    ),
    "informative_branch_size": (
        "a branch's size predicts its score, as when good parents are forked more often, so the "
        "estimate may be biased"
    ),
}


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
        """Return the two bounds, rounded outward so that they never contradict a gate."""
        bounds = []
        for bound, rounding in ((interval.lower, ROUND_FLOOR), (interval.upper, ROUND_CEILING)):
            with localcontext(rounding=rounding):
                bounds.append(format(Decimal(repr(bound)), sign + self._specifier))
        return " to ".join(bounds)


def format_confidence(interval: Interval) -> str:
    """Return, for example, "95%"."""
    return f"{interval.confidence * 100:.10g}%"


def summarize_result(result: Result) -> str:
    """Return the estimate and its interval on one line."""
    if result.estimate is None or result.interval is None:
        return "no scores" if result.record_count else "no records"
    numbers = NumberFormat(result.interval)
    return (
        f"{numbers.format_value(result.estimate)} ({format_confidence(result.interval)} interval "
        f"{numbers.format_interval(result.interval)})"
    )


def list_warnings(result: Result) -> list[str]:
    """Return what a reader must know before relying on `result`."""
    texts = dict(WARNINGS)
    if (tag := result.undeclared_cluster_tag) is not None:
        texts["missing_cluster_tag"] = (
            f"the tag {tag!r} may mark clusters, and widens the interval; pass --cluster-by none "
            "if its values are fixed or describe outcomes"
        )
    warnings = [texts.get(name, name) for name in result.warnings]
    if result.state == "sealed" and result.method not in (METHOD_VERSION, SCORE_METHOD_VERSION):
        warnings.append(
            f"this result is by {result.method}, a method of another release, and may be wrong; "
            "gates and `runs explain` pool the records again"
        )
    if 0 < result.unscored_record_count < result.record_count:
        count = format_count(result.unscored_record_count, "record")
        warnings.append(f"every record is pooled as a mean, because of {count} without scores")
    if missing := result.missing_scores:
        share = "" if missing.share is None else f" ({format_share(missing.share)} of the weight)"
        warnings.append(f"the run lacks {format_count(missing.count, 'score')}{share}")
    if result.lost_disks:
        warnings.append(
            f"records on the lost disks of {', '.join(result.lost_disks)} may be missing"
        )
    if result.tag_conflict_count:
        warnings.append(f"records disagree on {format_count(result.tag_conflict_count, 'tag')}")
    if result.width_advice:
        warnings.append(result.width_advice)
    return warnings


def format_share(share: float) -> str:
    return f"{share * 100:.3g}%"


def describe_fixed_tags(value_counts: Mapping[str, int]) -> str:
    """Return, for example, "these 12 values of repo"."""
    return " and ".join(f"these {count:,} values of {tag}" for tag, count in value_counts.items())


def describe_estimand(result: Result, comparison: Comparison | None = None) -> str:
    """Return the quantity that the interval of `result`, or of its `comparison`, is to cover."""
    quantity = "difference" if comparison else "score"
    if not result.metrics:
        return f"the expected {quantity} on new evidence in a new branch"
    unit = "test of a new cluster" if result.cluster_count else "test"
    fixed_tags = (comparison or result).fixed_tags
    scope = f", for {describe_fixed_tags(fixed_tags)}" if fixed_tags else ""
    return f"the expected {quantity} on a new {unit} in a new branch{scope}"


def _list_interval_rows(item: Result | Comparison, result: Result) -> list[tuple[Cell, Cell]]:
    """Return what the interval of `item` is for, and its intervals for other assumptions."""
    comparison = item if isinstance(item, Comparison) else None
    alternatives = {
        "New values": (item.new_values_interval, f"for new values of {', '.join(item.fixed_tags)}"),
        "Any effects": (item.distribution_free_interval, "if a fork may rarely fail whole"),
    }
    rows: list[tuple[Cell, Cell]] = [("Interval for", describe_estimand(result, comparison))]
    for label, (interval, condition) in alternatives.items():
        if interval and interval != item.interval:
            bounds = NumberFormat(interval).format_interval(interval, "+" if comparison else "")
            rows.append((label, f"{bounds} {condition}"))
    return rows


def describe_verdict(item: Comparison | ScoreDifference) -> str:
    """Return the verdict, with its reason if it is inconclusive."""
    if item.verdict != "inconclusive":
        return VERDICTS[item.verdict]
    return f"inconclusive: {item.verdict_reason or 'the interval includes 0'}"


def render_summary(result: Result) -> list[Table]:
    """Return the headline figures, then the other metrics and the pass rates of repeats."""
    rows: list[tuple[Cell, Cell]] = []
    if result.run_id is not None:
        rows.append(("Run", f"{result.run_id} ({result.state})"))
    rows.append(("Estimate", build_text(summarize_result(result), "bold")))
    if result.estimate_range and result.interval:
        bounds = " to ".join(map(NumberFormat(result.interval).format_value, result.estimate_range))
        rows.append(("Without retries", f"the estimate would be {bounds}"))
    rows += _list_interval_rows(result, result) if result.interval else []
    if result.score_model is not None:
        rows.append(("Metric" if result.metric else "Score model", _describe_metric(result)))
    rows.append(("Records", _describe_records(result)))
    if result.distinct_evidence is not None:
        noun = "distinct test" if result.metric else "distinct ID"
        evidence = format_count(result.distinct_evidence.count, noun)
        if result.cluster_count is not None:
            evidence += f" in {format_count(result.cluster_count, 'cluster')}"
        rows.append(("Evidence", evidence))
    if result.effective_workers is not None and result.worker_count > 1:
        rows.append(("Worth", f"{result.effective_workers:,.1f} independent workers"))
    if result.limiting_factor is not None:
        factor = result.limiting_factor
        rows.append(("Limited by", f"{factor.replace('_', ' ')}: {REMEDIES[factor]}"))
    if (disagreement := result.disagreement) is not None and result.worker_count > 1:
        statistic = f"Q = {disagreement.q:.4g}, expected {disagreement.expected_q:.4g}"
        rows.append(("Disagreement", f"{statistic}, I^2 = {disagreement.i_squared:.0%}"))
    if result.interval and (sensitivity := result.sensitivity) and result.worker_count > 1:
        bounds = NumberFormat(result.interval).format_interval(sensitivity.interval)
        fraction = f"{sensitivity.undeclared_fraction:.0%}"
        rows.append(
            ("Sensitivity", f"{bounds} if {fraction} of a worker's variance is undeclared sharing")
        )
    rows += [("Warning", text) for text in list_warnings(result)]
    metrics = list(result.metrics.items()) if len(result.metrics) > 1 else []
    rates = [
        pair
        for rate in result.repeated_pass_rates
        if rate.k > 1
        for pair in ((f"pass@{rate.k}", rate.pass_at_k), (f"pass^{rate.k}", rate.pass_hat_k))
    ]
    tables = [
        _render_summaries("Metrics", metrics),
        _render_summaries("Any (pass@k) and all (pass^k) of k attempts", rates),
    ]
    return [build_table(["", ""], rows), *(table for table in tables if table.row_count)]


def render_result(result: Result, true_value: float | None = None) -> list[RenderableType]:
    """Return the summary, and a plot of the interval beside the two dishonest ones."""
    sections: list[RenderableType] = [*render_summary(result)]
    # The three intervals of a single worker differ only in their approximations.
    has_plot = result.worker_count > 1 or true_value is not None
    if has_plot and result.naive is not None and result.distinct_evidence is not None:
        sections.insert(1, _render_intervals(result, true_value))
    return sections


def _describe_metric(result: Result) -> str:
    model = str(result.score_model).replace("_", "/")
    if result.score_model == "bounded" and result.score_range:
        model = "from {:g} to {:g}".format(*result.score_range)
    description = f"{result.metric} ({model})" if result.metric else model
    conditions = " and ".join(f"{tag}={value}" for tag, value in result.where.items())
    return f"{description}, where {conditions}" if conditions else description


def _describe_records(result: Result) -> str:
    description = f"{result.record_count:,} from {format_count(result.worker_count, 'worker')}"
    if result.reexecuted_worker_count:
        description += f" ({result.reexecuted_worker_count:,} re-executed)"
    if result.is_incomplete and result.expected_workers:
        missing_count = count_missing_workers(result)
        description += f"; INCOMPLETE, {missing_count:,} of {result.expected_workers:,} missing"
    elif result.is_incomplete:
        description += "; INCOMPLETE"
    return description


def _render_summaries(title: str, summaries: Sequence[tuple[str, ScoreSummary]]) -> Table:
    rows = []
    for name, item in summaries:
        numbers = NumberFormat(item.interval)
        estimate = numbers.format_value(item.estimate)
        rows.append(
            (name, f"{item.test_count:,}", estimate, numbers.format_interval(item.interval))
        )
    return build_table(["", "Tests>", "Estimate>", "Interval"], rows, title)


def _render_intervals(result: Result, true_value: float | None) -> RenderableType:
    interval, references = result.interval, compute_reference_intervals(result)
    assert interval is not None
    assert references is not None
    intervals = {
        "Forkline": interval,
        "Distinct evidence": references.distinct_evidence.interval,
        "Naive": references.naive.interval,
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
        (_shorten_id(item.id), ", ".join(item.kinds) or "-", f"{item.record_count:,}")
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
        _render_summaries(
            "Tests of several workers and of one", summaries if len(summaries) > 1 else []
        ),
        _render_summaries(f"Slices ({len(slices)} of {explanation.slice_count:,})", slices),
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


def _shorten_id(evidence_id: str) -> str:
    """Cut the middle, because the names of tests often differ only at one end."""
    if len(evidence_id) <= MAX_ID_WIDTH:
        return evidence_id
    return f"{evidence_id[: MAX_ID_WIDTH // 2]}...{evidence_id[-MAX_ID_WIDTH // 2 :]}"


def _render_branches(title: str, branches: Sequence[Branch], numbers: NumberFormat) -> Table:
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
        (_shorten_id(test_names.get(test.id, test.id)), f"{test.a:.4g}", f"{test.b:.4g}")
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
        *_list_interval_rows(comparison, comparison.a),
    ]
    if comparison.a.metric is not None:
        rows.append(("Metric", _describe_metric(comparison.a)))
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

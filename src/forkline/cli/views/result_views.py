"""A result as tables and sentences."""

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
    Comparison,
    Interval,
    Result,
    ScoreDifference,
    ScoreSummary,
)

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
    if result.null_score_count:
        warnings.append(f"--missing-score replaces {format_count(result.null_score_count, 'null')}")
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


def list_interval_rows(item: Result | Comparison, result: Result) -> list[tuple[Cell, Cell]]:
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
    rows += list_interval_rows(result, result) if result.interval else []
    if result.score_model is not None:
        rows.append(("Metric" if result.metric else "Score model", describe_metric(result)))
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
        render_summaries("Metrics", metrics),
        render_summaries("Any (pass@k) and all (pass^k) of k attempts", rates),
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


def describe_metric(result: Result) -> str:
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


def render_summaries(title: str, summaries: Sequence[tuple[str, ScoreSummary]]) -> Table:
    rows = []
    for name, item in summaries:
        numbers = NumberFormat(item.interval)
        estimate = numbers.format_value(item.estimate)
        rows.append(
            (name, f"{item.test_count:,}", estimate, numbers.format_interval(item.interval))
        )
    return build_table(["", "Tests>", "Estimate>", "Interval"], rows, title)


def shorten_id(evidence_id: str) -> str:
    """Cut the middle, because the names of tests often differ only at one end."""
    if len(evidence_id) <= MAX_ID_WIDTH:
        return evidence_id
    return f"{evidence_id[: MAX_ID_WIDTH // 2]}...{evidence_id[-MAX_ID_WIDTH // 2 :]}"


PLOT_WIDTH = 29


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
    plot = IntervalPlot(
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


class IntervalPlot:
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

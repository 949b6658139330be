"""The boundary of ranks and trends: they ask for gates, and read only the reports.

An analysis is a generator that yields lists of `GateQuery`. `run_analysis` answers them in this
process, and a node answers them from its reducers, so both return the same document.
"""

from collections.abc import Callable, Generator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias, TypeVar

import msgspec

from forkline.analysis.analysis_schema import MAX_RUN_COUNT, AnalysisOptions, RunScore
from forkline.errors import ConflictError, ForklineError, InvalidRecordError, InvalidRequestError
from forkline.gates.bounds import measure_null_share
from forkline.gates.gate_schema import GateOptions, GateReport, MissingShare
from forkline.results import Comparison, Interval, Result

T = TypeVar("T")

# The errors that describe the runs of a query. They are its answer, and any other error propagates.
REFUSALS = (ConflictError, InvalidRecordError, InvalidRequestError)
MISSING_SCORE_ADVICE = (
    "pass --missing-score with a number or random, or --allow-different-tests if the runs have "
    "different tests by design"
)


class GateQuery(NamedTuple):
    """A gate on one run, or on the first of two runs minus the second."""

    names: tuple[str, ...]
    gate: GateOptions
    overrides: Mapping[str, Any] = {}  # of the caller's options of the method


GateAnswer: TypeAlias = GateReport | ForklineError
Analysis: TypeAlias = Generator[list[GateQuery], list[GateAnswer], T]


class AnalyzedRun(NamedTuple):
    """A run before it is pooled."""

    name: str
    step: str | None = None
    error: ForklineError | None = None  # why it cannot be compared


class PooledSummary(NamedTuple):
    """A run after it is pooled. It has either a `report` or an `error`."""

    summary: RunScore
    report: GateReport | None
    error: ForklineError | None


class PairDifference(NamedTuple):
    """The first run of a pair minus the second."""

    comparison: Comparison
    gate_interval: Interval
    lacks_scores: bool  # that the gate bounds, such as those of tests that only one run has


def advance_analysis(
    analysis: Analysis[T], answers: list[GateAnswer] | None
) -> list[GateQuery] | T:
    """Return the next queries of `analysis`, or its report. `answers` are None at the start."""
    try:
        return next(analysis) if answers is None else analysis.send(answers)
    except StopIteration as stop:
        report: T = stop.value
        return report


def run_analysis(analysis: Analysis[T], evaluate: Callable[[GateQuery], GateReport]) -> T:
    """Answer the queries of `analysis` with `evaluate` until it returns."""

    def answer_query(query: GateQuery) -> GateAnswer:
        try:
            return evaluate(query)
        except REFUSALS as error:
            return error

    answers = None
    while isinstance(step := advance_analysis(analysis, answers), list):
        answers = list(map(answer_query, step))
    return step


def add_context(error: ForklineError, context: str) -> ForklineError:
    """Return `error` with `context` before its message."""
    return type(error)(f"{context}: {error}", **error.details)


def summarize_runs(
    runs: Sequence[AnalyzedRun], options: AnalysisOptions
) -> Analysis[list[PooledSummary]]:
    """Pool each run, and find out whether a gate accepts it.

    Raises:
        ForklineError: A gate accepts no run, or the runs have different metrics.
    """
    if not 0 < len(runs) <= MAX_RUN_COUNT:
        raise InvalidRequestError(f"expected 1 to {MAX_RUN_COUNT:,} runs, got {len(runs):,}")
    # A gate applies its rules only if it has a bound, and the estimate is always a valid one.
    lenient = msgspec.structs.replace(options.build_gate(None), allow_incomplete=True)
    names = [run.name for run in runs if not run.error]
    answers = dict(zip(names, (yield [GateQuery((name,), lenient) for name in names]), strict=True))
    results = {name: x.result for name, x in answers.items() if isinstance(x, GateReport)}
    # A run that has crashed midway has no null for the rest. Only the other runs show the suite.
    suite_size = max(map(_count_tests, results.values()), default=0)
    gates = {name: options.build_gate(x.estimate or 0.0) for name, x in results.items() if x}
    for name in () if options.expected_tests or options.allow_different_tests else gates:
        if _count_tests(results[name]):
            gates[name] = msgspec.structs.replace(gates[name], expected_tests=suite_size)
    answers.update(zip(gates, (yield [GateQuery((x,), gates[x]) for x in gates]), strict=True))
    pooled = []
    for run in runs:
        answer, result = run.error or answers[run.name], results.get(run.name)
        report, error = (answer, None) if isinstance(answer, GateReport) else (None, answer)
        summary = RunScore(
            name=run.name,
            estimate=result.estimate if result else None,
            interval=result.interval if result else None,
            missing=_list_missing_shares(report, suite_size) if report else [],
            warnings=result.warnings if result else (),
            problem=str(error) if error else None,
        )
        pooled.append(PooledSummary(summary, report, error))
    metrics = {
        x.report.result.metric: x.summary.name for x in pooled if x.report and x.report.result
    }
    if not metrics:
        assert pooled[0].error
        raise add_context(pooled[0].error, runs[0].name)
    if len(metrics.keys() - {None}) > 1:
        listed = " and ".join(f"{metric!r} in {name}" for metric, name in metrics.items())
        raise InvalidRequestError(f"the runs have the metrics {listed}; choose one with --metric")
    return pooled


def _count_tests(result: Result | None) -> int:
    """Return the number of tests that a run names, or 0 if it is pooled as means."""
    return result.design.test_count if result and result.design and result.metrics else 0


def _list_missing_shares(report: GateReport, suite_size: int) -> list[MissingShare]:
    """Return what a run lacks, including what a declaration has removed from its gate."""
    assert report.result
    assert report.missing
    if report.missing.parts:
        return report.missing.parts
    test_count = _count_tests(report.result) or suite_size
    absent_share = 1 - test_count / suite_size if suite_size else 0.0
    share = max([measure_null_share(report.result), absent_share, *report.missing_shares])
    [completeness], missing = report.completeness, report.result.missing_scores
    descriptions = [
        completeness.describe_run(includes_late_records=True),
        *completeness.partial_inputs,
        f"lacks {missing.count:,} scores" if missing else None,
        f"has {test_count:,} of {suite_size:,} tests" if absent_share else None,
    ]
    description = "; ".join(filter(None, descriptions)) or (share and "lacks scores")
    return [MissingShare(description=description, share=share)] if description else []


def get_shared_settings(pooled: Sequence[PooledSummary]) -> tuple[str | None, float]:
    """Return the metric of the usable runs, and the highest confidence that one declares."""
    results = [item.report.result for item in pooled if item.report and item.report.result]
    metric = next((result.metric for result in results if result.metric), None)
    return metric, max(result.interval.confidence for result in results if result.interval)


def compare_pairs(
    pairs: Sequence[tuple[str, str]], options: AnalysisOptions, **overrides: Any
) -> Analysis[list[PairDifference]]:
    """Return the difference of each pair. Raises a gate's refusal, with the names of its pair."""
    gate, differences = options.build_gate(0.0), []
    answers = yield [GateQuery(pair, gate, overrides) for pair in pairs]
    for pair, answer in zip(pairs, answers, strict=True):
        if not isinstance(answer, GateReport):
            raise add_context(answer, " against ".join(pair))
        assert answer.comparison
        assert answer.gate_interval
        lacks_scores = bool(answer.missing and answer.missing.parts)
        item = PairDifference(answer.comparison, answer.gate_interval, lacks_scores)
        # An unpaired interval derives from the runs' own, which `headline_only` leaves at 95%.
        if overrides.get("headline_only") and not item.comparison.shared_evidence_count:
            [item] = yield from compare_pairs([pair], options, confidence=overrides["confidence"])
        differences.append(item)
    return differences

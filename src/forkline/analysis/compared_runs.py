"""The rule that all runs of a ranking or a trend have one estimand and one suite.

A gate resolves the options and the suite of its own two runs. Differences that are resolved so do
not add up, so `prepare_runs` resolves both over all runs, and every later gate gets the result.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import msgspec

from forkline.analysis.analysis_schema import MAX_RUN_COUNT, AnalysisOptions, RunScore
from forkline.analysis.gate_queries import Analysis, AnalyzedRun, GateQuery, add_context
from forkline.errors import ForklineError, InvalidRequestError, RunIncompleteError
from forkline.gates.bounds import measure_null_share
from forkline.gates.completeness import check_complete
from forkline.gates.gate_schema import GateReport, MissingShare
from forkline.results import Comparison, Interval, Result
from forkline.schema import DEFAULT_CONFIDENCE, DESIGN_OPTION_NAMES, SIDE_OPTION_NAMES

MISSING_SCORE_ADVICE = (
    "pass --missing-score with a number or random, or --allow-different-tests if the runs have "
    "different tests by design"
)
# Runs may differ in these. `ComparedRuns.confidence` is the highest, and `_find_metric` checks the
# metric, which a run's scores can name too.
_UNRESOLVED_OPTION_NAMES = (*DESIGN_OPTION_NAMES, "confidence", "metric")


class PooledSummary(NamedTuple):
    """A run after it is pooled. It has either a `report` or an `error`."""

    summary: RunScore
    result: Result | None  # a run that a gate refuses may have one too
    report: GateReport | None
    error: ForklineError | None


class PairDifference(NamedTuple):
    """The first run of a pair minus the second."""

    comparison: Comparison
    gate_interval: Interval
    lacks_scores: bool  # that the gate bounds, such as those of tests that only one run has


@dataclass(frozen=True)
class ComparedRuns:
    """The runs of an analysis, and the settings of every comparison between them."""

    pooled: dict[str, PooledSummary]  # every selected run, in order
    options: AnalysisOptions
    metric: str | None = None
    shared_options: Mapping[str, Any] | None = None  # of the method, which only some runs declare
    suite_size: int = 0  # 0 if each pair is compared on its own tests
    notes: tuple[str, ...] = ()

    @property
    def results(self) -> dict[str, Result]:
        """The result of each run that a gate accepts."""
        return {name: x.result for name, x in self.pooled.items() if x.report and x.result}

    @property
    def confidence(self) -> float:
        """The highest confidence that a run declares."""
        return max(x.interval.confidence for x in self.results.values() if x.interval)

    def compare_pairs(
        self, pairs: Sequence[tuple[str, str]], **overrides: Any
    ) -> Analysis[list[PairDifference]]:
        """Return the difference of each pair. Raises a gate's refusal, with its pair's names."""
        items = yield from self._query_gates(pairs, overrides)
        if overrides.get("headline_only") and overrides["confidence"] != DEFAULT_CONFIDENCE:
            # `headline_only` pools each run at the default confidence. An unpaired interval and the
            # margin for missing scores derive from those results.
            repeated = [
                pair
                for pair, item in items.items()
                if item.lacks_scores or not item.comparison.shared_evidence_count
            ]
            items |= yield from self._query_gates(repeated, {"confidence": overrides["confidence"]})
        return [self._bound_tests_of_means(pair, items[pair]) for pair in pairs]

    def _query_gates(
        self, pairs: Sequence[tuple[str, str]], overrides: Mapping[str, Any]
    ) -> Analysis[dict[tuple[str, str], PairDifference]]:
        gate, items = self.options.build_gate(0.0), {}
        suite_gate = msgspec.structs.replace(gate, expected_tests=self.suite_size or None)
        method = {**(self.shared_options or {}), **overrides}
        answers = yield [
            GateQuery(pair, suite_gate if self._needs_suite_size(pair) else gate, method)
            for pair in pairs
        ]
        for pair, answer in zip(pairs, answers, strict=True):
            if not isinstance(answer, GateReport):
                raise add_context(answer, " against ".join(pair))
            assert answer.comparison
            assert answer.gate_interval
            lacks_scores = bool(answer.missing and answer.missing.parts)
            items[pair] = PairDifference(answer.comparison, answer.gate_interval, lacks_scores)
        return items

    def _needs_suite_size(self, pair: tuple[str, str]) -> bool:
        """Return whether both runs have scores, and neither shows a gate the whole suite."""
        return all(0 < _count_tests(self.pooled[name].result) < self.suite_size for name in pair)

    def _bound_tests_of_means(self, pair: tuple[str, str], item: PairDifference) -> PairDifference:
        """Bound the tests that both runs lack. A gate takes `expected_tests` only for scores."""
        comparison, interval = item.comparison, item.gate_interval
        named_count = _count_named_tests(comparison)
        if comparison.a.metrics or named_count >= self.suite_size or self.options.allow_incomplete:
            return item
        if not (comparison.a.score_range and comparison.b.score_range):
            raise RunIncompleteError(
                f"{' and '.join(pair)} name only {named_count:,} of the {self.suite_size:,} tests; "
                "pass --score-range, or --allow-different-tests if that is by design"
            )
        share = 1 - named_count / self.suite_size
        lowest = comparison.a.score_range[0] - comparison.b.score_range[1]
        highest = comparison.a.score_range[1] - comparison.b.score_range[0]
        lower = interval.lower + share * min(0.0, lowest - interval.lower)
        upper = interval.upper + share * max(0.0, highest - interval.upper)
        interval = msgspec.structs.replace(interval, lower=lower, upper=upper)
        return PairDifference(comparison, interval, lacks_scores=True)


def prepare_runs(
    runs: Sequence[AnalyzedRun], options: AnalysisOptions, *, allows_refusals: bool
) -> Analysis[ComparedRuns]:
    """Pool each run with the options and the suite of all.

    Raises:
        ForklineError: The runs have different metrics or options, or a gate accepts no run. Unless
            `allows_refusals`, also if a gate refuses any.
    """
    if not 0 < len(runs) <= MAX_RUN_COUNT:
        raise InvalidRequestError(f"expected 1 to {MAX_RUN_COUNT:,} runs, got {len(runs):,}")

    def check_refusals(pooled: dict[str, PooledSummary]) -> None:
        errors = [add_context(x.error, name) for name, x in pooled.items() if x.error]
        if len(errors) == len(runs) or (errors and not allows_refusals):
            raise errors[0]

    runs = [_refuse_outdated_amendment(run, options) for run in runs]
    pooled = yield from _summarize_runs(runs, options, {})
    accepted = [run for run in runs if pooled[run.name].report]
    metric = _find_metric(accepted, pooled)
    check_refusals(pooled)
    notes = [
        f"run {name!r} is replaced by its amendment {run.name!r}"
        for run in runs
        for name in run.replaced_names
    ]
    notes += [x.describe_omission(run.name) for run in accepted for x in run.omitted_late_records]
    shared_options, declaring_names = _resolve_options(accepted)
    if shared_options:
        notes.append(
            f"all runs are pooled with the {', '.join(shared_options)} of "
            + " and ".join(declaring_names)
        )
        runs = [replace(run, error=pooled[run.name].error) for run in runs]
        pooled = yield from _summarize_runs(runs, options, shared_options)
        for run in accepted:  # One run's option must not exclude the others.
            if error := pooled[run.name].error:
                raise add_context(error, f"{run.name}, since {notes[-1]}")
    compared = ComparedRuns(pooled, options, metric, shared_options, notes=tuple(notes))
    if options.allow_different_tests:
        return compared
    own_size = _find_suite_size([item.result for item in pooled.values()], options)
    suite_size = max(own_size, (yield from _measure_suite(compared)))
    if suite_size > own_size > 0:
        pooled = yield from _summarize_runs(runs, options, shared_options, suite_size)
        check_refusals(pooled)
    return replace(compared, pooled=pooled, suite_size=suite_size)


def _refuse_outdated_amendment(run: AnalyzedRun, options: AnalysisOptions) -> AnalyzedRun:
    """Return `run`, with an error if it hides late records of a run that it replaces."""
    descriptions = [x.describe_omission(run.name) for x in run.omitted_late_records if x.is_certain]
    try:
        check_complete(descriptions, options.allow_incomplete)
    except RunIncompleteError as error:
        return replace(run, error=run.error or error)
    return run


def _find_metric(runs: Sequence[AnalyzedRun], pooled: Mapping[str, PooledSummary]) -> str | None:
    """Return the metric of the scores. It must also be the one that a run of means declares."""
    scored = {run.name: x.metric for run in runs if (x := pooled[run.name].result) and x.metric}
    names = {scored.get(run.name) or run.declared_options.get("metric"): run.name for run in runs}
    names.pop(None, None)
    if len(names) > 1:
        listed = " and ".join(f"{metric!r} in {name}" for metric, name in names.items())
        raise InvalidRequestError(f"the runs have the metrics {listed}; choose one with --metric")
    return next(iter(scored.values()), None)


def _resolve_options(runs: Sequence[AnalyzedRun]) -> tuple[dict[str, Any], list[str]]:
    """Return the options that only some runs declare and all must take, and runs that declare them.

    This is the rule of `compare` for any number of runs.
    """
    values: dict[str, Any] = {}
    declaring_names: dict[str, str] = {}
    for run in runs:
        for name, value in run.declared_options.items():
            first = values.setdefault(name, value)
            declaring_names.setdefault(name, run.name)
            if name == "score_range" and isinstance(first, dict) and isinstance(value, dict):
                first, value = value | first, first | value  # They may name different metrics.
                values[name] = value
            if first != value and name not in _UNRESOLVED_OPTION_NAMES:
                option = "--" + name.replace("_", "-").replace("kinds", "kind")
                raise InvalidRequestError(
                    f"{declaring_names[name]} and {run.name} have {name}={first!r} and {value!r}; "
                    f"choose a value for {name} ({option})",
                    field=name,
                )
    shared = {
        name: value
        for name, value in values.items()
        if name not in (*_UNRESOLVED_OPTION_NAMES, *SIDE_OPTION_NAMES)
        if any(run.declared_options.get(name) != value for run in runs)
    }
    if "stratify_by" in shared and "stratum_weights" in values:
        shared["stratum_weights"] = values["stratum_weights"]
    return shared, sorted({declaring_names[name] for name in shared})


def _measure_suite(compared: ComparedRuns) -> Analysis[int]:
    """Return the most tests that two runs name together, from at most two gates for each run.

    Each run is paired with the largest, and then with the one that adds most tests to that.
    """
    sizes = {name: x.design.test_count for name, x in compared.results.items() if x.design}
    reference, suite_size = max(sorted(sizes), key=sizes.__getitem__), 0
    for _ in range(2 if len(sizes) > 1 else 0):
        names = sorted(sizes.keys() - {reference})
        items = yield from compared.compare_pairs(
            [(name, reference) for name in names],
            confidence=compared.confidence,
            headline_only=True,
        )
        counts = [_count_named_tests(item.comparison) for item in items]
        suite_size, reference = max(suite_size, *counts), names[counts.index(max(counts))]
        if not any(item.comparison.omitted_by_b for item in items):
            break
    return suite_size


def _count_tests(result: Result | None) -> int:
    """Return the number of tests that a run names, or 0 if it is pooled as means."""
    return result.design.test_count if result and result.design and result.metrics else 0


def _is_balanced(result: Result | None, suite_size: int) -> bool:
    """Return whether a run has `suite_size` tests, and the same number of trials of each."""
    attempts = result.design.attempts if result and result.design else None
    rows = attempts.trial_counts if attempts else []
    return len(rows) == 1 and rows[0][1] >= suite_size


def _count_named_tests(comparison: Comparison) -> int:
    """Return the number of tests that either run names."""
    assert comparison.test_counts
    lacks_a, lacks_b = (
        item.count if item else 0 for item in (comparison.omitted_by_a, comparison.omitted_by_b)
    )
    if not comparison.a.metrics:
        return comparison.test_counts.common + lacks_a + lacks_b
    return max(_count_tests(comparison.a) + lacks_a, _count_tests(comparison.b) + lacks_b)


def _find_suite_size(results: Sequence[Result | None], options: AnalysisOptions) -> int:
    """A run that has crashed midway has no null for the rest, so only the others show the suite."""
    return max([options.expected_tests or 0, *map(_count_tests, results)])


def _summarize_runs(
    runs: Sequence[AnalyzedRun],
    options: AnalysisOptions,
    overrides: Mapping[str, Any],
    min_suite_size: int = 0,
) -> Analysis[dict[str, PooledSummary]]:
    """Pool each run, and find out whether a gate accepts it."""
    # A gate applies its rules only if it has a bound, and the estimate is always a valid one.
    lenient = msgspec.structs.replace(options.build_gate(None), allow_incomplete=True)
    names = [run.name for run in runs if not run.error]
    queries = [GateQuery((name,), lenient, overrides) for name in names]
    answers = dict(zip(names, (yield queries), strict=True))
    results = {name: x.result for name, x in answers.items() if isinstance(x, GateReport)}
    suite_size = max(min_suite_size, _find_suite_size(list(results.values()), options))
    gates = {name: options.build_gate(x.estimate or 0.0) for name, x in results.items() if x}
    expected_count = (options.expected_tests or 0) if options.allow_different_tests else suite_size
    # With `expected_tests`, a gate on one run also expects equally many trials of every test, which
    # private or sampled tests do not have. As in a comparison, only a balanced run shows that plan.
    has_balanced_run = any(_is_balanced(x, expected_count) for x in results.values())
    for name in gates:
        if test_count := _count_tests(results[name]):
            needs_size = expected_count and (test_count < expected_count or has_balanced_run)
            size = expected_count if needs_size else None
            gates[name] = msgspec.structs.replace(gates[name], expected_tests=size)
    queries = [GateQuery((name,), gate, overrides) for name, gate in gates.items()]
    answers.update(zip(gates, (yield queries), strict=True))
    pooled = {}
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
        pooled[run.name] = PooledSummary(summary, result, report, error)
    return pooled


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

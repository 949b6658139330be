"""Ranks, trends and test health of records in this process, with the bits of a cluster's."""

import warnings
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeAlias, TypeVar, Unpack

import msgspec

from forkline.analysis.analysis_schema import (
    AnalysisArguments,
    RankReport,
    TestReport,
    Trend,
    split_analysis_arguments,
)
from forkline.analysis.gate_queries import Analysis, AnalyzedRun, GateQuery, run_analysis
from forkline.analysis.input_groups import read_input_groups
from forkline.analysis.outcome_counts import OutcomeCounter, render_distinct_records
from forkline.analysis.ranks import compute_ranking
from forkline.analysis.regressions import compute_trend
from forkline.analysis.step_order import sort_by_step
from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.completeness import check_complete
from forkline.gates.gate_schema import GateReport
from forkline.importers import FileSet, ImportOptions
from forkline.importers.checks.definition_checks import check_compared_scores
from forkline.importers.model.imported_log import DiagnosticHandler
from forkline.pooling.comparison import IndexedRecords, evaluate_gate
from forkline.pooling.pool import ScoreArguments, encode_records
from forkline.records.ingest import RecordLike
from forkline.records.validation import prefix_error
from forkline.request_validation import build_pooling_options

T = TypeVar("T")
RecordsByName: TypeAlias = Mapping[str, Iterable[RecordLike]]


class RecordAnalysisArguments(AnalysisArguments, ScoreArguments, total=False):
    """The keyword arguments of `rank_runs` and `find_regressions`."""

    confidence: float | None
    fixed_kinds: Sequence[str] | None


def rank_runs(runs: RecordsByName, **arguments: Unpack[RecordAnalysisArguments]) -> RankReport:
    """Return a simultaneous rank interval for each of `runs`, and those that are tied for best.

    Args:
        runs: The records of each run, as for `pool`, by its name.
        arguments: `lower_is_better`, the `allow_` options of a gate, and the options of `pool`.

    Raises:
        ForklineError: As for `evaluate_gate`. The message names the run or the pair.
    """
    options, method = split_analysis_arguments(arguments)
    stored = _encode_runs(runs, method)
    return _answer_queries(compute_ranking(list(map(AnalyzedRun, stored)), options), stored, method)


def find_regressions(runs: RecordsByName, **arguments: Unpack[RecordAnalysisArguments]) -> Trend:
    """Test each of `runs`, which are checkpoints in order, against the earlier ones.

    The arguments and errors are those of `rank_runs`. A checkpoint that a gate refuses is no error,
    and has a `problem`.
    """
    options, method = split_analysis_arguments(arguments)
    stored = _encode_runs(runs, method)
    return _answer_queries(compute_trend(list(map(AnalyzedRun, stored)), options), stored, method)


def summarize_tests(
    runs: RecordsByName,
    *,
    metric: str | None = None,
    pass_score: float | None = None,
    where: Mapping[str, str] | None = None,
) -> TestReport:
    """Return the tests that are flaky, never pass or mostly have errors in `runs`.

    Args:
        runs: As for `find_regressions`.
        metric: By default `score`, or else the only one.
        pass_score: The lowest score that passes. Without it, every score must be 0 or 1.
        where: Count only the tests with these tags.
    """
    counter = OutcomeCounter(metric, pass_score, where)
    for name, stored in _encode_runs(runs, {"metric": metric, "where": where}).items():
        counter.add_run(name, render_distinct_records(stored), None)
    return counter.build_report()


def read_runs(
    path: str | Path,
    by: str,
    order_by: str | None = None,
    options: ImportOptions | None = None,
    on_notice: DiagnosticHandler | None = None,
) -> dict[str, list[bytes]]:
    """Return the records of each value of the column `by`, as `read_records` does for one run.

    Args:
        path: A table, or a directory of tables. With `by="model"`, also logs.
        by: The column that names each row's run.
        order_by: The column whose numbers order the runs. By default their first rows do.
        options: Which score to import.
        on_notice: Receives a line of plain text for each irregularity. Default: `warnings.warn`.

    Raises:
        ForklineError: As for `read_records`, or a run is partial without `allow_incomplete`.
    """
    options, on_notice = (
        replace(options or ImportOptions(), allow_unscored=True),
        on_notice or warnings.warn,
    )
    groups = {x.name: x for x in read_input_groups([path], by, order_by, options, on_notice)}
    for group in groups.values():
        check_complete(
            [f"{group.name}: {group.gap}"] if group.gap else [], options.allow_incomplete
        )
    runs, records = [AnalyzedRun(group.name, group.step) for group in groups.values()], {}
    defined_scores = []
    for name in (run.name for run in (sort_by_step(runs, order_by) if order_by else runs)):
        with FileSet((), options, on_notice, contents=groups[name].contents) as files:
            check_complete(files.gaps, options.allow_incomplete)
            if cluster_by := files.get_pooling_arguments().get("cluster_by"):
                on_notice(f"{name} declares clusters; pool it with {cluster_by=}")
            for text in sorted(files.run_options):
                on_notice(f"{name} is the export of a run with options; pool it with {text}")
            defined_scores += files.list_defined_scores()
            files.remove_other_metrics()
            records[name] = list(files.iterate_records())
    # The records have only a sample of the files' identities.
    check_compared_scores(defined_scores, options)
    return records


def _encode_runs(runs: RecordsByName, method: Mapping[str, Any]) -> dict[str, list[bytes]]:
    if not isinstance(runs, Mapping):
        raise InvalidRequestError(f"runs must map names to records, got a {type(runs).__name__}")
    stored: dict[str, list[bytes]] = {}
    options = build_pooling_options(**method)  # They choose the columns of a data frame.
    for name, records in runs.items():
        try:
            stored[str(name)] = IndexedRecords(encode_records(records, options), is_compared=True)
        except InvalidRecordError as error:
            raise prefix_error(error, f"run {name!r}") from None
    return stored


def _answer_queries(
    analysis: Analysis[T], stored: Mapping[str, list[bytes]], method: Mapping[str, Any]
) -> T:
    def evaluate_query(query: GateQuery) -> GateReport:
        arguments = {**method, **query.overrides, **msgspec.to_builtins(query.gate)}
        return evaluate_gate(*(stored[name] for name in query.names), **arguments)

    return run_analysis(analysis, evaluate_query)

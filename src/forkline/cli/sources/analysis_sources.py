"""Runs an analysis on the sources of a command: in their cluster, or here if some are files."""

import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from forkline.analysis.analysis_schema import AnalysisOptions, RankReport, TestReport, Trend
from forkline.analysis.gate_queries import Analysis, AnalyzedRun, GateQuery, run_analysis
from forkline.analysis.ranks import compute_ranking
from forkline.analysis.regressions import compute_trend
from forkline.analysis.run_selection import (
    MatchedRun,
    check_selection,
    list_unread_ancestors,
    omit_given_options,
    remove_amended_runs,
)
from forkline.analysis.step_order import sort_by_step
from forkline.cli.import_selection import ImportSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import ConnectionOptions, parse_assignments
from forkline.cli.sources.analysis_selection import AnalysisSelection, RunSelection
from forkline.cli.sources.file_source import FileSource
from forkline.cli.sources.run_source import RunSource, download_ndjson
from forkline.cli.sources.source_gates import gate_sources
from forkline.cli.sources.source_options import Source, collect_test_names, resolve_arguments
from forkline.cli.sources.source_reader import FILE_SUFFIXES, is_file_argument, open_sources
from forkline.cli.views.progress_bar import show_progress
from forkline.cli.views.text import print_diagnostic
from forkline.client import Client
from forkline.errors import ForbiddenError, InvalidRequestError, RunDeletedError, RunNotFoundError
from forkline.gates.gate_schema import GateReport
from forkline.request_validation import convert_document
from forkline.schema import RunInfo

T = TypeVar("T")


def _find_ancestor(client: Client, run_id: str) -> RunInfo | None:
    """Return the run `run_id`, also if it is deleted."""
    try:
        return client.get_run(run_id)
    except RunDeletedError:
        deleted_runs = client.list_runs("deleted", prefix=run_id)
        return next((run for run in deleted_runs if run.run_id == run_id), None)
    except (ForbiddenError, RunNotFoundError):
        return None


@dataclasses.dataclass
class AnalysisCommand:
    """The flags of `rank`, `trend` or `tests`."""

    runs: RunSelection
    method: MethodSelection
    selection: ImportSelection
    connection: ConnectionOptions
    flags: AnalysisSelection
    roster_path: Path | None
    order_by: str | None = None

    def __post_init__(self) -> None:
        self.runs.check_flags()
        self.test_names: dict[str, str] = {}  # of the logs that were read, by test ID
        self._names = self.runs.names or []
        self._given = self.method.build_arguments(self.runs.where)
        fields = vars(self.selection) | vars(self.flags)
        fields = {name: fields[name] for name in AnalysisOptions.__struct_fields__}
        self._options = convert_document(fields, AnalysisOptions)
        self._filter: dict[str, Any] = {
            "labels": parse_assignments("--label", self.runs.labels),
            "prefix": self.runs.prefix,
        }
        check_selection(self._names, not self._names)
        # Files have no labels, so for them --order-by names a column.
        has_files = any(
            is_file_argument(name) or name.lower().endswith(FILE_SUFFIXES) or Path(name).exists()
            for name in self._names
        )
        self._by = self.runs.by or (self.order_by if has_files else None)
        shared = {name: fields[name] for name in fields.keys() & vars(self.selection)}
        has_file_flags = self.roster_path or self.selection != ImportSelection(**shared)
        self._is_in_cluster = not (has_files or self._by or has_file_flags)

    def rank_runs(self) -> RankReport:
        """Return the ranking of the selected runs."""
        if self._is_in_cluster:
            with self.connection.open_client() as client, show_progress("Ranking", unit=None):
                return client.rank_runs(self._names, **self._build_client_arguments())
        with self._open_runs(None) as (runs, sources):
            is_filtered = bool(self._by or not self._names)
            if len(runs) == 1 and not is_filtered:
                raise InvalidRequestError("pass two or more runs, or --by to split a table")
            analysis = compute_ranking(runs, self._options, is_filtered=is_filtered)
            return self._answer_queries(analysis, sources)

    def find_regressions(self) -> Trend:
        """Return the trend of the selected runs."""
        if self._is_in_cluster:
            arguments = self._build_client_arguments()
            with self.connection.open_client() as client, show_progress("Comparing", unit=None):
                return client.find_regressions(self._names, order_by=self.order_by, **arguments)
        order_by = self.order_by or self._by
        with self._open_runs(order_by, is_ordered=True) as (runs, sources):
            if len(runs) == 1 and not self._by:
                raise InvalidRequestError("pass two or more runs, or --by to split a table")
            analysis = compute_trend(runs, self._options, order_by)
            return self._answer_queries(analysis, sources)

    def summarize_tests(self, pass_score: float | None) -> TestReport:
        """Return the health of the selected runs' tests. Runs in a cluster are downloaded."""
        from forkline.analysis.outcome_counts import OutcomeCounter, render_distinct_records

        with self._open_runs(self.order_by) as (runs, sources):
            files = [item for item in sources.values() if isinstance(item, FileSource)]
            metric = resolve_arguments({}, files).get("metric") or self._given.get("metric")
            counter = OutcomeCounter(metric, pass_score, self._given.get("where"))
            for run in runs:
                if (source := sources.get(run.name)) is None:
                    counter.add_run(run.name, (), None)
                elif isinstance(source, RunSource):
                    chunks = download_ndjson(source.client, source.run, raw=False)
                    counter.add_run(
                        run.name, itertools.chain.from_iterable(chunks), source.run.metric
                    )
                else:
                    lines = render_distinct_records(source.iterate_records(allow_empty=True))
                    counter.add_run(run.name, lines, None)
            return counter.build_report()

    def _build_client_arguments(self) -> dict[str, Any]:
        return {**self._filter, **self._given, **msgspec.to_builtins(self._options)}

    def _find_matching_runs(self) -> dict[str, MatchedRun]:
        with self.connection.open_client() as client:
            runs = client.find_runs(**self._filter)
            known_runs: dict[str, RunInfo | None] = {run.run_id: run for run in runs}
            while ancestor_ids := list_unread_ancestors(known_runs):
                known_runs |= {run_id: _find_ancestor(client, run_id) for run_id in ancestor_ids}
        return {run.info.run_id: run for run in remove_amended_runs(runs, known_runs)}

    @contextlib.contextmanager
    def _open_runs(
        self, order_by: str | None, is_ordered: bool = False
    ) -> Iterator[tuple[list[AnalyzedRun], dict[str, Source]]]:
        """Yield the runs in order, and the source of each that has any content."""
        from forkline.analysis.input_groups import read_input_groups

        names, allow_incomplete = self._names, self.flags.allow_incomplete
        groups, matches = [], {}
        if self._by:
            options = self.selection.build_options(self._given, allow_incomplete)
            options = dataclasses.replace(options, allow_unscored=True)
            with show_progress("Reading", unit=None):
                groups = read_input_groups(names, self._by, order_by, options, print_diagnostic)
            names = []
        elif not names:
            names = list(matches := self._find_matching_runs())
        filled_groups = [group for group in groups if group.contents]
        with open_sources(
            [[name] for name in names],
            self.connection,
            self.selection,
            self._given,
            allow_incomplete,
            self.roster_path,
            groups=filled_groups,
        ) as opened:
            sources = dict(zip(names or [x.name for x in filled_groups], opened, strict=True))

            def describe_run(run: AnalyzedRun) -> AnalyzedRun:
                if isinstance(source := sources.get(run.name), RunSource):
                    selected = matches.get(run.name) or MatchedRun(source.run)
                    return selected.build_analyzed_run(self._given, order_by, is_ordered)
                declared = resolve_arguments(self._given, [source]) if source else {}
                declared = omit_given_options(declared, self._given)
                return dataclasses.replace(run, declared_options=declared)

            runs = [AnalyzedRun(group.name, group.step, group.error) for group in groups]
            runs = list(map(describe_run, runs or map(AnalyzedRun, names)))
            self.test_names = collect_test_names(opened)
            yield sort_by_step(runs, order_by) if order_by else runs, sources

    def _answer_queries(self, analysis: Analysis[T], sources: dict[str, Source]) -> T:
        from forkline.pooling.comparison import IndexedRecords

        read_records = functools.cache(
            lambda source: IndexedRecords(source.iterate_records(), is_compared=True)
        )
        counter = itertools.count(1)
        with show_progress("Comparing", unit="gates") as set_progress:

            def evaluate_query(query: GateQuery) -> GateReport:
                set_progress(next(counter))
                pair = [sources[name] for name in query.names]
                return gate_sources(
                    pair, {**self._given, **query.overrides}, query.gate, read_records
                )

            return run_analysis(analysis, evaluate_query)

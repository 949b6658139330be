"""The files and runs that commands read, and the settings with which they are pooled."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import gc
import io
import re
import resource
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, islice
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from forkline.cli.options import ConnectionOptions, ImportSelection, format_method_options
from forkline.cli.sources.roster_files import read_roster_file, read_sidecar
from forkline.cli.views.progress_bar import show_progress
from forkline.cli.views.text import print_diagnostic
from forkline.client import Client
from forkline.errors import (
    ConflictError,
    InvalidRecordError,
    InvalidRequestError,
    RunIncompleteError,
    RunNotFoundError,
    UnavailableError,
    UnreachableError,
)
from forkline.gates.completeness import Completeness, check_complete
from forkline.gates.exports import get_run_arguments
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.record_limits import OPTIONS_EXPORT_FIELD
from forkline.request_validation import apply_overrides, build_pooling_options
from forkline.results import (
    Explanation,
    Result,
)
from forkline.schema import (
    DESIGN_OPTION_NAMES,
    RUN_ID_PATTERN,
    SIDE_OPTION_NAMES,
    MethodOptions,
    PoolingOptions,
    Roster,
    RunInfo,
)

if TYPE_CHECKING:  # A gate on runs loads no importer.
    from forkline.analysis.input_groups import InputGroup
    from forkline.importers import ImportOptions
    from forkline.importers.checks.score_definition import DefinedScores, ImportedRecords
    from forkline.importers.model.imported_log import ImportedLog
    from forkline.records.placeholders import ValidRoster

PROGRESS_INTERVAL = 256
MIN_MEMORY_LIMIT_BYTES = 2**28
# Allocations between collections. By default they would scan a table's rows many times.
GC_THRESHOLD = 1_000_000
FILE_SUFFIXES = (
    ".json",
    ".jsonl",
    ".ndjson",
    ".eval",
    ".csv",
    ".tsv",
    ".parquet",
    ".gz",
    ".archive",
)


def is_file_argument(argument: str) -> bool:
    """Return whether an argument that may be a run ID or a file certainly names a file.

    A run ID cannot hold a slash, so ./NAME selects a file of any name.
    """
    is_record_file = argument.lower().endswith(FILE_SUFFIXES) and Path(argument).is_file()
    return is_record_file or not re.fullmatch(RUN_ID_PATTERN, argument)


def download_ndjson(
    client: Client, run: RunInfo, *, late: bool = False, raw: bool = True, for_gate: bool = False
) -> Iterator[list[bytes]]:
    """Yield the export of `run` as lists of lines, then verify a sealed run's record count."""
    expected_count = run.received_count if run.state == "sealed" and not late else None
    count = 0
    with show_progress(f"Reading {run.run_id}", expected_count) as set_progress:
        for chunk in client.export_ndjson(run.run_id, late=late, raw=raw, for_gate=for_gate):
            # readlines searches with memchr, which is several times faster than bytes.split.
            lines = io.BytesIO(chunk).readlines()
            count += len(lines)
            set_progress(count)
            yield lines
    if expected_count not in (None, count):
        raise UnavailableError(
            f"the export of run {run.run_id!r} has {count} records, expected {expected_count}"
        )


def get_sealed_run(client: Client, run_id: str) -> RunInfo:
    """Return the run, or raise `ConflictError` unless it is sealed."""
    return _require_sealed(client.get_run(run_id))


def _require_sealed(run: RunInfo) -> RunInfo:
    if run.state != "sealed":
        raise ConflictError(
            f"run {run.run_id!r} is {run.state}; "
            f"seal it first with `forkline runs seal {run.run_id}`"
        )
    return run


class FileSource:
    """Files that are pooled in this process. Use it as a context manager."""

    def __init__(
        self,
        paths: Sequence[str | Path],
        options: ImportOptions,
        allow_unused_options: bool = False,
        allow_unknown_gaps: bool = False,
        group: InputGroup | None = None,
    ) -> None:
        from forkline.importers import FileSet
        from forkline.importers.file_reader import get_file_name
        from forkline.importers.model.import_options import format_names

        gc.set_threshold(GC_THRESHOLD)
        self.name = group.name if group else format_names(list(map(get_file_name, paths)))
        self._print_diagnostic_once = functools.cache(print_diagnostic)
        self.files = FileSet(
            paths,
            options,
            self._print_diagnostic_once,
            allow_unused_options=allow_unused_options,
            allow_unknown_gaps=allow_unknown_gaps,
            contents=group.contents if group else (),
        )
        self._paths = paths
        self.roster: ValidRoster | None = None  # what the files should report

    def __enter__(self) -> FileSource:
        return self

    def __exit__(self, *_: object) -> None:
        self.files.__exit__()

    def check_selector(self, selector: Mapping[str, str]) -> None:
        """Refuse a condition of the import that is a slice; the files keep the other tests."""
        for name, value in selector.items():
            logs, has_models = (
                self.files.logs,
                self.files.kinds <= {"table", "agent harness result"},
            )
            values = {
                log.tags.get(name, {}).get(key) for log in logs for key in log.selected_scores
            }
            if not has_models or len(values) > 1 or values == {None}:
                raise InvalidRequestError(
                    f"--where {name}={value} selects no model or run of a table; for a slice of "
                    "the tests, pass that option to `check` or `compare`"
                )

    def set_roster(self, given: Roster | None) -> None:
        """Use the roster of `--roster`, or else the one that accompanies an export."""
        from forkline.records.placeholders import ValidRoster

        if roster := given or read_sidecar(self._paths):
            self.roster = ValidRoster(roster)

    def list_declarations(self) -> list[dict[str, Any]]:
        """Return the options of the method that the logs declare, and those of each archive."""
        configs = self.files.archived_runs.configs
        return [self.files.get_pooling_arguments(), *map(get_run_arguments, configs)]

    @property
    def gaps(self) -> list[str]:
        """Sentences on what the files lack. All are known once the records have been read."""
        empty_files = [f"{name} has no records" for name in self.files.empty_file_names]
        return [*self.files.gaps, *empty_files]

    @property
    def completeness(self) -> Completeness:
        """What the files lack, once their records have been read."""
        return Completeness(partial_inputs=tuple(self.gaps))

    def check_sealed(self) -> None:
        """Do nothing, because files take no further records."""

    def check_complete(self, allow_incomplete: bool) -> None:
        """Raise `RunIncompleteError` if there are `gaps`, unless that is allowed."""
        check_complete(self.gaps, allow_incomplete)
        self.print_partial_inputs()

    def print_partial_inputs(self) -> None:
        """Print the `gaps` that a command has accepted."""
        for gap in self.gaps:
            self._print_diagnostic_once(gap)

    def read_defined_scores(
        self, metric: str | None, allow_incomplete: bool
    ) -> list[DefinedScores]:
        """Return what the scores mean. That of record files is known once they have been read."""
        name, imports = (
            self.files.imported_records.name,
            self.files.imported_records.build_summary(),
        )
        check_complete(imports.list_gaps(name), allow_incomplete)
        scores = imports.list_scores(name, metric or DEFAULT_METRIC)
        return self.files.list_defined_scores() + scores

    def describe_omitted_options(self, given: dict[str, Any], used: dict[str, Any]) -> str | None:
        """Return a sentence on the options of an exported run that were not `given` or `used`.

        They are known once the records have been read.
        """
        omitted: dict[str, Any] = {}
        for text in sorted(self.files.run_options):
            try:
                options = msgspec.json.decode(text, type=MethodOptions)
            except msgspec.DecodeError as error:
                message = f"{self.name}: {OPTIONS_EXPORT_FIELD} is invalid: {error}"
                raise InvalidRecordError(message) from None
            for name, value in msgspec.to_builtins(options).items():
                if name not in given and used.get(name) != value:
                    omitted[name] = value
        flags = " ".join(format_method_options(omitted))
        return f"{self.name} is the export of a run with options; pass {flags}" if flags else None

    def iterate_records(self, allow_empty: bool = False) -> Iterator[bytes]:
        """Yield the stored records. It is an error if there is none, unless `allow_empty`."""
        count = 0
        with show_progress("Reading") as set_progress:
            for count, stored in enumerate(self.files.iterate_records(), start=1):
                if count % PROGRESS_INTERVAL == 0:
                    set_progress(count)
                yield stored
        if not (count or allow_empty):
            raise InvalidRecordError(f"no records in {self.name}")

    def read_late_records(self) -> list[bytes]:
        """Return no record, because files are never sealed."""
        return []

    def compute_result(self, arguments: dict[str, Any]) -> Result:
        """Pool the records with the keyword arguments of `pool`."""
        from forkline.pooling.pool import pool_stored

        result = pool_stored(
            self.iterate_records(), build_pooling_options(**arguments), self.roster
        )
        return self.add_source_fields(result)

    def compute_explanation(self, arguments: dict[str, Any]) -> Explanation:
        """Pool the records, and explain the result."""
        from forkline.pooling.pool import explain_stored

        options = build_pooling_options(**arguments)
        explanation = explain_stored(self.iterate_records(), options, self.roster)
        return msgspec.structs.replace(
            explanation, result=self.add_source_fields(explanation.result)
        )

    def add_source_fields(self, result: Result) -> Result:
        """Return `result`, marked as incomplete if there are `gaps`."""
        return msgspec.structs.replace(
            result,
            is_incomplete=result.is_incomplete or bool(self.gaps),
            worker_layout=result.worker_layout if result.is_incomplete else None,
        )


class RunSource:
    """A run, which its cluster pools."""

    def __init__(self, client: Client, run: RunInfo) -> None:
        self.name, self.client, self.run = run.run_id, client, run
        self._imports: ImportedRecords | None = None  # that `iterate_records` has downloaded

    @functools.cached_property
    def result(self) -> Result:
        """The result under the run's own options."""
        return self.client.get_result(self.name)

    def list_declarations(self) -> list[dict[str, Any]]:
        """Return the options of the method that the run was created with."""
        return [get_run_arguments(self.run)]

    @functools.cached_property
    def roster(self) -> ValidRoster | None:
        """The roster if it lists tests, which pooling in this process then needs."""
        from forkline.records.placeholders import ValidRoster

        has_tests = self.run.planned_entry_count
        return ValidRoster(self.client.export_roster(self.name)) if has_tests else None

    def refresh(self) -> None:
        """Read the run again, and its result when that is next used."""
        self.run = self.client.get_run(self.name)
        vars(self).pop("result", None)

    @property
    def completeness(self) -> Completeness:
        """What the run lacks."""
        return Completeness.from_run(self.run)

    def print_partial_inputs(self) -> None:
        """Do nothing, because the result of a run has its own warnings."""

    def check_sealed(self) -> None:
        """Raise a `ConflictError` unless the run is sealed, and has records."""
        _require_sealed(self.run)
        if not (self.run.received_count or self.result.record_count):
            raise RunIncompleteError(f"run {self.name!r} has no records")
        if self.run.has_late_records:
            print_diagnostic(
                f"run {self.name} has late records; `forkline runs amend` can add them"
            )

    def read_defined_scores(
        self, metric: str | None, allow_incomplete: bool
    ) -> list[DefinedScores]:
        """Return what the downloaded scores mean. A gate in the cluster checks its own runs."""
        if not self._imports:
            return []
        name, imports = self._imports.name, self._imports.build_summary()
        check_complete(imports.list_gaps(name, self.result), allow_incomplete)
        return imports.list_scores(name, metric or self.result.metric or DEFAULT_METRIC)

    def iterate_records(self) -> Iterator[bytes]:
        """Yield the stored records."""
        from forkline.importers.checks.score_definition import ImportedRecords
        from forkline.records.record_files import parse_record_chunks

        chunks = map(b"".join, download_ndjson(self.client, self.run, for_gate=True))
        self._imports = ImportedRecords(f"run {self.name!r}")
        # A small export, whose end is a chunk of its own, is then parsed without loading Numba.
        for stored in parse_record_chunks(chain([b"".join(islice(chunks, 8))], chunks)):
            self._imports.add_stored_record(stored)
            yield stored

    def read_late_records(self) -> list[bytes]:
        """Return the stored late records, unless a gate refuses the run because of them."""
        from forkline.records.record_files import parse_record_chunks

        if not (self.run.has_late_records and self.completeness.has_known_size):
            return []
        chunks = self.client.export_ndjson(self.name, late=True, raw=True, for_gate=True)
        return list(parse_record_chunks(chunks))

    def add_source_fields(self, result: Result) -> Result:
        """Return `result` with the fields that only the run knows."""
        if result.missing_cell_count is not None:  # It was pooled with a roster that lists tests.
            from forkline.pooling.surveys.roster_status import keep_own_workers

            own = self.result
            result = result if self.run.planned_entry_count else keep_own_workers(result, own)
            return msgspec.structs.replace(
                result, run_id=own.run_id, state=own.state, lost_disks=own.lost_disks
            )
        fields = (
            "run_id",
            "state",
            "expected_workers",
            "is_incomplete",
            "missing_worker_count",
            "lost_disks",
        )
        return msgspec.structs.replace(
            result,
            worker_layout=result.worker_layout if self.result.is_incomplete else None,
            **{field: getattr(self.result, field) for field in fields},
        )


Source = FileSource | RunSource


def resolve_arguments(given: dict[str, Any], sources: Sequence[Source]) -> dict[str, Any]:
    """Return the `given` options of the method, and for the others what the `sources` declare."""
    declared: dict[str, Any] = {}
    for declaration in chain.from_iterable(item.list_declarations() for item in sources):
        for name, value in declaration.items():
            if name in DESIGN_OPTION_NAMES and len(sources) > 1:
                continue  # Each side of a comparison keeps its own.
            first = declared.setdefault(name, value)
            if name == "score_range" and isinstance(first, dict) and isinstance(value, dict):
                value, first = first | value, value | first
                declared[name] = value
            if first != value and name not in given:
                option = "--" + name.replace("_", "-").replace("kinds", "kind")
                raise InvalidRequestError(
                    f"the inputs have the {name} {first!r} and {value!r}; choose with {option}"
                )
    # --metric may give a log's metric by another name, such as that of its scorer.
    log_metrics = {log.metric for log in _list_logs(sources)}
    arguments = apply_overrides(declared, given)
    return arguments | ({"metric": log_metrics.pop()} if len(log_metrics) == 1 else {})


def resolve_local_arguments(given: dict[str, Any], sources: Sequence[Source]) -> dict[str, Any]:
    """Return `resolve_arguments`, and declare shards if the one source is one evaluation's files.

    A run must not store that declaration, because it can take the records of further workers.
    For two `sources`, the SIDE_OPTION_NAMES are only those `given`; see `build_local_options`.
    """
    arguments, (source, *others) = resolve_arguments(given, sources), sources
    if others:
        return {k: v for k, v in arguments.items() if k in given or k not in SIDE_OPTION_NAMES}
    are_shards = isinstance(source, FileSource) and source.files.is_split_evaluation
    return ({"branch_depth": 0} if are_shards else {}) | arguments


def _resolve_side_arguments(source: Source, arguments: dict[str, Any]) -> dict[str, Any]:
    own = resolve_local_arguments(arguments, [source])
    return {name: own[name] for name in SIDE_OPTION_NAMES if name in own}


def check_export_options(
    source: Source, result: Result, given: dict[str, Any], arguments: dict[str, Any]
) -> None:
    """Refuse the `result` of an export that was pooled without the options of its run."""
    used = arguments | {"metric": result.metric or arguments.get("metric")}
    used |= _resolve_side_arguments(source, arguments)
    if isinstance(source, FileSource) and (message := source.describe_omitted_options(given, used)):
        raise InvalidRequestError(message)


def build_local_options(sources: Sequence[Source], arguments: dict[str, Any]) -> PoolingOptions:
    """Return the options with which this process pools one source, or compares two."""
    if len(sources) == 1:
        return build_pooling_options(**arguments)
    sides = [_resolve_side_arguments(source, arguments) for source in sources]
    return build_pooling_options(**arguments, sides=sides)


def collect_test_names(sources: Sequence[Source]) -> dict[str, str]:
    """Return the task and sample ID of each test of a log, by test ID."""
    return {
        test_id: name for log in _list_logs(sources) for test_id, name in log.test_names.items()
    }


def _list_logs(sources: Sequence[Source]) -> list[ImportedLog]:
    return [log for item in sources if isinstance(item, FileSource) for log in item.files.logs]


def _align_metrics(sources: Sequence[Source], given_metric: str | None) -> None:
    """Give the logs' selected metric the name under which the other side has its own."""
    from forkline.importers.model.import_options import format_names

    logs = _list_logs(sources)
    names, source_names = {log.metric for log in logs}, {log.source_metric for log in logs}
    run_names = set()
    for source in sources:
        if isinstance(source, RunSource) and given_metric not in (held := source.result.metrics):
            # The logs were read with the metric of a run that declares one.
            common_name = source_names if len(source_names) == 1 else ()
            candidates = [] if source.run.metric else [*common_name, *sorted(names)]
            if name := next(filter(held.__contains__, candidates), source.result.metric):
                run_names.add(name)
    if not names or len(names | run_names) == 1:
        return
    all_names = sorted((source_names if run_names else names) | run_names)
    if len({*all_names} - {DEFAULT_METRIC}) > 1 and given_metric != DEFAULT_METRIC:
        raise InvalidRequestError(
            f"the inputs have the metrics {format_names(all_names)}; choose one that both have "
            f"with --metric, or pass --metric {DEFAULT_METRIC} if these are one metric"
        )
    if len(all_names) > 1:
        print_diagnostic(f"the metrics {format_names(all_names)} are compared as one")
    for source in sources:
        if isinstance(source, FileSource):
            source.files.alias_metric(min(run_names, default=DEFAULT_METRIC))


def _check_definitions(sources: Sequence[Source], options: ImportOptions) -> None:
    """Refuse a source that mixes measurements, or two sources that measure different things."""
    from forkline.importers.checks.definition_checks import (
        check_compared_scores,
        check_pooled_scores,
    )

    metric = min((log.metric for log in _list_logs(sources)), default=options.metric)
    sides = [source.read_defined_scores(metric, options.allow_incomplete) for source in sources]
    for parts in sides:
        check_pooled_scores(parts, options)
    if len(sides) > 1:
        check_compared_scores(list(chain.from_iterable(sides)), options)


def _check_memory_limits() -> None:
    """Refuse a limit under which OpenBLAS ends the process with 1, the code of a failed gate."""
    for option, limit in (("-v", resource.RLIMIT_AS), ("-d", resource.RLIMIT_DATA)):
        if 0 <= (size := resource.getrlimit(limit)[0]) < MIN_MEMORY_LIMIT_BYTES:
            raise InvalidRequestError(
                f"`ulimit {option}` must be at least {MIN_MEMORY_LIMIT_BYTES // 1024} KiB, "
                f"got {size // 1024}"
            )


def _find_run(client: Client, name: str) -> RunInfo | None:
    """Return the run `name`, or None if there is no such run but a file of that name."""
    try:
        run = client.get_run(name)
    except (RunNotFoundError, UnreachableError) as error:
        if Path(name).exists():
            if isinstance(error, UnreachableError):
                print_diagnostic(f"no cluster is reachable, so {name} is read as a file")
            return None
        if name.lower().endswith(FILE_SUFFIXES):
            raise InvalidRequestError(f"{name}: no such file, and as a run: {error}") from None
        raise
    if Path(name).exists():
        kind = "directory" if Path(name).is_dir() else "file"
        raise InvalidRequestError(
            f"{name!r} is both a run and a {kind}; pass ./{name} for the {kind}, or change the "
            "working directory for the run"
        )
    return run


@contextlib.contextmanager
def open_sources(
    sides: Sequence[Sequence[str]],
    connection: ConnectionOptions,
    selection: ImportSelection,
    arguments: dict[str, Any],
    allow_incomplete: bool,
    roster_path: Path | None = None,
    selectors: Mapping[int, Mapping[str, str]] | None = None,
    groups: Sequence[InputGroup] = (),
) -> Iterator[list[Source]]:
    """Yield a source for each of `sides`: one run ID, or files. Those of `groups` follow.

    `selectors` has the conditions that choose a model or run of a side's files, by its index.
    The cluster is contacted only if a name may be a run ID. Logs are read with the metric and
    clusters of a run on the other side. Leaving the block checks what the records that it has read
    say about their scores, so print a decision only after it.
    """
    _check_memory_limits()
    with contextlib.ExitStack() as stack:
        runs: dict[int, RunSource] = {}
        client = None
        for index, (name, *others) in enumerate(sides):
            if not others and not is_file_argument(name):
                client = client or stack.enter_context(connection.open_client())
                if run := _find_run(client, name):
                    runs[index] = RunSource(client, run)
        has_file_options = selection != ImportSelection() or roster_path or selectors or groups
        if len(runs) == len(sides) and not has_file_options:
            yield list(runs.values())  # Their cluster checks their definitions.
            return
        from forkline.importers.checks.consistency import check_consistency
        from forkline.importers.model.run_labels import apply_run_labels

        run_arguments = resolve_arguments(arguments, list(runs.values()))
        options = selection.build_options(arguments, allow_incomplete, run_arguments)
        for item in runs.values():
            options = apply_run_labels(options, item.run.labels)
        files, selectors = {}, dict(selectors or {})
        for index in sorted(set(range(len(sides))) - runs.keys()):
            selector = selectors.pop(index, {})
            own = dataclasses.replace(options, where={**options.where, **selector})
            source = FileSource(sides[index], own, allow_unused_options=True)
            files[index] = stack.enter_context(source)
            source.check_selector(selector)
        for index, group in enumerate(groups, start=len(sides)):
            own = dataclasses.replace(options, allow_unscored=True)
            files[index] = stack.enter_context(FileSource((), own, True, group=group))
        for selector in selectors.values():
            raise InvalidRequestError(f"{dict(selector)} selects rows of a side that is no table")
        if roster_path and not files:
            raise InvalidRequestError(
                f"--roster applies only to files, got {str(roster_path)!r} for runs, which have "
                "the roster that they were created with"
            )
        roster = read_roster_file(roster_path) if roster_path else None
        for source in files.values():
            source.set_roster(roster)
        sources = [runs.get(index) or files[index] for index in range(len(runs) + len(files))]
        kinds = {kind for item in files.values() for kind in item.files.kinds}
        # --test-id content also settles the identities in records that were imported earlier.
        has_exports = any(log.exported_description for log in _list_logs(sources))
        is_used = options.test_id == "content" and (runs or has_exports or "record file" in kinds)
        (dataclasses.replace(options, test_id=None) if is_used else options).check_options_used(
            kinds
        )
        check_consistency(_list_logs(sources), options)
        _align_metrics(sources, arguments.get("metric"))
        yield sources
        _check_definitions(sources, options)

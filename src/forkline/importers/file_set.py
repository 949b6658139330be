"""Files that are pooled together: which of them count, and the settings that they declare."""

import contextlib
import dataclasses
import os
import warnings
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any, Self

from forkline.errors import ConflictError, InvalidRecordError, RunIncompleteError
from forkline.gates.exports import format_run_options
from forkline.importers.absent_logs import TASK_LOG_KINDS, add_absent_logs
from forkline.importers.checks.archived_runs import read_archived_runs
from forkline.importers.checks.definition_checks import check_pooled_scores
from forkline.importers.checks.sample_counts import add_missing_samples, impute_missing_scores
from forkline.importers.checks.score_definition import (
    DefinedScores,
    ImportedRecords,
    define_log_scores,
)
from forkline.importers.checks.trial_counts import remove_possible_reruns
from forkline.importers.directories import expand_directory, is_log
from forkline.importers.file_reader import (
    ArchiveRecords,
    ResultsFileError,
    get_file_name,
    open_file,
)
from forkline.importers.inspect.manifests import is_manifest, read_manifest
from forkline.importers.log_records import encode_logs
from forkline.importers.model.file_errors import ExcludedLogError, name_file_in_errors
from forkline.importers.model.import_options import (
    ArrowTable,
    ImportOptions,
    InputKind,
    format_names,
)
from forkline.importers.model.imported_log import (
    DiagnosticHandler,
    ImportedLog,
    RepeatsByTest,
    check_reported_score,
    compute_mean,
    list_present_scores,
)
from forkline.importers.model.tag_selection import assign_tags
from forkline.importers.tables.cells import Table
from forkline.records.export_ids import ExportCounter
from forkline.records.export_mark import (
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    is_late_gap,
    list_marked_gaps,
    read_export_marks,
)
from forkline.records.ingest import ValidRecords
from forkline.records.record_layout import DEFAULT_METRIC, RECORD_ID_SIZE


class FileSet:
    """Record files, eval logs and score tables, as the records of one run.

    Logs and tables are read and checked by the constructor; record files are streamed by
    `iterate_records`, which may be called again unless a file is a pipe. The logs have one
    model and one selected metric, and no log is an earlier attempt of another. Use it as a
    context manager.

    Args:
        paths: Files, directories of them, "-" for standard input, or tables in memory.
        options: Which score to import, and the overrides of the checks.
        on_notice: Receives a line of plain text for each irregularity. Default: `warnings.warn`.
        allow_unused_options: Whether `options` may also be meant for files outside this set.
        contents: Further tables and logs, which the caller has read with the same `options`.

    Raises:
        InvalidRecordError: A file is invalid, or its mean is not the score that it reports.
        InvalidRequestError: An option applies to none of the files.
        ConflictError: The logs are of different models, or contradict each other.
        OSError: A file cannot be read.
    """

    def __init__(
        self,
        paths: Iterable[str | Path | ArrowTable],
        options: ImportOptions | None = None,
        on_notice: DiagnosticHandler | None = None,
        *,
        allow_unused_options: bool = False,
        allow_unknown_gaps: bool = False,
        contents: Sequence[Table | ImportedLog] = (),
    ) -> None:
        self._options, self._on_notice = options or ImportOptions(), on_notice or warnings.warn
        inputs = list(paths)
        self._arguments = arguments = [x for x in inputs if not isinstance(x, ArrowTable)]
        self._directories = [
            Path(os.path.abspath(path)) for path in arguments if Path(path).is_dir()
        ]
        self.paths = [x for path in arguments for x in expand_directory(path, self._on_notice)]
        self._results_file_names: list[str] = []  # of lm-evaluation-harness, which have no scores
        self._record_files: list[tuple[str | Path, Iterator[bytes] | None]] = []
        self._tables = [x for x in contents if isinstance(x, Table)]  # until all files are open
        self.logs = [item for item in contents if isinstance(item, ImportedLog)]
        self.archive_paths: list[Path] = []  # of the archives, or of copies while the set is open
        # The distinct marks that `iterate_records` has read. Each late record has its own entry.
        self._marks: dict[tuple[object, ...], dict[str, str]] = {}
        # Set if the records go to a run, on which a gate finds these gaps until they are closed.
        self.allows_late_gaps = self.allows_absent_logs = False
        self._exports = ExportCounter()  # of the records that `iterate_records` has read
        self.empty_file_names: list[str] = []  # known once `iterate_records` has ended
        # Of the record files; known once `iterate_records` has ended.
        self.imported_records = ImportedRecords(format_names(self.paths))
        with contextlib.ExitStack() as self._stack:
            for path, label in zip(
                self.paths, build_file_labels(self.paths, self._directories), strict=True
            ):
                self._add_file(path, label)
            for index, item in enumerate(inputs):
                if isinstance(item, ArrowTable):
                    self._add_arrow_table(item, f"table {index + 1}" if inputs[1:] else "table")
            if "harness samples file" not in self.kinds:  # else they are its manifests
                for name in self._results_file_names:
                    self._on_notice(f"{name} is left out: it has no per-sample scores")
            if self._options.omits_other_tasks and "task" in self._options.where:
                self._remove_other_tasks(self._options.where["task"])
            if self._tables:
                from forkline.importers.tables.score_table import import_tables  # loads NumPy

                self.logs += import_tables(self._tables, self._options, self._on_notice)
            self._tables.clear()
            if inputs and self._options.where and not (self.logs or self._record_files):
                names = format_names(self.paths) or "<table>"
                raise InvalidRecordError(f"{names}: --where selects no row")
            if not allow_unused_options:
                self._options.check_options_used(self.kinds)
            for path, _ in self._record_files[:1] if self.logs else ():
                with name_file_in_errors(get_file_name(path)):
                    self._options.check_score_options("record file")
            self.archived_runs = read_archived_runs(self.archive_paths, allow_unknown_gaps)
            self.logs = self._remove_superseded_logs()
            self._check_logs()
            self._stack = self._stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @property
    def kinds(self) -> set[InputKind]:
        """The formats of the files."""
        kinds = {log.kind for log in self.logs}
        return kinds | {"record file"} if self._record_files else kinds

    @property
    def gaps(self) -> list[str]:
        """Why the files are incomplete, other than by the samples whose score is null.

        The gaps of a JSON Lines export are known once `iterate_records` has ended.
        """
        first_names: dict[str, str] = {}  # a manifest gives many logs the same gap
        for log in self.logs:
            first_names |= {gap: log.file_name for gap in log.gaps if gap not in first_names}
        gaps = [f"{name}: {gap}" for gap, name in first_names.items()]
        gaps += [] if self.allows_absent_logs else self.describe_absent_logs()
        gaps += self.archived_runs.gaps
        marked = list_marked_gaps(self._marks.values())
        gaps += [gap for gap in marked if not (self.allows_late_gaps and is_late_gap(gap))]
        return gaps + self._exports.describe_partial_exports()

    def describe_absent_logs(self) -> list[str]:
        """Return a sentence on the logs that an Inspect AI manifest lists and the files lack."""
        return [
            f"{log.file_name}: a manifest beside it lists tasks without a log: "
            + format_names(sorted({item.task for item in log.absent_logs}))
            for log in self.logs
            if log.absent_logs
        ][:1]

    @property
    def run_options(self) -> set[str]:
        """The options of each exported run, as JSON. They are known when the `gaps` are."""
        texts = {text for log in self.logs for text in log.run_options}
        marked = (marks.get(OPTIONS_EXPORT_FIELD) for marks in self._marks.values())
        return texts.union(text for text in marked if text is not None)

    @property
    def is_split_evaluation(self) -> bool:
        """Whether the logs are parts of one evaluation, and not the reports of its workers.

        No two share a test or a task, none has a lineage, and no table names a worker.
        """
        if self._record_files or any(log.lineage or log.is_worker_named for log in self.logs):
            return False
        if len(self.logs) == 1:
            return True
        tasks = [log.task for log in self.logs if log.kind != "table"]
        tests = [key for log in self.logs for key in set[str]().union(*log.scores.values())]
        return len(set(tasks)) == len(tasks) and len(set(tests)) == len(tests)

    def get_pooling_arguments(self) -> dict[str, Any]:
        """Return the `metric`, `cluster_by` and `score_range` that the logs declare."""
        arguments: dict[str, Any] = {"metric": self.logs[0].metric} if self.logs else {}
        if names := {log.cluster_by for log in self.logs if log.cluster_by}:
            if len(names) > 1 and self._options.cluster_by is None:
                raise ConflictError(
                    f"the logs declare clusters by {format_names(sorted(names))}; "
                    "choose with --cluster-by"
                )
            arguments["cluster_by"] = self._options.cluster_by or min(names)
        if self.logs and all(log.has_planned_repeats for log in self.logs):
            arguments |= {} if self._record_files else {"repeats": "planned"}
        fractional, unbounded = set[str](), set[str]()
        for log in self.logs:
            for metric, scores in log.scores.items():
                if not {0, 1, None}.issuperset(chain.from_iterable(scores.values())):
                    (fractional if metric in log.unit_metrics else unbounded).add(metric)
        # Scores that are all 0 or 1 are pass/fail without a declaration.
        if ranges := dict.fromkeys(sorted(fractional - unbounded), (0.0, 1.0)):
            arguments["score_range"] = ranges
        return arguments

    def list_defined_scores(self) -> list[DefinedScores]:
        """Return what the selected metric of each log means."""
        return [define_log_scores(log, self._options) for log in self.logs]

    def alias_metric(self, name: str) -> None:
        """Store the selected metric of every log under `name` too, and select that name."""
        for log in self.logs:
            if name != log.metric and name in log.scores:
                raise ConflictError(
                    f"{log.file_name}: the metric {log.source_metric!r} cannot stand for {name!r}, "
                    f"which the file also has; use a run with --metric {log.source_metric}"
                )
            log.source_metrics = log.source_metrics | {name: log.source_metric}
            log.scores[name] = log.selected_scores
            is_unit = log.metric in log.unit_metrics
            log.unit_metrics = log.unit_metrics - {name} | ({name} if is_unit else set())
            log.metric = name

    def remove_other_metrics(self) -> None:
        """Keep only the selected metric, so that it is pooled without being named."""
        for log in self.logs:
            log.scores = {name: item for name, item in log.scores.items() if name == log.metric}

    def iterate_records(self) -> Iterator[bytes]:
        """Yield the stored records. `forkline.pool` accepts them as they are."""
        return ValidRecords(self.archived_runs.mark_workers(self._iterate_records()))

    def _iterate_records(self) -> Iterator[bytes]:
        yield from encode_logs(self.logs, self._options)
        for path, records in self._record_files:
            opened = contextlib.nullcontext(records) if records else open_file(path, self._options)
            with opened as content, name_file_in_errors(get_file_name(path)):
                if isinstance(content, list | Table):
                    raise InvalidRecordError("the file changed while it was read")
                if (first_record := next(content, None)) is not None:
                    for stored in chain([first_record], content):
                        self.imported_records.add_stored_record(stored)
                        if marks := read_export_marks(stored):
                            record_id = LATE_EXPORT_FIELD in marks and stored[:RECORD_ID_SIZE]
                            self._marks[record_id, *marks.items()] = marks
                            export_ids = marks.get(ID_EXPORT_FIELD, "")
                            self._exports.add_item(export_ids, stored[:RECORD_ID_SIZE])
                        yield stored
                elif len(self.paths) > 1 and not _is_part_of_run(content):
                    self.empty_file_names.append(get_file_name(path))
                    self._on_notice(f"{get_file_name(path)} has no records")

    def _add_file(self, path: str | Path, label: str) -> None:
        # `DIRECTORY/*` includes the manifests, which `add_absent_logs` reads.
        if len(self.paths) > 1 and is_manifest(Path(path)) and not is_log(Path(path)):
            with name_file_in_errors(str(path)):
                if read_manifest(Path(path)):
                    return
        with contextlib.ExitStack() as stack:
            try:
                content = stack.enter_context(open_file(path, self._options))
            except ResultsFileError:
                if len(self.paths) == 1:
                    raise
                self._results_file_names.append(get_file_name(path))
                return
            except ExcludedLogError as error:
                self._on_notice(f"{error}; the log is left out")
                return
            is_reopenable = str(path) != "-" and Path(path).is_file()
            if isinstance(content, ArchiveRecords):
                self.archive_paths.append(content.path)
                is_reopenable = content.path == Path(path)
            if isinstance(content, list):
                for log in content:
                    log.file_name = get_file_name(path)
                self.logs += content
            elif isinstance(content, Table):
                self._add_table(content, get_file_name(path), label)
            elif is_reopenable:
                # Opened again later, because a process may hold only so many open files.
                self._record_files.append((path, None))
            else:
                self._record_files.append((path, content))
                self._stack.enter_context(stack.pop_all())

    def _add_arrow_table(self, source: ArrowTable, label: str) -> None:
        from forkline.importers.tables.arrow_tables import read_arrow_table

        with name_file_in_errors(f"<{label}>"):
            table = read_arrow_table(source)
        self._add_table(table, f"<{label}>", label)

    def _add_table(self, table: Table, file_name: str, label: str) -> None:
        from forkline.importers.tables.path_columns import add_path_columns

        table = dataclasses.replace(table, file_name=file_name)
        with name_file_in_errors(file_name):
            self._tables.append(add_path_columns(table, self._options, label))

    def _remove_other_tasks(self, task: str) -> None:
        """Keep the logs of `task`, and every input that is not the log of one task."""
        others = [x for x in self.logs if x.kind in TASK_LOG_KINDS and x.task not in (None, task)]
        if others and len(others) == len(self.logs):
            names = format_names(sorted({str(log.task) for log in others}))
            raise InvalidRecordError(f"--where task={task} selects no log; the tasks are {names}")
        for log in others:
            self._on_notice(f"{log.file_name} is left out: its task is {log.task!r}, not {task!r}")
        other_ids = set(map(id, others))
        self.logs = [log for log in self.logs if id(log) not in other_ids]

    def _remove_superseded_logs(self) -> list[ImportedLog]:
        """Return the logs without those that a retry of the same samples replaces."""
        attempts = defaultdict(list)
        for log in self.logs:
            if log.attempt is not None:
                attempts[log.attempt.task_id].append((log.attempt, log))
        superseded_ids = set[int]()
        merged_logs = {
            name: log for log in self.logs if log.attempt for name in log.attempt.merged_file_names
        }
        for log in self.logs:
            if (merged_log := merged_logs.get(Path(log.file_name).name, log)) is not log:
                assert log.attempt is not None
                superseded_ids.update(
                    id(item) for _, item in attempts[log.attempt.task_id] if item is not merged_log
                )
                self._on_notice(f"{log.file_name}: merged into {merged_log.file_name}")
        for (attempt, log), (other_attempt, other) in (
            (first, second) for group in attempts.values() for first in group for second in group
        ):
            if id(log) in superseded_ids or not attempt.sample_ids <= other_attempt.sample_ids:
                continue
            if attempt.rank < other_attempt.rank:
                superseded_ids.add(id(log))
                self._on_notice(f"{log.file_name}: superseded by its retry {other.file_name}")
            # The identities compare the scores of one scorer. A copy may select another scorer.
            elif attempt == other_attempt and log.scores.get(log.metric) != other.scores.get(
                other.metric
            ):
                raise ConflictError(
                    f"{log.file_name} and {other.file_name} are one evaluation with different "
                    "scores; pass only one of them"
                )
        return [log for log in self.logs if id(log) not in superseded_ids]

    def _check_logs(self) -> None:
        for log in self.logs:
            if isinstance(log.error, RunIncompleteError):
                with name_file_in_errors(log.file_name):
                    raise log.error
            if log.error is not None:
                gaps = "; ".join(log.gaps)
                raise ConflictError(f"{log.file_name}: {gaps}, and cannot be used: {log.error}")
        self._remove_supplied_late_gaps()
        add_missing_samples(self.logs, self._options)
        assign_tags(self.logs, self._options.is_part_of_run)
        impute_missing_scores(self.logs, self._options)
        for log in self.logs:
            for diagnostic in log.diagnostics:
                self._on_notice(f"{log.file_name}: {diagnostic}")
        check_pooled_scores(self.list_defined_scores(), self._options)
        if not self._options.has_planned_repeats:
            remove_possible_reruns(self.logs, self._on_notice)
        self._report_retries()
        add_absent_logs(self._arguments, self.logs, self._options)
        self._check_groups()
        if len(metrics := {log.metric for log in self.logs}) > 1:
            names = format_names(sorted(metrics))
            # Each task has its own metric. A column of metrics can name any measurement.
            has_column = any(log.kind == "table" and not log.source_metrics for log in self.logs)
            if has_column and not self._options.declares_one_metric:
                raise ConflictError(
                    f"the files have the metrics {names}; pass --metric {DEFAULT_METRIC} if these "
                    "are one metric, or give each test a row of one, with an empty score if need be"
                )
            self._on_notice(f"the metrics {names} are pooled as one")
        if len(metrics) > 1 or self._options.metric == DEFAULT_METRIC:
            self.alias_metric(DEFAULT_METRIC)
        self._check_method_tags()

    def _check_method_tags(self) -> None:
        """Refuse a log that lacks a field by which the method is to group or weight its tests."""
        # Clusters that a log declares apply without the option too, whatever the other logs have.
        declared = {(log.cluster_by, "--cluster-by") for log in self.logs}
        if self._options.is_declared_cluster:
            declared.add((self._options.cluster_by, "--cluster-by"))
        for name, flag in self._options.method_tags.items():
            for log in self.logs if flag != "--where" and (name, flag) not in declared else ():
                if name not in log.tags:
                    raise InvalidRecordError(
                        f"{log.file_name}: {flag} {name!r} is not a field of any sample",
                        field=flag.removeprefix("--").replace("-", "_"),
                    )

    def _report_retries(self) -> None:
        """Say which logs repeat the tests and trials of an earlier one, and so do not count."""
        logs = [log for log in self.logs if log.executions and log.kind != "table"]
        cells = sorted(
            (retry, index, test_id, trial)
            for index, log in enumerate(logs if len(logs) > 1 else ())
            for test_id, ((trial, retry), *_) in log.executions.items()
        )
        first_cells: dict[tuple[str, str | None], tuple[int, int]] = {}
        first_indexes = {}
        for retry, index, test_id, trial in cells:
            first_retry, first_index = first_cells.setdefault((test_id, trial), (retry, index))
            if first_retry < retry:
                first_indexes[index] = first_index
        for index, first_index in first_indexes.items():
            self._on_notice(
                f"{logs[index].file_name} repeats tests of {logs[first_index].file_name} with the "
                "same seeds, so only the earlier scores count; replicates need other seeds"
                + ("" if self._options.worker_id else " or --repeats planned")
            )

    def _remove_supplied_late_gaps(self) -> None:
        """Remove the gap of each table export whose late records are all in the other tables."""
        late_keys = {(log.late_run_id, log.worker_id, log.execution) for log in self.logs}
        if marks := [{LATE_EXPORT_FIELD: run_id} for run_id, _, _ in late_keys if run_id]:
            marks += [{INCOMPLETE_EXPORT_FIELD: gap} for log in self.logs for gap in log.gaps]
            remaining_gaps = set(list_marked_gaps(marks))
            for log in self.logs:
                log.gaps = [gap for gap in log.gaps if gap in remaining_gaps]

    def _check_groups(self) -> None:
        """Check the logs against the score of a harness group whose tasks they are."""
        tasks = {log.task for log in self.logs}
        if len(tasks) != len(self.logs):
            return
        groups = [
            group
            for group in (self.logs[0].groups if self.logs else ())
            if group.tasks == tasks and all(group in log.groups for log in self.logs)
        ]
        scores: RepeatsByTest = defaultdict(list)
        for log in self.logs if groups else ():
            for test_id, repeats in log.scores[log.metric].items():
                if list_present_scores(repeats):
                    scores[test_id].append(compute_mean([repeats]))
        mean = compute_mean(scores.values())
        if groups:
            group = min(groups, key=lambda item: abs(item.score - mean))
            check_reported_score(
                mean,
                group.score,
                f"the reported score of group {group.name!r}, which weights its tasks otherwise,",
                self._options,
                is_truncated=bool(self.gaps),
            )


def build_file_labels(paths: list[str | Path], directories: list[Path]) -> list[str]:
    """Return each path relative to the directory that holds all arguments, without its suffix.

    A file of one of the `directories` keeps its label when other files are added to it.
    """
    absolute_paths = [Path(os.path.abspath(path)) for path in paths]
    parents = [*directories, *(path.parent for path in absolute_paths)]
    root = os.path.commonpath(parents) if paths else ""
    return [
        os.path.splitext(path.relative_to(root).as_posix().removesuffix(".gz"))[0]
        for path in absolute_paths
    ]


def _is_part_of_run(records: Iterator[bytes]) -> bool:
    """Return whether `records` are one of the archives of a moved run, which may be empty."""
    if not isinstance(records, ArchiveRecords):
        return False
    from forkline.records.formats.archive import read_description  # loads Numba
    from forkline.records.formats.archive_description import decode_description

    description = decode_description(read_description(records.path))
    return description is not None and description.part_count > 1


def read_records(
    path: str | Path | ArrowTable,
    options: ImportOptions | None = None,
    on_notice: DiagnosticHandler | None = None,
) -> Iterator[bytes]:
    """Yield the stored records of one file. `forkline.pool` accepts them as they are.

    The record of a log or table has only the selected metric. `FileSet` keeps every metric, reads
    several files together, and returns the clusters and range that a log declares.

    Args:
        path: A record file, an eval log or a score table, which may be in memory; "-" for
            standard input.
        options: Which score to import, if the file has several.
        on_notice: Receives a line of plain text for each irregularity. Default: `warnings.warn`.

    Raises:
        InvalidRecordError: The message names the file and, where known, the line and the field.
        ConflictError: A log failed before it scored a sample, or a table has several models.
        OSError: The file cannot be read.
    """
    records = _iterate_file_records(path, options, on_notice or warnings.warn)
    # A pipe can be the output of a running evaluation.
    return ValidRecords(records, is_finite=isinstance(path, str | Path) and os.path.isfile(path))


def _iterate_file_records(
    source: str | Path | ArrowTable,
    options: ImportOptions | None,
    report_diagnostic: DiagnosticHandler,
) -> Iterator[bytes]:
    path = "<table>" if isinstance(source, ArrowTable) else source
    # The caller may submit these records to a run, or pool them with those of other files.
    options = dataclasses.replace(options or ImportOptions(), is_part_of_run=True)
    with FileSet([source], options, report_diagnostic) as file_set:
        for gap in (gaps := file_set.gaps):
            report_diagnostic(gap)
        if (
            cluster_by := file_set.get_pooling_arguments().get("cluster_by")
        ) and not options.cluster_by:
            report_diagnostic(f"{path}: the log declares clusters; pool it with {cluster_by=}")
        file_set.remove_other_metrics()
        for text in filter(None, map(format_run_options, file_set.archived_runs.configs)):
            report_diagnostic(f"{path} is the archive of a run with options; pool it with {text}")
        yield from file_set.archived_runs.mark_first_record(file_set.iterate_records())
        for gap in file_set.gaps[len(gaps) :]:
            report_diagnostic(gap)
        for text in sorted(file_set.run_options):
            report_diagnostic(f"{path} is the export of a run with options; pool it with {text}")

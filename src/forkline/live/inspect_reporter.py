"""Reports the tasks of one `inspect eval` to one run."""

import contextlib
import shlex
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from inspect_ai.log import EvalLog, EvalSample

from forkline.client import Client
from forkline.errors import ConflictError, ForbiddenError, RunExistsError, RunNotFoundError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.inspect.running_task import RunningTask
from forkline.importers.inspect.trials import get_task_id
from forkline.importers.log_records import (
    encode_absent_logs,
    encode_absent_logs_on_record,
    encode_logs,
)
from forkline.importers.model.field_sketches import FieldSketch, list_lost_tags
from forkline.importers.model.import_description import AbsentLog, build_absent_log
from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.model.run_labels import MODEL_LABEL, TEST_ID_LABEL, build_import_labels
from forkline.live.import_labels import (
    find_record_with_content_ids,
    has_declared_clusters,
    set_import_labels,
)
from forkline.live.log_downloads import download_eval_set, download_log
from forkline.live.metric_aliases import encode_metric_aliases, may_need_aliases
from forkline.live.record_sender import RecordSender
from forkline.live.report_markers import write_report_marker
from forkline.records import Record
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import NO_CLUSTERS

# Also the longest delay that an outage adds to the end of an evaluation.
REQUEST_TIMEOUT_SECONDS = 5.0


class _SentLog(NamedTuple):
    location: str
    options: ImportOptions
    only_metric: str | None  # None if the log has several
    has_alias: bool  # whether that metric is also stored as `DEFAULT_METRIC`
    field_sketches: Sequence[FieldSketch]


class InspectReporter:
    """Queues the events of Inspect AI. Only `wait_until_sent` blocks."""

    def __init__(self, urls: str, run_id: str) -> None:
        self._client = Client(urls, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
        self._run_id, self._sender = run_id, RecordSender(self._client, run_id)
        # By eval ID, of the tasks that the run accepts. Only the sender's thread uses it.
        self._tasks: dict[str, tuple[RunningTask, ImportOptions]] = {}
        # A mark needs a test that the run has. A task may plan none, and then uses another task's.
        self._unsent_marks: list[AbsentLog] = []
        self._last_log: tuple[ImportedLog, ImportOptions] | None = None
        self._imported_record: Record | None = None  # if the run identifies its tests by content
        self._sent_logs: dict[str, _SentLog] = {}  # by task ID
        self._is_unlabeled = False  # the token could not record that the run names its tests
        self._has_followed_run = False  # its labels say which test IDs it has
        self._log_locations: list[str] = []
        self._declared_clusters: set[str | None] = set()  # the `cluster_by` of each task
        self._lacks_marker = False  # neither a label nor a marker says so for some log

    def start_task(self, header: EvalLog, eval_set_directory: str | None = None) -> None:
        """Create the run unless it exists, and report the task's samples and its set's tasks."""
        self._sender.add_producer(partial(self._encode_plan, RunningTask(header)), is_required=True)
        if eval_set_directory:
            producer = partial(self._encode_eval_set, header.eval.eval_id, eval_set_directory)
            self._sender.add_producer(producer, is_required=True)
        self._sender.add_producer(self._encode_marks, is_required=True)

    def add_sample(self, eval_id: str, sample: EvalSample) -> None:
        """Report one finished epoch of a sample."""
        names = "id", "uuid", "epoch", "input", "choices", "target", "metadata", "scores", "error"
        summary = EvalSample.model_construct(**{name: getattr(sample, name) for name in names})
        self._sender.add_producer(partial(self._encode_sample, eval_id, summary))
        self._sender.add_producer(self._encode_marks, is_required=True)

    def add_log(self, eval_id: str, location: str) -> None:
        """Report the log of a task that succeeded."""
        self._add_location(location)
        self._sender.add_producer(partial(self._encode_log, eval_id, location))
        self._sender.add_producer(self._encode_marks, is_required=True)

    def fail_task(self, eval_id: str, location: str = "") -> None:
        """Make gates refuse the run, even if this process has had no test for the task's mark."""
        self._add_location(location)
        self._sender.add_producer(partial(self._encode_failure, eval_id), is_required=True)

    def wait_until_sent(self) -> bool:
        """Return whether the run has everything that was reported."""
        self._sender.add_producer(self._complete_suite)
        if not self._sender.wait_until_sent():
            # Other processes may have reported by name, although this one has not read the run.
            locations = () if self._has_followed_run else self._log_locations
            self._lacks_marker = False in [write_report_marker(x, self._run_id) for x in locations]
            return False
        # Each process reads after its logs are stored, so the last one sees those of all.
        self._sender.add_producer(self._encode_aliases)
        return self._sender.wait_until_sent()

    def describe_failure(self) -> str:
        """Return what to tell the user after `wait_until_sent` has returned False."""
        command = f"forkline runs submit {shlex.quote(self._run_id)} LOG_DIRECTORY --create"
        # The option also declares that samples of one name are one test, whatever their content.
        command += " --test-id name" if self._lacks_marker else ""
        summary = f"Forkline has not stored all scores; complete the run with `{command}`"
        # The full-screen display repeats the lines with this word when it closes.
        return "\n".join(f"WARNING: {line}" for line in (*self._sender.list_warnings(), summary))

    def _encode_plan(self, task: RunningTask) -> list[bytes]:
        options = self._prepare_run(task)
        self._declared_clusters.add(task.cluster_by)
        self._tasks[task.header.eval.eval_id] = task, options
        if self._imported_record:  # A plan has only the names of its samples.
            return encode_absent_logs_on_record(self._imported_record, [task.absent_log])
        self._unsent_marks.append(task.absent_log)
        return self._encode_provisional_log(
            task.convert_plan(options), task.select_options(options)
        )

    def _encode_eval_set(self, eval_id: str, directory: str) -> list[bytes]:
        """With a set's first task, mark the others. A retry elsewhere will find no manifest."""
        if eval_id not in self._tasks:
            return []
        try:
            entries = download_eval_set(directory)
        except Exception:  # Each file system has its own errors. The finished log reads it again.
            return []
        # A resumed set meets these marks only if its first task has started, and so keeps its ID.
        if not entries or entries[0].keys[0] not in self._tasks[eval_id][0].absent_log.keys:
            return []
        marks = [
            build_absent_log(x.task, x.keys) for x in entries[1:] if x.model == entries[0].model
        ]
        if self._imported_record:
            return encode_absent_logs_on_record(self._imported_record, marks)
        self._unsent_marks += marks
        return []

    def _encode_provisional_log(self, log: ImportedLog, options: ImportOptions) -> list[bytes]:
        if records := list(encode_logs([log], options)):
            self._last_log = log, options
        return records

    def _encode_marks(self) -> list[bytes]:
        """Return records for which gates refuse the run until it has the started tasks' logs."""
        if not (self._last_log and self._unsent_marks):
            return []
        (log, options), marks, self._unsent_marks = self._last_log, self._unsent_marks, []
        return encode_absent_logs(log, marks, options)

    def _encode_failure(self, eval_id: str) -> list[bytes]:
        if eval_id in self._tasks and self._unsent_marks and not self._last_log:
            task, options = self._tasks[eval_id]
            self._last_log = task.convert_failure(options), task.select_options(options)
        return self._encode_marks()

    def _prepare_run(self, task: RunningTask) -> ImportOptions:
        """Create or label the run, and return how its options read a log."""
        client, run_id = self._client, self._run_id
        labels = build_import_labels(task.header.eval.model, has_named_tests=True)
        try:
            run = client.get_submission_options(run_id)
        except RunNotFoundError:
            # Another process may be first. With a submit token, the task waits for one.
            with contextlib.suppress(RunExistsError, ForbiddenError):
                client.create_run(run_id, labels=labels, cluster_by=task.cluster_by)
            run = client.get_submission_options(run_id)
        if run.auto_seal:
            raise ConflictError(
                "it has auto_seal, so the nulls of a task's plan would seal it; submit the logs "
                "when the evaluation has ended"
            )
        try:
            self._follow_first_import(labels)
            self._has_followed_run = True
        except ForbiddenError:  # The token may only submit.
            self._is_unlabeled = not self._imported_record
        return ImportOptions(
            metric=run.metric,
            is_run_metric=True,
            test_id=None if self._imported_record else "name",
            is_run_test_id=not self._imported_record,
            cluster_by=None if run.cluster_by == NO_CLUSTERS else run.cluster_by,
            stratify_by=run.stratify_by,
            weight_by=run.weight_by,
            has_planned_repeats=run.has_planned_repeats,
            allow_unscored=True,
        )

    def _follow_first_import(self, labels: dict[str, str]) -> None:
        """Set `labels` on a run without an import. Otherwise take its model and its test IDs."""
        client, run_id, model = self._client, self._run_id, labels[MODEL_LABEL]
        run_labels = set_import_labels(client, run_id, labels)
        if (run_model := run_labels.get(MODEL_LABEL, model)) != model:
            raise ConflictError(
                f"it holds the model {run_model!r}, so {model!r} is not reported; give each model "
                "its own FORKLINE_RUN"
            )
        # `runs submit` of release 0.5.0 set no such label, whichever IDs it used.
        if run_labels.get(TEST_ID_LABEL) != "name" and not self._imported_record:
            self._imported_record = find_record_with_content_ids(client, run_id)
            if not self._imported_record and client.get_run(run_id).state == "open":
                client.edit_labels(run_id, {TEST_ID_LABEL: "name"})

    def _encode_sample(self, eval_id: str, sample: EvalSample) -> list[bytes]:
        if eval_id not in self._tasks:
            return []
        task, options = self._tasks[eval_id]
        # A content ID may depend on the other samples.
        if not options.test_id or (log := task.convert_sample(sample, options)) is None:
            return []
        return self._encode_provisional_log(log, task.select_options(options))

    def _add_location(self, location: str) -> None:
        if location:
            self._log_locations.append(location)
            self._sender.add_producer(partial(self._write_marker, location))

    def _write_marker(self, location: str) -> list[bytes]:
        if self._is_unlabeled:
            write_report_marker(location, self._run_id)
        return []

    def _encode_log(self, eval_id: str, location: str) -> list[bytes]:
        if eval_id not in self._tasks:
            return []
        task, options = self._tasks[eval_id]
        # As among files, a task need not have the field by which another declares its clusters.
        if (tag := options.cluster_by) and tag not in self._declared_clusters:
            with contextlib.suppress(ForbiddenError):
                if has_declared_clusters(self._client, self._run_id, tag):
                    self._declared_clusters.add(tag)
        del self._tasks[eval_id]  # only now, because this call is repeated after an outage
        options = replace(options, is_declared_cluster=tag in self._declared_clusters)
        return self._import_log(
            location, get_task_id(task.header), task.select_log_options(options)
        )

    def _import_log(
        self, location: str, task_id: str, options: ImportOptions, has_alias: bool = False
    ) -> list[bytes]:
        with (
            download_log(location, task_id) as path,
            FileSet([path], options, lambda notice: None) as files,
        ):
            [log] = files.logs
            only_metric = log.metric if len(log.offered_metrics) == 1 else None
            if has_alias:
                files.alias_metric(DEFAULT_METRIC)
            records = list(files.iterate_records())
        if records:
            self._last_log = log, options
        sent = _SentLog(location, options, only_metric, has_alias, log.field_sketches)
        self._sent_logs[task_id] = sent
        return records

    def _complete_suite(self) -> list[bytes]:
        """Queue the logs again, if together they have a tag or a metric that each alone lacks."""
        logs = list(self._sent_logs.values())
        names = list_lost_tags([sketch for log in logs for sketch in log.field_sketches])
        metrics = {log.only_metric if log.options.metric is None else None for log in logs}
        has_alias = len(metrics) > 1 and None not in metrics
        for task_id, log in self._sent_logs.items():
            lacks_tag = any(x.name in names and not x.is_tag for x in log.field_sketches)
            if lacks_tag or (has_alias and not log.has_alias):
                options = replace(log.options, tag_columns=[*log.options.tag_columns, *names])
                arguments = log.location, task_id, options, has_alias or log.has_alias
                self._sender.add_producer(partial(self._import_log, *arguments))
        return []

    def _encode_aliases(self) -> list[bytes]:
        """Return the metric `score` of all logs, if other processes have other scorers."""
        logs = self._sent_logs.values()
        has_one_metric = logs and all(x.only_metric and x.options.metric is None for x in logs)
        if not (has_one_metric and may_need_aliases(self._client, self._run_id)):
            return []
        return encode_metric_aliases(self._client, self._run_id)

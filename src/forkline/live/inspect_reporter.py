"""Reports the tasks of one `inspect eval` to one run."""

import contextlib
import dataclasses
from functools import partial

import fsspec  # type: ignore[import-untyped]  # Inspect AI writes its logs through it.
from inspect_ai.log import EvalLog, EvalSample

from forkline.client import Client
from forkline.errors import ConflictError, ForbiddenError, RunExistsError, RunNotFoundError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.inspect.running_task import RunningTask
from forkline.importers.log_records import encode_absent_logs, encode_logs
from forkline.importers.model.import_description import AbsentLog
from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.model.run_labels import MODEL_LABEL, TEST_ID_LABEL
from forkline.live.record_sender import RecordSender
from forkline.results import NO_CLUSTERS
from forkline.schema import MAX_LABEL_LENGTH

# Also the longest delay that an outage adds to the end of an evaluation.
REQUEST_TIMEOUT_SECONDS = 5.0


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

    def start_task(self, header: EvalLog) -> None:
        """Create the run unless it exists, and report which samples the task plans."""
        self._sender.add_producer(partial(self._encode_plan, RunningTask(header)), is_required=True)
        self._sender.add_producer(self._encode_marks, is_required=True)

    def add_sample(self, eval_id: str, sample: EvalSample) -> None:
        """Report one finished epoch of a sample."""
        names = "id", "epoch", "input", "choices", "target", "metadata", "scores", "error"
        summary = EvalSample.model_construct(**{name: getattr(sample, name) for name in names})
        self._sender.add_producer(partial(self._encode_sample, eval_id, summary))
        self._sender.add_producer(self._encode_marks, is_required=True)

    def add_log(self, eval_id: str, location: str) -> None:
        """Report the log of a task that succeeded."""
        self._sender.add_producer(partial(self._encode_log, eval_id, location))
        self._sender.add_producer(self._encode_marks, is_required=True)

    def wait_until_sent(self) -> bool:
        """Return whether the run has everything that was reported."""
        return self._sender.wait_until_sent()

    def _encode_plan(self, task: RunningTask) -> list[bytes]:
        options = ImportOptions(allow_unscored=True)
        with contextlib.suppress(ForbiddenError):  # The token may only submit.
            options = self._prepare_run(task)
        self._tasks[task.header.eval.eval_id] = task, options
        self._unsent_marks.append(task.absent_log)
        return self._encode_provisional_log(
            task.convert_plan(options), task.select_options(options)
        )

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

    def _prepare_run(self, task: RunningTask) -> ImportOptions:
        """Create or label the run, and return how its options read a log."""
        labels = {MODEL_LABEL: task.header.eval.model[:MAX_LABEL_LENGTH], TEST_ID_LABEL: "name"}
        try:
            run = self._client.get_run(self._run_id)
        except RunNotFoundError:
            with contextlib.suppress(RunExistsError):  # Another process was first.
                self._client.create_run(self._run_id, labels=labels, cluster_by=task.cluster_by)
            run = self._client.get_run(self._run_id)
        if run.labels.get(MODEL_LABEL) not in (None, labels[MODEL_LABEL]):
            raise ConflictError(
                f"it holds the model {run.labels[MODEL_LABEL]!r}, so {labels[MODEL_LABEL]!r} is "
                "not reported; give each model its own FORKLINE_RUN"
            )
        if run.auto_seal:
            raise ConflictError(
                "it has auto_seal, so the nulls of a task's plan would seal it; submit the logs "
                "when the evaluation has ended"
            )
        if not labels.items() <= run.labels.items() and run.state == "open":
            with contextlib.suppress(ForbiddenError):
                self._client.edit_labels(self._run_id, labels)
        return ImportOptions(
            metric=run.metric,
            is_run_metric=True,
            cluster_by=None if run.cluster_by == NO_CLUSTERS else run.cluster_by,
            stratify_by=run.stratify_by,
            weight_by=run.weight_by,
            has_planned_repeats=run.repeats == "planned",
            allow_unscored=True,
        )

    def _encode_sample(self, eval_id: str, sample: EvalSample) -> list[bytes]:
        if eval_id not in self._tasks:
            return []
        task, options = self._tasks[eval_id]
        log = task.convert_sample(sample, options)
        return self._encode_provisional_log(log, task.select_options(options)) if log else []

    def _encode_log(self, eval_id: str, location: str) -> list[bytes]:
        if eval_id not in self._tasks:
            return []
        task, options = self._tasks.pop(eval_id)
        path = fsspec.open_local(f"simplecache::{location}") if "://" in location else location
        options = dataclasses.replace(task.select_options(options), expects_later_logs=True)
        with FileSet([path], options, lambda notice: None) as files:
            records = list(files.iterate_records())
        if records:
            self._last_log = files.logs[0], options
        return records

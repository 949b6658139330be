"""The records of an Inspect AI task that has no finished log yet.

They have the worker, trials and test IDs of its log, and higher retries. So a sample's score
replaces the null of the plan, and the log replaces both.
"""

from collections import defaultdict
from dataclasses import replace

from inspect_ai.log import EvalLog, EvalSample

from forkline.importers.inspect.log_reader import convert_log, convert_plan
from forkline.importers.inspect.log_scores import find_cluster_keys, list_declared_metrics
from forkline.importers.inspect.manifests import build_manifest_keys
from forkline.importers.inspect.trials import get_start_milliseconds, get_task_id
from forkline.importers.model.identities import IdentityKind, IdentityScope
from forkline.importers.model.import_description import (
    PROVISIONAL_RETRY,
    AbsentLog,
    build_absent_log,
)
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.model.tag_selection import assign_tags
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.record_limits import MAX_RETRY


class RunningTask:
    """Converts the plan and the finished samples of the task that has the log `header`."""

    def __init__(self, header: EvalLog) -> None:
        self.header = header
        headline, reducers = header.eval.headline_metric, header.eval.config.epochs_reducer
        default = "mean" if not reducers or "mean" in reducers else reducers[0]
        self._reducer = (headline and headline.reducer) or default
        self._is_reducer_ambiguous = len(reducers or ()) > 1 and not (headline and headline.reducer)
        self._selected_score: tuple[str | None, str | None] = None, None  # scorer and key
        self._pending_epochs: dict[str, list[EvalSample]] = defaultdict(list)  # by sample ID
        self._last_sample_id: str | int = "unplanned"

    @property
    def cluster_by(self) -> str | None:
        """The metadata key by which the task's metrics cluster, if there is exactly one."""
        definitions = self.header.eval.model_dump(include={"scorers", "metrics"})
        keys = set(find_cluster_keys(definitions["metrics"] or definitions["scorers"]))
        return keys.pop() if len(keys) == 1 else None

    @property
    def absent_log(self) -> AbsentLog:
        """The mark for which gates refuse a run until it has this task's log."""
        specification = self.header.eval
        keys = build_manifest_keys(get_task_id(self.header), specification.task, {})
        return build_absent_log(specification.task, keys[:1], get_start_milliseconds(self.header))

    def select_options(self, options: ImportOptions) -> ImportOptions:
        """Return `options` with a choice wherever the task offers several scores.

        Every metric is stored, so the choice of a scorer selects no headline for the run.
        """
        scorer, key = (None, None) if options.metric else self._selected_score
        return replace(options, reducer=self._reducer, scorer=scorer, score_key=key)

    def select_log_options(self, options: ImportOptions) -> ImportOptions:
        """Return the options for the finished log. It is refused if it offers several reducers."""
        reducer = None if self._is_reducer_ambiguous else self._reducer
        options = replace(self.select_options(options), reducer=reducer)
        return replace(options, expects_later_logs=True, is_part_of_run=True)

    def convert_plan(self, options: ImportOptions) -> ImportedLog:
        """Return a null for each planned epoch.

        If the scorers declare no keys, a null of the default metric stands for all metrics.
        """
        metrics = list_declared_metrics(self.header) or [DEFAULT_METRIC]
        return _make_provisional(convert_plan(self.header, metrics, self.select_options(options)))

    def convert_failure(self, options: ImportOptions) -> ImportedLog:
        """Return the nulls of one sample that has ended, or else of a placeholder."""
        task = RunningTask(self._select_sample(self._last_sample_id))
        return task.convert_plan(options)

    def _select_sample(self, sample_id: str | int) -> EvalLog:
        """Return the header of a task that plans only `sample_id`."""
        dataset = self.header.eval.dataset.model_copy(update={"sample_ids": [sample_id]})
        specification = self.header.eval.model_copy(update={"dataset": dataset})
        return self.header.model_copy(update={"eval": specification})

    def convert_sample(self, sample: EvalSample, options: ImportOptions) -> ImportedLog | None:
        """Return the scores of `sample`, or None if it has no score or its reducer needs more."""
        if self._selected_score[0] is None and not self.header.eval.headline_metric:
            for scorer, score in list((sample.scores or {}).items())[:1]:
                keys = score.value if isinstance(score.value, dict) else ()
                self._selected_score = scorer, next(iter(keys), None)
        epochs = self._pending_epochs[name := str(sample.id)]
        epochs.append(sample)
        self._last_sample_id = sample.id
        if self._reducer != "mean" and len(epochs) < (self.header.eval.config.epochs or 1):
            return None
        epochs = sorted(self._pending_epochs.pop(name), key=lambda item: item.epoch)
        if not any(item.scores for item in epochs):
            return None
        options = self.select_options(options)
        log = self._select_sample(sample.id).model_copy(update={"samples": epochs})
        log.status = "started" if self._reducer == "mean" else "success"  # It has every epoch.
        if (imported := convert_log(log, options)).error:
            raise imported.error
        _remove_unfinished_epochs(imported)
        if options.metric == DEFAULT_METRIC:  # The finished log will store its metric as this one.
            imported.source_metrics[DEFAULT_METRIC] = imported.source_metric
        has_scores = any(imported.executions.values())
        return _make_provisional(imported) if has_scores else None


def _remove_unfinished_epochs(imported: ImportedLog) -> None:
    for test_id, executions in imported.executions.items():
        indexes = [index for index, item in enumerate(executions) if item.retry < MAX_RETRY]
        executions[:] = [
            executions[index]._replace(retry=executions[index].retry + PROVISIONAL_RETRY)
            for index in indexes
        ]
        for scores in imported.scores.values():
            if test_id in scores:
                scores[test_id] = [scores[test_id][index] for index in indexes]


def _make_provisional(imported: ImportedLog) -> ImportedLog:
    """Return the log of a task that is still running, with only the required tags.

    Only the finished log shows which other fields are tags, and which samples are missing.
    """
    assign_tags([imported])
    required_names = imported.tag_fields.required_names
    imported.tags = {name: x for name, x in imported.tags.items() if name in required_names}
    imported.omitted_tags, imported.gaps, imported.manifest_keys = (), [], []
    # These depend on the log's other samples.
    imported.origins = {}
    imported.identities.pop(IdentityScope(IdentityKind.SCORES), None)
    imported.metadata = {"model": imported.model}
    return imported

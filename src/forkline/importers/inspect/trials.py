"""The trial and retry of each sample epoch.

They depend only on the header of the log. So a record of one sample that is sent while the task
runs can have those of the finished log, and the two then count once.
"""

from datetime import datetime

from inspect_ai.log import EvalLog, EvalSample

from forkline.importers.inspect.log_settings import get_seeds
from forkline.importers.model.imported_log import Execution, hash_content, shorten_name
from forkline.records.record_limits import MAX_RETRY


def get_task_id(log: EvalLog) -> str:
    """Return the ID that `inspect eval-retry` and an eval set keep when they retry a task."""
    return log.eval.task_id or log.eval.eval_id


def get_start_milliseconds(log: EvalLog) -> int:
    """Return the retry of the log's finished samples: its creation time."""
    return max(0, round(datetime.fromisoformat(log.eval.created).timestamp() * 1000))


class LogTrials:
    """Names the trials of one log `TASK/TASK_ID/epoch=N`.

    A job that is started again gets a new task ID. If the caller names the job by `worker_id`,
    that name and the seeds replace the ID, so that the later log is a retry.
    """

    def __init__(self, log: EvalLog, worker_id: str | None) -> None:
        job = get_task_id(log)
        if worker_id is not None:
            seeds = get_seeds(log)
            job = worker_id + (f"/seeds={hash_content(seeds)[:8]}" if seeds else "")
        self.prefix, self._is_success = f"{log.eval.task}/{job}", log.status == "success"
        self._start_milliseconds = get_start_milliseconds(log)
        # After `inspect eval --no-score`, `inspect score` gives the same attempts their scores.
        samples = log.samples or ()
        self._awaits_scores = not (any(x.scores for x in samples) or all(x.error for x in samples))

    def get_epoch_execution(self, epoch: int, sample: EvalSample | None) -> Execution:
        """Return the execution of `sample`, which is None if the planned epoch is not in the log.

        A retry of the task runs the samples that an unsuccessful log did not finish. Their nulls
        get the highest retry, so that any record of the trial replaces them, as in a roster.
        """
        is_finished = sample is not None and (self._is_success or sample.error is None)
        return self._build_execution(f"epoch={epoch}", is_finished)

    def get_reduced_execution(self, reducer: str) -> Execution:
        """Return the execution of a score that stands for all epochs of a sample."""
        return self._build_execution(reducer, self._is_success)

    def _build_execution(self, name: str, is_finished: bool) -> Execution:
        retry = self._start_milliseconds if is_finished and not self._awaits_scores else MAX_RETRY
        return Execution(shorten_name(f"{self.prefix}/{name}"), retry)

"""The entry point that Inspect AI loads. It does nothing without `FORKLINE_RUN`."""

import os
import sys
from typing import TYPE_CHECKING

import anyio.to_thread
from inspect_ai.hooks import EvalSetStart, Hooks, RunEnd, SampleEnd, TaskEnd, TaskStart, hooks
from inspect_ai.log import EvalLog

if TYPE_CHECKING:
    from forkline.live.inspect_reporter import InspectReporter


@hooks(name="report", description="Reports each sample to the run FORKLINE_RUN")
class ForklineHooks(Hooks):
    """Passes the events of Inspect AI to an `InspectReporter`."""

    def __init__(self) -> None:
        self._reporters: dict[tuple[str, str], InspectReporter] = {}  # by URLs and run ID
        self._log_directories: dict[str | None, str] = {}  # by the ID of an eval set

    def enabled(self) -> bool:
        return bool(os.environ.get("FORKLINE_URL") and os.environ.get("FORKLINE_RUN"))

    def needs_full_sample(self) -> bool:
        return False

    def _get_reporter(self) -> "InspectReporter":
        from forkline.live.inspect_reporter import InspectReporter

        key = os.environ["FORKLINE_URL"], os.environ["FORKLINE_RUN"]
        if key not in self._reporters:
            self._reporters[key] = InspectReporter(*key)
        return self._reporters[key]

    async def on_eval_set_start(self, data: EvalSetStart) -> None:
        path = data.log_dir
        self._log_directories[data.eval_set_id] = path if "://" in path else os.path.abspath(path)

    async def on_task_start(self, data: TaskStart) -> None:
        header = EvalLog(eval=data.spec, plan=data.plan)
        self._get_reporter().start_task(header, self._log_directories.get(data.eval_set_id))

    async def on_sample_end(self, data: SampleEnd) -> None:
        self._get_reporter().add_sample(data.eval_id, data.sample)

    async def on_task_end(self, data: TaskEnd) -> None:
        # The log of a failed task would mark the run as partial, even after a retry succeeds.
        if data.log.status == "success":
            self._get_reporter().add_log(data.eval_id, data.log.location)
        else:
            self._get_reporter().fail_task(data.eval_id, data.log.location)

    async def on_run_end(self, data: RunEnd) -> None:
        # Inspect AI only logs a hook's errors, and discards log messages under `--display none`.
        try:
            reporter = self._get_reporter()
        except Exception as error:  # an invalid URL, token, cluster ID or CA file
            print(f"WARNING: Forkline has stored no scores: {error}", file=sys.stderr, flush=True)
            return
        if not await anyio.to_thread.run_sync(reporter.wait_until_sent):
            print(reporter.describe_failure(), file=sys.stderr, flush=True)

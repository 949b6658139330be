"""Starts the sandbox processes of a simulation and collects their acknowledgements."""

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from forkline.errors import ForklineError, build_error
from forkline.synthetic.sandbox import SandboxJob, SandboxReport
from forkline.utils.concurrency import run_concurrently

MAX_REPORT_BYTES = 2**24


@dataclass
class Acknowledgements:
    """What the sandboxes have been told so far."""

    record_ids: set[str] = field(default_factory=set)
    count: int = 0  # copies included
    latencies_seconds: list[float] = field(default_factory=list)
    first_sent_at: float = float("inf")
    last_received_at: float = 0.0

    def add(self, report: SandboxReport) -> None:
        """Count the acknowledgements of `report`."""
        self.record_ids.update(report.record_ids)
        self.count += len(report.record_ids)
        self.latencies_seconds += report.latencies_seconds
        self.first_sent_at = min(self.first_sent_at, report.started_at)
        self.last_received_at = time.time()


async def run_fleet(job: SandboxJob, on_report: Callable[[SandboxReport], None]) -> None:
    """Run `job` in `job.traffic.process_count` processes. None outlives this call."""
    await run_concurrently(
        _run_process(msgspec.structs.replace(job, process_index=index), on_report)
        for index in range(job.traffic.process_count)
    )


async def _run_process(job: SandboxJob, on_report: Callable[[SandboxReport], None]) -> None:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", "forkline.synthetic.sandbox"),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=MAX_REPORT_BYTES,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        # Ctrl-C then reaches only this process, which ends the others without their tracebacks.
        start_new_session=True,
    )
    assert process.stdin is not None
    assert process.stdout is not None
    try:
        process.stdin.write(msgspec.json.encode(job))
        process.stdin.close()
        async for line in process.stdout:
            report = msgspec.json.decode(line, type=SandboxReport)
            if report.error_code:
                raise build_error(report.error_code, report.error_message, {})
            on_report(report)
        if status := await process.wait():
            raise ForklineError(f"sandbox process {job.process_index} exited with status {status}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()

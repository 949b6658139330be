"""A process that stands in for many sandboxes.

It reads a `SandboxJob` from standard input and writes one `SandboxReport` a line.
"""

import asyncio
import itertools
import sys
import time
from collections.abc import Iterator

import msgspec

from forkline.client import AsyncClient
from forkline.client.batches import RequestBatch
from forkline.client.client_options import ClientOptions
from forkline.errors import ForklineError
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Traffic, Workload
from forkline.utils.concurrency import run_concurrently

RECORDS_PER_REPORT = 100


class SandboxJob(msgspec.Struct, frozen=True, kw_only=True):
    """The share of a simulation that process `process_index` sends."""

    urls: list[str]
    token: str | None = None
    ca_file: str | None = None
    timeout_seconds: float = ClientOptions.timeout_seconds
    run_id: str
    workload: Workload
    traffic: Traffic
    process_index: int = 0


class SandboxReport(msgspec.Struct, kw_only=True):
    """Acknowledgements since the previous report, or the error that ended the process."""

    started_at: float = msgspec.field(default_factory=time.time)
    record_ids: list[str] = []
    latencies_seconds: list[float] = []
    error_code: str | None = None
    error_message: str = ""


class _Sender:
    def __init__(self, job: SandboxJob, client: AsyncClient) -> None:
        self._job = job
        self._client = client
        self._report = SandboxReport()

    async def send_all(self, lines: Iterator[bytes]) -> None:
        concurrency = self._job.traffic.concurrency
        await run_concurrently(self._send_until_exhausted(lines) for _ in range(concurrency))
        self._flush_report()

    async def _send_until_exhausted(self, lines: Iterator[bytes]) -> None:
        while batch_lines := list(itertools.islice(lines, self._job.traffic.batch_size)):
            batch = RequestBatch(b"\n".join(batch_lines), len(batch_lines))
            started_at = time.perf_counter()
            record_ids = await self._client.submit_batch(self._job.run_id, batch)
            self._report.latencies_seconds.append(time.perf_counter() - started_at)
            self._report.record_ids += record_ids
            if len(self._report.record_ids) >= RECORDS_PER_REPORT:
                self._flush_report()

    def _flush_report(self) -> None:
        _write_report(self._report)
        self._report = SandboxReport()


def _write_report(report: SandboxReport) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(report) + b"\n")
    sys.stdout.buffer.flush()


async def run_job(job: SandboxJob) -> None:
    """Send this process's records: the prompt ones, then the stragglers after their delay."""
    generator = RecordGenerator(job.workload)
    executions = generator.plan_executions()[job.process_index :: job.traffic.process_count]
    straggler_count = round(len(executions) * job.traffic.straggler_fraction)
    async with AsyncClient(
        job.urls, token=job.token, ca_file=job.ca_file, timeout_seconds=job.timeout_seconds
    ) as client:
        await client.get_run(job.run_id)  # Tells the client which nodes store the run.
        sender = _Sender(job, client)
        await sender.send_all(generator.generate_lines(executions[straggler_count:]))
        if straggler_count:
            await asyncio.sleep(job.traffic.straggler_delay_seconds)
            await sender.send_all(generator.generate_lines(executions[:straggler_count]))


def main() -> None:
    """Run the job on standard input."""
    try:
        # Not uvloop, which prints a traceback when a failover cancels a TLS handshake.
        asyncio.run(run_job(msgspec.json.decode(sys.stdin.buffer.read(), type=SandboxJob)))
    except ForklineError as error:
        _write_report(SandboxReport(error_code=error.code, error_message=str(error)))


if __name__ == "__main__":
    main()

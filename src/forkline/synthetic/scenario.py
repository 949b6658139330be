"""One simulated run from creation to late records, with checks of what the cluster promised."""

import time
from collections.abc import Callable, Coroutine
from statistics import NormalDist
from typing import Any

import msgspec
import numpy as np

from forkline.client import AsyncClient
from forkline.client.batches import MAX_BATCH_BYTES, group_by_size, join_lines
from forkline.errors import RunExistsError, RunSealedError
from forkline.records.set_digest import compute_record_set_digest
from forkline.results import Result
from forkline.schema import DEFAULT_CONFIDENCE, PoolingOptions
from forkline.synthetic.fleet import Acknowledgements, run_fleet
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.sandbox import SandboxJob, SandboxReport
from forkline.synthetic.workload import Workload
from forkline.utils.concurrency import run_concurrently


class Check(msgspec.Struct, frozen=True):
    """A deterministic promise. Coverage of the true value is a matter of chance, so it is none."""

    description: str
    is_passed: bool


class SimulationReport(msgspec.Struct, frozen=True, kw_only=True):
    """The outcome of a simulation. Latencies are of closed-loop requests, retries included."""

    workload: Workload
    result: Result
    means_result: Result | None  # had the workers of a scored workload reported only means
    acknowledged_count: int
    submission_seconds: float
    latency_p50_seconds: float
    latency_p99_seconds: float
    seal_seconds: float
    checks: list[Check]


class Scenario:
    """A simulation, the acknowledgements that its sandboxes receive, and its checks."""

    def __init__(
        self, client: AsyncClient, job: SandboxJob, on_progress: Callable[[int], object]
    ) -> None:
        self.client = client
        self.job = job
        self.acknowledgements = Acknowledgements()
        self.checks: list[Check] = []
        self._on_progress = on_progress
        self._seal_seconds = 0.0
        self._means_result: Result | None = None

    async def run(
        self, confidence: float, on_start: Callable[[], Coroutine[Any, Any, None]] | None = None
    ) -> Result:
        """Create the run, submit while `on_start` runs, seal, and send the late records."""
        async with self.client:
            await self._create_run(confidence)
            await run_concurrently([self._submit_records(), *([on_start()] if on_start else [])])
            sealed = await self._seal_run()
            await self._submit_late_records(sealed)
        return sealed

    async def _create_run(self, confidence: float) -> None:
        """Create the run. Synthetic records must never join a run that already has records."""
        run = await self.client.create_run(
            self.job.run_id,
            confidence=confidence,
            expected_workers=self.job.workload.worker_count,
            labels={"source": "simulation"},
        )
        if run.state != "open" or run.received_count:
            raise RunExistsError(f"run {run.run_id!r} already has records; choose another run ID")

    async def _submit_records(self) -> None:
        """Run the sandbox processes until every record that is on time is acknowledged."""

        def add_report(report: SandboxReport) -> None:
            self.acknowledgements.add(report)
            self._on_progress(self.acknowledgements.count)

        await run_fleet(self.job, add_report)

    async def _seal_run(self) -> Result:
        """Seal the run, and check its record set and the floor of its interval."""
        started_at = time.perf_counter()
        result = await self.client.seal(self.job.run_id)
        self._seal_seconds = time.perf_counter() - started_at
        self.add_check(
            "the sealed result holds exactly the acknowledged records, each once",
            result.record_set_digest == compute_record_set_digest(self.acknowledgements.record_ids),
        )
        self.add_check(
            "the interval is no narrower than the distinct evidence allows",
            _respects_floor(result),
        )
        return result

    async def _submit_late_records(self, sealed: Result) -> None:
        """Send the late workers' records, and check that they are kept outside the result."""
        generator = RecordGenerator(self.job.workload)
        if not len(executions := generator.plan_late_executions()):
            return
        run_id, reported_ids = self.job.run_id, []
        try:
            await self.client.submit_batches(
                run_id, join_lines(generator.generate_lines(executions))
            )
        except RunSealedError as error:
            reported_ids = error.late_record_ids
        stored_ids = {
            record.record_id async for record in self.client.export_records(run_id, late=True)
        }
        self.add_check(
            f"{len(executions):,} late records are stored and leave the sealed result unchanged",
            len(reported_ids) == len(executions)
            and stored_ids == set(reported_ids)
            and await self.client.get_result(run_id) == sealed,
        )

    def compare_offline(self, sealed: Result) -> None:
        """Regenerate the records, pool them in this process, and check for identical bits."""
        assert sealed.interval is not None
        offline = pool_workload(self.job.workload, sealed.interval.confidence)
        expected = msgspec.structs.replace(
            offline, run_id=sealed.run_id, state="sealed", expected_workers=sealed.expected_workers
        )
        self.add_check("the sealed result equals offline pooling, bit for bit", sealed == expected)

    def pool_means(self, confidence: float) -> None:
        """Add to the report what the same workers would get without their per-test scores."""
        if self.job.workload.score_type != "none":
            self._means_result = pool_workload(self.job.workload, confidence, reports_means=True)

    def add_check(self, description: str, is_passed: bool) -> None:
        """Add a check to the report."""
        self.checks.append(Check(description, is_passed))

    def build_report(self, sealed: Result) -> SimulationReport:
        """Return the figures and the checks so far."""
        acknowledgements = self.acknowledgements
        p50, p99 = np.quantile(acknowledgements.latencies_seconds, [0.5, 0.99]).tolist()
        return SimulationReport(
            workload=self.job.workload,
            result=sealed,
            means_result=self._means_result,
            acknowledged_count=acknowledgements.count,
            submission_seconds=acknowledgements.last_received_at - acknowledgements.first_sent_at,
            latency_p50_seconds=p50,
            latency_p99_seconds=p99,
            seal_seconds=self._seal_seconds,
            checks=self.checks,
        )


def pool_workload(
    workload: Workload, confidence: float = DEFAULT_CONFIDENCE, *, reports_means: bool = False
) -> Result:
    """Pool the records of `workload` that are on time, without a cluster."""
    # Imported here so that a simulation without the offline check never loads Numba.
    from forkline.pooling.pool import pool_stored
    from forkline.records.ingest import parse_body

    generator = RecordGenerator(workload, reports_means=reports_means)
    groups = group_by_size(generator.generate_lines(generator.plan_executions()), MAX_BATCH_BYTES)
    buffers = (b"".join(parse_body(b"\n".join(lines))) for lines in groups)
    return pool_stored(buffers, PoolingOptions(confidence=confidence))


def _respects_floor(result: Result) -> bool:
    if result.interval is None or result.distinct_evidence is None:
        return False
    lower, upper, confidence = msgspec.structs.astuple(result.interval)
    floor = 2 * NormalDist().inv_cdf(0.5 + confidence / 2) * result.distinct_evidence.standard_error
    # With distinct evidence the two are equal, up to the rounding of the bounds.
    return bool(upper - lower >= floor * (1 - 1e-9) - 2 * np.spacing(max(abs(lower), abs(upper))))

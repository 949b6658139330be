"""An open-loop load through the Python client with its default options."""

import asyncio
import contextlib
import functools
import hashlib
import itertools
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from benchmarks.system import System
from forkline import AsyncClient
from forkline.client.batches import RequestBatch
from forkline.errors import RunDeletedError

T = TypeVar("T")

OPEN_RUN_COUNT = 4
WORKER_COUNT = 500
READS_PER_SECOND = 10
LARGE_READS_PER_SECOND = 2
NEW_CLIENTS_PER_SECOND = 20
SHARED_IDS = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(190)]
_SHARED_JSON = msgspec.Raw(msgspec.json.encode(SHARED_IDS))


class LatencySample(msgspec.Struct, array_like=True, gc=False):
    """Not tracked by the garbage collector, whose pauses would grow with the samples."""

    metric: str
    scheduled_seconds: float  # since the start of the load
    latency_seconds: float


def generate_batch(rng: random.Random) -> RequestBatch:
    """Return one record of a new worker, with 200 IDs."""
    evidence = {"test_case": _SHARED_JSON, "observation": rng.randbytes(320).hex(" ", 32).split()}
    record = {
        "worker_id": rng.randbytes(8).hex(),
        "estimate": rng.gauss(0.7, 0.03),
        "precision": 1000.0,
        "sample_count": 200,
        "evidence": evidence,
    }
    return RequestBatch(msgspec.json.encode(record), 1)


class ClientLoad:
    """Creates, fills, reads and seals small runs, and reads the large runs of another load.

    A failed call, a read that lacks an acknowledged record, or a sealed set that differs from the
    acknowledged one ends the load with an error.
    """

    def __init__(self, system: System, start_at: float, duration_seconds: float) -> None:
        self.samples: list[LatencySample] = []
        self._create_client = functools.partial(
            AsyncClient, system.urls, token=system.token, ca_file=system.ca_file
        )
        self._client = self._create_client()
        self._started_at = time.monotonic() + start_at - time.time()
        self._duration_seconds = duration_seconds
        self._rng = random.Random()
        self._acknowledged_ids: dict[str, list[str]] = {}  # of the open runs
        self._large_run_ids: list[str] = []
        self._tasks = asyncio.TaskGroup()

    async def run(self, records_per_second: float, large_run_prefix: str) -> None:
        async with self._client, self._tasks:
            run_id = await self._create_run()
            submit_alone = functools.partial(self._submit_from_new_client, run_id)
            list_large_runs = functools.partial(self._list_large_runs, large_run_prefix)
            for rate, operation in (
                (READS_PER_SECOND, self._read_small_run),
                (LARGE_READS_PER_SECOND, self._read_large_run),
                (NEW_CLIENTS_PER_SECOND, submit_alone),
                (1, list_large_runs),
            ):
                self._tasks.create_task(self._repeat_operation(rate, operation))
            for _ in range(OPEN_RUN_COUNT):
                self._tasks.create_task(self._fill_runs(records_per_second / OPEN_RUN_COUNT))

    def _get_seconds(self) -> float:
        return time.monotonic() - self._started_at

    async def _wait_for_arrival(self, previous_seconds: float, rate: float) -> float:
        scheduled_seconds = previous_seconds + self._rng.expovariate(rate)
        await asyncio.sleep(scheduled_seconds - self._get_seconds())
        return scheduled_seconds

    async def _repeat_operation(
        self, rate: float, operation: Callable[[float], Awaitable[None]]
    ) -> None:
        async def run_operation(scheduled_seconds: float) -> None:
            await operation(scheduled_seconds)

        seconds = 0.0
        while (seconds := await self._wait_for_arrival(seconds, rate)) < self._duration_seconds:
            self._tasks.create_task(run_operation(seconds))

    async def _time_call(self, metric: str, scheduled_seconds: float, call: Awaitable[T]) -> T:
        value = await call
        latency_seconds = self._get_seconds() - scheduled_seconds
        self.samples.append(LatencySample(metric, scheduled_seconds, latency_seconds))
        return value

    async def _create_run(self) -> str:
        run_id = f"client-{secrets.token_hex(6)}"
        await self._time_call("create", self._get_seconds(), self._client.create_run(run_id))
        return run_id

    async def _fill_runs(self, rate: float) -> None:
        """A run takes further records until its successor exists, so the load never pauses."""
        seconds, run_id = 0.0, await self._create_run()
        while seconds < self._duration_seconds:
            self._acknowledged_ids[run_id] = []
            submissions, successor = [], None
            for count in itertools.count(1):
                seconds = await self._wait_for_arrival(seconds, rate)
                submissions.append(self._tasks.create_task(self._submit_record(run_id, seconds)))
                if count == WORKER_COUNT:
                    successor = self._tasks.create_task(self._create_run())
                if successor and successor.done():
                    break
            self._tasks.create_task(self._seal_run(run_id, submissions))
            assert successor is not None
            run_id = successor.result()
        await self._client.delete_run(run_id)

    async def _submit_record(self, run_id: str, scheduled_seconds: float) -> None:
        call = self._client.submit_batch(run_id, generate_batch(self._rng))
        record_ids = await self._time_call("ack", scheduled_seconds, call)
        self._acknowledged_ids[run_id] += record_ids

    async def _submit_from_new_client(self, run_id: str, scheduled_seconds: float) -> None:
        """Like a sandbox, which knows nothing about the nodes."""
        async with self._create_client() as client:
            call = client.submit_batch(run_id, generate_batch(self._rng))
            await self._time_call("first_ack", scheduled_seconds, call)

    async def _seal_run(self, run_id: str, submissions: list[asyncio.Task[None]]) -> None:
        await asyncio.gather(*submissions)
        result = await self._time_call("seal", self._get_seconds(), self._client.seal(run_id))
        record_ids = sorted(self._acknowledged_ids.pop(run_id))
        digest = hashlib.sha256(bytes.fromhex("".join(record_ids))).hexdigest()
        if result.record_set_digest != digest:
            raise AssertionError(f"the sealed set of {run_id} is not the acknowledged one")

    async def _read_small_run(self, scheduled_seconds: float) -> None:
        if runs := list(self._acknowledged_ids.items()):
            run_id, record_ids = self._rng.choice(runs)
            min_count = len(record_ids)
            call = self._client.get_result(run_id)
            count = (await self._time_call("read", scheduled_seconds, call)).record_count
            if count < min_count:
                raise AssertionError(f"{run_id} has record_count {count}, expected {min_count}")

    async def _list_large_runs(self, prefix: str, _: float) -> None:
        runs = self._client.list_runs("open", prefix=prefix)
        self._large_run_ids = [run.run_id async for run in runs]

    async def _read_large_run(self, scheduled_seconds: float) -> None:
        if self._large_run_ids:
            call = self._client.get_result(self._rng.choice(self._large_run_ids))
            with contextlib.suppress(RunDeletedError):
                await self._time_call("large_read", scheduled_seconds, call)

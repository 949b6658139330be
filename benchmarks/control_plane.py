"""Shared by the scenarios about many runs or nodes: a cluster on etcd, its callers and CPU time."""

import argparse
import asyncio
import contextlib
import os
import random
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path

import aiohttp
import psutil

from benchmarks.report import Figures
from forkline.node.local_cluster import LocalCluster

REQUEST_TIMEOUT_SECONDS = 60
MAX_OPEN_RUNS = 100_000  # the default would refuse the first creation after 10,000
ETCD_QUOTA_BYTES = 8 * 2**30  # as in docs/deployment.md


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=3, help="started on this machine")
    parser.add_argument("--processes", type=int, default=4, help="cores that a node is sized for")
    parser.add_argument("--etcd-members", type=int, choices=(1, 3), default=3, help=" ")
    parser.add_argument("--seconds", type=float, default=10, help="length of the timed part")
    parser.add_argument("--scratch-directory", type=Path, default=tempfile.gettempdir(), help=" ")
    return parser


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, *node_arguments: str) -> Iterator[LocalCluster]:
    """Yield a cluster at replication factor 3. Its data is deleted at exit."""
    with (
        tempfile.TemporaryDirectory(prefix="forkline-", dir=options.scratch_directory) as directory,
        LocalCluster(
            directory,
            options.nodes,
            metadata="etcd",
            etcd_member_count=options.etcd_members,
            processes=options.processes,
            node_arguments=[
                "--replication-factor=3",
                f"--max-open-runs={MAX_OPEN_RUNS}",
                *node_arguments,
            ],
            etcd_arguments=[f"--quota-backend-bytes={ETCD_QUOTA_BYTES}"],
        ) as cluster,
    ):
        yield cluster


class CpuMeter:
    """Measures the cores that the nodes and etcd use, from construction until `summarize`."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._node_count = len(cluster.nodes)
        self._labels = {
            psutil.Process(pid): (index, role.partition("-")[0])
            for index in range(self._node_count)
            for role, pid in cluster.read_role_pids(index).items()
            if pid
        }
        for index, member in enumerate(cluster.metadata.etcd_members):
            self._labels[psutil.Process(member.pid)] = (index, "etcd")
        self._started_at, self._start_seconds = time.monotonic(), self._read_seconds()

    def summarize(self) -> Figures:
        elapsed_seconds = time.monotonic() - self._started_at
        by_role: dict[str, float] = defaultdict(float)
        by_node: dict[int, float] = defaultdict(float)
        by_member: dict[int, float] = defaultdict(float)
        for (index, role), seconds in self._read_seconds().items():
            cores = (seconds - self._start_seconds[index, role]) / elapsed_seconds
            by_role[role] += cores
            (by_member if role == "etcd" else by_node)[index] += cores
        return {
            "etcd_cores": round(by_role.pop("etcd", 0), 3),
            "busiest_etcd_member_cores": round(max(by_member.values(), default=0), 3),
            "busiest_node_cores": round(max(by_node.values(), default=0), 3),
            "node_cores_by_role": {
                role: round(cores / self._node_count, 3) for role, cores in sorted(by_role.items())
            },
        }

    def _read_seconds(self) -> dict[tuple[int, str], float]:
        seconds: dict[tuple[int, str], float] = defaultdict(float)
        for process, label in self._labels.items():
            seconds[label] += sum(process.cpu_times()[:2])
        return seconds


class Caller:
    """Sends each request to a random node, once. A reply with another status counts as an error."""

    def __init__(self, urls: Sequence[str]) -> None:
        self.errors: Counter[str] = Counter()
        self._urls = urls
        self._rng = random.Random(0)
        token = os.environ.get("FORKLINE_TOKEN")
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {token}"} if token else None,
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def send(self, method: str, path: str, status: int, document: object = None) -> bytes:
        url = self._rng.choice(self._urls) + path
        try:
            async with self._session.request(method, url, json=document) as reply:
                body = await reply.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            self.errors[f"{method} {type(error).__name__}"] += 1
            return b""
        if reply.status != status:
            self.errors[f"{method} {reply.status}"] += 1
        return body

    async def create_run(self, run_id: str) -> None:
        await self.send("PUT", f"/v1/runs/{run_id}", 201, {"labels": {"suite": "benchmark"}})


def build_records(run_id: str, count: int) -> list[dict[str, object]]:
    rng = random.Random(run_id)
    return [
        {
            "worker_id": f"worker-{index}",
            "estimate": rng.gauss(0.7, 0.03),
            "precision": 1000.0,
            "sample_count": 5,
            "evidence": {"test_case": [f"test-{rng.randrange(10**6)}" for _ in range(5)]},
        }
        for index in range(count)
    ]


async def run_concurrently(
    operation: Callable[[int], Awaitable[object]], indexes: Iterable[int], caller_count: int
) -> list[float]:
    """Call `operation` for each index, `caller_count` at a time. Return each call's seconds."""
    remaining, latencies = iter(indexes), []

    async def call_repeatedly() -> None:
        for index in remaining:
            started_at = time.monotonic()
            await operation(index)
            latencies.append(time.monotonic() - started_at)

    await asyncio.gather(*(call_repeatedly() for _ in range(caller_count)))
    return latencies


def count_for(duration_seconds: float) -> Iterator[int]:
    """Yield 0, 1, ... until the time has passed."""
    deadline, index = time.monotonic() + duration_seconds, 0
    while time.monotonic() < deadline:
        yield index
        index += 1


async def open_runs(caller: Caller, run_count: int, prefix: str = "open") -> None:
    """Create runs that each hold one record."""

    async def open_run(index: int) -> None:
        await caller.create_run(run_id := f"{prefix}-{index}")
        await caller.send("POST", f"/v1/runs/{run_id}/records", 200, build_records(run_id, 1))

    await run_concurrently(open_run, range(run_count), 50)


def summarize_latencies(name: str, latencies: list[float]) -> Figures:
    ordered = sorted(latencies)
    return {
        f"{name}_p50_ms": round(1000 * statistics.median(ordered), 1),
        f"{name}_p99_ms": round(1000 * ordered[len(ordered) * 99 // 100], 1),
    }

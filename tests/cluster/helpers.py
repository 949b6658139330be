"""Records, raw HTTP requests and polling for the end-to-end tests."""

import asyncio
import hashlib
import json
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import httpx
import msgspec

import forkline
from forkline.metadata import open_store
from forkline.metadata.model import Run
from forkline.metadata.registry import Registry
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_process import LocalProcess
from forkline.results import Result

T = TypeVar("T")

TIMEOUT_SECONDS = 120.0
RUN_FIELDS = (
    "run_id",
    "state",
    "expected_workers",
    "is_incomplete",
    "sequential_interval",
    "max_sample_ratio",
    "worker_layout",
    "missing_worker_count",
    "record_ids",
)


def generate_records(count: int, seed: int = 0, id_count: int = 20) -> list[dict[str, Any]]:
    """Return records in four branches, whose test cases overlap and whose observations do not."""
    rng = random.Random(seed)
    test_cases = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(2 * id_count)]
    return [
        {
            "worker_id": f"worker-{seed}-{index}",
            "estimate": rng.gauss(0.7, 0.03),
            "precision": rng.uniform(500, 1500),
            "sample_count": id_count,
            "evidence": {
                "test_case": rng.sample(test_cases, id_count - 2),
                "observation": [rng.randbytes(32).hex() for _ in range(2)],
            },
            "lineage": ["snapshot", f"fork-{index % 4}", f"fork-{index % 7}"],
        }
        for index in range(count)
    ]


def encode_ndjson(records: list[dict[str, Any]]) -> bytes:
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def export_raw(client: forkline.Client, run_id: str, late: bool = False) -> list[forkline.Record]:
    """Return the records as stored, without the marks of an open or incomplete run."""
    return list(client.export_records(run_id, late=late, raw=True))


def decode_ndjson(body: bytes) -> list[dict[str, Any]]:
    return [json.loads(line) for line in body.splitlines()]


def send_request(node: LocalProcess, method: str, path: str, **options: Any) -> httpx.Response:
    """Send one request on a new connection, without a retry."""
    verify = node.ssl_context or False  # False skips loading the system's CAs for plain HTTP
    options.setdefault("timeout", TIMEOUT_SECONDS)
    return httpx.request(method, node.url + path, verify=verify, trust_env=False, **options)


def get_statistics(result: Result | dict[str, Any]) -> dict[str, Any]:
    """Return the fields that depend on the record set alone. JSON preserves every bit."""
    document = json.loads(msgspec.json.encode(result))
    return {name: value for name, value in document.items() if name not in RUN_FIELDS}


def assert_pools(result: Result | dict[str, Any], records: list[Any], **options: Any) -> None:
    """Assert that `result` is exactly the offline result of `records`."""
    assert get_statistics(result) == get_statistics(forkline.pool(records, **options))


def create_sealed_run(client: forkline.Client, run_id: str, records: list[Any]) -> None:
    client.create_run(run_id)
    client.submit_many(run_id, records)
    assert_pools(client.seal(run_id), records)


def list_archives(node: LocalProcess) -> list[Path]:
    """Return the node's installed archive files."""
    paths = (node.data_directory / "archives").rglob("*")
    return sorted(path for path in paths if path.is_file() and ".partial-" not in path.name)


def count_archives(cluster: LocalCluster) -> list[int]:
    return [len(list_archives(node)) for node in cluster.nodes]


def wait_until(condition: Callable[[], T], description: str = "the condition holds") -> T:
    """Poll `condition` until it returns a true value, and return that value."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    delay_seconds = 0.002
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(delay_seconds)
        delay_seconds = min(1.5 * delay_seconds, 0.05)
    return value


def are_results_abridged(cluster: LocalCluster, run_ids: list[str]) -> bool:
    async def read_runs() -> list[Run]:
        metadata = cluster.metadata
        store = open_store(metadata.urls, login=metadata.login)
        runs = await Registry(store).find_runs(run_ids)
        await store.close()
        return runs

    return all(run.result_digest for run in asyncio.run(read_runs()))

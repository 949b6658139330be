"""Measurements behind journal/client-transport.md, on a temporary local cluster.

Usage: python -m experiments.client_transport.compare libraries|uplink|batches

libraries: CPU time of a process that sends one record, and of each further request.
uplink: submit_many through a rate-limited uplink, with and without the adaptive window.
batches: the rate and the client's CPU time of submit_many, for each form of a record.
"""

import asyncio
import contextlib
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import uuid

from forkline import AsyncClient, Client, ForklineError, Record
from forkline.client import batches
from forkline.node.local_cluster import LocalCluster
from forkline.simulation.generator import RecordGenerator
from forkline.simulation.workload import Workload

SANDBOX_SCRIPT = """
import json, sys
from forkline import Client
if sys.argv[1] != "httptools":
    from experiments.client_transport.library_pools import install_pool
    install_pool(sys.argv[1])
record = json.load(sys.stdin)
with Client(sys.argv[2]) as client:
    for _ in range(int(sys.argv[3])):
        client.submit("run", record)
"""
LIBRARIES = ("httptools", "aiohttp", "httpx")


def generate_records(count, **options):
    generator = RecordGenerator(Workload(worker_count=count, reexecution_fraction=0, **options))
    return [json.loads(line) for line in generator.generate_lines(generator.plan_executions())]


def measure_sandbox_cpu(library, url, request_count):
    command = [sys.executable, "-c", SANDBOX_SCRIPT, library, url, str(request_count)]
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(command, input=json.dumps(generate_records(1)[0]), text=True, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def compare_libraries(cluster):
    samples = {(library, count): [] for library in LIBRARIES for count in (1, 1001)}
    for _ in range(5):
        for (library, count), seconds in samples.items():
            seconds.append(measure_sandbox_cpu(library, cluster.urls[0], count))
    for library in LIBRARIES:
        one, many = (statistics.median(samples[library, count]) for count in (1, 1001))
        print(f"{library}: process {one * 1e3:.0f} ms, request {(many - one) * 1e3:.0f} us")


class Uplink:
    """Proxies whose uploads share one first-in, first-out link."""

    def __init__(self, bytes_per_second):
        self.sent_bytes = 0
        self._bytes_per_second = bytes_per_second
        self._free_at = 0.0

    async def start_proxy(self, url):
        async def forward(reader, writer):
            peer = await asyncio.open_connection("127.0.0.1", int(url.rpartition(":")[2]))
            uploads, downloads = self._copy(reader, peer[1], True), self._copy(peer[0], writer)
            with contextlib.suppress(asyncio.CancelledError):  # at the end of the measurement
                await asyncio.gather(uploads, downloads, return_exceptions=True)

        server = await asyncio.start_server(forward, "127.0.0.1", 0)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _copy(self, reader, writer, is_limited=False):
        while data := await reader.read(2**14):
            if is_limited:
                self.sent_bytes += len(data)
                start = max(self._free_at, time.monotonic())
                self._free_at = start + len(data) / self._bytes_per_second
                await asyncio.sleep(self._free_at - time.monotonic())
            writer.write(data)
        writer.close()


async def measure_uplink(cluster, bytes_per_second, record_count):
    uplink, records = Uplink(bytes_per_second), generate_records(record_count)
    urls = [await uplink.start_proxy(url) for url in cluster.urls]
    size = sum(len(json.dumps(record, separators=(",", ":"))) for record in records)
    async with AsyncClient(urls, use_run_nodes=False) as client:
        await client.create_run(run_id := uuid.uuid4().hex)
        started_at, outcome = time.monotonic(), "acknowledged"
        try:
            await client.submit_many(run_id, records)
        except ForklineError as error:
            outcome = error.code
    print(
        f"{bytes_per_second / 1e6} MB/s: {outcome} after {time.monotonic() - started_at:.1f} s, "
        f"ideal {size / bytes_per_second:.1f} s, sent {uplink.sent_bytes / size:.2f}x"
    )


def compare_windows(cluster):
    async def measure_all():
        links = [(2e6, 2200), (5e5, 700), (1e5, 200)]
        await asyncio.gather(*(measure_uplink(cluster, *link) for link in links))

    print("adaptive window")
    asyncio.run(measure_all())
    print("fixed window")
    fixed_limit = property(lambda self: self._concurrency, lambda self, limit: None)
    batches.BatchWindow._window_limit = fixed_limit
    asyncio.run(measure_all())


def measure_batches(cluster):
    means, scored = generate_records(20_000), generate_records(20_000, score_type="pass-fail")
    forms = {"dict": means, "scored dict": scored}
    forms["Record"], forms["scored Record"] = ([*map(Record.from_dict, v)] for v in forms.values())
    with Client(cluster.urls) as client:
        for name, records in [*forms.items()] * 2:
            client.create_run(run_id := uuid.uuid4().hex)
            started_at, cpu_started_at = time.monotonic(), time.process_time()
            client.submit_many(run_id, records)
            rate = len(records) / (time.monotonic() - started_at)
            cpu_seconds = (time.process_time() - cpu_started_at) / len(records)
            print(f"{name}: {rate:,.0f} records/s, {cpu_seconds * 1e6:.0f} us of CPU", flush=True)
            client.delete_run(run_id)


def main():
    measurements = {
        "libraries": compare_libraries,
        "uplink": compare_windows,
        "batches": measure_batches,
    }
    with tempfile.TemporaryDirectory() as directory, LocalCluster(directory) as cluster:
        with Client(cluster.urls) as client:
            client.create_run("run")
        measurements[sys.argv[1]](cluster)


if __name__ == "__main__":
    main()

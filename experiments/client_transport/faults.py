"""Measurements behind journal/client-flow-control.md: a default AsyncClient at a fixed rate.

Usage: python -m experiments.client_transport.faults gray|overload|outage [ABLATION]

gray: latency while one of three nodes is paused, unreachable, slow, or answers only probes.
overload: goodput and requests on the wire when stub nodes refuse two thirds of the offered load.
outage: connections, and the time to catch up, after all nodes were killed.
ABLATION: no-hedge-budget hedges only by probes and after 1 s; fixed-window ignores failures.
"""

import asyncio
import json
import multiprocessing
import os
import signal
import socket
import sys
import tempfile
import time

import numpy as np

from forkline import AsyncClient, ForklineError
from forkline.client import flow_control
from forkline.node.local_cluster import LocalCluster

RECORD = {
    "estimate": 0.5,
    "precision": 800.0,
    "sample_count": 200,
    "evidence": [f"{index:064x}" for index in range(200)],
}
FAULT_TIME = 2.0
STUB_CAPACITY, STUB_QUEUE_SECONDS = 600, 0.1


async def submit_at_rate(urls, rate, seconds):
    """Return the start time and latency of each call (NaN: failed), and the peak descriptors."""
    started_at, calls, descriptor_count = time.monotonic(), [], 0

    async def submit_record(index):
        try:
            await client.submit("run", RECORD | {"worker_id": f"w{index}"})
        except ForklineError:
            return index / rate, np.nan
        return index / rate, time.monotonic() - started_at - index / rate

    async with AsyncClient(urls) as client:
        while (elapsed_seconds := time.monotonic() - started_at) < seconds:
            while len(calls) < elapsed_seconds * rate:
                calls.append(asyncio.create_task(submit_record(len(calls))))
                if len(calls) % 500 == 0:
                    descriptor_count = max(descriptor_count, len(os.listdir("/proc/self/fd")))
            await asyncio.sleep(0.002)
        return *np.array([await call for call in calls]).T, descriptor_count


def serve_in_process(listener, handle_connection):
    async def serve():
        server = await asyncio.start_server(handle_connection, sock=listener, backlog=4096)
        await server.serve_forever()

    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(serve()))
    process.start()
    return process, f"127.0.0.1:{listener.getsockname()[1]}"


def start_faulty_proxy(url, fault):
    """From `FAULT_TIME` on, delay or drop the requests to the node at `url`."""
    fault_at = time.monotonic() + FAULT_TIME

    async def copy_bytes(reader, writer, is_request):
        while data := await reader.read(2**16):
            if is_request and time.monotonic() > fault_at:
                if fault == "unreachable" or (fault == "only probes" and data[:4] == b"POST"):
                    continue
                await asyncio.sleep(0.3 if fault == "slow" else 0)
            writer.write(data)
        writer.close()

    async def forward(reader, writer):
        node = await asyncio.open_connection("127.0.0.1", int(url.rpartition(":")[2]))
        copies = copy_bytes(reader, node[1], True), copy_bytes(node[0], writer, False)
        await asyncio.gather(*copies, return_exceptions=True)

    return serve_in_process(socket.create_server(("127.0.0.1", 0)), forward)


async def measure_gray_failures(cluster):
    for fault in ("none", "unreachable", "only probes", "slow", "paused"):
        proxy, url = start_faulty_proxy(cluster.urls[0], fault)
        if fault == "paused":
            pause = cluster.nodes[0].send_signal
            asyncio.get_running_loop().call_later(FAULT_TIME, pause, signal.SIGSTOP)
        times, latencies, descriptor_count = await submit_at_rate(
            [url, *cluster.urls[1:]], 1000, 12
        )
        proxy.kill()
        p50, p99, slowest = np.percentile(latencies[times > FAULT_TIME], [50, 99, 100]) * 1e3
        print(f"{fault}: p50 {p50:.0f}, p99 {p99:.0f}, max {slowest:.0f} ms; {descriptor_count=}")


async def measure_overload(cluster):
    counts, free_at = multiprocessing.Array("q", 2), 0.0

    async def answer(reader, writer):
        nonlocal free_at
        while head := await read_head(reader):
            now, status, document = time.monotonic(), 200, {"record_ids": ["0"]}
            if head.startswith(b"POST"):
                await reader.readexactly(int(head.rpartition(b"Content-Length:")[2]))
                counts[0] += 1
                if free_at - now > STUB_QUEUE_SECONDS:
                    status, document = 429, {"code": "overloaded", "detail": ""}
                else:
                    free_at = max(free_at, now) + 1 / STUB_CAPACITY
                    counts[1] += 1
                    await asyncio.sleep(free_at - now)
            body = json.dumps(document).encode()
            head = f"HTTP/1.1 {status} X\r\nRetry-After: 1\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + body)

    async def read_head(reader):
        try:
            return await reader.readuntil(b"\r\n\r\n")
        except (asyncio.IncompleteReadError, OSError):
            return b""

    stub, url = serve_in_process(socket.create_server(("127.0.0.1", 0)), answer)
    load = asyncio.create_task(submit_at_rate([url], 3 * STUB_CAPACITY, 60))
    await asyncio.sleep(15)
    request_rate, goodput = (count / 15 for count in counts)
    print(f"capacity {STUB_CAPACITY}/s: {goodput=:.0f}/s, {request_rate=:.0f}/s", flush=True)
    stub.kill()
    load.cancel()


async def measure_outage(cluster):
    def restart_nodes():
        time.sleep(FAULT_TIME)
        for node in cluster.nodes:
            node.kill()
        time.sleep(3)
        for node in cluster.nodes:
            node.start()
        while not all(node.is_ready() for node in cluster.nodes):
            time.sleep(0.05)
        return time.monotonic() - started_at

    started_at = time.monotonic()
    (times, latencies, descriptor_count), ready_time = await asyncio.gather(
        submit_at_rate(cluster.urls, 1000, 20), asyncio.to_thread(restart_nodes)
    )
    caught_up_time = (times + latencies)[latencies > 0.25].max()
    print(
        f"outage {ready_time - FAULT_TIME:.1f} s; caught up {caught_up_time - ready_time:.1f} s "
        f"later; {np.isnan(latencies).sum()} failed; {descriptor_count=}"
    )


async def main():
    if "no-hedge-budget" in sys.argv:
        flow_control.HedgeBudget.take_hedge = lambda self: False
    if "fixed-window" in sys.argv:
        flow_control.CongestionWindow.record_failure = lambda *arguments: None
    measure = {
        "gray": measure_gray_failures,
        "overload": measure_overload,
        "outage": measure_outage,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, processes=2) as cluster,
    ):
        async with AsyncClient(cluster.urls) as client:
            await client.create_run("run")
        await measure[sys.argv[1]](cluster)


if __name__ == "__main__":
    asyncio.run(main())

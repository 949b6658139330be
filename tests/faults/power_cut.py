"""How soon clients recover after every node loses power with calls in flight.

Run `python -m tests.faults.power_cut`. It needs unprivileged user namespaces and etcd. It exits
with 1 if a call fails, or ends more than MAX_DELAY_SECONDS after the nodes are ready again.
"""

import argparse
import asyncio
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from forkline import AsyncClient, Client
from forkline.client.batches import RequestBatch
from forkline.node.local_process import wait_until_ready
from tests.cluster.helpers import generate_records
from tests.faults.isolation import UNSHARE_COMMAND, Network
from tests.faults.testbed import TOKEN, Servers, run_servers

MAX_DELAY_SECONDS = 5.0
DEADLINE_SECONDS = 120
PAUSE_SECONDS = 4.0
RECORDS = generate_records(20)


def list_calls(client: Client, directory: Path) -> dict[str, Callable[[], object]]:
    """Return each kind of call by name, after creating the runs that they need."""
    for run_id in "read", "sealed", "async-sealed", "written":
        client.create_run(run_id)
        client.submit_many(run_id, RECORDS)
    path = directory / "record.json"
    path.write_text(json.dumps(RECORDS[0]))
    command = [Path(sys.executable).with_name("forkline-submit"), "written", path]
    command += [f"--url={','.join(client.urls)}", f"--token={TOKEN}"]
    command += [f"--timeout={DEADLINE_SECONDS}"]

    async def seal_through_one_node() -> None:
        options = {"reduce_timeout_seconds": DEADLINE_SECONDS, "use_run_nodes": False}
        async with AsyncClient(client.urls[0], token=TOKEN, **options) as async_client:
            await async_client.seal("async-sealed")

    return {
        "get_result": lambda: client.get_result("read"),
        "compare": lambda: client.compare("read", "written"),
        "export": lambda: list(client.export_ndjson("read")),
        "seal": lambda: client.seal("sealed"),
        "get_run": lambda: client.get_run("read"),
        "create_run": lambda: client.create_run("new", roster=["w0"]),
        "submit": lambda: client.submit("written", RECORDS[1]),
        "submit_4_mib": lambda: client.submit_batch("written", build_large_batch(4 * 2**20)),
        "async_seal_one_url": lambda: asyncio.run(seal_through_one_node()),
        "forkline_submit": lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL),
    }


def build_large_batch(size_bytes: int) -> RequestBatch:
    line = json.dumps(RECORDS[2]).encode() + b"\n"
    count = size_bytes // len(line)
    return RequestBatch(line * count, count)


def cut_power(servers: Servers, down_seconds: float) -> float:
    """Kill the nodes without closing a connection, restart them, and return when all are ready."""
    assert servers.network
    for node in servers.nodes:
        servers.network.disconnect_host(node.name)
    for node in servers.nodes:
        node.kill()
    time.sleep(down_seconds)
    for node in servers.nodes:
        servers.network.reboot_host(node.name)
        node.start()
    wait_until_ready(servers.nodes)
    return time.monotonic()


def measure_delays(directory: Path, down_seconds: float) -> dict[str, float]:
    """Return the seconds from the nodes' readiness to the end of each call."""
    deadlines = dict.fromkeys(["timeout_seconds", "reduce_timeout_seconds"], DEADLINE_SECONDS)
    with (
        run_servers(directory, 3, Network()) as servers,
        Client([node.url for node in servers.nodes], token=TOKEN, **deadlines) as client,
    ):
        calls = list_calls(client, directory)
        for node in servers.nodes:
            node.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(len(calls)) as executor:
            end_times = executor.map(lambda call: (call(), time.monotonic())[1], calls.values())
            time.sleep(PAUSE_SECONDS)
            ready_time = cut_power(servers, down_seconds)
            delays = [round(end_time - ready_time, 2) for end_time in end_times]
    return dict(zip(calls, delays, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--down-seconds", type=float, default=0.0)
    parser.add_argument("--isolated-directory", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.isolated_directory is None:
        with tempfile.TemporaryDirectory(prefix="forkline-power-cut-") as directory:
            command = [*UNSHARE_COMMAND, sys.executable, "-m", __spec__.name, *sys.argv[1:]]
            sys.exit(subprocess.call([*command, f"--isolated-directory={directory}"]))
    delays = measure_delays(arguments.isolated_directory, arguments.down_seconds)
    print(json.dumps(delays))
    sys.exit(max(delays.values()) > MAX_DELAY_SECONDS)


if __name__ == "__main__":
    main()

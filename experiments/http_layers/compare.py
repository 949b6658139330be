"""Measurements behind journal/http-layer.md. Needs wrk, uvicorn, granian, psutil and trustme.

It runs at commit 953eb59.

Usage: python -m experiments.http_layers.compare cpu|accept|stall SERVER_CPU CLIENT_CPUS [SERVER...]

cpu: CPU time of the server's processes for one 13.5 KB POST, under wrk with 64 connections.
accept: latency of 64 keep-alive and 64 reconnecting clients that saturate a server together.
stall: latency of 64 clients that send single records, beside one that sends 27 MB bodies.
"""

import hashlib
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from pathlib import Path

import psutil
import trustme
from cryptography.hazmat.primitives import serialization

from experiments.http_layers.servers import HOST, SECRET
from forkline.tokens import create_token

PATH = "/v1/runs/r1/records"
HEADERS = {
    "Authorization": f"Bearer {create_token(SECRET, 'submit', 'r1')}",
    "Content-Type": "application/json",
}
RECORD = json.dumps(
    {
        "worker_id": "w-1",
        "estimate": 0.7,
        "precision": 950.0,
        "sample_count": 200,
        "evidence": {"test_case": [hashlib.sha256(bytes([i])).hexdigest() for i in range(200)]},
        "lineage": ["root", "fork-1"],
    },
    separators=(",", ":"),
)
REPEAT_COUNT = 5


@contextmanager
def start_server(name, cpu, pem_file=None):
    with socket.create_server((HOST, 0)) as probe:
        port = probe.getsockname()[1]
    command = ["taskset", "-c", cpu, sys.executable, "-m", "experiments.http_layers.servers"]
    process = subprocess.Popen(
        [*command, name, str(port), *filter(None, [pem_file])], start_new_session=True
    )
    try:
        while not is_listening(port):
            assert process.poll() is None, f"server {name} exited"
            time.sleep(0.1)
        time.sleep(1)  # granian listens before its worker has started
        yield psutil.Process(process.pid), port
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def get_cpu_seconds(process):
    return sum(sum(member.cpu_times()[:2]) for member in [process, *process.children(True)])


def start_wrk(url, script, client_cpus, is_keep_alive, seconds=1):
    headers = HEADERS | ({} if is_keep_alive else {"Connection": "close"})
    command = ["taskset", "-c", client_cpus, "wrk", "--latency", "-t1", "-c64", f"-d{seconds}"]
    command += ["-s", script, url, *(f"-H{name}: {value}" for name, value in headers.items())]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def read_summary(wrk):
    return ", ".join(re.findall(r"(?:  50%|  99%|Requests/sec:) +(\S+)", wrk.communicate()[0]))


def measure_request_cpu(process, *wrk_arguments):
    start_seconds = get_cpu_seconds(process)
    output = start_wrk(*wrk_arguments).communicate()[0]
    assert "Non-2xx" not in output, output
    request_count = int(re.search(r"(\d+) requests in", output)[1])
    return 1e6 * (get_cpu_seconds(process) - start_seconds) / request_count


def write_pem_file(path):
    certificate = trustme.CA().issue_cert(HOST)
    key = serialization.load_pem_private_key(certificate.private_key_pem.bytes(), None)
    # granian reads only PKCS #8.
    encoding = (
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.NoEncryption(),
    )
    path.write_bytes(key.private_bytes(*encoding) + certificate.cert_chain_pems[0].bytes())


def compare_cpu(server_cpu, client_cpus, names, directory):
    pem_file = directory / "server.pem"
    write_pem_file(pem_file)
    cells = {name: [] for name in names}
    for scheme in ("http", "https"):
        with ExitStack() as stack:
            servers = {
                name: stack.enter_context(
                    start_server(name, server_cpu, scheme == "https" and pem_file)
                )
                for name in names
            }
            for is_keep_alive in (True, False):
                samples = {name: [] for name in names}
                # Servers alternate, so that other load on the machine affects them alike.
                for _ in range(1 + REPEAT_COUNT):
                    for name, (process, port) in servers.items():
                        url = f"{scheme}://{HOST}:{port}{PATH}"
                        samples[name].append(
                            measure_request_cpu(
                                process, url, directory / "post.lua", client_cpus, is_keep_alive
                            )
                        )
                for name, (_warm_up, *values) in samples.items():
                    cells[name].append(f"{statistics.median(values):.0f} ({min(values):.0f})")
    print(
        "| us of CPU a request, median (minimum) | keep-alive | new connection | TLS | TLS, new |"
    )
    for name in names:
        print(f"| {name} | {' | '.join(cells[name])} |")


def compare_accept(server_cpu, client_cpus, names, directory):
    print("| p50, p99, requests/s | keep-alive | new connection |")
    for name in names * 3:
        with start_server(name, server_cpu) as (_, port):
            arguments = f"http://{HOST}:{port}{PATH}", directory / "post.lua", client_cpus
            loads = [start_wrk(*arguments, is_keep_alive) for is_keep_alive in (True, False)]
            print(f"| {name} | {' | '.join(map(read_summary, loads))} |")


def time_submission(connection, body):
    start = time.perf_counter()
    connection.request("POST", PATH, body, HEADERS)
    response = connection.getresponse()
    response.read()
    assert response.status == 200
    return time.perf_counter() - start


@contextmanager
def send_large_bodies(port):
    """Yield the growing list of the durations of large submissions."""
    body = "\n".join([RECORD] * 2000).encode()
    connection, stop, durations = HTTPConnection(HOST, port), threading.Event(), []
    time_submission(connection, body)  # loads the kernels

    def send_until_stopped():
        while not stop.is_set():
            durations.append(time_submission(connection, body))

    sender = threading.Thread(target=send_until_stopped)
    sender.start()
    try:
        yield durations
    finally:
        stop.set()
        sender.join()


def compare_stall(server_cpu, client_cpus, names, directory):
    os.sched_setaffinity(0, map(int, client_cpus.split(",")))
    print("| | small: p50, p99, requests/s | large: p50 ms |")
    for name in names * 3:
        with start_server(name, server_cpu) as (_, port), send_large_bodies(port) as durations:
            url = f"http://{HOST}:{port}{PATH}"
            summary = read_summary(start_wrk(url, directory / "post.lua", client_cpus, True, 3))
        print(f"| {name} | {summary} | {1000 * statistics.median(durations):.0f} |")


ACCEPT_VARIANTS = [
    "forkline",
    *(f"forkline:{name}-accept" for name in ("uvloop", "python", "eager")),
]
EXPERIMENTS = {
    "cpu": (
        compare_cpu,
        [
            "bare",
            *ACCEPT_VARIANTS,
            "forkline:no-cache",
            "forkline:task",
            "aiohttp",
            "uvicorn",
            "granian",
        ],
    ),
    "accept": (compare_accept, ACCEPT_VARIANTS),
    "stall": (compare_stall, ["forkline:parse", "forkline:parse-inline", "forkline:parse-thread"]),
}


def main(experiment, server_cpu, client_cpus, *names):
    compare_servers, default_names = EXPERIMENTS[experiment]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "post.lua").write_text(f"wrk.method = 'POST'\nwrk.body = '{RECORD}'\n")
        compare_servers(server_cpu, client_cpus, names or default_names, Path(directory))


if __name__ == "__main__":
    main(*sys.argv[1:])

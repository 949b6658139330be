"""Time from a restart, with many open runs, until the nodes are ready and serve each run."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator

import psutil
from msgspec.structs import replace

from benchmarks.generator import LeftOpen, Sealed, generate_load
from benchmarks.local_cluster import start_cluster
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import print_figures
from benchmarks.system import Node, System, wait_until
from benchmarks.verification import verify_sealed_runs

SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM}
TIMEOUT_SECONDS = 300
SEAL_BODY = b'{"allow_incomplete": true}'


def stop_nodes(nodes: list[Node], signal_number: int) -> None:
    """Send SIGKILL to each process group, or another signal to each supervisor, and wait."""
    processes = [process for node in nodes for process in node.list_processes()]
    for node in nodes:
        (os.killpg if signal_number == signal.SIGKILL else os.kill)(node.pid, signal_number)

    def has_exited(process: psutil.Process) -> bool:
        try:
            return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        except psutil.NoSuchProcess:
            return True

    wait_until(lambda: all(map(has_exited, processes)), "the nodes to stop", TIMEOUT_SECONDS)


@contextlib.contextmanager
def start_node(node: Node) -> Iterator[None]:
    """Run the node's command on its CPUs."""
    command = ["taskset", "--cpu-list", ",".join(map(str, node.cpus)), *node.command]
    with (
        node.data_directory.with_suffix(".log").open("ab") as log,
        subprocess.Popen(command, start_new_session=True, stderr=log) as process,
    ):
        node.pid = process.pid
        try:
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def wait_for_success(system: System, node: Node, path: str) -> None:
    """Repeat a GET request until it succeeds."""

    def is_successful() -> bool:
        try:
            system.request("GET", path, node.url)
        except OSError:
            return False
        return True

    wait_until(is_successful, node.url + path, TIMEOUT_SECONDS)


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("restart").add_argument
    add("--runs", type=int, default=100, help="they share --rate equally for --seconds")
    add("--stop", choices=SIGNALS, default="kill", help=" ")
    add("--all-nodes", action="store_true", help="restart every node, not only one")
    parser.set_defaults(mode="batch", rate=25_000, seconds=40, read_interval=0)
    options = parser.parse_args()
    prepare_process(options)

    with start_cluster(options) as system, contextlib.ExitStack() as stack:
        streams = [build_stream(options, "open", options.rate / options.runs)] * options.runs
        plan = replace(build_plan(options, system, 1), streams=streams, leave_runs_open=True)
        specs = [event.spec for event in generate_load(plan) if isinstance(event, LeftOpen)]
        log_bytes = max(replica["log_bytes"] for replica in system.list_replicas())
        nodes = system.nodes if options.all_nodes else system.nodes[-1:]
        stop_nodes(nodes, SIGNALS[options.stop])

        start = time.monotonic()
        for node in nodes:
            stack.enter_context(start_node(node))
        for node in nodes:
            wait_for_success(system, node, "/readyz")
        ready_seconds = time.monotonic() - start
        wait_for_success(system, nodes[-1], f"/v1/runs/{specs[0].run_id}/result")
        first_read_seconds = time.monotonic() - start
        sealed_runs = [
            Sealed(
                spec,
                system.request("POST", f"/v1/runs/{spec.run_id}/seal", nodes[-1].url, SEAL_BODY),
            )
            for spec in specs
        ]

    figures = {
        "open_run_count": len(specs),
        "record_count": sum(spec.worker_count for spec in specs),
        "node_log_mb": log_bytes // 10**6,
        "ready_seconds": round(ready_seconds, 2),
        "first_read_seconds": round(first_read_seconds, 2),
    }
    print_figures(figures | verify_sealed_runs(options, sealed_runs))


if __name__ == "__main__":
    main()

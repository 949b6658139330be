"""`forkline cluster up` and cluster.json, used as an outside tool would."""

import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import psutil
import pytest

import forkline
from forkline.errors import ConfigurationError
from forkline.node.listeners import open_listener, reserve_port
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_metadata import run_metadata
from tests.cluster.helpers import (
    TIMEOUT_SECONDS,
    assert_pools,
    create_sealed_run,
    generate_records,
    wait_until,
)


@pytest.fixture
def base_port() -> Iterator[int]:
    """The first of three consecutive ports that stay reserved for the test."""
    # Below the ephemeral range, and spread by process ID so that parallel tests differ.
    for port in range(20_000 + 3 * (os.getpid() % 4000), 32_760, 3):
        with ExitStack() as stack:
            try:
                for offset in range(3):
                    stack.enter_context(reserve_port("127.0.0.1", port + offset))
            except ConfigurationError:
                continue
            yield port
            return


@contextmanager
def run_until_signal(command: list[str], signal_number: signal.Signals) -> Iterator[psutil.Popen]:
    with psutil.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.send_signal(signal_number)
            exit_code = process.wait(TIMEOUT_SECONDS)
    assert exit_code == 0


@contextmanager
def run_cluster_up(
    directory: Path, signal_number: signal.Signals, *options: str
) -> Iterator[list[dict[str, Any]]]:
    """Yield the nodes of cluster.json; check that the launcher leaves no process behind."""
    command = [sys.executable, "-m", "forkline", "cluster", "up", "--data-dir", str(directory)]
    cluster_file = directory / "cluster.json"
    with run_until_signal([*command, "--processes", "1", *options], signal_number) as launcher:
        wait_until(lambda: cluster_file.exists() or launcher.poll() is not None, "it is ready")
        descendants = launcher.children(recursive=True)
        yield json.loads(cluster_file.read_text())["nodes"]
    wait_until(lambda: not any(process.is_running() for process in descendants), "all have exited")


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_data_survives_node_and_launcher_restarts(
    tmp_path: Path, base_port: int, metadata: str
) -> None:
    options = ("--nodes", "3", "--base-port", str(base_port), "--metadata", metadata)
    urls = [f"http://127.0.0.1:{base_port + index}" for index in range(3)]
    records = generate_records(30)
    with (
        run_cluster_up(tmp_path, signal.SIGTERM, *options) as nodes,
        forkline.Client(urls) as client,
    ):
        assert [node["url"] for node in nodes] == urls
        create_sealed_run(client, "sealed", records)
        client.create_run("open")
        client.submit_many("open", records)

        os.killpg(nodes[0]["pid"], signal.SIGKILL)
        wait_until(lambda: not psutil.pid_exists(nodes[0]["pid"]), "the launcher has reaped it")
        assert client.get_cluster_status().nodes[0].state == "unreachable"
        shutil.rmtree(nodes[0]["data_dir"])
        with run_until_signal(nodes[0]["command"], signal.SIGTERM) as node:
            wait_until(lambda: client.get_cluster_status().nodes[0].state == "ready", "it is back")
            assert os.getpgid(node.pid) == node.pid

    with (
        run_cluster_up(tmp_path, signal.SIGINT, *options) as restarted_nodes,
        forkline.Client(urls) as client,
    ):
        assert [node["command"] for node in restarted_nodes] == [node["command"] for node in nodes]
        assert_pools(client.get_result("sealed"), list(client.export_records("sealed")))
        assert_pools(client.seal("open"), records)


def test_two_nodes_replicate_twice(tmp_path: Path) -> None:
    with (
        run_cluster_up(tmp_path, signal.SIGTERM, "--nodes", "2", "--base-port", "0") as nodes,
        forkline.Client(nodes[0]["url"]) as client,
    ):
        create_sealed_run(client, "run", generate_records(5))
        assert client.get_run("run").nodes == ["node-0", "node-1"]


def test_port_in_use_is_reported(tmp_path: Path, base_port: int) -> None:
    with (
        open_listener("127.0.0.1", base_port + 1),
        pytest.raises(ConfigurationError, match=f"port {base_port + 1}.*already in use"),
    ):
        LocalCluster(tmp_path, base_port=base_port).start()


def test_second_launcher_leaves_the_first_intact(cluster: LocalCluster) -> None:
    with pytest.raises(ConfigurationError, match="in use by another process"):
        LocalCluster(cluster.data_directory).start()
    assert cluster.cluster_file.exists()


def test_failed_node_start_reports_its_log(tmp_path: Path) -> None:
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "node-0.log").write_text("output of an earlier start\n")
    command = [sys.executable, "-m", "forkline", "cluster", "up", "--data-dir", str(tmp_path)]
    outcome = subprocess.run(
        [*command, "--nodes", "1", "--base-port", "0"],
        env=os.environ | {"FORKLINE_SECRET": "short"},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert outcome.returncode == 2
    assert "error: node-0 exited during start-up\n" in outcome.stderr
    assert "at least 16 characters" in outcome.stderr.splitlines()[-1]
    assert "an earlier start" not in outcome.stderr


def test_options_that_would_hide_data_are_refused(tmp_path: Path) -> None:
    (tmp_path / "metadata").mkdir()
    layout = '{"format_version":1,"kind":"sqlite","member_count":1,"ports":[0]}'
    (tmp_path / "metadata" / "layout.json").write_text(layout)
    with run_metadata(tmp_path, "sqlite"):
        (tmp_path / "node-2").mkdir()
    with pytest.raises(ConfigurationError, match="created with metadata sqlite"):
        LocalCluster(tmp_path, metadata="etcd").start()
    with pytest.raises(ConfigurationError, match="node count 2 leaves out"):
        LocalCluster(tmp_path, 2).start()

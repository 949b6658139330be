"""What an operator sees of damaged disks and duplicate processes, on real processes."""

import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import forkline
from forkline.cli.exit_codes import ExitCode
from forkline.node.listeners import reserve_port
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_process import LOOPBACK_HOST
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    generate_records,
    send_request,
    wait_until,
)
from tests.cluster.test_restored_files import simulate_reboot

StartCluster = Callable[..., LocalCluster]


def run_command(cluster: LocalCluster, *arguments: str) -> tuple[int, str]:
    """Return the exit code, and the output on one line."""
    command = [sys.executable, "-m", "forkline", *arguments, "--url", cluster.urls[0]]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return process.returncode, " ".join(process.stdout.split())


def wait_for_problem(client: forkline.Client, text: str) -> None:
    wait_until(lambda: text in str(client.get_cluster_status().problems), f"status has {text!r}")


def test_lost_majority_is_refused_until_the_loss_is_accepted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(node_arguments=["--request-timeout-seconds", "2"])
    records = generate_records(30)
    with forkline.Client(cluster.urls) as client:
        client.create_run("run")
        client.submit_many("run", records[:10])
        # A record is on at least two nodes, so the read would copy what the third lacked.
        cluster.nodes[1].stop()
        client.get_result("run")
        cluster.restart_node(1)
        cluster.nodes[2].stop()
        client.submit_many("run", records[10:])
        exit_code, output = run_command(cluster, "cluster", "accept-loss", "run", "--yes")
        assert (exit_code, "no loss was accepted" in output) == (ExitCode.WRONG_STATE, True)

        for node in cluster.nodes[:2]:
            node.kill()
            shutil.rmtree(node.data_directory)
    cluster.stop()
    cluster.start()  # must return, so that the operator can act
    with forkline.Client(cluster.urls) as client:
        wait_for_problem(client, "nodes node-0, node-1 are empty")
        refusal = send_request(cluster.nodes[2], "POST", "/v1/runs/run/seal")
        assert refusal.status_code == 503
        assert "`forkline cluster accept-loss run`" in refusal.json()["detail"]
        exit_code, output = run_command(cluster, "cluster", "status")
        assert (exit_code, "accept-loss run" in output) == (ExitCode.CHECK_FAILED, True)
        lines = cluster.nodes[0].log_path.read_text().splitlines()
        assert any("accept-loss" in line and json.loads(line)["level"] == "error" for line in lines)

        assert run_command(cluster, "cluster", "accept-loss", "--all", "--yes")[0] == 0
        provisional, sealed = client.get_result("run"), client.seal("run")
        assert provisional.lost_disks == sealed.lost_disks == ("node-0", "node-1")
        assert sealed.record_count == 10
        assert client.get_explanation("run").result == sealed
        assert client.get_run("run").lost_disks == ["node-0", "node-1"]
    exit_code, output = run_command(cluster, "check", "run", "--at-least", "0")
    assert (exit_code, "lost disks of node-0, node-1" in output) == (ExitCode.WRONG_STATE, True)


def create_archived_run(cluster: LocalCluster, run_id: str) -> list[Any]:
    """Return the records of a new sealed run, once every node has its archive."""
    records = generate_records(30)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, run_id, records)
    wait_until(lambda: min(count_archives(cluster)) == 1, "every node has the archive")
    return records


def test_lost_home_majority_serves_gates_and_backups_but_no_deletion(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster()
    records = create_archived_run(cluster, "run")
    gate_arguments = "check", "run", "--at-least", "0"
    expected_gate = run_command(cluster, *gate_arguments)
    assert expected_gate[0] == 0, expected_gate

    def assert_gate_names_lost_disks() -> None:
        exit_code, output = run_command(cluster, *gate_arguments)
        assert (exit_code, "lost disks of node-0, node-1" in output) == (4, True), output
        assert run_command(cluster, *gate_arguments, "--allow-incomplete")[0] == 0

    for is_lost in False, True:
        cluster.stop()
        directories = [node.data_directory for node in cluster.nodes[:2]]
        for directory in directories:
            directory.rename(directory.with_name(f"unmounted-{directory.name}"))
        cluster.start()  # must return, although no open run is damaged
        refusal = send_request(cluster.nodes[2], "DELETE", "/v1/runs/run")
        assert (refusal.status_code, "accept-loss" in refusal.text) == (503, True)
        assert_gate_names_lost_disks()
        assert (
            run_command(cluster, "cluster", "backup", str(tmp_path / f"backup-{is_lost}"))[0] == 0
        )
        if is_lost:
            assert run_command(cluster, "cluster", "accept-loss", "--all", "--yes")[0] == 0
            assert_gate_names_lost_disks()
        else:
            cluster.stop()
            for directory in directories:
                shutil.rmtree(directory)
                directory.with_name(f"unmounted-{directory.name}").rename(directory)
            cluster.start()
            assert run_command(cluster, *gate_arguments) == expected_gate
        with forkline.Client(cluster.urls) as client:
            assert client.get_run("run").may_lack_pin == is_lost
            assert_pools(client.get_result("run"), records)
            wait_until(lambda: client.get_cluster_status().is_healthy, "the status passes")


def test_restarts_beside_a_stopped_node_and_missing_archives(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    records = create_archived_run(cluster, "sealed")
    with forkline.Client(cluster.urls) as client:
        client.create_run("open")
        cluster.kill_node(2)
        client.submit_many("open", records)
        os.kill(cluster.read_role_pids(0)["replica"], signal.SIGKILL)
        assert_pools(client.get_result("open"), records)

        cluster.kill_node(0)
        cluster.restart_node(0)
        assert_pools(client.get_result("open"), records)

        cluster.kill_node(0)
        simulate_reboot(cluster.nodes[0])
        cluster.restart_node(0, wait=False)
        wait_for_problem(
            client, "run open waits for node node-2: run `forkline node --name node-2`"
        )
        cluster.restart_node(2)
        assert_pools(client.seal("open"), records)
        wait_until(lambda: min(count_archives(cluster)) == 2, "every node has both archives")

        for node in cluster.nodes:
            node.stop()
            (node.data_directory / "archives").rename(node.data_directory / "moved")
            shutil.rmtree(node.data_directory / "log")  # it could rebuild the archives
        for index in range(3):
            cluster.restart_node(index, wait=False)  # a damaged disk is ready only with its peers
        wait_for_problem(client, "lacks the archives of")
        assert run_command(cluster, "cluster", "status")[0] == ExitCode.CHECK_FAILED
        node.stop()
        (node.data_directory / "moved").replace(node.data_directory / "archives")
        cluster.restart_node(2)
        wait_until(lambda: not client.get_cluster_status().problems, "the status passes")
        assert count_archives(cluster) == [2, 2, 2]

    # A copy does not take the name from a process that answers.
    original = cluster.nodes[0]
    directory = original.data_directory.with_name("copy")
    original.send_signal(signal.SIGSTOP)
    shutil.copytree(original.data_directory, directory)
    original.send_signal(signal.SIGCONT)
    with reserve_port(LOOPBACK_HOST, 0) as reserved:
        options = ["--data-dir", str(directory), "--port", str(reserved.getsockname()[1])]
        clone = dataclasses.replace(original, command=[*original.command, *options], _process=None)
        clone.start()
        assert clone.wait_for_exit() == ExitCode.SUPERSEDED
    assert f"is running at {original.url}" in original.log_path.read_text()
    assert original.is_ready()

"""What an operator sees of damaged disks and duplicate processes, on real processes."""

import dataclasses
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

import forkline
from forkline.cli.exit_codes import ExitCode
from forkline.errors import ConfigurationError
from forkline.node.listeners import reserve_port
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_metadata import run_metadata
from forkline.node.local_process import LOOPBACK_HOST, wait_until_ready
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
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


def test_start_replaces_only_a_witness_that_lacks_a_row(start_cluster):
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "a", generate_records(3))
    wait_until(lambda: count_archives(cluster) == [1] * 3)
    for node in cluster.nodes:
        node.stop()
    paths = [node.data_directory / WITNESS_FILE_NAME for node in cluster.nodes]
    with closing(sqlite3.connect(paths[0])) as connection, connection:
        assert connection.execute("DELETE FROM entries WHERE key = 'runs/a'").rowcount == 1
    for node in cluster.nodes:
        node.start()
    damaged_paths = [path.with_name(f"{path.name}.damaged") for path in paths]
    wait_until(damaged_paths[0].exists, "the node has discarded the file")
    wait_until_ready(cluster.nodes)
    assert [path.exists() for path in damaged_paths] == [True, False, False]


@pytest.mark.parametrize(
    ("kind", "name", "damage"),
    [
        ("sqlite", "layout.json", lambda _: b""),
        ("sqlite", "metadata.sqlite3", lambda data: data.replace(b"TABLE", b"\xd4ABLE")),
        ("sqlite", "metadata.sqlite3", lambda data: data.replace(b"value BLOB", b"valud BLOB")),
        ("etcd", "etcd-0/member/snap/db", lambda data: bytes(len(data))),
    ],
)
def test_store_that_cannot_start_is_kept_and_replaced(tmp_path, kind, name, damage):
    with run_metadata(tmp_path, kind):
        path = tmp_path / "metadata" / name
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(ConfigurationError, match="add --recover"), run_metadata(tmp_path, kind):
        pass
    with run_metadata(tmp_path, kind, replace_damaged=True):
        [kept_directory] = tmp_path.glob("metadata.damaged-*")
    assert (kept_directory / name).read_bytes() != path.read_bytes()


def test_intact_store_stays_in_place_if_an_option_is_wrong(tmp_path):
    with run_metadata(tmp_path, "etcd"):
        pass
    with (
        pytest.raises(ConfigurationError),
        run_metadata(tmp_path, "etcd", etcd_arguments=["--unknown"], replace_damaged=True),
    ):
        pass
    assert [path.name for path in tmp_path.glob("metadata*")] == ["metadata"]
    assert (tmp_path / "metadata/etcd-0/member/snap/db").exists()


def test_recovery_repairs_the_value_on_whichever_etcd_member_has_the_damage(start_cluster):
    options = {"metadata": "etcd", "etcd_member_count": 3}
    cluster, results = start_cluster(**options), {}
    with forkline.Client(cluster.urls) as client:
        for member in cluster.metadata.etcd_members:
            create_sealed_run(client, member.name, generate_records(5))
            results[member.name] = client.export_result(member.name)
    for process in (*cluster.nodes, *cluster.metadata.etcd_members):
        process.stop()  # a killed member would apply its log to the damaged file again
    cluster.stop()
    for member in cluster.metadata.etcd_members:
        path, result = member.data_directory / "member/snap/db", results[member.name]
        assert result in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(result, result.replace(b":0.", b":1.", 1)))
    cluster = start_cluster(data_directory=cluster.data_directory, recover_metadata=True, **options)
    for node in cluster.nodes:
        for run_id, result in results.items():
            assert send_request(node, "PUT", f"/v1/runs/{run_id}/pin").status_code == 204
            assert send_request(node, "GET", f"/v1/runs/{run_id}/result").content == result


def test_node_with_a_damaged_cluster_id_exits_and_names_the_file(start_cluster):
    [node] = start_cluster(1).nodes
    node.stop()
    path = node.data_directory / "identity.json"
    path.write_bytes(path.read_bytes().replace(b'"cluster_id":"', b'"cluster_id":"00'))
    node.start()
    wait_until(lambda: not node.is_running(), "the node has exited")
    assert f"{path} has cluster_id 00" in node.log_path.read_text()

"""`cluster init`, `cluster promote`, `cluster mark-current` and `FORKLINE_CLUSTER_ID`."""

import json
import shutil
import socket
import subprocess
import sys

import pytest

import forkline
from forkline import Client, ConflictError, ForklineError, InvalidRequestError
from forkline.backup import restore_backup, write_backup
from forkline.cli.app import run_app
from forkline.node import local_process
from forkline.node.linux_host import remove_memory_files_on_exit
from forkline.node.local_process import wait_until_ready
from tests.client.test_retries import NO_HEDGING
from tests.cluster.helpers import generate_records, send_request, wait_until


def run_cluster_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "forkline", "cluster", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def test_new_cluster_serves_only_after_init(start_cluster):
    cluster = start_cluster(node_arguments=["--no-auto-init", "--request-timeout-seconds", "2"])
    node = cluster.nodes[0]
    for method, path in ("GET", "/readyz"), ("GET", "/v1/runs"), ("PUT", "/v1/runs/x"):
        reply = send_request(node, method, path)
        assert reply.status_code == 503
        assert "forkline cluster init" in reply.text
    status = run_cluster_command("status", "--url", node.url, "--json")
    assert status.returncode == 1
    assert "forkline cluster init" in status.stdout
    for _ in range(2):
        outcome = json.loads(run_cluster_command("init", "--url", node.url, "--json").stdout)
        assert outcome == {"cluster_id": reply.headers["Forkline-Cluster-Id"]}
        assert run_cluster_command("status", "--url", node.url, "--wait", 60).returncode == 0
    node.stop()
    shutil.rmtree(node.data_directory)
    cluster.restart_node(0)
    with Client(node.url) as client:
        client.create_run("x")


def test_group_of_empty_disks_denies_no_run_of_stopped_nodes(start_cluster):
    cluster = start_cluster(2, metadata="etcd", node_arguments=["--replication-factor", "1"])
    [etcd], (node, other) = cluster.metadata.etcd_members, cluster.nodes
    with Client(cluster.urls) as client:
        client.create_run("x")
    for process in node, other, etcd:
        process.stop()
    for process in etcd, node:
        shutil.rmtree(process.data_directory)
    etcd.start()
    node.start(["--no-auto-init", "--request-timeout-seconds", "2"])
    wait_until_ready([etcd, node], allows_damage=True)
    reply = send_request(node, "GET", "/v1/runs/x")
    assert reply.status_code == 503
    assert "--recover-metadata" in reply.text

    other.start()
    wait_until(lambda: not other.is_running(), "the node with data refuses the store")
    other.start(["--no-auto-init", "--recover-metadata", "--allow-missing-nodes"])
    wait_until(other.is_ready, "the recovered cluster needs no init")


def test_client_with_a_cluster_id_does_not_write_to_another_cluster(start_cluster, monkeypatch):
    [original], [other] = (start_cluster(1).nodes for _ in range(2))
    with Client(original.url) as client:
        monkeypatch.setenv("FORKLINE_CLUSTER_ID", client.get_cluster_status().cluster_id + "\n")
    with Client(other.url, cluster_id="") as other_client:
        other_client.create_run("x")
        with Client([other.url, original.url]) as client:
            client.create_run("x")
            client.submit_many("x", generate_records(1))
        original.kill()
        client = Client([original.url, other.url], timeout_seconds=2)
        with client, pytest.raises(ForklineError, match="FORKLINE_CLUSTER_ID"):
            client.submit_many("x", generate_records(1))
        assert other_client.get_result("x").record_count == 0


def test_malformed_cluster_id_is_refused(monkeypatch):
    monkeypatch.setenv("FORKLINE_CLUSTER_ID", "production")
    with pytest.raises(InvalidRequestError, match=r"FORKLINE_CLUSTER_ID.*'production'"):
        forkline.AsyncClient("http://127.0.0.1:1")


def test_restored_copy_refuses_clients_of_its_stopped_original_until_promoted(
    start_cluster, tmp_path
):
    [original], copy_cluster = start_cluster(1).nodes, start_cluster(1)
    [copy], backup_directory = copy_cluster.nodes, tmp_path / "backup"
    with Client(original.url) as client:
        client.create_run("x")
        write_backup(client, backup_directory)
    original.kill()

    def submit_with_both_urls() -> None:
        with Client([original.url, copy.url], **NO_HEDGING) as client:
            client.submit_many("x", generate_records(1))

    with Client(copy.url) as copy_client:
        restore_backup(copy_client, backup_directory)
        for _ in range(2):
            with pytest.raises(ConflictError, match="cluster promote"):
                submit_with_both_urls()
            copy_cluster.restart_node(0, wait=False)
        assert copy_client.get_result("x").record_count == 0
        assert copy_client.get_cluster_status().is_restored_copy
        assert run_cluster_command("promote", "--url", copy.url).returncode == 0
        submit_with_both_urls()
        assert copy_client.get_result("x").record_count == 1
        assert not copy_client.get_cluster_status().is_restored_copy


def test_copies_of_killed_nodes_serve_once_they_are_marked_as_current(start_cluster, tmp_path):
    cluster = start_cluster()
    with Client(cluster.urls) as client:
        client.create_run("x")
        client.submit_many("x", generate_records(5))
    running = run_cluster_command("mark-current", cluster.nodes[0].data_directory, "--yes")
    assert "in use" in running.stderr
    for node in cluster.nodes:
        node.kill()
    with remove_memory_files_on_exit(cluster.data_directory):  # as a reboot does
        for node in cluster.nodes:
            shutil.copytree(node.data_directory.rename(tmp_path / node.name), node.data_directory)
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: all(node.has_damaged_majority() for node in cluster.nodes))
    assert "cluster mark-current" in send_request(node, "GET", "/v1/cluster").text
    for node in cluster.nodes:
        node.stop()
        assert run_cluster_command("mark-current", node.data_directory, "--yes").returncode == 0
        node.start()
    wait_until_ready(cluster.nodes)
    with Client(cluster.urls) as client:
        assert client.seal("x").record_count == 5
        assert client.get_run("x").lost_disks == []


def test_directory_without_a_checkpoint_is_not_marked(tmp_path):
    outcome = run_cluster_command("mark-current", tmp_path, "--yes")
    assert outcome.returncode == 2
    assert "checkpoint.0" in outcome.stderr
    assert list(tmp_path.iterdir()) == []


def test_systemd_is_notified_only_once_the_node_is_ready(start_cluster, monkeypatch):
    monkeypatch.setattr(local_process, "IGNORED_ENVIRONMENT_PREFIXES", ("FORKLINE_",))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind("")  # Linux chooses an unused abstract address
        monkeypatch.setenv("NOTIFY_SOCKET", "@" + listener.getsockname()[1:].decode())
        [node] = start_cluster(1, node_arguments=["--no-auto-init"]).nodes
        with pytest.raises(BlockingIOError):
            listener.recv(100, socket.MSG_DONTWAIT)
        with Client(node.url) as client:
            client.initialize_cluster()
        listener.settimeout(60)
        assert listener.recv(100) == b"READY=1"
        assert node.is_ready()


def test_metric_counts_the_runs_of_a_dead_node(start_cluster):
    cluster = start_cluster()
    with Client(cluster.urls) as client:
        client.create_run("x")
    name = "forkline_cluster_under_replicated_runs"
    wait_until(lambda: f"{name} 0" in send_request(cluster.nodes[0], "GET", "/metrics").text)
    cluster.kill_node(2)
    wait_until(lambda: f"{name} 1" in send_request(cluster.nodes[0], "GET", "/metrics").text)


@pytest.mark.parametrize(
    ("arguments", "is_automatic"),
    [([], True), (["--host=192.0.2.1"], False), (["--host=192.0.2.1", "--auto-init"], True)],
)
def test_only_loopback_nodes_form_a_cluster_by_default(monkeypatch, arguments, is_automatic):
    started_settings = []
    monkeypatch.setattr("forkline.node.supervisor.run_node", started_settings.append)
    with pytest.raises(SystemExit, match="0"):
        run_app(["node", "--name=a", "--data-dir=a", "--metadata-urls=http://etcd", *arguments])
    assert [settings.auto_init for settings in started_settings] == [is_automatic]

"""Real nodes on a metadata store that is down, restored or emptied."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx
import pytest

import forkline
from forkline.errors import ConfigurationError
from forkline.metadata import open_store
from forkline.metadata.registry import Registry
from forkline.node.local_process import wait_until_ready
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.tokens import create_token
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    generate_records,
    send_request,
    wait_until,
)
from tests.cluster.test_security import SECRET

RECORDS, LATE_RECORDS = generate_records(20), generate_records(2, seed=1)
SHORT_TIMEOUT = ["--request-timeout-seconds", "2"]


def fill_cluster(client):
    """Create a run in each state, and return the sealed result."""
    create_sealed_run(client, "sealed", RECORDS)
    with contextlib.suppress(forkline.RunSealedError):
        client.submit_many("sealed", LATE_RECORDS)
    client.pin_run("sealed")
    client.create_run("open", confidence=0.9, roster=[item["worker_id"] for item in RECORDS])
    client.submit_many("open", RECORDS[1:])
    create_sealed_run(client, "deleted", RECORDS)
    client.delete_run("deleted")
    return client.export_result("sealed")


def assert_recovered(client, result):
    assert client.export_result("sealed") == result
    assert client.get_run("sealed").is_pinned
    assert len(list(client.export_records("sealed"))) == len(RECORDS)
    late_ids = sorted(record.worker_id for record in client.export_records("sealed", late=True))
    assert late_ids == [record["worker_id"] for record in LATE_RECORDS]
    with pytest.raises(forkline.RunDeletedError):
        client.create_run("deleted")
    assert client.get_missing_workers("open").missing_worker_ids == [RECORDS[0]["worker_id"]]
    client.submit("open", RECORDS[0])
    assert_pools(client.seal("open"), RECORDS, confidence=0.9)
    create_sealed_run(client, "new", RECORDS)


def test_lost_sqlite_file_is_refused_and_recovered(start_cluster):
    cluster = start_cluster(4)
    with forkline.Client(cluster.urls) as client:
        result = fill_cluster(client)
        client.drain_node("node-3")
        wait_until(lambda: count_archives(cluster)[3] == 0, "node-3 is drained")
    cluster.stop()
    directory = cluster.data_directory
    shutil.rmtree(directory / "metadata")
    with pytest.raises(ConfigurationError) as raised:
        start_cluster(4, data_directory=directory)
    assert "--recover-metadata" in "".join(raised.value.__notes__)
    assert '"level": "info"' not in "".join(raised.value.__notes__)

    (directory / "metadata" / "metadata.sqlite3").write_bytes(b"damaged" * 1000)
    (directory / "node-3" / WITNESS_FILE_NAME).write_bytes(b"damaged" * 1000)
    cluster = start_cluster(4, data_directory=directory, recover_metadata=True)
    with forkline.Client(cluster.urls) as client:
        assert [node.is_draining for node in client.get_cluster_status().nodes] == [0, 0, 0, 1]
        assert_recovered(client, result)


def test_running_nodes_refuse_an_etcd_snapshot_and_recover_it(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd", node_arguments=SHORT_TIMEOUT)
    [etcd] = cluster.metadata.etcd_members
    etcd.send_signal(signal.SIGSTOP)
    shutil.copytree(etcd.data_directory, tmp_path / "snapshot")
    etcd.send_signal(signal.SIGCONT)
    with forkline.Client(cluster.urls) as client:
        result = fill_cluster(client)

    def assert_known_answers():
        for node in cluster.nodes:
            assert send_request(node, "GET", "/v1/runs/sealed/result").content == result
            assert send_request(node, "GET", "/v1/runs/deleted/result").status_code == 410
        export = send_request(node, "GET", "/v1/runs/sealed/records")
        assert len(export.content.splitlines()) == len(RECORDS)

    etcd.kill()
    assert_known_answers()
    shutil.rmtree(etcd.data_directory)
    shutil.copytree(tmp_path / "snapshot", etcd.data_directory)
    etcd.start()
    wait_until_ready([etcd])
    assert send_request(cluster.nodes[1], "PUT", "/v1/runs/sealed").status_code == 503
    assert_known_answers()
    for node in cluster.nodes:
        wait_until(lambda node=node: not node.is_ready(), "the node refuses the store")
    status = send_request(cluster.nodes[0], "GET", "/v1/cluster").json()
    assert not status["is_metadata_available"]
    assert "--recover-metadata" in status["problems"][0]

    # One node is down, and one keeps running without the option.
    cluster.kill_node(2)
    cluster.nodes[0].stop()
    cluster.nodes[0].start(["--recover-metadata"])
    log_path, advice = cluster.nodes[0].log_path, "no reply from node node-2: run `forkline node"
    wait_until(lambda: advice in log_path.read_text(), "the recovery names the stopped node")
    for node in cluster.nodes[:2]:
        with forkline.Client([node.url]) as client:
            wait_until(lambda client=client: advice in client.get_cluster_status().problems[0])
        assert send_request(node, "GET", "/v1/runs/sealed/result").status_code == 503
    cluster.restart_node(2)
    with forkline.Client(cluster.urls) as client:
        assert_recovered(client, result)


def test_recovery_refuses_without_a_majority_of_the_disks(start_cluster, tmp_path):
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", RECORDS)
        result = client.export_result("sealed")
    wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")
    cluster.stop()
    directory = cluster.data_directory
    for name in "metadata", "node-1", "node-2":
        shutil.rmtree(directory / name)
    with pytest.raises(ConfigurationError) as raised:
        start_cluster(data_directory=directory, recover_metadata=True)
    assert "node-1, node-2" in "".join(raised.value.__notes__)

    arguments = ["--recover-metadata", "--allow-missing-nodes"]
    with forkline.Client(
        start_cluster(data_directory=directory, node_arguments=arguments).urls
    ) as client:
        assert client.export_result("sealed") == result
        assert len(list(client.export_records("sealed"))) == len(RECORDS)


@pytest.mark.parametrize("founder_state", ["running", "stopped", "recovering"])
def test_empty_node_denies_no_run_and_joins_the_recovery(start_cluster, founder_state):
    def empty_store():
        etcd.kill()
        shutil.rmtree(etcd.data_directory)
        etcd.start()
        wait_until_ready([etcd])

    cluster = start_cluster(metadata="etcd")
    [etcd], (founder, *others) = cluster.metadata.etcd_members, cluster.nodes
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", generate_records(5))
        result = client.export_result("sealed")
    for node in cluster.nodes:
        node.stop()
    empty_store()
    shutil.rmtree(founder.data_directory)
    founder.start(["--request-timeout-seconds", "1"])
    with forkline.Client([founder.url]) as client:
        wait_until(lambda: founder.log_path.read_text().count("began epoch") == 2)
        wait_until(lambda: [node for node in client.get_cluster_status().nodes if node.replica])
    for path in "/v1/runs", "/v1/runs/sealed/result", "/readyz":
        assert send_request(founder, "GET", path).status_code == 503

    if founder_state != "running":
        founder.stop()
    if founder_state == "recovering":
        empty_store()
        founder.start(["--recover-metadata"])
        wait_until(lambda: "waits for a node that has data" in founder.log_path.read_text())
    for node in others:
        node.start(["--recover-metadata"])
    if founder_state == "stopped":
        wait_until(lambda: "no reply from node node-0" in others[0].log_path.read_text())
        founder.start()
    wait_until_ready(others)
    wait_until(founder.is_ready, "the empty node has joined")
    with forkline.Client([founder.url]) as client:
        assert client.export_result("sealed") == result


async def read_home_names(cluster, run_id):
    store = open_store(cluster.metadata.urls, login=cluster.metadata.login, timeout_seconds=10)
    layout, _ = await Registry(store).read_layout()
    await store.close()
    return layout.list_holders(run_id)


@pytest.mark.parametrize("is_founder_first", [False, True])
def test_group_of_empty_disks_yields_to_a_node_with_runs(start_cluster, is_founder_first):
    arguments = ["--replication-factor", "1", "--request-timeout-seconds", "2"]
    cluster = start_cluster(2, metadata="etcd", node_arguments=arguments)
    [etcd] = cluster.metadata.etcd_members
    with forkline.Client(cluster.urls) as client:
        wait_until(lambda: client.get_cluster_status().is_healthy, "the handoff has ended")
        client.create_run("x")  # its records can be on either node
        client.delete_run("x")
    [home_name] = asyncio.run(read_home_names(cluster, "x"))  # it depends on which joined first
    founder, holder = sorted(cluster.nodes, key=lambda node: node.name == home_name)
    for process in founder, holder, etcd:
        process.stop()
    for process in founder, etcd:
        shutil.rmtree(process.data_directory)
    etcd.start()
    if is_founder_first:
        cluster.restart_node(cluster.nodes.index(founder))
    holder.start()
    wait_until(lambda: not holder.is_running(), "the node with the run refuses the store")
    if not is_founder_first:
        founder.start()
    with forkline.Client([founder.url]) as client:
        wait_until(lambda: "has runs that" in " ".join(client.get_cluster_status().problems))
    for path in "/v1/runs", "/v1/runs/x", "/readyz":
        assert send_request(founder, "GET", path).status_code == 503
    assert send_request(founder, "PUT", "/v1/runs/x").status_code == 503

    holder.start(["--recover-metadata", "--allow-missing-nodes"])
    wait_until_ready(cluster.nodes)
    assert send_request(founder, "PUT", "/v1/runs/x").status_code == 410


def test_only_a_token_shows_the_node_that_a_recovery_waits_for(start_cluster, tls_settings):
    cluster = start_cluster(metadata="etcd", secret=SECRET, tls=tls_settings)
    [etcd], (*started, stopped) = cluster.metadata.etcd_members, cluster.nodes
    headers = {"Authorization": f"Bearer {create_token(SECRET, 'admin')}"}
    assert send_request(stopped, "PUT", "/v1/runs/x", headers=headers).status_code == 201
    for process in *cluster.nodes, etcd:
        process.kill()
    shutil.rmtree(etcd.data_directory)
    etcd.start()
    for node in started:
        node.start(["--recover-metadata"])
    wait_until(lambda: "the recovery is waiting" in node.log_path.read_text())

    [problem] = send_request(node, "GET", "/v1/cluster", headers=headers).json()["problems"]
    assert "no reply from node node-2" in problem
    for path, status_code in ("/v1/cluster", 401), ("/readyz", 503):
        reply = send_request(node, "GET", path)
        assert (reply.status_code, "node-2" in reply.text) == (status_code, False)
    options = {"headers": headers, "json": generate_records(500)}
    assert send_request(node, "POST", "/v1/runs/x/records", **options).status_code == 503
    stopped.start()
    wait_until_ready(cluster.nodes)
    assert send_request(node, "POST", "/v1/runs/x/records", **options).status_code == 200


def test_node_accepts_records_after_one_of_its_ingress_processes_died(start_cluster):
    def submit_record(record):
        try:
            path = "/v1/runs/r/records"
            return send_request(node, "POST", path, json=record, timeout=10).status_code
        except httpx.TimeoutException:
            return "timeout"

    cluster = start_cluster(1, metadata="etcd", node_arguments=["--ingress-count=2"])
    [node], [etcd] = cluster.nodes, cluster.metadata.etcd_members
    # The kernel chooses a listener for each connection, so one gets none with probability 2**-40.
    records = generate_records(40)
    send_request(node, "PUT", "/v1/runs/r").raise_for_status()
    for record in records:
        send_request(node, "POST", "/v1/runs/r/records", json=record).raise_for_status()
    etcd.kill()
    pid = cluster.read_role_pids(0)["ingress-0"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.read_role_pids(0)["ingress-0"] != pid, "the ingress has exited")
    with ThreadPoolExecutor(len(records)) as executor:
        statuses = set(executor.map(submit_record, records))
    assert statuses == {200}, statuses


def test_replica_resumes_in_an_outage_and_keeps_its_records_afterwards(start_cluster):
    cluster = start_cluster(1, metadata="etcd")
    [node], [etcd] = cluster.nodes, cluster.metadata.etcd_members
    records = generate_records(3)
    send_request(node, "PUT", "/v1/runs/r").raise_for_status()
    send_request(node, "POST", "/v1/runs/r/records", json=records[0]).raise_for_status()
    etcd.kill()
    for index, record in enumerate(records[1:]):
        wait_until(
            lambda count=index: node.log_path.read_text().count("can resume") > count,
            "the replica has saved its state",
        )
        os.kill(cluster.read_role_pids(0)["replica"], signal.SIGKILL)
        submit = partial(send_request, node, "POST", "/v1/runs/r/records", json=record)
        wait_until(lambda submit=submit: submit().status_code == 200, "the replica has resumed")
        wait_until(lambda: send_request(node, "GET", "/readyz").is_success, "the node is ready")
    etcd.start()
    wait_until(
        lambda: send_request(node, "POST", "/v1/runs/r/seal").is_success, "the run is sealed"
    )
    assert send_request(node, "GET", "/v1/runs/r/result").json()["record_count"] == 3
    assert "began epoch 2; the disk is intact" in node.log_path.read_text()


def test_sealed_run_with_late_records_is_exported_in_an_etcd_outage(start_cluster):
    cluster = start_cluster(1, metadata="etcd")
    [node], [etcd] = cluster.nodes, cluster.metadata.etcd_members
    record, late_record = generate_records(2)
    send_request(node, "PUT", "/v1/runs/r").raise_for_status()
    send_request(node, "POST", "/v1/runs/r/records", json=record).raise_for_status()
    send_request(node, "POST", "/v1/runs/r/seal").raise_for_status()
    assert send_request(node, "POST", "/v1/runs/r/records", json=late_record).status_code == 409
    etcd.kill()
    [line] = send_request(node, "GET", "/v1/runs/r/records").raise_for_status().text.splitlines()
    assert "omits late records" in line
    command = [sys.executable, "-m", "forkline", "runs", "export", "r", "--timeout=3"]
    assert "omits late records" in subprocess.check_output([*command, "--url", node.url], text=True)

"""Real nodes on a metadata store that is down, restored or emptied."""

import contextlib
import shutil
import signal

import pytest

import forkline
from forkline.errors import ConfigurationError
from forkline.node.local_process import wait_until_ready
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    generate_records,
    send_request,
    wait_until,
)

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

"""The metadata store and one node's disk are lost together, and that node starts first."""

import shutil

import pytest

import forkline
from forkline.node.local_process import wait_until_ready
from tests.cluster.helpers import create_sealed_run, generate_records, send_request, wait_until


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
    wait_until_ready(others)
    if founder_state == "stopped":
        founder.start()
    wait_until(founder.is_ready, "the empty node has joined")
    with forkline.Client([founder.url]) as client:
        assert client.export_result("sealed") == result

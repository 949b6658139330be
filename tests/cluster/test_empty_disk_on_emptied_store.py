"""The metadata store and one node's disk are lost together, and that node starts first."""

import asyncio
import shutil

import pytest

import forkline
from forkline.metadata import open_store
from forkline.metadata.registry import Registry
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

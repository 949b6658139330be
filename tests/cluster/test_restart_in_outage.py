"""A child process that restarts in an etcd outage serves as its predecessor did."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx

from tests.cluster.helpers import generate_records, send_request, wait_until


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
    etcd.start()
    wait_until(
        lambda: send_request(node, "POST", "/v1/runs/r/seal").is_success, "the run is sealed"
    )
    assert send_request(node, "GET", "/v1/runs/r/result").json()["record_count"] == 3
    assert "began epoch 2; the disk is intact" in node.log_path.read_text()

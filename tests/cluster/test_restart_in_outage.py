"""A child process that restarts in an etcd outage serves as its predecessor did."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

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

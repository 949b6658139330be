"""The replies of a node with TLS and a secret while a recovery of the store waits for a peer."""

import shutil

from forkline.node.local_process import wait_until_ready
from forkline.tokens import create_token
from tests.cluster.helpers import generate_records, send_request, wait_until
from tests.cluster.test_security import SECRET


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

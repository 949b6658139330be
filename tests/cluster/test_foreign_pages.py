"""No listener of a local cluster executes a request that a foreign web page can send."""

import base64
import json
from contextlib import suppress

import httpx
import psutil
import pytest

import forkline
from forkline.tokens import create_token
from tests.cluster.helpers import generate_records

DELETE_ALL_KEYS = {
    "compare": [],
    "success": [
        {"request_delete_range": {"key": base64.b64encode(key).decode()}}
        for key in (b"forkline/runs/sealed", b"forkline/runs/open")
    ],
}
BODIES_BY_PATH = {"/v3/kv/txn": DELETE_ALL_KEYS, "/v1/runs/open/seal": {}, "/members": {}}


def list_listening_ports(cluster) -> set[int]:
    leaders = [psutil.Process(p.pid) for p in [*cluster.nodes, *cluster.metadata.etcd_members]]
    processes = [*leaders, *(child for leader in leaders for child in leader.children())]
    sockets = [socket for process in processes for socket in process.net_connections("tcp")]
    ports = {socket.laddr.port for socket in sockets if socket.status == psutil.CONN_LISTEN}
    return ports | {httpx.URL(url).port for url in cluster.metadata.urls}


@pytest.mark.parametrize(
    ("metadata", "secret"),
    [("sqlite", None), ("sqlite", "a secret that only this test uses"), ("etcd", None)],
)
def test_every_listener_refuses_foreign_pages(start_cluster, metadata, secret) -> None:
    cluster = start_cluster(1, metadata=metadata, secret=secret)
    client = forkline.Client(cluster.urls, token=secret and create_token(secret, "admin"))
    for run_id in ("open", "sealed"):
        client.create_run(run_id)
        client.submit_many(run_id, generate_records(5))
    client.seal("sealed")

    ports = list_listening_ports(cluster)
    assert len(ports) >= 5  # HTTP, the replica, the archiver, a reducer and the metadata store
    with httpx.Client(trust_env=False) as page:
        for port in ports:
            cross_site = {"Origin": "https://page.example"}
            rebound = {"Origin": f"http://page.example:{port}", "Host": f"page.example:{port}"}
            for headers in (cross_site, rebound):
                for path, body in BODIES_BY_PATH.items():
                    with suppress(httpx.TransportError):  # a port that does not speak plain HTTP
                        reply = page.post(
                            f"http://127.0.0.1:{port}{path}",
                            content=json.dumps(body),
                            headers=headers | {"Content-Type": "text/plain"},
                        )
                        assert reply.is_client_error, (port, path, reply.text)

    states = {run.run_id: run.state for run in client.list_runs()}
    assert states == {"open": "open", "sealed": "sealed"}

"""TLS, tokens and the refusal of cross-site requests, on real processes."""

import asyncio
import base64
import json
import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import httpx
import psutil
import pytest
import trustme

import forkline
from forkline.errors import ForbiddenError, UnauthenticatedError, UnavailableError
from forkline.metadata import open_store
from forkline.node.local_cluster import LocalCluster
from forkline.settings import TlsSettings
from forkline.tokens import create_token
from tests.cluster.helpers import assert_pools, generate_records, send_request

SECRET = "a secret that only this test uses"


async def read_metadata(urls: list[str], tls: TlsSettings) -> int:
    store = open_store(urls, tls, timeout_seconds=2)
    try:
        return len((await store.list_prefix("")).entries)
    finally:
        await store.close()


def test_run_over_tls_with_tokens(
    start_cluster: Callable[..., LocalCluster], tls_settings: TlsSettings, tmp_path: Path
) -> None:
    cluster = start_cluster(metadata="etcd", secret=SECRET, tls=tls_settings)
    records = generate_records(50)

    def connect(token: str | None) -> forkline.Client:
        return forkline.Client(cluster.urls, token=token, ca_file=tls_settings.ca_file)

    with (
        connect(create_token(SECRET, "operate")) as operator,
        connect(create_token(SECRET, "submit", "run")) as sandbox,
        connect(None) as anonymous,
    ):
        assert all(url.startswith("https://") for url in operator.create_run("run").urls)
        sandbox.submit_many("run", records)
        with pytest.raises(ForbiddenError):
            sandbox.seal("run")
        with pytest.raises(UnauthenticatedError):
            anonymous.get_result("run")
        assert_pools(operator.seal("run"), records)

    metrics = httpx.get(
        f"{cluster.urls[0]}/metrics",
        headers={"Authorization": f"Bearer {create_token(SECRET, 'read')}"},
        verify=ssl.create_default_context(cafile=tls_settings.ca_file),
    )
    assert metrics.text.count("forkline_certificate_expiry_timestamp_seconds{") == 4

    assert SECRET not in cluster.cluster_file.read_text()
    for node in cluster.nodes:
        assert SECRET not in Path(f"/proc/{node.pid}/cmdline").read_text()
        assert SECRET not in node.log_path.read_text()

    urls = cluster.metadata.urls
    assert asyncio.run(read_metadata(urls, tls_settings)) > 0
    with pytest.raises(UnavailableError):
        asyncio.run(read_metadata(urls, TlsSettings(ca_file=tls_settings.ca_file)))
    trustme.CA().cert_pem.write_to_path(tmp_path / "other-ca.pem")
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        asyncio.run(read_metadata(urls, TlsSettings(ca_file=str(tmp_path / "other-ca.pem"))))


def test_peers_that_distrust_each_other_acknowledge_nothing(
    start_cluster: Callable[..., LocalCluster], tls_settings: TlsSettings, tmp_path: Path
) -> None:
    cluster = start_cluster(tls=tls_settings, node_arguments=["--request-timeout-seconds", "2"])
    node, path = cluster.nodes[0], "/v1/runs/run"
    assert send_request(node, "PUT", path).status_code == 201
    assert send_request(node, "POST", path + "/records", json=generate_records(1)).is_success

    trustme.CA().cert_pem.write_to_path(tmp_path / "other-ca.pem")
    node.command += ["--tls-ca-file", str(tmp_path / "other-ca.pem")]
    node.ready_path = "/healthz"
    cluster.restart_node(0)
    reply = send_request(node, "POST", path + "/records", json=generate_records(1, seed=1))
    assert reply.status_code == 503
    assert "CERTIFICATE_VERIFY_FAILED" in reply.text + node.log_path.read_text()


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

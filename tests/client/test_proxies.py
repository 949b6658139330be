"""Forward proxies from the environment, and replies that come from a proxy."""

import base64
import socket
import socketserver
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

import forkline
from forkline import Client, Record
from forkline.client.client_options import select_proxy
from tests.client.scripted_node import acknowledge, encode_reply, reply_with

RECORD = Record("worker", 0.5, 100.0, 10, ["case"])
CREDENTIALS = "Basic " + base64.b64encode(b"user:p@ss").decode()


@pytest.fixture
def proxy_loopback(monkeypatch):
    """Send requests for loopback through the proxy, because the test's nodes are there."""
    monkeypatch.setattr("forkline.client.client_options._is_loopback", lambda host: False)


class TunnelHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        head = b"".join(iter(self.rfile.readline, b"\r\n")).decode()
        self.server.heads.append(head)
        if CREDENTIALS not in head:
            self.wfile.write(encode_reply(407, b"<html></html>"))
            return
        port = int(head.split()[1].rpartition(":")[2])
        with socket.create_connection(("127.0.0.1", port)) as node:
            self.wfile.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            threading.Thread(target=copy_bytes, args=(node, self.request), daemon=True).start()
            copy_bytes(self.request, node)


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(2**16):
            destination.sendall(data)


@pytest.fixture
def tunnel():
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), TunnelHandler) as server:
        server.daemon_threads, server.heads = True, []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(
    ("url", "no_proxy", "expected_name"),
    [
        ("http://node.test:7400", "", "plain.test:3128"),
        ("https://node.test", "other.test, 10.0.0.0/8", "fallback.test"),
        ("http://a.node.test:7400", "other.test, .node.test", None),
        ("http://node.test:7400", "node.test:7400", None),
        ("http://node.test:7400", "*", None),
        ("http://10.1.2.3:7400", "node.test, 10.0.0.0/8", None),
        ("http://127.0.0.1:7400", "", None),
        ("http://localhost:7400", "", None),
        ("http://[::1]:7400", "", None),
    ],
)
def test_variables_select_the_proxy(monkeypatch, url, no_proxy, expected_name):
    monkeypatch.setenv("http_proxy", "http://user:password@plain.test:3128")
    monkeypatch.setenv("ALL_PROXY", "fallback.test")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    proxy = select_proxy(urlsplit(url))
    assert (proxy and proxy.name) == expected_name


def test_unsupported_proxy_is_named_without_its_password(monkeypatch):
    monkeypatch.setenv("ALL_PROXY", "socks5://user:hunter2@proxy.test:1080")
    with pytest.raises(forkline.InvalidRequestError, match=r"ALL_PROXY .* got 'proxy.test:1080'"):
        select_proxy(urlsplit("http://node.test"))


def test_plain_request_goes_to_the_proxy(start_node, refusing_url, monkeypatch, proxy_loopback):
    proxy = start_node(acknowledge)
    monkeypatch.setenv("HTTP_PROXY", proxy.url.replace("//", "//user:p%40ss@"))
    with Client(f"{refusing_url}/prefix") as client:
        assert client.submit("r1", RECORD) == RECORD.record_id
    assert proxy.requests[0].path == f"{refusing_url}/prefix/v1/runs/r1/records"
    assert proxy.requests[0].headers["Proxy-Authorization"] == CREDENTIALS

    client = Client(refusing_url, use_proxy=False, connect_timeout_seconds=0.01)
    with client, pytest.raises(forkline.UnreachableError):
        client.submit("r1", RECORD)


def test_tls_is_tunneled(start_cluster, tls_settings, tunnel, monkeypatch, proxy_loopback):
    url, port = start_cluster(1, tls=tls_settings).urls[0], tunnel.server_address[1]
    monkeypatch.setenv("HTTPS_PROXY", f"http://user:p%40ss@127.0.0.1:{port}")
    with Client(url, ca_file=tls_settings.ca_file, token="private", failover_seconds=60) as client:
        client.create_run("r1")
        assert client.submit("r1", RECORD) == RECORD.record_id
    assert len(tunnel.heads) == 1
    assert "private" not in tunnel.heads[0]

    with Client(url) as client, pytest.raises(forkline.UnreachableError, match="CERTIFICATE"):
        client.get_run("r1")
    monkeypatch.setenv("HTTPS_PROXY", f"127.0.0.1:{port}")
    with Client(url) as client, pytest.raises(forkline.UnauthenticatedError, match="HTTP 407"):
        client.get_run("r1")


@pytest.mark.parametrize("body", [b"<html></html>", b'{"code": "gateway", "detail": "no"}'])
@pytest.mark.parametrize(
    ("status", "expected_error", "message"),
    [
        (308, forkline.InvalidRequestError, "308 Permanent Redirect .* 'https://moved.test/'"),
        (401, forkline.UnauthenticatedError, "401 Unauthorized from a proxy"),
        (413, forkline.LimitExceededError, "413 .* size limit"),
    ],
)
def test_reply_of_a_proxy_is_reported_as_it_is(start_node, body, status, expected_error, message):
    proxy = start_node(reply_with(encode_reply(status, body, "Location: https://moved.test/\r\n")))
    with Client(proxy.url) as client:
        with pytest.raises(expected_error, match=message):
            client.submit("r1", RECORD)
        with pytest.raises(expected_error, match=message):
            client.submit_many("r1", [RECORD])
    assert proxy.count_submissions() == 2

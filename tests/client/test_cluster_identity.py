"""A client gets its acknowledgements from one cluster, even if another has the same run."""

import asyncio
import contextlib
import http.client
import threading
from urllib.parse import urlsplit

import httpx
import msgspec
import pytest

import forkline
from forkline import AsyncClient, Client
from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ConnectionPool
from forkline.client.delivery import ClientSession
from forkline.client.exchange import ApiRequest
from forkline.schema import CLUSTER_ID_HEADER, RunInfo
from forkline.utils.url_digests import URL_DIGESTS_HEADER, compute_url_digest
from tests.client.scripted_node import encode_reply, reply_with, reply_with_problem
from tests.client.test_retries import ACKNOWLEDGEMENT, NO_HEDGING, RECORD, serve_run
from tests.cluster.helpers import wait_until


def format_header(cluster_id):
    return f"{CLUSTER_ID_HEADER}: {cluster_id}\r\n"


@pytest.mark.parametrize(
    ("own_id", "advertised_id", "is_used"),
    [("a", "a", True), ("a", "b", False), ("a", "", False), ("", "b", False), ("", "", False)],
)
def test_advertised_url_needs_the_same_cluster_id(start_node, own_id, advertised_id, is_used):
    advertised = start_node(serve_run(advertised_id))
    entry = start_node(serve_run(own_id, urls=[advertised.url]))

    async def list_urls():
        session = ClientSession([entry.url], ClientOptions(**NO_HEDGING))
        reply = await session.send(ApiRequest("GET", "/v1/runs/r1", has_document=True))
        session.nodes.add_run(reply.decode_document("", RunInfo))
        await asyncio.gather(*session.nodes._tasks)
        await session.close()
        return session.nodes.order_urls("r1")

    assert (advertised.url in asyncio.run(list_urls())) == is_used


def test_replaced_cluster_is_refused_until_the_client_is_closed(start_node):
    node = start_node(
        reply_with(encode_reply(200, ACKNOWLEDGEMENT, format_header("a"))),
        reply_with_problem(421, "wrong_cluster", format_header("b")),
        reply_with(encode_reply(200, ACKNOWLEDGEMENT, format_header("b"))),
    )
    with Client(node.url, **NO_HEDGING) as client:
        client.submit("r1", RECORD)
        with pytest.raises(forkline.ConflictError, match="belongs to cluster b"):
            client.submit("r1", RECORD)
        client.close()
        client.submit("r1", RECORD)
    assert [r.headers.get(CLUSTER_ID_HEADER) for r in node.requests] == [None, "a", None]


def test_client_keeps_its_cluster_on_another_event_loop(start_node):
    """A forked process gets a new loop in the same way."""
    node = start_node(reply_with(encode_reply(200, ACKNOWLEDGEMENT, format_header("a"))))
    client = AsyncClient(node.url, **NO_HEDGING)
    for _ in range(2):
        asyncio.run(client.submit("r1", RECORD))
    assert [r.headers.get(CLUSTER_ID_HEADER) for r in node.requests] == [None, "a"]


def test_concurrent_first_calls_are_acknowledged_by_one_cluster(start_node):
    barrier = threading.Barrier(2)

    def start_cluster_node(cluster_id):
        reply = encode_reply(200, ACKNOWLEDGEMENT, format_header(cluster_id))

        def reply_together(request):
            barrier.wait(30)
            return reply

        return start_node(reply_together, reply_with(reply))

    async def submit_twice():
        async with AsyncClient([node.url for node in nodes], **NO_HEDGING) as client:
            await asyncio.gather(client.submit("r1", RECORD), client.submit("r2", RECORD))

    nodes = [start_cluster_node(cluster_id) for cluster_id in "ab"]
    asyncio.run(submit_twice())
    assert sorted(node.count_submissions() for node in nodes) == [1, 2]


def build_alias(url):
    return url.replace("127.0.0.1", "localhost")


def test_new_client_probes_only_urls_that_the_cluster_does_not_advertise(
    cluster, run_id, paused_url, monkeypatch
):
    async def find_other_cluster(pool, own_url, details):
        probed_digests.update(details["unknown_url_digests"])
        return await find_unpatched(pool, own_url, details)

    def list_probed_urls(urls):
        probed_digests.clear()
        with Client(urls, timeout_seconds=120) as client:
            client.create_run(run_id)
        return [url for url in urls if compute_url_digest(url) in probed_digests]

    probed_digests, find_unpatched = set(), ConnectionPool._find_other_cluster
    monkeypatch.setattr(ConnectionPool, "_find_other_cluster", find_other_cluster)
    # An ingress that started before its peers learns of them at its first refusal.
    wait_until(lambda: not any(list_probed_urls(cluster.urls) for _ in range(20)))
    wait_until(lambda: list_probed_urls([*cluster.urls, paused_url]) == [paused_url])
    aliases = [*map(build_alias, cluster.urls)]
    assert list_probed_urls(aliases) == aliases


def test_concurrent_first_calls_share_their_probes(monkeypatch):
    async def record_probe(pool, url, path, timeout_seconds):
        probed_urls.append(url)

    async def check_concurrently():
        pool, digests = ConnectionPool(ClientOptions(), urls), [*map(compute_url_digest, urls)]
        details = {"unknown_url_digests": digests, "cluster_id": "a"}
        await asyncio.gather(*(pool._find_other_cluster(urls[0], details) for _ in range(50)))

    urls, probed_urls = [f"http://node-{index}" for index in range(3)], []
    monkeypatch.setattr(ConnectionPool, "probe", record_probe)
    asyncio.run(check_concurrently())
    assert probed_urls == urls[1:]


def test_urls_of_two_clusters_do_not_split_a_run(start_cluster, run_id):
    urls = [start_cluster(1).urls[0] for _ in range(2)]
    for url in urls:
        httpx.put(f"{url}/v1/runs/{run_id}", timeout=120).raise_for_status()
    for given_urls in [urls, [urls[0], build_alias(urls[1])], [*map(build_alias, urls)]] * 10:
        client = Client(given_urls, **NO_HEDGING)
        with client, pytest.raises(forkline.ConflictError, match="different clusters"):
            client.submit(run_id, RECORD)
    results = [httpx.get(f"{url}/v1/runs/{run_id}/result", timeout=120).json() for url in urls]
    assert [result["record_count"] for result in results] == [0, 0]


@pytest.mark.parametrize("padding_size", [0, 60_000])
def test_refusal_of_unknown_urls_leaves_the_connection_open(cluster, run_id, padding_size):
    """With TLS, the repetition would otherwise wait in the node's queue of handshakes again."""
    with Client(cluster.urls) as client:
        client.create_run(run_id)
    body = msgspec.json.encode(RECORD.to_dict()) + b" " * padding_size
    connection = http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc, timeout=30)
    with contextlib.closing(connection):
        for headers in {URL_DIGESTS_HEADER: compute_url_digest("http://unknown")}, {}:
            connection.request("POST", f"/v1/runs/{run_id}/records", body, headers)
            reply = connection.getresponse()
            assert (b"unknown_url_digests" in reply.read()) == bool(headers)
            assert not reply.will_close
            with Client(cluster.urls) as client:
                assert client.get_run(run_id).received_count == (not headers)

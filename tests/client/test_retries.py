"""Failover, hedging, backoff, and the difference between failure and an unknown outcome."""

import asyncio
import math
import socket
import threading
import time

import pytest

import forkline
from forkline import AsyncClient, Client, Record
from forkline.client import batches, delivery
from forkline.client.connection_pool import CONNECT_TIMEOUT_SECONDS
from forkline.errors import WrongClusterError
from forkline.utils.url_digests import URL_DIGESTS_HEADER, compute_url_digest
from tests.client.scripted_node import (
    acknowledge,
    build_run_document,
    encode_reply,
    reply_with,
    reply_with_problem,
    reply_with_stream,
)
from tests.cluster.helpers import generate_records, wait_until

RECORD = Record("worker", 0.5, 100.0, 10, ["case"])
ACKNOWLEDGEMENT = b'{"record_ids": ["%b"]}' % RECORD.record_id.encode()
# Long enough that a slow test machine never looks like a paused node.
NO_HEDGING = {"failover_seconds": 60.0}


@pytest.mark.parametrize("faulty_fixture", ["refusing_url", "paused_url"])
def test_every_submission_survives_a_faulty_node(start_node, request, faulty_fixture):
    node = start_node(acknowledge)
    # Shorter than the read timeout, so only hedging can pass a paused node.
    with Client([request.getfixturevalue(faulty_fixture), node.url], timeout_seconds=10) as client:
        assert [client.submit("r1", RECORD) for _ in range(6)] == [RECORD.record_id] * 6
    assert node.count_submissions() == 6


def test_node_that_accepts_no_connection_is_hedged_without_a_probe(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "HEDGE_DELAY_SECONDS", 3600)
    monkeypatch.setattr(delivery.HedgeBudget, "take_hedge", lambda _: False)
    monkeypatch.setattr(delivery.NodeSelector, "watch_liveness", lambda *_: None)
    node = start_node(acknowledge)
    # Linux drops a SYN once the queue of a listener is full.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", node.url]
        with Client(urls, timeout_seconds=CONNECT_TIMEOUT_SECONDS - 1) as client:
            assert {client.submit("r1", RECORD) for _ in urls} == {RECORD.record_id}


def test_failed_node_is_avoided_until_it_reports_ready(start_node, monkeypatch):
    monkeypatch.setattr("forkline.client.node_selector.RECOVERY_PROBE_INTERVAL_SECONDS", 3600)
    faulty, healthy = start_node(reply_with_problem(503, "unavailable")), start_node(acknowledge)
    with Client([faulty.url, healthy.url], **NO_HEDGING) as client:
        for _ in range(10):
            client.submit("r1", RECORD)
    assert (faulty.count_submissions(), healthy.count_submissions()) == (1, 10)


def test_recovered_node_is_used_again(start_node, monkeypatch):
    monkeypatch.setattr("forkline.client.node_selector.RECOVERY_PROBE_INTERVAL_SECONDS", 0.01)
    recovered = start_node(reply_with_problem(503, "unavailable"), acknowledge)
    with Client([recovered.url, start_node(acknowledge).url]) as client:
        wait_until(
            lambda: client.submit("r1", RECORD) and recovered.count_submissions() > 2,
            "the node receives submissions again",
        )


def test_slow_node_that_answers_probes_is_not_hedged(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "HEDGE_DELAY_SECONDS", 3600)
    # The budget's first hedge is due after three times `failover_seconds`, just as the reply is.
    monkeypatch.setattr(delivery.HedgeBudget, "take_hedge", lambda _: False)

    def acknowledge_slowly(request):
        time.sleep(1.5)
        return acknowledge(request)

    nodes = [start_node(acknowledge_slowly) for _ in range(2)]
    with Client([node.url for node in nodes], failover_seconds=0.5) as client:
        client.submit("r1", RECORD)
    assert sum(node.count_submissions() for node in nodes) == 1


def test_change_of_state_is_not_hedged_for_being_slower_than_usual(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "HEDGE_DELAY_SECONDS", 3600)
    monkeypatch.setattr(
        "forkline.client.node_selector.NodeSelector.watch_liveness", lambda *_: None
    )

    def answer(request):
        time.sleep(0.5 if request.method == "PUT" else 0)
        return encode_reply(204, b"") if request.method == "PUT" else acknowledge(request)

    nodes = [start_node(answer) for _ in range(2)]
    with Client([node.url for node in nodes]) as client:
        client.submit("r1", RECORD)
        client.drain_node("node-0")
    assert sum(request.method == "PUT" for node in nodes for request in node.requests) == 1


def test_node_that_answers_only_probes_is_hedged_after_a_delay(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "HEDGE_DELAY_SECONDS", 0.1)
    release = threading.Event()
    isolated = start_node(lambda request: release.wait() and b"")
    with Client([isolated.url, start_node(acknowledge).url], timeout_seconds=10) as client:
        assert {client.submit("r1", RECORD) for _ in range(2)} == {RECORD.record_id}
    release.set()
    assert isolated.count_submissions() >= 1


def test_retry_after_delays_every_node(start_node):
    arrival_times = []

    def refuse_first(request):
        arrival_times.append(request.received_at)
        refuse = reply_with_problem(429, "overloaded", "Retry-After: 0.3\r\n")
        return (refuse if len(arrival_times) == 1 else acknowledge)(request)

    with Client([start_node(refuse_first).url for _ in range(2)], **NO_HEDGING) as client:
        client.submit("r1", RECORD)
    assert arrival_times[1] - arrival_times[0] >= 0.3


def test_backoff_bounds_the_attempt_count(start_node):
    node = start_node(reply_with_problem(503, "unavailable"))
    with Client(node.url, timeout_seconds=1) as client, pytest.raises(forkline.UnavailableError):
        client.submit("r1", RECORD)
    assert 1 <= node.count_submissions() < 20


OVERLOADED = reply_with_problem(429, "overloaded")
DISCONNECTED = reply_with(b"")


@pytest.mark.parametrize(
    ("handlers", "expected_error"),
    [
        ([OVERLOADED], forkline.OverloadedError),
        ([DISCONNECTED], forkline.UnavailableError),
        # The first attempt may have been stored, so the later refusals prove nothing.
        ([DISCONNECTED, OVERLOADED], forkline.UnavailableError),
    ],
)
def test_deadline_error_says_whether_the_outcome_is_known(start_node, handlers, expected_error):
    # The long Retry-After keeps an attempt from being in flight at the deadline.
    delayed = reply_with_problem(429, "overloaded", "Retry-After: 60\r\n")
    node = start_node(*(delayed if handler is OVERLOADED else handler for handler in handlers))
    with Client(node.url, timeout_seconds=1) as client, pytest.raises(expected_error) as raised:
        client.submit("r1", RECORD)
    assert ("outcome is unknown" in str(raised.value)) == (DISCONNECTED in handlers)


def test_refused_connection_is_a_definite_failure(refusing_url):
    client = Client(refusing_url, timeout_seconds=3600, connect_timeout_seconds=0.1)
    with client, pytest.raises(forkline.UnreachableError, match="connection refused"):
        client.submit("r1", RECORD)


def test_refused_connection_is_definite_at_the_deadline_too(refusing_url):
    for _ in range(20):
        client = Client(refusing_url, timeout_seconds=0.001)
        with client, pytest.raises(forkline.UnreachableError):
            client.submit("r1", RECORD)


def test_silent_node_is_an_unknown_outcome(paused_url):
    client = Client(paused_url, timeout_seconds=1)
    with client, pytest.raises(forkline.UnavailableError, match="outcome is unknown"):
        client.submit("r1", RECORD)


def test_rejection_is_not_retried(start_node):
    node = start_node(reply_with_problem(403, "forbidden"))
    with Client(node.url) as client, pytest.raises(forkline.ForbiddenError, match="scripted"):
        client.submit("r1", RECORD)
    assert node.count_submissions() == 1


def test_internal_error_is_tried_once_on_each_node(start_node):
    nodes = [start_node(reply_with_problem(500, "internal_error")) for _ in range(3)]
    client = Client([node.url for node in nodes], **NO_HEDGING)
    with client, pytest.raises(forkline.ForklineError, match="scripted internal_error"):
        client.submit("r1", RECORD)
    assert [node.count_submissions() for node in nodes] == [1, 1, 1]


@pytest.mark.parametrize(
    "first_reply",
    [
        b"",
        b"SSH-2.0-OpenSSH\r\n",
        encode_reply(502, b"<html>Bad Gateway</html>"),
        encode_reply(200, ACKNOWLEDGEMENT, "Connection: close\r\n")[:-5],
    ],
)
def test_broken_reply_is_retried(start_node, first_reply):
    node = start_node(reply_with(first_reply), acknowledge)
    with Client(node.url) as client:
        assert client.submit("r1", RECORD) == RECORD.record_id
    assert node.count_submissions() == 2


@pytest.mark.parametrize(
    "handler",
    [
        reply_with(b"HTTP/1.1 100 Continue\r\n\r\n" + encode_reply(200, ACKNOWLEDGEMENT)),
        reply_with(b"HTTP/1.0 200 OK\r\nConnection: close\r\n\r\n" + ACKNOWLEDGEMENT),
        reply_with_stream(ACKNOWLEDGEMENT[:9], ACKNOWLEDGEMENT[9:]),
    ],
)
def test_every_http_framing_is_understood(start_node, handler):
    node = start_node(handler)
    with Client(node.url) as client:
        assert [client.submit("r1", RECORD) for _ in range(2)] == [RECORD.record_id] * 2


@pytest.mark.parametrize("body", [b"<html>Welcome</html>", b'{"record_ids": []}'])
def test_foreign_success_is_not_an_acknowledgement(start_node, body):
    node = start_node(reply_with(encode_reply(200, body)))
    with Client(node.url) as client, pytest.raises(forkline.ForklineError):
        client.submit("r1", RECORD)


def test_connection_is_reused_and_carries_the_token_and_path_prefix(start_node):
    node = start_node(acknowledge)
    with Client(f"{node.url}/proxy/", token="secret-token\n", **NO_HEDGING) as client:
        for _ in range(3):
            client.submit("a:b+c@d", RECORD)
    assert len({request.client_port for request in node.requests}) == 1
    assert node.requests[0].path == "/proxy/v1/runs/a:b+c@d/records"
    assert node.requests[0].headers["Authorization"] == "Bearer secret-token"


def test_export_yields_whole_lines(start_node):
    node = start_node(reply_with_stream(b"a", b"b\nc", b"d\n", b"x" * 5_000_000 + b"\n"))
    with Client(node.url) as client:
        chunks = list(client.export_ndjson("r1"))
    assert all(chunk.endswith(b"\n") for chunk in chunks)
    assert b"".join(chunks) == b"ab\ncd\n" + b"x" * 5_000_000 + b"\n"


@pytest.mark.parametrize(
    "handler", [reply_with_stream(b"a\n", is_complete=False), reply_with_stream(b"a\nb")]
)
def test_truncated_export_raises(start_node, handler):
    client = Client(start_node(handler).url)
    with client, pytest.raises(forkline.UnavailableError, match="incomplete"):
        list(client.export_ndjson("r1"))


def serve_run(cluster_id="own", **fields):
    document, headers = build_run_document(**fields), f"Forkline-Cluster-Id: {cluster_id}\r\n"
    return lambda request: (
        acknowledge(request) if request.method == "POST" else encode_reply(200, document, headers)
    )


def test_own_nodes_of_a_run_are_preferred_once_verified(start_node, refusing_url):
    owner, other_cluster = start_node(serve_run()), start_node(serve_run("other"))
    entry = start_node(serve_run(urls=[owner.url, other_cluster.url, refusing_url, "http://a b"]))
    with Client(entry.url, **NO_HEDGING) as client:
        client.create_run("r1")
        wait_until(lambda: client.submit("r1", RECORD) and owner.count_submissions(), "it is used")
        wait_until(lambda: other_cluster.requests, "the other cluster is probed")
        forwarded_count = entry.count_submissions()
        for _ in range(10):
            client.submit("r1", RECORD)
    assert entry.count_submissions() == forwarded_count
    assert other_cluster.count_submissions() == 0


def test_client_can_be_confined_to_its_urls(start_node):
    owner = start_node(serve_run())
    with Client(start_node(serve_run(urls=[owner.url])).url, use_run_nodes=False) as client:
        client.create_run("r1")
        for _ in range(10):
            client.submit("r1", RECORD)
    assert owner.requests == []


def test_unfinished_upload_names_the_timeout(paused_url):
    client = Client(paused_url, timeout_seconds=1)
    with client, pytest.raises(forkline.UnavailableError, match="higher timeout_seconds"):
        client.submit("r1", {"worker_id": "w", "scores": {f"t{n}": 1 for n in range(20_000)}})


def test_node_that_may_be_a_restored_copy_is_asked_again(start_node, refusing_url):
    copy_flags = iter([None, True])

    def refuse_unknown_urls(request):
        if URL_DIGESTS_HEADER not in request.headers:
            return acknowledge(request)
        problem = {
            "code": WrongClusterError.code,
            "detail": "a URL is unknown",
            "cluster_id": "copy",
            "unknown_url_digests": [compute_url_digest(refusing_url)],
            "is_restored_copy": next(copy_flags),
        }
        return encode_reply(WrongClusterError.status, problem)

    client = Client([refusing_url, start_node(refuse_unknown_urls).url], **NO_HEDGING)
    with client, pytest.raises(WrongClusterError, match="cluster promote"):
        client.submit("r1", RECORD)


LOSE_REPLY = reply_with(b"")
TRANSIENT_REFUSALS = [
    (401, "unauthenticated"),
    (403, "forbidden"),
    (404, "run_not_found"),
    (413, "limit_exceeded"),
]


@pytest.mark.parametrize(("status", "code"), TRANSIENT_REFUSALS)
def test_refusal_after_a_lost_reply_is_an_unknown_outcome(start_node, status, code):
    node = start_node(LOSE_REPLY, reply_with_problem(status, code))
    with Client(node.url, **NO_HEDGING) as client:
        with pytest.raises(forkline.UnavailableError, match=f"scripted {code}"):
            client.submit("r1", RECORD)
        with pytest.raises(forkline.ForklineError) as raised:
            client.submit("r1", RECORD)
    assert raised.value.code == code


def test_refusal_of_a_hedge_is_an_unknown_outcome(start_node):
    first_request, release = threading.Lock(), threading.Event()

    def hold_first(request):
        if first_request.acquire(blocking=False):
            release.wait()
        return reply_with_problem(401, "unauthenticated")(request)

    try:
        client = Client([start_node(hold_first).url for _ in range(2)])
        with client, pytest.raises(forkline.UnavailableError, match="scripted unauthenticated"):
            client.unpin_run("r1")
    finally:
        release.set()


@pytest.mark.parametrize(
    ("status", "code"), [(422, "invalid_record"), (413, "limit_exceeded"), (410, "run_deleted")]
)
def test_refusal_that_holds_for_every_attempt_stays_definite(start_node, status, code):
    problem = {"code": code, "detail": "scripted", "field": "metadata"}
    node = start_node(LOSE_REPLY, reply_with(encode_reply(status, problem)))
    with Client(node.url, **NO_HEDGING) as client, pytest.raises(forkline.ForklineError) as raised:
        client.submit("r1", RECORD)
    assert raised.value.code == code


def test_truncated_problem_document_is_a_lost_reply(start_node):
    headers = "Content-Type: application/problem+json\r\nConnection: close\r\n"
    reply = encode_reply(409, {"code": "run_sealed", "detail": "scripted"}, headers)
    node = start_node(reply_with(reply[:-10]), reply_with(reply))
    with Client(node.url, **NO_HEDGING) as client, pytest.raises(forkline.RunSealedError):
        client.submit("r1", RECORD)


def submit_blocking(url, records):
    with Client(url, **NO_HEDGING) as client:
        client.submit_many("r1", records)


def submit_async(url, records):
    async def submit_records():
        async with AsyncClient(url, **NO_HEDGING) as client:
            await client.submit_many("r1", records)

    asyncio.run(submit_records())


@pytest.mark.parametrize("submit_records", [submit_blocking, submit_async])
def test_earlier_batches_are_stored_when_the_input_raises(start_node, monkeypatch, submit_records):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    records, has_reached_error = generate_records(3), threading.Event()

    def iterate_records():
        yield from records[:2]
        has_reached_error.set()
        yield records[2] | {"estimate": math.nan}

    def refuse_after_error(request):
        has_reached_error.wait()
        return reply_with_problem(429, "overloaded", "Retry-After: 0.2\r\n")(request)

    node = start_node(refuse_after_error, acknowledge)
    with pytest.raises(forkline.InvalidRecordError, match="record 2"):
        submit_records(node.url, iterate_records())
    assert [request.body for request in node.requests] == [batches.encode_json(records[0])] * 2

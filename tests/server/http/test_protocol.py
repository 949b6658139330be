"""HTTP/1.1 conformance, on raw sockets."""

import json
import socket
import time

import h11
import pytest

from forkline.errors import OverloadedError, RunNotFoundError, RunSealedError, UnavailableError
from forkline.settings import MIB
from tests.cluster.helpers import wait_until
from tests.server.harness import (
    compute_record_id,
    encode_get,
    encode_head,
    encode_submission,
    make_record,
    run_server,
)

RECORD = make_record()
BODY = json.dumps(RECORD).encode()
ACKNOWLEDGED = (200, {"record_ids": [compute_record_id(RECORD)]})
CHUNKED = (
    encode_head(None)
    + b"4\r\n\r\n\r\n\r\n5;name=value\r\n%b\r\n%x\r\n%b\r\n" % (BODY[:5], len(BODY) - 5, BODY[5:])
    + b"0\r\nChecksum: 1\r\n\r\n"
)


@pytest.mark.parametrize("request_bytes", [encode_submission(RECORD), CHUNKED])
def test_request_split_at_every_offset_is_followed_by_the_next(server, request_bytes):
    client = server.connect()
    for offset in range(1, len(request_bytes)):
        client.send(request_bytes[:offset])
        time.sleep(0.001)  # lets the server read the first part alone
        client.send(request_bytes[offset:] + encode_get(b"/healthz"))
        assert client.read_json() == ACKNOWLEDGED
        assert client.read_json() == (200, {"status": "ok"})


def test_pipelined_requests_are_answered_in_order(server):
    records = [make_record(index, id_count=30) for index in range(400)]
    client = server.connect()
    client.send(b"".join(encode_submission(record) + encode_get(b"/absent") for record in records))
    for record in records:
        assert client.read_json() == (200, {"record_ids": [compute_record_id(record)]})
        assert client.read_response()[0] == 404


def test_no_response_precedes_durability(server):
    server.services.held_futures = []
    client = server.connect()
    client.send(encode_submission(RECORD))
    wait_until(lambda: server.services.held_futures)
    client.send(encode_get(b"/healthz"))
    client.socket.settimeout(0.1)
    with pytest.raises(TimeoutError):
        client.socket.recv(1)
    client.socket.settimeout(30)
    server.services.release_submissions()
    assert client.read_json() == ACKNOWLEDGED
    assert client.read_response()[0] == 200


@pytest.mark.parametrize("request_count", [1, 3])
def test_half_closed_client_gets_every_response(server, request_count):
    server.services.held_futures = []
    client = server.connect()
    client.send(encode_submission(RECORD) * request_count)
    client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: server.services.held_futures)
    server.services.release_submissions()
    for _ in range(request_count):
        assert client.read_json() == ACKNOWLEDGED
    assert client.is_closed_by_server()


@pytest.mark.parametrize("request_bytes", [encode_head(len(BODY) + 1) + BODY, CHUNKED[:-2]])
def test_truncated_body_is_not_submitted(server, request_bytes):
    client = server.connect()
    client.send(request_bytes)
    client.socket.shutdown(socket.SHUT_WR)
    assert client.is_closed_by_server()
    assert server.services.submissions == []


def test_expect_continue_is_answered_before_the_body(server):
    client = server.connect()
    client.send(encode_head(len(BODY), b"Expect: 100-Continue\r\n"))
    assert client.read_response()[0] == 100
    client.send(BODY)
    assert client.read_json() == ACKNOWLEDGED


def test_upgrade_offer_is_ignored(server):
    client = server.connect()
    client.send(encode_submission(RECORD, b"Connection: Upgrade\r\nUpgrade: h2c\r\n") * 2)
    assert [client.read_json(), client.read_json()] == [ACKNOWLEDGED] * 2


def test_empty_line_between_requests_is_ignored(server):
    client = server.connect()
    for _ in range(3):
        client.send(encode_submission(RECORD) + b"\r\n")
        assert client.read_json() == ACKNOWLEDGED


def test_http_10_closes_unless_asked_to_keep_alive(server):
    client = server.connect()
    client.send(b"GET /healthz HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n")
    assert client.read_response()[1]["connection"] == "keep-alive"
    client.send(b"GET /healthz HTTP/1.0\r\n\r\n")
    assert client.read_response()[1]["connection"] == "close"
    assert client.is_closed_by_server()


@pytest.mark.parametrize("path", [b"/healthz", b"/absent", b"/v1/runs/r1/records"])
def test_head_has_the_headers_of_get_and_no_body(server, path):
    server.services.export_chunks = [b"a\n", b"b\n"]
    client = server.connect()
    client.send(encode_get(path, method=b"HEAD") + encode_get(path))
    head_status, head_headers, _ = client.read_response("HEAD")
    status, headers, body = client.read_response()
    assert (head_status, head_headers | {"date": ""}) == (status, headers | {"date": ""})
    assert body


def test_run_id_is_percent_decoded(server):
    client = server.connect()
    client.send(encode_submission(RECORD, run_id=b"a%3Ab%2bc+d"))
    assert client.read_json() == ACKNOWLEDGED
    assert server.services.submissions[0][0] == "a:b+c+d"


@pytest.mark.parametrize(
    ("request_bytes", "status", "code"),
    [
        (encode_get(b"/v1/absent"), 404, "not_found"),
        (encode_get(b"/static/..%2Fpage.py"), 404, "not_found"),
        (encode_get(b"http://localhost/v1/runs/r1"), 404, "run_not_found"),
        (encode_get(b"/v1/runs/r1/seal"), 405, "method_not_allowed"),
        (encode_get(b"/v1/runs/a%2Fb"), 422, "invalid_request"),
        (encode_get(b"/v1/runs/r1%0A"), 422, "invalid_request"),
        (encode_get(b"/v1/runs?limit=0"), 422, "invalid_request"),
        (encode_get(b"/v1/runs/r1/result?includes=record_ids"), 422, "invalid_request"),
        (encode_submission(RECORD | {"precision": 0}), 422, "invalid_record"),
        (encode_submission(RECORD | {"\ud800": 0}), 422, "invalid_record"),
        (encode_submission(RECORD, b"Content-Encoding: br\r\n"), 415, "unsupported_encoding"),
        (encode_submission(RECORD, b"Transfer-Encoding: chunked\r\n"), 400, "bad_request"),
        (encode_submission(RECORD, b"Content-Length: 1\r\n"), 400, "bad_request"),
        (encode_head(None, b"Transfer-Encoding: gzip\r\n"), 400, "bad_request"),
        (encode_head(None) + b"zz\r\n", 400, "bad_request"),
        (encode_head(-1), 400, "bad_request"),
        (b"GET / HTTP/1.1\r\n\r\n", 400, "bad_request"),
        (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 400, "bad_request"),
        (b"\x16\x03\x01\x02\x00\x01", 400, "bad_request"),
    ],
)
def test_invalid_request_gets_problem_details(server, request_bytes, status, code):
    client = server.connect()
    client.send(request_bytes)
    actual_status, headers, body = client.read_response()
    problem = json.loads(body)
    assert (actual_status, problem["status"], problem["code"]) == (status, status, code)
    assert headers["content-type"] == "application/problem+json"
    assert headers.get("allow") == ("POST" if status == 405 else None)
    assert server.services.submissions == []


@pytest.mark.parametrize("record_count", [1, 2000])
@pytest.mark.parametrize("error", [OverloadedError("queue full"), UnavailableError("no quorum")])
def test_retryable_error_keeps_the_connection(server, error, record_count):
    client = server.connect()
    server.services.submit_error = error
    client.send(encode_submission([RECORD] * record_count))
    status, headers, _ = client.read_response()
    assert (status, headers["retry-after"]) == (error.status, "1")
    server.services.submit_error = None
    client.send(encode_submission(RECORD))
    assert client.read_json() == ACKNOWLEDGED


def test_late_submission_lists_all_and_late_record_ids(server):
    records = [make_record(index) for index in range(3)]
    record_ids = [compute_record_id(record) for record in records]
    server.services.submit_error = RunSealedError("sealed", late_record_ids=record_ids[1:])
    client = server.connect()
    client.send(encode_submission(records))
    status, problem = client.read_json()
    assert (status, problem["code"]) == (409, "run_sealed")
    assert (problem["record_ids"], problem["late_record_ids"]) == (record_ids, record_ids[1:])


def test_unexpected_error_is_logged_and_not_disclosed(server, caplog):
    server.services.submit_error = KeyError("internal value")
    client = server.connect()
    client.send(encode_submission(RECORD))
    status, _, body = client.read_response()
    assert status == 500
    assert b"internal value" not in body
    assert "internal value" in caplog.text


@pytest.mark.parametrize("version", [b"1.0", b"1.1"])
@pytest.mark.parametrize("chunks", [[], [b"", b"a\n", b"", b"b\n" * MIB]])
def test_export_is_complete(server, version, chunks):
    server.services.export_chunks = chunks
    client = server.connect()
    client.send(encode_get(b"/v1/runs/r1/records").replace(b"1.1", version))
    status, headers, body = client.read_response()
    assert (status, headers["content-type"]) == (200, "application/x-ndjson")
    assert body == b"".join(chunks)


def test_export_failure_before_the_first_chunk_has_its_status(server):
    server.services.export_chunks = [RunNotFoundError("absent")]
    client = server.connect()
    client.send(encode_get(b"/v1/runs/r1/late_records"))
    assert client.read_response()[0] == 404


@pytest.mark.parametrize("version", [b"1.0", b"1.1"])
def test_export_failure_after_the_first_chunk_never_looks_complete(server, version):
    server.services.export_chunks = [b"a\n", UnavailableError("replica lost")]
    client = server.connect()
    client.send(encode_get(b"/v1/runs/r1/records").replace(b"1.1", version))
    with pytest.raises((ConnectionResetError, h11.RemoteProtocolError)):
        client.read_response()


def test_drain_finishes_requests_and_refuses_connections():
    with run_server(tick_seconds=60) as server:
        idle, uploading, waiting = server.connect(), server.connect(), server.connect()
        server.services.held_futures = []
        uploading.send(encode_submission(RECORD)[:-1])
        waiting.send(encode_submission(RECORD))
        wait_until(lambda: server.services.held_futures and server.http.count_connections() == 3)
        server.begin_drain()
        wait_until(lambda: is_refused(server.port))
        server.services.release_submissions()
        uploading.send(b"}")
        idle.send(encode_submission(RECORD))
        for client in (idle, uploading, waiting):
            status, headers, _ = client.read_response()
            assert (status, headers["connection"]) == (200, "close")
        server.thread.join(30)
        assert not server.thread.is_alive()


def is_refused(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0

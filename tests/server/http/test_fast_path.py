"""The compiled path serves ordinary submissions, under the same rules as the general path."""

import json
import socket
import time

import pytest

from forkline.errors import OverloadedError, RunSealedError
from forkline.records.score_policy import ScorePolicy
from forkline.server.http import fast_path
from forkline.tokens import create_token
from tests.cluster.helpers import wait_until
from tests.server.harness import (
    compute_record_id,
    encode_get,
    encode_head,
    encode_submission,
    make_record,
    run_server,
)
from tests.server.test_metrics import scrape_metrics

RECORD = make_record()
BODY = json.dumps(RECORD).encode()
SUBMISSION = encode_submission(RECORD)
ACKNOWLEDGEMENT = (200, {"record_ids": [compute_record_id(RECORD)]})
FAST_TICKS = {"tick_seconds": 0.02, "idle_ticks": 10, "read_ticks": 10}


def exchange(client, request_bytes):
    client.send(request_bytes)
    return client.read_json()


def create_template(server, request_bytes=SUBMISSION):
    assert exchange(server.connect(), request_bytes)[0] == 200


def submit_together(server, bodies):
    clients = [server.connect() for _ in bodies]
    with server.block_loop():
        for client, body in zip(clients, bodies, strict=True):
            client.send(encode_submission(body))
    return [client.read_json() for client in clients]


def test_heads_that_differ_in_size_and_trace_id_share_a_template(server):
    client = server.connect()
    for index in range(5):
        record = make_record(index, id_count=index + 1)
        request_bytes = encode_submission(record, b"X-Request-Id: %d\r\n" % index)
        assert exchange(client, request_bytes) == (200, {"record_ids": [compute_record_id(record)]})
    assert server.converted_count == 4


def test_connection_returns_from_the_general_path(server):
    client = server.connect()
    requests = [SUBMISSION, encode_get(b"/healthz"), encode_submission({}), SUBMISSION]
    assert [exchange(client, item)[0] for item in requests] == [200, 200, 422, 200]
    assert server.converted_count == 1


def test_expect_continue_is_answered(server):
    head = encode_head(len(BODY), b"Expect: 100-continue\r\n")
    client = server.connect()
    for _ in range(2):
        client.send(head)
        assert client.read_response()[0] == 100
        assert exchange(client, BODY) == ACKNOWLEDGEMENT
    assert server.converted_count == 1


def test_requests_of_one_poll_share_a_submission_and_get_their_own_ids(server):
    create_template(server)
    bodies = [[make_record(10 * size + index) for index in range(size)] for size in (1, 1, 3, 2)]
    bodies[1] = [make_record(99)]
    assert submit_together(server, bodies) == [
        (200, {"record_ids": list(map(compute_record_id, body))}) for body in bodies
    ]
    assert [len(records) for _, records in server.services.submissions[1:]] == [2, 3, 2]
    samples = scrape_metrics(server)
    assert samples["forkline_records_acknowledged_total",] == 8
    assert samples["forkline_http_requests_total", "submit_records", "200"] == 5
    assert samples["forkline_http_request_duration_seconds_count", "submit_records"] == 5
    assert samples["forkline_http_connections_accepted_total",] == 6
    body_size = len(BODY) + sum(len(json.dumps(body)) for body in bodies)
    assert samples["forkline_submitted_bytes_total",] == body_size


def test_record_outside_the_score_range_fails_only_its_request(server):
    create_template(server)
    server.services.score_policy = ScorePolicy(score_range=(0, 1))
    responses = submit_together(server, [RECORD, RECORD | {"estimate": 2}, RECORD])
    assert [responses[0], responses[2]] == [ACKNOWLEDGEMENT] * 2
    assert (responses[1][0], responses[1][1]["index"]) == (422, 0)
    assert server.converted_count == 3


def test_late_record_fails_only_its_request(server):
    create_template(server)
    late_ids = [compute_record_id(make_record(1))]
    server.services.submit_error = RunSealedError("sealed", late_record_ids=late_ids)
    on_time, (status, problem) = submit_together(server, [RECORD, make_record(1)])
    assert on_time == ACKNOWLEDGEMENT
    assert (status, problem["record_ids"], problem["late_record_ids"]) == (409, late_ids, late_ids)
    assert server.converted_count == 2


def test_overload_refuses_the_group_and_keeps_its_connections(server):
    create_template(server)
    server.services.submit_error = OverloadedError("queue full")
    assert [status for status, _ in submit_together(server, [RECORD] * 3)] == [429] * 3
    assert server.http.count_connections() == 4


def test_token_expires_although_its_head_has_a_template():
    with run_server("secret", tick_seconds=0.01) as server:
        while not server.converted_count:  # A loaded machine can take longer than the token lasts.
            expires_at = time.time() + 0.5
            token = create_token("secret", "submit", "r1", expires_at).encode()
            request_bytes = encode_submission(RECORD, b"Authorization: Bearer %b\r\n" % token)
            for _ in range(2):
                exchange(server.connect(), request_bytes)
        wait_until(lambda: time.time() > expires_at)
        assert exchange(server.connect(), request_bytes)[0] == 401
        assert exchange(server.connect(), SUBMISSION)[0] == 401


def test_tokens_that_differ_only_in_expiry_share_a_template():
    def get_status(token):
        headers = b"Authorization: Bearer %b\r\n" % token.encode()
        return exchange(server.connect(), encode_submission(RECORD, headers))[0]

    now = time.time()
    with run_server("secret") as server:
        for expires_at in (now + 100, now + 200.5, int(now) + 300, None):
            assert get_status(create_token("secret", "submit", "r1", expires_at)) == 200
        for expires_at in (now - 1, -4e9, 4e-9, 0):
            assert get_status(create_token("secret", "submit", "r1", expires_at)) == 401
        assert get_status(create_token("other secret", "submit", "r1", now + 100)) == 401
        assert get_status(create_token("secret", "submit", "r11", now + 100)) == 403
        assert get_status(create_token("secret", "read", "r1", now + 100)) == 403
        token = create_token("secret", "submit", "r1", now + 100)
        for index, character in enumerate(token):
            replacement = "B" if character == "A" else "A"
            assert get_status(token[:index] + replacement + token[index + 1 :]) == 401
        assert server.converted_count == 3


def test_full_template_table_starts_again(server, monkeypatch):
    monkeypatch.setattr(fast_path, "MAX_TEMPLATE_COUNT", 4)
    client = server.connect()
    run_ids = [f"r{index}" for index in [*range(10), *range(10)] for _ in range(2)]
    for run_id in run_ids:
        assert exchange(client, encode_submission(RECORD, run_id=run_id.encode()))[0] == 200
    assert [run_id for run_id, _ in server.services.submissions] == run_ids
    assert server.converted_count == 20


def test_stalled_body_and_idle_connection_time_out():
    with run_server(**FAST_TICKS) as server:
        create_template(server)
        idle, stalled = server.connect(), server.connect()
        stalled.send(SUBMISSION[:-1])
        assert exchange(idle, SUBMISSION) == ACKNOWLEDGEMENT
        assert stalled.read_response()[0] == 408
        assert idle.is_closed_by_server()


def test_submission_holds_budget_until_it_is_durable_even_if_its_client_left(server):
    create_template(server)
    server.services.held_futures = []
    server.connect().send(SUBMISSION)
    wait_until(lambda: server.services.held_futures)
    server.close_clients()
    wait_until(lambda: server.http.count_connections() == 1)
    assert (server.converted_count, server.http.count_buffered_bytes()) == (1, len(BODY))
    server.services.release_submissions()


def test_responses_that_fill_the_socket_arrive_whole(server):
    create_template(server)
    check_unread_responses(server, server.connect())


def check_unread_responses(server, client):
    records = [make_record(index, id_count=1) for index in range(1000)]
    request_bytes = encode_submission(records)
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
    sent_count = 0
    while not server.http.unsent_bytes:
        client.send(request_bytes)
        sent_count += 1
        wait_until(lambda count=sent_count: server.converted_count == count)
        wait_until(lambda: not server.http.count_buffered_bytes())
        with server.block_loop():
            pass
    expected = (200, {"record_ids": list(map(compute_record_id, records))})
    assert [client.read_json() for _ in range(sent_count)] == [expected] * sent_count


@pytest.mark.parametrize("is_pipelined", [False, True])
def test_drain_answers_and_closes(is_pipelined):
    with run_server() as server:
        create_template(server)
        server.services.held_futures = []
        client = server.connect()
        client.send(SUBMISSION)
        wait_until(lambda: server.services.held_futures)
        client.send(SUBMISSION * is_pipelined)
        server.begin_drain()
        server.services.release_submissions()
        status, headers, _ = client.read_response()
        assert (status, headers["connection"], server.converted_count) == (200, "close", 1)
        assert client.is_closed_by_server()


def test_requests_of_several_polls_are_held_as_one_submission_until_the_append():
    with run_server() as server:
        clients = [server.connect() for _ in range(5)]
        clients[0].send(encode_submission(make_record()))  # The general path makes the template.
        assert clients[0].read_response()[0] == 200
        server.services.append_delay_seconds = 3600
        for index, client in enumerate(clients[:-1]):
            client.send(encode_submission(make_record(index)))
            wait_until(lambda index=index: server.http.poll_state["request_count"] == index + 1)
        server.services.append_delay_seconds = 0
        clients[-1].send(encode_submission(make_record(4)))
        for index, client in enumerate(clients):
            assert client.read_json() == (
                200,
                {"record_ids": [compute_record_id(make_record(index))]},
            )
        assert [len(records) for _, records in server.services.submissions] == [1, 5]


def test_held_request_is_submitted_without_a_further_arrival():
    with run_server() as server:
        server.services.append_delay_seconds = 0.05
        client = server.connect()
        for index in range(3):
            client.send(encode_submission(make_record(index)))
            assert client.read_response()[0] == 200
        assert server.converted_count == 2


def test_held_requests_are_appended_early_once_a_pool_of_connections_is_exhausted():
    with run_server() as server:
        clients = [server.connect() for _ in range(80)]
        for client in clients:
            assert exchange(client, SUBMISSION) == ACKNOWLEDGEMENT
        server.services.append_delay_seconds = 3600
        for client in clients[:75]:
            client.send(SUBMISSION)
        wait_until(lambda: server.http.poll_state["request_count"] == 75)
        assert server.services.early_send_count == 0
        clients[75].send(SUBMISSION)
        assert [client.read_json() for client in clients[:76]] == [ACKNOWLEDGEMENT] * 76
        wait_until(lambda: server.services.early_send_count == 1)


def test_only_accepted_digests_take_the_fast_path(server):
    def get_status(digests):
        client = server.connect()
        client.send(encode_submission(make_record(), b"Forkline-Url-Digests: %b\r\n" % digests))
        return client.read_response()[0]

    known_digests = {"00000a", "00000b"}
    server.http.application._list_unknown_digests = lambda digests: [*{*digests} - known_digests]
    assert [get_status(b"00000a,00000b") for _ in range(3)] == [200] * 3
    assert server.converted_count >= 2
    assert [get_status(b"00000a,00000c") for _ in range(3)] == [421] * 3
    known_digests.add("00000c")
    assert get_status(b"00000a,00000c") == 200
    assert len(server.services.submissions) == 4

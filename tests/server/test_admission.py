"""Sharing of an ingress process between runs, and refusal by queueing delay."""

import json
import socket
import time

from tests.server.harness import encode_get, encode_submission, make_record, run_server

# A burst of these take many quanta to parse, and each fits a socket's buffers.
COSTLY_BODY = [make_record(index, id_count=1) for index in range(300)]
BUSY_SUBMISSION = encode_submission(COSTLY_BODY, run_id=b"busy")
QUIET_SUBMISSION = encode_submission(make_record(), run_id=b"quiet")
BUSY_COUNT = 200


def send_burst(server):
    """Return the statuses of a busy run's requests, and then of two that queue behind them."""
    requests = [BUSY_SUBMISSION] * BUSY_COUNT + [QUIET_SUBMISSION, encode_get(b"/readyz")]
    clients = [server.connect() for _ in requests]
    for client, request_bytes in zip(clients[-3:], requests[-3:], strict=True):
        client.send(request_bytes)
        assert client.read_response()[0] == 200
    server.services.submissions.clear()
    with server.block_loop():
        for client, request_bytes in zip(clients, requests, strict=True):
            client.send(request_bytes)
    return [client.read_response()[0] for client in clients]


def count_records(submissions):
    return sum(len(records) for _, records in submissions)


def test_short_burst_is_served_and_a_quiet_run_overtakes_it():
    with run_server(target_queue_delay_seconds=0, burst_seconds=3600) as server:
        assert send_burst(server) == [200] * (BUSY_COUNT + 2)
        submissions = server.services.submissions
        quiet_index = [run_id for run_id, _ in submissions].index("quiet")
        assert count_records(submissions[:quiet_index]) < count_records(submissions) / 2


def test_standing_queue_refuses_only_the_run_over_its_share():
    limits = {"target_queue_delay_seconds": 0, "burst_seconds": 0, "max_queue_delay_seconds": 3600}
    with run_server(**limits) as server:
        *busy_statuses, quiet_status, ready_status = send_burst(server)
        assert (set(busy_statuses), quiet_status, ready_status) == ({200, 429}, 200, 200)
        stored_count = count_records(server.services.submissions)
        assert stored_count == busy_statuses.count(200) * len(COSTLY_BODY) + 1


def test_standing_queue_refuses_any_submission_past_the_maximum_delay():
    with run_server(burst_seconds=0, max_queue_delay_seconds=0) as server:
        client = server.connect()
        client.send(QUIET_SUBMISSION * 2)  # The general path makes the template.
        assert [client.read_response()[0] for _ in range(2)] == [200, 200]
        client.send(QUIET_SUBMISSION)
        status, headers, body = client.read_response()
        assert (status, headers["retry-after"], json.loads(body)["code"]) == (
            429,
            "1",
            "overloaded",
        )
        assert len(server.services.submissions) == 2


def test_queued_request_is_not_stored_once_its_client_has_closed():
    with run_server() as server:
        clients = [server.connect() for _ in range(BUSY_COUNT)]
        for client in clients:
            client.send(encode_submission(make_record(), run_id=b"busy"))
            assert client.read_response()[0] == 200
        with server.block_loop():
            for client in clients:
                client.send(BUSY_SUBMISSION)
            for client in clients[::2]:
                client.socket.shutdown(socket.SHUT_WR)
            server.http.loop.call_soon_threadsafe(
                server.http.loop.call_later, 0.002, time.sleep, 0.06
            )
        statuses = [client.read_response()[0] for client in clients]
        assert (429 in statuses[::2], set(statuses[1::2])) == (True, {200})


def test_refusals_do_not_displace_all_work():
    limits = {"burst_seconds": 0, "max_queue_delay_seconds": 0, "max_refusal_ratio": 0.25}
    with run_server(max_connections=16, **limits) as server:
        client, statuses = server.connect(), []
        for _ in range(15):
            client.send(QUIET_SUBMISSION)
            statuses.append(client.read_response()[0])
        # The general path serves the first. The initial credit is 0.25 * 16 refusals.
        assert statuses == [200] + [429] * 4 + ([200] * 4 + [429]) * 2

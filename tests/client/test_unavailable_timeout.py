"""`unavailable_timeout_seconds` ends the retries of a request that has a long deadline."""

import socket

import pytest

import forkline
from tests.client.scripted_node import encode_reply, reply_with, reply_with_problem

ROSTER = reply_with(encode_reply(200, {"worker_ids": ["w"]}))


def test_request_fails_once_every_node_has_answered_503(start_node):
    node = start_node(reply_with_problem(503, "unavailable"), ROSTER)
    client = forkline.Client(node.url, unavailable_timeout_seconds=1e-9)
    with client, pytest.raises(forkline.UnavailableError, match="scripted unavailable"):
        client.get_roster("r1")


def test_request_does_not_wait_for_a_paused_node(start_node):
    node = start_node(reply_with_problem(503, "unavailable"), ROSTER)
    with socket.create_server(("127.0.0.1", 0)) as listener:  # it connects, and answers no probe
        urls = [node.url, f"http://127.0.0.1:{listener.getsockname()[1]}"]
        client = forkline.Client(urls, unavailable_timeout_seconds=1e-9, failover_seconds=1)
        with client, pytest.raises(forkline.UnavailableError, match="scripted unavailable"):
            client.get_roster("r1")


def test_request_still_outlasts_an_overload(start_node):
    node = start_node(reply_with_problem(429, "overloaded"), ROSTER)
    with forkline.Client(node.url, unavailable_timeout_seconds=1e-9) as client:
        assert client.get_roster("r1") == ["w"]

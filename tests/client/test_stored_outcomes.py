"""An error says that nothing was stored only if no attempt of the call can have stored it."""

import asyncio
import math
import threading

import pytest

import forkline
from forkline import AsyncClient, Client
from forkline.client import batches
from tests.client.scripted_node import acknowledge, encode_reply, reply_with, reply_with_problem
from tests.client.test_retries import NO_HEDGING, RECORD
from tests.cluster.helpers import generate_records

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

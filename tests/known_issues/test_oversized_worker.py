"""A worker whose records fit no single request."""

import asyncio
import contextlib

import forkline
from forkline.client import batches
from tests.cluster.helpers import wait_until
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("auto_seal takes a worker's first request for all of its records")
def test_auto_seal_waits_for_all_records_of_one_call(cluster, run_id, monkeypatch, has_trigger):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    monkeypatch.setattr(batches, "MAX_JOINED_PARTIAL_BYTES", 1 if has_trigger else 1000)

    def generate_records():
        for index in range(4):
            yield {"worker_id": "w", "scores": {f"test-{index}": 1}}
        if has_trigger:
            wait_until(lambda: client.get_run(run_id).state == "sealed")

    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=1, auto_seal=True)
        with contextlib.suppress(forkline.RunSealedError):
            client.submit_many(run_id, generate_records())
        result = client.seal(run_id)
    assert_correct(result.record_count == 4, result.record_count)


@xfail_with_trigger("without auto_seal, a client splits a worker's records at MAX_BATCH_BYTES")
def test_seal_after_the_first_request_has_all_records_of_a_worker(
    cluster, run_id, monkeypatch, has_trigger
):
    async def submit_and_seal(run_id, batch):
        async with request_lock:
            reply = await submit_batch(run_id, batch)
            await client._client.seal(run_id)
        return reply

    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    records = [{"worker_id": "w", "scores": {f"test-{index}": 1}} for index in range(4)]
    with forkline.Client(cluster.urls) as client:
        submit_batch, request_lock = client._client.submit_batch, asyncio.Lock()
        monkeypatch.setattr(client._client, "submit_batch", submit_and_seal)
        client.create_run(run_id, expected_workers=1, auto_seal=not has_trigger)
        with contextlib.suppress(forkline.RunSealedError):
            client.submit_many(run_id, records)
        result = client.seal(run_id)
    assert_correct(result.record_count == 4 or result.is_incomplete, result.record_count)

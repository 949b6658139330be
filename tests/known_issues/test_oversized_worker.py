"""A worker whose records fit no single request."""

import contextlib

import forkline
from forkline.client import batches
from tests.cluster.helpers import wait_until
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("auto_seal takes a worker's first request for all of its records")
def test_auto_seal_waits_for_all_records_of_one_call(cluster, run_id, monkeypatch, has_trigger):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    monkeypatch.setattr(batches, "MAX_JOINED_JSON_BYTES", 1 if has_trigger else 1000)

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

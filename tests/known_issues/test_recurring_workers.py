"""An iterator in which a worker recurs after its first records were sent."""

import contextlib

import forkline
from forkline.client import batches
from tests.client.test_worker_requests import build_inputs
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("an iterator does not show that a worker will recur")
def test_seal_takes_no_part_of_a_recurring_worker(cluster, run_id, monkeypatch, has_trigger):
    def seal_when_possible(acknowledged_count):
        if acknowledged_count:
            client.seal(run_id)

    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    inputs = build_inputs("abcda")
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id)
        with contextlib.suppress(forkline.RunSealedError):
            records = iter(inputs) if has_trigger else inputs
            client.submit_many(run_id, records, concurrency=1, on_progress=seal_when_possible)
        worker_ids = [record.worker_id for record in client.export_records(run_id)]
    assert_correct(worker_ids.count("a") == 2, worker_ids)

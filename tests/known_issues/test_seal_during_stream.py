"""A requested seal during a stream of records."""

import contextlib

import forkline
from tests.client.test_worker_requests import build_records, seal_after_each_request
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("without auto_seal, an iterator's records are sent before its end is known")
def test_seal_during_a_stream_has_all_records_of_a_worker(
    cluster, run_id, monkeypatch, has_trigger
):
    with forkline.Client(cluster.urls) as client:
        seal_after_each_request(monkeypatch, client._client)
        client.create_run(run_id, expected_workers=2, auto_seal=not has_trigger)
        with contextlib.suppress(forkline.RunSealedError):
            client.submit_many(run_id, iter(build_records("abab")))
        result = client.seal(run_id)
    assert_correct(result.record_count == 4 or result.is_incomplete, result.record_count)

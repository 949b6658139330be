"""No seal takes a part of one call's records of a worker for all of them."""

import asyncio
import contextlib

import pytest

import forkline
from forkline import AsyncClient, Client, InvalidRecordError, Record
from forkline.cli.spool import spool_records
from forkline.client import batches
from forkline.records.formats.partial_format import split_partial
from forkline.schema import GAP_LABEL
from tests.cluster.helpers import wait_until

MAPPINGS = [
    {"worker_id": worker_id, "scores": {f"test-{index}": 1}}
    for index, worker_id in enumerate("abbcccccd")
]
RECORDS = [Record.from_dict(fields) for fields in MAPPINGS]


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize(
    ("expected_workers", "expected_counts"), [(4, [1, 2, 6]), (None, [1, 2, 2, 2, 2])]
)
def test_request_exceeds_the_batch_size_only_for_a_worker_of_a_run_that_counts_them(
    cluster, run_id, monkeypatch, is_json, expected_workers, expected_counts
):
    encoded = batches.encode_json(MAPPINGS[0]) if is_json else RECORDS[0].to_stored()
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 2 * len(encoded))
    with Client(cluster.urls) as client:
        submit_batch, record_counts = client._client.submit_batch, []

        def count_and_submit(run_id, batch):
            record_counts.append(batch.record_count)
            return submit_batch(run_id, batch)

        monkeypatch.setattr(client._client, "submit_batch", count_and_submit)
        client.create_run(run_id, expected_workers=expected_workers)
        record_ids = client.submit_many(run_id, MAPPINGS if is_json else RECORDS)
    assert record_ids == [record.record_id for record in RECORDS]
    assert record_counts == expected_counts


def build_records(worker_ids, object_count=0):
    """Return a record for each of `worker_ids`: `object_count` objects, and then mappings."""
    mappings = [{"worker_id": w, "scores": {f"test-{i}": 1}} for i, w in enumerate(worker_ids)]
    return [*map(Record.from_dict, mappings[:object_count]), *mappings[object_count:]]


def seal_after_each_request(monkeypatch, client, request_error=None):
    """Try the seal of `auto_seal` at every step. Fail requests of several records, if asked to."""

    async def submit_and_seal(run_id, batch):
        if request_error and batch.record_count > 1:
            raise request_error
        async with request_lock:
            reply = await submit_batch(run_id, batch)
            with contextlib.suppress(forkline.RunIncompleteError):
                await client.seal(run_id)
        return reply

    submit_batch, request_lock = client.submit_batch, asyncio.Lock()
    monkeypatch.setattr(client, "submit_batch", submit_and_seal)
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)


def limit_joined_size(monkeypatch, size):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    monkeypatch.setattr(batches, "MAX_JOINED_JSON_BYTES", size)
    monkeypatch.setattr(batches, "MAX_JOINED_PARTIAL_BYTES", size)


@pytest.mark.parametrize("max_joined_size", [1, 10**6])
@pytest.mark.parametrize("object_count", [0, 3, 6])
@pytest.mark.parametrize(
    ("worker_ids", "wrap_records", "auto_seal"),
    [
        ("aabbbb", iter, False),
        ("aabbbb", list, True),
        ("ababab", list, False),
        ("ababab", iter, True),
        (["a", "\u00e9", "e\u0301", "\u00e9"], iter, False),
    ],
)
def test_seal_between_two_requests_has_all_records_of_the_call(
    cluster, run_id, monkeypatch, worker_ids, wrap_records, auto_seal, object_count, max_joined_size
):
    limit_joined_size(monkeypatch, max_joined_size)
    with Client(cluster.urls) as client:
        seal_after_each_request(monkeypatch, client._client)
        client.create_run(run_id, expected_workers=2, auto_seal=auto_seal)
        records = wrap_records(build_records(worker_ids, object_count))
        record_ids = client.submit_many(run_id, records)
        assert client.seal(run_id).record_count == len(worker_ids)
    assert record_ids == [record.record_id for record in build_records(worker_ids, 6)]


@pytest.mark.parametrize(
    "error",
    [
        forkline.LimitExceededError("a proxy's limit", http_status=413),
        forkline.UnavailableError("a slow uplink"),
        forkline.OverloadedError("a full budget"),
    ],
)
def test_worker_is_split_between_marks_if_its_request_fails(cluster, run_id, monkeypatch, error):
    async def submit_and_seal():
        async with AsyncClient(cluster.urls) as client:
            seal_after_each_request(monkeypatch, client, error)
            await client.create_run(run_id, expected_workers=2)
            await client.submit_many(run_id, build_records("ababab"))
            return await client.seal(run_id)

    assert asyncio.run(submit_and_seal()).record_count == 6


def abandon_worker(monkeypatch, client, run_id):
    limit_joined_size(monkeypatch, 1)
    client.create_run(run_id, expected_workers=1, auto_seal=True)
    with pytest.raises(InvalidRecordError):
        client.submit_many(run_id, [*build_records("www"), {"worker_id": "w"}])
    assert client.get_run(run_id).submission_marks.started_workers == ("w",)


@pytest.mark.parametrize("max_joined_size", [1, 10**6])
def test_auto_seal_follows_the_retry_of_an_abandoned_worker(
    cluster, run_id, monkeypatch, max_joined_size
):
    with Client(cluster.urls) as client:
        abandon_worker(monkeypatch, client, run_id)
        limit_joined_size(monkeypatch, max_joined_size)
        client.submit_many(run_id, build_records("wwww"))
        wait_until(lambda: client.get_run(run_id).state == "sealed")
        run = client.get_run(run_id)
    assert (run.received_count, run.is_incomplete, run.submission_marks) == (4, False, None)


def test_seal_with_an_abandoned_worker_marks_the_run(cluster, run_id, monkeypatch):
    with Client(cluster.urls) as client:
        abandon_worker(monkeypatch, client, run_id)
        with pytest.raises(forkline.RunIncompleteError, match="worker 'w' is unfinished"):
            client.seal(run_id)
        client.seal(run_id, allow_incomplete=True)
        assert "worker 'w'" in client.get_run(run_id).labels[GAP_LABEL]


def test_grouped_call_reports_progress_and_errors_in_the_callers_order(
    cluster, run_id, monkeypatch
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    records, counts = build_records("abab"), []
    records[1]["scores"] = {"test": 2}
    with Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=2, score_range=(0, 1))
        with pytest.raises(InvalidRecordError, match=r"^record 1: ") as caught:
            client.submit_many(run_id, records, on_progress=counts.append)
        assert client.get_run(run_id).received_count == 2
    assert (caught.value.details["index"], max(counts)) == (1, 1)


def test_spool_puts_the_records_of_a_worker_after_its_first():
    records = [Record(worker_id, scores={str(i): 1}) for i, worker_id in enumerate("babcab")]
    with spool_records(record.to_stored() for record in records) as (_, [batch]):
        stored = batch.restore_order(list(split_partial(batch.body)))
    assert stored == [records[index].to_stored() for index in (0, 2, 5, 1, 4, 3)]


def test_spool_reports_an_invalid_record_by_its_index_in_the_input():
    stored = [Record(worker_id, scores={"t": 1}).to_stored() for worker_id in "aba"]
    with pytest.raises(InvalidRecordError, match=r"^record 1: too high$"), spool_records(stored):
        raise InvalidRecordError(
            "record 2, in the batch that starts at record 0: too high", index=2
        )

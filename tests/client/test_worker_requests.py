"""The records of one worker share a request, which `auto_seal` cannot split."""

import asyncio
from collections import Counter

import pytest

from forkline import AsyncClient, Client, InvalidRecordError, Record
from forkline.cli.spool import spool_records
from forkline.client import batches
from forkline.records.formats.partial_format import split_partial
from forkline.records.ingest import parse_body

MAPPINGS = [
    {"worker_id": worker_id, "scores": {f"test-{index}": 1}}
    for index, worker_id in enumerate("abbcccccd")
]
RECORDS = [Record.from_dict(fields) for fields in MAPPINGS]


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize(
    ("auto_seal", "expected_counts"), [(True, [1, 2, 5, 1]), (False, [1, 2, 2, 2, 2])]
)
def test_request_exceeds_the_batch_size_only_for_a_worker_of_a_run_with_auto_seal(
    cluster, run_id, monkeypatch, is_json, auto_seal, expected_counts
):
    encoded = batches.encode_json(MAPPINGS[0]) if is_json else RECORDS[0].to_stored()
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 2 * len(encoded))
    with Client(cluster.urls) as client:
        submit_batch, record_counts = client._client.submit_batch, []

        def count_and_submit(run_id, batch):
            record_counts.append(batch.record_count)
            return submit_batch(run_id, batch)

        monkeypatch.setattr(client._client, "submit_batch", count_and_submit)
        client.create_run(run_id, expected_workers=4, auto_seal=auto_seal)
        record_ids = client.submit_many(run_id, MAPPINGS if is_json else RECORDS)
    assert record_ids == [record.record_id for record in RECORDS]
    assert record_counts == expected_counts


def build_inputs(worker_ids, record_object_count=0):
    """Return a record of each worker ID. The first `record_object_count` are not mappings."""
    mappings = [
        {"worker_id": worker_id, "scores": {f"test-{index:02}": 1}}
        for index, worker_id in enumerate(worker_ids)
    ]
    return [*map(Record.from_dict, mappings[:record_object_count]), *mappings[record_object_count:]]


def submit_and_log(records, monkeypatch, on_progress=lambda count, events: None):
    """Return the IDs from `submit_many`, and the requests as (is_acknowledgement, worker IDs)."""
    client, events = AsyncClient("http://127.0.0.1:1", use_run_nodes=False), []

    async def submit_batch(run_id, batch):
        parsed = list(map(Record.from_stored, parse_body(batch.body)))
        events.append((False, [record.worker_id for record in parsed]))
        for _ in range(10):  # The request stays in flight while later batches are added.
            await asyncio.sleep(0)
        events.append((True, [record.worker_id for record in parsed]))
        return [record.record_id for record in parsed]

    async def fetch_document(request, document_type):
        return document_type([], auto_seal=True)

    monkeypatch.setattr(client, "submit_batch", submit_batch)
    monkeypatch.setattr(client, "_fetch_document", fetch_document)
    call = client.submit_many("r1", iter(records), on_progress=lambda n: on_progress(n, events))
    return asyncio.run(call), events


@pytest.mark.parametrize("max_batch_bytes", [1, 100, 300])
@pytest.mark.parametrize("max_json_bytes", [1, 10_000])
@pytest.mark.parametrize("record_object_count", [0, 1, 5, 100])
@pytest.mark.parametrize(
    "worker_ids",
    ["aaaaaaaa", "abcabcabc", "abaaaaac", "abcdbdaaab", "aabbcb", ["é", "e\u0301"] * 4],
)
def test_last_worker_reports_in_one_request_after_all_others_are_acknowledged(
    monkeypatch, worker_ids, record_object_count, max_json_bytes, max_batch_bytes
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", max_batch_bytes)
    monkeypatch.setattr(batches, "MAX_JOINED_JSON_BYTES", max_json_bytes)
    inputs = build_inputs(worker_ids, record_object_count)
    record_ids, events = submit_and_log(inputs, monkeypatch)
    expected = build_inputs(worker_ids, len(worker_ids))
    assert record_ids == [record.record_id for record in expected]
    requests = [ids for is_acknowledgement, ids in events if not is_acknowledgement]
    # A seal needs every request unless one has only workers that other requests have too.
    counts = Counter(worker_id for ids in requests for worker_id in set(ids))
    if not all(1 in map(counts.get, ids) for ids in requests):
        assert events[-2:] == [(False, requests[-1]), (True, requests[-1])]
        assert 1 in map(counts.get, requests[-1])


@pytest.mark.parametrize("max_batch_bytes", [1, 100, 300])
@pytest.mark.parametrize("worker_ids", ["abc" * 20, "ab" * 15 + "cab" * 10, sorted("abcdef" * 9)])
def test_progress_counts_only_an_acknowledged_prefix(monkeypatch, worker_ids, max_batch_bytes):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", max_batch_bytes)
    counts = []

    def check_progress(count, events):
        acknowledged = [ids for is_acknowledgement, ids in events if is_acknowledgement]
        assert Counter(worker_ids[:count]) <= sum(map(Counter, acknowledged), Counter())
        counts.append(count)

    submit_and_log(build_inputs(worker_ids), monkeypatch, check_progress)
    assert counts == sorted(counts)
    assert 0 < counts[-2] < counts[-1] == len(worker_ids)


def test_worker_of_several_requests_is_acknowledged_before_the_next_one_reports(monkeypatch):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    monkeypatch.setattr(batches, "MAX_RECORDS_PER_BODY", 2)
    _, events = submit_and_log(build_inputs("aaaaaab"), monkeypatch)
    assert max(len(worker_ids) for _, worker_ids in events) == 2
    assert events[-2:] == [(False, ["b"]), (True, ["b"])]


@pytest.mark.parametrize("record_object_count", [0, 3, 6])
@pytest.mark.parametrize("invalid_index", range(6))
def test_call_with_an_invalid_record_names_its_index_and_leaves_the_run_open(
    cluster, run_id, monkeypatch, invalid_index, record_object_count
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    inputs = build_inputs("ababab", record_object_count)
    invalid = {"worker_id": "ab"[invalid_index % 2], "scores": {"t": 2}}
    invalid_inputs = list(inputs)
    is_object = invalid_index < record_object_count
    invalid_inputs[invalid_index] = Record.from_dict(invalid) if is_object else invalid
    with Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=2, auto_seal=True, score_range=(0, 1))
        with pytest.raises(InvalidRecordError) as error:
            client.submit_many(run_id, invalid_inputs)
        assert error.value.details["index"] == invalid_index
        client.submit_many(run_id, inputs)
        assert client.seal(run_id).record_count == 6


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

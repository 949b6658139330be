"""The records of one worker share a request, which `auto_seal` cannot split."""

import pytest

from forkline import Client, InvalidRecordError, Record
from forkline.cli.spool import spool_records
from forkline.client import batches
from forkline.records.formats.partial_format import split_partial

MAPPINGS = [
    {"worker_id": worker_id, "scores": {f"test-{index}": 1}}
    for index, worker_id in enumerate("abbcccccd")
]
RECORDS = [Record.from_dict(fields) for fields in MAPPINGS]


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize(
    ("auto_seal", "expected_counts"), [(True, [1, 2, 6]), (False, [1, 2, 2, 2, 2])]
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

"""A large body is stored in parts, but answered as one request."""

import httpx
import pytest

from forkline import request_validation
from forkline.records import Record, canonical
from forkline.records.formats.partial_format import encode_partial
from tests.server.harness import compute_record_id, make_record

RECORDS = [make_record(index, id_count=200) for index in range(800)]
RECORD_IDS = [compute_record_id(record) for record in RECORDS]


def submit_records(url, records, run_id="r1"):
    return httpx.post(f"{url}/v1/runs/{run_id}/records", json=records, timeout=120)


def test_every_record_is_stored_and_acknowledged_in_request_order(server):
    assert submit_records(server.url, RECORDS).json() == {"record_ids": RECORD_IDS}
    parts = [records for _, records in server.services.submissions]
    assert len(parts) == 1
    assert [record[:32].hex() for part in parts for record in part] == RECORD_IDS


def test_invalid_last_record_stores_nothing(server):
    response = submit_records(server.url, [*RECORDS, {}])
    assert (response.status_code, response.json()["index"]) == (422, len(RECORDS))
    assert server.services.submissions == []


def test_late_records_of_all_parts_are_reported_once(cluster, run_id):
    url = cluster.urls[0]
    httpx.put(f"{url}/v1/runs/{run_id}", timeout=120)
    submit_records(url, RECORDS[1:-1], run_id)
    httpx.post(f"{url}/v1/runs/{run_id}/seal", timeout=120).raise_for_status()
    problem = submit_records(url, [*RECORDS, RECORDS[0]], run_id).json()
    assert problem["record_ids"] == [*RECORD_IDS, RECORD_IDS[0]]
    assert problem["late_record_ids"] == [RECORD_IDS[0], RECORD_IDS[-1]]
    late_records = httpx.get(f"{url}/v1/runs/{run_id}/late_records", timeout=120)
    assert len(late_records.text.splitlines()) == 2


def test_large_unusual_record_is_not_parsed_by_the_serving_process(server, monkeypatch):
    record = RECORDS[0] | {"evidence": [f"{index}" + "q\u0301" * 100 for index in range(500)]}
    stored = Record.from_dict(record).to_stored()
    monkeypatch.delattr(canonical, "join_sections")
    assert submit_records(server.url, [RECORDS[1], record]).json() == {
        "record_ids": [RECORD_IDS[1], stored[:32].hex()]
    }
    url = f"{server.url}/v1/runs/r1/records"
    response = httpx.post(url, content=encode_partial([stored]), timeout=120)
    assert response.json() == {"record_ids": [stored[:32].hex()]}
    problem = submit_records(server.url, [RECORDS[1], record | {"lineage": ["x"] * 257}]).json()
    assert (problem["code"], problem["field"], problem["index"]) == ("limit_exceeded", "lineage", 1)


@pytest.mark.parametrize(
    ("method", "path", "field"),
    [
        ("PUT", "runs/r1", "labels"),
        ("PUT", "runs/r1", "roster"),
        ("PATCH", "runs/r1", "labels"),
        ("POST", "runs/r1/seal", "allow_incomplete"),
        ("POST", "runs/r1/restore", "lost_disks"),
        ("POST", "cluster/accept_loss", "run_ids"),
    ],
)
def test_large_document_is_not_parsed_by_the_serving_process(
    server, monkeypatch, method, path, field
):
    monkeypatch.delattr(request_validation, "convert_document")
    response = httpx.request(
        method, f"{server.url}/v1/{path}", json={field: [1.5] * 10_000}, timeout=120
    )
    assert (response.status_code, response.json()["field"]) == (422, field)


def test_configuration_with_too_many_values_is_refused(server):
    body = b'{"roster": [%b0]}' % (b"0," * request_validation.MAX_DOCUMENT_VALUES)
    response = httpx.put(f"{server.url}/v1/runs/r1", content=body, timeout=120)
    assert (response.status_code, response.json()["code"]) == (413, "limit_exceeded")


def test_request_that_crosses_the_quota_is_stored_whole(start_cluster, run_id):
    url = start_cluster(1, node_arguments=["--run-quota-gib=0.001"]).urls[0]
    httpx.put(f"{url}/v1/runs/{run_id}", timeout=120)
    assert submit_records(url, RECORDS[1:], run_id).status_code == 200
    assert submit_records(url, RECORDS, run_id).status_code == 413
    result = httpx.post(f"{url}/v1/runs/{run_id}/seal", timeout=120).json()
    assert result["record_count"] == len(RECORDS) - 1

"""The HTTP contract on three real nodes, with each metadata store."""

import hashlib
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkline
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_process import LocalProcess
from tests.cluster.helpers import (
    assert_pools,
    create_sealed_run,
    decode_ndjson,
    encode_ndjson,
    generate_records,
    send_request,
    wait_until,
)

Nodes = list[LocalProcess]


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def nodes(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Nodes]:
    if request.param == "sqlite":
        yield request.getfixturevalue("cluster").nodes
        return
    with LocalCluster(tmp_path_factory.mktemp("etcd"), metadata="etcd", processes=2) as cluster:
        yield cluster.nodes


@pytest.fixture
def run_path(run_id: str) -> str:
    return f"/v1/runs/{run_id}"


def create_run(node: LocalProcess, run_path: str, **config: object) -> None:
    assert send_request(node, "PUT", run_path, json=config).status_code == 201


def submit_records(node: LocalProcess, run_path: str, records: object) -> list[str]:
    reply = send_request(node, "POST", run_path + "/records", json=records)
    assert reply.status_code == 200, reply.text
    return reply.json()["record_ids"]


def get_problem(node: LocalProcess, method: str, path: str, **options: object) -> tuple[int, str]:
    reply = send_request(node, method, path, **options)
    assert reply.headers["content-type"] == "application/problem+json"
    return reply.status_code, reply.json()["code"]


def test_create_is_idempotent_across_nodes(nodes: Nodes, run_path: str) -> None:
    with ThreadPoolExecutor() as executor:
        replies = executor.map(
            lambda node: send_request(node, "PUT", run_path, json={"confidence": 0.9}), nodes * 2
        )
    assert sorted(reply.status_code for reply in replies) == [200] * 5 + [201]
    assert get_problem(nodes[1], "PUT", run_path) == (409, "run_exists")


def test_unknown_run_is_not_found(nodes: Nodes, run_path: str) -> None:
    for method, suffix in [("GET", ""), ("GET", "/result"), ("GET", "/records"), ("POST", "/seal")]:
        assert get_problem(nodes[0], method, run_path + suffix) == (404, "run_not_found")
    records = generate_records(1)
    assert get_problem(nodes[0], "POST", run_path + "/records", json=records)[0] == 404

    create_run(nodes[1], run_path)
    assert len(submit_records(nodes[0], run_path, records)) == 1


def test_every_body_format_gives_the_same_record_ids(nodes: Nodes, run_path: str) -> None:
    records = generate_records(30)
    create_run(nodes[0], run_path)
    record_ids = submit_records(nodes[0], run_path, records)
    assert record_ids == [forkline.Record.from_dict(record).record_id for record in records]
    assert submit_records(nodes[1], run_path, records[7]) == [record_ids[7]]
    for body, expected_ids in [
        (encode_ndjson(records), record_ids),
        (forkline.Partial.from_records(records).to_bytes(), sorted(record_ids)),
    ]:
        reply = send_request(nodes[2], "POST", run_path + "/records", content=body)
        assert reply.json() == {"record_ids": expected_ids}

    result = send_request(nodes[1], "GET", run_path + "/result?include=record_ids").json()
    assert result["record_ids"] == sorted(record_ids)
    raw_ids = bytes.fromhex("".join(sorted(record_ids)))
    assert result["record_set_digest"] == hashlib.sha256(raw_ids).hexdigest()
    assert_pools(result, records)


def test_one_invalid_record_rejects_the_request(nodes: Nodes, run_path: str) -> None:
    records = generate_records(3)
    records[2]["precision"] = 0
    create_run(nodes[0], run_path)
    reply = send_request(nodes[0], "POST", run_path + "/records", json=records)
    assert (reply.status_code, reply.json()["code"]) == (422, "invalid_record")
    assert "precision" in reply.json()["detail"]

    result = send_request(nodes[1], "GET", run_path + "/result").json()
    assert (result["record_count"], result["estimate"], result["interval"]) == (0, None, None)
    assert get_problem(nodes[2], "POST", run_path + "/seal") == (409, "run_incomplete")


def test_read_on_another_node_holds_every_acknowledged_record(nodes: Nodes, run_path: str) -> None:
    records = generate_records(12)
    options = {"confidence": 0.99, "fixed_kinds": ["observation"]}
    create_run(nodes[0], run_path, **options)
    for index, record in enumerate(records):
        submit_records(nodes[index % 3], run_path, record)
        result = send_request(nodes[(index + 1) % 3], "GET", run_path + "/result").json()
        assert result["state"] == "provisional"
        assert_pools(result, records[: index + 1], **options)


def test_short_run_seals_only_with_allow_incomplete(nodes: Nodes, run_path: str) -> None:
    records = generate_records(4)
    reexecution = records[0] | {"estimate": 0.5}
    create_run(nodes[0], run_path, expected_workers=5)
    submit_records(nodes[0], run_path, [*records, reexecution])
    assert get_problem(nodes[1], "POST", run_path + "/seal") == (409, "run_incomplete")
    assert send_request(nodes[2], "GET", run_path).json()["state"] == "open"

    body = {"allow_incomplete": True}
    result = send_request(nodes[2], "POST", run_path + "/seal", json=body).json()
    assert result["is_incomplete"]
    assert (result["record_count"], result["worker_count"]) == (5, 4)
    assert (result["reexecuted_worker_count"], result["expected_workers"]) == (1, 5)


def test_auto_seal_waits_for_the_last_worker(nodes: Nodes, run_path: str) -> None:
    records = generate_records(6)
    create_run(nodes[0], run_path, expected_workers=6, auto_seal=True)
    for index, record in enumerate([*records[:5], *records]):
        submit_records(nodes[index % 3], run_path, record)
    wait_until(
        lambda: send_request(nodes[1], "GET", run_path).json()["state"] == "sealed", "it is sealed"
    )
    assert_pools(send_request(nodes[2], "GET", run_path + "/result").json(), records)


def test_seal_is_final_and_later_records_are_late(nodes: Nodes, run_path: str) -> None:
    *records, late_record = generate_records(41)
    create_run(nodes[0], run_path)
    submit_records(nodes[0], run_path, records)
    with ThreadPoolExecutor() as executor:
        seals = executor.map(lambda node: send_request(node, "POST", run_path + "/seal"), nodes)
    (sealed_bytes,) = {reply.content for reply in seals}
    assert json.loads(sealed_bytes)["state"] == "sealed"
    assert_pools(json.loads(sealed_bytes), records)

    late_id = forkline.Record.from_dict(late_record).record_id
    for node in nodes:
        submit_records(node, run_path, records[:5])
        reply = send_request(node, "POST", run_path + "/records", json=[records[0], late_record])
        assert (reply.status_code, reply.json()["code"]) == (409, "run_sealed")
        assert reply.json()["late_record_ids"] == [late_id]
    for node in nodes:
        assert send_request(node, "GET", run_path + "/result").content == sealed_bytes
        assert send_request(node, "POST", run_path + "/seal").content == sealed_bytes
        late_lines = decode_ndjson(send_request(node, "GET", run_path + "/late_records").content)
        assert [forkline.Record.from_dict(line).record_id for line in late_lines] == [late_id]


@pytest.mark.parametrize("is_sealed", [False, True])
def test_export_reimports_to_the_same_result(nodes: Nodes, run_path: str, is_sealed: bool) -> None:
    records = generate_records(50)
    copies = [record | {"metadata": {"attempt": number}} for number in (2, 1) for record in records]
    create_run(nodes[0], run_path)
    submit_records(nodes[0], run_path, copies[:50])
    submit_records(nodes[1], run_path, copies[50:])
    if is_sealed:
        send_request(nodes[0], "POST", run_path + "/seal").raise_for_status()
    export = send_request(nodes[2], "GET", run_path + "/records").content
    raw = send_request(nodes[2], "GET", run_path + "/records?raw=true").content
    assert [line["metadata"] for line in decode_ndjson(raw)] == [{"attempt": 1}] * 50
    expected_keys = {"attempt", "forkline_export"} | (
        set() if is_sealed else {"forkline_incomplete"}
    )
    assert [set(line["metadata"]) for line in decode_ndjson(export)] == [expected_keys] * 50

    copy_path = run_path + "-copy"
    create_run(nodes[1], copy_path)
    send_request(nodes[1], "POST", copy_path + "/records", content=export).raise_for_status()
    assert_pools(send_request(nodes[0], "POST", copy_path + "/seal").json(), records)
    explanation = send_request(nodes[2], "GET", copy_path + "/explanation").json()
    assert_pools(explanation["result"], records)


def test_only_clients_of_earlier_releases_get_unmarked_exports(
    nodes: Nodes, run_id: str, run_path: str
) -> None:
    """Their `cluster backup` and `runs amend` store what they receive."""
    create_run(nodes[0], run_path, expected_workers=5)
    submit_records(nodes[0], run_path, generate_records(3))
    send_request(nodes[0], "POST", run_path + "/seal", json={"allow_incomplete": True})
    send_request(nodes[0], "POST", run_path + "/records", json=generate_records(1, seed=1))
    with forkline.Client(nodes[0].url) as client:
        for is_late, route in (False, "/records"), (True, "/late_records"):
            reply = send_request(
                nodes[1], "GET", run_path + route, headers={"User-Agent": "forkline"}
            )
            stored = list(client.export_records(run_id, late=is_late, raw=True))
            assert [
                forkline.Record.from_dict(line) for line in decode_ndjson(reply.content)
            ] == stored
            assert [bool(record.metadata) for record in stored] == [False] * (1 if is_late else 3)
            assert b"forkline_incomplete" not in reply.content
            for record in client.export_records(run_id, late=is_late):
                assert "forkline_incomplete" in record.metadata


def test_runs_are_listed_in_pages(nodes: Nodes, run_id: str) -> None:
    run_ids = [f"{run_id}.{index}" for index in range(5)]
    for listed_id in run_ids:
        create_run(nodes[0], f"/v1/runs/{listed_id}")
    query = {"limit": 3, "cursor": run_id}
    first = send_request(nodes[1], "GET", "/v1/runs", params=query).json()
    query["cursor"] = first["next_cursor"]
    second = send_request(nodes[2], "GET", "/v1/runs", params=query).json()
    assert [run["run_id"] for run in first["runs"] + second["runs"][:2]] == run_ids


def test_every_node_reports_health(nodes: Nodes) -> None:
    for node in nodes:
        for path in ("/healthz", "/readyz", "/metrics", "/openapi.json"):
            assert send_request(node, "GET", path).status_code == 200
        status = send_request(node, "GET", "/v1/cluster").json()
        assert [member["url"] for member in status["nodes"]] == [member.url for member in nodes]
        assert (status["replication_factor"], status["is_metadata_available"]) == (3, True)


@pytest.mark.parametrize("sealed_count", [1, 500], ids=["one part", "a part of sealed records"])
def test_sealed_records_exempt_no_late_ones_from_the_quota(start_cluster, sealed_count):
    cluster = start_cluster(1, node_arguments=["--run-quota-gib", "0.004"])
    sealed = generate_records(sealed_count, id_count=200)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "run", sealed)
    statuses = [
        send_request(
            cluster.nodes[0],
            "POST",
            "/v1/runs/run/records",
            json=[*sealed, *generate_records(1, seed, id_count=50_000)],
        ).status_code
        for seed in range(1, 7)
    ]
    assert statuses[0] == 409
    assert 413 in statuses

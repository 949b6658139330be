"""Rosters, progress and the refusal of scores, through real nodes."""

import unicodedata

import pytest

import forkline
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    encode_ndjson,
    generate_records,
    send_request,
    wait_until,
)


@pytest.fixture
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        yield client


def build_records(*worker_ids, seed=0):
    records = generate_records(len(worker_ids), seed)
    return [record | {"worker_id": name} for record, name in zip(records, worker_ids, strict=True)]


def get_counts(run):
    return run.received_count, run.worker_count, run.missing_worker_count


def test_progress_counts_distinct_records_and_workers(client, run_id):
    assert get_counts(client.create_run(run_id, expected_workers=10)) == (0, 0, 10)
    records = build_records(*"abcde")
    for record in records * 2:
        client.submit(run_id, record)
    assert get_counts(client.get_run(run_id)) == (5, 5, 5)
    client.submit_many(run_id, build_records("a", "f", seed=1))
    [listed] = [run for run in client.list_runs("open") if run.run_id == run_id]
    assert get_counts(listed) == (7, 6, 4)
    client.seal(run_id, allow_incomplete=True)
    assert get_counts(client.get_run(run_id)) == (7, 6, 4)


def test_a_worker_outside_the_roster_does_not_complete_a_run(client, run_id):
    run = client.create_run(run_id, roster=["w2", "w0", "w1", "w0"], auto_seal=True)
    assert (run.expected_workers, run.missing_worker_count) == (3, 3)
    assert not run.has_late_records
    records = build_records("w0", "w1", "w1-retry", "w2")
    client.submit_many(run_id, records[:3])

    assert get_counts(client.get_run(run_id)) == (3, 3, 1)
    workers = client.get_missing_workers(run_id)
    assert (workers.missing_worker_ids, workers.unexpected_worker_ids) == (["w2"], ["w1-retry"])
    result = client.get_result(run_id)
    assert (result.is_incomplete, result.missing_worker_count) == (True, 1)
    assert client.get_explanation(run_id).result.is_incomplete
    with pytest.raises(forkline.RunIncompleteError, match=r"1 of the 3 workers .* 'w2'"):
        client.seal(run_id)

    client.submit(run_id, records[3])
    wait_until(lambda: client.get_run(run_id).state == "sealed")
    result = client.get_result(run_id)
    assert (result.is_incomplete, result.missing_worker_count) == (False, 0)
    assert_pools(result, records)


def test_a_worker_that_only_repeats_a_trial_does_not_complete_a_run(client, run_id):
    def submit_trial(worker_id, trial, retry=0):
        scores = {"test-a": 1, "test-b": retry}
        client.submit(
            run_id, {"worker_id": worker_id, "trial": trial, "retry": retry, "scores": scores}
        )

    client.create_run(run_id, expected_workers=3, auto_seal=True)
    submit_trial("w0", "seed-0")
    submit_trial("w1", "seed-1")
    submit_trial("w1-retry", "seed-1", retry=1)
    with pytest.raises(forkline.RunIncompleteError, match="2 of 3 expected workers, and 1 that"):
        client.seal(run_id)
    assert get_counts(client.get_run(run_id)) == (3, 3, 1)
    assert client.get_result(run_id).missing_worker_count == 1

    submit_trial("w2", "seed-2")
    wait_until(lambda: client.get_run(run_id).state == "sealed")
    result = client.get_result(run_id)
    assert (result.record_count, result.is_incomplete) == (4, False)


def test_a_sealed_run_names_its_missing_workers(client, run_id):
    roster = [f"worker-{index:04d}" for index in range(6000)]  # decoded in a thread
    client.create_run(run_id, roster=[*roster[::-1], "x" * 1024, *[" " * 1000] * 200])
    client.submit_many(run_id, build_records(*roster[1:300]))
    assert client.seal(run_id, allow_incomplete=True).missing_worker_count == 5703
    [late] = build_records(roster[0], seed=1)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, late)

    workers = client.get_missing_workers(run_id, limit=3)
    assert workers.missing_worker_ids == [" " * 1000, roster[0], roster[300]]
    assert client.get_roster(run_id) == [" " * 1000, *roster, "x" * 1024]
    assert get_counts(client.get_run(run_id)) == (299, 299, 5703)
    assert [record.worker_id for record in client.export_records(run_id, late=True)] == [roster[0]]
    assert len(list(client.export_records(run_id))) == 299


def test_a_roster_is_a_set_of_normalized_ids(client, run_id):
    client.create_run(run_id, roster=["b", unicodedata.normalize("NFD", "é")])
    client.create_run(run_id, roster={"é", "b"}, expected_workers=2)
    for options in {"roster": ["b", "c"]}, {"expected_workers": 2}:
        with pytest.raises(forkline.RunExistsError, match="roster_digest"):
            client.create_run(run_id, **options)
    client.submit_many(run_id, build_records("é", "b"))
    assert not client.seal(run_id).is_incomplete


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ({"roster": []}, "roster=[]"),
        ({"roster": "w1"}, "roster='w1'"),
        ({"roster": ["w1", 2]}, "roster=['w1', 2]"),
        ({"roster": ["w1", ""]}, "roster[1] must be a non-empty string"),
        ({"roster": ["w" * 1025]}, "roster[0] has 1025 characters"),
        ({"roster": ["w1", "w1"], "expected_workers": 2}, "the roster has 1 distinct"),
        ({"roster_digest": "00"}, "unknown field 'roster_digest'"),
    ],
)
def test_an_invalid_roster_creates_no_run(cluster, run_id, body, message):
    response = send_request(cluster.nodes[0], "PUT", f"/v1/runs/{run_id}", json=body)
    assert response.status_code == 422
    assert message in response.json()["detail"]
    assert send_request(cluster.nodes[0], "GET", f"/v1/runs/{run_id}").status_code == 404


def test_a_run_without_a_roster_names_no_workers(client, run_id):
    client.create_run(run_id, expected_workers=3)
    for read in client.get_missing_workers, client.get_roster:
        with pytest.raises(forkline.ConflictError, match="without a roster"):
            read(run_id)


@pytest.mark.parametrize("valid_count", [1, 400])  # one part, and several
@pytest.mark.parametrize(
    ("invalid", "message"),
    [
        ({"worker_id": "w", "scores": {"t1": 1, "t2": 1.5}}, "t2"),
        (generate_records(1)[0], "require_scores"),
    ],
)
def test_a_refused_record_rejects_its_whole_request(
    cluster, client, run_id, valid_count, invalid, message
):
    scores = {f"test-{index}": 0.5 for index in range(200)}
    valid = [{"worker_id": f"w{index}", "scores": scores} for index in range(valid_count)]
    path = f"/v1/runs/{run_id}/records"
    options = {"score_range": [0, 1], "require_scores": True}
    send_request(cluster.nodes[0], "PUT", f"/v1/runs/{run_id}", json=options)

    def assert_refused():
        for node in cluster.nodes[:2]:  # the second has not cached the run at first
            response = send_request(node, "POST", path, content=encode_ndjson([*valid, invalid]))
            assert (response.status_code, response.json()["index"]) == (422, valid_count)
            assert message in response.json()["detail"]

    assert_refused()
    assert client.get_result(run_id).record_count == 0
    client.submit(run_id, valid[0] | {"worker_id": "first"})
    client.seal(run_id)
    assert_refused()
    assert not client.get_run(run_id).has_late_records


def test_a_roster_can_move_away_from_its_open_run(start_cluster):
    cluster = start_cluster(1, node_arguments=["--replication-factor=1"])
    with forkline.Client(cluster.urls) as client:
        client.create_run("run", roster=["a", "b", "c"])
        client.submit_many("run", build_records("a"))
        assert client.get_result("run").missing_worker_count == 2
        cluster.add_node()
        client.drain_node(cluster.nodes[0].name)
        wait_until(lambda: count_archives(cluster) == [0, 2], "the roster and records have moved")

        assert client.get_result("run").missing_worker_count == 2
        client.submit_many("run", build_records("b", seed=1))
        assert client.get_missing_workers("run").missing_worker_ids == ["c"]
        client.seal("run", allow_incomplete=True)
        wait_until(lambda: count_archives(cluster) == [0, 3], "the later records are archived")
        assert client.get_missing_workers("run").missing_worker_ids == ["c"]
        client.delete_run("run")
        wait_until(lambda: count_archives(cluster) == [0, 0], "the roster is deleted")

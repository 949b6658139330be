"""Runs whose roster lists tests, through real nodes."""

import random

import msgspec
import pytest

import forkline
from tests.cluster.helpers import count_archives, send_request, wait_until
from tests.pooling.means.test_imputation import OWNERS, build_roster, build_shards, omit_failures

TESTS = [f"test-{index}" for index in range(30)]
TAGS = {test: {"repo": f"repo-{index % 3}"} for index, test in enumerate(TESTS)}
ROSTER = [
    {"worker_id": f"w{index}", "lineage": [f"fork-{index % 4}"], "tests": TESTS, "tags": TAGS}
    for index in range(8)
]


@pytest.fixture
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        yield client


def build_records(seed=0, omitted_count=0):
    """Return the records of ROSTER. The last omits `omitted_count` tests."""
    rng, records = random.Random(seed), []
    for entry in ROSTER:
        tests = TESTS[omitted_count if entry is ROSTER[-1] else 0 :]
        scores = {test: {"resolved": rng.random() < 0.6} for test in tests}
        tags = {test: TAGS[test] for test in tests}
        lineage = entry["lineage"]
        records.append(
            forkline.Record(entry["worker_id"], lineage=lineage, scores=scores, tags=tags)
        )
    return records


def omit_run_fields(result):
    fields = {"run_id": None, "state": "provisional", "sequential_interval": None}
    return msgspec.structs.replace(result, record_ids=None, max_sample_ratio=None, **fields)


def assert_matches_offline(client, run_id, records, **options):
    expected = forkline.explain(records, roster=ROSTER, **options)
    result = client.get_result(run_id, include_record_ids=True, **options)
    assert omit_run_fields(result) == expected.result
    assert result.record_ids == sorted(record.record_id for record in records)
    explanation = client.get_explanation(run_id, **options)
    assert (
        msgspec.structs.replace(explanation, result=omit_run_fields(explanation.result)) == expected
    )


@pytest.mark.parametrize("partition_count", [1, 3])
def test_open_and_sealed_runs_have_the_offline_result(client, run_id, partition_count):
    run = client.create_run(run_id, roster=ROSTER, partition_count=partition_count)
    assert (run.expected_workers, run.planned_cell_count, run.missing_cell_count) == (8, 240, 240)
    assert omit_run_fields(client.get_result(run_id)) == forkline.pool([], roster=ROSTER)
    records = build_records(omitted_count=5)[1:]
    client.submit_many(run_id, records)

    run = client.get_run(run_id)
    assert (run.received_count, run.worker_count) == (7, 7)
    assert (run.missing_worker_count, run.missing_cell_count) == (1, 35)
    assert client.get_missing_workers(run_id).missing_cells_by_worker_id == {"w0": 30, "w7": 5}
    assert_matches_offline(client, run_id, records)
    with pytest.raises(forkline.RunIncompleteError, match=r"35 of the 240 scores .* worker 'w0'"):
        client.seal(run_id)

    result = client.seal(run_id, allow_incomplete=True)
    assert (result.record_count, result.worker_count, result.is_incomplete) == (7, 7, True)
    assert (result.metric, result.missing_scores.count) == ("resolved", 35)
    assert_matches_offline(client, run_id, records)
    assert_matches_offline(client, run_id, records, where={"repo": "repo-1"}, missing_score=0)


def test_archived_run_keeps_its_roster_after_a_restart(start_cluster):
    cluster, records = start_cluster(1), build_records(omitted_count=5)
    with forkline.Client(cluster.urls) as client:
        client.create_run("run", roster=ROSTER)
        client.submit_many("run", records)
        client.seal("run", allow_incomplete=True)
        wait_until(lambda: count_archives(cluster) == [2])
        cluster.nodes[0].kill()
        cluster.nodes[0].start()
        assert_matches_offline(client, "run", records, missing_score=0)
        assert client.get_run("run").missing_cell_count == 5
        client.create_run("run", roster=client.get_roster("run"))


def test_work_queue_seals_itself_at_its_last_cell(client, run_id):
    roster = [{"trial": trial, "tests": TESTS} for trial in "ab"]
    assert client.create_run(run_id, roster=roster, auto_seal=True).expected_workers is None
    *records, last = (
        {"worker_id": f"w{index % 7}", "trial": trial, "scores": {test: index % 2}}
        for trial in "ab"
        for index, test in enumerate(TESTS)
    )
    client.submit_many(run_id, [*records, last | {"trial": "c"}, records[0] | {"retry": 1}])
    assert client.get_missing_workers(run_id).missing_cells_by_trial == {"b": 1}
    assert client.get_result(run_id).is_incomplete
    with pytest.raises(forkline.RunIncompleteError, match="trial 'b'"):
        client.seal(run_id)
    client.submit(run_id, last | {"scores": {TESTS[-1]: None}})
    wait_until(lambda: client.get_run(run_id).state == "sealed")
    result = client.get_result(run_id)
    assert (result.is_incomplete, result.missing_cell_count, result.record_count) == (False, 0, 62)


def test_another_worker_completes_a_trial_but_not_a_plain_entry(client, run_id):
    client.create_run(run_id, roster=["plain", {"worker_id": "w", "trial": "t", "tests": ["a"]}])
    client.submit(run_id, {"worker_id": "w-retry", "trial": "t", "retry": 1, "scores": {"a": 1}})
    with pytest.raises(forkline.RunIncompleteError, match="'plain'"):
        client.seal(run_id)
    client.submit(run_id, {"worker_id": "plain", "scores": {"b": 0}})
    assert not client.seal(run_id).is_incomplete


def test_means_complete_a_roster_and_are_compared(client, run_id):
    records = [forkline.Record(e["worker_id"], 0.5, 100, 30, TESTS, e["lineage"]) for e in ROSTER]
    for name in run_id, f"{run_id}-b":
        client.create_run(name, roster=ROSTER)
        client.submit_many(name, records)
        assert client.seal(name).interval == forkline.pool(records).interval
    comparison = client.compare(run_id, f"{run_id}-b")
    assert comparison.interval == forkline.compare(records, records, roster=ROSTER).interval


@pytest.mark.parametrize("partition_count", [1, 3])
def test_roster_of_the_baseline_applies_to_the_candidate(client, run_id, partition_count):
    candidate, baseline = build_records(1, omitted_count=20)[1:], build_records(2)
    renamed = [record.to_dict() | {"worker_id": f"x{record.worker_id}"} for record in candidate]
    for suffix, records in ("a", candidate), ("b", baseline), ("renamed", renamed):
        roster = ROSTER if records is baseline else None
        client.create_run(run_id + suffix, roster=roster, partition_count=partition_count)
        client.submit_many(run_id + suffix, records)
        client.seal(run_id + suffix)

    comparison = client.compare(f"{run_id}a", f"{run_id}b")
    expected = forkline.compare(candidate, baseline, roster=ROSTER)
    assert comparison.a.missing_cell_count == comparison.a.missing_scores.count == 50
    assert omit_run_fields(comparison.a) == expected.a
    assert comparison.filled_estimates == expected.filled_estimates != ()
    assert client.get_explanation(f"{run_id}a").result.missing_cell_count is None
    assert client.compare(f"{run_id}renamed", f"{run_id}b").a.missing_cell_count is None


def test_roster_of_the_baseline_does_not_apply_to_other_shards(client, run_id):
    for suffix, count in ("a", 10), ("b", 8):
        shards = {f"w{w}": [f"t{n}" for n in range(w, 200, count)] for w in range(count)}
        roster = [{"worker_id": name, "tests": tests} for name, tests in shards.items()]
        client.create_run(run_id + suffix, roster=roster if suffix == "b" else None)
        client.submit_many(
            run_id + suffix,
            [{"worker_id": x, "scores": dict.fromkeys(shards[x], 1)} for x in shards],
        )
        client.seal(run_id + suffix)
    assert client.compare(f"{run_id}a", f"{run_id}b", missing_score=0).difference == 0


def test_candidate_keeps_its_own_missing_workers_under_a_roster_of_trials(client, run_id):
    records = [record.to_dict() | {"trial": record.worker_id} for record in build_records()]
    roster = [{"trial": record["trial"], "tests": TESTS} for record in records]
    for suffix, config in ("a", {"expected_workers": 10}), ("b", {"roster": roster}):
        client.create_run(run_id + suffix, **config)
        client.submit_many(run_id + suffix, records)
        client.seal(run_id + suffix, allow_incomplete=True)
    result = client.compare(f"{run_id}a", f"{run_id}b").a
    assert (result.missing_cell_count, result.missing_worker_count) == (0, 2)
    assert result.is_incomplete
    assert result.worker_layout is not None


def test_plain_json_creates_the_run_that_the_client_creates(cluster, client, run_id):
    roster = [entry | {"repeats": 2} for entry in ROSTER]
    node, path = cluster.nodes[0], f"/v1/runs/{run_id}"
    response = send_request(node, "PUT", path, json={"roster": [*roster, ROSTER[0]]})
    assert response.status_code == 422
    assert "repeats of the test 'test-0' must have one value, got 2 and 1" in response.text
    assert send_request(node, "GET", path).status_code == 404
    assert send_request(node, "PUT", path, json={"roster": roster}).status_code == 201
    assert client.create_run(run_id, roster=roster).planned_cell_count == 480
    packed = send_request(node, "GET", f"{path}/roster").json()
    assert send_request(node, "PUT", path, json={"roster": packed}).status_code == 200


@pytest.mark.parametrize("missing_score", ["unknown", 0])
def test_incomplete_means_equal_offline_pooling(cluster, run_id, missing_score):
    baseline, records = build_shards(owner=OWNERS[2]), omit_failures(OWNERS[2])
    records += [record | {"retry": 1, "estimate": 1.0} for record in records[:6]]
    options = {"roster": build_roster(baseline, OWNERS[2]), "missing_score": missing_score}

    with forkline.Client(cluster.urls, timeout_seconds=8) as client:
        for name, submitted in (f"{run_id}-baseline", baseline), (run_id, records):
            client.create_run(name, partition_count=3, **options)
            client.submit_many(name, submitted)
            result = client.seal(name, allow_incomplete=True)
        comparison = client.compare(run_id, f"{run_id}-baseline")
        report = client.evaluate_gate(run_id, at_least=0.72)

    for actual, expected in (
        (result, forkline.pool(records, **options)),
        (comparison, forkline.compare(records, baseline, **options)),
    ):
        assert actual.interval == expected.interval
        assert actual.filled_estimates == expected.filled_estimates
    assert report.decision == ("inconclusive" if missing_score else "fail")

"""Commands against real nodes."""

import json
import threading
from pathlib import Path

import msgspec
import pytest

import forkline
from tests.cluster.helpers import (
    assert_pools,
    create_sealed_run,
    decode_ndjson,
    generate_records,
    wait_until,
)

RECORDS = generate_records(40)
LATE_RECORDS = generate_records(3, seed=1)


@pytest.fixture
def client(cluster):
    with forkline.Client(cluster.urls) as cluster_client:
        yield cluster_client


def test_run_goes_from_files_to_a_decision(run_on_cluster, write_records, run_id):
    run, path = run_on_cluster, write_records(RECORDS + RECORDS[:5])
    assert "does not exist" in run("runs", "submit", run_id, path, exit_code=4).stderr
    label = f"id=[red]{run_id}\x1b"
    run("runs", "create", run_id, "--expected-workers", 40, "--confidence", 0.9, "--label", label)
    assert "no records" in run("runs", "show", run_id).stdout
    assert "no records" in run("runs", "explain", run_id).stdout
    assert "40 distinct records" in run("runs", "submit", run_id, path, "--create").stdout
    assert "seal it first" in run("check", run_id, "--at-least", 0, exit_code=4).stderr

    sealed = run("runs", "seal", run_id, "--json").parse_json()
    assert_pools(sealed, RECORDS, confidence=0.9)
    assert run("runs", "submit", run_id, path, "--seal", "--json").parse_json() == sealed
    assert run("runs", "show", run_id, "--json").parse_json()["result"] == sealed
    assert run("runs", "explain", run_id, "--json").parse_json()["result"] == sealed
    assert run("check", run_id, "--at-least", 0.5, "--json").parse_json()["result"] == sealed
    assert run("check", run_id, "--at-least", 0.99, exit_code=1).stdout.startswith("FAIL")
    stricter = run("check", run_id, "--at-least", 0, "--confidence", 0.99, "--json").parse_json()
    assert_pools(stricter["result"], RECORDS, confidence=0.99)
    _, row = run("runs", "list", "--label", label, "--state", "sealed").stdout.splitlines()
    assert row.startswith(run_id)
    assert row.endswith(f"id=[red]{run_id}\\x1b")

    run("runs", "export", run_id, "-o", "export.jsonl")
    assert Path("export.jsonl").read_text() == run("runs", "export", run_id).stdout
    assert_pools(sealed, decode_ndjson(Path("export.jsonl").read_bytes()), confidence=0.9)
    run("runs", "delete", run_id, "--yes")
    assert "deleted" in run("runs", "show", run_id, exit_code=4).stderr


def test_list_follows_pages_and_says_when_it_stops(run_on_cluster, client, run_id, monkeypatch):
    monkeypatch.setattr("forkline.client.async_client.RUNS_PER_PAGE", 2)
    run_ids = [client.create_run(f"{run_id}-{i}", labels={"id": run_id}).run_id for i in range(5)]
    arguments = ["runs", "list", "--label", f"id={run_id}", "--json"]
    assert [run["run_id"] for run in run_on_cluster(*arguments).parse_json()] == run_ids[::-1]
    assert "more runs" in run_on_cluster(*arguments, "--limit", 4).stderr
    assert run_on_cluster(*arguments, "--limit", 5).stderr == ""


def test_invalid_file_submits_nothing(run_on_cluster, write_records, client, run_id, monkeypatch):
    monkeypatch.setattr("forkline.client.batches.MAX_BATCH_BYTES", 1)
    client.create_run(run_id)
    invalid_path = write_records([RECORDS[0] | {"estimate": "high"}], "invalid.jsonl")
    run_on_cluster("runs", "submit", run_id, write_records(RECORDS), invalid_path, exit_code=2)
    assert client.get_result(run_id).record_count == 0


def test_incomplete_run_is_no_basis_for_a_decision(run_on_cluster, write_records, run_id):
    run = run_on_cluster
    run("runs", "create", run_id, "--expected-workers", 41)
    run("runs", "submit", run_id, write_records(RECORDS), "--seal", exit_code=4)
    assert "INCOMPLETE" in run("runs", "seal", run_id, "--allow-incomplete").stdout
    assert "lacks 1 of 41" in run("check", run_id, "--at-least", 0, exit_code=4).stderr
    run("compare", run_id, run_id, exit_code=4)
    run("check", run_id, "--at-least", 0, "--allow-incomplete")


def test_watch_follows_a_run_until_it_is_sealed(run_on_cluster, client, run_id):
    client.create_run(run_id, expected_workers=40, auto_seal=True)
    client.submit_many(run_id, RECORDS[:10])
    watch = ["runs", "watch", run_id, "--interval", 0.05, "--json"]
    provisional = run_on_cluster(*watch, "--estimates", "--max-wait", 0, exit_code=4).parse_json()
    assert (provisional["state"], provisional["record_count"]) == ("provisional", 10)
    threading.Timer(0.2, client.submit_many, (run_id, RECORDS)).start()
    assert_pools(json.loads(run_on_cluster(*watch).stdout), RECORDS)


def test_amend_adds_late_records_and_excludes_workers(
    run_on_cluster, write_records, client, run_id
):
    run, new_id = run_on_cluster, f"{run_id}-amended"
    client.create_run(run_id, expected_workers=40, confidence=0.9, labels={"model": "m1"})
    client.submit_many(run_id, RECORDS)
    sealed = client.seal(run_id)
    assert "late" in run("runs", "submit", run_id, write_records(LATE_RECORDS), exit_code=4).stderr
    assert len(run("runs", "export", run_id, "--late").stdout.splitlines()) == 3

    amend = ["runs", "amend", run_id, new_id, "--add-late", "--json"]
    assert "'wroker-0-1'" in run(*amend, "--exclude-worker", "wroker-0-1", exit_code=2).stderr
    with pytest.raises(forkline.RunNotFoundError):
        client.get_run(new_id)

    Path("workers.txt").write_bytes(b"\xef\xbb\xbfworker-0-1\r\n\r\nworker-1-0 \r\n")
    exclusions = ["--exclude-worker", "worker-0-0", "--exclude-workers-file", "workers.txt"]
    amended = run(*amend, *exclusions).parse_json()
    assert_pools(amended, RECORDS[2:] + LATE_RECORDS[1:], confidence=0.9)
    assert run(*amend, *exclusions).parse_json() == amended
    run(*amend, exit_code=4)  # a different amendment under the same ID
    labels = client.get_run(new_id).labels
    assert (labels["model"], labels["amended_from"]) == ("m1", run_id)
    assert client.get_result(run_id) == sealed


def test_amendment_of_an_incomplete_run_stays_incomplete(run_on_cluster, client, run_id):
    client.create_run(run_id, expected_workers=4)
    client.submit_many(run_id, RECORDS[:2])
    client.seal(run_id, allow_incomplete=True)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, LATE_RECORDS[0])
    amend = ["runs", "amend", run_id, f"{run_id}-b", "--add-late", "--exclude-worker", "worker-1-0"]
    assert "--allow-incomplete" in run_on_cluster(*amend, exit_code=4).stderr
    assert run_on_cluster(*amend, "--allow-incomplete", "--json").parse_json()["is_incomplete"]


def test_compare_reads_runs_and_files(run_on_cluster, write_records, client, run_id):
    baseline = generate_records(30, seed=2)
    create_sealed_run(client, run_id, RECORDS)
    assert "no such file" in run_on_cluster("compare", run_id, "x.jsonl", exit_code=2).stderr
    comparison = run_on_cluster("compare", run_id, write_records(baseline), "--json").parse_json()
    assert comparison["a"] == msgspec.to_builtins(client.get_result(run_id))
    assert comparison["interval"] == msgspec.to_builtins(
        forkline.compare(RECORDS, baseline).interval
    )

    client.create_run(other_id := f"{run_id}-b", confidence=0.9)
    client.submit_many(other_id, baseline)
    client.seal(other_id)
    assert "--confidence" in run_on_cluster("compare", run_id, other_id, exit_code=2).stderr
    run_on_cluster("compare", run_id, other_id, "--confidence", 0.95)


def test_cluster_administration(run_command, start_cluster, monkeypatch):
    cluster = start_cluster(secret=(secret := "a-secret-for-the-tests"))
    monkeypatch.setenv("FORKLINE_URL", cluster.urls[0])
    monkeypatch.setenv("FORKLINE_SECRET", secret)
    assert "FORKLINE_TOKEN" in run_command("cluster", "status", exit_code=5).stderr
    monkeypatch.setenv("FORKLINE_TOKEN", run_command("token", "create", "--role", "admin").stdout)

    def get_draining_flags():
        status = run_command("cluster", "status", "--json").parse_json()
        return [node["is_draining"] for node in status["nodes"]]

    cluster.add_node()
    run_command("cluster", "scrub")
    run_command("cluster", "drain", "node-3")
    assert get_draining_flags() == [False, False, False, True]
    run_command("cluster", "undrain", "node-3")
    assert get_draining_flags() == [False] * 4
    run_command("cluster", "drain", "node-9", exit_code=4)

    run_command("cluster", "drain", "node-3")
    cluster.kill_node(3)
    assert "unreachable" in run_command("cluster", "status", exit_code=1).stdout
    run_command("cluster", "remove", "node-3", "--yes")
    with forkline.Client(cluster.urls[:3]) as client:
        wait_until(lambda: not client.get_cluster_status().problems, "the archives are checked")
    assert "3 of 3 nodes ready" in run_command("cluster", "status").stdout

    stopped_url = cluster.urls[3]
    outcome = run_command("runs", "list", "--url", stopped_url, "--timeout", 0.2, exit_code=6)
    assert stopped_url in outcome.stderr


@pytest.mark.parametrize("error_type", [forkline.UnreachableError, forkline.UnavailableError])
def test_status_waits_for_nodes_that_do_not_answer_yet(run_on_cluster, monkeypatch, error_type):
    errors = [error_type("no node answers")] * 3
    get_cluster_status = forkline.Client.get_cluster_status

    def get_status_after_errors(client):
        if errors:
            raise errors.pop()
        return get_cluster_status(client)

    monkeypatch.setattr(forkline.Client, "get_cluster_status", get_status_after_errors)
    assert "no node answers" in run_on_cluster("cluster", "status", exit_code=6).stderr
    assert "nodes ready" in run_on_cluster("cluster", "status", "--wait", 60).stdout
    assert not errors


def test_progress_and_missing_workers_follow_the_roster(run_on_cluster, write_records, run_id):
    run, names = run_on_cluster, [record["worker_id"] for record in RECORDS[:8]]
    Path("roster.txt").write_bytes("\r\n".join([*names, "bell\a", "", ""]).encode("utf-8-sig"))
    run("runs", "create", run_id, "--roster", "roster.txt", "--label", f"id={run_id}")
    roster_json = json.dumps([*names, "bell\a"]).encode()
    run("runs", "create", run_id, "--roster", "-", "--label", f"id={run_id}", stdin=roster_json)
    for _ in range(2):
        run("runs", "submit", run_id, write_records([*RECORDS[:5], LATE_RECORDS[0]]))

    assert " 5 / 9 " in run("runs", "list", "--label", f"id={run_id}").stdout
    missing = run("runs", "missing", run_id)
    assert missing.stdout.splitlines() == ["'bell\\x07'", *names[5:]]
    assert "4 of 9 workers" in missing.stderr
    assert LATE_RECORDS[0]["worker_id"] in missing.stderr
    document = run("runs", "missing", run_id, "--limit", 1, "--json").parse_json()
    assert (document["missing_worker_count"], document["missing_worker_ids"]) == (4, ["bell\a"])
    assert names[5] in run("runs", "seal", run_id, exit_code=4).stderr

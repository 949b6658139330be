"""A backup records the runs and parts of runs that it could not read, and saves all others."""

import hashlib
import json
from unittest import mock

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import read_saved_ids
from forkline.backup.backup_store import DirectoryStore
from forkline.errors import ConflictError, UnavailableError
from tests.backup.helpers import LATE_RECORDS, RECORDS, create_run
from tests.cli.backup_helpers import get_archive_path, read_manifest
from tests.cluster.helpers import generate_records, wait_until


@pytest.mark.parametrize("gap", ["one log is partial", "late records"])
def test_gate_refuses_the_archive_of_a_run_that_gained_a_gap_after_its_first_backup(
    open_client, run_command, tmp_path, gap
):
    client = open_client()
    create_run(client, "a", expected_workers=len(RECORDS))
    path = get_archive_path(tmp_path, "a", client.get_result("a").record_set_digest)
    write_backup(client, tmp_path)
    run_command("check", path, "--at-least=0")
    if gap == "late records":
        with pytest.raises(forkline.RunSealedError):
            client.submit_many("a", LATE_RECORDS)
    else:
        client.edit_labels("a", {"incomplete_import": gap})
    write_backup(client, tmp_path)
    assert gap in run_command("check", path, "--at-least=0", exit_code=4).stderr
    run_command("runs", "export", "a", "-o", "a.jsonl", "--url", client.urls[0])
    assert gap in run_command("check", "a.jsonl", "--at-least=0", exit_code=4).stderr
    inode = path.stat().st_ino
    write_backup(client, tmp_path)
    assert path.stat().st_ino == inode


def test_gate_and_submission_refuse_the_archive_of_late_records_alone(
    open_client, run_command, tmp_path
):
    client = open_client()
    create_run(client, "a", late_records=LATE_RECORDS)
    entry = read_manifest(write_backup(client, tmp_path).manifest_path).entries["a"]
    path = get_archive_path(tmp_path, "a", entry.late_records_digest)
    assert "only the late" in run_command("check", path, "--at-least=-9", exit_code=4).stderr
    submission = ("runs", "submit", "b", path, "--create", "--seal", "--url", client.urls[0])
    assert "only the late" in run_command(*submission, exit_code=4).stderr


def test_backup_refuses_the_export_of_an_open_run_that_ends_between_two_records(
    open_client, tmp_path, monkeypatch
):
    client = open_client()
    create_run(client, "a", is_sealed=False)
    lines = b"".join(client.export_ndjson("a", raw=True)).splitlines(keepends=True)
    monkeypatch.setattr(client, "export_ndjson", lambda *_, **__: lines[:-1])
    assert f"expected at least {len(RECORDS)}" in write_backup(client, tmp_path).failures["a"]


def test_backup_saves_and_names_the_records_of_a_run_without_its_roster(start_cluster, tmp_path):
    directory = tmp_path / "backup"
    with forkline.Client(start_cluster(1).urls) as client:
        client.create_run("x", roster=["a", "b"])
        client.submit_many("x", generate_records(5))
        result = client.get_result("x", include_record_ids=True)
        with mock.patch.object(client, "get_roster", side_effect=UnavailableError("no archive")):
            summary = write_backup(client, directory)
    digest = result.record_set_digest
    assert str(get_archive_path(directory, "x", digest)) in summary.failures["x"]
    assert read_saved_ids(DirectoryStore(directory), "x", digest) == set(result.record_ids)
    assert not read_manifest(summary.manifest_path).entries


@pytest.mark.parametrize("is_sealed", [False, True])
def test_run_whose_roster_was_given_up_accepts_its_creation_after_a_restore(
    start_cluster, tmp_path, is_sealed
):
    records = generate_records(3)
    roster = [record["worker_id"] for record in records]
    with forkline.Client(start_cluster(1).urls) as client:
        client.create_run("x", roster=roster)
        client.submit("x", records[0])
        if is_sealed:
            client.seal("x", allow_incomplete=True)
        with mock.patch.object(client, "get_roster", side_effect=ConflictError("given up")):
            write_backup(client, tmp_path / "backup")
    with forkline.Client(start_cluster(1).urls) as client:
        for _ in range(2):
            assert not restore_backup(client, tmp_path / "backup").restore_errors
            assert not write_backup(client, tmp_path / "backup").failures
        client.submit("x", records[0])
        assert client.get_result("x").is_incomplete
        wait_until(lambda: client.get_cluster_status().is_healthy)
        client.create_run("x", roster=roster)
        if not is_sealed:
            assert client.get_missing_workers("x").missing_worker_ids == sorted(roster[1:])


@pytest.fixture(scope="module")
def source(cluster):
    with forkline.Client(cluster.urls) as client:
        client.create_run("kept")
        client.submit_many("kept", generate_records(3))
        client.seal("kept")
        yield client


def test_manifest_records_runs_that_the_list_omits(source, run_on_cluster, tmp_path):
    complete = write_backup(source, tmp_path)
    assert not complete.failures
    with mock.patch.object(source, "list_runs", return_value=[]):
        for _ in range(2):
            assert "kept" in write_backup(source, tmp_path, is_full=True).failures
    outcome = run_on_cluster("cluster", "restore", ".", exit_code=2)
    assert "manifest-000003.jsonl" in outcome.stderr
    outcome = run_on_cluster("cluster", "restore", "manifest-000003.jsonl", "--json")
    assert "kept" in outcome.parse_json()["missing_run_ids"]

    assert not write_backup(source, tmp_path).failures
    assert run_on_cluster("cluster", "restore", ".", "--json").parse_json()["missing_run_ids"] == []


@pytest.mark.parametrize("is_late", [False, True])
def test_backup_refuses_an_export_that_lacks_its_last_record(
    open_client, tmp_path, monkeypatch, is_late
):
    def export_without_last_record(run_id, *, late, raw):
        lines = b"".join(export_ndjson(run_id, late=late, raw=raw)).splitlines(keepends=True)
        return lines[:-1] if late == is_late else lines

    client = open_client()
    create_run(client, "a", late_records=LATE_RECORDS)
    export_ndjson = client.export_ndjson
    monkeypatch.setattr(client, "download_archive", lambda *_, **__: [b"a cut file"])
    monkeypatch.setattr(client, "export_ndjson", export_without_last_record)
    assert "its export" in write_backup(client, tmp_path).failures["a"]


def test_empty_manifests_of_an_earlier_release_are_not_preferred(source, run_on_cluster, tmp_path):
    write_backup(source, tmp_path)
    header = {"format_version": 1, "sha256": hashlib.sha256().hexdigest(), "failures": {}}
    for number in 2, 3:
        (tmp_path / f"manifest-{number:06d}.jsonl").write_text(json.dumps(header) + "\n")
    assert "'kept'" in run_on_cluster("cluster", "restore", ".", exit_code=2).stderr

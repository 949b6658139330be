"""A backup records that the cluster listed too few runs, and a restore does not prefer it."""

import hashlib
import json
from unittest import mock

import pytest

import forkline
from forkline.backup import write_backup
from tests.cli.test_interrupted_restore import LATE_RECORDS, create_run
from tests.cluster.helpers import generate_records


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

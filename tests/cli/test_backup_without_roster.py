"""A backup saves the records of a run whose roster cannot be read."""

from unittest import mock

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import read_saved_ids
from forkline.backup.backup_store import DirectoryStore
from forkline.errors import ConflictError, UnavailableError
from tests.cli.backup_helpers import get_archive_path, read_manifest
from tests.cluster.helpers import generate_records, wait_until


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

"""Backups that copy archive files and only the changes, in a directory or a bucket."""

import tarfile
from pathlib import Path

import pytest

import forkline
from forkline.backup import archive_restorer, prune_backups, restore_backup, write_backup
from forkline.backup.backup_store import open_backup_store
from forkline.errors import ConflictError, CorruptDataError, InvalidRequestError
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import LATE_RECORDS, RECORDS, InterruptionError, create_run
from tests.backup.test_backup_writer import describe_cluster
from tests.cli.backup_helpers import read_manifest
from tests.cluster.helpers import export_raw, wait_until

WORKER_IDS = [record["worker_id"] for record in RECORDS]


def wait_until_unchanged(client):
    wait_until(lambda: client.list_changes(client.list_changes().cursor).run_ids == [])


def fail_call(*_, **__):
    raise AssertionError("the run is copied record by record, or an unchanged one is read")


@pytest.fixture(params=["directory", "bucket"])
def location(request, tmp_path, monkeypatch):
    if request.param == "directory":
        yield tmp_path / "backup"
    else:
        with run_s3_server(monkeypatch) as server:
            yield server.url


def test_archive_files_and_later_changes_are_restored(open_client, location, monkeypatch):
    source, target = open_client(), open_client()
    for run_id in "unchanged", "edited", "deleted", "late":
        create_run(source, run_id, labels={"model": "m"})
    create_run(source, "roster", roster=WORKER_IDS)
    wait_until_unchanged(source)
    with monkeypatch.context() as patch:
        patch.setattr(source, "export_ndjson", fail_call)
        assert not write_backup(source, location).is_incremental
    source.pin_run("edited")
    source.edit_labels("edited", {"model": "n"})
    source.delete_run("deleted")
    with pytest.raises(forkline.RunSealedError):
        source.submit_many("late", LATE_RECORDS)
    create_run(source, "open", RECORDS[:5], is_sealed=False)
    assert write_backup(source, location).is_incremental
    source.submit_many("open", RECORDS[5:9])
    summary = write_backup(source, location)
    assert (summary.is_incremental, summary.run_counts["open"]) == (True, 1)
    assert summary.run_counts["sealed"] < 4
    assert prune_backups(location, 1) == (2, 2)  # the deleted run, and the open one's first state

    monkeypatch.setattr(archive_restorer, "PART_BYTES", 1000)
    with monkeypatch.context() as patch:
        patch.setattr(target, "restore_records", fail_call)
        assert restore_backup(target, location, ["roster", "edited"]).run_counts == {"sealed": 2}
    assert [run.run_id for run in target.list_runs()] == ["edited", "roster"]
    assert not restore_backup(target, location).restore_errors
    assert describe_cluster(target) == describe_cluster(source)


def test_interrupted_upload_leaves_no_run(open_client, tmp_path, monkeypatch):
    def interrupt(*_):
        raise InterruptionError

    source, target = open_client(), open_client()
    create_run(source, "a")
    write_backup(source, tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(target, "restore_archived_run", interrupt)
        with pytest.raises(InterruptionError):
            restore_backup(target, tmp_path)
    assert list(target.list_runs()) == []
    upload_archive = target.upload_archive
    monkeypatch.setattr(
        target, "upload_archive", lambda *x: upload_archive(*x[:3], x[3][:-1] + b"?")
    )
    assert not restore_backup(target, tmp_path).restore_errors  # by its records
    assert target.get_explanation("a") == source.get_explanation("a")


def test_cursor_of_another_history_gives_no_changes(open_client):
    client = open_client()
    series, revision, mark = client.list_changes().cursor.split("-")
    assert client.list_changes(f"{series}-{revision}-{mark}").run_ids == []
    assert client.list_changes(f"{series}-{revision}-{'0' * 16}").run_ids is None


@pytest.mark.parametrize(
    "damage", [Path.unlink, lambda path: path.write_bytes(path.read_bytes()[:-2])]
)
def test_lost_parent_fails_the_restore_and_makes_the_next_backup_full(
    open_client, tmp_path, damage
):
    client = open_client()
    create_run(client, "a")
    first_path = write_backup(client, tmp_path).manifest_path
    write_backup(client, tmp_path)
    damage(first_path)
    with pytest.raises(CorruptDataError, match=first_path.name):
        restore_backup(client, tmp_path)
    assert not write_backup(client, tmp_path).is_incremental
    prune_backups(tmp_path, 1)
    assert restore_backup(client, tmp_path).run_counts == {"sealed": 1}


def test_pruning_keeps_the_last_backup_of_a_run_that_the_cluster_has_lost(open_client, tmp_path):
    source, emptied = open_client(), open_client()
    create_run(source, "a")
    write_backup(source, tmp_path)
    assert write_backup(emptied, tmp_path).failures.keys() == {"a"}
    with pytest.raises(ConflictError, match="'a'"):
        prune_backups(tmp_path, 1)


@pytest.mark.parametrize(
    "url", ["ftp://host/path", "s3://user:secret@bucket", "s3://bucket/a?secret"]
)
def test_invalid_url_is_refused_without_its_text(url):
    with pytest.raises(InvalidRequestError, match="s3://, gs://") as error:
        open_backup_store(url)
    assert "secret" not in str(error.value)


def test_backup_of_0_4_0_is_restored_continued_and_pruned(open_client, tmp_path):
    client, directory = open_client(), tmp_path / "backup"
    with tarfile.open(Path(__file__).parent / "fixtures" / "backup-0.4.0.tar.xz") as archive:
        archive.extractall(directory)
    entries = read_manifest(directory / "manifest-000001.jsonl").entries
    summary = restore_backup(client, directory)
    assert summary.run_counts == {"sealed": 3, "open": 1, "deleted": 1}
    for run_id in "plain", "roster", "late":
        assert client.export_result(run_id).decode() == entries[run_id].result
        assert len(export_raw(client, run_id)) == 6
    assert (client.get_run("plain").is_pinned, client.count_late_records("late")) == (True, 2)
    assert not write_backup(client, directory).failures
    assert prune_backups(directory, 1) == (1, 0)


def test_backups_of_0_5_0_are_restored_continued_and_pruned(open_client, tmp_path):
    """The second is incremental, and has a deletion, an unpin, a label edit and further records."""
    client, directory = open_client(), tmp_path / "backup"
    with tarfile.open(Path(__file__).parent / "fixtures" / "backup-0.5.0.tar.xz") as archive:
        archive.extractall(directory)
    entries = read_manifest(directory / "manifest-000002.jsonl").entries
    assert restore_backup(client, directory).run_counts == {"sealed": 4, "open": 1, "deleted": 1}
    for run_id in "plain", "roster", "late", "unpinned":
        assert client.export_result(run_id).decode() == entries[run_id].result
        assert len(export_raw(client, run_id)) == 10
    assert [run.run_id for run in client.list_runs() if run.is_pinned] == ["plain"]
    assert client.get_run("plain").labels == {"m": "2"}
    assert (len(export_raw(client, "open")), client.count_late_records("late")) == (2, 1)
    client.promote_cluster()
    client.unpin_run("plain")
    assert not write_backup(client, directory).failures
    assert prune_backups(directory, 1) == (2, 2)

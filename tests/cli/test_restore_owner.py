"""Only the restore that owns a run finishes it, whatever other manifests are restored meanwhile."""

import json

import pytest

from forkline.backup import restore_backup, write_backup
from forkline.client.batches import RequestBatch
from tests.cli.test_interrupted_restore import LATE_RECORDS, RECORDS, create_run, interrupt_restore
from tests.cluster.helpers import export_raw


@pytest.fixture
def source(open_client):
    return open_client()


@pytest.fixture
def manifest_paths(source, tmp_path):
    """Two backups of the open run "a", with 5 and 20 records."""
    paths = []
    for record_count in 5, 20:
        create_run(source, "a", RECORDS[:record_count], is_sealed=False)
        paths.append(write_backup(source, tmp_path).manifest_path)
    return paths


@pytest.mark.parametrize("change", ["is_pinned", "labels", "deleted", "records"])
def test_later_manifest_finishes_a_suspension_and_then_compares_the_run(
    open_client, source, manifest_paths, tmp_path, change
):
    {
        "is_pinned": lambda: source.pin_run("a"),
        "labels": lambda: source.edit_labels("a", {"incomplete_import": "partial"}),
        "deleted": lambda: source.delete_run("a"),
        "records": lambda: source.submit_many("a", RECORDS),
    }[change]()
    write_backup(source, tmp_path)
    target = open_client()
    restore_backup(target, manifest_paths[0])
    interrupt_restore(target, manifest_paths[1], 3)
    if change == "records":  # as an ingress would store it that has cached the run as serving
        target.restore_records("a", RequestBatch(json.dumps(LATE_RECORDS[0]).encode(), 1))
    assert change in str(restore_backup(target, tmp_path).restore_errors["a"])
    assert not target.get_run("a").is_restoring
    assert len(export_raw(target, "a")) == 20 + (change == "records")


def test_earlier_manifest_does_not_finish_a_run_that_a_later_one_is_about_to_fill(
    open_client, manifest_paths
):
    target = open_client()
    interrupt_restore(target, manifest_paths[1], 0)
    errors = restore_backup(target, manifest_paths[0]).restore_errors
    assert str(manifest_paths[1]) in str(errors["a"])
    assert target.get_run("a").is_restoring


def test_restore_does_not_finish_a_run_that_a_later_manifest_has_taken_over(
    open_client, manifest_paths, monkeypatch
):
    target = open_client()
    finish_restore = target.finish_restore

    def finish_after_takeover(*arguments):
        interrupt_restore(target, manifest_paths[1], 3)
        finish_restore(*arguments)

    monkeypatch.setattr(target, "finish_restore", finish_after_takeover)
    assert restore_backup(target, manifest_paths[0]).restore_errors
    assert target.get_run("a").is_restoring


def test_restore_fails_if_an_overlapping_one_has_finished_without_its_pin(
    open_client, source, manifest_paths, tmp_path, monkeypatch
):
    source.pin_run("a")
    write_backup(source, tmp_path)
    target = open_client()

    def finish_after_other_restore(*arguments):
        monkeypatch.undo()
        assert not restore_backup(target, manifest_paths[1]).restore_errors
        target.finish_restore(*arguments)

    monkeypatch.setattr(target, "finish_restore", finish_after_other_restore)
    assert "is_pinned=False" in str(restore_backup(target, tmp_path).restore_errors["a"])


def test_later_backup_in_another_directory_takes_a_run_over(
    open_client, source, manifest_paths, tmp_path
):
    create_run(source, "a")
    write_backup(source, tmp_path / "other")
    target = open_client()
    restore_backup(target, manifest_paths[0])
    interrupt_restore(target, manifest_paths[1], 3)
    assert restore_backup(target, tmp_path / "other").run_counts == {"sealed": 1}
    assert target.export_result("a") == source.export_result("a")

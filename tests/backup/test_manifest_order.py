"""A backup succeeds only with all that its parent has, and pruning removes no only copy."""

import contextlib
import errno
import shutil

import obstore
import pytest
from msgspec.structs import replace

import forkline
from forkline.backup import backup_files, backup_writer, prune_backups, restore_backup, write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from forkline.backup.backup_store import DirectoryStore
from forkline.backup.manifest_order import find_regressions
from forkline.backup_schema import RunVersions
from forkline.errors import ConflictError, CorruptDataError, UnavailableError
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import (
    LATE_RECORDS,
    RECORDS,
    InterruptionError,
    copy_and_change_cluster,
    create_run,
)
from tests.cli.backup_helpers import get_archive_path, read_manifest
from tests.cluster.helpers import export_raw, wait_until

REMOVALS = {
    "the pin": lambda client: client.unpin_run("a"),
    "labels": lambda client: client.edit_labels("a", {"model": "n"}),
    "the content": lambda client: client.delete_run("a"),
}


def create_pinned_run(client):
    create_run(client, "a", labels={"model": "m"})
    client.pin_run("a")


@pytest.mark.parametrize("subject", ["25 records", "the pin", "labels"])
def test_backup_fails_after_a_return_to_older_disks(start_cluster, tmp_path, subject):
    """Before the copy, the run has had an unpin and an edit, which must excuse no later loss."""
    location, directory = tmp_path / "backup", tmp_path / "cluster"
    cluster = start_cluster(1, data_directory=directory)
    with forkline.Client(cluster.urls) as client:
        create_run(client, "a", RECORDS[:5], is_sealed=False)
        client.pin_run("a")
        client.unpin_run("a")
        client.edit_labels("a", {"stage": "draft"})
        write_backup(client, location)
    cluster.stop()
    shutil.copytree(directory, tmp_path / "copy")
    cluster = start_cluster(1, data_directory=directory)
    with forkline.Client(cluster.urls) as client:
        repeat_change = {
            "25 records": lambda client: client.submit_many("a", RECORDS),
            "the pin": lambda client: client.pin_run("a"),
            "labels": lambda client: client.edit_labels("a", {"stage": "final"}),
        }[subject]
        repeat_change(client)
        assert not write_backup(client, location).failures
    cluster.stop()
    with forkline.Client(start_cluster(1, data_directory=tmp_path / "copy").urls) as client:
        for _ in range(2):
            assert (
                f"lacks {subject} that manifest-000002"
                in write_backup(client, location).failures["a"]
            )
        with pytest.raises(ConflictError):
            prune_backups(location, 1)
        repeat_change(client)
        assert not write_backup(client, location).failures


@pytest.mark.parametrize("is_full", [False, True])
def test_confirmed_unpin_edit_and_deletion_fail_no_backup(open_client, tmp_path, is_full):
    client = open_client()
    create_pinned_run(client)
    write_backup(client, tmp_path)
    for remove in REMOVALS.values():
        remove(client)
        summary = write_backup(client, tmp_path, is_full=is_full)
        assert (summary.failures, summary.is_incremental) == ({}, not is_full)
    assert prune_backups(tmp_path, 1) == (3, 1)


@pytest.mark.parametrize("subject", REMOVALS)
def test_removal_in_a_restored_copy_counts_only_after_its_promotion(open_client, tmp_path, subject):
    source, target = open_client(), open_client()
    create_pinned_run(source)
    write_backup(source, tmp_path)
    restore_backup(target, tmp_path)
    REMOVALS[subject](target)
    assert f"has removed {subject}" in write_backup(target, tmp_path).failures["a"]
    assert prune_backups(tmp_path, 1) == (1, 0)
    assert "promote" in write_backup(target, tmp_path).failures["a"]
    target.promote_cluster()
    assert not write_backup(target, tmp_path).failures
    assert not restore_backup(open_client(), tmp_path).restore_errors


@pytest.mark.parametrize("subject", ["the pin", "labels"])
def test_promoted_copy_of_an_earlier_manifest_lacks_later_edits(open_client, tmp_path, subject):
    source, target = open_client(), open_client()
    create_run(source, "a", late_records=LATE_RECORDS)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    target.promote_cluster()
    source.pin_run("a") if subject == "the pin" else source.edit_labels("a", {"model": "m"})
    write_backup(source, tmp_path)
    assert f"lacks {subject}" in write_backup(target, tmp_path).failures["a"]


def test_deletion_of_another_clusters_run_with_the_same_id_removes_nothing(open_client, tmp_path):
    source, other = open_client(), open_client()
    for client in source, other:
        create_run(client, "a")
    other.delete_run("a")
    write_backup(source, tmp_path)
    assert "another run" in write_backup(other, tmp_path).failures["a"]
    with pytest.raises(ConflictError):
        prune_backups(tmp_path, 1)


@pytest.fixture
def entry_with_late_records(open_client, tmp_path):
    client = open_client()
    create_run(client, "a", late_records=LATE_RECORDS)
    return read_manifest(write_backup(client, tmp_path).manifest_path).entries["a"]


def drop_late_records(entry, **fields):
    run = replace(entry.run, lost_disks=["n"], has_late_records=False)
    return replace(entry, run=run, late_records_digest=None, **fields)


def test_only_a_loss_that_the_cluster_has_accepted_excuses_records(
    entry_with_late_records, tmp_path
):
    entry, store = entry_with_late_records, DirectoryStore(tmp_path)
    for cluster_id, versions, is_excused in (
        (entry.cluster_id, RunVersions(), True),  # by a forced recovery of the metadata
        (entry.cluster_id, RunVersions(has_unaccepted_loss=True), False),
        ("other", RunVersions(), False),
        ("other", RunVersions(loss_epochs={"n": 3}), True),
    ):
        entries = {"a": drop_late_records(entry, cluster_id=cluster_id, versions=versions)}
        assert bool(find_regressions(store, entries, ["manifest-000001.jsonl"])) != is_excused


def test_pruning_keeps_records_that_a_manifest_of_0_5_0_has_lost(
    open_client, entry_with_late_records, tmp_path
):
    def add_manifest(number, entry):
        manifest = Manifest({"a": replace(entry, cluster_id="", versions=None)}, {}, 4)
        (tmp_path / f"manifest-{number:06d}.jsonl").write_bytes(encode_manifest(manifest))

    entry, messages, target = entry_with_late_records, [], open_client()
    add_manifest(2, drop_late_records(entry))
    for _ in range(2):
        assert prune_backups(tmp_path, 1, messages.append) == (0, 0)
        assert "lack 3 late records" in messages.pop()
    restore_backup(target, tmp_path / "manifest-000001.jsonl")
    assert len(export_raw(target, "a", late=True)) == len(LATE_RECORDS)
    add_manifest(3, type(entry)(replace(entry.run, state="deleted")))
    assert (prune_backups(tmp_path, 1, messages.append), messages) == ((2, 2), [])


def test_manifest_that_pruning_has_reduced_stops_no_restore_of_the_newest(
    open_client, entry_with_late_records, tmp_path
):
    """The cluster has accepted the loss, and has since been restored into another."""
    for number, cluster_id in (2, entry_with_late_records.cluster_id), (3, "other"):
        entry = drop_late_records(entry_with_late_records, cluster_id=cluster_id)
        content = encode_manifest(Manifest({"a": entry}, {}))
        (tmp_path / f"manifest-{number:06d}.jsonl").write_bytes(content)
    assert prune_backups(tmp_path, 1) == (1, 0)
    assert restore_backup(open_client(), tmp_path).run_counts == {"sealed": 1}


def test_pruning_keeps_an_archive_whose_successor_is_damaged(open_client, tmp_path):
    source, target = open_client(), open_client()
    create_run(source, "other")
    for record_count in 5, 20:
        create_run(source, "a", RECORDS[:record_count], is_sealed=False)
        path = write_backup(source, tmp_path).manifest_path
    get_archive_path(tmp_path, "a", read_manifest(path).entries["a"].records_digest).write_bytes(
        b""
    )
    assert prune_backups(tmp_path, 1) == (0, 0)
    assert restore_backup(target, tmp_path / "manifest-000001.jsonl").run_counts == {"open": 1}
    assert len(export_raw(target, "a")) == 5
    assert not write_backup(source, tmp_path).failures
    assert prune_backups(tmp_path, 1) == (2, 1)


def test_archive_with_a_read_error_is_repaired_and_not_pruned(open_client, tmp_path, monkeypatch):
    def fail_reads(path):
        if path.stat().st_ino in unreadable_inodes:
            raise OSError(errno.EIO, "Input/output error")
        return verify_checksums(path)

    client, verify_checksums = open_client(), backup_files.archive.verify_checksums
    create_run(client, "a", RECORDS[:5], is_sealed=False)
    write_backup(client, tmp_path)
    create_run(client, "a")
    write_backup(client, tmp_path)
    unreadable_inodes = {path.stat().st_ino for path in tmp_path.glob("archives/*")}
    monkeypatch.setattr(backup_files.archive, "verify_checksums", fail_reads)
    assert not write_backup(client, tmp_path, is_full=True).failures
    assert prune_backups(tmp_path, 1) == (1, 0)
    assert restore_backup(open_client(), tmp_path).run_counts == {"sealed": 1}


def test_backup_that_is_overtaken_fails_although_pruning_has_freed_its_name(
    open_client, monkeypatch
):
    client, save_runs = open_client(), backup_writer._save_runs

    def save_runs_after_other_backups(*arguments):
        monkeypatch.setattr(backup_writer, "_save_runs", save_runs)
        for _ in range(2):
            write_backup(client, server.url)
        prune_backups(server.url, 1)
        return save_runs(*arguments)

    with run_s3_server(monkeypatch) as server:
        create_run(client, "a")
        write_backup(client, server.url)
        monkeypatch.setattr(backup_writer, "_save_runs", save_runs_after_other_backups)
        with pytest.raises(ConflictError, match="manifest-000003"):
            write_backup(client, server.url)
        names = [item["path"] for item in server.store.list_with_delimiter()["objects"]]
        assert names == ["manifest-000003.jsonl"]


def test_restore_that_is_interrupted_between_sealed_runs_can_be_repeated_after_a_backup(
    open_client, tmp_path, monkeypatch
):
    def restore_only_first_run(run_id, restoration):
        if run_id != "a":
            raise InterruptionError
        restore_archived_run(run_id, restoration)

    source, target = open_client(), open_client()
    for run_id in "ab":
        create_run(source, run_id)
    write_backup(source, tmp_path)
    restore_archived_run = target.restore_archived_run
    with monkeypatch.context() as patch:
        patch.setattr(target, "restore_archived_run", restore_only_first_run)
        with pytest.raises(InterruptionError):
            restore_backup(target, tmp_path)
    assert write_backup(target, tmp_path).failures.keys() == {"b"}
    assert restore_backup(target, tmp_path).run_counts == {"sealed": 2}


@pytest.mark.parametrize("character", ["\U0001f600", "\\"])
def test_runs_with_the_largest_labels_are_restored(open_client, tmp_path, character):
    source, target = open_client(), open_client()
    labels, edits = ({f"n{i}": c + character * 1023 for i in range(64)} for c in "ab")
    create_run(source, "sealed", labels=labels)
    create_run(source, "late", late_records=LATE_RECORDS, labels=labels)
    create_run(source, "open", is_sealed=False, labels=labels)
    create_run(source, "roster", labels=labels, roster=[record["worker_id"] for record in RECORDS])
    for run in source.list_runs():
        source.edit_labels(run.run_id, edits)
    assert not write_backup(source, tmp_path).failures
    assert not restore_backup(target, tmp_path).restore_errors
    assert [(run.labels, run.initial_labels) for run in target.list_runs()] == [(edits, labels)] * 4


def misdirect_reads(monkeypatch, failed_name, returned_names=("absent",)):
    """Make the next reads of `failed_name` open `returned_names` instead."""

    def open_file(store, name):
        return open_existing_file(store, next(names, name) if name == failed_name else name)

    names, open_existing_file = iter(returned_names), DirectoryStore.open_file
    monkeypatch.setattr(DirectoryStore, "open_file", open_file)


@pytest.mark.parametrize("is_successor_damaged", [False, True])
def test_pruning_removes_no_archive_that_it_has_failed_to_read(
    open_client, tmp_path, monkeypatch, is_successor_damaged
):
    client, names = open_client(), []
    for record_count in 5, 20:
        create_run(client, "a", RECORDS[:record_count], is_sealed=False)
        path = write_backup(client, tmp_path).manifest_path
        names += read_manifest(path).entries["a"].archive_names
    if is_successor_damaged:
        (tmp_path / names[1]).write_bytes(b"")
    misdirect_reads(monkeypatch, names[0])
    assert prune_backups(tmp_path, 1) == (0 if is_successor_damaged else 1, 0)
    assert (tmp_path / names[0]).exists()


def test_pruning_removes_no_manifest_that_it_has_failed_to_read(open_client, tmp_path, monkeypatch):
    client = open_client()
    create_run(client, "a")
    path = write_backup(client, tmp_path).manifest_path
    write_backup(client, tmp_path, is_full=True)
    misdirect_reads(monkeypatch, path.name, ["absent"] * 2)
    with pytest.raises(CorruptDataError):
        prune_backups(tmp_path, 1)
    assert path.exists()


@pytest.mark.parametrize("is_pin_lost", [False, True])
def test_expiry_of_a_pinned_run_counts_only_after_an_unpin(start_cluster, tmp_path, is_pin_lost):
    location, directory = tmp_path / "backup", tmp_path / "cluster"
    cluster = start_cluster(1, data_directory=directory)
    with forkline.Client(cluster.urls) as client:
        create_run(client, "a")
    cluster.stop()
    shutil.copytree(directory, tmp_path / "copy")
    cluster = start_cluster(1, data_directory=directory)
    with forkline.Client(cluster.urls) as client:
        client.pin_run("a")
        write_backup(client, location)
        client.unpin_run("a")
    cluster.stop()
    directory = tmp_path / "copy" if is_pin_lost else directory
    cluster = start_cluster(1, data_directory=directory, node_arguments=["--retention-seconds=1"])
    with forkline.Client(cluster.urls) as client:
        wait_until(lambda: list(client.list_runs("deleted")))
        for _ in range(2):
            failures = write_backup(client, location).failures
            assert "retention has deleted it" in failures["a"] if is_pin_lost else not failures
    if is_pin_lost:
        with pytest.raises(ConflictError):
            prune_backups(location, 1)


@pytest.mark.parametrize("subject", REMOVALS)
def test_own_backups_of_a_restored_copy_do_not_replace_its_promotion(
    open_client, tmp_path, subject
):
    source, target = open_client(), open_client()
    shared_location, own_location = tmp_path / "shared", tmp_path / "own"
    create_pinned_run(source)
    write_backup(source, shared_location)
    restore_backup(target, shared_location)
    for location in shared_location, shared_location, own_location:
        assert not write_backup(target, location, is_full=True).failures
    prune_backups(shared_location, 1)
    REMOVALS[subject](target)
    assert not write_backup(target, own_location).failures
    for _ in range(2):
        assert f"has removed {subject}" in write_backup(target, shared_location).failures["a"]
    assert not write_backup(source, shared_location).failures
    target.promote_cluster()
    assert not write_backup(target, shared_location).failures


def test_pruning_takes_one_damaged_read_of_a_manifest_for_no_damage(
    open_client, tmp_path, monkeypatch
):
    source, other = open_client(), open_client()
    create_run(source, "a")
    path = write_backup(source, tmp_path).manifest_path
    write_backup(other, tmp_path)
    (tmp_path / "damaged").write_bytes(path.read_bytes()[:-9])
    misdirect_reads(monkeypatch, path.name, ["damaged"])
    with pytest.raises(ConflictError, match="in none of the newest"):
        prune_backups(tmp_path, 1)


@pytest.mark.parametrize("subject", ["manifest", "archive"])
def test_failed_read_hides_no_loss_from_a_backup(open_client, tmp_path, monkeypatch, subject):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    source.submit_many("a", RECORDS)
    path = write_backup(source, tmp_path).manifest_path
    target.promote_cluster()
    name = path.name if subject == "manifest" else read_manifest(path).entries["a"].archive_names[0]
    if subject == "manifest":
        misdirect_reads(monkeypatch, name, ["absent"] * 2)
        with pytest.raises(UnavailableError, match="cannot be compared"):
            write_backup(target, tmp_path, is_full=True)
        assert max(tmp_path.glob("manifest-*")) == path
    misdirect_reads(monkeypatch, name)
    assert "lacks 25 records" in write_backup(target, tmp_path, is_full=True).failures["a"]


def test_only_the_first_backup_after_a_damaged_manifest_reports_it(open_client, tmp_path):
    client = open_client()
    create_run(client, "a")
    path = write_backup(client, tmp_path).manifest_path
    path.write_bytes(path.read_bytes()[:-9])
    summary = write_backup(client, tmp_path)
    assert (summary.run_counts, len(summary.comparison_errors)) == ({"sealed": 1}, 1)
    assert not write_backup(client, tmp_path, is_full=True).comparison_errors


def test_edits_after_a_return_to_older_disks_excuse_no_lost_label(start_cluster, tmp_path):
    def change(client):
        client.edit_labels("a", {"stage": "final"})
        write_backup(client, location)

    location = tmp_path / "backup"
    urls = copy_and_change_cluster(start_cluster, tmp_path, create_pinned_run, change)
    with forkline.Client(urls) as client:
        for value in "12":
            client.edit_labels("a", {"other": value})
        assert "lacks labels" in write_backup(client, location).failures["a"]
        client.edit_labels("a", {"stage": "final"})
        for edit_count in 0, 1, 63, 64, 65:  # a run's log has 64 edits
            for index in range(edit_count):
                client.edit_labels("a", {"stage": f"{edit_count}-{index}"})
            assert not write_backup(client, location).failures


@pytest.mark.parametrize("is_sealed", [False, True])
def test_edits_of_a_run_that_was_restored_into_its_own_cluster_are_no_loss(
    start_cluster, tmp_path, is_sealed
):
    def change(client):
        create_run(client, "a", is_sealed=is_sealed)
        for value in "123":
            client.unpin_run("a")
            client.pin_run("a")
            client.edit_labels("a", {"model": value})
        write_backup(client, location)

    location = tmp_path / "backup"
    urls = copy_and_change_cluster(start_cluster, tmp_path, lambda client: None, change)
    with forkline.Client(urls) as client:
        assert not restore_backup(client, location, ["a"]).restore_errors
        client.unpin_run("a")
        client.edit_labels("a", {"model": None})
        assert not write_backup(client, location).failures


def test_backup_succeeds_if_the_bucket_repeats_its_manifests_upload(open_client, monkeypatch):
    def put_twice(*arguments, **options):
        put(*arguments, **options)  # as if its reply were lost
        put(*arguments, **options)

    client, put = open_client(), obstore.put
    with run_s3_server(monkeypatch) as server:
        create_run(client, "a")
        monkeypatch.setattr(obstore, "put", put_twice)
        assert write_backup(client, server.url).run_counts == {"sealed": 1}


@pytest.mark.parametrize("record_count", [5, 30, 33])
def test_counts_of_records_are_compared_if_the_earlier_archive_is_absent(
    open_client, tmp_path, record_count
):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    source.submit_many("a", RECORDS)
    [name] = read_manifest(write_backup(source, tmp_path).manifest_path).entries["a"].archive_names
    for file_name in name, backup_files.format_id_copy_name(name):  # as in a backup of 0.5.0
        (tmp_path / file_name).unlink()
    target.promote_cluster()
    target.submit_many("a", [*RECORDS, *LATE_RECORDS][:record_count])
    failures = write_backup(target, tmp_path, is_full=True).failures
    if record_count < len(RECORDS):
        assert "lacks at least 25 records" in failures["a"]
    else:
        assert not failures


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
def test_new_records_and_a_missing_archive_hide_no_loss(open_client, tmp_path, is_late, is_lost):
    def submit_records(client, records):
        with contextlib.suppress(forkline.RunSealedError):
            client.submit_many("a", records)

    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=is_late)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    submit_records(source, RECORDS[5:10])
    entry = read_manifest(write_backup(source, tmp_path).manifest_path).entries["a"]
    (tmp_path / entry.archive_names[-1]).unlink()
    target.promote_cluster()
    submit_records(target, RECORDS[10 if is_lost else 5 :])
    failures = write_backup(target, tmp_path, is_full=True).failures
    subject = "late records" if is_late else "records"
    assert f"lacks 5 {subject}" in failures["a"] if is_lost else not failures


def test_pruning_removes_the_copies_of_record_ids(open_client, tmp_path):
    client = open_client()
    for record_count in 5, 10, 20:
        create_run(client, "a", RECORDS[:record_count], is_sealed=False)
        write_backup(client, tmp_path)
    prune_backups(tmp_path, 1)
    [archive_path], [id_path] = tmp_path.glob("archives/*"), tmp_path.glob("record_ids/*")
    assert id_path.stem == archive_path.stem


def remove_versions(path):
    """Give a manifest the fields that 0.5.0 wrote."""
    manifest = backup_files.read_manifest_file(DirectoryStore(path.parent), path.name)
    entries = {k: replace(e, cluster_id="", versions=None) for k, e in manifest.entries.items()}
    path.write_bytes(encode_manifest(manifest._replace(entries=entries, format_version=4)))


@pytest.mark.parametrize("subject", ["the pin", "labels"])
def test_earlier_edit_excuses_no_loss_against_a_manifest_of_0_5_0(start_cluster, tmp_path, subject):
    def prepare(client):
        create_pinned_run(client)
        REMOVALS[subject](client)

    def change(client):
        client.pin_run("a")
        client.edit_labels("a", {"model": "m"})
        remove_versions(write_backup(client, location).manifest_path)

    location = tmp_path / "backup"
    with forkline.Client(
        copy_and_change_cluster(start_cluster, tmp_path, prepare, change)
    ) as client:
        for _ in range(2):
            assert f"lacks {subject}" in write_backup(client, location).failures["a"]
        client.pin_run("a")
        client.edit_labels("a", {"model": "m"})
        assert not write_backup(client, location).failures


@pytest.mark.parametrize("is_restored", [False, True])
def test_later_edits_count_against_a_manifest_of_0_5_0(open_client, tmp_path, is_restored):
    create_pinned_run(client := open_client())
    remove_versions(write_backup(client, tmp_path).manifest_path)
    if is_restored:
        restore_backup(client := open_client(), tmp_path)
        client.promote_cluster()
    for subject in "the pin", "labels":
        REMOVALS[subject](client)
    assert not write_backup(client, tmp_path).failures


def test_edits_that_overflow_the_log_excuse_no_lost_label(start_cluster, tmp_path):
    def change(client):
        client.edit_labels("a", {"stage": "final"})
        write_backup(client, location)

    location = tmp_path / "backup"
    urls = copy_and_change_cluster(start_cluster, tmp_path, create_pinned_run, change)
    with forkline.Client(urls) as client:
        for index in range(70):
            client.edit_labels("a", {"other": str(index)})
        for _ in range(2):
            assert "lacks labels" in write_backup(client, location).failures["a"]
        client.edit_labels("a", {"stage": "final"})
        assert not write_backup(client, location).failures

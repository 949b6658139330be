"""A file that a bucket refuses to read stops only what needs it, and an outage is no damage."""

import contextlib

import pytest

from forkline.backup import prune_backups, restore_backup, write_backup
from forkline.backup.backup_files import (
    Manifest,
    encode_manifest,
    format_archive_name,
    read_manifest,
)
from forkline.backup.bucket_store import BucketStore
from forkline.cli.exit_codes import ExitCode, get_exit_code
from forkline.errors import CorruptDataError, ObjectStoreError, RunSealedError, UnavailableError
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import LATE_RECORDS, RECORDS, create_run


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


def read_entry(bucket, number):
    return read_manifest(BucketStore(bucket.url), f"manifest-{number:06d}.jsonl").entries["a"]


@pytest.mark.parametrize("is_late", [False, True])
def test_unreadable_earlier_archive_stops_no_backup_restore_or_pruning(
    open_client, bucket, is_late
):
    client = open_client()
    create_run(client, "a", RECORDS[:5], is_sealed=is_late, late_records=RECORDS[5:6] * is_late)
    write_backup(client, bucket.url)
    bucket.refused_read_prefixes = (name := read_entry(bucket, 1).archive_names[-1],)
    with contextlib.suppress(RunSealedError):
        client.submit_many("a", LATE_RECORDS)
    for is_full in False, True:
        assert not write_backup(client, bucket.url, is_full=is_full).failures
        summary = restore_backup(open_client(), bucket.url)
        assert (summary.run_counts.total(), summary.restore_errors) == (1, {})
    assert prune_backups(bucket.url, 1) == (1, 0)
    assert name in bucket.list_archive_keys()


def test_unreadable_earlier_archive_hides_no_loss(open_client, bucket):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    restore_backup(target, write_backup(source, bucket.url).manifest_path)
    source.submit_many("a", RECORDS[5:10])
    write_backup(source, bucket.url)
    bucket.refused_read_prefixes = tuple(read_entry(bucket, 2).archive_names)
    target.promote_cluster()
    target.submit_many("a", RECORDS[10:])
    assert "lacks 5 records" in write_backup(target, bucket.url, is_full=True).failures["a"]


def test_unreadable_new_archive_fails_its_run(open_client, bucket):
    create_run(client := open_client(), "a", RECORDS[:5], is_sealed=False)
    write_backup(client, bucket.url)
    create_run(client, "a")
    name = format_archive_name("a", client.get_result("a").record_set_digest)
    bucket.refused_read_prefixes = (name,)
    assert "lacks a readable archive" in write_backup(client, bucket.url).failures["a"]
    bucket.refused_read_prefixes = ()
    assert not write_backup(client, bucket.url).failures


def test_full_backup_writes_an_unreadable_archive_again(open_client, bucket):
    create_run(client := open_client(), "a")
    write_backup(client, bucket.url)
    bucket.refused_read_prefixes = (name := read_entry(bucket, 1).archive_names[0],)
    bucket.store.put(name, b"damaged")
    summary = restore_backup(target := open_client(), bucket.url)
    assert get_exit_code(summary.restore_errors["a"]) == ExitCode.UNAVAILABLE
    assert not list(target.list_runs())
    assert not write_backup(client, bucket.url, is_full=True).failures
    bucket.refused_read_prefixes = ()
    assert restore_backup(target, bucket.url).run_counts == {"sealed": 1}


@pytest.mark.parametrize("prefix", ["archives/", "manifest-000002"])
def test_outage_or_unreadable_manifest_changes_no_manifest(open_client, bucket, prefix):
    client = open_client()
    for record_count in 5, 10:
        create_run(client, "a", RECORDS[:record_count], is_sealed=False)
        write_backup(client, bucket.url)
    client.submit_many("a", RECORDS)
    expected_sizes = BucketStore(bucket.url).list_files()
    bucket.refused_read_prefixes = (prefix,)
    with pytest.raises(UnavailableError):
        write_backup(client, bucket.url)
    with pytest.raises(UnavailableError):
        prune_backups(bucket.url, 1)
    assert BucketStore(bucket.url).list_files() == expected_sizes


def test_unreadable_manifest_hides_no_gap_in_a_later_one_of_0_5_0(open_client, bucket):
    create_run(client := open_client(), "a")
    write_backup(client, bucket.url)
    bucket.store.put("manifest-000002.jsonl", encode_manifest(Manifest({}, {}, format_version=4)))
    bucket.refused_read_prefixes = ("manifest-000001",)
    with pytest.raises(UnavailableError, match="pass the path of a manifest"):
        restore_backup(client, bucket.url)


def test_outage_is_no_unreadable_file(bucket):
    bucket.store.put("archives/a", b"content")
    bucket.refused_methods = {"GET"}
    with pytest.raises(ObjectStoreError) as error, BucketStore(bucket.url).open_file("archives/a"):
        pass
    assert not isinstance(error.value, CorruptDataError)

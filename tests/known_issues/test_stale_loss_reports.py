"""A `lost_disks` mark that stays although no acknowledged record is missing."""

import pytest

from forkline.backup import restore_backup, restore_from_bucket, write_backup
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import LATE_RECORDS
from tests.backup.helpers import create_run as create_sealed_run
from tests.backup.test_bucket_restorer import add_segment, wait_for_saved_run
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


@xfail_with_trigger("a restore from a backup adds the late records, but never clears lost_disks")
def test_run_with_all_late_records_restored_has_no_lost_disks(
    bucket, open_client, tmp_path, has_trigger
):
    source, target = (open_client(f"--object-store-url={bucket.url}") for _ in range(2))
    cluster_id = source.get_cluster_status().cluster_id
    create_sealed_run(source, "a", late_records=LATE_RECORDS)
    manifest_path = write_backup(source, tmp_path).manifest_path
    run = wait_for_saved_run(bucket, cluster_id, stream_count=2)
    source.cluster.stop()
    # The newest segment names no object of the late records, even if they have been uploaded.
    [late_stream] = run.late_streams
    add_segment(bucket, cluster_id, run.replace_stream(late_stream.stream_id, stored_object=None))
    if has_trigger:
        assert restore_from_bucket(target, cluster_id).incomplete_run_ids == ["a"]
    assert not restore_backup(target, manifest_path, ["a"]).restore_errors
    assert target.count_late_records("a") == len(LATE_RECORDS)
    lost_disks = target.get_run("a").lost_disks
    assert_correct(not lost_disks, lost_disks)

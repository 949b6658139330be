"""Without a cursor, a manifest cannot always show whether an edit precedes its pin or label."""

from msgspec.structs import replace

import forkline
from forkline.backup import write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from tests.backup.helpers import copy_and_change_cluster, create_run
from tests.cli.backup_helpers import read_manifest
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("against an entry without versions, any unpin counts as a later one")
def test_backup_reports_a_lost_pin_of_a_manifest_of_0_5_0(start_cluster, tmp_path, has_trigger):
    def prepare(client):
        create_run(client, "a")
        if has_trigger:
            client.pin_run("a")
            client.unpin_run("a")

    def change(client):
        client.pin_run("a")
        path = write_backup(client, location).manifest_path
        entry = replace(read_manifest(path).entries["a"], cluster_id="", versions=None)
        path.write_bytes(encode_manifest(Manifest({"a": entry}, {}, 4)))

    location = tmp_path / "backup"
    urls = copy_and_change_cluster(start_cluster, tmp_path, prepare, change)
    with forkline.Client(urls) as client:
        assert_correct(write_backup(client, location).failures, "the backup succeeds")


@xfail_with_trigger(
    "a run's log has 64 label edits, and only a cursor shows a return to older disks"
)
def test_backup_without_a_cursor_reports_a_label_lost_before_many_edits(
    start_cluster, tmp_path, has_trigger
):
    def change(client):
        client.edit_labels("a", {"stage": "final"})
        path = write_backup(client, location).manifest_path
        path.write_bytes(encode_manifest(read_manifest(path)._replace(cursor="")))

    location = tmp_path / "backup"
    urls = copy_and_change_cluster(start_cluster, tmp_path, lambda c: create_run(c, "a"), change)
    with forkline.Client(urls) as client:
        for index in range(70 if has_trigger else 2):
            client.edit_labels("a", {"other": str(index)})
        assert_correct(write_backup(client, location).failures, "the backup succeeds")

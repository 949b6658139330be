"""A backup compares only the counts of records with an earlier archive that it cannot read."""

from forkline.backup import restore_backup, write_backup
from tests.backup.helpers import RECORDS, create_run
from tests.cli.backup_helpers import read_manifest
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a manifest has no IDs of records, and the new records outnumber the lost ones")
def test_backup_reports_lost_records_of_a_run_that_has_grown(open_client, tmp_path, has_trigger):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    source.submit_many("a", RECORDS[5:10])
    [name] = read_manifest(write_backup(source, tmp_path).manifest_path).entries["a"].archive_names
    if has_trigger:
        (tmp_path / name).unlink()
    target.promote_cluster()
    target.submit_many("a", RECORDS[10:])
    assert_correct(write_backup(target, tmp_path, is_full=True).failures, "the backup succeeds")

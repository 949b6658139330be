"""A label edit under release 0.2.0 or 0.3.0 looks like a lost label to later backups."""

from msgspec.structs import replace

import forkline
from forkline.backup import write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from forkline.backup.backup_store import DirectoryStore
from forkline.backup.manifest_order import find_regressions
from tests.backup.helpers import create_run
from tests.cli.backup_helpers import read_manifest
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("those releases raised label_version without a log entry, as a restore does")
def test_unlogged_label_edit_is_no_loss(start_cluster, tmp_path, has_trigger):
    location = tmp_path / "backup"
    with forkline.Client(start_cluster(1).urls) as client:
        create_run(client, "a", labels={"stage": "candidate"})
        path = write_backup(client, location).manifest_path
        client.edit_labels("a", {"stage": "released"})
        entry = read_manifest(write_backup(client, location).manifest_path).entries["a"]
    earlier = replace(read_manifest(path).entries["a"], cluster_id="", versions=None)
    path.write_bytes(encode_manifest(Manifest({"a": earlier}, {}, 4)))
    if has_trigger:
        versions = replace(entry.versions, label_edit_count=0, label_edit_keys=())
        entry = replace(entry, versions=versions)
    regressions = find_regressions(DirectoryStore(location), {"a": entry}, [path.name])
    assert_correct(not regressions, [item.reason for item in regressions.values()])

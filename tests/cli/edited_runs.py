"""Runs with a description that no creation of this release can give them."""

from msgspec.structs import replace

from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from tests.backup.helpers import create_run
from tests.cli.backup_helpers import read_manifest


def restore_edited_run(open_client, backup_directory, run_id, **fields):
    """Return the client of a new cluster with a sealed run whose description has `fields`."""
    source, target = open_client(), open_client()
    create_run(source, run_id)
    path = write_backup(source, backup_directory).manifest_path
    entry = read_manifest(path).entries[run_id]
    entry = replace(entry, run=replace(entry.run, **fields))
    path.write_bytes(encode_manifest(Manifest({run_id: entry}, {}, 1)))
    assert not restore_backup(target, backup_directory).restore_errors
    return target

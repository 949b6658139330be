"""A restore over a serving run does not silently drop the marks of given-up disks."""

import pytest
from msgspec.structs import replace

from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from tests.cli.backup_helpers import read_manifest
from tests.cli.test_interrupted_restore import create_run


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize(("name", "value"), [("may_lack_pin", True), ("lost_disks", ["n0"])])
def test_later_manifest_adds_its_marks_or_fails(open_client, tmp_path, is_sealed, name, value):
    source, target = open_client(), open_client()
    create_run(source, "a", is_sealed=is_sealed)
    assert not restore_backup(target, write_backup(source, tmp_path).manifest_path).restore_errors
    source.seal("a")
    path = write_backup(source, tmp_path).manifest_path
    entry = read_manifest(path).entries["a"]
    entry = replace(entry, run=replace(entry.run, **{name: value}))
    path.write_bytes(encode_manifest(Manifest({"a": entry}, {}, 1)))
    for _ in range(2):
        errors = restore_backup(target, path).restore_errors
        if is_sealed:
            assert name in str(errors["a"])
        else:
            assert (errors, getattr(target.get_run("a"), name)) == ({}, value)

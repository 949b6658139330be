"""The identity file's inode tells a crashed node's directory from a copy, also at an upgrade."""

import random

import msgspec

from forkline.storage.disk import LocalDisk
from forkline.storage.identity import (
    FORMAT_VERSION,
    IDENTITY_PATH,
    Identity,
    claim_directory,
    read_identity,
)


def test_upgrade_keeps_the_inode_of_the_identity_file(tmp_path):
    path = tmp_path / IDENTITY_PATH
    path.write_bytes(msgspec.json.encode(Identity(3, "01", "a", "directory")))
    inode = path.stat().st_ino
    claim_directory(LocalDisk(str(tmp_path)), b"\x01", "a", random.Random(0))
    identity = msgspec.json.decode(path.read_bytes(), type=Identity)
    assert identity == Identity(FORMAT_VERSION, "01", "a", "directory")
    assert path.stat().st_ino == inode


def test_upgraded_directory_has_a_version_that_0_5_0_refuses(tmp_path):
    last_version_of_0_5_0, disk = 5, LocalDisk(str(tmp_path))
    identity = Identity(last_version_of_0_5_0, "01", "a", "directory")
    (tmp_path / IDENTITY_PATH).write_bytes(msgspec.json.encode(identity))
    for _ in range(2):
        assert claim_directory(disk, b"\x01", "a", random.Random(0)) == "directory"
        assert read_identity(disk).format_version > last_version_of_0_5_0

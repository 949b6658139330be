"""The identity file's inode tells a crashed node's directory from a copy, also at an upgrade."""

import random

import msgspec

from forkline.storage.disk import LocalDisk
from forkline.storage.identity import FORMAT_VERSION, IDENTITY_PATH, Identity, claim_directory


def test_upgrade_keeps_the_inode_of_the_identity_file(tmp_path):
    path = tmp_path / IDENTITY_PATH
    path.write_bytes(msgspec.json.encode(Identity(3, "01", "a", "directory")))
    inode = path.stat().st_ino
    claim_directory(LocalDisk(str(tmp_path)), b"\x01", "a", random.Random(0))
    identity = msgspec.json.decode(path.read_bytes(), type=Identity)
    assert identity == Identity(FORMAT_VERSION, "01", "a", "directory")
    assert path.stat().st_ino == inode

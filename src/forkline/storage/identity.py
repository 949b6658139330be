"""The file that ties a data directory to one node of one cluster, and to a format version."""

import errno
import logging
import random

import msgspec

from forkline.storage.disk import Disk
from forkline.storage.read_errors import convert_read_errors, salvage_ranges

# Each version keeps earlier releases from opening a directory whose content they would misread.
FORMAT_VERSION = 6
READABLE_VERSIONS = (1, 2, 3, 4, 5, 6)
IDENTITY_PATH = "identity.json"
MAX_IDENTITY_SIZE = 4096
SUPERSEDED_MARKER_PATH = "superseded.marker"  # empty; another process has taken the node's name

logger = logging.getLogger(__name__)


class IdentityError(Exception):
    """The data directory belongs to another node, cluster or format. Restarting cannot help."""


class Identity(msgspec.Struct):
    format_version: int
    cluster_id: str
    node: str
    directory_id: str = ""  # random; tells an emptied or new directory from the previous one


def read_identity(disk: Disk) -> Identity | None:
    """Return None if the directory has no readable identity file."""
    [(content, _)] = salvage_ranges(disk, IDENTITY_PATH, [(0, MAX_IDENTITY_SIZE)])
    try:
        return msgspec.json.decode(content, type=Identity)
    except ValueError:
        return None


def read_cluster_id(disk: Disk) -> bytes | None:
    """Return the cluster to which the directory belongs, if it has a readable identity file."""
    identity = read_identity(disk)
    try:
        return bytes.fromhex(identity.cluster_id) if identity else None
    except ValueError:
        return None


def claim_directory(disk: Disk, cluster_id: bytes, node_name: str, rng: random.Random) -> str:
    """Return the directory's ID, after writing the identity file if there is none.

    Raises:
        IdentityError: the file names another format, cluster or node.
    """
    expected = Identity(FORMAT_VERSION, cluster_id.hex(), node_name, rng.randbytes(8).hex())
    size = disk.list_files(".").get(IDENTITY_PATH, 0)
    [(content, unreadable_offsets)] = salvage_ranges(disk, IDENTITY_PATH, [(0, size)])
    if unreadable_offsets:  # a new ID would make the disk count as damaged even if the error ends
        raise OSError(errno.EIO, "cannot read the file", disk.get_absolute_path(IDENTITY_PATH))
    try:
        found = msgspec.json.decode(content, type=Identity)
    except (msgspec.DecodeError, UnicodeDecodeError):
        logger.info("writing %s", disk.get_absolute_path(IDENTITY_PATH))
        _write_identity(disk, expected)
        return expected.directory_id
    expected.directory_id = found.directory_id
    is_readable = found.format_version in READABLE_VERSIONS
    if not is_readable or (found.cluster_id, found.node) != (expected.cluster_id, expected.node):
        raise IdentityError(
            f"{disk.get_absolute_path(IDENTITY_PATH)} holds {found}, expected {expected}; "
            "check the node's name, data directory and metadata URLs"
        )
    if found != expected:
        if len(content := msgspec.json.encode(expected)) == size:
            # Only the version changes. With a new inode, the directory would look like a copy.
            disk.write(IDENTITY_PATH, 0, [content])
        else:
            _write_identity(disk, expected)
    return found.directory_id


def repair_identity(disk: Disk, expected: bytes) -> bool:
    """Write the identity file again unless the device has `expected`. Return whether it was."""
    disk.evict(IDENTITY_PATH)
    with convert_read_errors(IDENTITY_PATH):
        if salvage_ranges(disk, IDENTITY_PATH, [(0, MAX_IDENTITY_SIZE)])[0].data == expected:
            return False
    # In place, because a new inode makes the directory look like a copy.
    disk.resize(IDENTITY_PATH, len(expected))
    disk.write(IDENTITY_PATH, 0, [expected])
    disk.sync(".")
    return True


def _write_identity(disk: Disk, identity: Identity) -> None:
    temporary_path = f"{IDENTITY_PATH}.partial"
    disk.remove(temporary_path)
    disk.write(temporary_path, 0, [msgspec.json.encode(identity)])
    disk.rename(temporary_path, IDENTITY_PATH)
    disk.sync(".")

"""Extracts the data directories of clusters that earlier releases wrote."""

import sqlite3
import struct
import tarfile
from contextlib import closing
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from forkline.metadata.model import HEADER_SIZE
from forkline.node.linux_host import LinuxHost
from forkline.replication.checkpoints import CHECKPOINTS_PREFIX
from forkline.replication.disks.hosts import ProcessIdentity

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
HOST_FIELDS = "boot_id", "device", "directory_inode", "log_inode", "restored_at_ns", "memory_name"
SLOT_HEADER = struct.Struct("<QI")  # of a checkpoint file: the checksum and the size


def extract_cluster(name: str, directory: Path) -> None:
    """Extract the fixture `name` as if its nodes had run in `directory`, on this machine.

    A checkpoint names the boot and the inodes of its writer. With those of another machine, every
    disk would count as a copy of a node that may still run.
    """
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(directory)
    layout_path = directory / "metadata/layout.json"  # another test may have reserved its port
    layout = msgspec.json.decode(layout_path.read_bytes())
    layout_path.write_bytes(msgspec.json.encode(layout | {"ports": [0]}))
    with closing(sqlite3.connect(directory / "metadata/metadata.sqlite3")) as database, database:
        for node_directory in directory.glob("node-*"):
            process = LinuxHost(str(node_directory)).identify_process()
            key = (CHECKPOINTS_PREFIX + node_directory.name).encode()
            if row := database.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone():
                value = _replace_host(row[0], process)
                database.execute("UPDATE entries SET value = ? WHERE key = ?", [value, key])
            for path in node_directory.glob("checkpoint.*"):
                content = path.read_bytes()
                _, size = SLOT_HEADER.unpack_from(content)
                value = _replace_host(content[SLOT_HEADER.size :][:size], process)
                path.write_bytes(SLOT_HEADER.pack(xxh3_64_intdigest(value), len(value)) + value)


def _replace_host(value: bytes, process: ProcessIdentity) -> bytes:
    """Edit a checkpoint, or a slot with one, without types: it keeps the fields of its release."""
    version, has_checksum = value[:1], value[0] > 1
    document = msgspec.msgpack.decode(value[HEADER_SIZE if has_checksum else 1 :])
    stored = document.get("checkpoint", document)["process"]
    stored.update({name: getattr(process, name) for name in HOST_FIELDS if name in stored})
    payload = msgspec.msgpack.encode(document)
    return version + (xxh3_64_digest(payload, seed=value[0]) if has_checksum else b"") + payload

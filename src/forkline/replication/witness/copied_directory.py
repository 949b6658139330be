"""Recognizing a copy of a data directory, which a recovery cannot take for the node's last disk."""

from forkline.replication.recovery.hosts import ProcessIdentity
from forkline.replication.recovery.local_checkpoint import SLOT_PATHS, decode_slot
from forkline.storage.disk import Disk


def is_copied_directory(disk: Disk, own: ProcessIdentity) -> bool:
    """Whether the last checkpoint on `disk` was written in another directory than that of `own`.

    The original may have run again since, also if it was copied after a clean stop.
    """
    sizes = disk.list_files(".")
    contents = (disk.read_ranges(p, [(0, sizes[p])])[0] for p in SLOT_PATHS if sizes.get(p))
    slot = max(filter(None, map(decode_slot, contents)), key=lambda s: s.sequence, default=None)
    process = slot.checkpoint.process if slot else None
    return process is not None and process.directory_inode != own.directory_inode

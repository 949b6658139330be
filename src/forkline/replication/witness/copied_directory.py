"""Recognizing a copy of a data directory, which a recovery cannot take for the node's last disk."""

from forkline.replication.disks.hosts import ProcessIdentity
from forkline.replication.disks.local_checkpoint import read_last_checkpoint
from forkline.storage.disk import Disk


def is_copied_directory(disk: Disk, own: ProcessIdentity) -> bool:
    """Whether the last checkpoint on `disk` was written in another directory than that of `own`.

    The original may have run again since, also if it was copied after a clean stop.
    """
    checkpoint = read_last_checkpoint(disk)
    process = checkpoint.process if checkpoint else None
    return process is not None and process.directory_inode != own.directory_inode

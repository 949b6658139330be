"""`forkline cluster mark-current`: an operator's declaration about a stopped node's directory."""

import os
from pathlib import Path

from forkline.errors import ConfigurationError
from forkline.replication.disks.local_checkpoint import declare_current
from forkline.storage.disk import LocalDisk
from forkline.utils.directory_lock import lock_directory


def mark_directory_current(data_directory: Path) -> int:
    """Declare that `data_directory` has all that its node has confirmed. Returns its last epoch.

    Raises:
        ConfigurationError: the node runs, another user owns the directory, or it has no checkpoint.
        StorageFullError: the disk has no space for the marker.
    """
    if (owner_id := data_directory.stat().st_uid) != os.geteuid():
        raise ConfigurationError(
            f"{data_directory} belongs to user ID {owner_id}, who must be able to read the marker; "
            "run the command as that user"
        )
    with lock_directory(data_directory):
        return declare_current(LocalDisk(str(data_directory)))

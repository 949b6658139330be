"""What a data directory of an earlier release must satisfy before its upgrade. Nothing is written.

0.4.0 and later record every write before its reply, so a start can verify their files after any
crash. 0.2.0 and 0.3.0 did not. After their crash, a damaged last transaction in the WAL of the
node's metadata looks like a torn one, and an old copy of a running node like the current directory.
A clean stop merges that WAL and records the end of the log, so their upgrade requires one.

0.1.0 kept no metadata on the node. Without the proof of a clean stop that it left in the metadata
store, its log counts only after a recovery from the peers, so it needs no such rule.
"""

from forkline.errors import ConfigurationError
from forkline.replication.disks.local_checkpoint import read_last_checkpoint
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.storage.archive_store import ARCHIVE_DIRECTORY
from forkline.storage.disk import Disk
from forkline.storage.identity import read_identity

WAL_FILE_NAME = f"{WITNESS_FILE_NAME}-wal"
UNCLEAN_UPGRADE_OPTION = "--allow-unclean-upgrade"
UNVERIFIABLE_RELEASES = {2: "0.2.0", 3: "0.3.0"}  # by the format version of the directory
FIRST_CHECKSUM_VERSION = 4  # the upgrade of an earlier directory stores every run's metadata again
# For the table's journal and free pages, the checkpoint files and the markers.
BASE_UPGRADE_BYTES = 4 * 2**20
TABLE_BYTES_PER_RUN = 8 * 2**10  # about twice the usual size; for a directory without a table


def require_upgradable(disk: Disk, *, allows_unclean_stop: bool) -> None:
    """Raise `ConfigurationError`, with the remedy, unless this release may open `disk`."""
    if (identity := read_identity(disk)) is None:
        return
    release = UNVERIFIABLE_RELEASES.get(identity.format_version)
    if release and not allows_unclean_stop and (problem := _find_unclean_stop(disk)):
        raise ConfigurationError(
            f"cannot upgrade {disk.get_absolute_path('')}, because Forkline {release} did not stop "
            f"cleanly there ({problem}). Nothing was changed. Start the node with {release}, on a "
            "disk with free space, stop it with SIGTERM once it is ready, and upgrade again. If "
            "that is impossible, as after other nodes were upgraded, pass the node option "
            f"{UNCLEAN_UPGRADE_OPTION}, which assumes that the directory is not an old copy and "
            "that its last write is intact"
        )
    if identity.format_version < FIRST_CHECKSUM_VERSION:
        _require_free_space(disk)


def _find_unclean_stop(disk: Disk) -> str | None:
    if wal_bytes := disk.list_files(".").get(WAL_FILE_NAME):
        return f"{WAL_FILE_NAME} has {wal_bytes} bytes, which must not be deleted"
    checkpoint = read_last_checkpoint(disk)  # 0.2.0 wrote none
    if checkpoint and not checkpoint.is_final:
        return f"epoch {checkpoint.epoch} has no final checkpoint"
    return None


def _require_free_space(disk: Disk) -> None:
    """Raise `ConfigurationError` unless the disk has space for the upgrade.

    The upgrade adds checksums and indexes to the metadata table, which at most doubles its size.
    """
    sizes = disk.list_files(".")
    table_bytes = sizes.get(WITNESS_FILE_NAME, 0) + sizes.get(WAL_FILE_NAME, 0)
    if not table_bytes and ARCHIVE_DIRECTORY in sizes:
        table_bytes = TABLE_BYTES_PER_RUN * len(disk.list_names(ARCHIVE_DIRECTORY))
    required_bytes, free_bytes = BASE_UPGRADE_BYTES + table_bytes, disk.get_free_bytes()
    if free_bytes < required_bytes:
        raise ConfigurationError(
            f"cannot upgrade {disk.get_absolute_path('')}: free {required_bytes - free_bytes} more "
            f"bytes on its disk, which has {free_bytes} of the {required_bytes} that the upgrade "
            "needs. Nothing was changed, so the earlier release can still delete runs"
        )

"""The upgrade of a node's data directory, which its supervisor runs before any other write.

The replica then stores the new format version in the identity file, and indexes the unsettled runs
of 0.4.0 if the disk has space. What needs a quorum follows in its background work: checksums and
corrected digests for 0.3.0, and descriptions for the archives of 0.1.0.
"""

import logging
from pathlib import Path

from forkline.errors import CorruptDataError
from forkline.migrations.preconditions import require_upgradable
from forkline.migrations.witness_table import convert_witness_table
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import read_identity
from forkline.storage.sorted_table import rename_damaged_database

FIRST_UNCONVERTED_VERSION = 5  # the files of 0.5.0 need no conversion

logger = logging.getLogger(__name__)


def upgrade_data_directory(directory: Path, *, allows_unclean_stop: bool) -> None:
    """Convert the files of an earlier release. The caller holds the directory's lock.

    Raises:
        ConfigurationError: a precondition fails, and nothing was written.
        StorageFullError: the disk has filled meanwhile. The next call continues.
    """
    disk = LocalDisk(str(directory))
    identity = read_identity(disk)
    if identity and identity.format_version >= FIRST_UNCONVERTED_VERSION:
        return
    require_upgradable(disk, allows_unclean_stop=allows_unclean_stop)
    if (table_path := directory / WITNESS_FILE_NAME).exists():
        try:
            convert_witness_table(table_path)
        except CorruptDataError as error:
            logger.error("discarding the node's copy of the metadata: %s", error)
            rename_damaged_database(table_path)

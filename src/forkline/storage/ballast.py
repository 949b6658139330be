"""Disk space that the node holds, and releases when a deletion needs it on a full disk."""

import functools
from contextlib import suppress

from forkline.errors import StorageFullError
from forkline.storage.disk import Disk
from forkline.storage.os_errors import convert_no_space_errors

BALLAST_PATH = "ballast"  # its content is never read
TOMBSTONE_BYTES = 2**20  # released for one write on a file system that copies on write


def get_ballast_bytes(disk: Disk) -> int:
    try:
        return disk.get_size(BALLAST_PATH)
    except FileNotFoundError:
        return 0


async def resize_ballast(disk: Disk, size: int) -> None:
    if size != get_ballast_bytes(disk):
        with suppress(StorageFullError), convert_no_space_errors(BALLAST_PATH):
            await disk.run(functools.partial(disk.resize, BALLAST_PATH, size))


async def release_ballast(disk: Disk, released_bytes: int) -> bool:
    """Free up to `released_bytes`. Returns whether there was any ballast."""
    size = get_ballast_bytes(disk)
    await resize_ballast(disk, max(size - released_bytes, 0))
    return size > 0


async def truncate_sparse_ballast(disk: Disk) -> None:
    """Empty the ballast file if a copy has made it sparse, so that it is allocated again.

    Call it only once: on a file system that compresses, the file always looks sparse.
    """
    if (size := get_ballast_bytes(disk)) and disk.get_allocated_bytes(BALLAST_PATH) < size:
        await resize_ballast(disk, 0)

"""The ballast holds allocated space, and its growth alone makes no disk full."""

import asyncio
from unittest.mock import Mock

import pytest

from forkline.replication.space_reclaimer import SpaceReclaimer
from forkline.storage.ballast import BALLAST_PATH, get_ballast_bytes
from forkline.storage.disk import STAT_BLOCK_BYTES, LocalDisk

MIB = 2**20


def adjust_ballast(directory, free_mib):
    """Return the size after a start with a reserve of 16 MiB. The target is 2 MiB."""
    reclaimer = Mock(_is_ballast_verified=False)
    reclaimer._get_repair_floor_bytes.return_value = MIB
    reclaimer._compute_max_copy_bytes.return_value = MIB
    reclaimer._replica.context.settings.reserved_disk_bytes = 16 * MIB
    store = reclaimer._replica.store
    store.get_min_copy_bytes.return_value, store.get_max_copy_bytes.return_value = 0, MIB
    store.log.disk = disk = LocalDisk(str(directory))
    disk.get_free_bytes = lambda: free_mib * MIB
    asyncio.run(SpaceReclaimer._adjust_ballast(reclaimer, 0))
    return get_ballast_bytes(disk)


def test_sparse_ballast_is_allocated_again(tmp_path):
    with (path := tmp_path / BALLAST_PATH).open("wb") as file:
        file.truncate(2 * MIB)
    adjust_ballast(tmp_path, 100)
    assert path.stat().st_blocks * STAT_BLOCK_BYTES >= 2 * MIB


@pytest.mark.parametrize(("free_mib", "expected_mib"), [(19, 2), (17, 0), (15, 2)])
def test_ballast_does_not_cross_the_reserve(tmp_path, free_mib, expected_mib):
    assert adjust_ballast(tmp_path, free_mib) == expected_mib * MIB

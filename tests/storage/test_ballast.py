"""The ballast file holds allocated space, so that a deletion works on a full disk."""

import asyncio
import itertools
from unittest.mock import Mock

import pytest

from forkline.replication.space_reclaimer import SpaceReclaimer
from forkline.storage.ballast import BALLAST_PATH, get_ballast_bytes
from forkline.storage.disk import STAT_BLOCK_BYTES, LocalDisk
from tests.replication.test_full_disks import RESERVED_BYTES, submit_batch, use_small_disks
from tests.simulator.steps import RUN_ID, create_run
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_run,
    simulate,
)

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


__all__ = ["use_small_disks"]

SEGMENT_BYTES = 100_000


@pytest.mark.parametrize("free_bytes", [0, SEGMENT_BYTES // 20, SEGMENT_BYTES // 2])
def test_deleting_two_of_three_concurrent_runs_frees_space(free_bytes):
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [RUN_ID, "y", "z"]
        for run_id in run_ids:
            await create_run(first, run_id)
        for index, run_id in enumerate(itertools.cycle(run_ids)):
            if await submit_batch(first, index, run_id) != "ok":
                break
        first.file_system.free_bytes = free_bytes
        for run_id in run_ids[1:]:
            await delete_run(first, run_id)
        await asyncio.sleep(60)
        assert first.file_system.free_bytes > RESERVED_BYTES

    simulate(steps, segment_bytes=SEGMENT_BYTES)


def test_run_can_be_deleted_from_disks_without_a_free_byte():
    """The simulated table copies on write."""

    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        await delete_run(first)
        assert (await get_outcome(get_run(first))).startswith("run_deleted")

    simulate(steps)

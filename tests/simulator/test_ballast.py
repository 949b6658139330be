"""A deletion works, and frees space, on disks that another program has filled."""

import asyncio
import itertools

import pytest

from tests.simulator.test_bounded_disks import RESERVED_BYTES, submit_batch, use_small_disks
from tests.simulator.test_recovery_faults import RUN_ID, create_run
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_run,
    simulate,
)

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

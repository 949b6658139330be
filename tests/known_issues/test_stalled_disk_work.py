"""Compactions and moves of archives finish although a disk fills."""

import asyncio
import itertools

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_bounded_disks import RESERVED_BYTES, submit_batch, use_small_disks
from tests.simulator.test_recovery_faults import RUN_ID, create_run
from tests.simulator.unchecked_steps import delete_run, simulate

__all__ = ["use_small_disks"]

SEGMENT_BYTES = 100_000


@xfail_with_trigger("compaction needs free space for the live batches of one segment")
def test_deleting_two_of_three_concurrent_runs_frees_space(has_trigger):
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [RUN_ID, "y", "z"]
        for run_id in run_ids:
            await create_run(first, run_id)
        for index, run_id in enumerate(itertools.cycle(run_ids)):
            if await submit_batch(first, index, run_id) != "ok":
                break
        first.file_system.free_bytes = SEGMENT_BYTES // (20 if has_trigger else 2)
        for run_id in run_ids[1:]:
            await delete_run(first, run_id)
        await asyncio.sleep(60)
        assert_correct(first.file_system.free_bytes > RESERVED_BYTES, first.file_system.free_bytes)

    simulate(steps, segment_bytes=SEGMENT_BYTES)

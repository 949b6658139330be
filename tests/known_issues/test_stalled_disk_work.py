"""Compactions and moves of archives finish although a disk fills."""

import asyncio
import itertools

from forkline.replication.archive_manager import ArchiveManager
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_bounded_disks import RESERVED_BYTES, submit_batch, use_small_disks
from tests.simulator.test_recovery_faults import RUN_ID, create_run, list_paths
from tests.simulator.unchecked_steps import create_sealed_run, delete_run, set_draining, simulate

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


@xfail_with_trigger("a move does not replace a target whose disk fills after it was chosen")
def test_drain_moves_an_archive_although_one_of_two_targets_is_full(monkeypatch, has_trigger):
    async def steps(cluster):
        async def fill_target_and_commit(manager, moved, run):
            monkeypatch.setattr(ArchiveManager, "_commit_move", commit_move)
            cluster.nodes[moved.primary_stream.replicas[-1]].file_system.free_bytes = 0
            await commit_move(manager, moved, run)

        await create_sealed_run(cluster.machines[0])
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        if has_trigger:
            monkeypatch.setattr(ArchiveManager, "_commit_move", fill_target_and_commit)
        else:
            target = next(machine for machine in cluster.machines if machine not in holders)
            target.file_system.free_bytes = 0
        await set_draining(holders[1], holders[0].node_name, True)
        await asyncio.sleep(120)
        assert_correct(not list_paths(holders[0], ".archive"), "the drained node has the archive")

    commit_move = ArchiveManager._commit_move
    simulate(steps, node_count=5)

"""Without the store, a copy from a clean stop cannot prove that its original never ran again."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from forkline.cluster_schema import LossAcceptance
from tests.simulator.disk_steps import copy_volume
from tests.simulator.steps import EMPTY_STORE, RUN_ID, call_ingress, start_machines, submit_records
from tests.simulator.store_faults import restart_to_recover
from tests.simulator.store_steps import assert_seal, create_open_run, recover_without_others
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_run,
    get_stored_run,
    pin_run,
    simulate,
    stop_cleanly,
)


async def restore_old_backups(cluster, restored_count, *, has_survivor_seen_runs=True):
    """Back up two nodes, which then alone confirm five more records and a pin. All end stopped."""
    *majority, survivor = cluster.machines
    if not has_survivor_seen_runs:
        await stop_cleanly([survivor])
    await create_open_run(majority[0])
    await create_sealed_run(majority[0], "sealed")
    await stop_cleanly(cluster.machines)
    backups = [copy_volume(machine, is_block_copy=False) for machine in majority]
    await start_machines(majority)
    await submit_records(majority[0], range(5, 10))
    await pin_run(majority[0], "sealed")
    for machine in majority:
        machine.lose_power()
    for machine, backup in zip(majority[:restored_count], backups, strict=False):
        machine.file_system.mount_volume(backup)


async def accept_run_loss(machine):
    acceptance = LossAcceptance(run_ids=[RUN_ID])
    await call_ingress(machine, lambda ingress: ingress.runs.accept_losses(acceptance))


@pytest.mark.parametrize("has_survivor_seen_runs", [True, False])
def test_old_backups_of_given_up_disks_clear_no_mark(has_survivor_seen_runs):
    async def steps(cluster):
        survivor = cluster.machines[2]
        await restore_old_backups(cluster, 2, has_survivor_seen_runs=has_survivor_seen_runs)
        await recover_without_others(cluster, [survivor])
        await start_machines(cluster.machines)
        for run_id in RUN_ID, "sealed":
            assert (await get_run(survivor, run_id)).lost_disks == ["n0", "n1"]
        assert get_stored_run(cluster, "sealed").may_lack_pin
        await accept_run_loss(survivor)
        await assert_seal(survivor, 5, ["n0", "n1"])

    simulate(steps)


@pytest.mark.parametrize("restored_count", [1, 2])
def test_recovery_needs_permission_only_for_a_majority_of_backups(restored_count):
    async def steps(cluster):
        await restore_old_backups(cluster, restored_count)
        cluster.replace_store(EMPTY_STORE)
        for machine in cluster.machines:
            restart_to_recover(machine)
        await asyncio.sleep(10)
        if restored_count == 1:
            await start_machines(cluster.machines)
            await assert_seal(cluster.machines[2], 10, [])
        else:
            assert not cluster.metadata.is_in_order()
            assert "--allow-missing-nodes" in str(cluster.machines[0].exit_error)

    simulate(steps)


def test_backups_that_were_restored_in_place_on_full_disks_clear_no_mark():
    async def steps(cluster):
        *majority, survivor = cluster.machines
        inodes = [machine.file_system.inode for machine in majority]
        await restore_old_backups(cluster, 2)
        for machine, inode in zip(majority, inodes, strict=True):
            machine.file_system.inode = inode
            machine.file_system.file_inode_number += 1
            error = OSError(errno.ENOSPC, "No space left on device")
            machine.kernel.detect_restored_files = Mock(side_effect=error)
        await recover_without_others(cluster, [survivor])
        await start_machines(cluster.machines)
        for run_id in RUN_ID, "sealed":
            assert (await get_run(survivor, run_id)).lost_disks == ["n0", "n1"]

    simulate(steps)

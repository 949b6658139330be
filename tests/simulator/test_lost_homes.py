"""A home group that has lost a majority of its disks serves nothing until an operator acts."""

import asyncio
from contextlib import suppress

import pytest

from forkline.errors import ConflictError, RunDeletedError
from forkline.schema import LossAcceptance
from tests.simulator.test_deletions import assert_is_deleted, create_run_outside_home
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    remove_node,
    start_machines,
    submit_records,
)
from tests.simulator.test_restored_sealed_runs import READS, restore_before_change
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    disconnect_store,
    get_outcome,
    get_run,
    get_stored_run,
    partition_machines,
    pin_run,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


async def accept_losses(machine, *run_ids):
    acceptance = LossAcceptance(run_ids=list(run_ids), all_runs=not run_ids)
    await call_ingress(machine, lambda ingress: ingress.runs.accept_losses(acceptance))


async def replace_behind_partition(cluster, originals):
    successors = [cluster.add_machine(machine.node_name) for machine in originals]
    disconnect_store(cluster, originals)
    partition_machines(cluster, originals, [m for m in cluster.machines if m not in originals])
    await start_machines(successors)
    return successors


@pytest.mark.parametrize("change_run", [pin_run, delete_run])
def test_restored_store_with_an_empty_majority_serves_only_marked_runs(change_run):
    async def steps(cluster):
        outdated = cluster.machines[0]
        for machine in await restore_before_change(cluster, outdated, change_run):
            delete_files(machine, "")
        for _ in range(2):  # a second start on the same empty disks proves nothing either
            await start_machines(cluster.machines)
            for read in READS:
                assert "accept-loss" in await get_outcome(call_ingress(outdated, read))
            assert "accept-loss" in await get_outcome(get_run(outdated, "unknown"))
            await stop_cleanly(cluster.machines)
        await start_machines(cluster.machines)
        await accept_losses(outdated)
        run = await get_run(outdated)
        assert (run.lost_disks, run.may_lack_pin) == (["n1", "n2"], True)
        await create_sealed_run(outdated, "later")
        assert not (await get_run(outdated, "later")).lost_disks
        assert await get_problems(outdated) == []

    simulate(steps)


def test_retention_keeps_a_run_of_a_lost_home_until_it_is_unpinned():
    async def steps(cluster):
        outdated = cluster.machines[0]
        for machine in await restore_before_change(cluster, outdated, pin_run):
            delete_files(machine, "")
        await restart_with_settings(cluster.machines, retention_seconds=1)
        await asyncio.sleep(5)
        await accept_losses(outdated, RUN_ID)
        await asyncio.sleep(5)
        assert not get_stored_run(cluster).is_deleted
        with suppress(RunDeletedError):  # retention can precede the reply
            await call_ingress(outdated, lambda ingress: ingress.runs.set_pinned(RUN_ID, False))
        await asyncio.sleep(5)
        assert get_stored_run(cluster).has_expired

    simulate(steps)


def test_removal_of_a_home_majority_marks_its_runs_before_they_are_served():
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        await start_machines([outdated, cluster.add_node(), cluster.add_node()])
        for machine in majority:
            await remove_node(outdated, machine.node_name)
        run = await get_run(outdated)
        assert (run.lost_disks, run.may_lack_pin) == (["n1", "n2"], True)

    simulate(steps)


@pytest.mark.parametrize("returning_count", [1, 2])
def test_unmounted_majority_leaves_no_mark_once_a_volume_returns(returning_count):
    async def steps(cluster):
        survivor, *majority = cluster.machines
        await create_sealed_run(survivor)
        volumes = [delete_files(machine, "") for machine in majority]
        await start_machines(majority)
        assert "accept-loss" in await get_outcome(get_run(survivor))
        for machine, volume in zip(majority, volumes[:returning_count], strict=False):
            machine.lose_power()
            machine.file_system.mount_volume(volume)
        await start_machines(majority)
        run = await get_run(survivor)
        assert (run.lost_disks, run.may_lack_pin) == ([], False)
        assert await get_problems(survivor) == []

    simulate(steps)


def test_replacing_every_disk_in_turn_needs_no_operator_and_leaves_no_mark():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            delete_files(machine, "")
            await start_machines([machine])
            with pytest.raises(ConflictError):
                await accept_losses(machine, RUN_ID)
        assert get_stored_run(cluster).missing_witnesses is None

    simulate(steps)


@pytest.mark.parametrize("change_run", [pin_run, delete_run])
def test_no_change_is_confirmed_beside_the_old_processes_of_a_home_majority(change_run):
    async def steps(cluster):
        *originals, third = cluster.machines
        await create_run(third)
        await submit_records(originals[0], [0])
        successor, _ = await replace_behind_partition(cluster, originals)
        assert f"accept-loss {RUN_ID}" in await get_outcome(change_run(successor))
        await submit_records(originals[0], [1])
        for machine in originals:
            machine.lose_power()
        await accept_losses(successor)
        await change_run(successor)

    simulate(steps)


def test_no_deletion_is_confirmed_beside_the_old_processes_of_a_stream_majority():
    async def steps(cluster):
        run_id, (*originals, third), home = await create_run_outside_home(cluster)
        await replace_behind_partition(cluster, originals)
        for request in delete_run, get_run:
            assert f"accept-loss {run_id}" in await get_outcome(request(home[0], run_id))
        assert f"accept-loss {run_id}" in str(await get_problems(home[0]))
        await submit_records(originals[0], [1], run_id)
        for machine in originals:
            machine.lose_power()
        await accept_losses(third, run_id)
        await delete_run(home[0], run_id)
        await assert_is_deleted(third, run_id)
        await asyncio.sleep(3)
        assert await get_problems(home[0]) == []

    simulate(steps, node_count=6)

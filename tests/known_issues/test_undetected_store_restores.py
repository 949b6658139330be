"""A restore of the metadata store undoes no confirmed change."""

import asyncio

import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.disk_steps import copy_volume
from tests.simulator.steps import (
    create_run,
    delete_files,
    recover_store,
    remove_node,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_steps import accept_losses, create_open_run
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_run,
    pin_run,
    simulate,
    stop_cleanly,
)


@xfail_with_trigger("no remaining disk shows that the restored store lacks the run")
@pytest.mark.parametrize("is_removed", [False, True], ids=["accepted", "removed"])
def test_run_id_stays_used_after_the_store_and_a_majority_are_lost(is_removed, has_trigger):
    async def steps(cluster):
        outdated, *majority = cluster.machines
        await stop_cleanly([outdated])
        image = cluster.metadata.take_image()
        await create_sealed_run(majority[0])
        await stop_cleanly(majority)
        if has_trigger:
            cluster.replace_store(image)
        if is_removed:
            await start_machines([outdated, cluster.add_node(), cluster.add_node()])
            for machine in majority:
                await remove_node(outdated, machine.node_name)
        else:
            for machine in majority:
                delete_files(machine, "")
            await start_machines(cluster.machines)
            await accept_losses(outdated)
        await asyncio.sleep(10)
        outcome = await get_outcome(get_run(outdated))
        assert outcome.startswith(("ok", "run_not_found")), outcome
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("old block devices and a store as old look like a power loss")
@pytest.mark.parametrize("change_run", [pin_run, delete_run])
def test_change_is_not_lost_silently_with_the_store_and_rolled_back_devices(
    change_run, has_trigger
):
    async def steps(cluster):
        outdated, *majority = cluster.machines
        await create_sealed_run(outdated)
        await stop_cleanly([outdated])
        image = cluster.metadata.take_image()
        volumes = [copy_volume(machine, is_block_copy=True) for machine in majority]
        await change_run(majority[0])
        for machine in majority:
            machine.lose_power()
        for machine, volume in zip(majority[: 1 + has_trigger], volumes, strict=False):
            machine.file_system.mount_volume(volume)
        cluster.replace_store(image)
        await start_machines(cluster.machines)
        await asyncio.sleep(3)
        if outdated.ingress and await get_outcome(get_run(outdated)) == "ok":
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    simulate(steps)


async def roll_back_change(cluster, change_run, *, device_count):
    """Apply `change_run` without the first node, then roll back the store and `device_count` disks.

    Returns the result of `change_run`, after all nodes have started with `recover_metadata`.
    """
    outdated, *majority = cluster.machines
    await stop_cleanly([outdated])
    image = cluster.metadata.take_image()
    volumes = [copy_volume(machine, is_block_copy=True) for machine in majority]
    result = await change_run(majority[0])
    for machine in majority:
        machine.lose_power()
    for machine, volume in zip(majority[:device_count], volumes, strict=False):
        machine.file_system.mount_volume(volume)
    await recover_store(cluster, image)
    return result


@xfail_with_trigger("old block devices and a store as old contain no trace of the creation")
def test_created_run_exists_after_the_store_and_devices_are_rolled_back(has_trigger):
    async def steps(cluster):
        await roll_back_change(cluster, create_run, device_count=1 + has_trigger)
        outcome = await get_outcome(get_run(cluster.machines[0]))
        assert outcome.startswith(("ok", "run_not_found")), outcome
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("old block devices and a store as old contain no trace of the seal")
def test_run_is_not_sealed_again_after_the_store_and_devices_are_rolled_back(has_trigger):
    async def steps(cluster):
        outdated = cluster.machines[0]
        await create_open_run(outdated)
        first_seal = await roll_back_change(cluster, seal_run, device_count=1 + has_trigger)
        await get_outcome(submit_records(outdated, [5]))
        second_seal = await seal_run(outdated)
        assert_correct(second_seal == first_seal or second_seal.lost_disks, second_seal)

    simulate(steps)

"""Old, copied, replaced and cut-off replicas lose no record, and acknowledge none wrongly."""

import asyncio

import pytest

from forkline.errors import UnavailableError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.disk_steps import copy_volume, roll_back_majority
from tests.simulator.steps import create_run, delete_files, seal_run, start_machines, submit_records
from tests.simulator.store_steps import edit_labels
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    disconnect_store,
    get_outcome,
    get_run,
    partition_machines,
    pin_run,
    simulate,
)


async def assert_seal_is_complete_or_refused(machine, acknowledged_count, *, may_refuse):
    try:
        document = await seal_run(machine)
    except UnavailableError:
        assert may_refuse
    else:
        observation = f"sealed {document.record_count} of {acknowledged_count} records"
        assert_correct(document.record_count >= acknowledged_count, observation)


@xfail_with_trigger("a rollback by less than one checkpoint looks like a power loss")
def test_seal_omits_no_record_after_a_majority_of_block_devices_is_rolled_back(has_trigger):
    async def steps(cluster):
        await roll_back_majority(
            cluster, is_block_copy=True, is_reboot=True, is_rolled_back=has_trigger
        )
        await assert_seal_is_complete_or_refused(cluster.machines[2], 10, may_refuse=has_trigger)

    simulate(steps)


@xfail_with_trigger("a cloned machine looks like a reboot, while its original still acknowledges")
def test_seal_omits_no_record_that_the_originals_of_a_cloned_majority_acknowledge(has_trigger):
    async def steps(cluster):
        *originals, third = cluster.machines
        await create_run(third)
        await submit_records(originals[0], [0])
        await asyncio.sleep(1)
        successors = [cluster.add_machine(machine.node_name) for machine in originals]
        disconnect_store(cluster, originals)
        partition_machines(cluster, originals, [third, *successors])
        successors[0].file_system.mount_volume(copy_volume(originals[0], is_block_copy=True))
        for machine in () if has_trigger else originals:
            machine.lose_power()
        await start_machines(successors)
        await asyncio.sleep(5)
        acknowledged_count = 1
        if has_trigger:
            acknowledged_count += await get_outcome(submit_records(originals[0], [1])) == "ok"
        await assert_seal_is_complete_or_refused(
            successors[0], acknowledged_count, may_refuse=has_trigger
        )

    simulate(steps)


@xfail_with_trigger("the originals of a cloned majority confirm their outdated value to each other")
@pytest.mark.parametrize("change_run", [pin_run, edit_labels, delete_run])
def test_originals_of_a_cloned_majority_miss_no_confirmed_change(change_run, has_trigger):
    async def steps(cluster):
        *originals, third = cluster.machines
        await create_sealed_run(third)
        successors = [cluster.add_machine(machine.node_name) for machine in originals]
        disconnect_store(cluster, originals)
        partition_machines(cluster, originals, [third, *successors])
        if has_trigger:  # Otherwise both successors have empty disks, and refuse the change.
            successors[0].file_system.mount_volume(copy_volume(originals[0], is_block_copy=True))
        await start_machines(successors)
        await asyncio.sleep(5)
        outcome = await get_outcome(change_run(successors[0]))
        assert outcome.startswith(("ok", "unavailable")), outcome
        if await get_outcome(get_run(originals[0])) == "ok":
            run = await get_run(originals[0])
            assert_correct(outcome != "ok" or run.is_pinned or run.labels, run)

    simulate(steps)


@xfail_with_trigger("one old block device and one empty disk look like a power loss of one disk")
def test_seal_omits_no_record_after_one_rollback_beside_an_empty_disk(has_trigger):
    async def steps(cluster):
        rolled_back, emptied, outdated = cluster.machines
        await create_run(outdated)
        await submit_records(rolled_back, range(5))
        await asyncio.sleep(1)
        outdated.kill_node()
        outage = disconnect_store(cluster, [rolled_back, emptied])
        volume = copy_volume(rolled_back, is_block_copy=True)
        await submit_records(rolled_back, range(5, 10))
        rolled_back.lose_power()
        if has_trigger:
            rolled_back.file_system.mount_volume(volume)
        delete_files(emptied, "")
        cluster.network.unblock(outage)
        await start_machines(cluster.machines)
        await assert_seal_is_complete_or_refused(outdated, 10, may_refuse=has_trigger)

    simulate(steps)

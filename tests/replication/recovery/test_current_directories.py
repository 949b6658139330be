"""A directory that an operator has marked as current counts neither as a copy nor as lost."""

import asyncio

import pytest

from forkline.replication.disks.local_checkpoint import declare_current
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.disk import SimulatedDisk
from tests.simulator.disk_steps import copy_volume
from tests.simulator.steps import (
    EMPTY_STORE,
    recover_store,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_steps import create_open_run, recover_without_others, replace_disks
from tests.simulator.unchecked_steps import get_outcome, get_run, simulate, stop_cleanly


def mark_current(cluster: Cluster, machines: list[Machine]) -> None:
    for machine in machines:
        machine.kill_node()
        loop = cluster.controller
        declare_current(SimulatedDisk(machine.file_system, loop, loop, cluster.rng, lambda _: None))


def move_to_file_copies(machines: list[Machine]) -> None:
    for machine in machines:
        machine.lose_power()
        machine.file_system.mount_volume(copy_volume(machine, is_block_copy=False))


async def assert_complete_seal(machine: Machine) -> None:
    document = await seal_run(machine)
    assert (document.record_count, document.lost_disks) == (5, [])
    assert (await get_run(machine)).lost_disks == []


async def assert_refusal_names_the_command(cluster: Cluster) -> None:
    await start_machines(cluster.machines)
    await asyncio.sleep(3)
    assert "cluster mark-current" in await get_outcome(seal_run(cluster.machines[0]))


@pytest.mark.parametrize("is_refused_first", [False, True])
def test_copy_of_a_cluster_serves_after_only_a_majority_has_run_again(is_refused_first):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_open_run(first)
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        volumes = [copy_volume(machine, is_block_copy=False) for machine in cluster.machines]
        await start_machines(cluster.machines[:2])
        for machine, volume in zip(cluster.machines, volumes, strict=True):
            machine.kill_node()
            machine.file_system.mount_volume(volume)
        cluster.replace_store(image)
        if is_refused_first:
            await assert_refusal_names_the_command(cluster)
        mark_current(cluster, cluster.machines)
        await start_machines(cluster.machines)
        await assert_complete_seal(first)

    simulate(steps)


@pytest.mark.parametrize("is_refused_first", [False, True])
def test_copies_from_after_a_power_loss_serve(is_refused_first):
    async def steps(cluster):
        await create_open_run(cluster.machines[0])
        move_to_file_copies(cluster.machines)
        if is_refused_first:
            await assert_refusal_names_the_command(cluster)
        mark_current(cluster, cluster.machines)
        await start_machines(cluster.machines)
        await assert_complete_seal(cluster.machines[0])

    simulate(steps)


def test_complete_run_has_no_lost_disks_after_a_minority_was_given_up():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_open_run(first)
        second.lose_power()
        mark_current(cluster, [second])
        await recover_without_others(cluster, [second, third])
        await replace_disks(cluster, [first])
        await assert_complete_seal(third)

    simulate(steps)


def test_complete_run_has_no_lost_disks_after_a_recovery_from_current_copies():
    async def steps(cluster):
        await create_open_run(cluster.machines[0])
        await stop_cleanly(cluster.machines)
        move_to_file_copies(cluster.machines)
        mark_current(cluster, cluster.machines)
        await recover_without_others(cluster, cluster.machines)
        await assert_complete_seal(cluster.machines[0])

    simulate(steps)


@pytest.mark.parametrize("is_store_empty", [False, True])
def test_refused_recovery_from_current_copies_finishes_after_the_declaration(is_store_empty):
    async def steps(cluster):
        first, image = cluster.machines[0], cluster.metadata.take_image()
        await create_open_run(first)
        move_to_file_copies(cluster.machines)
        await recover_store(cluster, EMPTY_STORE if is_store_empty else image)
        assert "cluster mark-current" in str(first.exit_error)
        mark_current(cluster, cluster.machines)
        await start_machines(cluster.machines)
        await assert_complete_seal(first)

    simulate(steps)


def test_declaration_does_not_override_a_proof_that_the_directory_is_old():
    async def steps(cluster):
        first, *majority = cluster.machines
        await create_open_run(first)
        volumes = [copy_volume(machine, is_block_copy=False) for machine in majority]
        await stop_cleanly([first])
        await submit_records(majority[0], [5])
        await stop_cleanly(majority)
        for machine, volume in zip(majority, volumes, strict=True):
            machine.lose_power()
            machine.file_system.mount_volume(volume)
        for _ in range(2):
            mark_current(cluster, majority)
            await start_machines(cluster.machines)
            assert "empty, old or damaged" in await get_outcome(seal_run(first))

    simulate(steps)


def test_declaration_ends_with_the_next_start():
    async def steps(cluster):
        await create_open_run(cluster.machines[0])
        mark_current(cluster, cluster.machines)
        await start_machines(cluster.machines)
        move_to_file_copies(cluster.machines)
        await assert_refusal_names_the_command(cluster)

    simulate(steps)

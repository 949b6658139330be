"""Every archive of a sealed run is lost, and the logs of replicas that lagged hold a part of it.

`are_members_ready` and `is_node_ready` compare each probe that passes with the disks and the store.
"""

import asyncio
from unittest import mock

import pytest

from forkline.archives.archive_mover import ArchiveMover
from forkline.service import cluster_service
from forkline.service.cluster_service import ClusterService
from tests.reconciliation.test_catch_up import COPY_REPLIES, assert_readiness
from tests.reconciliation.test_deficits import assert_deficit
from tests.simulator import progress
from tests.simulator.cluster import Machine
from tests.simulator.disk import Volume
from tests.simulator.disk_steps import empty_disks, read_problems, swap_volumes
from tests.simulator.planted_bugs import do_nothing
from tests.simulator.readiness_checks import are_members_ready
from tests.simulator.rolling_replacement import drop_messages, wait_until_ready, wipe_disk
from tests.simulator.script import FIRST_RECORD, OTHER_RECORD, RECORD, Script, run_script
from tests.simulator.steps import list_paths

VERIFICATION_SECONDS = 70  # until the last replica by rank has tried to build the archive


async def archive_without(script: Script, missed_records: dict[Machine, bytes]) -> None:
    """Seal the run. Each machine misses its record and the archive, until this returns."""
    cluster = script.cluster
    writer = next(m for m in script.list_replicas() if m not in missed_records)
    blockages = [drop_messages(cluster, m, kind) for m in missed_records for kind in COPY_REPLIES]
    for machine, record in missed_records.items():
        appends = drop_messages(cluster, machine, "Append")
        assert await script.client.submit(writer, [record]) == "ok"
        await asyncio.sleep(0.1)
        script.unblock(appends)
    assert await script.client.seal(writer) == "ok"
    async with asyncio.timeout(VERIFICATION_SECONDS):
        while script.checker.stored.is_active:
            await asyncio.sleep(0.1)
    await asyncio.sleep(3)
    cluster.controller.call_later(0.5, script.unblock, *blockages)


def count_copies(script: Script, record: bytes) -> int:
    return sum(
        any(record in file.durable for file in machine.file_system.files.values())
        for machine in script.cluster.nodes.values()
    )


async def wait_for_members(script: Script) -> None:
    async with asyncio.timeout(VERIFICATION_SECONDS):
        while not await are_members_ready(script.cluster):
            await asyncio.sleep(0.1)


async def return_volumes(script: Script, machines: list[Machine], volumes: list[Volume]) -> None:
    """The volumes have the archive, but may be older than their nodes' votes in the home group."""
    await swap_volumes(machines, volumes)
    await script.client.accept_loss(machines[0])


def test_new_disks_are_ready_only_with_the_remaining_records():
    async def steps(script: Script) -> None:
        cluster, (lagging, *holders) = script.cluster, script.list_replicas()
        await archive_without(script, {lagging: RECORD})
        pulls = script.block("reply FetchBatches")
        volumes = await empty_disks(holders)
        await script.client.accept_loss(lagging)  # of the home group
        await assert_readiness(cluster, holders, False, VERIFICATION_SECONDS)
        script.unblock(pulls)
        await wait_for_members(script)
        wipe_disk(cluster, lagging)
        await wait_for_members(script)
        assert count_copies(script, FIRST_RECORD) == 3
        assert any("have no intact copy" in problem for problem in await read_problems(script))
        await return_volumes(script, holders, volumes)

    run_script(steps)


@pytest.mark.parametrize("is_holder_silent", [False, True])
def test_intact_disks_are_ready_only_with_the_remaining_records(is_holder_silent):
    async def steps(script: Script) -> None:
        cluster, (lagging, *holders) = script.cluster, script.list_replicas()
        await archive_without(script, {lagging: RECORD})
        volumes = [machine.file_system.export_volume() for machine in holders]
        pulls = script.block("reply FetchBatches")
        for machine in holders:
            for path in list_paths(machine, ".archive"):
                del machine.file_system.files[path]
        await asyncio.sleep(VERIFICATION_SECONDS)
        if is_holder_silent:
            lagging.replica_loop.pause(8, cluster.controller)
        await assert_readiness(cluster, holders, False, 5)
        script.unblock(pulls)
        await wait_for_members(script)
        assert count_copies(script, FIRST_RECORD) > 1
        await return_volumes(script, holders, volumes)

    run_script(steps)


def test_remaining_records_gain_a_replica_if_the_others_are_removed(monkeypatch):
    monkeypatch.setattr(cluster_service, "_require_remaining_majorities", lambda *_: None)

    async def steps(script: Script) -> None:
        cluster, (lagging, *holders) = script.cluster, script.list_replicas()
        await archive_without(script, {lagging: RECORD})
        with mock.patch.object(ArchiveMover, "add_second_member", do_nothing):
            volumes = [machine.file_system.export_volume() for machine in holders]
            for machine in holders:
                machine.lose_power()
                del cluster.nodes[machine.node_name]
            for machine in holders:
                machine.file_system.restore_snapshot({})
                await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)
            await asyncio.sleep(VERIFICATION_SECONDS)
            await assert_deficit(cluster, 3)
        await wait_for_members(script)
        assert count_copies(script, FIRST_RECORD) == 2
        cluster.nodes |= {machine.node_name: machine for machine in holders}
        await return_volumes(script, holders, volumes)

    run_script(steps, 6, 3)


def test_archive_is_rebuilt_from_the_union_of_two_logs():
    async def steps(script: Script) -> None:
        first, second, *holders = script.list_replicas()
        await archive_without(script, {first: RECORD, second: OTHER_RECORD})
        await empty_disks(holders)
        await asyncio.sleep(2 * VERIFICATION_SECONDS)
        assert count_copies(script, RECORD) == count_copies(script, OTHER_RECORD) == 5
        await script.client.accept_loss(first)  # of the home group
        await wait_until_ready(script.cluster, script.cluster.machines)

    run_script(steps, 5, 5)

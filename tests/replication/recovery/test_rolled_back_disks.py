"""Old copies of a data directory, or of some of its files, that reach the store's checkpoint."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.metadata.registry import CLUSTER_ID_KEY
from forkline.metadata.store import Entry
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.simulator.disk_steps import copy_volume, crash_machine, roll_back_majority
from tests.simulator.home_steps import take_offline
from tests.simulator.metadata import StoreImage
from tests.simulator.missing_nodes import force_recovery
from tests.simulator.steps import (
    RUN_ID,
    assert_blocked_until_volumes_return,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_faults import (
    EMPTY_IMAGE,
    bring_online,
    is_store_accepted,
    list_holders,
    restart_to_recover,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    create_sealed_run,
    disconnect_store,
    get_outcome,
    get_result,
    get_run,
    get_stored_run,
    pin_run,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


async def recover_with_machines(cluster, machines):
    cluster.replace_store(EMPTY_IMAGE)
    for machine in machines:
        restart_to_recover(machine)
    await asyncio.sleep(15)
    await start_machines(machines)


@pytest.mark.parametrize("is_given_up", [False, True])
def test_recovery_waits_for_the_only_node_that_can_show_a_disk_to_be_old(is_given_up):
    async def steps(cluster):
        first, second, third = cluster.machines
        await stop_cleanly([third])
        old_volume = copy_volume(first, is_block_copy=True)
        await create_sealed_run(first)
        result = await get_result(first)
        first.lose_power()
        first.file_system.mount_volume(old_volume)
        take_offline([second])
        await recover_with_machines(cluster, [first, third])
        assert not cluster.metadata.is_in_order()
        if is_given_up:
            await force_recovery(cluster, may_lose_facts=True)
        bring_online([second])
        await start_machines(cluster.machines)
        assert await get_result(third) == result

    simulate(steps)


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize("has_missed_epoch", [False, True])
def test_recovery_counts_an_old_witness_table_as_missing(has_missed_epoch, is_reboot):
    async def steps(cluster):
        *majority, third = cluster.machines
        await create_sealed_run(third)
        await stop_cleanly([third])
        old_tables = [m.file_system.take_snapshot()[WITNESS_FILE_NAME] for m in majority]
        if has_missed_epoch:
            await restart_with_settings(majority)
        await pin_run(majority[0])
        for machine, table in zip(majority, old_tables, strict=True):
            crash_machine(machine, is_reboot)
            files = machine.file_system.take_snapshot()
            machine.file_system.restore_snapshot(files | {WITNESS_FILE_NAME: table})
        await recover_with_machines(cluster, cluster.machines)
        assert "incomplete disks (n0, n1)" in str(majority[0].exit_error)
        machine.kill_node()
        machine.file_system.restore_snapshot(files)
        await start_machines(cluster.machines)
        assert (await get_run(third)).is_pinned

    simulate(steps)


def test_disk_that_was_full_at_its_start_does_not_count_as_old():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        free_bytes = first.file_system.free_bytes
        await stop_cleanly([first])
        first.file_system.free_bytes = 0
        await start_machines([first])
        await stop_cleanly([first, second])
        first.file_system.free_bytes = free_bytes
        await start_machines([first])
        await pin_run(third)
        delete_files(third, "")
        await recover_with_machines(cluster, cluster.machines)
        assert (await get_run(second)).is_pinned

    simulate(steps)


@pytest.mark.parametrize(
    ("is_block_copy", "is_reboot"), [(False, False), (False, True), (True, False)]
)
def test_majority_that_is_rolled_back_to_its_checkpoints_refuses(is_block_copy, is_reboot):
    async def steps(cluster):
        volumes = await roll_back_majority(
            cluster, is_block_copy=is_block_copy, is_reboot=is_reboot
        )
        await assert_blocked_until_volumes_return(cluster, volumes)

    simulate(steps)


def test_current_copies_of_killed_nodes_serve_while_the_third_node_is_down():
    async def steps(cluster):
        *majority, third = cluster.machines
        await create_run(third)
        await stop_cleanly([third])
        await submit_records(majority[0], range(5))
        for machine in majority:
            machine.kill_node()
            machine.file_system.mount_volume(copy_volume(machine, is_block_copy=False))
        await start_machines(majority)
        document = await seal_run(majority[0])
        assert (document.record_count, document.lost_disks) == (5, [])

    simulate(steps)


@pytest.mark.parametrize("is_emptied", [False, True])
def test_machine_remembers_an_epoch_that_its_disk_and_the_store_have_lost(is_emptied):
    async def steps(cluster):
        *majority, third = cluster.machines
        await create_run(third)
        await submit_records(third, [0])
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        old_volumes = [copy_volume(machine, is_block_copy=False) for machine in majority]
        await start_machines(majority)
        await submit_records(majority[0], [1])
        await stop_cleanly(majority)
        for machine, volume in zip(majority, old_volumes, strict=True):
            machine.file_system.mount_volume(volume)
        if is_emptied:
            await recover_with_machines(cluster, cluster.machines)
            assert "incomplete disks (n0, n1)" in str(majority[0].exit_error)
            return
        cluster.replace_store(image)
        for _ in range(2):
            await start_machines(cluster.machines)
            assert "n0, n1 are empty, old or damaged" in await get_outcome(get_result(third))
            await stop_cleanly(majority)

    simulate(steps)


def test_restart_does_not_replace_the_peers_that_a_rebooted_node_must_ask():
    async def steps(cluster):
        first, second, third = cluster.machines
        await stop_cleanly([first, second])
        for is_reboot in True, False:
            crash_machine(first, is_reboot)
            await start_machines([first])
            assert (await get_outcome(get_run(third))).startswith("unavailable")
        await start_machines([second])
        await stop_cleanly([first, second])
        await start_machines([first])
        await create_run(third)

    simulate(steps)


def test_old_disk_on_a_restored_store_acknowledges_no_record_after_the_seal():
    async def steps(cluster):
        first, holder, third = cluster.machines
        await create_run(third)
        await submit_records(third, [0])
        await stop_cleanly([first])
        image, old_volume = cluster.metadata.take_image(), copy_volume(first, is_block_copy=True)
        others = [name for m in (first, holder) for name in (m.replica_name, m.ingress_name)]
        blockages = [
            disconnect_store(cluster, [third]),
            block_messages(cluster, others, [third.replica_name]),
        ]
        block_messages(cluster, others, [first.reducer_name, holder.reducer_name], "BuildArchive")
        await start_machines([first])
        await seal_run(first)
        disconnect_store(cluster, [holder])
        first.lose_power()
        first.file_system.mount_volume(old_volume)
        await asyncio.sleep(1)
        cluster.replace_store(image._replace(revision=cluster.metadata.revision))
        for blockage in blockages:
            cluster.network.unblock(blockage)
        await start_machines([first])
        block_messages(cluster, [third.ingress_name], [holder.replica_name])
        assert (await get_outcome(submit_records(third, [1]))).startswith("unavailable")

    simulate(steps)


async def wait_until_healthy(cluster):
    """Return as soon as the cluster status of every node has passed."""
    async with asyncio.timeout(20):
        for machine in cluster.machines:
            while not (is_store_accepted(cluster) and machine.ingress) or await get_problems(
                machine
            ):
                machine.start()
                await asyncio.sleep(0.005)


def test_refilled_disk_counts_in_a_recovery_once_the_status_passes():
    def recover_with_empty_disk(cluster, emptied_machine):
        for machine in cluster.machines:
            machine.kill_node()
        delete_files(emptied_machine, "")
        cluster.replace_store(EMPTY_IMAGE)
        for machine in cluster.machines:
            restart_to_recover(machine)

    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await submit_records(first, range(10))
        await asyncio.sleep(3)
        recover_with_empty_disk(cluster, first)
        await wait_until_healthy(cluster)
        recover_with_empty_disk(cluster, third)
        await asyncio.sleep(20)
        assert (await seal_run(second)).record_count == 10

    simulate(steps)


def test_empty_disks_found_no_cluster_beside_running_nodes_with_runs(monkeypatch):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        holders = list_holders(cluster, f"runs/{RUN_ID}")
        founders = [machine for machine in cluster.machines if machine not in holders][:3]
        for machine in founders:
            delete_files(machine, "")
        monkeypatch.setattr("tests.simulator.cluster.CLUSTER_ID", b"new")
        cluster.replace_store(StoreImage({CLUSTER_ID_KEY: Entry(CLUSTER_ID_KEY, b"new", 2)}, 2))
        await start_machines(founders)
        assert (await get_outcome(get_run(founders[0]))).startswith("unavailable")
        assert "has runs that this metadata store lacks" in (await get_problems(founders[0]))[0]

    simulate(steps, node_count=9)


def test_rebooted_disk_is_no_evidence_against_a_seal_in_a_recovery():
    """The restored store takes a pin, so the disks hold two histories of the run."""

    async def steps(cluster):
        first, holder, third = cluster.machines
        await create_run(third)
        await submit_records(third, [0])
        await stop_cleanly([third])
        image, old_volume = cluster.metadata.take_image(), copy_volume(first, is_block_copy=True)
        await submit_records(first, [1])
        document = await seal_run(first)
        take_offline([first, holder])
        cluster.replace_store(image._replace(revision=cluster.metadata.revision))
        first.file_system.mount_volume(old_volume)
        bring_online([first])
        await start_machines(cluster.machines)
        registry = third.ingress.cluster._context.registry
        run = await call_ingress(third, lambda _: registry.get_run(RUN_ID))
        assert await call_ingress(
            third, lambda _: registry.replace_run(replace(run, pin_version=1), run)
        )
        await asyncio.sleep(2)
        bring_online([first, holder])
        await recover_with_machines(cluster, cluster.machines)
        assert (await get_run(third)).state == "sealed"
        assert await seal_run(third) == document

    simulate(steps)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_rebooted_disk_decides_between_two_creations_only_by_its_vote(is_rolled_back):
    async def steps(cluster):
        *majority, third = cluster.machines
        await stop_cleanly([third])
        image = cluster.metadata.take_image()
        old_volume = copy_volume(majority[0], is_block_copy=True)
        await create_run(majority[0])
        run = get_stored_run(cluster)
        take_offline(majority)
        cluster.replace_store(image._replace(revision=cluster.metadata.revision))
        await start_machines([third])
        other = run.replace_stream(run.primary_stream.stream_id, opened_at=run.created_at + 1)
        await call_ingress(
            third, lambda i: i.cluster._context.registry.restore_runs([(other, None)])
        )
        await restart_with_settings([third])
        assert third in list_holders(cluster, f"runs/{RUN_ID}")
        if is_rolled_back:
            majority[0].file_system.mount_volume(old_volume)
            bring_online(majority[:1])
            await asyncio.sleep(2)  # it copies the second creation from the store
        bring_online(majority)
        await recover_with_machines(cluster, cluster.machines)
        if is_rolled_back:
            assert "disagree about run 'x'" in str(majority[0].exit_error)
        else:
            assert (await get_run(third)).created_at == run.created_at

    simulate(steps)

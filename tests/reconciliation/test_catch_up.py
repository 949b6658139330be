"""A node is ready only if stopping or wiping any one other node loses nothing."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.reconciliation import catch_up
from forkline.reconciliation.sweeper import Sweeper
from forkline.service import roster
from forkline.service.cluster_service import ClusterService
from forkline.storage import archive_store
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.log import LOG_DIRECTORY
from tests.reconciliation.test_redundancy_check import grow_cluster
from tests.simulator import progress
from tests.simulator.client import read_export
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.rolling_replacement import (
    drop_messages,
    is_node_ready,
    wait_until_ready,
    wipe_disk,
)
from tests.simulator.steps import (
    call_ingress,
    create_run,
    delete_files,
    list_paths,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    create_run_with_roster,
    create_sealed_run,
    delete_run,
    disconnect_store,
    get_cluster_status,
    get_outcome,
    get_stored_run,
    partition_machines,
    simulate,
    stop_cleanly,
)

COPY_REPLIES = ("reply ReadArchive", "reply FetchBatches")


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    monkeypatch.setattr(roster, "pack_raw_batch", b"".join)
    monkeypatch.setattr(catch_up, "INSPECTION_PAGE_SIZE", 2)


async def assert_readiness(
    cluster: Cluster, machines: list[Machine], is_expected: bool, duration_seconds: float
) -> None:
    """Every probe of `machines` within `duration_seconds` must have the outcome `is_expected`."""
    deadline = cluster.scheduler.now + duration_seconds
    while cluster.scheduler.now < deadline:
        for machine in machines:
            assert await is_node_ready(cluster, machine) == is_expected, machine.get_status()
        await asyncio.sleep(0.05)


def delay_copies(cluster: Cluster, machine: Machine, duration_seconds: float) -> None:
    for kind in COPY_REPLIES:
        drop_messages(cluster, machine, kind, duration_seconds)


async def count_records(machine: Machine, run_id: str, *, is_late: bool = False) -> int:
    return len(await call_ingress(machine, lambda i: read_export(i.runs, run_id, late=is_late)))


async def create_archive_on_majority(cluster: Cluster) -> list[Machine]:
    """Return the machines. The first is stopped, and has missed a run that the others archived."""
    await stop_cleanly(cluster.machines[:1])
    await create_sealed_run(cluster.machines[1])
    await asyncio.sleep(5)
    return cluster.machines


async def lose_archive_everywhere(cluster: Cluster) -> None:
    """Leave all machines stopped."""
    await create_sealed_run(cluster.machines[0])
    await asyncio.sleep(5)
    for machine in cluster.machines:
        machine.file_system.sync_directory(LOG_DIRECTORY)  # or the freed segments may return
    await stop_cleanly(cluster.machines)
    for machine in cluster.machines:
        delete_files(machine, "archives/")


@pytest.mark.parametrize(("node_count", "replication_factor"), [(3, 3), (5, 5), (7, 3)])
def test_replacing_each_disk_once_the_last_is_ready_loses_nothing(node_count, replication_factor):
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [f"sealed-{index}" for index in range(5)]
        for run_id in run_ids:
            await create_sealed_run(first, run_id)
            assert "run_sealed" in await get_outcome(submit_records(first, [1], run_id))
        await create_run_with_roster(first, "open")
        await submit_records(first, [0], "open")
        await asyncio.sleep(5)
        for machine in cluster.machines:
            expected_paths = sorted(list_paths(machine, ".archive"))
            delay_copies(cluster, machine, 2)
            drop_messages(cluster, machine, "reply ReadArchive", 15)
            wipe_disk(cluster, machine)
            await wait_until_ready(cluster, [machine])
            assert sorted(list_paths(machine, ".archive")) == expected_paths
        for run_id in run_ids:
            assert await count_records(first, run_id) == 1
            assert await count_records(first, run_id, is_late=True) == 1
        assert (await seal_run(first, "open")).record_count == 1

    simulate(steps, node_count, replication_factor=replication_factor)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_intact_disk_is_ready_only_with_what_it_missed_while_stopped(is_sealed):
    async def steps(cluster):
        stale, other, _ = cluster.machines
        await create_run(other)
        await submit_records(other, [0])
        await stop_cleanly([stale])
        await submit_records(other, [1])
        if is_sealed:
            await seal_run(other)
            await asyncio.sleep(5)
        delay_copies(cluster, stale, 15)
        stale.start()
        await assert_readiness(cluster, [stale], False, 14)
        assert (await get_cluster_status(other)).nodes[0].state == "recovering"
        await wait_until_ready(cluster, [stale])

    simulate(steps)


def test_paused_node_is_ready_only_with_what_it_missed():
    async def steps(cluster):
        paused, other, _ = cluster.machines
        for loop in paused.list_loops():
            loop.pause(8, cluster.controller)
        delay_copies(cluster, paused, 20)
        for kind in "Append", "StoreBatches":
            drop_messages(cluster, paused, kind, 20)
        await create_sealed_run(other)
        await assert_readiness(cluster, [paused], False, 12)
        await wait_until_ready(cluster, [paused])
        assert list_paths(paused, ".archive")

    simulate(steps)


def test_restart_during_the_copy_to_a_new_disk_does_not_end_the_wait():
    async def steps(cluster):
        replaced, other, _ = cluster.machines
        await create_sealed_run(other)
        delay_copies(cluster, replaced, 20)
        wipe_disk(cluster, replaced)
        await asyncio.sleep(5)
        await stop_cleanly([replaced])
        replaced.start()
        await assert_readiness(cluster, [replaced], False, 10)
        await wait_until_ready(cluster, [replaced])

    simulate(steps)


def test_new_disk_waits_for_the_stopped_peer_that_has_the_only_copy():
    async def steps(cluster):
        stale, replaced, holder = await create_archive_on_majority(cluster)
        for machine in stale, replaced:
            delay_copies(cluster, machine, 15)
        stale.start()
        wipe_disk(cluster, replaced)
        await asyncio.sleep(5)
        await stop_cleanly([holder])
        await assert_readiness(cluster, [replaced], False, 20)
        await stop_cleanly([replaced])
        replaced.start()
        await assert_readiness(cluster, [replaced], False, 20)
        holder.start()
        await wait_until_ready(cluster, [replaced])
        assert list_paths(replaced, ".archive")

    simulate(steps)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_lagging_node_is_ready_only_while_two_peers_hold_what_it_lacks(is_sealed):
    async def steps(cluster):
        lagging, other, third = cluster.machines
        await create_run(other)
        delay_copies(cluster, lagging, 40)
        drop_messages(cluster, lagging, "Append", 40)
        await submit_records(other, [0])
        if is_sealed:
            await seal_run(other)
        await assert_readiness(cluster, cluster.machines, True, 15)
        third.kill_node()
        await assert_readiness(cluster, [lagging], False, 5)
        await assert_readiness(cluster, [other], True, 5)
        await wait_until_ready(cluster, [lagging])

    simulate(steps)


@pytest.mark.parametrize("state", ["open", "closed", "archived"])
@pytest.mark.parametrize("fault", [Machine.kill_node, Machine.lose_power])
def test_first_probe_after_a_peers_death_finds_a_record_that_was_just_missed(fault, state):
    async def steps(cluster):
        lagging, other, third = cluster.machines
        await wait_until_ready(cluster, cluster.machines)
        delay_copies(cluster, lagging, 10)
        blockage = block_messages(cluster, [other.ingress_name], [lagging.replica_name])
        await create_run(other)
        await submit_records(other, [0])
        if state != "open":
            await seal_run(other)
        while state == "archived" and get_stored_run(cluster).is_active:
            await asyncio.sleep(0.001)
        delay_copies(cluster, lagging, 10)
        cluster.network.unblock(blockage)
        fault(third)
        await assert_readiness(cluster, [lagging], False, 5)
        await assert_readiness(cluster, [other], True, 1)
        await wait_until_ready(cluster, [lagging])

    simulate(steps)


@pytest.mark.parametrize("fault", [Machine.kill_node, Machine.lose_power])
def test_probe_pulls_the_last_appends_of_a_dead_peer(fault):
    async def steps(cluster):
        lagging, _, dead = cluster.machines
        await wait_until_ready(cluster, cluster.machines)
        await create_run(dead)
        drop_messages(cluster, lagging, "Append")
        await submit_records(dead, [0])
        fault(dead)
        assert not lagging.get_status().log_bytes
        assert await is_node_ready(cluster, lagging)
        assert lagging.get_status().log_bytes

    simulate(steps)


@pytest.mark.parametrize("fault", [Machine.kill_node, Machine.lose_power])
def test_nodes_stay_ready_under_load_while_a_peer_dies_and_is_replaced(fault):
    async def steps(cluster):
        dead, *others = cluster.machines

        async def create_runs() -> None:
            for index in range(8):
                await create_sealed_run(others[0], f"run-{index}")

        load = cluster.start_task(create_runs())
        await assert_readiness(cluster, others, True, 3.1)
        fault(dead)
        await assert_readiness(cluster, others, True, 15)
        wipe_disk(cluster, dead)
        await assert_readiness(cluster, others, True, 10)
        await load

    simulate(steps)


def test_archive_that_no_node_holds_keeps_no_node_unready():
    async def steps(cluster):
        await lose_archive_everywhere(cluster)
        first, second, third = cluster.machines
        for machine in cluster.machines:
            machine.start()
        await wait_until_ready(cluster, cluster.machines)
        wipe_disk(cluster, first)
        await wait_until_ready(cluster, [first])
        assert not (await get_cluster_status(first)).is_healthy
        third.kill_node()
        await assert_readiness(cluster, [first, second], True, 10)
        await stop_cleanly([first, second])
        for machine in cluster.machines:
            machine.start()
            await wait_until_ready(cluster, [machine])

    simulate(steps)


def test_restart_of_a_peer_with_a_damaged_file_of_a_lost_archive_makes_no_node_unready():
    async def steps(cluster):
        await lose_archive_everywhere(cluster)
        restarted, *others = cluster.machines
        volume = restarted.file_system.export_volume()
        volume.files[ArchiveStore.get_path("x#0")] = bytes(48)
        restarted.file_system.mount_volume(volume)
        for machine in cluster.machines:
            machine.start()
        await wait_until_ready(cluster, cluster.machines)
        await stop_cleanly([restarted])
        block_messages(cluster, [restarted.replica_name], [restarted.reducer_name])
        restarted.start()
        await assert_readiness(cluster, others, True, 10)

    simulate(steps)


def test_reconnected_node_is_ready_only_with_what_it_missed():
    async def steps(cluster):
        isolated, *others = cluster.machines
        disconnect_store(cluster, [isolated])
        partition_machines(cluster, [isolated], others)
        await create_sealed_run(others[0])
        await asyncio.sleep(15)
        cluster.network.blockages.clear()
        delay_copies(cluster, isolated, 10)
        await wait_until_ready(cluster, [isolated])
        assert list_paths(isolated, ".archive")

    simulate(steps)


def test_status_does_not_take_some_batches_for_the_archive():
    async def steps(cluster):
        lagging, other, _ = cluster.machines
        await create_run(other)
        await submit_records(other, [0])
        await asyncio.sleep(1)
        drop_messages(cluster, lagging, "Append")
        drop_messages(cluster, lagging, "reply FetchBatches")
        drop_messages(cluster, lagging, "reply ReadArchive")
        await submit_records(other, [1])
        outage = disconnect_store(cluster, [lagging])
        await seal_run(other)
        while get_stored_run(cluster).is_active:
            await asyncio.sleep(0.1)
        cluster.network.unblock(outage)
        while not lagging.get_status().pending_run_count:
            await asyncio.sleep(0.01)
        assert lagging.get_status().missing_archive_count == 1

    simulate(steps)


@pytest.mark.parametrize("has_clients", [False, True])
def test_stopped_cluster_starts_one_node_at_a_time_with_the_stale_node_first(has_clients):
    async def steps(cluster):
        await create_run(cluster.machines[0], "open")
        stale, *others = await create_archive_on_majority(cluster)
        await submit_records(others[0], [0], "open")
        await stop_cleanly(others)
        for machine in cluster.machines:
            machine.start()
            if has_clients:
                cluster.start_task(get_outcome(submit_records(machine, [1], "open")))
            await wait_until_ready(cluster, [machine])
        await progress.wait_for_status(cluster)
        assert list_paths(stale, ".archive")

    simulate(steps)


def test_nodes_stay_ready_during_and_after_an_outage_of_the_store():
    async def steps(cluster):
        await create_run(cluster.machines[0])
        outage = disconnect_store(cluster, cluster.machines)
        await assert_readiness(cluster, cluster.machines, True, 20)
        cluster.machines[0].replica_loop.pause(5, cluster.controller)
        await asyncio.sleep(7)
        await assert_readiness(cluster, cluster.machines, True, 20)
        cluster.network.unblock(outage)
        await assert_readiness(cluster, cluster.machines, True, 20)

    simulate(steps)


def test_node_that_alone_cannot_poll_the_store_is_not_ready():
    async def steps(cluster):
        isolated, *others = cluster.machines
        blockage = block_messages(cluster, [isolated.replica_name], [METADATA_NAME])
        await assert_readiness(cluster, others, True, 15)
        await assert_readiness(cluster, [isolated], False, 10)
        cluster.network.unblock(blockage)
        await wait_until_ready(cluster, [isolated])

    simulate(steps)


def test_node_whose_archives_vanish_is_ready_only_with_all_of_them(monkeypatch):
    monkeypatch.setattr(archive_store, "FILES_PER_CHECK", 1)

    async def steps(cluster):
        machine = cluster.machines[0]
        for index in range(8):
            await create_sealed_run(machine, f"run-{index}")
        for path in list_paths(machine, ".archive"):
            del machine.file_system.files[path]
        async with asyncio.timeout(2):
            while await is_node_ready(cluster, machine):
                await asyncio.sleep(0.01)
        await wait_until_ready(cluster, [machine])
        assert len(list_paths(machine, ".archive")) == 8

    simulate(steps)


def test_full_disk_is_ready_without_an_archive_that_two_peers_hold():
    async def steps(cluster):
        full, *_ = await create_archive_on_majority(cluster)
        full.file_system.free_bytes = full.settings.reserved_disk_bytes // 16
        full.start()
        await wait_until_ready(cluster, [full])
        assert not list_paths(full, ".archive")

    simulate(steps)


def test_replacing_each_node_under_a_new_name_loses_nothing():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in list(cluster.machines):
            successor = cluster.add_node()
            delay_copies(cluster, successor, 20)
            await wait_until_ready(cluster, [successor])
            await progress.stop_machines([machine])
            del cluster.nodes[machine.node_name]
            await progress.complete_membership_changes(cluster, [machine.node_name])
        path = ArchiveStore.get_path("x#0")
        assert any(path in machine.file_system.files for machine in cluster.nodes.values())

    simulate(steps)


@pytest.mark.parametrize("is_sweep_delayed", [False, True])
def test_last_holder_after_removals_is_unready(is_sweep_delayed, monkeypatch):
    iterate_copies = Sweeper._iterate_copies

    async def iterate_after_delay(self, sweep):
        await asyncio.sleep(10)
        async for run in iterate_copies(self, sweep):
            yield run

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await progress.wait_for_status(cluster)
        holder, *retired = (x for x in cluster.machines if list_paths(x, ".archive"))
        if is_sweep_delayed:
            monkeypatch.setattr(Sweeper, "_iterate_copies", iterate_after_delay)
        for machine in cluster.machines:
            delay_copies(cluster, machine, 15)
        for machine, is_expected in zip(retired, [True, False], strict=True):
            await stop_cleanly([machine])
            del cluster.nodes[machine.node_name]
            await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)
            while is_expected and machine.node_name in cluster.list_homes("x")[0].names:
                await asyncio.sleep(0.1)  # the home group has a deficit until its handoff ends
            await asyncio.sleep(1 if is_expected else 0)
            await assert_readiness(cluster, [holder], is_expected, 1)
        await wait_until_ready(cluster, [holder])
        assert sum(bool(list_paths(x, ".archive")) for x in cluster.nodes.values()) > 1

    simulate(steps, 6)


def test_holders_stay_ready_if_removals_leave_three_of_five_copies():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await grow_cluster(cluster, 5)
        for machine in cluster.add_machine("n5"), cluster.add_machine("n6"):
            machine.settings = replace(machine.settings, replication_factor=5)
            machine.start()
        await asyncio.sleep(10)
        await progress.wait_for_status(cluster)
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        assert len(holders) == 5
        for machine in cluster.machines:
            delay_copies(cluster, machine, 15)
        for machine in holders[:2]:
            await stop_cleanly([machine])
            del cluster.nodes[machine.node_name]
            await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)
            await assert_readiness(cluster, holders[2:], True, 1)

    simulate(steps)


def test_status_counts_the_runs_that_have_a_copy_on_a_silent_node():
    async def steps(cluster):
        first, *_, dead = cluster.machines
        for index in range(12):
            await create_sealed_run(first, f"sealed-{index}")
            await create_run(first, f"open-{index}")
        await delete_run(first, "sealed-0")
        wipe_disk(cluster, cluster.machines[-2])
        await stop_cleanly([first])
        first.start()
        await progress.wait_for_status(cluster)
        assert (await get_cluster_status(first)).under_replicated_run_count == 0
        dead.kill_node()
        runs = [get_stored_run(cluster, run_id) for run_id in cluster.copy_holders]
        affected = [run for run in runs if not run.is_deleted and run.has_replica(dead.node_name)]
        status = await get_cluster_status(first)
        assert 0 < status.under_replicated_run_count == len(affected) < len(runs) - 1
        for node in status.nodes[:-1]:
            expected_count = sum(run.has_replica(node.name) for run in affected)
            assert node.replica.under_replicated_run_count == expected_count
        del cluster.nodes[dead.node_name]
        await progress.run_operation(cluster, ClusterService.remove_node, dead.node_name)
        await progress.wait_for_status(cluster)
        assert (await get_cluster_status(first)).under_replicated_run_count == 0

    simulate(steps, 6)

"""A read error that persists is damage, which the peers repair. A transient one loses nothing."""

import asyncio
import math

import pytest

from forkline.replication.recovery.unreadable_files import MARKER_PATH, list_unreadable_files
from forkline.storage.disk import LocalDisk
from forkline.storage.segment import PAGE_SIZE
from tests.simulator.damage import list_log_entries
from tests.simulator.faults import list_process_names
from tests.simulator.reducers import create_record
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    create_sealed_run,
    get_outcome,
    get_run,
    get_stored_run,
    set_draining,
    simulate,
)
from tests.storage.test_sorted_table import fail_queries


def add_bad_sector(machine, suffix, offset=0):
    machine.may_be_corrupt = True
    machine.file_system.files[list_paths(machine, suffix)[0]].bad_pages.add(offset)


def block_all_messages(cluster, kind):
    names = list_process_names(cluster.machines)
    return block_messages(cluster, names, names, kind)


async def create_open_run(cluster):
    await create_run(cluster.machines[0])
    await submit_records(cluster.machines[0], range(5))
    await asyncio.sleep(1)


async def restart_machines(machines):
    for machine in machines:
        machine.kill_node()
        machine.start()
    await asyncio.sleep(5)


@pytest.mark.parametrize("suffix", [".segment", "checkpoint.0", "checkpoint.1", "identity.json"])
def test_node_with_a_bad_sector_starts_and_recovers(suffix):
    async def steps(cluster):
        await create_open_run(cluster)
        add_bad_sector(third := cluster.machines[2], suffix)
        await restart_machines([third])
        assert third.has_recovered()
        assert await get_problems(third) == []
        files = third.file_system.files.items()
        assert any(list_log_entries(path, file) for path, file in files if not file.bad_pages)

    simulate(steps)


def test_node_with_an_unreadable_index_scans_its_segment():
    async def steps(cluster):
        await create_open_run(cluster)
        for machine in cluster.machines:
            machine.stop_replica()  # it writes the index
        await asyncio.sleep(1)
        for machine in cluster.machines:
            add_bad_sector(machine, ".index")
        await restart_machines(cluster.machines)
        assert len((await seal_run(cluster.machines[0])).records) == 5

    simulate(steps)


def test_unreadable_tail_of_a_failed_commit_is_no_damage_at_any_start():
    async def steps(cluster):
        await create_open_run(cluster)
        for machine in cluster.machines:
            machine.kill_node()
            file = machine.file_system.files[list_paths(machine, ".segment")[0]]
            add_bad_sector(machine, ".segment", len(file.durable))
            file.cached = file.durable = file.durable + bytes(PAGE_SIZE)
            machine.file_system.free_bytes = 1  # so that no compaction replaces the segment
        for _ in range(2):
            await restart_machines(cluster.machines)
        for machine in cluster.machines:
            machine.file_system.free_bytes = 2**30
        await asyncio.sleep(5)
        assert len((await seal_run(cluster.machines[0])).records) == 5

    simulate(steps)


@pytest.mark.parametrize("machine_count", [2, 3])
def test_majority_keeps_its_unreadable_identity_files(machine_count):
    async def steps(cluster):
        await create_open_run(cluster)
        for machine in (machines := cluster.machines[:machine_count]):
            add_bad_sector(machine, "identity.json")
        await restart_machines(machines)
        for machine in machines:
            machine.file_system.repair_pages()
        await asyncio.sleep(5)
        document = await seal_run(cluster.machines[0])
        assert (len(document.records), document.lost_disks) == (5, [])

    simulate(steps)


def test_archives_that_become_readable_on_all_nodes_are_served_again():
    async def steps(cluster):
        await create_sealed_run(first := cluster.machines[0])
        for machine in cluster.machines:
            add_bad_sector(machine, ".archive")
        await call_ingress(first, lambda ingress: ingress.cluster.start_scrub())
        await asyncio.sleep(20)
        assert "no intact copy" in (await get_problems(first))[0]
        for machine in cluster.machines:
            machine.file_system.repair_pages()
        await asyncio.sleep(60)
        assert await get_problems(first) == []

    simulate(steps)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_pages_that_become_readable_on_all_nodes_return_without_an_operator(is_sealed):
    async def steps(cluster):
        await create_open_run(cluster)
        first = cluster.machines[0]
        if is_sealed:
            blockage = block_all_messages(cluster, "BuildArchive")
            await seal_run(first)
            assert get_stored_run(cluster).streams[0].state == "closed"
        for machine in cluster.machines:
            add_bad_sector(machine, ".segment")
        await restart_machines(cluster.machines)
        await asyncio.sleep(30)
        assert await get_problems(first) != []
        if is_sealed:
            cluster.network.unblock(blockage)
        else:
            assert "empty, old or damaged" in await get_outcome(seal_run(first))
        for machine in cluster.machines:
            machine.file_system.repair_pages()
        await asyncio.sleep(30)
        document = await seal_run(first)
        assert (len(document.records), document.lost_disks) == (5, [])
        await asyncio.sleep(10)
        assert get_stored_run(cluster).streams[0].state == "archived"

    simulate(steps)


def test_start_during_an_outage_of_all_devices_changes_no_file():
    async def steps(cluster):
        await create_open_run(cluster)
        for machine in cluster.machines:
            machine.file_system.failing_read_count = math.inf
        snapshots = [machine.file_system.take_snapshot() for machine in cluster.machines]
        await restart_machines(cluster.machines)
        assert [machine.file_system.take_snapshot() for machine in cluster.machines] == snapshots
        for machine in cluster.machines:
            machine.file_system.failing_read_count = 0
        await asyncio.sleep(5)
        assert len((await seal_run(cluster.machines[0])).records) == 5

    simulate(steps)


def test_commit_reads_its_part_from_a_peer_without_a_bad_sector():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        second.kill_node()  # it lacks the part, which does not make a majority that lacks it
        records = [create_record(RUN_ID, 0)]
        part_id = await call_ingress(first, lambda i: i.runs.stage_part(RUN_ID, records))
        for kind in "FetchBatches", "Append":
            block_all_messages(cluster, kind)
        await restart_machines([second])
        cluster.network.blockages.clear()
        block_messages(
            cluster, [second.replica_name], list_process_names([first, third]), "FetchBatches"
        )
        add_bad_sector(first, ".segment")
        await call_ingress(first, lambda ingress: ingress.runs.commit_parts(RUN_ID, [part_id]))
        assert (await seal_run(first)).record_count == 1

    simulate(steps)


def test_drain_copies_an_archive_from_a_peer_without_a_bad_sector():
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        names = (await get_run(machine)).nodes
        for name in names[:2]:
            add_bad_sector(cluster.nodes[name], ".archive")
        await set_draining(machine, names[0], True)
        await asyncio.sleep(10)
        assert names[0] not in (await get_run(machine)).nodes

    simulate(steps, 4)


def test_unreadable_identity_file_is_kept_while_a_replaced_peer_recovers():
    async def steps(cluster):
        await create_open_run(cluster)
        first, second, third = cluster.machines
        blockages = [block_all_messages(cluster, kind) for kind in ("FetchBatches", "Append")]
        first.kill_node()
        delete_files(first, "")
        first.start()
        await asyncio.sleep(10)
        add_bad_sector(second, "identity.json")
        await restart_machines([second])
        assert not list_paths(second, "identity.json.damaged")
        second.file_system.repair_pages()
        for blockage in blockages:
            cluster.network.unblock(blockage)
        await restart_machines([first])
        document = await seal_run(third)
        assert (len(document.records), document.lost_disks) == (5, [])

    simulate(steps)


@pytest.mark.parametrize("unreadable_names", [[], ["witness.sqlite3-journal"]])
def test_start_reads_the_journal_of_a_marked_metadata_copy(tmp_path, monkeypatch, unreadable_names):
    for name in "identity.json", "witness.sqlite3", "witness.sqlite3-journal", MARKER_PATH:
        (tmp_path / name).write_text("{}")
    fail_queries(monkeypatch, 0, unreadable_names)
    assert list_unreadable_files(LocalDisk(str(tmp_path))) == unreadable_names
    assert (tmp_path / MARKER_PATH).exists() == bool(unreadable_names)

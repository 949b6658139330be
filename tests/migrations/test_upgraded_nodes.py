"""When a node of an earlier release, or with an earlier release's table, may vote."""

import asyncio

import msgspec
import pytest

from forkline.metadata.registry import NODES_PREFIX, RUNS_PREFIX
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.simulator.disk import CAPACITY_BYTES
from tests.simulator.host import SimulatedHost
from tests.simulator.steps import (
    RUN_ID,
    create_run,
    delete_files,
    recover_store,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    pin_run,
    simulate,
    stop_cleanly,
)


def imitate_earlier_release(monkeypatch):
    """Publish no `CommitMemory` and record no witness write count until `monkeypatch.undo()`."""

    async def omit_write_count(*_):
        pass

    monkeypatch.setattr(SimulatedHost, "_derive_memory_name", lambda self: "")
    monkeypatch.setattr(SimulatedHost, "publish_memory", lambda self: None)
    monkeypatch.setattr(LocalCheckpoint, "record_witness_write", omit_write_count)


async def roll_back_pin(cluster, *, is_killed):
    """Stop all nodes, and leave a confirmed pin on the second node's disk alone.

    The simulator has no WAL: the first node's table from before the pin stands for a damaged tail.
    """
    damaged, holder, outdated = cluster.machines
    await create_sealed_run(outdated)
    await stop_cleanly([outdated])
    image = cluster.metadata.take_image()
    old_table = damaged.file_system.take_snapshot()[WITNESS_FILE_NAME]
    await pin_run(damaged)
    if is_killed:
        damaged.kill_node()
    await stop_cleanly([holder] if is_killed else [damaged, holder])
    files = damaged.file_system.take_snapshot()
    damaged.file_system.restore_snapshot(files | {WITNESS_FILE_NAME: old_table})
    cluster.replace_store(image)


@pytest.mark.parametrize("is_killed", [False, True])
def test_upgraded_node_votes_only_after_its_peers_have_checked_the_store(monkeypatch, is_killed):
    async def steps(cluster):
        first, second, third = cluster.machines
        monkeypatch.undo()
        await create_sealed_run(first)
        if is_killed:
            first.kill_node()
        await stop_cleanly([second, third] if is_killed else cluster.machines)
        await start_machines([first, third])
        assert (await get_outcome(get_run(third))).startswith("unavailable")
        await start_machines([second])
        second.kill_node()
        await asyncio.sleep(1)
        assert await get_outcome(get_run(third)) == "ok"

    imitate_earlier_release(monkeypatch)
    simulate(steps)


@pytest.mark.parametrize("is_killed", [False, True])
def test_rolled_back_table_loses_no_pin_of_a_stopped_node(monkeypatch, is_killed):
    async def steps(cluster):
        damaged, _, outdated = cluster.machines
        await roll_back_pin(cluster, is_killed=is_killed)
        monkeypatch.undo()
        await start_machines([damaged, outdated])
        await asyncio.sleep(3)
        assert (await get_outcome(get_run(outdated))).startswith("unavailable")
        await stop_cleanly([damaged, outdated])
        await recover_store(cluster, cluster.metadata.take_image())
        run = await get_run(outdated)
        assert (run.is_pinned, run.lost_disks) == (True, [])

    imitate_earlier_release(monkeypatch)
    simulate(steps)


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_upgrade_on_full_disks_serves_all_records_once_space_is_freed(monkeypatch, is_disk_lost):
    async def steps(cluster):
        *majority, outdated = cluster.machines
        await create_run(outdated)
        await stop_cleanly([outdated])
        await submit_records(majority[0], range(5))
        await stop_cleanly(majority)
        if is_disk_lost:
            delete_files(outdated, "")
        monkeypatch.undo()
        for free_bytes in 0, CAPACITY_BYTES:
            for machine in majority if is_disk_lost else cluster.machines:
                machine.file_system.free_bytes = free_bytes
            await start_machines(cluster.machines)
        document = await seal_run(outdated)
        assert document.record_count == 5
        assert not document.lost_disks

    imitate_earlier_release(monkeypatch)
    simulate(steps)


RUN_FIELDS_OF_0_1_0 = (
    "run_id",
    "config",
    "created_at",
    "streams",
    "is_deleted",
    "sealed_at",
    "record_count",
    "result",
)


def encode_as_0_1_0(fields):
    return b"\x01" + msgspec.msgpack.encode(fields)


def start_node_of_0_1_0(metadata):
    """It registers, reads all nodes, and then can rewrite a run without the later fields."""
    node = {"name": "old", "url": "old", "epoch": 1}
    metadata.commit({}, {NODES_PREFIX + "old": encode_as_0_1_0(node)})
    if any(entry.value[0] != 1 for entry in metadata.list_prefix(NODES_PREFIX).entries):
        return  # it refuses any other format version
    fields = msgspec.msgpack.decode(metadata.entries[RUNS_PREFIX + RUN_ID].value[1:])
    known_fields = {name: fields[name] for name in RUN_FIELDS_OF_0_1_0}
    metadata.commit({}, {RUNS_PREFIX + RUN_ID: encode_as_0_1_0(known_fields)})


def test_cluster_serves_after_the_start_of_a_node_of_0_1_0():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        start_node_of_0_1_0(cluster.metadata)
        assert (await get_run(first)).state == "sealed"
        await asyncio.sleep(5)
        await create_sealed_run(first, "y")

    simulate(steps)

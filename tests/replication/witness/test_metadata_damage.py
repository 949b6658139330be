"""Flipped bits in the metadata store: every reply is right or a refusal, and a recovery ends it."""

import asyncio
from contextlib import suppress

import msgspec
import pytest

from forkline.errors import UnavailableError
from forkline.metadata import registry
from forkline.metadata.model import Run
from forkline.metadata.registry import LAYOUT_KEY, RUNS_PREFIX
from forkline.reconciliation.run_reconciler import RunReconciler
from forkline.schema import RunFilter
from tests.simulator.steps import (
    EMPTY_STORE,
    RUN_ID,
    call_ingress,
    create_run,
    get_problems,
    list_paths,
    recover_store,
    run_steps,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_faults import is_store_accepted

RUN_KEY = RUNS_PREFIX + RUN_ID


@pytest.fixture(autouse=True)
def delay_background_upgrade(monkeypatch):
    monkeypatch.setattr(RunReconciler, "_needs_checksum", lambda *_: False)


async def populate_cluster(cluster):
    """Returns the sealed run's result. Two later runs keep it from being an anchor."""
    first = cluster.machines[0]
    await create_run(first)
    await submit_records(first, range(3))
    document = await seal_run(first)
    await asyncio.sleep(4)
    for run_id in "open", "other":
        await create_run(first, run_id)
        await submit_records(first, range(2), run_id)
    await asyncio.sleep(1)
    cluster.metadata.was_replaced = True  # permits refusals at a start
    return document


async def populate_as_release_0_3_0(cluster):
    def replace_without_checksum(value, **changes):
        return msgspec.structs.replace(
            value, **{k: v for k, v in changes.items() if k != "has_checksum"}
        )

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(registry, "replace", replace_without_checksum)
        patch.setattr(
            registry,
            "encode_value",
            lambda v: b"\x01" + msgspec.msgpack.encode(msgspec.structs.asdict(v)),
        )
        return await populate_cluster(cluster)


def flip_bit(cluster, key, offset, mask=1):
    entry = cluster.metadata.entries[key]
    value = bytearray(entry.value)
    value[offset] ^= mask
    cluster.metadata.entries[key] = entry._replace(value=bytes(value))


def flip_bit_after(cluster, key, text):
    flip_bit(cluster, key, cluster.metadata.entries[key].value.index(text) + len(text))


async def assert_recovery_restores_runs(cluster, document):
    await recover_store(cluster, cluster.metadata.take_image())
    await asyncio.sleep(2)
    assert is_store_accepted(cluster)
    for machine in cluster.machines:
        assert await seal_run(machine) == document
        assert len(list_paths(machine, ".archive")) == 1
        assert await get_problems(machine) == []
    await submit_records(machine, [2], "open")
    assert (await seal_run(machine, "open")).record_count == 3


READS = {
    "result": lambda ingress: ingress.runs.get_result(RUN_ID, False),
    "description": lambda ingress: ingress.runs.get_run(RUN_ID),
    "list": lambda ingress: ingress.runs.list_runs(RunFilter(state="sealed"), 10, None),
}


@pytest.mark.parametrize("first_request", [*READS, "pin"])
@pytest.mark.parametrize(
    "preceding_bytes",
    [b'"record_count":', b"is_deleted", b"pin_version", b"created_at\xcb\x41"],
    ids=["result", "is_deleted", "pin_version", "created_at"],
)
def test_damaged_value_without_a_checksum_is_never_served(preceding_bytes, first_request):
    async def steps(cluster):
        first, read = cluster.machines[0], READS.get(first_request, READS["description"])
        document = await populate_as_release_0_3_0(cluster)
        original = msgspec.msgpack.decode(cluster.metadata.entries[RUN_KEY].value[1:], type=Run)
        flip_bit_after(cluster, RUN_KEY, preceding_bytes)
        replies = []
        if first_request == "pin":
            with pytest.raises(UnavailableError):
                await call_ingress(first, lambda i: i.runs.set_pinned(RUN_ID, True))
        with suppress(UnavailableError):
            replies.append(await call_ingress(first, read))
        assert not cluster.metadata.is_in_order()
        await assert_recovery_restores_runs(cluster, document)
        await call_ingress(first, lambda i: i.runs.delete_run("open"))
        assert replies in ([], [await call_ingress(first, read)])
        run = registry.verify_entry(cluster.metadata.entries[RUN_KEY])
        assert (run.hash_result(), run.config, run.is_pinned) == (
            original.hash_result(),
            original.config,
            False,
        )

    run_steps(steps)


def test_intact_value_gets_a_checksum_at_its_first_read():
    async def steps(cluster):
        document = await populate_as_release_0_3_0(cluster)
        assert cluster.metadata.entries[RUN_KEY].value[0] == 1
        assert await seal_run(cluster.machines[0]) == document
        await asyncio.sleep(0.1)
        assert cluster.metadata.entries[RUN_KEY].value[0] > 1

    run_steps(steps)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_start_rewrites_all_intact_values_in_a_format_that_0_1_0_refuses(monkeypatch, is_damaged):
    async def steps(cluster):
        await populate_as_release_0_3_0(cluster)
        for machine in cluster.machines:
            machine.kill_node()
        monkeypatch.undo()
        if is_damaged:
            flip_bit_after(cluster, RUN_KEY, b'"record_count":')
        await start_machines(cluster.machines)
        assert cluster.metadata.is_in_order() != is_damaged
        assert cluster.metadata.entries[RUN_KEY].value[0] == (1 if is_damaged else 4)

    run_steps(steps)


def test_damaged_copy_of_an_active_run_without_a_checksum_stops_no_start():
    async def steps(cluster):
        await populate_as_release_0_3_0(cluster)
        for machine in cluster.machines:
            machine.kill_node()
        flip_bit_after(cluster, "forkline/active/open", b"pin_version")
        await start_machines(cluster.machines)
        assert (await seal_run(cluster.machines[0], "open")).record_count == 2

    run_steps(steps)


def test_damaged_layout_without_a_checksum_replaces_no_copy():
    async def steps(cluster):
        document = await populate_cluster(cluster)
        entry = cluster.metadata.entries[LAYOUT_KEY]
        value = b"\x01" + entry.value[entry.value.index(b"\x85\xa7version") :]
        cluster.metadata.entries[LAYOUT_KEY] = entry._replace(value=value)
        flip_bit_after(cluster, LAYOUT_KEY, b"n2")  # the size of a quorum
        await asyncio.sleep(1)
        assert not cluster.metadata.is_in_order()
        await assert_recovery_restores_runs(cluster, document)

    run_steps(steps)


@pytest.mark.parametrize(
    "key",
    [
        *("runs/x", "runs/open", "active/open", "nodes/n1", "layout", "generation", "cluster_id"),
        *("checkpoints/n1", "disks/n1", "cursors/n1"),
    ],
)
def test_damage_to_any_key_is_refused_and_recovered(key):
    async def steps(cluster):
        await recover_store(cluster, EMPTY_STORE)  # stores a generation
        document = await populate_cluster(cluster)
        cluster.old_disks.observe_start = cluster.old_disks.observe_writes = lambda *_: None
        cluster.checker.handle_store_replacement = lambda _: None
        for machine in cluster.machines:
            machine.settings = msgspec.structs.replace(machine.settings, recover_metadata=False)
            machine.kill_node()
        await asyncio.sleep(1)
        flip_bit(cluster, f"forkline/{key}", -1)
        await start_machines(cluster.machines)
        if key == "runs/x":  # a start reads no archived run
            with suppress(UnavailableError):
                assert await seal_run(cluster.machines[0]) == document
            await asyncio.sleep(1)
            assert "damaged at key" in (await get_problems(cluster.machines[0]))[0]
        assert not is_store_accepted(cluster)
        await assert_recovery_restores_runs(cluster, document)

    run_steps(steps)


@pytest.mark.parametrize("populate", [populate_cluster, populate_as_release_0_3_0])
def test_recovery_finds_damage_that_no_request_has_read(populate):
    async def steps(cluster):
        document = await populate(cluster)
        if populate is populate_cluster:  # its value is compressed
            flip_bit(cluster, RUN_KEY, 100)
        else:
            flip_bit_after(cluster, RUN_KEY, b'"record_count":')
        await assert_recovery_restores_runs(cluster, document)

    run_steps(steps)


def test_damaged_key_does_not_serve_one_run_as_another():
    async def steps(cluster):
        document = await populate_cluster(cluster)
        entries, damaged_key = cluster.metadata.entries, RUNS_PREFIX + "y"
        entries[damaged_key] = entries.pop(RUN_KEY)._replace(key=damaged_key)
        with pytest.raises(UnavailableError):
            await call_ingress(cluster.machines[0], lambda i: i.runs.get_result("y", False))
        await assert_recovery_restores_runs(cluster, document)
        assert damaged_key not in cluster.metadata.entries

    run_steps(steps)


@pytest.mark.parametrize("has_ordinary_start", [False, True])
@pytest.mark.parametrize("is_copy_empty", [False, True])
@pytest.mark.parametrize(
    ("key", "damaged_key", "revision_change"),
    [
        ("active/old", "abtive/old", 0),
        ("active/old", "active/ole", 0),
        ("active/old", "active/old", -1),
        ("active/old", "active/old", 2**20),
        ("runs/old", "runs/old", -1),
        ("runs/old", "runs/old", 2**20),
    ],
)
def test_keys_of_an_active_run_that_disagree_are_recovered(
    monkeypatch, key, damaged_key, revision_change, is_copy_empty, has_ordinary_start
):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first, "old")
        await submit_records(first, range(2), "old")
        document = await populate_cluster(cluster)
        for machine in cluster.machines:
            machine.kill_node()
        entry = cluster.metadata.entries.pop(f"forkline/{key}")
        entry = entry._replace(
            key=f"forkline/{damaged_key}", revision=entry.revision + revision_change
        )
        cluster.metadata.entries[entry.key] = entry
        if has_ordinary_start:
            await start_machines(cluster.machines)
            if cluster.metadata.is_in_order():  # a store that is not refused must serve the run
                await submit_records(first, range(2), "old")
        await assert_recovery_restores_runs(cluster, document)
        assert (await seal_run(first, "old")).record_count == 2

    if is_copy_empty:
        monkeypatch.setattr(registry, "MAX_ACTIVE_COPY_BYTES", 0)
    run_steps(steps)


def test_replicas_outvote_a_home_group_that_has_copied_a_damaged_value():
    """A group copies from the store when it gains a slot, as at an upgrade from 0.2.0."""

    async def steps(cluster):
        document = await populate_as_release_0_3_0(cluster)
        flip_bit_after(cluster, RUN_KEY, b'"record_count":')
        new_machines = [cluster.add_node() for _ in range(3)]
        for machine in new_machines:
            machine.clock_offset_seconds = -3600  # it takes no share of the archives
        await start_machines(new_machines)
        assert [group.names for group in cluster.list_homes(RUN_ID)] == [("n3", "n4", "n5")]
        with suppress(UnavailableError):
            assert await seal_run(new_machines[0]) == document
        await recover_store(cluster, cluster.metadata.take_image())
        assert is_store_accepted(cluster)
        for machine in cluster.machines:
            assert await seal_run(machine) == document

    run_steps(steps)

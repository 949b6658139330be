"""A disk that returns after its node was removed or given up deletes and undoes nothing."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.errors import RunSealedError
from forkline.metadata.model import Run, decode_value
from forkline.metadata.registry import RUNS_PREFIX
from forkline.replication.witness import metadata_recovery
from forkline.storage.archive_store import ArchiveStore
from tests.simulator.disk_steps import has_record, return_volume
from tests.simulator.network import Blockage
from tests.simulator.reducers import create_record
from tests.simulator.steps import (
    EMPTY_STORE,
    RUN_ID,
    accept_loss,
    archive_run_without_third_node,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    recover_from_third_node,
    recover_store,
    remove_node,
    run_steps,
    seal_run,
    start_machines,
    store_records_without_third_node,
    submit_records,
)
from tests.simulator.store_faults import restart_to_recover


def get_stored_run(cluster):
    return decode_value(cluster.metadata.entries[RUNS_PREFIX + RUN_ID].value, Run)


async def archive_run(cluster):
    await create_run(cluster.machines[0])
    await submit_records(cluster.machines[0], range(5))
    await seal_run(cluster.machines[0])
    await asyncio.sleep(4)


async def assert_archive_is_replicated(cluster):
    await asyncio.sleep(8)
    assert sum(has_record(m, 4, "archives/") for m in cluster.nodes.values()) == 3
    assert await get_problems(cluster.machines[0]) == []


@pytest.mark.parametrize("fault", [None, "empty", "corrupt", "down", "dropped_request"])
def test_removed_node_deletes_its_archive_only_after_the_replicas_have_verified_theirs(fault):
    async def steps(cluster):
        await archive_run(cluster)
        first = cluster.machines[0]
        delete_files(first, "log/")  # freed segments
        first.clock_offset_seconds = -3600  # it takes no share of the archives when it rejoins
        await start_machines([cluster.add_node()])
        await remove_node(cluster.machines[1], first.node_name)
        await asyncio.sleep(4)
        assert not get_stored_run(cluster).has_replica(first.node_name)
        for machine in cluster.machines[1:]:
            volume = delete_files(machine, ("archives/", "log/") if fault == "empty" else "log/")
            if fault == "corrupt":
                [path], record = list_paths(machine, ".archive"), create_record(RUN_ID, 4)
                volume.files[path] = volume.files[path].replace(record, bytes(len(record)))
                machine.file_system.mount_volume(volume)
        if fault == "dropped_request":
            names = frozenset(machine.replica_name for machine in cluster.machines)
            cluster.network.blockages.append(Blockage(names, names, False, "ScrubArchive"))
            cluster.controller.call_later(2, cluster.network.blockages.clear)
        if fault == "down":
            await start_machines(cluster.machines[:3])
            assert has_record(first, 4, "archives/")
        await start_machines(cluster.machines)
        await assert_archive_is_replicated(cluster)

    run_steps(steps)


def test_archive_that_moved_unseen_by_a_forced_recovery_is_served_again():
    async def steps(cluster):
        await archive_run(cluster)
        first, second, third = cluster.machines
        fourth = cluster.add_node()
        fourth.clock_offset_seconds = -3600  # it takes no share of the archives
        await start_machines([fourth])
        third.kill_node()
        await remove_node(first, third.node_name)
        await asyncio.sleep(4)
        assert has_record(fourth, 4, "archives/")
        fourth.kill_node()
        for machine in first, second:
            delete_files(machine, "")
        delete_files(third, ("archives/", "log/"))
        cluster.replace_store(EMPTY_STORE)
        third.settings = replace(third.settings, allow_missing_nodes=True)
        restart_to_recover(third)
        await start_machines([first, second, third])
        assert not get_stored_run(cluster).has_replica(fourth.node_name)
        await start_machines(cluster.machines)
        await assert_archive_is_replicated(cluster)

    run_steps(steps)


@pytest.mark.parametrize("lost_prefixes", [(), "witness"])
def test_disk_with_records_that_a_later_seal_lacks_refuses_to_start(lost_prefixes):
    async def steps(cluster):
        first, second, third = cluster.machines
        await store_records_without_third_node(cluster)
        await recover_from_third_node(cluster)
        delete_files(first, lost_prefixes)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        await accept_loss(third)
        assert (await seal_run(third)).record_count == 1
        await return_volume(first, volume)
        assert "another state of 1 runs (x)" in str(first.exit_error)
        assert first.get_status() is None
        assert has_record(first, 9, "log/")

    run_steps(steps)


def test_disk_that_returns_after_an_accepted_loss_saves_the_records_that_the_seal_lacks():
    async def steps(cluster):
        first, second, third = cluster.machines
        await store_records_without_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        await accept_loss(third)
        assert (await seal_run(third)).record_count == 1
        await return_volume(first, volume)
        await asyncio.sleep(4)
        assert not list_paths(first, ".segment")
        assert all(has_record(first, number, "salvaged/") for number in range(10))
        assert not has_record(second, 0, "salvaged/")
        assert await get_problems(third) == []

    run_steps(steps)


def test_returning_disk_saves_its_records_although_the_archive_has_left_its_node():
    async def steps(cluster):
        first, second, third = cluster.machines
        await store_records_without_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines([*cluster.machines, cluster.add_machine("n3")])
        await accept_loss(third)
        await seal_run(third)
        await call_ingress(third, lambda i: i.cluster.set_draining(first.node_name, True))
        await asyncio.sleep(5)
        await return_volume(first, volume)
        await asyncio.sleep(4)
        assert all(has_record(first, number, "salvaged/") for number in range(10))
        assert not list_paths(first, ".segment")

    run_steps(steps)


def test_disk_saves_the_late_records_of_a_stream_that_was_given_up():
    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run(cluster)
        with pytest.raises(RunSealedError):
            await submit_records(first, [9])
        await asyncio.sleep(1)
        volume = delete_files(first, "")
        await asyncio.sleep(40)  # the others archive the late stream
        for machine in second, third:
            delete_files(machine, (ArchiveStore.get_path(f"{RUN_ID}#1"), "log/"))
        await start_machines(cluster.machines)
        await accept_loss(third)
        assert get_stored_run(cluster).streams[1].is_abandoned
        await return_volume(first, volume)
        assert has_record(first, 9, "salvaged/")

    run_steps(steps)


def test_disk_saves_the_archive_of_a_stream_that_was_given_up():
    async def steps(cluster):
        first, _, third = cluster.machines
        await archive_run(cluster)
        with pytest.raises(RunSealedError):
            await submit_records(first, [9])
        await asyncio.sleep(40)  # all archive the late stream
        delete_files(first, "log/")  # freed segments
        paths = ArchiveStore.get_path(f"{RUN_ID}#1"), "log/"
        volume, _, _ = (delete_files(machine, paths) for machine in cluster.machines)
        await start_machines(cluster.machines)
        await accept_loss(third)
        assert get_stored_run(cluster).streams[1].is_abandoned
        await return_volume(first, volume)
        await call_ingress(third, lambda ingress: ingress.runs.delete_run(RUN_ID))
        await asyncio.sleep(4)
        first.lose_power()
        assert has_record(first, 9, "salvaged/")
        assert not has_record(first, 9, "archives/")

    run_steps(steps)


async def apply_edits(machine, values):
    """Each of `values` becomes the run's pin and a label."""
    for value in values:
        await call_ingress(machine, lambda i, v=value: i.runs.set_pinned(RUN_ID, v))
        await call_ingress(machine, lambda i, v=value: i.runs.edit_labels(RUN_ID, {"a": str(v)}))


@pytest.mark.parametrize(
    ("shared_edits", "lost_edits", "later_edits", "expected"),
    [
        ([], [True, False], [True], (True, "True")),
        ([True], [False, True], [False], (False, "False")),
        ([False], [True], [False], (False, "False")),  # the later edit changes nothing
        ([], [True], [], (True, "True")),
        ([True], [False], [], (True, "False")),  # the cluster has reported the pin since
    ],
)
def test_edits_after_a_forced_recovery_outrank_those_of_a_returning_disk(
    shared_edits, lost_edits, later_edits, expected
):
    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run(cluster)
        await apply_edits(first, shared_edits)
        await asyncio.sleep(1)
        third.kill_node()
        await apply_edits(first, lost_edits)
        await recover_from_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        await apply_edits(third, later_edits)
        await return_volume(first, volume)
        info = await call_ingress(first, lambda i: i.runs.get_run(RUN_ID))
        assert (info.is_pinned, info.labels["a"]) == expected

    run_steps(steps)


def test_label_edit_of_a_returning_disk_keeps_its_entry_in_the_request_log():
    """A backup accepts a changed label only if the log continues that of its last manifest."""

    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run(cluster)
        third.kill_node()
        await apply_edits(first, [False])
        edited = get_stored_run(cluster)
        await recover_from_third_node(cluster)
        volumes = [delete_files(machine, "") for machine in (first, second)]
        await start_machines(cluster.machines)
        for machine, volume in zip((first, second), volumes, strict=True):
            await return_volume(machine, volume)
        await apply_edits(third, [True])
        keys = get_stored_run(cluster).request_logs["labels"].keys
        assert keys[:-1] == edited.request_logs["labels"].keys
        assert not await get_problems(third)

    run_steps(steps)


async def replace_given_up_disks(cluster):
    """Returns the original volume of the first machine."""
    await recover_from_third_node(cluster)
    third = cluster.machines[2]
    third.settings = replace(third.settings, allow_missing_nodes=False)
    volume, _ = (delete_files(machine, "") for machine in cluster.machines[:2])
    await start_machines(cluster.machines)
    return volume


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("joins_recovery", [False, True])
def test_old_seal_or_deletion_does_not_end_a_continued_run(is_deleted, joins_recovery):
    async def steps(cluster):
        first, _, third = cluster.machines
        if is_deleted:
            await store_records_without_third_node(cluster)
            await call_ingress(first, lambda i: i.runs.delete_run(RUN_ID))
        else:
            await archive_run_without_third_node(cluster)
        volume = await replace_given_up_disks(cluster)
        await accept_loss(third)
        await submit_records(third, [20, 21])
        await asyncio.sleep(1)
        if joins_recovery:
            first.lose_power()
            first.file_system.mount_volume(volume)
            await recover_store(cluster, EMPTY_STORE)
        else:
            await return_volume(first, volume)
        assert "another state of 1 runs (x)" in str(first.exit_error)
        delete_files(first, "")
        await start_machines([first])
        assert (await seal_run(third)).record_count == 3

    run_steps(steps)


def test_disk_keeps_the_archive_of_a_run_that_expired_without_its_pin(monkeypatch):
    monkeypatch.setattr(Run, "may_lack_pin", False)  # as after a recovery by 0.3.0

    async def steps(cluster):
        first, _, third = cluster.machines
        await archive_run(cluster)
        third.kill_node()
        await apply_edits(first, [True])
        for machine in cluster.machines:
            machine.settings = replace(machine.settings, retention_seconds=1)
        volume = await replace_given_up_disks(cluster)
        assert get_stored_run(cluster).is_deleted
        await return_volume(first, volume)
        assert has_record(first, 4, "archives/")
        delete_files(first, "archives/")
        await start_machines([first])
        assert await get_problems(third) == []

    run_steps(steps)


def test_open_run_that_one_returning_disk_restores_lists_the_other_disks_as_lost():
    async def steps(cluster):
        first, second, third = cluster.machines
        third.kill_node()
        await create_run(first)
        await submit_records(first, [0])
        await recover_from_third_node(cluster)
        await start_machines([first])
        assert second.node_name in get_stored_run(cluster).lost_disks

    run_steps(steps)


def force_legacy_generation(generation, *_):
    return replace(generation, last_forced_number=generation.number)


def advance_legacy_version(version, _, *, has_changed):
    return version + has_changed


@pytest.mark.parametrize(("later_edits", "expected"), [([True], "True"), ([], "False")])
def test_label_edit_of_0_3_0_outranks_those_of_a_returning_disk(monkeypatch, later_edits, expected):
    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run(cluster)
        third.kill_node()
        await apply_edits(first, [True, False])
        await recover_from_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        await apply_edits(third, later_edits)
        monkeypatch.undo()  # the upgrade
        await return_volume(first, volume)
        info = await call_ingress(first, lambda i: i.runs.get_run(RUN_ID))
        assert info.labels == {"a": expected}

    monkeypatch.setattr(metadata_recovery, "force_generation", force_legacy_generation)
    monkeypatch.setattr("forkline.service.lifecycle.advance_edit_version", advance_legacy_version)
    run_steps(steps)


def test_label_edit_of_a_returning_disk_outranks_an_earlier_one_of_0_3_0(monkeypatch):
    async def steps(cluster):
        first, second, third = cluster.machines

        async def give_up_majority():
            await recover_from_third_node(cluster)
            volume, _ = (delete_files(machine, "") for machine in (first, second))
            await start_machines(cluster.machines)
            return volume

        await archive_run(cluster)
        await apply_edits(first, [True])
        await give_up_majority()
        monkeypatch.undo()  # the upgrade
        third.kill_node()
        await apply_edits(first, [False])
        await return_volume(first, await give_up_majority())
        info = await call_ingress(first, lambda i: i.runs.get_run(RUN_ID))
        assert info.labels == {"a": "False"}

    monkeypatch.setattr(metadata_recovery, "force_generation", force_legacy_generation)
    monkeypatch.setattr("forkline.service.lifecycle.advance_edit_version", advance_legacy_version)
    run_steps(steps)

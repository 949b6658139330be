"""After `--allow-missing-nodes`, a run reports every loss that is possible, and no other."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.archives.archive_manager import ArchiveManager
from forkline.errors import ConfigurationError, RunSealedError, UnavailableError
from forkline.metadata.registry import GENERATION_KEY, RUNS_PREFIX, decode_generation
from forkline.replication.witness.handoff import Handoffs
from forkline.replication.witness.metadata_recovery import _Recovery
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.simulator.disk_steps import copy_volume, crash_machine, has_record, return_volume
from tests.simulator.steps import (
    EMPTY_STORE,
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    remove_node,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_faults import restart_to_recover
from tests.simulator.store_steps import (
    accept_losses,
    assert_seal,
    create_open_run,
    recover_without_others,
    replace_disks,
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
    set_draining,
    simulate,
    stop_cleanly,
)


async def unpin_run(machine):
    await call_ingress(machine, lambda ingress: ingress.runs.set_pinned(RUN_ID, False))


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize("missing_count", [1, 2])
def test_run_has_no_lost_disks_after_all_of_them_have_returned(missing_count, is_reboot):
    async def steps(cluster):
        await create_open_run(cluster.machines[0])
        await create_sealed_run(cluster.machines[0], "sealed")
        for machine in cluster.machines:
            crash_machine(machine, is_reboot)
        await recover_without_others(cluster, cluster.machines[missing_count:])
        await start_machines(cluster.machines)
        await assert_seal(cluster.machines[2], 5, [])
        assert get_stored_run(cluster, "sealed").missing_witnesses is None

    simulate(steps)


def test_run_that_the_recovery_lacked_has_no_lost_disks_after_all_have_returned():
    async def steps(cluster):
        first, second, third = cluster.machines
        third.lose_power()
        await create_open_run(first)
        first.lose_power()
        second.lose_power()
        await recover_without_others(cluster, [third])
        await start_machines(cluster.machines)
        await assert_seal(third, 5, [])

    simulate(steps)


@pytest.mark.parametrize("is_removed", [False, True])
def test_missing_minority_is_no_loss_beside_disks_that_are_provably_current(is_removed):
    async def steps(cluster):
        first, *others = cluster.machines
        await create_open_run(first)
        await recover_without_others(cluster, others)
        if is_removed:
            await start_machines([cluster.add_node()])
            await remove_node(others[0], first.node_name)
            await asyncio.sleep(5)
        else:
            await replace_disks(cluster, [first])
        await assert_seal(others[0], 5, [])
        assert not get_stored_run(cluster).may_lack_pin

    simulate(steps)


@pytest.mark.parametrize("is_table_deleted", [False, True])
def test_returning_seal_does_not_end_a_run_that_a_marked_disk_has_continued(is_table_deleted):
    """The second disk is marked for its metadata alone, so the run needs no `accept-loss`."""

    async def steps(cluster):
        first, second, third = cluster.machines
        await create_open_run(first)
        third.lose_power()
        volume = second.file_system.export_volume()
        with mock.patch.object(ArchiveManager, "needs_work", return_value=False):
            await seal_run(first)
            first.lose_power()
            second.lose_power()
        files = second.file_system.take_snapshot()
        del files[WITNESS_FILE_NAME]
        if not is_table_deleted:
            files[WITNESS_FILE_NAME] = volume.files[WITNESS_FILE_NAME]
        second.file_system.mount_volume(volume._replace(files=files))
        await recover_without_others(cluster, [second, third])
        [sealed_volume] = await replace_disks(cluster, [first])
        await accept_losses(third)
        await asyncio.sleep(2)
        await submit_records(third, [5])
        await return_volume(first, sealed_volume)
        assert (await seal_run(third)).record_count == 6

    simulate(steps)


async def recover_without_sealed_run(cluster, *, is_table_deleted=False):
    """The first disk has the run's seal, the second only its log, and the third has it open."""
    first, second, third = cluster.machines
    old_table = second.file_system.take_snapshot()[WITNESS_FILE_NAME]
    await create_open_run(first)
    third.lose_power()
    with mock.patch.object(ArchiveManager, "needs_work", return_value=False):
        await seal_run(first)
        first.lose_power()
        second.lose_power()
    volume = second.file_system.export_volume()
    files = volume.files | {WITNESS_FILE_NAME: old_table}
    if is_table_deleted:
        del files[WITNESS_FILE_NAME]
    second.file_system.mount_volume(volume._replace(files=files))
    await recover_without_others(cluster, [second])
    assert RUNS_PREFIX + RUN_ID not in cluster.metadata.entries


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("is_second_replaced", [False, True])
def test_returning_seal_does_not_end_a_run_that_reached_the_store_after_a_marked_disk(
    is_second_replaced, is_concurrent, monkeypatch
):
    """The second disk starts before the third adds the run, so it cannot note its own return.

    If they start concurrently, the third does not find the second's new epoch either.
    """

    async def steps(cluster):
        first, second, third = cluster.machines
        await recover_without_sealed_run(cluster)
        with monkeypatch.context() as patch:
            if is_concurrent:
                patch.setattr(_Recovery, "_read_started_spans", mock.AsyncMock(return_value={}))
            await start_machines([third])
        [sealed_volume] = await replace_disks(cluster, [first])
        await submit_records(third, [5])
        await asyncio.sleep(2)
        if is_second_replaced:
            await replace_disks(cluster, [second])
        await return_volume(first, sealed_volume)
        assert (await seal_run(third)).record_count == 6

    simulate(steps)


def test_returning_seal_is_merged_into_a_run_that_has_waited_beside_damaged_disks():
    """Without a table, no disk of the recovery knows the second's epochs, so it is damaged."""

    async def steps(cluster):
        first, _, third = cluster.machines
        await recover_without_sealed_run(cluster, is_table_deleted=True)
        await start_machines([third])
        [sealed_volume] = await replace_disks(cluster, [first])
        assert "accept-loss" in await get_outcome(submit_records(third, [5]))
        await return_volume(first, sealed_volume)
        await assert_seal(third, 5, [])

    simulate(steps)


async def lose_record_unnoticeably(cluster):
    """Leave an acknowledged record on the first disk alone. The second is rolled back."""
    first, second, third = cluster.machines
    await create_open_run(first)
    third.kill_node()
    volume = copy_volume(second, is_block_copy=True)
    outage = disconnect_store(cluster, [first, second])
    await submit_records(first, [5])
    first.kill_node()
    second.lose_power()
    second.file_system.mount_volume(volume)
    cluster.network.blockages.remove(outage)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_missing_minority_is_a_loss_beside_a_disk_that_may_be_old(has_restarted):
    async def steps(cluster):
        first, second, third = cluster.machines
        await lose_record_unnoticeably(cluster)
        if has_restarted:  # its peers admit the old disk, which then fails to copy the record
            names = [second.replica_name, third.replica_name]
            blockage = block_messages(cluster, names, [first.replica_name], "FetchBatches")
            await start_machines(cluster.machines)
            first.kill_node()
            cluster.network.blockages.remove(blockage)
        await recover_without_others(cluster, [second, third])
        await replace_disks(cluster, [first])
        await assert_seal(third, 5, ["n0"])

    simulate(steps)


def test_disk_stays_lost_if_its_run_has_served_without_one_of_its_records():
    async def steps(cluster):
        first, *others = cluster.machines
        await lose_record_unnoticeably(cluster)
        await recover_without_others(cluster, others)
        [volume] = await replace_disks(cluster, [first])
        await return_volume(first, volume)
        assert (await seal_run(first)).lost_disks == ["n0"]

    simulate(steps)


def test_disk_that_returns_without_its_log_stays_lost():
    async def steps(cluster):
        first, *others = cluster.machines
        await lose_record_unnoticeably(cluster)
        await recover_without_others(cluster, others)
        delete_files(first, "log/")
        await start_machines(cluster.machines)
        await assert_seal(first, 5, ["n0"])

    simulate(steps)


def test_replacement_that_returns_after_a_second_recovery_leaves_the_first_loss():
    async def steps(cluster):
        first, *others = cluster.machines
        await lose_record_unnoticeably(cluster)
        await recover_without_others(cluster, others)
        await replace_disks(cluster, [first])
        await recover_without_others(cluster, others)
        await start_machines(cluster.machines)
        await assert_seal(first, 5, ["n0"])

    simulate(steps)


def test_run_whose_archive_had_moved_to_the_missing_nodes_reports_them():
    async def steps(cluster):
        replicas = list(cluster.machines)
        await create_open_run(replicas[0])
        others = [cluster.add_node() for _ in range(3)]
        await start_machines(others)
        await asyncio.sleep(5)
        image = cluster.metadata.take_image()
        await seal_run(replicas[0])
        for machine in replicas:
            await set_draining(machine, machine.node_name, True)
        await asyncio.sleep(20)
        await recover_without_others(cluster, replicas, image)
        await replace_disks(cluster, others)
        await submit_records(replicas[0], [5])
        await assert_seal(replicas[0], 1, ["n3", "n4", "n5"])

    simulate(steps)


def test_sealed_run_reports_that_it_may_lack_late_records():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        result = await get_result(first)
        await stop_cleanly([third])
        with pytest.raises(RunSealedError):
            await submit_records(first, [1])
        await asyncio.sleep(5)
        await recover_without_others(cluster, [third])
        volume, _ = await replace_disks(cluster, [first, second])
        run = await get_run(third)
        assert (run.has_late_records, run.lost_disks) == (False, ["n0", "n1"])
        assert await get_result(third) == result
        await return_volume(first, volume)
        run = await get_run(third)
        assert (run.has_late_records, run.lost_disks) == (True, [])

    simulate(steps)


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_retention_keeps_a_run_that_may_have_lost_its_pin_until_it_is_unpinned(has_old_disk):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        volume = copy_volume(second, is_block_copy=True)
        await pin_run(first)
        second.lose_power()
        second.file_system.mount_volume(volume)
        await recover_without_others(cluster, [second, third] if has_old_disk else [third])
        await replace_disks(cluster, [first] if has_old_disk else [first, second])
        await create_sealed_run(first, "new")
        await asyncio.sleep(60)
        assert get_stored_run(cluster, "new").is_deleted
        assert not get_stored_run(cluster).is_deleted
        await unpin_run(first)
        await asyncio.sleep(10)
        assert get_stored_run(cluster).is_deleted

    simulate(steps, retention_seconds=30)


@pytest.mark.parametrize("is_created_again", [False, True])
def test_batches_of_a_lost_run_leave_the_log_once_no_node_can_return(is_created_again):
    async def steps(cluster):
        first, second, third = cluster.machines
        outage = disconnect_store(cluster, [third])
        await create_open_run(first)
        third.kill_node()
        cluster.network.blockages.remove(outage)
        await recover_without_others(cluster, [third])
        await asyncio.sleep(10)
        assert has_record(third, 4, "log/")
        assert not has_record(third, 4, "salvaged/")
        blockage = block_messages(cluster, [third.replica_name], [third.reducer_name])
        await replace_disks(cluster, [first, second])
        if is_created_again:
            await create_run(third)
        cluster.network.blockages.remove(blockage)
        await asyncio.sleep(10)
        assert not list_paths(third, ".segment")
        assert all(has_record(third, number, "salvaged/") for number in range(5))
        assert third.get_status().pending_run_count == 0

    simulate(steps)


def test_recovery_serves_a_complete_group_without_another_and_merges_that_later():
    async def steps(cluster):
        run_ids = [f"run-{index}" for index in range(8)]
        for run_id in run_ids:
            await create_sealed_run(cluster.machines[0], run_id)
        results = [await get_result(cluster.machines[0], run_id) for run_id in run_ids]
        [home] = cluster.list_homes(run_ids[0])
        assert any(cluster.list_homes(run_id) != [home] for run_id in run_ids)
        machines = [cluster.nodes[name] for name in home.names]
        await recover_without_others(cluster, machines)
        for run_id in run_ids:
            outcome = await get_outcome(get_result(machines[0], run_id))
            assert outcome.startswith("ok" if home in cluster.list_homes(run_id) else "unavailable")
        await start_machines(cluster.machines)
        for run_id, result in zip(run_ids, results, strict=True):
            assert await get_result(machines[0], run_id) == result
            run = get_stored_run(cluster, run_id)
            assert (run.lost_disks, run.may_lack_pin) == ([], False)
        assert await get_problems(machines[0]) == []

    simulate(steps, node_count=6)


@pytest.mark.parametrize("is_begun_by_operator", [False, True])
def test_options_of_a_recovery_do_not_apply_to_a_later_one(is_begun_by_operator):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        cluster.replace_store(EMPTY_STORE)
        first.settings = replace(first.settings, allow_missing_nodes=True)
        restart_to_recover(first)
        await asyncio.sleep(10)
        await start_machines(cluster.machines)
        assert cluster.metadata.is_in_order()

        # The supervisor of `first` still has the settings with which it was started.
        third.kill_node()
        cluster.replace_store(EMPTY_STORE)
        if is_begun_by_operator:
            restart_to_recover(second)
            await asyncio.sleep(1)
        first.kill_replica()
        first.start()
        await asyncio.sleep(30)
        assert not cluster.metadata.is_in_order()
        restart_to_recover(third)
        await asyncio.sleep(10)
        await start_machines(cluster.machines)
        assert cluster.metadata.is_in_order()

    simulate(steps)


def test_node_with_recover_metadata_does_not_exit_in_a_forced_recovery():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        for machine in first, second:
            delete_files(machine, "")
            machine.settings = replace(machine.settings, recover_metadata=True)
        cluster.replace_store(EMPTY_STORE)
        third.settings = replace(third.settings, allow_missing_nodes=True)
        with mock.patch.object(cluster, "record_event", wraps=cluster.record_event) as record_event:
            restart_to_recover(third)
            await asyncio.sleep(1)
            blockage = disconnect_store(cluster, [third])  # `first` tries the rebuild before it
            await start_machines(cluster.machines)
            cluster.network.blockages.remove(blockage)
            await asyncio.sleep(10)
        assert (await seal_run(first)).record_count == 1
        exits = [call.args[1] for call in record_event.mock_calls if call.args[0] == "failed_exit"]
        assert [error for _, error in exits if isinstance(error, ConfigurationError)] == []

    simulate(steps)


async def recover_each_node_alone(cluster, change_history):
    """Give the first and then the second node a history that the other has never seen."""
    first, second, third = cluster.machines
    volume = delete_files(second, "")
    await recover_without_others(cluster, [first])
    await replace_disks(cluster, [third])
    await change_history(first)
    first_volume = delete_files(first, "")
    second.lose_power()
    second.file_system.mount_volume(volume)
    await recover_without_others(cluster, [second])
    await replace_disks(cluster, [third])
    await change_history(second)
    return first_volume


def test_recoveries_from_disjoint_disks_give_their_streams_different_ids():
    async def steps(cluster):
        async def note_stream(machine):
            await create_run(machine)
            streams.append(get_stored_run(cluster).primary_stream)

        streams = []
        await create_sealed_run(cluster.machines[0], "sealed")
        await recover_each_node_alone(cluster, note_stream)
        assert streams[0].stream_id != streams[1].stream_id
        assert streams[0].epochs.items().isdisjoint(streams[1].epochs.items())

    simulate(steps)


def test_pin_outranks_the_edits_after_an_earlier_recovery_from_another_disk():
    async def steps(cluster):
        async def edit_pin(machine):
            await pin_run(machine)
            if machine is first:
                await unpin_run(machine)

        first = cluster.machines[0]
        await create_sealed_run(first)
        await return_volume(first, await recover_each_node_alone(cluster, edit_pin))
        for machine in cluster.machines:
            restart_to_recover(machine)
        await start_machines(cluster.machines)
        assert (await get_run(first)).is_pinned

    simulate(steps)


@pytest.mark.parametrize("removed_count", [0, 1])
def test_store_from_before_the_removal_of_a_home_majority_is_refused(monkeypatch, removed_count):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        monkeypatch.setattr(
            Handoffs, "_advance_layout", mock.Mock(side_effect=UnavailableError(""))
        )
        *lost_machines, last = (cluster.nodes[n] for n in cluster.list_homes(RUN_ID)[0].names)
        others = [m for m in cluster.machines if m not in (*lost_machines, last)]
        last.kill_node()
        images = [cluster.metadata.take_image()]
        await pin_run(others[0])
        for machine in lost_machines:
            machine.lose_power()
            await remove_node(others[0], machine.node_name)
            images.append(cluster.metadata.take_image())
        for machine in others:
            machine.kill_node()
        cluster.replace_store(images[removed_count])
        await start_machines([last])
        assert (await get_outcome(get_run(last))).startswith("unavailable")
        for machine in lost_machines:  # the operator finds them in the status again
            await get_outcome(remove_node(last, machine.node_name))
        assert (await get_outcome(get_run(last))).startswith("unavailable")
        for machine in last, *others:
            restart_to_recover(machine)
        await asyncio.sleep(15)
        assert not cluster.metadata.is_in_order()

    simulate(steps, node_count=6)


@pytest.mark.parametrize("is_pinned", [False, True])
def test_retention_resumes_once_a_current_disk_returns_after_its_replacement(is_pinned):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        if is_pinned:
            await pin_run(first)
        await recover_without_others(cluster, [third])
        volume = first.file_system.export_volume()
        first.file_system.restore_snapshot({})
        await replace_disks(cluster, [second])
        first.kill_node()
        first.file_system.mount_volume(volume)
        await start_machines([first])
        await asyncio.sleep(60)
        assert get_stored_run(cluster).is_deleted != is_pinned

    simulate(steps, retention_seconds=30)


@pytest.mark.parametrize("restart_seconds", [3, 20])
@pytest.mark.parametrize("is_forced", [False, True])
def test_empty_disks_wait_for_the_node_that_has_begun_the_recovery(
    monkeypatch, is_forced, restart_seconds
):
    """The three empty disks look like a whole cluster until an intact one has listed the nodes."""
    join_recovery, delays_seconds = _Recovery._join_recovery, {}

    async def join_after_delay(recovery):
        await asyncio.sleep(delays_seconds.pop(recovery._node.name, 0))
        await join_recovery(recovery)

    async def steps(cluster):
        intact, empty = cluster.machines[:2], cluster.machines[2:]
        await create_sealed_run(intact[0])
        expected_result = await get_result(intact[0])
        for machine in cluster.machines:
            machine.lose_power()
            machine.settings = replace(
                machine.settings, recover_metadata=True, allow_missing_nodes=is_forced
            )
        for machine in empty:
            delete_files(machine, "")
        cluster.replace_store(EMPTY_STORE)
        delays_seconds.update({machine.node_name: restart_seconds for machine in intact})
        for machine in intact:
            machine.start()
        await asyncio.sleep(0.5)  # a real node on an empty disk waits for the recovery to begin
        for machine in empty:
            machine.start()
        await asyncio.sleep(restart_seconds - 1)
        assert decode_generation(cluster.metadata.entries[GENERATION_KEY]).state == "recovering"
        assert not any(isinstance(machine.exit_error, ConfigurationError) for machine in empty)
        if is_forced:
            await asyncio.sleep(10)
            assert await get_result(empty[0]) == expected_result

    monkeypatch.setattr(_Recovery, "_join_recovery", join_after_delay)
    simulate(steps, 5)

"""A home group that has lost a majority of its disks serves only reads until an operator acts."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, patch

import pytest

from forkline.errors import ConflictError, RunDeletedError
from forkline.replication.streams import StreamTable
from forkline.replication.witness import confirmation
from tests.service.test_deletions import assert_is_deleted, create_run_outside_home, list_run_ids
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    remove_node,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_steps import (
    READS,
    accept_losses,
    edit_labels,
    recover_without_others,
    replace_disks,
    restore_before_change,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    disconnect_store,
    get_outcome,
    get_result,
    get_run,
    get_stored_run,
    partition_machines,
    pin_run,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


@pytest.fixture
def skip_check_before_commit(monkeypatch):
    """An outdated directory passes that check, so safety must not depend on it."""
    monkeypatch.setattr(confirmation, "require_no_lost_home", AsyncMock())


async def replace_behind_partition(cluster, originals):
    successors = [cluster.add_machine(machine.node_name) for machine in originals]
    disconnect_store(cluster, originals)
    partition_machines(cluster, originals, [m for m in cluster.machines if m not in originals])
    await start_machines(successors)
    return successors


def test_empty_majority_serves_reads_and_refuses_changes_and_absences():
    async def steps(cluster):
        survivor, *majority = cluster.machines
        await create_sealed_run(survivor)
        await create_run(survivor, "open")
        await submit_records(survivor, [0], "open")
        expected_run = get_stored_run(cluster)
        for machine in majority:
            delete_files(machine, "")
        for _ in range(2):  # a second start on the same empty disks proves nothing either
            await start_machines(cluster.machines)
            for machine in cluster.machines:
                for change_run in pin_run, edit_labels, delete_run:
                    assert "accept-loss" in await get_outcome(change_run(machine))
                for read in (*READS[:4], *READS[5:]):  # the simulator's reducer has no comparison
                    await call_ingress(machine, read)
                assert (await get_run(machine, "open")).state == "open"
                reply = await call_ingress(machine, lambda i: i.runs.get_run_versions(RUN_ID))
                assert (reply.run.may_lack_pin, reply.versions.has_unaccepted_loss) == (True, True)
                assert {*await list_run_ids(machine)} == {RUN_ID, "open"}
                assert "accept-loss" in await get_outcome(get_run(machine, "unknown"))
                assert (await get_outcome(create_run(machine, "later"))).startswith("unavailable")
            await stop_cleanly(cluster.machines)
        assert get_stored_run(cluster) == expected_run
        await start_machines(cluster.machines)
        await accept_losses(survivor)
        run = await get_run(survivor)
        assert (run.lost_disks, run.may_lack_pin) == (["n1", "n2"], True)
        reply = await call_ingress(survivor, lambda i: i.runs.get_run_versions(RUN_ID))
        assert ([*reply.versions.loss_epochs], reply.versions.has_unaccepted_loss) == (
            run.lost_disks,
            False,
        )
        assert (await get_run(survivor, "open")).lost_disks == ["n1", "n2"]
        await create_sealed_run(survivor, "later")
        assert not (await get_run(survivor, "later")).may_lack_pin
        assert await get_problems(survivor) == []

    simulate(steps)


@pytest.mark.parametrize("change_run", [pin_run, delete_run])
def test_empty_majority_serves_no_read_while_the_third_node_is_down_or_has_a_lost_change(
    change_run,
):
    async def steps(cluster):
        outdated = cluster.machines[0]
        second, survivor = await restore_before_change(cluster, outdated, change_run)
        for machine in outdated, second:
            delete_files(machine, "")
        for machines in [outdated, second], [survivor]:
            await start_machines(machines)
            for read in READS:
                assert (await get_outcome(call_ingress(outdated, read))).startswith("unavailable")

    simulate(steps)


def test_open_run_on_intact_disks_is_served_but_not_sealed_without_its_home_majority():
    async def steps(cluster):
        run_id, replicas, home = await create_run_outside_home(cluster)
        for machine in home[:2]:
            delete_files(machine, "")
        await start_machines(home)
        assert "accept-loss" in await get_outcome(seal_run(replicas[0], run_id))
        await submit_records(home[0], [1], run_id)
        await get_result(home[1], run_id)
        await accept_losses(home[0])
        document = await seal_run(home[0], run_id)
        assert (len(document.records), document.lost_disks) == (2, [])

    simulate(steps, node_count=6)


@pytest.mark.usefixtures("skip_check_before_commit")
def test_retention_keeps_a_run_of_a_lost_home_until_it_is_unpinned():
    async def steps(cluster):
        outdated = cluster.machines[0]
        for machine in await restore_before_change(cluster, outdated, pin_run):
            delete_files(machine, "")
        await restart_with_settings(cluster.machines, retention_seconds=1)
        await asyncio.sleep(5)
        await accept_losses(outdated, RUN_ID)
        await asyncio.sleep(5)
        assert not get_stored_run(cluster).is_deleted
        with suppress(RunDeletedError):  # retention can precede the reply
            await call_ingress(outdated, lambda ingress: ingress.runs.set_pinned(RUN_ID, False))
        await asyncio.sleep(5)
        assert get_stored_run(cluster).has_expired

    simulate(steps)


def test_removal_of_a_home_majority_marks_its_runs_before_they_are_served():
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        await start_machines([outdated, cluster.add_node(), cluster.add_node()])
        for machine in majority:
            await remove_node(outdated, machine.node_name)
        run = await get_run(outdated)
        assert (run.lost_disks, run.may_lack_pin) == (["n1", "n2"], True)

    simulate(steps)


@pytest.mark.parametrize("returning_count", [1, 2])
def test_unmounted_majority_leaves_no_mark_once_a_volume_returns(returning_count):
    async def steps(cluster):
        survivor, *majority = cluster.machines
        await create_sealed_run(survivor)
        volumes = [delete_files(machine, "") for machine in majority]
        await start_machines(majority)
        assert "accept-loss" in await get_outcome(delete_run(survivor))
        await get_run(survivor)
        for machine, volume in zip(majority, volumes[:returning_count], strict=False):
            machine.lose_power()
            machine.file_system.mount_volume(volume)
        await start_machines(majority)
        run = await get_run(survivor)
        assert (run.lost_disks, run.may_lack_pin) == ([], False)
        assert await get_problems(survivor) == []

    simulate(steps)


def test_replacing_every_disk_in_turn_needs_no_operator_and_leaves_no_mark():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            delete_files(machine, "")
            await start_machines([machine])
            with pytest.raises(ConflictError):
                await accept_losses(machine, RUN_ID)
        assert get_stored_run(cluster).missing_witnesses is None

    simulate(steps)


@pytest.mark.parametrize("change_run", [pin_run, delete_run])
@pytest.mark.usefixtures("skip_check_before_commit")
def test_no_change_is_confirmed_beside_the_old_processes_of_a_home_majority(change_run):
    async def steps(cluster):
        *originals, third = cluster.machines
        await create_run(third)
        await submit_records(originals[0], [0])
        successor, _ = await replace_behind_partition(cluster, originals)
        assert f"accept-loss {RUN_ID}" in await get_outcome(change_run(successor))
        await submit_records(originals[0], [1])
        for machine in originals:
            machine.lose_power()
        await accept_losses(successor)
        await change_run(successor)

    simulate(steps)


def test_no_deletion_is_confirmed_beside_the_old_processes_of_a_stream_majority():
    async def steps(cluster):
        run_id, (*originals, third), home = await create_run_outside_home(cluster)
        await replace_behind_partition(cluster, originals)
        for request in delete_run, get_run:
            assert f"accept-loss {run_id}" in await get_outcome(request(home[0], run_id))
        assert f"accept-loss {run_id}" in str(await get_problems(home[0]))
        await submit_records(originals[0], [1], run_id)
        for machine in originals:
            machine.lose_power()
        await accept_losses(third, run_id)
        await delete_run(home[0], run_id)
        await assert_is_deleted(third, run_id)
        await asyncio.sleep(3)
        assert await get_problems(home[0]) == []

    simulate(steps, node_count=6)


@pytest.mark.parametrize("is_forced_recovery", [False, True])
def test_deletion_waits_for_nodes_that_were_replaced_after_an_earlier_loss(is_forced_recovery):
    async def steps(cluster):
        run_id, (*originals, third), home = await create_run_outside_home(cluster)
        if is_forced_recovery:
            await recover_without_others(cluster, [third, *home])
            await start_machines(originals)
        else:
            await replace_disks(cluster, originals)
            await accept_losses(third, run_id)
        await asyncio.sleep(3)
        await submit_records(originals[0], [1], run_id)
        await replace_behind_partition(cluster, originals)
        outcome = await get_outcome(delete_run(home[0], run_id))
        await submit_records(originals[0], [2], run_id)
        assert f"accept-loss {run_id}" in outcome
        for machine in originals:
            machine.lose_power()
        await accept_losses(third, run_id)
        await delete_run(home[0], run_id)
        await assert_is_deleted(third, run_id)

    simulate(steps, node_count=6)


def test_deletion_needs_no_second_acceptance_for_disks_that_have_not_recovered():
    async def steps(cluster):
        run_id, (*majority, third), home = await create_run_outside_home(cluster)
        await replace_disks(cluster, majority)
        with patch.object(StreamTable, "add_recovery"):
            await accept_losses(third, run_id)
            await delete_run(home[0], run_id)
            await assert_is_deleted(third, run_id)

    simulate(steps, node_count=6)


def test_accepting_all_losses_covers_a_deletion_whose_replaced_nodes_are_no_home_majority():
    async def steps(cluster):
        for run_id in map(str, range(20)):
            names = {*await create_run(cluster.machines[0], run_id)}
            if other_names := names - {*cluster.list_homes(run_id)[0].names}:
                break
        originals = [cluster.nodes[min(group)] for group in (other_names, names - other_names)]
        await submit_records(originals[0], [0], run_id)
        successor, _ = await replace_behind_partition(cluster, originals)
        assert f"accept-loss {run_id}" in await get_outcome(delete_run(successor, run_id))
        for machine in originals:
            machine.lose_power()
        await accept_losses(successor)
        await assert_is_deleted(successor, run_id)

    simulate(steps, node_count=4)

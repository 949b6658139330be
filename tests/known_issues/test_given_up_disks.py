"""What no remaining disk can tell after `--allow-missing-nodes`."""

import asyncio

import pytest

from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.service.background.maintenance import LATE_STREAM_SECONDS
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import delete_files, start_machines
from tests.simulator.store_steps import (
    edit_labels,
    recover_without_others,
    replace_disks,
    submit_late_record,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_result,
    get_run,
    pin_run,
    simulate,
)


@xfail_with_trigger("a deletion is lost with etcd and all disks that stored it")
def test_run_stays_deleted_after_a_forced_recovery(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        (third if has_trigger else second).kill_node()
        await delete_run(first)
        await recover_without_others(cluster, [third])
        await replace_disks(cluster, [first, second])
        outcome = await get_outcome(get_result(third))
        assert_correct(outcome.startswith("run_deleted"), outcome)

    simulate(steps)


async def give_up_majority(cluster, change_run, *, has_survivor_missed_change):
    """Apply `change_run` with one node down, then recover from the third disk alone."""
    first, second, third = cluster.machines
    (third if has_survivor_missed_change else second).kill_node()
    await change_run(first)
    await recover_without_others(cluster, [third])
    await replace_disks(cluster, [first, second])


@xfail_with_trigger("a run is lost with etcd and all disks that stored it")
def test_run_exists_after_a_forced_recovery(has_trigger):
    async def steps(cluster):
        await give_up_majority(cluster, create_sealed_run, has_survivor_missed_change=has_trigger)
        outcome = await get_outcome(get_result(cluster.machines[2]))
        assert outcome.startswith(("ok", "run_not_found")), outcome
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("a change is lost with etcd and all disks that stored it")
@pytest.mark.parametrize(
    ("change_run", "field_name"),
    [(pin_run, "is_pinned"), (edit_labels, "labels"), (submit_late_record, "has_late_records")],
)
def test_sealed_run_keeps_its_last_change_after_a_forced_recovery(
    change_run, field_name, has_trigger
):
    async def steps(cluster):
        first, _, third = cluster.machines
        await create_sealed_run(first)
        assert not getattr(await get_run(first), field_name)
        await give_up_majority(cluster, change_run, has_survivor_missed_change=has_trigger)
        run = await get_run(third)
        assert run.lost_disks == ["n0", "n1"]
        assert_correct(getattr(run, field_name), run)

    simulate(steps)


@xfail_with_trigger("no sweep removes or salvages an archive whose stream no run lists")
def test_deletion_removes_the_late_archive_after_a_forced_recovery(has_trigger):
    """Two disks have the late archive. With the trigger, both have lost their metadata."""

    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        await submit_late_record(first)
        await asyncio.sleep(3 * LATE_STREAM_SECONDS)
        assert has_record(first, 1, "archives")
        for machine in [first, second] if has_trigger else [first]:
            machine.file_system.sync_directory("log")  # the log's copy would name the stream
            delete_files(machine, WITNESS_FILE_NAME)
        await recover_without_others(cluster, [third])
        await start_machines(cluster.machines)
        assert (await get_run(third)).has_late_records != has_trigger
        await delete_run(third)
        await asyncio.sleep(60)
        assert not has_record(first, 0, "archives")
        assert_correct(not has_record(first, 1, "archives"), "the late archive remains")

    simulate(steps)

"""A sealed run is served only if its home group shows that the store has its last change."""

import pytest

from forkline.service.request_guard import MAX_LOGGED_KEYS
from tests.simulator.steps import (
    call_ingress,
    delete_files,
    recover_store,
    remove_node,
    start_machines,
)
from tests.simulator.store_steps import (
    READS,
    edit_labels,
    restore_before_change,
    submit_late_record,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_result,
    get_run,
    get_stored_run,
    pin_run,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


@pytest.mark.parametrize("change_run", [delete_run, pin_run, edit_labels])
def test_restored_store_serves_no_sealed_run_without_its_home_group(change_run):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        await stop_cleanly([third])
        image = cluster.metadata.take_image()
        await change_run(first)
        expected = get_stored_run(cluster)
        first.kill_node()
        second.kill_node()
        cluster.replace_store(image)
        await restart_with_settings([third], retention_seconds=1)
        for read in READS:
            assert (await get_outcome(call_ingress(third, read))).startswith("unavailable")
        assert not get_stored_run(cluster).is_deleted  # by retention
        await restart_with_settings([third], retention_seconds=None)
        await recover_store(cluster, cluster.metadata.take_image())
        run = get_stored_run(cluster)
        for name in "is_deleted", "is_pinned", "labels":
            assert getattr(run, name) == getattr(expected, name)

    simulate(steps)


def test_sealed_run_is_served_by_disks_that_are_too_full_to_store_its_last_value():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        expected = await get_result(first)
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        assert (await get_outcome(edit_labels(first))).startswith("storage_full")
        for machine in cluster.machines:
            assert await get_result(machine) == expected
            assert (await get_run(machine)).state == "sealed"

    simulate(steps)


@pytest.mark.parametrize("refused_count", [1, 2, MAX_LOGGED_KEYS + 1])
@pytest.mark.parametrize("outdated_index", [0, 2])
def test_refused_label_edits_on_a_restored_store_undo_no_confirmed_one(
    refused_count, outdated_index
):
    async def steps(cluster):
        outdated = cluster.machines[outdated_index]
        await restore_before_change(cluster, outdated, edit_labels)
        await start_machines([outdated])
        for index in range(refused_count):
            assert (await get_outcome(edit_labels(outdated, f"k{index}"))).startswith("unavailable")
        await recover_store(cluster, cluster.metadata.take_image())
        for machine in cluster.machines:
            assert (await get_run(machine)).labels.get("stage") == "final"

    simulate(steps)


@pytest.mark.parametrize("lost_count", [1, 2])
@pytest.mark.parametrize("is_removed", [False, True], ids=["emptied", "removed"])
@pytest.mark.parametrize("change_run", [pin_run, edit_labels, delete_run, submit_late_record])
def test_change_is_not_lost_silently_with_the_store_and_a_majority(
    change_run, is_removed, lost_count
):
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, change_run)
        lost_machines = majority[:lost_count]
        if is_removed:
            await start_machines([outdated, cluster.add_node(), cluster.add_node()])
            for machine in lost_machines:
                await remove_node(outdated, machine.node_name)
        else:
            for machine in lost_machines:
                delete_files(machine, "")
            await start_machines(cluster.machines)
        # A node that refuses the store starts no ingress.
        if outdated.ingress and await get_outcome(get_run(outdated)) == "ok":
            run = await get_run(outdated)
            has_change = run.is_pinned or run.labels or run.has_late_records
            assert has_change or run.lost_disks, run

    simulate(steps)

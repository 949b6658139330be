"""A deletion is answered only once no quorum can serve its run."""

import asyncio
from unittest import mock

import pytest

from forkline.cluster_schema import LossAcceptance
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.schema import RunFilter
from tests.simulator.checker import PromiseViolationError
from tests.simulator.disk_steps import copy_volume
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.simulation import run_seed
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    recover_store,
    remove_node,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    delete_run,
    disconnect_store,
    get_outcome,
    get_result,
    get_run,
    partition_machines,
    simulate,
    stop_cleanly,
)


async def create_run_outside_home(cluster):
    """Return the ID of the only open run, which has a record; its replicas; its home group."""
    for run_id in map(str, range(20)):
        names = await create_run(cluster.machines[0], run_id)
        if set(names).isdisjoint(cluster.list_homes(run_id)[0].names):
            replicas = [cluster.nodes[name] for name in names]
            await submit_records(replicas[0], [0], run_id)
            for earlier_id in map(str, range(int(run_id))):
                await delete_run(replicas[0], earlier_id)
            return run_id, replicas, [m for m in cluster.machines if m not in replicas]
    pytest.fail("each of 20 runs was placed on its home group")


async def list_run_ids(machine, state=None):
    page = await call_ingress(machine, lambda i: i.runs.list_runs(RunFilter(state=state), 99, None))
    return [info.run_id for info in page.runs]


async def assert_is_deleted(machine, run_id):
    """An ingress that reaches no majority refuses one submission before it reads the run."""
    assert await get_outcome(submit_records(machine, [9], run_id)) != "ok"
    assert (await get_outcome(get_result(machine, run_id))).startswith("run_deleted")
    assert (await get_outcome(submit_records(machine, [9], run_id))).startswith("run_deleted")


def test_deletion_waits_for_a_member_that_reaches_only_a_removed_node():
    async def steps(cluster):
        run_id, (third, member, removed), home = await create_run_outside_home(cluster)
        await submit_records(member, [1], run_id)
        disconnect_store(cluster, [member, removed])
        partition_machines(cluster, [member, removed], [third, *home])
        await remove_node(home[0], removed.node_name)
        assert (await get_outcome(delete_run(home[0], run_id))).startswith("unavailable")
        await submit_records(member, [2], run_id)
        removed.lose_power()
        del cluster.network.blockages[:]
        await asyncio.sleep(3)
        await delete_run(home[0], run_id)
        await assert_is_deleted(member, run_id)

    simulate(steps, node_count=6)


def test_deletion_waits_for_replicas_that_are_cut_off():
    async def steps(cluster):
        run_id, replicas, home = await create_run_outside_home(cluster)
        disconnect_store(cluster, replicas)
        partition_machines(cluster, replicas, home)
        for request in delete_run, get_run:
            assert (await get_outcome(request(home[0], run_id))).startswith("unavailable")
        await submit_records(replicas[0], [1], run_id)
        del cluster.network.blockages[:]
        await asyncio.sleep(3)
        await delete_run(home[0], run_id)
        await assert_is_deleted(replicas[0], run_id)

    simulate(steps, node_count=6)


@pytest.mark.parametrize("fault", ["stopped_replica", "full_disks", "lost_disks", "removed_node"])
def test_deletion_succeeds_despite_faults_of_the_replicas(fault):
    async def steps(cluster):
        run_id, replicas, home = await create_run_outside_home(cluster)
        if fault == "full_disks":
            for machine in replicas:
                machine.file_system.free_bytes = 0
        elif fault == "lost_disks":
            for machine in replicas:
                delete_files(machine, "")
            await start_machines(replicas)
            assert f"accept-loss {run_id}" in await get_outcome(delete_run(home[0], run_id))
            acceptance = LossAcceptance(run_ids=[run_id])
            await call_ingress(home[0], lambda i: i.runs.accept_losses(acceptance))
        else:
            replicas[2].kill_node()
        if fault == "removed_node":
            replicas[1].kill_node()
            await remove_node(home[0], replicas[2].node_name)
            assert (await get_outcome(delete_run(home[0], run_id))).startswith("unavailable")
            await remove_node(home[0], replicas[1].node_name)  # no longer refused for the run
        await delete_run(home[0], run_id)
        await assert_is_deleted(replicas[0], run_id)

    simulate(steps, node_count=6)


def test_replaced_replica_completes_a_deletion_before_the_next_disk_is_lost():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        delete_files(second, "")
        third.lose_power()
        assert (await get_outcome(delete_run(first, RUN_ID))).startswith("unavailable")
        await start_machines([second])
        await start_machines([third])
        await asyncio.sleep(10)
        assert await get_problems(first) == []
        delete_files(third, "")
        await start_machines([third])
        await asyncio.sleep(10)
        await assert_is_deleted(first, RUN_ID)

    simulate(steps)


def test_deletion_does_not_count_a_clone_whose_original_still_acknowledges():
    async def steps(cluster):
        run_id, (original, peer, third), home = await create_run_outside_home(cluster)
        await asyncio.sleep(1)
        clone = cluster.add_machine(original.node_name)
        disconnect_store(cluster, [original, peer])
        partition_machines(cluster, [original, peer], [clone, third, *home])
        clone.file_system.mount_volume(copy_volume(original, is_block_copy=True))
        await start_machines([clone])
        assert (await get_outcome(delete_run(home[0], run_id))).startswith("unavailable")
        await submit_records(original, [1], run_id)

    simulate(steps, node_count=6)


def test_list_omits_no_run_whose_deletion_only_one_node_has_stored():
    """A restore could undo that deletion before a backup lists the deleted runs."""

    async def steps(cluster):
        first, second, third = cluster.machines
        names = list_process_names(cluster.machines)

        def hide_changes(machine):
            block_messages(cluster, [machine.replica_name], [METADATA_NAME], "list")
            return block_messages(cluster, names, [machine.replica_name], "WitnessRuns")

        blockage = hide_changes(third)
        await create_run(first)
        await stop_cleanly([second])
        assert (await get_outcome(delete_run(first))).startswith("unavailable")
        assert (await get_outcome(list_run_ids(first))).startswith("unavailable")
        cluster.network.unblock(blockage)
        assert await list_run_ids(first) == []
        assert await list_run_ids(first, "deleted") == [RUN_ID]

    simulate(steps)


def test_random_deletions_behind_partitions_find_replicas_that_still_serve():
    def run_seeds(seed_count):
        for seed in range(seed_count):
            run_seed(seed, "delete_behind_partition", 6, is_only_fault=True)

    run_seeds(10)
    with (
        mock.patch.object(ConfirmedRuns, "_retire_streams"),
        pytest.raises(PromiseViolationError, match="after the run was deleted"),
    ):
        run_seeds(500)


@pytest.mark.parametrize("is_restored", [False, True])
def test_full_replicas_remember_a_deletion_across_a_restart(is_restored):
    async def steps(cluster):
        run_id, replicas, home = await create_run_outside_home(cluster)
        await asyncio.sleep(3)
        image, free_bytes = cluster.metadata.take_image(), replicas[0].file_system.free_bytes
        for machine in replicas:
            machine.file_system.free_bytes = 0
        await delete_run(home[0], run_id)
        for machine in home:
            machine.kill_node()
        for machine in replicas:
            machine.kill_replica()  # its ingress keeps the cached run
            machine.file_system.free_bytes = free_bytes
        if is_restored:
            cluster.replace_store(image)
        await start_machines(replicas)
        if not is_restored:  # otherwise the replicas must have refused the store
            assert await get_outcome(submit_records(replicas[0], [1], run_id)) != "ok"
        assert cluster.metadata.is_in_order() != is_restored
        await recover_store(cluster, cluster.metadata.take_image())
        await assert_is_deleted(replicas[0], run_id)
        assert not any(list_paths(machine, ".deleted") for machine in replicas)

    simulate(steps, node_count=6)

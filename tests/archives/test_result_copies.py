"""A sealed result outlives its archives, also on disks that never stored its whole value."""

import asyncio
from unittest import mock

import pytest

from forkline.archives.result_copies import ResultCopier
from forkline.service.cluster_service import ClusterService
from tests.simulator import progress
from tests.simulator.cluster import Cluster
from tests.simulator.rolling_replacement import drop_messages, wipe_disk
from tests.simulator.steps import delete_files
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_cluster_status,
    get_result,
    get_stored_run,
    simulate,
    stop_cleanly,
)


async def create_abridged_run(cluster: Cluster) -> bytes:
    """Return the sealed result."""
    await create_sealed_run(cluster.machines[0])
    result = await get_result(cluster.machines[0])
    while not get_stored_run(cluster).result_digest:
        await asyncio.sleep(0.1)
    return result


async def replace_all_disks(cluster: Cluster) -> None:
    for machine in cluster.machines:
        wipe_disk(cluster, machine)
        await progress.wait_for_status(cluster)


async def read_result_without_archives(cluster: Cluster) -> bytes:
    await stop_cleanly(cluster.machines)
    cluster.bucket.refused_operations = {"read"}
    for machine in cluster.machines:
        delete_files(machine, "archives/")
        machine.start()
    await asyncio.sleep(3)
    return await get_result(cluster.machines[0])


@pytest.mark.parametrize("options", [{}, {"archive_cache_bytes": 0}])
@pytest.mark.parametrize("node_count", [3, 6])
def test_result_is_served_without_archives_after_all_disks_were_replaced(node_count, options):
    async def steps(cluster):
        result = await create_abridged_run(cluster)
        await replace_all_disks(cluster)
        assert await read_result_without_archives(cluster) == result

    simulate(steps, node_count, **options)


def test_status_fails_until_a_new_disk_has_the_results_also_across_a_restart():
    async def steps(cluster):
        await create_abridged_run(cluster)
        replaced, other, _ = cluster.machines
        blockage = drop_messages(cluster, replaced, "reply ReadResult")
        wipe_disk(cluster, replaced)
        for _ in range(2):
            await asyncio.sleep(10)
            [problem] = (await get_cluster_status(other)).problems
            assert f"node {replaced.node_name} is copying sealed results" in problem
            replaced.kill_replica()
            replaced.start()
        cluster.network.unblock(blockage)
        await progress.wait_for_status(cluster)

    simulate(steps, archive_cache_bytes=0)


def test_scrub_copies_a_result_that_the_table_lacks_without_listing_it():
    async def give_up_result(_, run):
        return run, None

    async def steps(cluster):
        result = await create_abridged_run(cluster)
        with mock.patch.object(ResultCopier, "_fetch_result", give_up_result):
            await replace_all_disks(cluster)
        await progress.run_operation(cluster, ClusterService.start_scrub)
        await asyncio.sleep(5)
        assert await read_result_without_archives(cluster) == result

    simulate(steps)

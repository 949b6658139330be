"""A node that starts on an incomplete copy of its prefix finds what that lacks, without a scrub."""

import asyncio

import pytest

from forkline.archives.tier import object_inventory
from forkline.archives.tier.archive_objects import ArchiveObjects
from tests.simulator.steps import start_machines
from tests.simulator.unchecked_steps import create_sealed_run, get_cluster_status, simulate


async def restart_all_nodes(cluster, change):
    for machine in cluster.machines:
        machine.kill_node()
    change()
    await start_machines(cluster.machines)


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_cached", [False, True])
def test_missing_archive_is_uploaded_again_or_fails_the_status(monkeypatch, node_count, is_cached):
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        for run_id in "abc":
            await create_sealed_run(machine, run_id)
        last_key = bucket.list_archive_keys()[-1]
        await restart_all_nodes(cluster, lambda: bucket.damage_object(last_key, is_removal=True))
        await asyncio.sleep(10)
        assert len(bucket.list_archive_keys()) == 2 + is_cached
        assert bool((await get_cluster_status(machine)).problems) != is_cached

    monkeypatch.setattr(object_inventory, "PAGE_SIZE", 2)
    cache_bytes = 2**30 * is_cached
    simulate(steps, node_count, replication_factor=node_count, archive_cache_bytes=cache_bytes)


def test_start_on_a_whole_prefix_downloads_no_object(monkeypatch):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await restart_all_nodes(
            cluster, lambda: monkeypatch.setattr(ArchiveObjects, "verify_object", record_download)
        )
        await asyncio.sleep(10)
        assert not downloads

    async def record_download(_, stored):
        downloads.append(stored)

    downloads = []
    simulate(steps, archive_cache_bytes=2**30)

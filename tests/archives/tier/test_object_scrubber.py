"""A scrub that has begun reads every object, whatever happens to the nodes."""

import asyncio

import pytest

from forkline.archives.tier import object_scrubber
from forkline.archives.tier.object_scrubber import ObjectScrubber
from forkline.errors import ObjectStoreError
from forkline.reconciliation.sweeper import Sweeper
from tests.simulator.object_store import LAYOUT, OPERATIONS
from tests.simulator.rolling_replacement import wipe_disk
from tests.simulator.steps import RUN_ID, call_ingress, start_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_stored_run,
    set_draining,
    simulate,
)


async def start_scrub(machine):
    await call_ingress(machine, lambda ingress: ingress.cluster.start_scrub())


def remove_object(cluster):
    cluster.bucket.damage_object(
        get_stored_run(cluster).streams[0].stored_object.key, is_removal=True
    )


@pytest.mark.parametrize("step", [(Sweeper, "_scrub_files"), (ObjectScrubber, "scrub_objects")])
def test_scrub_continues_after_a_restart(monkeypatch, step):
    async def delay_step(self):
        while is_delayed:
            await asyncio.sleep(0.1)
        await run_step(self)

    async def steps(cluster):
        nonlocal is_delayed
        [machine] = cluster.machines
        await create_sealed_run(machine)
        remove_object(cluster)
        is_delayed = True
        await asyncio.sleep(1)
        await start_scrub(machine)
        await asyncio.sleep(1)
        machine.kill_node()
        is_delayed = False
        await start_machines([machine])
        await asyncio.sleep(3)
        assert get_stored_run(cluster).streams[0].stored_object is None
        assert not machine.get_status().is_scrubbing

    is_delayed, run_step = False, getattr(*step)
    monkeypatch.setattr(*step, delay_step)
    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("change", ["drain", "new disk"])
def test_scrub_reads_the_share_of_a_node_that_leaves_it_unfinished(change):
    async def steps(cluster):
        async def hang_on_archives(key):
            if key.endswith(".archive") and not read_keys:
                read_keys.append(key)
                await asyncio.Event().wait()
            async for chunk in read_object(key):
                yield chunk

        await create_sealed_run(cluster.machines[0])
        remove_object(cluster)
        read_keys, read_object = [], cluster.bucket.read_object
        cluster.bucket.read_object = hang_on_archives
        await start_scrub(cluster.machines[0])
        await asyncio.sleep(3)
        [reader] = [m for m in cluster.machines if m.get_status().is_scrubbing]
        if change == "drain":
            await set_draining(reader, reader.node_name, True)
        else:
            wipe_disk(cluster, reader)
        await asyncio.sleep(20)
        assert get_stored_run(cluster).streams[0].stored_object is None

    simulate(steps, 4, archive_cache_bytes=0)


def test_restarts_during_a_scrub_repeat_only_the_unfinished_page(monkeypatch):
    async def steps(cluster):
        async def hang_on_last_run(key):
            if key == last_key and not has_restarted:
                await asyncio.Event().wait()
            if key.endswith(".archive"):
                read_keys.append(key)
            async for chunk in read_object(key):
                yield chunk

        for run_id in "abcdef":
            await create_sealed_run(cluster.machines[0], run_id)
        last_key = get_stored_run(cluster, "f").streams[0].stored_object.key
        has_restarted, read_keys, read_object = False, [], cluster.bucket.read_object
        cluster.bucket.read_object = hang_on_last_run
        await start_scrub(cluster.machines[0])
        await asyncio.sleep(3)
        has_restarted = True
        for machine in cluster.machines:
            machine.kill_node()
        await start_machines(cluster.machines)
        await asyncio.sleep(3)
        assert sorted(read_keys) == sorted(cluster.bucket.list_archive_keys())

    monkeypatch.setattr(object_scrubber, "PAGE_SIZE", 1)
    simulate(steps, archive_cache_bytes=0)


def test_restart_repeats_the_reads_that_the_bucket_has_failed():
    async def steps(cluster):
        async def fail_on_archives(key):
            if key.endswith(".archive"):
                raise ObjectStoreError("503")
            async for chunk in read_object(key):
                yield chunk

        [machine], read_object = cluster.machines, cluster.bucket.read_object
        await create_sealed_run(machine)
        remove_object(cluster)
        cluster.bucket.read_object = fail_on_archives
        await start_scrub(machine)
        await asyncio.sleep(3)
        machine.kill_node()
        cluster.bucket.read_object = read_object
        await start_machines([machine])
        await asyncio.sleep(3)
        assert get_stored_run(cluster).streams[0].stored_object is None
        assert not machine.get_status().is_scrubbing

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_restart_keeps_the_request_for_a_pass_of_the_metadata():
    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        await asyncio.sleep(3)
        old_keys = await bucket.list_keys(LAYOUT.segment_directory)
        bucket.refused_operations = set(OPERATIONS)
        await start_scrub(machine)
        await asyncio.sleep(3)
        machine.kill_node()
        bucket.refused_operations = set()
        await start_machines([machine])
        await asyncio.sleep(10)
        assert set(old_keys).isdisjoint(await bucket.list_keys(LAYOUT.segment_directory))
        assert RUN_ID in bucket.read_backup()
        assert not machine.get_status().is_scrubbing

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("refused_operations", [OPERATIONS, ["list"]])
@pytest.mark.parametrize("change", ["drain", "new disk"])
def test_request_for_a_pass_of_the_metadata_outlasts_the_first_node(change, refused_operations):
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        await asyncio.sleep(10)
        old_keys = await bucket.list_keys(LAYOUT.segment_directory)
        bucket.refused_operations = set(refused_operations)
        await start_scrub(machine)
        await asyncio.sleep(5)
        if change == "drain":
            await set_draining(machine, machine.node_name, True)
        else:
            wipe_disk(cluster, machine)
        await asyncio.sleep(3)
        bucket.refused_operations = set()
        await asyncio.sleep(60)
        assert set(old_keys).isdisjoint(await bucket.list_keys(LAYOUT.segment_directory))
        assert RUN_ID in bucket.read_backup()
        assert not any(machine.get_status().is_scrubbing for machine in cluster.machines)

    simulate(steps, 4, archive_cache_bytes=0)

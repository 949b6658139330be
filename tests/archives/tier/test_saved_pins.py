"""What the bucket has of a history that etcd and all disks have lost stays usable."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from forkline.archives.tier.backup_segments import decode_segment
from forkline.errors import ObjectStoreError
from tests.simulator.disk_steps import copy_volume
from tests.simulator.object_store import LAYOUT, OPERATIONS
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_steps import edit_labels
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_stored_run,
    pin_run,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


@asynccontextmanager
async def lose_history(cluster):
    """Return etcd and the only node's disk to their state from before the block."""
    [machine] = cluster.machines
    await stop_cleanly([machine])
    image, volume = cluster.metadata.take_image(), copy_volume(machine, is_block_copy=False)
    await start_machines([machine])
    yield
    await asyncio.sleep(3)
    await stop_cleanly([machine])
    machine.file_system.mount_volume(volume)
    cluster.replace_store(image)
    await start_machines([machine])


async def promote_cluster(machine):
    await call_ingress(machine, lambda ingress: ingress.cluster.promote())
    await asyncio.sleep(5)


async def unpin_run(machine):
    await call_ingress(machine, lambda ingress: ingress.runs.set_pinned(RUN_ID, False))


@pytest.mark.parametrize("is_bucket_down", [False, True])
@pytest.mark.parametrize("is_unpinned", [False, True])
def test_retention_keeps_a_run_whose_pin_only_the_bucket_has(is_unpinned, is_bucket_down):
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        async with lose_history(cluster):
            await pin_run(machine)
            await asyncio.sleep(3)
            if is_unpinned:
                await unpin_run(machine)
        cluster.bucket.refused_operations = set(OPERATIONS if is_bucket_down else ())
        await restart_with_settings([machine], retention_seconds=1)
        cluster.bucket.refused_operations = set()
        await asyncio.sleep(3)
        run = get_stored_run(cluster)
        assert (run.is_deleted, run.is_pinned) == (is_unpinned, not is_unpinned)
        if not is_unpinned:
            await unpin_run(machine)
            await asyncio.sleep(3)
            assert get_stored_run(cluster).has_expired

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_promotion_returns_a_lost_pin_to_the_newest_segment():
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        async with lose_history(cluster):
            await pin_run(machine)
        await promote_cluster(machine)
        assert get_stored_run(cluster).is_pinned
        assert cluster.bucket.read_backup()[RUN_ID].is_pinned

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("record_number", [0, 1])
def test_deletion_of_a_run_with_a_reused_id_leaves_the_lost_run(record_number):
    """With the lost run's record, the new run takes that run's object for its own."""

    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        async with lose_history(cluster):
            await create_sealed_run(machine)
        lost_run, lost_keys = bucket.read_backup()[RUN_ID], bucket.list_archive_keys()
        await promote_cluster(machine)
        await create_run(machine)
        await submit_records(machine, [record_number])
        await seal_run(machine)
        await asyncio.sleep(3)
        assert len(bucket.list_archive_keys()) == 1 + record_number
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(3)
        await call_ingress(machine, lambda ingress: ingress.cluster.start_scrub())
        await asyncio.sleep(5)
        assert bucket.list_archive_keys() == lost_keys
        keys = await bucket.list_keys(LAYOUT.segment_directory)
        assert any(lost_run in decode_segment(bucket.objects[key]) for key in keys)

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_deletion_removes_an_object_that_the_bucket_cannot_read(monkeypatch):
    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        await asyncio.sleep(3)
        [damaged_key], read_object = bucket.list_archive_keys(), bucket.read_object

        async def read_intact_object(key):
            if key == damaged_key:
                raise ObjectStoreError("SlowDownRead")
            async for chunk in read_object(key):
                yield chunk

        monkeypatch.setattr(bucket, "read_object", read_intact_object)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(5)
        assert not bucket.list_archive_keys()

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_status_names_an_unreadable_segment_that_stops_retention(monkeypatch):
    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        await asyncio.sleep(3)
        damaged_key, *_ = await bucket.list_keys(LAYOUT.segment_directory)
        read_object = bucket.read_object

        async def read_intact_object(key):
            if key == damaged_key:
                raise ObjectStoreError("SlowDownRead")
            async for chunk in read_object(key):
                yield chunk

        monkeypatch.setattr(bucket, "read_object", read_intact_object)
        await restart_with_settings([machine], retention_seconds=1)
        await asyncio.sleep(3)
        assert not get_stored_run(cluster).is_deleted
        error = machine.get_status().object_store.error
        assert all(text in error for text in ("retention", damaged_key, "delete that object"))
        await pin_run(machine)  # retention then has no reason to read the segments
        monkeypatch.setattr(bucket, "read_object", read_object)
        await asyncio.sleep(10)
        assert machine.get_status().object_store.error is None

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_unpin_after_the_promotion_outranks_a_repeated_pin_of_the_lost_history():
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        await pin_run(machine)
        async with lose_history(cluster):
            await unpin_run(machine)
            await pin_run(machine)
            await edit_labels(machine)  # the pruner keeps the segment for this label
        await promote_cluster(machine)
        await unpin_run(machine)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await restart_with_settings([machine], retention_seconds=1)
        await asyncio.sleep(3)
        assert get_stored_run(cluster).has_expired

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("was_pinned", [False, True])
@pytest.mark.parametrize("is_promoted", [False, True])
def test_unpin_before_the_promotion_outranks_a_pin_of_the_lost_history(was_pinned, is_promoted):
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        if was_pinned:
            await pin_run(machine)
        async with lose_history(cluster):
            await unpin_run(machine)
            await pin_run(machine)
        await unpin_run(machine)
        if is_promoted:
            await promote_cluster(machine)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await restart_with_settings([machine], retention_seconds=1)
        await asyncio.sleep(3)
        assert get_stored_run(cluster).has_expired

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_unpin_succeeds_while_the_bucket_hangs():
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        async with lose_history(cluster):
            await pin_run(machine)
        await pin_run(machine)
        cluster.bucket.min_latency_seconds = cluster.bucket.max_latency_seconds = 1000
        await unpin_run(machine)
        assert not get_stored_run(cluster).is_pinned

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)

"""A bucket can refuse the reads of one object for good, as MinIO does after a bit has changed."""

import asyncio

import pytest

from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.errors import ObjectStoreError, StorageFullError
from tests.simulator.client import read_export
from tests.simulator.object_store import LAYOUT
from tests.simulator.rolling_replacement import wipe_disk
from tests.simulator.steps import RUN_ID, call_ingress, start_machines
from tests.simulator.unchecked_steps import create_sealed_run, get_result, get_stored_run, simulate


def refuse_reads(bucket, is_refused):
    """Fail the reads of each key for which `is_refused` returns True."""

    async def read_other_object(key):
        if is_refused(key):
            raise ObjectStoreError(f"cannot read {key!r}")
        async for chunk in read_object(key):
            yield chunk

    read_object, bucket.read_object = bucket.read_object, read_other_object


def get_stored_key(cluster):
    stored = get_stored_run(cluster).streams[0].stored_object
    return stored and stored.key


def list_errors(cluster):
    errors = (machine.get_status().object_store.error for machine in cluster.machines)
    return list(filter(None, errors))


async def scrub_cluster(cluster, duration_seconds=20):
    await call_ingress(cluster.machines[0], lambda ingress: ingress.cluster.start_scrub())
    await asyncio.sleep(duration_seconds)


@pytest.mark.parametrize("holder_index", [0, 1, 2])
def test_unreadable_object_is_replaced_from_the_last_cached_copy(holder_index):
    async def steps(cluster):
        await create_sealed_run(holder := cluster.machines[holder_index])
        expected_result, refused_keys = await get_result(holder), set()
        for machine in cluster.machines:
            if machine is not holder:
                wipe_disk(cluster, machine)
                await asyncio.sleep(20)
        refuse_reads(cluster.bucket, refused_keys.__contains__)
        for is_removed in False, False, True:  # the earlier keys must block no later upload
            key = get_stored_key(cluster)
            if is_removed:
                cluster.bucket.damage_object(key, is_removal=True)
            else:
                refused_keys.add(key)
            await scrub_cluster(cluster)
            new_key = get_stored_key(cluster)
            assert new_key not in (None, key)
            assert {*cluster.bucket.list_archive_keys()} == {*refused_keys, new_key}
            assert cluster.bucket.read_backup()[RUN_ID].streams[0].stored_object.key == new_key
            assert not list_errors(cluster)
        assert await get_result(holder) == expected_result

    simulate(steps, archive_cache_bytes=2**30)


@pytest.mark.parametrize("lacks", ["archive", "disk space", "result"])
def test_unreadable_object_without_a_substitute_stays_and_names_its_run(monkeypatch, lacks):
    async def deny_result(self, run):
        return False

    async def refuse_copy(self, stream):
        raise StorageFullError("the disk is full")

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        refused_keys = {key := get_stored_key(cluster)}
        refuse_reads(cluster.bucket, refused_keys.__contains__)
        if lacks == "disk space":
            monkeypatch.setattr(ArchiveObjects, "copy_from_peer", refuse_copy)
        await scrub_cluster(cluster)
        assert get_stored_key(cluster) == key
        assert f"run {RUN_ID!r}" in list_errors(cluster)[0]
        refused_keys.clear()
        await asyncio.sleep(70)
        assert (cluster.bucket.list_archive_keys(), list_errors(cluster)) == ([key], [])

    monkeypatch.setattr(ArchiveObjects, "has_local_result", deny_result)
    simulate(steps, archive_cache_bytes=2**30 if lacks == "result" else 0)


def test_refusal_of_all_archives_costs_one_upload_and_forgets_no_object():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        key, is_down = get_stored_key(cluster), True
        refuse_reads(cluster.bucket, lambda key: is_down and key.endswith(".archive"))
        await scrub_cluster(cluster, 300)
        assert get_stored_key(cluster) == key
        assert list_errors(cluster)
        is_down = False
        await asyncio.sleep(70)
        assert key in cluster.bucket.list_archive_keys()
        assert not list_errors(cluster)
        assert len(cluster.bucket.list_archive_keys()) <= 2

    simulate(steps, archive_cache_bytes=2**30)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_unreadable_claim_stops_only_writes_until_a_promotion(is_restarted):
    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        claim = bucket.objects[key := LAYOUT.claim_key]
        refuse_reads(bucket, lambda name: name == key and bucket.objects[key] == claim)
        if is_restarted:
            machine.kill_node()
            await start_machines([machine])
        await asyncio.sleep(150)
        assert bucket.objects[key] == claim
        assert "forkline cluster promote" in list_errors(cluster)[0]
        assert await call_ingress(machine, lambda i: read_export(i.runs, RUN_ID, late=False))
        await call_ingress(machine, lambda ingress: ingress.cluster.promote())
        await asyncio.sleep(5)
        assert bucket.objects[key] != claim
        assert not list_errors(cluster)

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)

"""Requests that need archives of which no node keeps a copy."""

import asyncio

import pytest

from forkline.archives.tier.object_ownership import Claim
from forkline.metadata.model import encode_value
from tests.simulator import progress
from tests.simulator.client import read_export
from tests.simulator.cluster import RESERVED_DISK_BYTES
from tests.simulator.object_store import LAYOUT, OPERATIONS
from tests.simulator.rolling_replacement import wait_until_ready, wipe_disk
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    list_paths,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_stored_run,
    move_run,
    simulate,
)

STREAM_COUNT, FETCH_SECONDS, ATTEMPT_COUNT = 4, 4, 5


def is_evicted(cluster):
    has_files = any(list_paths(machine, ".archive") for machine in cluster.machines)
    return not has_files and all(item.stored_object for item in get_stored_run(cluster).streams)


def test_resubmission_to_a_sealed_run_on_several_groups_succeeds_without_a_cache():
    """The fetches take longer than a request may, so a retry needs the files of its predecessor."""

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        for number in range(STREAM_COUNT):
            if number:
                await move_run(machine)
            await submit_records(machine, [number])
        await seal_run(machine)
        await progress.wait_until_resolved(
            lambda: None if is_evicted(cluster) else "an archive is on a disk"
        )
        assert len(get_stored_run(cluster).streams) == STREAM_COUNT
        read_object = cluster.bucket.read_object

        async def read_slowly(key):
            async for chunk in read_object(key):
                yield chunk
            await asyncio.sleep(FETCH_SECONDS * key.endswith(".archive"))

        cluster.bucket.read_object = read_slowly
        with progress.use_production_residence():
            for _ in range(ATTEMPT_COUNT):
                outcome = await get_outcome(submit_records(machine, range(STREAM_COUNT)))
                if outcome == "ok":
                    break
        assert outcome == "ok"

    simulate(steps, 4, archive_cache_bytes=0)


def test_evicted_run_is_read_from_a_bucket_that_refuses_writes():
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        assert is_evicted(cluster)
        cluster.bucket.refused_operations = {"write"}
        await asyncio.sleep(3)
        assert await call_ingress(machine, lambda i: read_export(i.runs, RUN_ID, late=False))

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_open_run_with_an_archive_is_sealed_while_the_bucket_is_down():
    """The archive has the records from before a move. That of a roster is treated alike."""

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        await submit_records(machine, [0])
        await move_run(machine)
        stream = get_stored_run(cluster).streams[0]
        assert stream.stored_object
        for name in stream.replicas:
            wipe_disk(cluster, cluster.nodes[name])
            await wait_until_ready(cluster, cluster.machines)
        await asyncio.sleep(3)
        cluster.bucket.refused_operations = set(OPERATIONS)
        outcome = await get_outcome(seal_run(machine))
        assert outcome == "ok"

    simulate(steps, 4, archive_cache_bytes=2**30, request_timeout_seconds=2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_deletion_frees_a_bucket_that_refuses_writes(is_restarted):
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        assert cluster.bucket.list_archive_keys()
        cluster.bucket.refused_operations = {"write"}
        if is_restarted:
            machine.kill_node()
            await start_machines([machine])
        await asyncio.sleep(3)
        for run_id in "abc":  # their uploads must not occupy the workers
            await create_sealed_run(machine, run_id)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert not cluster.bucket.list_archive_keys()

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_sealed_run_is_exported_from_full_disks_beside_a_bucket():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            machine.file_system.free_bytes = RESERVED_DISK_BYTES // 16
        await asyncio.sleep(3)
        assert is_evicted(cluster)
        assert await call_ingress(
            cluster.machines[0], lambda i: read_export(i.runs, RUN_ID, late=False)
        )

    simulate(steps, archive_cache_bytes=2**30)


@pytest.mark.parametrize("is_owner", [False, True])
def test_nodes_that_restart_on_a_full_bucket_delete_only_under_their_own_claim(is_owner):
    """The other claim is that of an original, whose prefix a promoted copy has by mistake."""

    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        bucket.refused_operations = {"write"}
        for stopped in cluster.machines:
            stopped.kill_node()
        await asyncio.sleep(1)
        if not is_owner:
            bucket.objects[LAYOUT.claim_key] = encode_value(Claim(0, 1, []))
        await start_machines(cluster.machines)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert bool(bucket.list_archive_keys()) != is_owner

    simulate(steps, archive_cache_bytes=0)

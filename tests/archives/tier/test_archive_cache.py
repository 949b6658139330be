"""Requests that need archives of which no node keeps a copy."""

import asyncio

from tests.simulator import progress
from tests.simulator.client import read_export
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    list_paths,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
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

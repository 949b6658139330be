"""The labels and the result of a deleted run leave the bucket's backup of the metadata."""

import asyncio

import pytest

from forkline.archives.tier.backup_segments import decode_segment
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import EMPTY_STORE, RUN_ID, call_ingress, recover_store
from tests.simulator.unchecked_steps import create_sealed_run, delete_run, simulate


@pytest.mark.parametrize("has_recovery", [False, True])
def test_scrub_leaves_no_value_of_a_deleted_run(has_recovery):
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        if has_recovery:
            await recover_store(cluster, EMPTY_STORE)
            await call_ingress(machine, lambda ingress: ingress.cluster.promote())
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(3)
        await call_ingress(machine, lambda ingress: ingress.cluster.start_scrub())
        await asyncio.sleep(5)
        keys = await bucket.list_keys(LAYOUT.segment_directory)
        runs = [run for key in keys for run in decode_segment(bucket.objects[key])]
        assert runs
        assert all(run.is_deleted for run in runs)

    simulate(steps, archive_cache_bytes=2**30)

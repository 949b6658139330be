"""The order of the segments that a cluster writes."""

import asyncio

from forkline.archives.tier.backup_segments import list_segments
from forkline.metadata.change_log import SERIES_KEY
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import call_ingress
from tests.simulator.unchecked_steps import create_sealed_run, simulate


def test_pass_outranks_the_changes_of_its_revision():
    """The pass reads a run later, so it can have an upload that the other segment lacks."""

    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        for index in range(10):
            writes = {SERIES_KEY: bytes([index])}  # begins a pass
            await call_ingress(machine, lambda i, w=writes: i.runs._context.registry.commit({}, w))
            await asyncio.sleep(3)
            segments = await list_segments(bucket, LAYOUT.segment_directory)
            [(name, newer_key), (other_name, older_key)] = segments
            written_keys = [key for key in bucket.objects if key in (older_key, newer_key)]
            assert (name, written_keys) == (other_name, [older_key, newer_key])

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)

"""A cluster that only reads its bucket depends on the objects after a drain."""

import asyncio

from forkline.service.cluster_service import ClusterService
from tests.archives.tier.test_archive_tier import (
    LARGE_CACHE_BYTES,
    get_stream,
    seal_and_upload,
    stop_and_start_nodes,
)
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator import progress
from tests.simulator.client import read_export
from tests.simulator.object_store import OPERATIONS
from tests.simulator.script import run_script
from tests.simulator.steps import call_ingress
from tests.simulator.unchecked_steps import get_outcome


@xfail_with_trigger("a drain gives an uploaded run to a node without its archive")
def test_cluster_that_only_reads_needs_no_object_after_a_drain(has_trigger):
    outcomes = []

    async def steps(script):
        cluster, run_id = script.cluster, script.client.run_id
        await seal_and_upload(script)
        await stop_and_start_nodes(script, lambda: None, is_reboot=True)
        for name in get_stream(script).replicas if has_trigger else ():
            outcome = await progress.run_operation(cluster, ClusterService.set_draining, name, True)
            assert outcome == "ok"
        await asyncio.sleep(5)
        cluster.bucket.refused_operations = set(OPERATIONS)
        export = call_ingress(
            cluster.machines[0], lambda ingress: read_export(ingress.runs, run_id, late=False)
        )
        outcomes.append(await get_outcome(export))
        cluster.bucket.refused_operations = set()
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"

    run_script(steps, 4, replication_factor=1, archive_cache_bytes=LARGE_CACHE_BYTES)
    assert_correct(outcomes == ["ok"], outcomes)

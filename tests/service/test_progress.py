"""A run's progress is counted from a majority of intact replicas and its roster, or is null."""

import asyncio

from forkline.service.progress import describe_runs
from tests.simulator.script import OTHER_RECORD, RECORD, run_script
from tests.simulator.steps import call_ingress


async def read_received_count(machine, run):
    """Unlike a request, this needs no majority of the run's home group."""
    [info] = await call_ingress(machine, lambda i: describe_runs(i.runs._lifecycle, [run]))
    return info.received_count


async def store_records_without_first_replica(script):
    a, b, _ = script.list_replicas()
    script.block("Append", targets=[a])
    script.block("FetchBatches")
    assert await script.client.submit(b, [RECORD, OTHER_RECORD]) == "ok"


def test_minority_of_replicas_gives_no_count():
    async def steps(script):
        a, b, c = script.list_replicas()
        await store_records_without_first_replica(script)
        script.block("ListStreams", targets=[b, c])
        assert await read_received_count(a, script.checker.stored) is None
        script.unblock(*script.cluster.network.blockages)
        assert await read_received_count(a, script.checker.stored) == 3

    run_script(steps)


def test_emptied_replica_does_not_complete_a_majority():
    async def steps(script):
        a, b, c = script.list_replicas()
        await store_records_without_first_replica(script)
        script.block("ListStreams", targets=[c])
        await script.restart(b, wipe=True)
        for _ in range(5):
            assert await read_received_count(a, script.checker.stored) is None
            await asyncio.sleep(0.2)

    run_script(steps)

"""A node whose disk stalls counts as down, and fails no request that its peers can serve."""

import asyncio
import math

import pytest

from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.storage.disk_monitor import MAX_PROBE_SECONDS
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    get_problems,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import create_sealed_run, get_outcome, get_stored_run, simulate


async def is_ready(machine):
    return await get_outcome(call_ingress(machine, lambda i: i.cluster.check_ready())) == "ok"


def test_read_fails_over_from_a_blocked_read_of_an_archive():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        names = list_candidate_nodes(get_stored_run(cluster).streams[0], 0)
        cluster.nodes[names[0]].reducer_loop.draw_thread_seconds = lambda: 3600
        await call_ingress(cluster.nodes[names[1]], lambda i: i.runs.get_explanation(RUN_ID))

    simulate(steps, request_timeout_seconds=5)


@pytest.mark.parametrize(
    ("name", "value"), [("is_stalled", True), ("failing_read_count", math.inf)]
)
def test_node_is_down_while_its_disk_completes_no_read(name, value):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await submit_records(cluster.machines[0], range(5))
        names = list_candidate_nodes(get_stored_run(cluster).streams[0], 0)
        stalled, other = (cluster.nodes[node_name] for node_name in names[:2])
        await asyncio.sleep(1)
        setattr(stalled.file_system, name, value)
        stalled.reducer_loop.draw_thread_seconds = lambda: 3600
        await asyncio.sleep(MAX_PROBE_SECONDS + 2)
        assert [await is_ready(stalled), await is_ready(other)] == [False, True]
        assert f"no reply from node {stalled.node_name}" in (await get_problems(other))[0]
        await submit_records(stalled, range(5, 10))
        assert (await seal_run(stalled)).record_count == 10
        setattr(stalled.file_system, name, 0)
        stalled.reducer_loop.draw_thread_seconds = lambda: 0
        await asyncio.sleep(30)
        assert (await is_ready(stalled), await get_problems(other)) == (True, [])

    simulate(steps)


def test_slow_disks_on_all_nodes_make_none_unready():
    async def steps(cluster):
        for machine in cluster.machines:
            machine.file_system.is_stalled = True
        await asyncio.sleep(MAX_PROBE_SECONDS - 2)
        assert [await is_ready(machine) for machine in cluster.machines] == [True] * 3

    simulate(steps)

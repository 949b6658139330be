"""A node without a quorum says so, and the other nodes do not wait for it."""

import asyncio

import pytest

from forkline.rpc.liveness import UNREACHABLE_SECONDS
from tests.simulator.script import OTHER_RECORD, RECORD, run_script


async def measure_call(call):
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    return await call, loop.time() - started_at


@pytest.mark.parametrize("direction", ["inbound", "outbound"])
def test_node_cut_from_its_peers_refuses_at_once_and_serves_after_the_heal(direction):
    async def steps(script):
        a, *peers = script.list_replicas()
        sources, targets = (peers, [a]) if direction == "inbound" else ([a], peers)
        blockage = script.block(None, sources=sources, targets=targets, is_holding=True)
        outcome, seconds = await measure_call(script.client.submit(a, [RECORD]))
        assert (outcome, seconds < UNREACHABLE_SECONDS + 0.3) == ("unavailable", True)
        outcome, seconds = await measure_call(script.client.submit(a, [OTHER_RECORD]))
        assert (outcome, seconds < 0.25) == ("unavailable", True)
        script.unblock(blockage)
        assert await script.client.submit(a, [OTHER_RECORD]) == "ok"

    run_script(steps)


def test_submission_waits_for_peers_that_refuse_connections():
    async def steps(script):
        a, b, c = script.list_replicas()
        b.kill_node()
        c.kill_node()
        submission = script.client.submit(a, [RECORD])
        await asyncio.sleep(UNREACHABLE_SECONDS + 0.4)
        b.start()
        c.start()
        assert await submission == "ok"

    run_script(steps)


def test_seal_avoids_a_reducer_whose_node_ignored_an_append():
    async def steps(script):
        root, a, b = script.list_replicas()
        script.block(None, sources=[root], targets=[a, b])
        assert await script.client.submit(a, [RECORD]) == "ok"
        await asyncio.sleep(0.5)
        outcome, seconds = await measure_call(script.client.seal(a, allow_incomplete=True))
        assert (outcome, seconds < 0.1) == ("ok", True)

    run_script(steps)

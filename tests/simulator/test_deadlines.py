"""Submissions that share an append or a metadata read keep their own deadlines."""

import asyncio

import pytest

from forkline.replication.appender import MAX_REQUESTS_IN_FLIGHT
from tests.simulator.reducers import create_record
from tests.simulator.script import OTHER_RECORD, RECORD, RUN_ID, run_script, wait_one_step


@pytest.mark.parametrize("shared_step", ["append", "routing"])
def test_nearly_expired_submission_does_not_fail_a_fresh_one(shared_step):
    async def steps(script):
        a, _, _ = script.list_replicas()
        if shared_step == "routing":
            a.kill_ingress()
            a.start()
        # A node whose pings are held too would refuse both submissions without waiting.
        kind = "Append" if shared_step == "append" else None
        blockage = script.block(kind, sources=[a], is_holding=True)
        # These time out after 2 s. Until then the next two wait, and so they form one group.
        for number in range(MAX_REQUESTS_IN_FLIGHT if shared_step == "append" else 1):
            script.client.submit(a, [create_record(RUN_ID, 10 + number)])
            await wait_one_step()
        await asyncio.sleep(0.2)
        old = script.client.submit(a, [RECORD])
        await asyncio.sleep(1.4)
        fresh = script.client.submit(a, [OTHER_RECORD])
        await asyncio.sleep(0.8)
        assert (old.done(), fresh.done()) == (True, False)
        script.unblock(blockage)
        assert (await old, await fresh) == ("unavailable", "ok")

    run_script(steps)

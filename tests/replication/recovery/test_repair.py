"""A node that pulls what it has missed."""

import asyncio
from unittest import mock

from forkline.replication import quorum, replica
from tests.simulator.reducers import create_record
from tests.simulator.script import OTHER_RECORD, RECORD, RUN_ID, STEP_SECONDS, run_script


def test_read_does_not_wait_for_the_backlog_of_its_first_reducer(monkeypatch):
    monkeypatch.setattr(replica, "MAX_IN_FLIGHT_BATCH_COUNT", 0)

    async def steps(script):
        a, b, _ = script.list_replicas()
        script.block("Append", targets=[a])
        script.block("FetchBatches", sources=[a], is_holding=True)
        assert await script.client.submit(b, [RECORD]) == "ok"
        assert await asyncio.wait_for(script.client.get_result(b), 2 * STEP_SECONDS) == "ok"

    run_script(steps)


def test_silent_replica_gets_appends_only_when_the_others_are_no_majority():
    async def steps(script):
        a, b, c = script.list_replicas()
        appends = script.block("Append", targets=[a], is_holding=True)
        script.block("Ping", targets=[a], is_holding=True)
        assert await script.client.submit(b, [RECORD]) == "ok"
        await asyncio.sleep(2 * quorum.MAX_SILENCE_SECONDS)
        assert await script.client.submit(b, [OTHER_RECORD]) == "ok"
        assert len(appends.held) == 1
        script.block("Append", targets=[c])
        script.unblock(appends)
        assert await script.client.submit(b, [create_record(RUN_ID, 3)]) == "ok"

    run_script(steps)


def test_isolated_node_stores_nothing():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.block(None, sources=[a], targets=[b, c])
        assert await script.client.submit(a, [RECORD]) != "ok"
        appends = script.block("Append", sources=[a], targets=[a], is_holding=True)
        assert await script.client.submit(a, [OTHER_RECORD]) == "unavailable"
        assert not appends.held

    run_script(steps)


def test_refusal_of_a_recovering_replica_repeats_no_append():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.disable_repair(a)
        await script.restart(a, wipe=True)
        await asyncio.sleep(1)
        appends = script.block("Append", targets=[c], is_holding=True)
        submission = asyncio.ensure_future(script.client.submit(b, [RECORD]))
        await asyncio.sleep(quorum.MAX_PARTIAL_WAIT_SECONDS / 2)
        assert len(appends.held) == 1
        script.unblock(appends)
        assert await submission == "ok"

    run_script(steps)


def test_abandoned_fetches_are_not_repeated_without_bound():
    async def steps(script):
        a, b, _ = script.list_replicas()
        script.block("Append", targets=[a])
        script.block("Ping", sources=[a])
        fetches = script.block("FetchBatches", sources=[a], is_holding=True)
        with mock.patch.object(replica, "FETCH_TIMEOUT_SECONDS", 60):
            assert await script.client.submit(b, [RECORD]) == "ok"
            await asyncio.sleep(20)
        assert len(fetches.held) == 2 * replica.MAX_FETCHES_PER_SOURCE

    run_script(steps)

"""A node that pulls what it has missed."""

import asyncio
from unittest import mock

import pytest

from forkline.replication import quorum, replica
from tests.simulator.disk_steps import empty_disks
from tests.simulator.faults import list_process_names
from tests.simulator.reducers import create_record
from tests.simulator.script import OTHER_RECORD, RECORD, RUN_ID, STEP_SECONDS, run_script
from tests.simulator.steps import create_run, get_problems, seal_run, start_machines, submit_records
from tests.simulator.unchecked_steps import block_messages, get_outcome, simulate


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


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_status_ignores_an_unacknowledged_batch_that_no_node_has(is_disk_lost):
    async def steps(cluster):
        holder, *peers = cluster.machines
        holder_names, peer_names = list_process_names([holder]), list_process_names(peers)
        await create_run(holder)
        await submit_records(holder, [0])
        block_messages(cluster, holder_names, peer_names, "Append")
        block_messages(cluster, peer_names, holder_names, "FetchBatches")
        assert await get_outcome(submit_records(holder, [1])) != "ok"
        await asyncio.sleep(30)
        assert "lack replicas" in str(await get_problems(holder))
        holder.lose_power()
        if is_disk_lost:
            await empty_disks([holder])
        cluster.network.blockages.clear()
        await start_machines([holder])
        await asyncio.sleep(60)
        assert not await get_problems(holder)
        assert len((await seal_run(holder)).records) == (1 if is_disk_lost else 2)

    simulate(steps)


@pytest.mark.parametrize("lost_disk_count", [1, 2])
def test_status_reports_an_acknowledged_batch_that_no_running_node_has(lost_disk_count):
    """With one lost disk, the batch's other holder stays down."""

    async def steps(cluster):
        *holders, lagging = cluster.machines
        holder_names, lagging_names = list_process_names(holders), list_process_names([lagging])
        await create_run(holders[0])
        await submit_records(holders[0], [0])
        block_messages(cluster, holder_names, lagging_names, "Append")
        block_messages(cluster, lagging_names, holder_names, "FetchBatches")
        await submit_records(holders[0], [1])
        await asyncio.sleep(30)
        assert lagging.get_status().under_replicated_run_count == 1
        for holder in holders:
            holder.lose_power()
        await empty_disks(holders[:lost_disk_count])
        cluster.network.blockages.clear()
        await start_machines(holders[:lost_disk_count])
        await asyncio.sleep(60)
        if lost_disk_count == 1:
            assert lagging.get_status().under_replicated_run_count == 1
        else:
            assert "accept-loss" in str(await get_problems(lagging))
        assert await get_outcome(seal_run(lagging)) != "ok"

    simulate(steps)

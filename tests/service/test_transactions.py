"""A transaction that spans several requests is in a read whole, or not at all."""

import asyncio

import pytest

from forkline.replication import appender
from forkline.service import transactions
from forkline.service.background.maintenance import LATE_STREAM_SECONDS
from tests.service.scaling.test_several_groups import route_run, split_groups, spread_run
from tests.simulator.disk_steps import CONVERGENCE_SECONDS
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.reducers import create_record
from tests.simulator.script import RUN_ID, run_script
from tests.simulator.steps import call_ingress, create_run
from tests.simulator.unchecked_steps import delete_run, get_outcome, get_run, simulate

RECORDS = [create_record(RUN_ID, 10, attempt) for attempt in range(3)]


@pytest.fixture(autouse=True)
def store_one_record_in_each_batch(monkeypatch):
    monkeypatch.setattr(appender, "PART_BYTES", 1)
    monkeypatch.setattr(transactions, "READ_AHEAD_BATCHES", 2)


async def stage_parts(script, machines, records=RECORDS):
    """Send each record as a part to its machine, and return the IDs of the parts."""
    part_ids = []
    script.checker.transactions.append(frozenset(records))
    for machine, record in zip(machines, records, strict=True):
        assert await script.client.stage_part(machine, [record], part_ids) == "ok"
    return part_ids


def test_unfinished_transaction_is_invisible_and_blocks_no_seal():
    async def steps(script):
        machines = script.list_replicas()
        await stage_parts(script, machines)
        assert (await get_run(machines[0], RUN_ID)).received_count == 1
        assert await script.client.seal(machines[0]) == "ok"
        assert script.checker.stored.record_count == 1
        await stage_parts(script, machines)
        assert not (await get_run(machines[0], RUN_ID)).has_late_records

    run_script(steps)


def test_commit_needs_neither_the_node_that_took_the_parts_nor_the_metadata_store():
    async def steps(script):
        first, *others = script.list_replicas()
        names = frozenset(list_process_names(script.cluster.machines))
        script.cluster.network.blockages.append(
            Blockage(names, frozenset([METADATA_NAME]), False, None)
        )
        part_ids = await stage_parts(script, [first] * 3)
        first.kill_node()
        hedges = [script.client.commit_parts(machine, RECORDS, part_ids) for machine in others]
        assert await asyncio.gather(*hedges) == ["ok", "ok"]
        script.unblock(*script.cluster.network.blockages)
        await script.restart(first)
        assert await script.client.seal(others[0]) == "ok"
        assert script.checker.stored.record_count == 4

    run_script(steps)


def test_seal_between_two_parts_makes_all_records_late():
    async def steps(script):
        client, machines = script.client, script.list_replicas()
        part_ids = await stage_parts(script, machines[:1], RECORDS[:1])
        assert await client.seal(machines[1]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)  # The archive omits the first part.
        part_ids += await stage_parts(script, machines[1:], RECORDS[1:])
        assert await client.commit_parts(machines[2], RECORDS, part_ids) == "parts_missing"
        assert not (await get_run(machines[0], RUN_ID)).has_late_records
        for _ in range(2):  # The repeated call finds the records in an archived late stream.
            await asyncio.sleep(LATE_STREAM_SECONDS)
            part_ids = await stage_parts(script, machines)
            assert await client.commit_parts(machines[2], RECORDS, part_ids) == "run_sealed"
            assert script.checker.known.late_records == set(RECORDS)

    run_script(steps)


def test_repeated_transaction_of_sealed_records_is_acknowledged_and_opens_no_stream():
    async def steps(script):
        machines = script.list_replicas()
        for _ in range(2):
            part_ids = await stage_parts(script, machines)
            assert await script.client.commit_parts(machines[0], RECORDS, part_ids) == "ok"
            assert await script.client.seal(machines[1]) == "ok"
        assert not script.checker.stored.late_streams

    run_script(steps)


def test_parts_on_several_groups_are_committed_together():
    async def steps(script):
        first, second = await spread_run(script)
        part_ids = await stage_parts(script, [first[0], second[0], first[1]])
        assert len({part_id.split("-")[0] for part_id in part_ids}) == 2
        assert await script.client.commit_parts(first[2], RECORDS, part_ids) == "ok"

    run_script(steps, node_count=6)


def test_parts_are_sent_again_after_the_run_has_left_unreachable_replicas():
    async def steps(script):
        client, (first, second) = script.client, split_groups(script)
        part_ids = await stage_parts(script, first)
        blockage = script.block("FetchBatches", targets=first)
        assert await client.commit_parts(second[0], RECORDS, part_ids) == "unavailable"
        assert await route_run(client, second[0], second) == "ok"
        assert await client.commit_parts(second[0], RECORDS, part_ids) == "parts_missing"
        part_ids = await stage_parts(script, [second[0]] * 3)
        assert await client.commit_parts(second[1], RECORDS, part_ids) == "ok"
        script.unblock(blockage)

    run_script(steps, node_count=6)


def test_quota_stops_a_commit_without_a_visible_part():
    async def steps(script):
        machine = script.list_replicas()[0]
        part_ids = await stage_parts(script, [machine] * 3)
        assert await script.client.commit_parts(machine, RECORDS, part_ids) == "limit_exceeded"
        assert await script.client.seal(machine) == "ok"
        assert script.checker.stored.record_count == 1

    run_script(steps, run_quota_bytes=4 * len(RECORDS[0]))


def test_sealed_batch_set_does_not_grow_with_finished_abandoned_or_refused_transactions():
    async def steps(script):
        client, machine = script.client, script.list_replicas()[0]
        version = script.checker.stored.version
        for _ in range(20):
            part_ids = await stage_parts(script, [machine] * 3)
            absent_ids = [*part_ids, f"0-{bytes(8).hex()}-0-1"]
            assert await client.commit_parts(machine, RECORDS, absent_ids) == "parts_missing"
            part_ids = await stage_parts(script, [machine] * 3)
            assert await client.commit_parts(machine, RECORDS, part_ids) == "ok"
        assert script.checker.stored.version == version
        assert await client.seal(machine) == "ok"
        assert sorted(script.checker.stored.streams[0].manifest.values()) == [[0, 1], [0, 60]]

    run_script(steps)


def test_commits_past_the_limit_of_a_process_are_refused_until_others_end(monkeypatch):
    monkeypatch.setattr(transactions, "MAX_CONCURRENT_COMMITS", 2)

    async def steps(script):
        machine = script.list_replicas()[0]
        part_ids = await stage_parts(script, [machine] * 3)
        for _ in range(2):
            commits = [script.client.commit_parts(machine, RECORDS, part_ids) for _ in range(2)]
            assert await asyncio.gather(*commits) == ["ok", "overloaded"]

    run_script(steps)


def test_commit_to_a_deleted_run_says_so():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await create_run(first, RUN_ID)
        records = [create_record(RUN_ID, 0)]
        # The node that stages the part then has the run cached as open.
        part_id = await call_ingress(second, lambda i: i.runs.stage_part(RUN_ID, records))
        await delete_run(first, RUN_ID)
        await asyncio.sleep(3)
        commit = call_ingress(second, lambda ingress: ingress.runs.commit_parts(RUN_ID, [part_id]))
        assert (await get_outcome(commit)).startswith("run_deleted")

    simulate(steps)


def test_commit_of_many_small_parts_ends_within_the_timeout(monkeypatch):
    monkeypatch.undo()

    async def stage_records(ingress):
        records = (create_record(RUN_ID, number) for number in range(400))
        return await asyncio.gather(*(ingress.runs.stage_part(RUN_ID, [item]) for item in records))

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine, RUN_ID)
        part_ids = await call_ingress(machine, stage_records)
        for item in cluster.machines:  # as busy as beside the submissions of another run
            item.file_system.latency_seconds = 0.03
        commit = call_ingress(machine, lambda ingress: ingress.runs.commit_parts(RUN_ID, part_ids))
        assert await get_outcome(commit) == "ok"

    simulate(steps, request_timeout_seconds=2)

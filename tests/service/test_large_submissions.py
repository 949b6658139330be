"""A submission that is stored in several batches is in a read whole, or not at all."""

import asyncio

import pytest

from forkline.replication import appender
from forkline.replication.replica_messages import ListOpenStreams, PeekStream
from forkline.service.background.maintenance import LATE_STREAM_SECONDS
from forkline.storage.batch_sets import (
    MAX_TRANSACTION_BATCHES,
    build_transaction_origin,
    omit_unfinished_transactions,
)
from tests.simulator.cluster_client import read_export
from tests.simulator.disk_steps import CONVERGENCE_SECONDS, swap_volumes
from tests.simulator.reducers import create_record
from tests.simulator.script import RECORD, RUN_ID, run_script, wait_one_step
from tests.simulator.steps import call_ingress
from tests.simulator.unchecked_steps import get_run

RECORDS = [create_record(RUN_ID, number) for number in range(10, 13)]


@pytest.fixture
def start_transaction(monkeypatch):
    """A function that submits `RECORDS`, one in each batch, and holds the second batch."""
    monkeypatch.setattr(appender, "PART_BYTES", 1)
    build_batch = appender.Appender._build_batch

    async def start(script, machine):
        blockages = []

        def build_and_hold(self, writer, submissions):
            if len(submissions[0].parts) == 2 and not blockages:
                blockages.append(script.block("Append", sources=[machine], is_holding=True))
            return build_batch(self, writer, submissions)

        monkeypatch.setattr(appender.Appender, "_build_batch", build_and_hold)
        request = script.client.submit(machine, RECORDS)
        await wait_one_step()
        while not (blockages or request.done()):  # a late stream can take longer to open
            await wait_one_step()
        return request, blockages[0]

    return start


def test_crash_of_the_ingress_leaves_no_part_in_the_run(start_transaction):
    async def steps(script):
        a, b, _ = script.list_replicas()
        _, blockage = await start_transaction(script, a)
        await script.restart(a)
        script.unblock(blockage)
        assert await script.client.submit(b, [RECORD]) == "ok"
        assert await script.client.get_result(b) == "ok"
        assert await script.client.seal(b) == "ok"
        assert script.checker.stored.record_count == 2

    run_script(steps)


def test_seal_between_two_parts_makes_all_records_late(start_transaction):
    async def steps(script):
        a, b, _ = script.list_replicas()
        request, blockage = await start_transaction(script, a)
        assert await script.client.seal(b) == "ok"
        script.unblock(blockage)
        assert await request == "run_sealed"
        assert script.checker.stored.record_count == 1

    run_script(steps)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_run_has_late_records_only_if_it_exports_some(start_transaction, is_interrupted):
    async def steps(script):
        first, second, _ = script.list_replicas()
        assert await script.client.seal(first) == "ok"
        request, blockage = await start_transaction(script, first)
        if is_interrupted:
            await script.restart(first)
        script.unblock(blockage)
        if not is_interrupted:
            assert await request == "run_sealed"
        for delay_seconds in 0, 2 * LATE_STREAM_SECONDS:  # the late stream is open, then archived
            await asyncio.sleep(delay_seconds)
            run = await get_run(second, RUN_ID)
            records = await call_ingress(second, lambda i: read_export(i.runs, RUN_ID, late=True))
            assert run.has_late_records == bool(records) == (not is_interrupted)
        assert await script.client.submit(second, RECORDS) == "run_sealed"
        assert (await get_run(second, RUN_ID)).has_late_records

    run_script(steps)


def test_timeout_between_two_parts_is_an_unknown_outcome_that_a_retry_resolves(start_transaction):
    async def steps(script):
        a, b, _ = script.list_replicas()
        request, blockage = await start_transaction(script, a)
        assert await request == "unavailable"
        script.unblock(blockage)
        await asyncio.sleep(1)
        retries = [script.client.submit(a, records) for records in (RECORDS, [RECORD], RECORDS)]
        assert await asyncio.gather(*retries) == ["ok"] * 3
        assert await script.client.seal(b) == "ok"
        assert script.checker.stored.record_count == 5
        assert [3, 9] in script.checker.stored.streams[0].manifest.values()

    run_script(steps)


def test_only_whole_transactions_are_selected():
    writer_origin = bytes(16)
    pairs, triples = (build_transaction_origin(writer_origin, count) for count in (2, 3))
    batches = {writer_origin: [1, 2], pairs: [1, 3], triples: [0, 4, 5, 11, 12, 14]}
    assert omit_unfinished_transactions(batches) == {writer_origin: [1, 2], triples: [0, 3, 6, 9]}


@pytest.mark.parametrize("count", [255, 256, 257, MAX_TRANSACTION_BATCHES])
def test_origin_states_the_length_of_a_long_transaction(count):
    origin = build_transaction_origin(bytes(16), count)
    assert omit_unfinished_transactions({origin: [0, 2 * count - 1]}) == {origin: [0, count]}


def test_reducers_are_not_given_an_unfinished_transaction_to_index(start_transaction):
    async def steps(script):
        a, b, _ = script.list_replicas()
        handlers = script.cluster.network.servers[b.replica_name].handlers
        peek = PeekStream(script.checker.stored.primary_stream.stream_id)
        expected = (await handlers[PeekStream](peek)).batches
        await start_transaction(script, a)
        [listed] = await handlers[ListOpenStreams](ListOpenStreams(0))
        assert listed.batches == (await handlers[PeekStream](peek)).batches == expected
        await script.restart(a)

    run_script(steps)


def test_log_with_an_unfinished_transaction_rebuilds_the_archive(start_transaction):
    async def steps(script):
        a, b, _ = replicas = script.list_replicas()
        await start_transaction(script, a)
        await script.restart(a)
        volumes = [machine.file_system.export_volume() for machine in replicas]
        assert await script.client.seal(b) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert script.checker.stored.streams[0].state == "archived"
        await swap_volumes(replicas, volumes)

    run_script(steps)

"""Submissions: their deadlines, their late streams, and replies without a reduce or etcd."""

import asyncio
from unittest import mock

import pytest

from forkline.errors import RunSealedError
from forkline.replication.appender import MAX_REQUESTS_IN_FLIGHT
from forkline.service.background import maintenance
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.reducers import create_record
from tests.simulator.script import (
    FIRST_RECORD,
    OTHER_RECORD,
    RECORD,
    RUN_ID,
    check_race,
    run_script,
    wait_one_step,
)
from tests.simulator.steps import submit_records
from tests.simulator.unchecked_steps import create_sealed_run, simulate


def test_retry_is_acknowledged_while_the_seal_and_a_late_record_wait_for_the_reduce():
    async def steps(script):
        a, b, _ = script.list_replicas()
        blockage = script.block("ComputeDocument", is_holding=True)
        seal = script.client.seal(a, allow_incomplete=True)
        await wait_one_step()
        late = script.client.submit(b, [RECORD])
        await wait_one_step()
        assert await script.client.submit(b, [FIRST_RECORD]) == "ok"
        assert (seal.done(), late.done()) == (False, False)
        script.unblock(blockage)
        assert (await seal, await late) == ("ok", "run_sealed")

    run_script(steps)


def test_batch_that_a_losing_sealer_has_written_back_does_not_answer_a_retry():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.disable_repair(a, b, c)
        script.block("Append", targets=[b, c])
        script.client.submit(a, [RECORD])
        await wait_one_step()
        a.kill_ingress()
        a.start()
        script.block("ListBatches", sources=[b], targets=[a])
        script.block("ListBatches", sources=[a], targets=[c])
        script.block("ListBeforeFence", targets=[c])
        script.block("ComputeDocument", sources=[a, c])
        winner_reduce = script.block("ComputeDocument", sources=[b], is_holding=True)
        winner = script.client.seal(b, allow_incomplete=True)
        await wait_one_step()
        script.client.seal(a, allow_incomplete=True)
        await wait_one_step()
        retry = script.client.submit(a, [RECORD])
        await wait_one_step()
        script.unblock(winner_reduce)
        assert await winner == "ok"
        script.unblock(*script.cluster.network.blockages)
        assert await retry != "ok"

    check_race(steps, "trust_batches_after_fence")


@pytest.mark.parametrize("node_count", [3, 6])
def test_first_submission_of_a_process_does_not_wait_for_the_metadata_store(node_count):
    async def steps(script):
        machines = script.cluster.machines
        for machine in machines:
            machine.kill_ingress()
            machine.start()
        await wait_one_step()
        process_names = frozenset(list_process_names(machines))
        blockage = Blockage(process_names, frozenset([METADATA_NAME]), is_holding=True)
        script.cluster.network.blockages.append(blockage)
        requests = [script.client.submit(machine, [RECORD]) for machine in machines]
        await asyncio.sleep(0.25)
        assert [request.done() and request.result() for request in requests] == ["ok"] * node_count

    run_script(steps, node_count)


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


def test_wrong_clock_neither_multiplies_late_streams_nor_shrinks_their_quota():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        with mock.patch.multiple(maintenance, **lifetimes):
            first.clock_offset_seconds = -2 * 86_400
            for number in range(1, 9):
                with pytest.raises(RunSealedError):
                    await submit_records(first, [number])
                await asyncio.sleep(3)
            first.clock_offset_seconds = 0
            for start in range(100, 400, 50):
                with pytest.raises(RunSealedError):
                    await submit_records(first, range(start, start + 50))
            assert first.get_status().archive_count == 1

    # Production's values, which a simulation reduces.
    names = "LATE_STREAM_SECONDS", "MAX_LATE_STREAM_SECONDS"
    lifetimes = {name: getattr(maintenance, name) for name in names}
    simulate(steps, run_quota_bytes=40_000)  # 1,000 simulated records

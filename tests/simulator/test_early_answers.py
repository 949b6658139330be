"""Submissions that are answered without the reduce, or without the metadata store."""

import asyncio

import pytest

from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.script import (
    FIRST_RECORD,
    RECORD,
    check_race,
    run_script,
    wait_one_step,
)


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

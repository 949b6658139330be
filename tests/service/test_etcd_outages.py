"""In an etcd outage, open runs accept records at every node, and sealed results are served."""

import asyncio
import functools
import itertools
import json
import math

import pytest

from forkline.metadata.registry import RUNS_PREFIX
from tests.simulator.steps import EMPTY_STORE, RUN_ID, call_ingress, create_run, submit_records
from tests.simulator.unchecked_steps import (
    block_messages,
    create_sealed_run,
    disconnect_store,
    get_outcome,
    get_result,
    set_draining,
    simulate,
    stop_cleanly,
)


async def interrupt_drain(cluster, node_name, commit_count):
    """Drain the node, and begin an outage at that commit of the run, or else after the drain."""
    commit = cluster.metadata.commit

    def commit_and_count(expected_revisions, writes):
        nonlocal commit_count
        revision = commit(expected_revisions, writes)
        if revision and RUNS_PREFIX + RUN_ID in writes:
            commit_count -= 1
            if commit_count == 0:
                disconnect_store(cluster, cluster.machines)
        return revision

    cluster.metadata.commit = commit_and_count
    await get_outcome(set_draining(cluster.machines[0], node_name, True))
    await asyncio.sleep(10)
    disconnect_store(cluster, cluster.machines)


async def assert_served_everywhere(cluster, send_request):
    for machine in cluster.machines:
        outcome = await get_outcome(send_request(machine))
        assert outcome == "ok", f"{machine.node_name}: {outcome}"


def test_open_run_accepts_records_if_the_outage_interrupts_its_evacuation():
    async def steps(commit_count, cluster):
        names = await create_run(cluster.machines[0])
        for machine in cluster.machines:
            await submit_records(machine, [0])
        await interrupt_drain(cluster, names[0], commit_count)
        await assert_served_everywhere(cluster, lambda machine: submit_records(machine, [1]))

    for commit_count in (*range(1, 8), math.inf):
        simulate(functools.partial(steps, commit_count), node_count=6)


def test_sealed_result_is_served_if_the_outage_interrupts_a_handoff():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        drained, other, _ = (cluster.nodes[name] for name in cluster.list_homes(RUN_ID)[0].names)
        await set_draining(other, drained.node_name, True)
        # its last poll precedes the handoff's last commit
        disconnect_store(cluster, [drained])
        await asyncio.sleep(15)
        disconnect_store(cluster, cluster.machines)
        await assert_served_everywhere(cluster, get_result)

    simulate(steps, node_count=6)


def test_node_without_etcd_accepts_records_after_a_label_edit():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await asyncio.sleep(2)
        disconnect_store(cluster, [third])
        await call_ingress(first, lambda i: i.runs.edit_labels(RUN_ID, {"stage": "2"}))
        await asyncio.sleep(2)
        # The first majority then includes the node's own copy, as on a real network.
        block_messages(cluster, [third.replica_name], [second.replica_name], "ReadCopy")
        outcome = await get_outcome(submit_records(third, [0]))
        assert outcome == "ok", outcome

    simulate(steps)


def test_large_submission_finds_the_score_policy_of_an_unseen_run():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await create_run(first)
        await asyncio.sleep(2)
        disconnect_store(cluster, cluster.machines)
        outcome = await get_outcome(call_ingress(second, lambda i: i.runs.get_score_policy(RUN_ID)))
        assert outcome == "ok", outcome

    simulate(steps)


@pytest.mark.parametrize("is_emptied", [False, True])
def test_unseen_open_run_is_read_at_every_node(is_emptied):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await submit_records(cluster.machines[0], [0, 1])
        await asyncio.sleep(2)
        if is_emptied:
            cluster.replace_store(EMPTY_STORE)
        else:
            disconnect_store(cluster, cluster.machines)
        await asyncio.sleep(3)
        for machine in cluster.machines:
            assert json.loads(await get_result(machine))["record_count"] == 2

    simulate(steps, node_count=6)


def test_unseen_run_accepts_records_while_etcd_is_empty():
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await asyncio.sleep(2)
        cluster.replace_store(EMPTY_STORE)
        await asyncio.sleep(3)
        await assert_served_everywhere(cluster, lambda machine: submit_records(machine, [0]))

    simulate(steps)


def test_sealed_result_is_served_if_the_outage_follows_a_clean_restart():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        restarted = cluster.machines[1:]
        await stop_cleanly(restarted)
        for machine in restarted:
            machine.start()
            while not machine.get_status():
                await asyncio.sleep(0.0001)
            disconnect_store(cluster, [machine])
        disconnect_store(cluster, cluster.machines)
        await assert_served_everywhere(cluster, get_result)

    simulate(steps)


@pytest.mark.parametrize("delay_seconds", [step / 20 for step in range(24)])
def test_every_run_is_served_if_the_outage_begins_at_any_time_of_a_drain(delay_seconds):
    async def steps(cluster):
        first, numbers = cluster.machines[0], range(4)
        for number in numbers:
            await create_run(first, f"open-{number}")
        await asyncio.gather(*(create_sealed_run(first, f"sealed-{number}") for number in numbers))
        drain = asyncio.create_task(get_outcome(set_draining(first, first.node_name, True)))
        await asyncio.sleep(delay_seconds)
        disconnect_store(cluster, cluster.machines)
        await drain
        for number, machine in itertools.product(numbers, cluster.machines):
            assert await get_outcome(submit_records(machine, [0], f"open-{number}")) == "ok"
            assert await get_outcome(get_result(machine, f"sealed-{number}")) == "ok"

    simulate(steps, node_count=6)


def test_open_runs_accept_records_before_a_handoff_has_copied_them():
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [f"open-{number}" for number in range(8)]
        for run_id in run_ids:
            await create_run(first, run_id)
        for _ in range(3):
            cluster.add_node()
        names = [machine.replica_name for machine in cluster.machines]
        block_messages(cluster, names, names, "CopySlots")
        await asyncio.sleep(10)
        assert any(len(cluster.list_homes(run_id)) == 2 for run_id in run_ids)
        disconnect_store(cluster, cluster.machines)
        for run_id, machine in itertools.product(run_ids, cluster.machines):
            assert await get_outcome(submit_records(machine, [0], run_id)) == "ok"

    simulate(steps)

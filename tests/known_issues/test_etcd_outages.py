"""In an etcd outage, open runs accept records at every node, and sealed results are served."""

import asyncio
import functools
import math
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import httpx

from forkline.metadata.registry import RUNS_PREFIX
from tests.cluster.helpers import generate_records, send_request, wait_until
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    EMPTY_STORE,
    RUN_ID,
    call_ingress,
    create_run,
    submit_records,
)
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
        assert_correct(outcome == "ok", f"{machine.node_name}: {outcome}")


@xfail_with_trigger("a run cannot be recalled while the copies of its evacuation differ")
def test_open_run_accepts_records_if_the_outage_interrupts_its_evacuation(has_trigger):
    async def steps(commit_count, cluster):
        names = await create_run(cluster.machines[0])
        for machine in cluster.machines:
            await submit_records(machine, [0])
        await interrupt_drain(cluster, names[0], commit_count)
        await assert_served_everywhere(cluster, lambda machine: submit_records(machine, [1]))

    for commit_count in range(1, 8) if has_trigger else [math.inf]:
        simulate(functools.partial(steps, commit_count), node_count=6)


@xfail_with_trigger(
    "a node that has missed the end of a handoff cannot learn the layout from peers"
)
def test_sealed_result_is_served_if_the_outage_interrupts_a_handoff(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        drained, other, _ = (cluster.nodes[name] for name in cluster.list_homes(RUN_ID)[0].names)
        await set_draining(other, drained.node_name, True)
        if has_trigger:  # its last poll precedes the handoff's last commit
            disconnect_store(cluster, [drained])
        await asyncio.sleep(15)
        disconnect_store(cluster, cluster.machines)
        await assert_served_everywhere(cluster, get_result)

    simulate(steps, node_count=6)


@xfail_with_trigger("the recall of an open run requires equal copies, the node's own included")
def test_node_without_etcd_accepts_records_after_a_label_edit(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await asyncio.sleep(2)
        disconnect_store(cluster, [third])
        if has_trigger:
            await call_ingress(first, lambda i: i.runs.edit_labels(RUN_ID, {"stage": "2"}))
        await asyncio.sleep(2)
        # The first majority then includes the node's own copy, as on a real network.
        block_messages(cluster, [third.replica_name], [second.replica_name], "ReadCopy")
        outcome = await get_outcome(submit_records(third, [0]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("the score policy for a request of several parts is read from etcd alone")
def test_large_submission_finds_the_score_policy_of_an_unseen_run(has_trigger):
    async def steps(cluster):
        first, second, _ = cluster.machines
        await create_run(first)
        await asyncio.sleep(2)
        if has_trigger:
            disconnect_store(cluster, cluster.machines)
        outcome = await get_outcome(call_ingress(second, lambda i: i.runs.get_score_policy(RUN_ID)))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("a witness that refuses the store also refuses a value that it has stored")
def test_unseen_run_accepts_records_while_etcd_is_empty(has_trigger):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await asyncio.sleep(2)
        if has_trigger:
            cluster.replace_store(EMPTY_STORE)
        else:
            disconnect_store(cluster, cluster.machines)
        await asyncio.sleep(3)
        await assert_served_everywhere(cluster, lambda machine: submit_records(machine, [0]))

    simulate(steps)


@xfail_with_trigger("a restarted replica recalls no run until it has compared its runs with etcd")
def test_sealed_result_is_served_if_the_outage_follows_a_clean_restart(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        restarted = cluster.machines[1:]
        await stop_cleanly(restarted)
        for machine in restarted:
            machine.start()
            while not machine.get_status():
                await asyncio.sleep(0.0001)
            await asyncio.sleep(0 if has_trigger else 3)
            disconnect_store(cluster, [machine])
        disconnect_store(cluster, cluster.machines)
        await assert_served_everywhere(cluster, get_result)

    simulate(steps)


@xfail_with_trigger("a restarted ingress waits for etcd while its listener takes connections")
def test_node_accepts_records_after_one_of_its_ingress_processes_died(start_cluster, has_trigger):
    def submit_record(record):
        try:
            path = "/v1/runs/r/records"
            return send_request(node, "POST", path, json=record, timeout=10).status_code
        except httpx.TimeoutException:
            return "timeout"

    cluster = start_cluster(1, metadata="etcd", node_arguments=["--ingress-count=2"])
    [node], [etcd] = cluster.nodes, cluster.metadata.etcd_members
    # The kernel chooses a listener for each connection, so one gets none with probability 2**-40.
    records = generate_records(40)
    send_request(node, "PUT", "/v1/runs/r").raise_for_status()
    for record in records:
        send_request(node, "POST", "/v1/runs/r/records", json=record).raise_for_status()
    etcd.kill()
    if has_trigger:
        pid = cluster.read_role_pids(0)["ingress-0"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: cluster.read_role_pids(0)["ingress-0"] != pid, "the ingress has exited")
    with ThreadPoolExecutor(len(records)) as executor:
        statuses = set(executor.map(submit_record, records))
    assert_correct(statuses == {200}, statuses)

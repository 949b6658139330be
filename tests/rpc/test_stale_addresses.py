"""A cached connection, address or run ends when its source changes or stops answering."""

import asyncio

import pytest

from tests.simulator.steps import RUN_ID, create_run, remove_node, submit_records
from tests.simulator.unchecked_steps import (
    disconnect_store,
    get_outcome,
    get_run,
    get_stored_run,
    move_run,
    set_draining,
    simulate,
    start_at_new_address,
    stop_cleanly,
)


async def restart_at_new_address(cluster, machine):
    await stop_cleanly([machine])
    await start_at_new_address(cluster, machine.node_name, machine.file_system.export_volume())


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
def test_idle_run_accepts_records_after_two_of_its_nodes_were_retired(is_removed, has_outage):
    async def steps(cluster):
        names = await create_run(cluster.machines[0])
        remaining = cluster.nodes[names[-1]]
        await submit_records(remaining, [0])
        for name in names[:2]:
            await set_draining(remaining, name, True)
            await asyncio.sleep(15)
            await stop_cleanly([cluster.nodes.pop(name)])
            if is_removed:
                await remove_node(remaining, name)
            await asyncio.sleep(5)
        if has_outage:
            disconnect_store(cluster, cluster.machines)
        outcome = await get_outcome(submit_records(remaining, [1]))
        assert outcome == "ok", outcome

    simulate(steps, node_count=5)


def test_idle_ingress_reaches_restarted_peers_in_an_etcd_outage():
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        for machine in others:
            await restart_at_new_address(cluster, machine)
        disconnect_store(cluster, cluster.machines)
        outcome = await get_outcome(submit_records(first, [1]))
        assert outcome == "ok", outcome

    simulate(steps)


def test_node_without_etcd_reaches_peers_that_restart_meanwhile():
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        disconnect_store(cluster, [first])
        for machine in others:
            await restart_at_new_address(cluster, machine)
        assert await get_outcome(submit_records(first, [0])) == "ok"

    simulate(steps)


def test_urls_of_a_moved_run_follow_a_replaced_host():
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await move_run(cluster.machines[0])
        [stream] = get_stored_run(cluster).routed_streams
        observer, replaced, _ = (cluster.nodes[name] for name in stream.replicas)
        await submit_records(observer, [0])
        await restart_at_new_address(cluster, replaced)
        for number in range(1, 4):
            expected_urls = (await get_run(observer)).urls
            await submit_records(observer, [number])
            await asyncio.sleep(3)
        urls = observer.ingress.runs.moved_urls[RUN_ID].split(",")
        assert set(urls) <= set(expected_urls), f"{urls=}, {expected_urls=}"

    simulate(steps, node_count=4)

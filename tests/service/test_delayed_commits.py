"""A commit that opens a stream or registers a node, delayed across a change of the nodes."""

import asyncio

from forkline.metadata.registry import NODES_PREFIX, RUNS_PREFIX
from forkline.schema import RunConfig
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.progress import list_nodes
from tests.simulator.steps import (
    RUN_ID,
    create_run,
    delete_files,
    get_problems,
    remove_node,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import block_messages, get_outcome, simulate


def hold_commits(cluster, process_name):
    return block_messages(cluster, [process_name], [METADATA_NAME], "commit", is_holding=True)


async def delay_creation(cluster, machine):
    """Return a function that lets the commit of a creation's only attempt reach the store."""
    blockage = hold_commits(cluster, machine.ingress_name)
    machine.ingress.loop.create_task(machine.ingress.runs.create_run(RUN_ID, RunConfig()))
    await asyncio.sleep(0.2)
    machine.kill_ingress()
    machine.start()

    async def finish_creation():
        assert RUNS_PREFIX + RUN_ID not in cluster.metadata.entries
        cluster.network.unblock(blockage)
        await asyncio.sleep(0.05)

    return finish_creation


async def assert_run_serves(machine):
    await create_run(machine)
    await submit_records(machine, [0])
    assert (await seal_run(machine)).lost_disks == []
    await asyncio.sleep(5)
    assert await get_problems(machine) == []


def test_creation_that_is_delayed_across_two_disk_replacements_needs_no_operator():
    async def steps(cluster):
        *replaced_machines, third = cluster.machines
        finish_creation = await delay_creation(cluster, third)
        for machine in replaced_machines:
            delete_files(machine, "")
            await start_machines([machine])
        await finish_creation()
        await assert_run_serves(third)

    simulate(steps)


async def plan_run_on_destroyed_nodes(cluster):
    finish_creation = await delay_creation(cluster, cluster.machines[2])
    await start_machines([cluster.add_node() for _ in range(3)])
    for machine in cluster.machines[:2]:
        machine.lose_power()
    return finish_creation


def test_creation_that_is_delayed_across_two_removals_needs_no_operator():
    async def steps(cluster):
        finish_creation = await plan_run_on_destroyed_nodes(cluster)
        for name in "n0", "n1":
            await remove_node(cluster.machines[3], name)
        await asyncio.sleep(3)
        await finish_creation()
        await assert_run_serves(cluster.machines[3])

    simulate(steps)


def test_removals_that_are_delayed_across_a_creation_leave_the_run_its_majority():
    async def steps(cluster):
        finish_creation = await plan_run_on_destroyed_nodes(cluster)
        machines = dict(zip(("n0", "n1"), cluster.machines[3:], strict=False))
        blockages = [hold_commits(cluster, machine.ingress_name) for machine in machines.values()]
        removals = asyncio.gather(*(get_outcome(remove_node(m, n)) for n, m in machines.items()))
        await asyncio.sleep(0.1)
        await finish_creation()
        for blockage in blockages:
            cluster.network.unblock(blockage)
        await removals
        await asyncio.sleep(0.1)
        assert len(list_nodes(cluster, "removed")) == 1

    simulate(steps)


def test_destroyed_node_does_not_register_after_its_removal_has_found_no_such_node():
    async def steps(cluster):
        first, machine = cluster.machines[0], cluster.add_node()
        blockage = hold_commits(cluster, machine.replica_name)
        await asyncio.sleep(0.5)
        machine.lose_power()
        assert (await get_outcome(remove_node(first, machine.node_name))).startswith("not_found")
        cluster.network.unblock(blockage)
        await asyncio.sleep(1)
        assert NODES_PREFIX + machine.node_name not in cluster.metadata.entries

    simulate(steps)

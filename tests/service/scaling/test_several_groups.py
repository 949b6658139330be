"""A run on several groups, step by step: six nodes, and two groups of three.

After its steps, each script seals the run, waits for its archives and reads everything back.
"""

import asyncio
import functools
import itertools

import pytest

from forkline.metadata.group_layout import Layout
from forkline.metadata.model import decode_value
from forkline.metadata.registry import LAYOUT_KEY, RUNS_PREFIX, _decode_run
from forkline.rpc.transport import Endpoint
from forkline.schema import RunConfig
from forkline.service.cluster_service import ClusterService
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.client import RunClient, start_request
from tests.simulator.cluster import Machine
from tests.simulator.disk_steps import (
    CONVERGENCE_SECONDS,
    EMPTY_VOLUME,
    empty_disks,
    isolate_machines,
    start_successor,
    swap_volumes,
)
from tests.simulator.reducers import create_record
from tests.simulator.script import (
    FIRST_RECORD,
    OTHER_RECORD,
    RECORD,
    Script,
    check_race,
    run_script,
    wait_one_step,
)
from tests.simulator.store_faults import bring_online

NODE_COUNT = 6
STEP_SECONDS = 0.004  # about one call with an fsync


def split_groups(script: Script, client: RunClient | None = None) -> list[list[Machine]]:
    """Return the machines of the run's first group, and the others."""
    names = (client or script.client).checker.stored.streams[0].replicas
    machines = script.cluster.nodes.values()
    return [[m for m in machines if (m.node_name in names) == is_own] for is_own in (True, False)]


def route_run(client: RunClient, machine: Machine, *groups: list[Machine]) -> asyncio.Future[str]:
    return client.route_run(machine, [tuple(sorted(m.node_name for m in g)) for g in groups])


async def spread_run(script: Script) -> list[list[Machine]]:
    """Route the run to both groups, and store `RECORD` in the second one alone."""
    first, second = split_groups(script)
    assert await route_run(script.client, second[0], first, second) == "ok"
    assert await script.client.get_run(second[0]) == "ok"
    assert await script.client.submit(second[0], [RECORD]) == "ok"
    return [first, second]


async def create_run_outside_its_home(script: Script) -> RunClient:
    """Return an open run whose first group is not its home group."""
    layout = decode_value(script.cluster.metadata.entries[LAYOUT_KEY].value, Layout)
    while True:
        client = RunClient(script.cluster, f"run{len(script.cluster.checker.runs)}", RunConfig())
        assert await client.create_run(script.cluster.machines[0]) == "ok"
        if not layout.is_home(client.checker.stored.streams[0].replicas[0], client.run_id):
            return client
        await progress.finish_run(script.cluster, client)


def test_cached_run_cannot_hide_a_stream():
    async def steps(script):
        first, _ = await spread_run(script)
        assert await script.client.get_result(first[0]) == "ok"

    check_race(steps, "ignore_placement_version", NODE_COUNT)


def test_replaced_process_cannot_hide_a_stream():
    """The new disk of `a` and `b` confirm the stream. The old `a` and `c` never hear of it."""

    async def steps(script):
        client = await create_run_outside_its_home(script)
        (a, _, c), second = split_groups(script, client)
        assert await client.create_run(c) == "ok"
        start_successor(script, a, EMPTY_VOLUME)
        isolate_machines(script, [a, c])
        await asyncio.sleep(CONVERGENCE_SECONDS)
        await route_run(client, second[0], second)
        await client.get_run(second[0])
        await client.submit(second[0], [create_record(client.run_id, 0)])
        assert await client.get_result(c) == "ok"
        script.unblock(*script.cluster.network.blockages)
        await progress.finish_run(script.cluster, client)

    check_race(steps, "route_without_announcement", NODE_COUNT)


def test_seal_fences_every_stream():
    async def steps(script):
        first, second = await spread_run(script)
        assert await script.client.seal(first[0]) == "ok"
        assert await script.client.submit(second[0], [OTHER_RECORD]) == "run_sealed"

    check_race(steps, "seal_primary_stream_only", NODE_COUNT)


def test_retry_in_another_stream_is_not_late():
    async def steps(script):
        first, second = await spread_run(script)
        assert await script.client.submit(second[0], [FIRST_RECORD]) == "ok"
        assert await script.client.seal(first[0]) == "ok"
        assert await script.client.submit(first[0], [RECORD, FIRST_RECORD]) == "ok"

    check_race(steps, "look_up_primary_stream_only", NODE_COUNT)


def test_auto_seal_counts_the_union():
    async def steps(script):
        client = RunClient(script.cluster, "auto", RunConfig(expected_workers=3, auto_seal=True))
        assert await client.create_run(script.cluster.machines[0]) == "ok"
        first, second = split_groups(script, client)
        assert await route_run(client, second[0], first, second) == "ok"
        records = [create_record("auto", number) for number in range(3)]
        for machine in first[0], second[0]:
            assert await client.get_run(machine) == "ok"
            assert await client.submit(machine, records[:1]) == "ok"
        assert await client.submit(first[0], records[1:2]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert client.checker.stored.state == "open"
        assert await client.submit(second[0], records[2:]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        require(client.checker.stored.state == "sealed", "a complete run stays open")

    check_race(steps, "auto_seal_by_one_stream", NODE_COUNT)


def test_lost_group_blocks_reads_until_its_loss_is_accepted():
    async def steps(script):
        first, second = await spread_run(script)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        volumes = await empty_disks(second)
        for request in script.client.get_result, script.client.seal:
            assert await request(first[0]) == "unavailable"
        await swap_volumes(second, volumes)
        assert await script.client.get_result(first[0]) == "ok"
        await empty_disks(second)
        assert await script.client.accept_loss(first[0]) == "ok"
        assert await script.client.seal(first[0]) == "ok"
        assert script.checker.sealed_records == {FIRST_RECORD}

    check_race(steps, "report_primary_losses_only", NODE_COUNT)


def test_hedge_delay_follows_the_size_of_the_whole_run():
    async def steps(script):
        first, _ = await spread_run(script)
        dispatcher = first[0].ingress.runs._reducers._dispatcher
        stream, endpoints = script.checker.stored.primary_stream, [Endpoint(first[1].node_name)]

        async def count_records(_):
            return str(await dispatcher._count_records(stream, endpoints))

        assert await start_request(script.cluster, first[0], count_records, "count") == "2"

    run_script(steps, NODE_COUNT)


def test_no_stream_is_added_on_a_group_with_a_node_down():
    async def steps(script):
        first, second = split_groups(script)
        second[0].kill_node()
        assert await route_run(script.client, first[0], first, second) == "unavailable"
        assert len(script.checker.stored.streams) == 1
        second[0].start()

    run_script(steps, NODE_COUNT)


def test_drain_moves_an_open_run_and_fails_no_call():
    async def steps(script):
        (drained, *_), second = split_groups(script)
        await progress.run_operation(
            script.cluster, ClusterService.set_draining, drained.node_name, True
        )
        for number, machine in zip(range(10, 110), itertools.cycle(script.cluster.machines)):
            assert await script.client.submit(machine, [create_record("run", number)]) == "ok"
            assert await script.client.get_result(machine) == "ok"
            await wait_one_step()
        assert script.checker.stored.state == "open"
        assert not script.checker.stored.has_replica(drained.node_name)
        drained.lose_power()
        assert await script.client.export_records(second[0]) == "ok"
        drained.start()

    run_script(steps, NODE_COUNT)


async def drain_group(script: Script, client: RunClient, machines: list[Machine]) -> None:
    for machine in machines:
        await progress.run_operation(
            script.cluster, ClusterService.set_draining, machine.node_name, True
        )
    await progress.wait_until_resolved(
        lambda: next(
            (m.host for m in machines if client.checker.stored.has_replica(m.node_name)), None
        )
    )
    await asyncio.sleep(CONVERGENCE_SECONDS)


@pytest.mark.parametrize("is_first_version", [False, True])
def test_delayed_value_does_not_bring_back_a_run_that_has_left_the_node(is_first_version):
    async def steps(script):
        client = await create_run_outside_its_home(script)
        drained = split_groups(script, client)[0][0]
        assert is_first_version or await client.pin_run(drained) == "ok"
        entry = script.cluster.metadata.entries[RUNS_PREFIX + client.run_id]
        delayed = _decode_run(entry)
        await drain_group(script, client, [drained])

        async def send_delayed_value(ingress):
            confirmed_runs = ingress.runs._lifecycle.runs
            await confirmed_runs._send_to_replicas(delayed.primary_stream, delayed, None)
            return "ok"

        assert await start_request(script.cluster, drained, send_delayed_value, "delayed") == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert drained.get_status().open_run_count == 0
        await progress.finish_run(script.cluster, client)

    run_script(steps, NODE_COUNT)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_idle_ingress_finds_a_run_whose_earlier_nodes_are_gone(is_deleted):
    async def steps(script):
        first, second = split_groups(script)
        assert await script.client.submit(second[0], [RECORD]) == "ok"
        await drain_group(script, script.client, first)
        if is_deleted:
            assert await script.client.delete_run(second[1]) == "ok"
        await progress.stop_machines(first)
        await script.client.submit(second[0], [OTHER_RECORD])
        await asyncio.sleep(CONVERGENCE_SECONDS)
        outcome = await script.client.submit(second[0], [OTHER_RECORD])
        assert outcome == ("run_deleted" if is_deleted else "ok")
        bring_online(first)
        await asyncio.sleep(CONVERGENCE_SECONDS)

    run_script(steps, NODE_COUNT)


@pytest.mark.parametrize("operation", ["route", "evacuate"])
@pytest.mark.parametrize("rival", ["crash", "power_loss", "seal"])
def test_move_is_interrupted_at_every_step(operation, rival):
    """Submissions and reads go on throughout, at nodes that have cached the old placement."""
    outcomes = []

    async def steps(delay_seconds, script):
        client, (first, second) = script.client, split_groups(script)
        mover = second[0]
        move = (
            route_run(client, mover, second)
            if operation == "route"
            else client.evacuate_stream(mover)
        )
        requests = [move, client.submit(first[0], [RECORD]), client.get_result(first[1])]
        await asyncio.sleep(delay_seconds)
        outcomes.append(move.done())
        if rival == "seal":
            requests.append(client.seal(first[2]))
        elif rival == "crash":
            mover.kill_ingress()
        else:
            for machine in script.cluster.machines:
                machine.lose_power()
        for machine in script.cluster.machines:
            machine.start()
        await client.get_run(second[1])
        await client.submit(second[1], [OTHER_RECORD])
        await client.get_result(first[1])
        await asyncio.gather(*requests)

    while not any(outcomes):
        run_script(functools.partial(steps, len(outcomes) * STEP_SECONDS), NODE_COUNT)
    assert len(outcomes) > 5

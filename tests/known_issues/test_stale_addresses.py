"""A cached connection, address or run ends when its source changes or stops answering."""

import asyncio
import socket
from contextlib import AsyncExitStack

from forkline.context import open_context, serve_peers
from forkline.metadata.model import Node
from forkline.node.local_metadata import run_metadata
from forkline.rpc.liveness import Ping
from forkline.rpc.peer_connection import WIRE_VERSION
from forkline.rpc.transport import REPLICA_ROLE, Endpoint
from forkline.settings import NodeSettings
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    create_run,
    remove_node,
    start_machines,
    submit_records,
)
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

MAX_REDIAL_SECONDS = 10


async def restart_node(cluster, machine, *, has_new_address):
    await stop_cleanly([machine])
    if has_new_address:
        await start_at_new_address(cluster, machine.node_name, machine.file_system.export_volume())
    else:
        await start_machines([machine])


@xfail_with_trigger("a connection to a hung process is kept after its node has been replaced")
def test_replacement_of_a_hung_node_is_dialed(tmp_path, has_trigger):
    async def ping_replacement(metadata_urls):
        async def start_process(name, epoch, answer_ping):
            settings = NodeSettings(
                name=name, data_directory=str(tmp_path / name), metadata_urls=metadata_urls
            )
            context = await stack.enter_async_context(open_context(settings, REPLICA_ROLE, {}))
            listener = socket.create_server(("127.0.0.1", 0))
            addresses = {REPLICA_ROLE: listener.getsockname()}
            server = await serve_peers(context, REPLICA_ROLE, listener, {Ping: answer_ping})
            stack.callback(server.close)
            node = Node(
                name=name, url="", addresses=addresses, epoch=epoch, protocol_version=WIRE_VERSION
            )
            await context.registry.modify_node(name, lambda _: node)
            return context

        async def answer_at_once(_):
            return None

        async def answer_never(_):
            has_received.set()
            await asyncio.Event().wait()

        def send_ping():
            caller.liveness.probe_endpoint(Endpoint("b"))
            return get_outcome(caller.transport.call(Endpoint("b"), Ping(), type(None), 1))

        has_received = asyncio.Event()
        async with AsyncExitStack() as stack, asyncio.timeout(120):
            caller = await start_process("a", 1, answer_at_once)
            await start_process("b", 1, answer_never)
            while has_trigger and not has_received.is_set():
                await send_ping()
            await start_process("b", 2, answer_at_once)
            await caller.directory.refresh()
            for _ in range(MAX_REDIAL_SECONDS):
                if (outcome := await send_ping()) == "ok":
                    break
                await asyncio.sleep(0.1)
            return outcome

    with run_metadata(tmp_path, "sqlite") as metadata:
        outcome = asyncio.run(ping_replacement(tuple(metadata.urls)))
    assert_correct(outcome == "ok", outcome)


@xfail_with_trigger("an ingress waits for a majority of the nodes that a cached run has left")
def test_idle_run_accepts_records_after_two_of_its_nodes_were_retired(has_trigger):
    async def steps(cluster):
        names = await create_run(cluster.machines[0])
        remaining = cluster.nodes[names[-1]]
        await submit_records(remaining, [0])
        for name in names[: 2 if has_trigger else 1]:
            await set_draining(remaining, name, True)
            await asyncio.sleep(15)
            await stop_cleanly([cluster.nodes.pop(name)])
            await remove_node(remaining, name)
            await asyncio.sleep(5)
        outcome = await get_outcome(submit_records(remaining, [1]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps, node_count=5)


@xfail_with_trigger("an idle ingress keeps its peers' old addresses throughout an etcd outage")
def test_idle_ingress_reaches_restarted_peers_in_an_etcd_outage(has_trigger):
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        for machine in others:
            await restart_node(cluster, machine, has_new_address=has_trigger)
        disconnect_store(cluster, cluster.machines)
        outcome = await get_outcome(submit_records(first, [1]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("Forkline-Urls is rebuilt only when the run's placement changes")
def test_urls_of_a_moved_run_follow_a_replaced_host(has_trigger):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await move_run(cluster.machines[0])
        [stream] = get_stored_run(cluster).routed_streams
        observer, replaced, _ = (cluster.nodes[name] for name in stream.replicas)
        await submit_records(observer, [0])
        await restart_node(cluster, replaced, has_new_address=has_trigger)
        for number in range(1, 4):
            expected_urls = (await get_run(observer)).urls
            await submit_records(observer, [number])
            await asyncio.sleep(3)
        urls = observer.ingress.runs.moved_urls[RUN_ID].split(",")
        assert_correct(set(urls) <= set(expected_urls), f"{urls=}, {expected_urls=}")

    simulate(steps, node_count=4)

"""A connection ends when its node has another address, or when it stops answering."""

import asyncio
import socket
from contextlib import AsyncExitStack

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.model import Node
from forkline.node.local_metadata import run_metadata
from forkline.rpc import peers as peers_module
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import open_context, serve_peers
from forkline.rpc.peer_connection import WIRE_VERSION
from forkline.rpc.transport import REPLICA_ROLE, Endpoint
from forkline.settings import NodeSettings
from forkline.utils.restart_memory import RestartMemory
from tests.rpc.test_peers import ENDPOINT, Echo, connect_peers

TIMEOUT_SECONDS = 30


def test_replacement_of_a_hung_node_is_dialed(tmp_path):
    async def ping_replacement(metadata_urls):
        async def start_process(name, epoch, answer_ping):
            settings = NodeSettings(
                name=name, data_directory=str(tmp_path / name), metadata_urls=metadata_urls
            )
            opening = open_context(settings, REPLICA_ROLE, {}, RestartMemory())
            context = await stack.enter_async_context(opening)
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
            return caller.transport.call(Endpoint("b"), Ping(), type(None), TIMEOUT_SECONDS)

        has_received = asyncio.Event()
        async with AsyncExitStack() as stack, asyncio.timeout(4 * TIMEOUT_SECONDS):
            caller = await start_process("a", 1, answer_at_once)
            await start_process("b", 1, answer_never)
            hung_call = send_ping()
            await has_received.wait()
            await start_process("b", 2, answer_at_once)
            await caller.directory.refresh()
            assert await send_ping() is None
            assert "another address" in str(hung_call.exception())

    with run_metadata(tmp_path, "sqlite") as metadata:
        asyncio.run(ping_replacement(tuple(metadata.urls)))


def test_silent_connection_is_replaced_and_still_finishes_its_calls(monkeypatch):
    async def call_after_silence():
        async with connect_peers() as (peers, _):
            await peers.call(ENDPOINT, Echo(b""), bytes, TIMEOUT_SECONDS)
            silent = peers._connections[ENDPOINT].transport
            silent.pause_reading()
            long_call = peers.call(ENDPOINT, Echo(b"long"), bytes, 2 * TIMEOUT_SECONDS)
            with pytest.raises(UnavailableError, match="timed out"):
                await peers.call(ENDPOINT, Echo(b""), bytes, 0.01)
            assert await peers.call(ENDPOINT, Echo(b"new"), bytes, TIMEOUT_SECONDS) == b"new"
            silent.resume_reading()
            assert await long_call == b"long"
            assert silent.is_closing()

    monkeypatch.setattr(peers_module, "MAX_SILENCE_SECONDS", 0)
    asyncio.run(call_after_silence())

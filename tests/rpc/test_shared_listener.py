"""Several processes on one peer port."""

import asyncio
import socket
from contextlib import ExitStack, closing

import pytest

from forkline.errors import UnavailableError
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.shared_listener import share_listener
from forkline.rpc.transport import Endpoint, RefusedConnectionError
from tests.rpc.test_peers import KEY, Echo


def test_each_call_reaches_its_own_reducer():
    listener = socket.create_server(("127.0.0.1", 0))
    address, shares = listener.getsockname(), share_listener(listener, 3)

    async def resolve_address(_):
        return address

    async def serve_share(index):
        async def answer_index(_):
            return index

        return await start_server(shares[index], {Echo: answer_index}, KEY, None)

    async def call_reducers():
        with ExitStack() as stack, closing(Peers(resolve_address, lambda _: KEY, None)) as peers:

            def call_reducer(index):
                return peers.call(Endpoint("node", f"reducer-{index}"), Echo(b""), int, 30)

            stack.enter_context(socket.create_connection(address))  # sends no index
            for index in (0, 1):
                stack.callback((await serve_share(index)).close)
            queued_call = call_reducer(2)
            assert await asyncio.gather(call_reducer(1), call_reducer(0)) == [1, 0]
            stack.callback((await serve_share(2)).close)
            assert await queued_call == 2
            with pytest.raises(UnavailableError, match="connection"):
                await call_reducer(3)
            stack.close()
            with pytest.raises(RefusedConnectionError):
                await call_reducer(4)

    asyncio.run(call_reducers())

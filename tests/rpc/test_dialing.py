import asyncio
import socket

import pytest

from forkline.rpc.dialing import dial_repeatedly


def test_dropped_syn_is_replaced_before_the_kernel_repeats_it(monkeypatch):
    async def scenario():
        loop, sockets = asyncio.get_running_loop(), []
        connect = loop.sock_connect

        async def drop_first_attempts(connection, address):
            sockets.append(connection)
            await (connect(connection, address) if len(sockets) > 2 else asyncio.Event().wait())

        monkeypatch.setattr(loop, "sock_connect", drop_first_attempts)
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            await dial_repeatedly(*listener.getsockname()) as connection,
        ):
            assert connection.getpeername() == listener.getsockname()
            await asyncio.sleep(0)
            assert [each for each in sockets if each.fileno() >= 0] == [connection]

    asyncio.run(asyncio.wait_for(scenario(), 30))


def test_refusal_ends_the_attempts():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            asyncio.run(asyncio.wait_for(dial_repeatedly(*reserved.getsockname()), 30))

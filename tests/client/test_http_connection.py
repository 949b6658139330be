"""The end of one connection."""

import asyncio
import socket

from forkline.client.http_connection import BODY_SLICE_BYTES, NodeConnection


def test_abort_after_the_loss_of_an_upload_does_nothing():
    async def run_scenario(listener):
        loop = asyncio.get_running_loop()
        transport, connection = await loop.create_connection(
            NodeConnection, *listener.getsockname()
        )
        with listener.accept()[0] as peer:
            peer.setblocking(False)
            connection.send_request(b"POST / HTTP/1.1\r\n\r\n", bytes(512 * BODY_SLICE_BYTES))
            # The node's FIN arrives while the transport has unsent bytes, and it then sends them.
            peer.shutdown(socket.SHUT_WR)
            while not transport.is_closing():
                await asyncio.sleep(0)
            assert transport.get_write_buffer_size()
            while await loop.sock_recv(peer, 2**20):
                pass
        connection.abort()
        assert not connection.is_reusable

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run_scenario(listener))

"""A peer resets a TLS connection while frames are being sent."""

import asyncio
import select
import socket
import ssl
import struct

import trustme
import uvloop

from forkline.rpc.peer_connection import PeerConnection


async def send_frames_after_reset():
    """Return what the event loop reports. It does not run between the reset and a frame."""
    loop, reports, authority = asyncio.get_running_loop(), [], trustme.CA()
    loop.set_exception_handler(lambda _, context: reports.append(context))
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(server_context)
    authority.configure_trust(client_context := ssl.create_default_context())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        peer, (transport, connection) = await asyncio.gather(
            asyncio.to_thread(lambda: server_context.wrap_socket(listener.accept()[0], True)),
            loop.create_connection(
                lambda: PeerConnection(b"key", is_server=False),
                *listener.getsockname(),
                ssl=client_context,
            ),
        )
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
    poller = select.poll()
    poller.register(transport.get_extra_info("socket"), select.POLLHUP)
    assert poller.poll(30_000)
    for call_id in range(3):
        connection.send_frame(call_id, b"body")
        await asyncio.sleep(0)
    return reports


def test_reset_is_no_fatal_error():
    assert uvloop.run(send_frames_after_reset()) == []

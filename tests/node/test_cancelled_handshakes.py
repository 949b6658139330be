"""A hedged request to etcd is cancelled in the loop iteration that ends its TLS handshake."""

import asyncio
import socket
import ssl
from contextlib import suppress

import trustme
import uvloop

from forkline.node.logs import log_loop_exception


async def cancel_handshake():
    loop, authority = asyncio.get_running_loop(), trustme.CA()
    loop.set_exception_handler(log_loop_exception)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("etcd").configure_cert(server_context)

    class CancellingContext(ssl.SSLContext):
        def wrap_bio(self, incoming, outgoing, **options):
            """Put the server's reply into the socket before the loop polls it."""
            session, reply = super().wrap_bio(incoming, outgoing, **options), ssl.MemoryBIO()
            for side in session, server_context.wrap_bio(outgoing, reply, server_side=True):
                with suppress(ssl.SSLWantReadError):
                    side.do_handshake()
            server_socket.sendall(reply.read())
            task.cancel()
            return session

    authority.configure_trust(context := CancellingContext(ssl.PROTOCOL_TLS_CLIENT))
    client_socket, server_socket = socket.socketpair()
    with client_socket, server_socket:
        options = {"sock": client_socket, "ssl": context, "server_hostname": "etcd"}
        task = asyncio.create_task(loop.create_connection(asyncio.Protocol, **options))
        await asyncio.wait([task])
    assert task.cancelled()
    loop.call_exception_handler(
        {"message": "Fatal error on SSL protocol", "exception": RuntimeError("another error")}
    )


def test_only_other_errors_are_logged(caplog):
    uvloop.run(cancel_handshake())
    assert [str(record.exc_info[1]) for record in caplog.records] == ["another error"]

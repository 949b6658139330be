"""Connections to a member are reused only when a whole exchange has ended on them."""

import asyncio
import os
import socket
import ssl
import tomllib
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest
import trustme
import uvloop
from packaging.requirements import Requirement

from forkline.metadata.member_connections import MemberConnections
from forkline.node.logs import log_loop_exception


@asynccontextmanager
async def connect_to_member():
    """Yield a function that posts to a path, and returns the number of the serving connection."""
    writers = []

    async def serve_connection(reader, writer):
        writers.append(writer)
        number = len(writers)
        while line := await reader.readline():
            await reader.readuntil(b"\r\n\r\n")
            path = line.split()[1]
            if path == b"/prefix/slow":
                await asyncio.sleep(0.2)
            length = 2 if path == b"/prefix/truncated" else 1
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%d" % (length, number))
            if path in (b"/prefix/truncated", b"/prefix/last"):
                break
        writer.close()

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url = f"http://localhost:{server.sockets[0].getsockname()[1]}/prefix"
        connections = MemberConnections(None, {})

        async def post_request(path, timeout_seconds=30):
            return int((await connections.send_request(url, path, b"", "", timeout_seconds))[1])

        yield post_request
        await connections.close()
        for writer in writers:
            writer.close()


def test_connection_is_reused_until_the_member_closes_it():
    async def post_requests():
        async with connect_to_member() as post_request:
            numbers = [await post_request(path) for path in ("/first", "/second", "/last")]
            await asyncio.sleep(0.05)
            return [*numbers, await post_request("/next")]

    assert asyncio.run(post_requests()) == [1, 1, 1, 2]


@pytest.mark.parametrize(
    ("path", "timeout_seconds", "error_class"),
    [("/slow", 0.05, TimeoutError), ("/truncated", 30, ConnectionError)],
)
def test_unfinished_reply_never_answers_a_later_request(path, timeout_seconds, error_class):
    async def post_requests():
        async with connect_to_member() as post_request:
            assert await post_request("/first") == 1
            with pytest.raises(error_class):
                await post_request(path, timeout_seconds)
            assert await post_request("/next") == 2

    asyncio.run(post_requests())


def test_cancelled_connection_closes_no_other_file():
    async def cancel_connection():
        client_socket, server_socket = socket.socketpair()
        with client_socket, server_socket:
            loop = asyncio.get_running_loop()
            task = asyncio.create_task(loop.create_connection(asyncio.Protocol, sock=client_socket))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            descriptor = os.open(os.devnull, os.O_RDONLY)  # reuses that of client_socket
        os.close(descriptor)

    uvloop.run(cancel_connection())


def test_dependencies_exclude_uvloop_releases_that_close_twice():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    requirements = {item.name: item for item in map(Requirement, project["dependencies"])}
    assert not list(requirements["uvloop"].specifier.filter(["0.21.0", "0.22.1"]))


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

"""Connections to a member are reused only when a whole exchange has ended on them."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from forkline.metadata.member_connections import MemberConnections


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

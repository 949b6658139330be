"""Opening a TCP connection without the kernel's backoff, which repeats a SYN after 1 s and 3 s."""

import asyncio
import socket

REDIAL_SECONDS = 0.2


async def dial_repeatedly(host: str, port: int) -> socket.socket:
    """Start an attempt every `REDIAL_SECONDS`, and return the outcome of the first to end.

    A healed link or a lost SYN then costs that long. Earlier attempts stay in flight, so a longer
    round trip still succeeds. The caller sets the timeout.
    """
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            attempts.add(asyncio.create_task(_dial_once(host, port)))
            done, _ = await asyncio.wait(
                attempts, timeout=REDIAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in done:
                attempts.remove(attempt)
                return attempt.result()
    finally:
        for attempt in attempts:
            attempt.cancel()
            attempt.add_done_callback(_close_unused_socket)


async def _dial_once(host: str, port: int) -> socket.socket:
    loop = asyncio.get_running_loop()
    errors: list[OSError] = []
    for family, kind, _, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        try:
            return await _connect_socket(socket.socket(family, kind, socket.IPPROTO_TCP), address)
        except OSError as error:
            errors.append(error)
    raise errors[-1]


async def _connect_socket(connection: socket.socket, address: tuple[object, ...]) -> socket.socket:
    try:
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, address)
    except BaseException:
        connection.close()
        raise
    return connection


def _close_unused_socket(attempt: asyncio.Task[socket.socket]) -> None:
    if not (attempt.cancelled() or attempt.exception()):
        attempt.result().close()

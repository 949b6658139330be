"""The serving side of peer connections."""

import asyncio
import functools
import logging
import operator
import socket
import ssl
from typing import Any

import msgspec

from forkline.concurrency import BackgroundTasks
from forkline.errors import ForklineError, UnavailableError
from forkline.rpc.peer_connection import PeerConnection
from forkline.rpc.transport import Handlers, PeerRequest

logger = logging.getLogger(__name__)


class _ServerConnection(PeerConnection):
    def __init__(
        self,
        key: bytes,
        handlers: Handlers,
        decoder: "msgspec.msgpack.Decoder[Any]",
        server: asyncio.Server,
    ) -> None:
        super().__init__(key, is_server=True)
        self._handlers = handlers
        self._decoder = decoder
        self._server = server
        self._tasks = BackgroundTasks()

    def handle_frame(self, call_id: int, is_error: bool, body: memoryview) -> None:
        # A connection outlives its server, while the process shuts down what the handlers use.
        if self._server.is_serving():
            self._tasks.start(self._answer_call(call_id, self._decoder.decode(body)))
        else:
            self._send_error(call_id, UnavailableError("the process is stopping"))

    async def _answer_call(self, call_id: int, request: PeerRequest) -> None:
        try:
            reply = await self._handlers[type(request)](request)
        except ForklineError as error:
            self._send_error(call_id, error)
        except Exception as error:
            logger.exception("the handler of %s failed", type(request).__name__)
            self._send_error(call_id, ForklineError(f"{type(error).__name__} in a peer"))
        else:
            self.send_frame(call_id, msgspec.msgpack.encode(reply))

    def _send_error(self, call_id: int, error: ForklineError) -> None:
        body = msgspec.msgpack.encode((error.code, str(error), error.details))
        self.send_frame(call_id, body, is_error=True)


async def start_server(
    listener: socket.socket, handlers: Handlers, key: bytes, tls_context: ssl.SSLContext | None
) -> asyncio.Server:
    """Answer each request that arrives on `listener` in a task of its own, until `close`."""
    decoder = msgspec.msgpack.Decoder(functools.reduce(operator.or_, handlers))
    server: asyncio.Server = await asyncio.get_running_loop().create_server(
        lambda: _ServerConnection(key, handlers, decoder, server),
        sock=listener,
        ssl=tls_context,
        backlog=1024,
        start_serving=False,
    )
    await server.start_serving()
    return server

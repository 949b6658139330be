"""The serving side of peer connections."""

import asyncio
import functools
import logging
import operator
import socket
import ssl
from typing import Any

import msgspec

from forkline.errors import ForklineError, UnavailableError
from forkline.rpc.peer_connection import PeerConnection, PeerKey, check_frame_size
from forkline.rpc.shared_listener import SharedListener
from forkline.rpc.transport import Handlers, PeerRequest
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from forkline.utils.concurrency import BackgroundTasks

STOPPING_MESSAGE = "the process is stopping"

logger = logging.getLogger(__name__)


class _ServerConnection(PeerConnection):
    def __init__(
        self,
        key: PeerKey,
        handlers: Handlers,
        decoder: "msgspec.msgpack.Decoder[Any]",
        server: asyncio.Server | SharedListener,
    ) -> None:
        super().__init__(key, is_server=True)
        self._handlers = handlers
        self._decoder = decoder
        self._server = server
        self._tasks = BackgroundTasks()
        self._awaited_call_ids: set[int] = set()

    def handle_frame(self, call_id: int, is_error: bool, body: memoryview) -> None:
        if is_error:
            self._awaited_call_ids.discard(call_id)
        # A connection outlives its server, while the process shuts down what the handlers use.
        elif self._server.is_serving():
            self._tasks.start(self._answer_call(call_id, self._decoder.decode(body)))
            self._awaited_call_ids.add(call_id)
        else:
            self._send_error(call_id, UnavailableError(STOPPING_MESSAGE))

    def connection_lost(self, exc: Exception | None) -> None:
        self._awaited_call_ids.clear()

    async def _answer_call(self, call_id: int, request: PeerRequest) -> None:
        IS_CALLER_WAITING.set(lambda: call_id in self._awaited_call_ids)
        try:
            body = msgspec.msgpack.encode(await self._handlers[type(request)](request))
            check_frame_size(body)
        except ForklineError as error:
            self._send_error(call_id, error)
        except asyncio.CancelledError:
            self._send_error(call_id, UnavailableError(STOPPING_MESSAGE))
            raise
        except Exception as error:
            logger.exception("the handler of %s failed", type(request).__name__)
            self._send_error(call_id, ForklineError(f"{type(error).__name__} in a peer"))
        else:
            self.send_frame(call_id, body)
        finally:
            self._awaited_call_ids.discard(call_id)

    def _send_error(self, call_id: int, error: ForklineError) -> None:
        body = msgspec.msgpack.encode((error.code, str(error), error.details))
        self.send_frame(call_id, body, is_error=True)


async def start_server(
    listener: socket.socket | SharedListener,
    handlers: Handlers,
    key: PeerKey,
    tls_context: ssl.SSLContext | None,
) -> asyncio.Server | SharedListener:
    """Answer each request that arrives on `listener` in a task of its own, until `close`."""
    decoder = msgspec.msgpack.Decoder(functools.reduce(operator.or_, handlers))
    if isinstance(listener, SharedListener):
        create_connection = functools.partial(_ServerConnection, key, handlers, decoder, listener)
        listener.start_serving(create_connection, tls_context)
        return listener
    server: asyncio.Server = await asyncio.get_running_loop().create_server(
        lambda: _ServerConnection(key, handlers, decoder, server),
        sock=listener,
        ssl=tls_context,
        backlog=1024,
        start_serving=False,
    )
    await server.start_serving()
    return server

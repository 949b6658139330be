"""The order in which a node's child process stops."""

import asyncio
import signal
import socket
from contextlib import asynccontextmanager, closing

from forkline.node import roles
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.utils.concurrency import BackgroundTasks
from tests.rpc.test_peers import ENDPOINT, KEY, Echo


def test_handlers_and_their_tasks_end_before_the_context_closes(monkeypatch):
    events, tasks, has_begun = [], BackgroundTasks(), asyncio.Event()

    @asynccontextmanager
    async def open_context():
        yield object()
        events.append(f"closed beside {len(tasks)} tasks")

    async def answer_echo(_):
        try:
            has_begun.set()
            await asyncio.Event().wait()
        finally:
            tasks.start(asyncio.Event().wait())
            events.append("handler ended")

    async def serve_until_request(_, listener, stop):
        async def resolve_address(_):
            return listener.getsockname()

        peers = Peers(resolve_address, lambda _: KEY, None)
        with closing(await start_server(listener, {Echo: answer_echo}, KEY, None)), closing(peers):
            call = asyncio.ensure_future(peers.call(ENDPOINT, Echo(b""), bytes, 30))
            await has_begun.wait()
            call.cancel()

    monkeypatch.setattr(signal, "pthread_sigmask", lambda *_: None)
    listener = socket.create_server(("127.0.0.1", 0))
    asyncio.run(roles._serve_role(open_context(), listener, serve_until_request))
    assert events == ["handler ended", "closed beside 0 tasks"]

"""Makes a replica with a stalled disk refuse its peers, which then treat the node as down."""

import asyncio
import functools
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from forkline.replication.witness.metadata_recovery import Serve
from forkline.rpc.transport import Handlers, PeerRequest
from forkline.storage.disk_monitor import DiskMonitor

_Handler = Callable[[PeerRequest], Awaitable[object]]


def guard_against_stalls(serve: Serve, monitor: DiskMonitor) -> Serve:
    """Return `serve` with handlers that raise `UnavailableError` while the disk is stalled.

    That includes pings, on which the node's reducers and archiver base their own replies.
    """

    def guard_handler(handler: _Handler) -> _Handler:
        @functools.wraps(handler)
        def call_handler(request: PeerRequest) -> Awaitable[object]:
            monitor.require_responsive_disk()
            return handler(request)

        return call_handler

    @asynccontextmanager
    async def serve_and_monitor(handlers: Handlers) -> AsyncIterator[None]:
        task = asyncio.create_task(monitor.run())
        try:
            async with serve({key: guard_handler(item) for key, item in handlers.items()}):
                yield
        finally:
            task.cancel()

    return serve_and_monitor

"""A reducer fails its pings while a read of its node's log is overdue."""

import asyncio
import threading
from unittest import mock

import pytest

from forkline.errors import UnavailableError
from forkline.reduce.streams import local_storage
from forkline.reduce.streams.local_storage import LocalStorage, StreamFiles
from forkline.rpc.liveness import Ping


def test_ping_fails_only_while_a_read_of_the_log_is_overdue(monkeypatch):
    has_started, may_finish = threading.Event(), threading.Event()

    def block_read(ranges):
        has_started.set()
        may_finish.wait()
        return memoryview(b"")

    clock = mock.Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr(local_storage, "time", clock, raising=False)
    monkeypatch.setattr(local_storage, "read_ranges", block_read)
    monkeypatch.setattr(LocalStorage, "call_replica", mock.AsyncMock())

    async def send_pings():
        storage = LocalStorage(mock.Mock())
        read = asyncio.create_task(asyncio.to_thread(StreamFiles(None, b"", {}).read_extents, []))
        try:
            await asyncio.to_thread(has_started.wait)
            await storage.answer_ping(Ping())
            clock.monotonic.return_value = 6
            with pytest.raises(UnavailableError, match="a read of the log"):
                await storage.answer_ping(Ping())
        finally:
            may_finish.set()
            await read
        await storage.answer_ping(Ping())

    asyncio.run(send_pings())

"""A reducer polls a replica that is not serving only rarely, since it logs each failure."""

import asyncio
from unittest import mock

import pytest

from forkline.errors import UnavailableError
from forkline.reduce.partitions.tailer import Tailer


def test_failed_poll_delays_the_next(monkeypatch):
    storage = mock.Mock(call_replica=mock.AsyncMock(side_effect=UnavailableError("refused")))
    monkeypatch.setattr(asyncio, "sleep", sleep := mock.AsyncMock())
    with pytest.raises(UnavailableError):
        asyncio.run(Tailer(None, storage, None, None, None).poll_replica())
    assert sum(call.args[0] for call in sleep.await_args_list) >= 1

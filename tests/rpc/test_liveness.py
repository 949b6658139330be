import asyncio
from types import SimpleNamespace

from forkline.rpc import liveness
from forkline.rpc.transport import Endpoint, RefusedConnectionError


def test_node_that_keeps_refusing_connections_is_pinged_less_often(monkeypatch):
    delays, is_down = [], True

    async def record_sleep(seconds):
        nonlocal is_down
        delays.append(seconds)
        is_down = len(delays) < 40
        monitor._probes[Endpoint("b")].checked_at -= seconds

    def call(*_):
        future = asyncio.get_running_loop().create_future()
        future.set_exception(RefusedConnectionError("")) if is_down else future.set_result(None)
        return future

    monkeypatch.setattr(liveness.asyncio, "sleep", record_sleep)
    monitor = liveness.LivenessMonitor(SimpleNamespace(call=call), "a")

    async def probe_until_answered():
        await monitor._start_probe(Endpoint("b"))

    asyncio.run(probe_until_answered())
    assert delays[:10] == [liveness.PING_INTERVAL_SECONDS] * 10
    assert delays[20:] == [liveness.REFUSED_PING_INTERVAL_SECONDS] * 20
    assert monitor.list_unreachable(["b"]) == []

"""The load that many concurrent calls put on failing, overloaded and slow nodes."""

import asyncio
import collections
import time

import pytest

import forkline
from forkline import AsyncClient
from forkline.client.connection_pool import ConnectionPool
from forkline.client.delivery import ClientSession
from forkline.client.flow_control import MAX_HEDGE_BURST, CongestionWindow, HedgeBudget
from forkline.client.node_selector import NodeSelector
from tests.client.scripted_node import encode_reply

RECORD = forkline.Record("worker", 0.5, 100.0, 10, ["case"])
ACKNOWLEDGEMENT = encode_reply(200, {"record_ids": [RECORD.record_id]})
UNAVAILABLE = encode_reply(503, {"code": "unavailable", "detail": "no quorum"})
OVERLOADED = encode_reply(429, {"code": "overloaded", "detail": "full"}, "Retry-After: 1\r\n")


class CountingNodes:
    """Three nodes in the test's event loop. `answer(node_index, run_id)` returns a raw reply."""

    def __init__(self, answer) -> None:
        self.answer = answer
        self.submission_counts = collections.Counter()
        self.connection_count = self.peak_connection_count = 0

    async def start(self) -> list[str]:
        self._servers = [
            await asyncio.start_server(
                lambda *streams, index=index: self._serve(index, *streams),
                "127.0.0.1",
                backlog=1024,
            )
            for index in range(3)
        ]
        return [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in self._servers]

    async def _serve(self, index, reader, writer) -> None:
        self.connection_count += 1
        self.peak_connection_count = max(self.peak_connection_count, self.connection_count)
        try:
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                reply = encode_reply(200, {})
                if head.startswith(b"POST"):
                    await reader.readexactly(int(head.rpartition(b"Content-Length:")[2]))
                    self.submission_counts[index] += 1
                    reply = await self.answer(index, head.split(b"/")[3].decode())
                if not reply:
                    return
                writer.write(reply)
        except (asyncio.IncompleteReadError, OSError, asyncio.CancelledError):
            pass
        finally:
            self.connection_count -= 1
            writer.close()


def submit_concurrently(client, count, get_run_id=lambda index: "r1"):
    calls = [client.submit(get_run_id(index), RECORD) for index in range(count)]
    return asyncio.gather(*calls, return_exceptions=True)


@pytest.mark.parametrize(
    ("reply", "run_count"), [(b"", 1), (b"", 1000), (UNAVAILABLE, 1), (OVERLOADED, 1)]
)
def test_outage_causes_no_storm_and_every_call_succeeds_after_it(reply, run_count):
    async def answer(node_index, run_id):
        return reply if is_down else ACKNOWLEDGEMENT

    async def scenario():
        nonlocal is_down
        nodes = CountingNodes(answer)
        options = {"max_concurrency": 20, "timeout_seconds": 300, "failover_seconds": 60}
        async with AsyncClient(await nodes.start(), **options) as client:
            calls = submit_concurrently(client, 1000, lambda index: f"r{index % run_count}")
            await asyncio.sleep(1.5)
            is_down, outage_count = False, nodes.submission_counts.total()
            assert set(await calls) == {RECORD.record_id}
        # Independent retries would send each of the 1,000 calls to three nodes several times.
        assert outage_count < 300
        assert nodes.peak_connection_count <= 3 * 20

    is_down = True
    asyncio.run(scenario())


def test_expired_calls_are_never_sent(monkeypatch):
    compute_deadline, deadlines = ClientSession._compute_deadline, []

    def compute_staggered_deadline(session, request):
        """A pause of the process between two calls would leave the later one time to be sent."""
        deadlines.append(deadlines[-1] + 4e-4 if deadlines else compute_deadline(session, request))
        return deadlines[-1]

    monkeypatch.setattr(ClientSession, "_compute_deadline", compute_staggered_deadline)

    async def scenario():
        nodes = CountingNodes(lambda node_index, run_id: asyncio.Future())
        options = {"max_concurrency": 4, "timeout_seconds": 1, "failover_seconds": 60}
        async with AsyncClient(await nodes.start(), **options) as client:
            errors = collections.Counter(map(type, await submit_concurrently(client, 100)))
        assert errors == {forkline.UnavailableError: 3, forkline.OverloadedError: 97}
        assert nodes.submission_counts.total() == 3

    asyncio.run(scenario())


@pytest.mark.parametrize("reply", [UNAVAILABLE, OVERLOADED, None])
def test_failing_run_does_not_block_another(reply):
    async def answer(node_index, run_id):
        return ACKNOWLEDGEMENT if run_id == "healthy" else reply or await asyncio.Future()

    async def scenario():
        options = {"max_concurrency": 8, "timeout_seconds": 3600, "failover_seconds": 60}
        async with AsyncClient(await CountingNodes(answer).start(), **options) as client:
            stuck_calls = submit_concurrently(client, 200)
            healthy_calls = submit_concurrently(client, 200, lambda index: "healthy")
            assert set(await asyncio.wait_for(healthy_calls, 14)) == {RECORD.record_id}
            stuck_calls.cancel()
            await asyncio.wait([stuck_calls])

    asyncio.run(scenario())


def test_node_that_answers_only_probes_soon_gets_no_requests(monkeypatch):
    monkeypatch.setattr("forkline.client.delivery.HEDGE_DELAY_SECONDS", 3600)
    monkeypatch.setattr("forkline.client.node_selector.RECOVERY_PROBE_INTERVAL_SECONDS", 3600)

    async def answer(node_index, run_id):
        return ACKNOWLEDGEMENT if node_index else await asyncio.Future()

    async def scenario():
        nodes = CountingNodes(answer)
        async with AsyncClient(await nodes.start(), timeout_seconds=10) as client:
            for _ in range(100):
                await client.submit("r1", RECORD)
        assert 1 <= nodes.submission_counts[0] <= 10

    asyncio.run(scenario())


def test_hedges_are_bounded_unless_they_overtake():
    def count_hedges(has_overtaken: bool) -> int:
        budget, hedge_count = HedgeBudget(), 0
        for _ in range(1000):
            is_hedged = budget.take_hedge()
            hedge_count += is_hedged
            budget.record_reply(0.1, has_overtaken=is_hedged and has_overtaken)
        return hedge_count

    assert count_hedges(has_overtaken=False) <= MAX_HEDGE_BURST + 50
    assert count_hedges(has_overtaken=True) == 1000


def test_window_loses_no_slot_to_a_cancelled_waiter():
    async def scenario():
        window, latest_start = CongestionWindow(1, 1.0), time.monotonic() + 3600
        await window.acquire(latest_start)
        waiters = [asyncio.create_task(window.acquire(latest_start)) for _ in range(3)]
        await asyncio.sleep(0)
        waiters[0].cancel()  # before its turn
        window.release()
        waiters[1].cancel()  # after it was granted the slot
        await asyncio.wait_for(waiters[2], 60)

    asyncio.run(scenario())


def test_slower_node_gets_fewer_requests_and_is_not_avoided():
    async def answer(node_index, run_id):
        await asyncio.sleep(0.002 if node_index else 0.2)
        return ACKNOWLEDGEMENT

    async def scenario():
        nodes = CountingNodes(answer)
        options = {"max_concurrency": 8, "failover_seconds": 10}
        async with AsyncClient(await nodes.start(), **options) as client:
            await submit_concurrently(client, 300)
        assert 2 <= nodes.submission_counts[0] <= 50

    asyncio.run(scenario())


def test_slow_connections_to_nodes_that_answer_are_hedged_within_the_budget(monkeypatch):
    open_connection, connected_urls = ConnectionPool._open_connection, []

    async def open_after_delay(self, url, route):
        connected_urls.append(url)
        await asyncio.sleep(0.3)
        return await open_connection(self, url, route)

    async def answer(node_index, run_id):
        return ACKNOWLEDGEMENT

    async def scenario():
        async with AsyncClient(await CountingNodes(answer).start()) as client:
            await submit_concurrently(client, 100)
        assert len(connected_urls) <= 100 + 2 * MAX_HEDGE_BURST

    monkeypatch.setattr(ConnectionPool, "_open_connection", open_after_delay)
    monkeypatch.setattr(NodeSelector, "has_served_since", lambda *_: True)
    monkeypatch.setattr(NodeSelector, "watch_liveness", lambda *_: None)
    asyncio.run(scenario())

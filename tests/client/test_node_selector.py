"""The share of the requests that a node gets after a failure."""

import asyncio
import json
import random
import time

import pytest

from forkline.client import node_selector
from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ConnectionPool
from forkline.client.exchange import classify_reply
from forkline.client.node_selector import NodeSelector

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3, 4)]


def create_selector_after_recovery(node_count: int = 3) -> NodeSelector:
    selector = NodeSelector(URLS[:node_count], ConnectionPool(ClientOptions()))
    selector._random = random.Random(0)
    selector.suspect(URLS[0])
    selector.record_reply(URLS[0], time.monotonic())
    return selector


def count_first_choices(selector: NodeSelector, request_count: int) -> int:
    return sum(selector.order_urls(None)[0] == URLS[0] for _ in range(request_count))


@pytest.mark.parametrize("node_count", [2, 3, 4])
def test_recovered_node_regains_its_share_with_its_replies(monkeypatch, node_count):
    monkeypatch.setattr(node_selector, "MAX_RAMP_SECONDS", 3600)
    selector = create_selector_after_recovery(node_count)
    assert 50 < count_first_choices(selector, 1600 * node_count) < 150
    for _ in range(60):
        selector.record_reply(URLS[0], time.monotonic())
    assert count_first_choices(selector, 100 * node_count) == 100


def test_recovered_node_regains_its_share_without_replies(monkeypatch):
    monkeypatch.setattr(node_selector, "MAX_RAMP_SECONDS", 0)
    assert count_first_choices(create_selector_after_recovery(), 300) == 100


def test_one_lost_race_suspects_only_a_recovering_node():
    async def scenario():
        selector, started_at = create_selector_after_recovery(), time.monotonic()
        for url in URLS[:2]:
            selector.record_lost_race(url)
        assert [selector.has_failed_since(url, started_at) for url in URLS[:2]] == [True, False]

    asyncio.run(scenario())


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_unready_node_gets_requests_again_if_it_is_only_catching_up(monkeypatch, is_catching_up):
    monkeypatch.setattr(node_selector, "RECOVERY_PROBE_INTERVAL_SECONDS", 0)

    async def reply_unready(self, url, request):
        problem = {"code": "unavailable", "detail": "", "is_catching_up": is_catching_up}
        return classify_reply(url, 503, {}, json.dumps(problem).encode())

    async def scenario():
        selector, started_at = NodeSelector(URLS, ConnectionPool(ClientOptions())), time.monotonic()
        selector.suspect(URLS[0])
        assert selector.order_urls(None)[-1] == URLS[0]
        await asyncio.sleep(0.01)
        assert selector.has_failed_since(URLS[0], started_at) != is_catching_up

    monkeypatch.setattr(ConnectionPool, "_send_once", reply_unready)
    asyncio.run(scenario())

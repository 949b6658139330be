"""The share of the requests that a node gets after a failure."""

import asyncio
import time

from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ConnectionPool
from forkline.client.node_selector import NodeSelector

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]


def create_selector_after_recovery() -> NodeSelector:
    selector = NodeSelector(URLS, ConnectionPool(ClientOptions()))
    selector.suspect(URLS[0])
    selector.record_reply(URLS[0], time.monotonic())
    return selector


def count_first_choices(selector: NodeSelector) -> int:
    return sum(selector.order_urls(None)[0] == URLS[0] for _ in range(480))


def test_recovered_node_regains_its_share_with_its_replies():
    selector = create_selector_after_recovery()
    assert count_first_choices(selector) == 10
    for _ in range(60):
        selector.record_reply(URLS[0], time.monotonic())
    assert count_first_choices(selector) == 160


def test_one_lost_race_suspects_only_a_recovering_node():
    async def scenario():
        selector, started_at = create_selector_after_recovery(), time.monotonic()
        for url in URLS[:2]:
            selector.record_lost_race(url)
        assert [selector.has_failed_since(url, started_at) for url in URLS[:2]] == [True, False]

    asyncio.run(scenario())

"""A node that pulls what it has missed."""

import asyncio
from unittest import mock

from forkline.replication import replica
from forkline.rpc.liveness import Ping
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint
from tests.simulator.client import start_request
from tests.simulator.script import RECORD, run_script


def test_reducer_is_silent_until_its_node_has_pulled_the_backlog(monkeypatch):
    monkeypatch.setattr(replica, "BACKLOG_FETCH_BYTES", 1)

    async def steps(script):
        a, b, _ = script.list_replicas()

        async def ping_reducer(ingress):
            endpoint = Endpoint(a.node_name, f"{REDUCER_ROLE_PREFIX}0")
            call = ingress.runs._context.transport.call(endpoint, Ping(), type(None), 0.2)
            await asyncio.wait([call])
            return "silent" if call.exception() else "answered"

        script.block("Append", targets=[a])
        assert await script.client.submit(b, [RECORD]) == "ok"
        assert await script.client.get_result(b) == "ok"
        assert await start_request(script.cluster, b, ping_reducer, "ping") == "silent"
        await asyncio.sleep(replica.BACKLOG_SECONDS)
        assert await start_request(script.cluster, b, ping_reducer, "ping") == "answered"

    run_script(steps)


def test_abandoned_fetches_are_not_repeated_without_bound():
    async def steps(script):
        a, b, _ = script.list_replicas()
        script.block("Append", targets=[a])
        script.block("Ping", sources=[a])
        fetches = script.block("FetchBatches", sources=[a], is_holding=True)
        with mock.patch.object(replica, "FETCH_TIMEOUT_SECONDS", 60):
            assert await script.client.submit(b, [RECORD]) == "ok"
            await asyncio.sleep(20)
        assert len(fetches.held) == 2 * replica.MAX_FETCHES_PER_SOURCE

    run_script(steps)

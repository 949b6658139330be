"""Large runs get reducers of their own, and keep them when the assigner fails."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forkline.metadata.model import Node
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partitions import root_placement
from forkline.reduce.partitions.root_placement import RootAssigner, RootLocator
from forkline.reduce.reducer_messages import AssignRoots
from forkline.replication.replica_messages import CountRecords
from forkline.rpc.liveness import LivenessMonitor
from forkline.rpc.transport import RefusedConnectionError
from forkline.settings import NodeSettings
from tests.reduce.harness import NODES, STREAM

REDUCER_COUNT = 4
STREAMS = [replace(STREAM, stream_id=f"run-{index}#0") for index in range(12)]


class AssignerNetwork:
    """A transport to the assigners of three nodes, whose replicas have `record_count` records."""

    def __init__(self):
        self.live_nodes, self.record_count = set(NODES), 0
        contexts = {name: self._build_context(name) for name in NODES}
        self.locators = {name: RootLocator(Dispatcher(x)) for name, x in contexts.items()}
        self._assigners = {
            name: RootAssigner(x, Dispatcher(x), self.locators[name])
            for name, x in contexts.items()
        }
        self.dispatcher = Dispatcher(self._build_context("c"))

    def _build_context(self, name):
        addresses = {f"reducer-{slot}": ("", 0) for slot in range(REDUCER_COUNT)}
        nodes = {node: Node(name=node, url="", addresses=addresses) for node in NODES}
        return SimpleNamespace(
            settings=NodeSettings(
                name=name, data_directory="", metadata_urls=(), reducer_count=REDUCER_COUNT
            ),
            directory=SimpleNamespace(nodes=nodes),
            transport=self,
            liveness=LivenessMonitor(self, name),
        )

    def call(self, endpoint, request, reply_type, timeout_seconds):
        return asyncio.create_task(self._answer_request(endpoint, request))

    async def _answer_request(self, endpoint, request):
        if endpoint.node not in self.live_nodes:
            raise RefusedConnectionError("refused")
        if isinstance(request, AssignRoots):
            return await self._assigners[endpoint.node].assign_roots(request)
        if isinstance(request, CountRecords):
            return [self.record_count] * len(request.stream_ids)
        return None

    async def find_root(self, locator, stream, expected_workers=40_000):
        offset = await locator.get_offset(stream, expected_workers)
        endpoints = await self.dispatcher.list_reducers(stream, offset)
        return next(item for item in endpoints if item.node in self.live_nodes)


@pytest.mark.parametrize(("live_nodes", "run_count"), [("abc", 12), ("bc", 6), ("ac", 6)])
def test_concurrent_large_runs_get_distinct_reducers_on_all_live_nodes(live_nodes, run_count):
    network = AssignerNetwork()
    network.live_nodes = set(live_nodes)

    async def find_roots():
        return await asyncio.gather(
            *(network.find_root(RootLocator(network.dispatcher), x) for x in STREAMS[:run_count])
        )

    async def run():
        return await find_roots(), await find_roots()

    roots, later_roots = asyncio.run(run())
    assert roots == later_roots
    assert len(set(roots)) == run_count
    assert {(node, f"reducer-{slot}") for node in live_nodes for slot in (2, 3)} <= set(roots)
    assert set(Counter(root.node for root in roots).values()) == {run_count // len(live_nodes)}


@pytest.mark.parametrize("failed_node", NODES)
def test_two_large_runs_keep_distinct_reducers_after_a_failure(failed_node):
    async def find_roots(streams):
        network = AssignerNetwork()
        locator = RootLocator(network.dispatcher)
        for stream in streams:
            await network.find_root(locator, stream)
        network.live_nodes.remove(failed_node)
        return {await network.find_root(locator, stream) for stream in streams}

    for streams in itertools.combinations(STREAMS[:6], 2):
        assert len(asyncio.run(find_roots(streams))) == 2


def test_next_assigner_adopts_the_cached_offsets(monkeypatch):
    monkeypatch.setattr(root_placement, "REFRESH_INTERVAL_SECONDS", 0)
    network = AssignerNetwork()

    async def run():
        first, second = RootLocator(network.dispatcher), RootLocator(network.dispatcher)
        offsets = [await first.get_offset(stream, 40_000) for stream in STREAMS]
        network.live_nodes.remove("a")
        assert [await first.get_offset(stream, 40_000) for stream in STREAMS] == offsets
        await asyncio.sleep(0.3)  # for the refreshes
        assert [await second.get_offset(x, 40_000) for x in STREAMS[::-1]] == offsets[::-1]

    asyncio.run(run())


def test_next_assigner_adopts_the_offsets_that_its_own_process_has_cached():
    network = AssignerNetwork()

    async def run():
        offsets = [await network.locators["b"].get_offset(stream, 40_000) for stream in STREAMS]
        network.live_nodes.remove("a")
        locator = RootLocator(network.dispatcher)
        assert [await locator.get_offset(stream, 40_000) for stream in STREAMS] == offsets

    asyncio.run(run())


@pytest.mark.parametrize(("record_count", "is_assigned"), [(4999, False), (5000, True)])
def test_run_without_expected_workers_is_assigned_once_it_is_large(record_count, is_assigned):
    network = AssignerNetwork()
    network.record_count = record_count

    async def run():
        locator = RootLocator(network.dispatcher)
        return [await locator.get_offset(stream, None) for stream in STREAMS]

    assert any(asyncio.run(run())) == is_assigned

"""Gives each large run a reducer that no other active large run uses, as far as there are any.

The reads of one large run can occupy a core, and a reducer process computes on about one. A hash
would put two of three runs on the same one of eight reducers in a third of all cases.

A run's *root offset* is added to its partition numbers before `partition_placement` maps them to
reducers. The first reducer of one replica assigns the offsets, and all other processes cache them.
An offset affects only latency and load: every reducer of a replica can answer every request.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import islice

from forkline.errors import ForklineError
from forkline.metadata.model import Stream
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partition_placement import (
    FIRST_REDUCER_ROLE,
    SMALL_RECORD_COUNT,
    count_shared_slots,
)
from forkline.reduce.reducer_messages import AssignRoots, RootQuery
from forkline.replication.replica_messages import CountRecords
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint, call_replicas
from forkline.utils.call_batching import CallBatcher
from forkline.utils.concurrency import discard_outcome

REFRESH_INTERVAL_SECONDS = 1.0
CACHE_EXPIRY_SECONDS = 60
ASSIGNMENT_EXPIRY_SECONDS = 1800  # as long as the index of an idle open run
ACTIVE_SECONDS = 7  # the tailer asks for a run that grows slowly every 5 s
MAX_COUNTED_RUN_COUNT = 256  # a choice considers this many runs: those asked for last
PING_TIMEOUT_SECONDS = 0.1
MAX_SILENCE_SECONDS = 1


@dataclass
class _Placement:
    stream: Stream
    offset: int | None  # None while the run is small
    refreshed_at: float  # event loop time


class _Placements(dict[str, _Placement]):
    """By stream ID, in the order of their last `store`."""

    def store(self, stream: Stream, offset: int | None) -> None:
        self.pop(stream.stream_id, None)
        self[stream.stream_id] = _Placement(stream, offset, asyncio.get_running_loop().time())

    def discard_expired(self, expiry_seconds: float) -> None:
        min_time = asyncio.get_running_loop().time() - expiry_seconds
        while self and self[oldest_id := next(iter(self))].refreshed_at < min_time:
            del self[oldest_id]


class RootLocator:
    """One process's cache of root offsets."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher
        self._placements = _Placements()
        self._queries = CallBatcher(self._send_queries, _group_by_replicas)

    async def get_offset(self, stream: Stream, expected_workers: int | None) -> int:
        """Return the run's root offset. Only a call without a cached offset waits for a reply."""
        if stream.kind != "records" or 0 < (expected_workers or 0) < SMALL_RECORD_COUNT:
            return 0
        self._placements.discard_expired(CACHE_EXPIRY_SECONDS)
        if (cached := self._placements.get(stream.stream_id)) is None:
            return await self._queries.call(RootQuery(stream, expected_workers, None)) or 0
        if asyncio.get_running_loop().time() > cached.refreshed_at + REFRESH_INTERVAL_SECONDS:
            self._placements.store(stream, cached.offset)
            query = RootQuery(stream, expected_workers, cached.offset)
            self._queries.call(query).add_done_callback(discard_outcome)
        return cached.offset or 0

    def find_cached_offset(self, stream_id: str) -> int | None:
        cached = self._placements.get(stream_id)
        return cached.offset if cached else None

    async def _send_queries(self, queries: Sequence[RootQuery]) -> list[int | None]:
        stream, offsets = queries[0].stream, [query.cached_offset for query in queries]
        assigners = [Endpoint(name, FIRST_REDUCER_ROLE) for name in sorted(stream.replicas)]
        with contextlib.suppress(ForklineError):
            _, offsets = await self._dispatcher.call_any(
                stream, assigners, AssignRoots(list(queries)), list[int | None], MAX_SILENCE_SECONDS
            )
        for query, offset in zip(queries, offsets, strict=True):
            self._placements.store(query.stream, offset)
        return offsets


class RootAssigner:
    """Answers `AssignRoots`. An offset stays while its run is in use, since a move is a rebuild."""

    def __init__(self, context: NodeContext, dispatcher: Dispatcher, roots: RootLocator) -> None:
        self._roots = roots
        self._context = context
        self._dispatcher = dispatcher
        self._placements = _Placements()
        self._lock = asyncio.Lock()  # each choice must count the previous one

    async def assign_roots(self, request: AssignRoots) -> list[int | None]:
        placements, new_queries = self._placements, []
        placements.discard_expired(ASSIGNMENT_EXPIRY_SECONDS)
        for query in request.queries:
            # After an assigner has failed or restarted, the caller may know the offset, and so
            # may the tailer of this process. With another offset, no standby would be the root.
            offset = query.cached_offset
            if offset is None:
                offset = self._roots.find_cached_offset(query.stream.stream_id)
            if known := placements.get(query.stream.stream_id):
                is_open = known.stream.state == "open"
                placements.store(query.stream if is_open else known.stream, known.offset)
            elif offset is not None:
                placements.store(query.stream, offset)
            else:
                new_queries.append(query)
        if streams := await self._select_large_streams(new_queries):
            await self._assign_streams(streams)
        items = (placements.get(query.stream.stream_id) for query in request.queries)
        return [item.offset if item else None for item in items]

    async def _select_large_streams(self, queries: list[RootQuery]) -> list[Stream]:
        if not queries:
            return []
        request = CountRecords([query.stream.stream_id for query in queries])
        counts = await self._context.transport.call(
            Endpoint(self._context.settings.name), request, list[int], MAX_SILENCE_SECONDS
        )
        return [
            query.stream
            for query, record_count in zip(queries, counts, strict=True)
            if max(record_count, query.expected_workers or 0) >= SMALL_RECORD_COUNT
        ]

    async def _assign_streams(self, streams: list[Stream]) -> None:
        context = self._context
        pings = {
            name: Ping()
            for name in streams[0].replicas
            if context.liveness.get_silence_seconds(Endpoint(name)) < MAX_SILENCE_SECONDS
        }
        replies = await call_replicas(context.transport, pings, object, PING_TIMEOUT_SECONDS)
        for name in sorted(pings.keys() - replies.keys()):
            context.liveness.probe_endpoint(Endpoint(name))
        async with self._lock:
            await self._choose_offsets(streams, {context.settings.name, *replies})

    async def _choose_offsets(self, streams: list[Stream], live_nodes: set[str]) -> None:
        reducer_count = self._context.settings.reducer_count

        async def list_roots(stream: Stream, offset: int) -> list[Endpoint]:
            """Return the root, and its successor if there is one."""
            endpoints = await self._dispatcher.list_reducers(stream, offset)
            return [item for item in endpoints if item.node in live_nodes][:2]

        def get_load(roots: list[Endpoint]) -> tuple[int, ...]:
            root = roots[0]
            slot = int(root.role.removeprefix(REDUCER_ROLE_PREFIX))
            has_small_runs = slot < count_shared_slots(reducer_count)
            # The active runs with which it would share a reducer after a node's failure.
            collision_count = successor_counts[root] + sum(
                map(active_counts.__getitem__, roots[1:])
            )
            loads = active_counts[root], has_small_runs, active_counts[root.node], collision_count
            return *loads, other_counts[root]

        def add_active_run(roots: list[Endpoint]) -> None:
            active_counts.update([roots[0], roots[0].node])
            successor_counts.update(roots[1:])

        min_time = asyncio.get_running_loop().time() - ACTIVE_SECONDS
        active_counts = Counter[Endpoint | str]()
        successor_counts, other_counts = Counter[Endpoint](), Counter[Endpoint]()
        for item in list(islice(reversed(self._placements.values()), MAX_COUNTED_RUN_COUNT)):
            is_open, is_recent = item.stream.state == "open", item.refreshed_at > min_time
            if (is_open or is_recent) and (
                roots := await list_roots(item.stream, item.offset or 0)
            ):
                if is_open and is_recent:
                    add_active_run(roots)
                else:
                    other_counts[roots[0]] += 1
        for stream in streams:
            choices = {
                offset: roots
                for offset in range(len(stream.replicas) * reducer_count)
                if (roots := await list_roots(stream, offset))
            }
            if choices and stream.stream_id not in self._placements:
                offset, roots = min(choices.items(), key=lambda item: get_load(item[1]))
                self._placements.store(stream, offset)
                add_active_run(roots)


def _group_by_replicas(queries: Sequence[RootQuery]) -> list[list[int]]:
    groups = defaultdict[tuple[str, ...], list[int]](list)
    for index, query in enumerate(queries):
        groups[tuple(sorted(query.stream.replicas))].append(index)
    return list(groups.values())

"""Placing concurrent creations evenly, without a key that they all write.

Every replica can place a stream, and callers ask the same one while it answers promptly. It alone
then asks the nodes for their loads, and counts its own choices in between. No guarantee depends on
which replica chooses.
"""

import asyncio
import functools
import math
from collections import Counter

from forkline.concurrency import Coalescer
from forkline.context import NodeContext
from forkline.errors import LimitExceededError, UnavailableError
from forkline.metadata.layout import Names
from forkline.replication.homes import HomeGroups
from forkline.replication.messages import GetLoad, NodeLoad, PlaceStream
from forkline.rpc.transport import Endpoint, Handlers
from forkline.service.placement import choose_replicas, list_replica_groups

CANDIDATE_COUNT = 3  # replicas that a caller asks before its own node's
HEDGE_DELAY_SECONDS = 0.02
MAX_SILENCE_SECONDS = 0.2
LOAD_TIMEOUT_SECONDS = 0.5
REFRESH_INTERVAL_SECONDS = 1.0
MAX_LOAD_AGE_SECONDS = 3.0  # a creation waits for newer loads
# While the cluster is at its limit, listing the open runs takes at most this share of the time.
MAX_LISTING_SHARE = 0.1
MIN_LISTING_DELAY_SECONDS = 0.1  # a shorter delay is dropped


async def request_replicas(context: NodeContext, *, is_new_run: bool) -> Names:
    """Return the replicas of a new stream.

    Raises:
        LimitExceededError: `is_new_run`, and the cluster has `max_open_runs`.
    """
    liveness, settings = context.liveness, context.settings
    members = sorted(n.name for n in context.directory.nodes.values() if n.membership == "member")
    names = [
        name
        for name in members[:CANDIDATE_COUNT]
        if liveness.get_silence_seconds(Endpoint(name)) < MAX_SILENCE_SECONDS
    ]
    names = list(dict.fromkeys((*names, settings.name)))
    request = PlaceStream(is_new_run)
    pending: set[asyncio.Future[Names]] = set()
    while True:
        if names:
            endpoint = Endpoint(names.pop(0))
            timeout_seconds = settings.request_timeout_seconds
            pending.add(context.transport.call(endpoint, request, Names, timeout_seconds))
        done, pending = await asyncio.wait(
            pending,
            timeout=HEDGE_DELAY_SECONDS if names else None,
            return_when=asyncio.FIRST_COMPLETED,
        )
        for call in done:
            if not (isinstance(call.exception(), UnavailableError) and (names or pending)):
                return call.result()
        liveness.probe_endpoint(endpoint)


class Placer:
    def __init__(self, context: NodeContext, homes: HomeGroups) -> None:
        self._context = context
        self._homes = homes
        self._loop = asyncio.get_running_loop()
        self._loads: Counter[str] = Counter()  # the last reports, plus later choices
        self._healthy_names: set[str] = set()
        self._calls: list[asyncio.Future[NodeLoad]] = []  # of the last round, to prompt nodes
        self._asked_at = self._awaited_until = -math.inf
        self._open_count = 0  # at least the open runs, unless another replica places too
        self._counted_at = self._listed_until = -math.inf
        self._counts = Coalescer(self._count_open_runs)

    def get_handlers(self) -> Handlers:
        return {PlaceStream: self.place_stream}

    async def place_stream(self, request: PlaceStream) -> Names:
        context = self._context
        nodes = (await context.directory.refresh()).values()
        members = [node for node in nodes if node.membership == "member"]
        groups = list_replica_groups(members, context.settings, await self._homes.get_layout())
        if len(groups) > 1 or any(node.damaged_before_epoch for node in members):
            await self._refresh_loads([node.name for node in members])
        if request.is_new_run:
            await self._admit_run()
        replicas = choose_replicas(groups, self._healthy_names, self._loads, context.rng)
        self._loads.update(replicas if request.is_new_run else ())
        return replicas

    async def _admit_run(self) -> None:
        limit, now = self._context.settings.max_open_runs, self._loop.time()
        is_due = self._open_count >= limit or now > self._counted_at + REFRESH_INTERVAL_SECONDS
        if is_due and now >= self._listed_until:
            await self._counts.get(None)
        if self._open_count >= limit:
            raise LimitExceededError(
                f"the cluster has {self._open_count} open runs, and max_open_runs is {limit}; "
                "seal or delete some"
            )
        self._open_count += 1

    async def _count_open_runs(self, _: None) -> None:
        registry, started_at = self._context.registry, self._loop.time()
        count = await registry.count_active_runs()
        if count >= self._context.settings.max_open_runs:
            runs, _revision = await registry.list_active_runs()
            count = sum(not run.primary_stream.is_final for run in runs)
            delay_seconds = (self._loop.time() - started_at) / MAX_LISTING_SHARE
            self._listed_until = self._loop.time() + delay_seconds - MIN_LISTING_DELAY_SECONDS
        self._open_count, self._counted_at = count, started_at

    async def _refresh_loads(self, names: list[str]) -> None:
        now = self._loop.time()
        if now > self._asked_at + MAX_LOAD_AGE_SECONDS:
            self._healthy_names.clear()
            self._awaited_until = now + HEDGE_DELAY_SECONDS / 2
        if now > self._asked_at + REFRESH_INTERVAL_SECONDS:
            self._asked_at, self._calls = now, list(map(self._request_load, names))
        while pending := [call for call in self._calls if not call.done()]:
            has_most = 2 * len(self._healthy_names) > len(names)
            wait_seconds = self._awaited_until - self._loop.time()
            if has_most and wait_seconds <= 0:
                return
            await asyncio.wait(
                pending,
                timeout=wait_seconds if has_most else None,
                return_when=asyncio.FIRST_COMPLETED,
            )

    def _request_load(self, name: str) -> asyncio.Future[NodeLoad]:
        transport = self._context.transport
        call = transport.call(Endpoint(name), GetLoad(), NodeLoad, LOAD_TIMEOUT_SECONDS)
        call.add_done_callback(functools.partial(self._receive_load, name, self._loads[name]))
        return call

    def _receive_load(self, name: str, asked_load: int, call: asyncio.Future[NodeLoad]) -> None:
        self._healthy_names.discard(name)
        if not (call.cancelled() or call.exception()):
            self._loads[name] += call.result().open_run_count - asked_load
            if call.result().free_bytes > self._context.settings.reserved_disk_bytes:
                self._healthy_names.add(name)

"""Placing concurrent creations evenly, without a key that they all write.

Every replica can place a stream, and callers ask the same one while it answers promptly. It alone
then asks the nodes for their loads, and counts its own choices in between. No guarantee depends on
which replica chooses.
"""

import asyncio
import functools
import math
from collections import Counter

from forkline.context import NodeContext
from forkline.errors import UnavailableError
from forkline.metadata.layout import Names
from forkline.replication.homes import HomeGroups
from forkline.replication.messages import GetLoad, NodeLoad, PlaceStream
from forkline.rpc.transport import Endpoint, Handlers
from forkline.service.open_run_limit import OpenRunLimit
from forkline.service.placement import choose_replicas, list_replica_groups

CANDIDATE_COUNT = 3  # replicas that a caller asks before its own node's
HEDGE_DELAY_SECONDS = 0.02
MAX_SILENCE_SECONDS = 0.2
LOAD_TIMEOUT_SECONDS = 0.5
REFRESH_INTERVAL_SECONDS = 1.0
MAX_LOAD_AGE_SECONDS = 3.0  # a creation waits for newer loads


async def request_replicas(context: NodeContext, new_run_id: str | None) -> Names:
    """Return the replicas of a new stream.

    Raises:
        LimitExceededError: the run is new, and the cluster has `max_open_runs`.
    """
    liveness, settings = context.liveness, context.settings
    members = sorted(n.name for n in context.directory.nodes.values() if n.membership == "member")
    names = [
        name
        for name in members[:CANDIDATE_COUNT]
        if liveness.get_silence_seconds(Endpoint(name)) < MAX_SILENCE_SECONDS
    ]
    names = list(dict.fromkeys((*names, settings.name)))
    request = PlaceStream(new_run_id)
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
        self._limit = OpenRunLimit(context)

    def get_handlers(self) -> Handlers:
        return {PlaceStream: self.place_stream}

    async def place_stream(self, request: PlaceStream) -> Names:
        context = self._context
        nodes = (await context.directory.refresh()).values()
        members = [node for node in nodes if node.membership == "member"]
        groups = list_replica_groups(members, context.settings, await self._homes.get_layout())
        if len(groups) > 1 or any(node.damaged_before_epoch for node in members):
            await self._refresh_loads([node.name for node in members])
        if request.new_run_id:
            await self._limit.admit_run(request.new_run_id)
        replicas = choose_replicas(groups, self._healthy_names, self._loads, context.rng)
        self._loads.update(replicas if request.new_run_id else ())
        return replicas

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

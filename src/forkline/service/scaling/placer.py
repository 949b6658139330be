"""Placing concurrent creations evenly, without a key that they all write.

Every replica can place a stream, and callers ask the same one while it answers promptly. It alone
then asks the nodes for their loads, and counts its own choices in between. No guarantee depends on
which replica chooses.
"""

import asyncio
import functools
import math
from collections import Counter
from collections.abc import Iterable

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Names
from forkline.metadata.model import Node
from forkline.replication.replica_messages import GetLoad, NodeLoad, PlaceStream
from forkline.replication.witness.homes import HomeGroups
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, Handlers
from forkline.service.open_run_limit import OpenRunLimit
from forkline.service.scaling.load_forecast import LoadForecast, ReservedLoads
from forkline.service.scaling.placement import choose_replicas, list_replica_groups
from forkline.utils.concurrency import HedgedCalls

CANDIDATE_COUNT = 3  # replicas that a caller asks before its own node's
# A caller that has waited this long pings the placer, and asks the next one if that takes as long.
PROBE_DELAY_SECONDS = 0.01
MAX_HEDGE_DELAY_SECONDS = 0.25  # even if the placer answers pings
MAX_SILENCE_SECONDS = 0.2
LOAD_TIMEOUT_SECONDS = 0.5
REFRESH_INTERVAL_SECONDS = 1.0
MAX_LOAD_AGE_SECONDS = 3.0  # a creation waits for newer loads
NEW_CONNECTION_SECONDS = 0.05  # for the loads after a change of the nodes
MAX_FORECAST_AGE_SECONDS = 2.0


def list_placer_names(nodes: Iterable[Node]) -> list[str]:
    """Return the replicas that callers ask, in that order."""
    return sorted(node.name for node in nodes if node.membership == "member")[:CANDIDATE_COUNT]


async def request_replicas(context: NodeContext, new_run_id: str | None) -> Names:
    """Return the replicas of a new stream.

    Raises:
        LimitExceededError: the run is new, and the cluster has `max_open_runs`.
    """
    liveness, settings = context.liveness, context.settings
    names = [
        name
        for name in list_placer_names(context.directory.nodes.values())
        if liveness.get_silence_seconds(Endpoint(name)) < MAX_SILENCE_SECONDS
    ]
    names = list(dict.fromkeys((*names, settings.name)))
    loop = asyncio.get_running_loop()
    is_next_due = True
    async with HedgedCalls[Names, str]() as pending:
        while True:
            if names and is_next_due:
                endpoint, hedge_at = Endpoint(names.pop(0)), loop.time() + MAX_HEDGE_DELAY_SECONDS
                hedged_node = min(pending.values(), default=None)
                request = PlaceStream(new_run_id, context.directory.revision, hedged_node)
                call = context.transport.call(
                    endpoint, request, Names, settings.request_timeout_seconds
                )
                pending[call] = endpoint.node
            has_failed = False
            for call, _ in await pending.iterate_finished(PROBE_DELAY_SECONDS if names else None):
                has_failed = True
                if not (isinstance(call.exception(), UnavailableError) and (names or pending)):
                    return call.result()
            is_silent = liveness.get_silence_seconds(endpoint) >= PROBE_DELAY_SECONDS
            is_next_due = has_failed or is_silent or loop.time() > hedge_at
            liveness.probe_endpoint(endpoint)


class Placer:
    """Chooses the group of each new stream. All nodes ask the first one that answers."""

    def __init__(self, context: NodeContext, homes: HomeGroups) -> None:
        self._context = context
        self._homes = homes
        self._loop = asyncio.get_running_loop()
        self._loads: Counter[str] = Counter()  # the last reports, plus later choices
        self._healthy_names: set[str] = set()
        self._full_names: set[str] = set()  # as of their last replies
        self._calls: list[asyncio.Future[NodeLoad]] = []  # of the last round, to prompt nodes
        self._asked_nodes: dict[str, Node] = {}  # the directory at that round
        self._asked_at = self._awaited_until = -math.inf
        self._reserved_loads, self._forecast_at = ReservedLoads(), -math.inf
        self._limit = OpenRunLimit(context)

    def get_handlers(self) -> Handlers:
        return {PlaceStream: self.place_stream, LoadForecast: self.adopt_forecast}

    async def adopt_forecast(self, request: LoadForecast) -> None:
        self._forecast_at = self._loop.time()
        self._reserved_loads.adopt_forecast(request, self._forecast_at)
        # Busy nodes reply too slowly to be asked only when a creation arrives.
        context = self._context
        for name in list_placer_names(context.directory.nodes.values())[:1]:
            if name == context.settings.name:
                self._request_due_loads()
            else:
                context.liveness.probe_endpoint(Endpoint(name))

    async def place_stream(self, request: PlaceStream) -> Names:
        context = self._context
        if request.hedged_node and self._has_forecast():  # two placers would fill the same groups
            silence_seconds = context.liveness.get_silence_seconds(Endpoint(request.hedged_node))
            await asyncio.sleep(max(MAX_SILENCE_SECONDS - silence_seconds, 0))
        if not 0 < request.nodes_revision == context.directory.revision:
            await context.directory.refresh()
        nodes, layout = context.directory.nodes.values(), await self._homes.get_layout()
        members = [node for node in nodes if node.membership == "member"]
        groups = list_replica_groups(members, context.settings, layout)
        if len(groups) > 1 or any(node.damaged_before_epoch for node in members):
            await self._refresh_loads(len(members))
        if request.new_run_id:
            await self._limit.admit_run(request.new_run_id)
        run_id, has_forecast = request.new_run_id, self._has_forecast()
        counts = {node.name: self._loads[node.name] for node in members}
        loads = self._reserved_loads.predict_loads(counts) if has_forecast else counts
        homes = layout.list_holders(run_id) if run_id else ()
        # Only a new run tolerates a silent node. A move needs every node of its group.
        silent_names = counts.keys() - self._healthy_names - self._full_names if run_id else ()
        replicas = choose_replicas(
            groups, self._healthy_names, loads, context.rng, homes, silent_names
        )
        self._loads.update(replicas if run_id else ())
        if run_id and has_forecast:
            self._reserved_loads.reserve_load(run_id, replicas, self._loop.time())
        return replicas

    def _has_forecast(self) -> bool:
        return self._loop.time() < self._forecast_at + MAX_FORECAST_AGE_SECONDS

    def _request_due_loads(self) -> None:
        now, nodes = self._loop.time(), self._context.directory.nodes
        if now > self._asked_at + MAX_LOAD_AGE_SECONDS:
            self._healthy_names.clear()
            self._awaited_until = now + PROBE_DELAY_SECONDS
        if nodes is not self._asked_nodes:  # one may have joined or restarted
            self._asked_at, self._awaited_until = -math.inf, now + NEW_CONNECTION_SECONDS
        if now > self._asked_at + REFRESH_INTERVAL_SECONDS:
            names = [node.name for node in nodes.values() if node.membership == "member"]
            self._calls = list(map(self._request_load, names))
            self._asked_at, self._asked_nodes = now, nodes

    async def _refresh_loads(self, member_count: int) -> None:
        self._request_due_loads()
        while pending := [call for call in self._calls if not call.done()]:
            has_most = 2 * len(self._healthy_names) > member_count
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
            if call.result().is_storage_full:
                self._full_names.add(name)
            else:
                self._full_names.discard(name)
                self._healthy_names.add(name)

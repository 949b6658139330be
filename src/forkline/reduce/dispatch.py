"""Calls that any replica's node can answer, with failover and hedging."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Callable, Iterable

from forkline.errors import (
    ConflictError,
    ForklineError,
    InvalidRecordError,
    InvalidRequestError,
    OverloadedError,
    StorageFullError,
    UnavailableError,
)
from forkline.metadata.model import Node, Stream
from forkline.reduce.memo import Memo
from forkline.reduce.partition_placement import choose_slot, list_candidate_nodes
from forkline.reduce.reducer_messages import AnswerRound
from forkline.replication.replica_messages import CountRecords, CountReducedRecords
from forkline.rpc.liveness import PING_INTERVAL_SECONDS
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint, PeerRequest, R
from forkline.utils.concurrency import HedgedCalls

# A hedge indexes the whole stream again, so it starts only after a silence about that long.
MIN_HEDGE_DELAY_SECONDS = 0.3
HEDGE_DELAY_SECONDS_PER_RECORD = 5e-6
MAX_HEDGE_DELAY_SECONDS = 10
# For this long, a hedge's winner is asked first, and the successor of a silent reducer indexes.
TAKEOVER_SECONDS = 5
STANDBY_PING_INTERVAL_SECONDS = 0.25


class Dispatcher:
    """Chooses the nodes that compute a call. The choice affects only latency and load.

    A failed call moves to the next node at once. A call whose callee has stopped answering pings is
    hedged on the next node, and that callee is asked last until it answers again. A call that is
    merely slow is not hedged: the other reducer would first have to build the index.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._monitor = context.liveness
        self._hedge_winners: dict[tuple[str, Endpoint], Endpoint] = {}  # by stream ID, preferred
        self._record_counts: Memo[int] = Memo(expiry_seconds=1, max_value_count=1024)
        self._next_ping_at: dict[Endpoint, float] = {}
        self._silent_at: dict[Endpoint, float] = {}

    async def call_reducer(
        self, stream: Stream, partition: int, request: PeerRequest, reply_type: type[R]
    ) -> R:
        """Return the first reply of a reducer that can compute `partition` of `stream`."""
        endpoints = await self.list_reducers(stream, partition)
        ordered = self._put_winner_first(stream, endpoints)
        endpoint, reply = await self.call_any(stream, ordered, request, reply_type)
        if endpoint != ordered[0]:
            key = stream.stream_id, endpoints[0]
            self._hedge_winners[key] = endpoint
            asyncio.get_running_loop().call_later(
                TAKEOVER_SECONDS, self._hedge_winners.pop, key, None
            )
        return reply

    async def send_hint(self, stream: Stream, partition: int, request: PeerRequest) -> None:
        """Send `request` to the reducer that `call_reducer` asks first, and await no reply."""
        endpoints = self._put_winner_first(stream, await self.list_reducers(stream, partition))
        silent = await self._find_silent(stream, endpoints)
        for endpoint in sorted(endpoints, key=silent.__contains__)[:1]:
            self._start_call(endpoint, request, type(None))

    async def list_reducers(self, stream: Stream, partition: int) -> list[Endpoint]:
        """Return the reducers that can compute `partition`, the preferred one first."""

        def choose_role(node: Node) -> str:
            reducer_count = sum(role.startswith(REDUCER_ROLE_PREFIX) for role in node.addresses)
            return f"{REDUCER_ROLE_PREFIX}{choose_slot(stream, partition, reducer_count or 1)}"

        return await self.list_endpoints(list_candidate_nodes(stream, partition), choose_role)

    async def find_local_reducer(self, stream: Stream, partition: int) -> Endpoint | None:
        """Return the first responsive reducer for `partition`, if it is on this node."""
        endpoints, name = await self.list_reducers(stream, partition), self._context.settings.name
        if (endpoint := next((item for item in endpoints if item.node == name), None)) is None:
            return None
        predecessors = endpoints[: endpoints.index(endpoint)]
        return None if await self._list_responsive(stream, predecessors, endpoints) else endpoint

    async def find_local_standby(self, stream: Stream, partition: int) -> Endpoint | None:
        """Return the second responsive reducer for `partition`, if it is on this node.

        There is none if the stream would lose its majority with the node of the first.
        """
        endpoints = await self.list_reducers(stream, partition)
        live = await self._list_responsive(stream, endpoints, endpoints)
        is_local = len(live) > stream.majority and live[1].node == self._context.settings.name
        return live[1] if is_local else None

    async def _list_responsive(
        self, stream: Stream, candidates: list[Endpoint], endpoints: list[Endpoint]
    ) -> list[Endpoint]:
        """Return those of `candidates` that were not silent in the last `TAKEOVER_SECONDS`."""
        now = asyncio.get_running_loop().time()
        for candidate in candidates:
            if now >= self._next_ping_at.get(candidate, now):
                self._next_ping_at[candidate] = now + STANDBY_PING_INTERVAL_SECONDS
                self._monitor.probe_endpoint(candidate)
        if candidates:
            self._silent_at |= dict.fromkeys(await self._find_silent(stream, endpoints), now)
        min_time = now - TAKEOVER_SECONDS
        return [item for item in candidates if self._silent_at.get(item, -math.inf) < min_time]

    async def list_endpoints(
        self, names: Iterable[str], choose_role: Callable[[Node], str]
    ) -> list[Endpoint]:
        """Return one endpoint on each of the nodes `names` whose addresses are known."""
        directory, endpoints = self._context.directory, []
        for name in names:
            with contextlib.suppress(UnavailableError):
                node = directory.nodes.get(name) or await directory.get_node(name)
                endpoints.append(Endpoint(name, choose_role(node)))
        return endpoints

    async def call_any(
        self,
        stream: Stream,
        endpoints: list[Endpoint],
        request: PeerRequest,
        reply_type: type[R],
        max_silence_seconds: float = math.inf,
    ) -> tuple[Endpoint, R]:
        """Return the first of `endpoints` to reply, and its reply.

        Fails once all that remain have answered no ping for `max_silence_seconds`. The error is
        `StorageFullError` if a majority lacks disk space, because an immediate retry cannot help.
        """
        untried, failures, full_count = list(endpoints), [], 0
        calls = HedgedCalls[R, Endpoint]()

        def start_call(endpoint: Endpoint) -> None:
            attempt = request
            if isinstance(request, AnswerRound) and len(untried) < len(endpoints):
                attempt = request.flatten_subtrees()
            untried.remove(endpoint)
            calls[self._start_call(endpoint, attempt, reply_type)] = endpoint

        async with calls:
            while untried or calls:
                silences = map(self._monitor.get_silence_seconds, calls.values())
                if untried and min(silences, default=math.inf) > MIN_HEDGE_DELAY_SECONDS:
                    silent = await self._find_silent(stream, endpoints)
                    if silent.issuperset(calls.values()):
                        start_call(min(untried, key=silent.__contains__))
                for call, endpoint in await calls.iterate_finished(PING_INTERVAL_SECONDS):
                    try:
                        return endpoint, call.result()
                    except (InvalidRequestError, InvalidRecordError, ConflictError):
                        raise  # every node would refuse the request
                    except OverloadedError:
                        raise  # another reducer would add a rebuild of the index to the overload
                    except ForklineError as error:
                        if error.details.get("has_tried_all_replicas"):
                            raise
                        failures.append(str(error))
                        full_count += isinstance(error, StorageFullError)
                for endpoint in calls.values():
                    self._monitor.probe_endpoint(endpoint)
                silences = map(self._monitor.get_silence_seconds, calls.values())
                if not untried and min(silences, default=0) > max_silence_seconds:
                    failures.append("the others answer no ping")
                    break
        error_type = StorageFullError if 2 * full_count > len(endpoints) else UnavailableError
        raise error_type(f"no node answered {type(request).__name__}: {'; '.join(failures)}")

    async def call_while_responsive(
        self,
        endpoint: Endpoint,
        request: PeerRequest,
        reply_type: type[R],
        max_silence_seconds: float,
    ) -> R:
        """Call one endpoint, and fail once it has answered no ping for `max_silence_seconds`."""
        call = self._start_call(endpoint, request, reply_type)
        while not (await asyncio.wait([call], timeout=PING_INTERVAL_SECONDS))[0]:
            self._monitor.probe_endpoint(endpoint)
            if self._monitor.get_silence_seconds(endpoint) > max_silence_seconds:
                raise UnavailableError(f"{endpoint.role} of {endpoint.node} answers no ping")
        return call.result()

    def _start_call(
        self, endpoint: Endpoint, request: PeerRequest, reply_type: type[R]
    ) -> asyncio.Future[R]:
        timeout_seconds = self._context.settings.reduce_timeout_seconds
        return self._context.transport.call(endpoint, request, reply_type, timeout_seconds)

    def _put_winner_first(self, stream: Stream, endpoints: list[Endpoint]) -> list[Endpoint]:
        winner = self._hedge_winners.get((stream.stream_id, endpoints[0])) if endpoints else None
        return sorted(endpoints, key=lambda endpoint: endpoint != winner)

    async def _find_silent(self, stream: Stream, endpoints: list[Endpoint]) -> set[Endpoint]:
        """Return those of `endpoints` for which waiting costs more than replacing them."""
        silences = {endpoint: self._monitor.get_silence_seconds(endpoint) for endpoint in endpoints}
        delay_seconds = MIN_HEDGE_DELAY_SECONDS
        if any(delay_seconds < seconds < MAX_HEDGE_DELAY_SECONDS for seconds in silences.values()):
            count = functools.partial(self._count_records, stream, endpoints)
            record_count = await self._record_counts.get(stream.stream_id, count)
            delay_seconds += record_count * HEDGE_DELAY_SECONDS_PER_RECORD
        delay_seconds = min(delay_seconds, MAX_HEDGE_DELAY_SECONDS)
        return {endpoint for endpoint, seconds in silences.items() if seconds > delay_seconds}

    async def _count_records(self, stream: Stream, endpoints: list[Endpoint]) -> int:
        """Ask the node of the least silent of `endpoints`. Return 0 if it does not answer."""
        for endpoint in sorted(endpoints, key=self._monitor.get_silence_seconds)[:1]:
            request, call = CountRecords([stream.stream_id]), self._context.transport.call
            with contextlib.suppress(ForklineError):
                replica = Endpoint(endpoint.node)
                if stream.placement_version:
                    run_request = CountReducedRecords(stream.stream_id)
                    return await call(replica, run_request, int, MIN_HEDGE_DELAY_SECONDS)
                return sum(await call(replica, request, list[int], MIN_HEDGE_DELAY_SECONDS))
        return 0

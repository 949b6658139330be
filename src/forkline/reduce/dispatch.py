"""Calls that any replica's node can answer, with failover and hedging."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable

from forkline.context import NodeContext
from forkline.errors import ForklineError, InvalidRecordError, InvalidRequestError, UnavailableError
from forkline.metadata.model import Node, Stream
from forkline.reduce.placement import choose_slot, list_candidate_nodes
from forkline.replication.messages import CountRecords
from forkline.rpc.liveness import PING_INTERVAL_SECONDS
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint, R, Request

# A hedge indexes the whole stream again, so it starts only after a silence about that long.
MIN_HEDGE_DELAY_SECONDS = 0.3
HEDGE_DELAY_SECONDS_PER_RECORD = 5e-6
MAX_HEDGE_DELAY_SECONDS = 10


class Dispatcher:
    """A call may take seconds, so its duration says nothing about the callee; a ping does.

    A failed call moves to the next node at once. A call whose callee has stopped answering pings is
    hedged on the next node, and that callee is asked last until it answers again.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._monitor = context.liveness

    async def call_reducer(
        self, stream: Stream, partition: int, request: Request, reply_type: type[R]
    ) -> R:
        """Return the first reply of a reducer that can compute `partition` of `stream`."""
        endpoints = await self.list_reducers(stream, partition)
        return (await self.call_any(stream, endpoints, request, reply_type))[1]

    async def list_reducers(self, stream: Stream, partition: int) -> list[Endpoint]:
        """Return the reducers that can compute `partition`, the preferred one first."""

        def choose_role(node: Node) -> str:
            reducer_count = sum(role.startswith(REDUCER_ROLE_PREFIX) for role in node.addresses)
            return f"{REDUCER_ROLE_PREFIX}{choose_slot(stream, partition, reducer_count or 1)}"

        return await self.list_endpoints(list_candidate_nodes(stream, partition), choose_role)

    async def is_preferred(self, endpoint: Endpoint, stream: Stream, partition: int) -> bool:
        """Return whether `endpoint` is the first responsive reducer for `partition`."""
        endpoints = await self.list_reducers(stream, partition)
        if endpoint not in endpoints:
            return False
        predecessors = endpoints[: endpoints.index(endpoint)]
        for predecessor in predecessors:
            self._monitor.probe_endpoint(predecessor)
        return not predecessors or set(predecessors) <= await self._find_silent(stream, endpoints)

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
        request: Request,
        reply_type: type[R],
        max_silence_seconds: float = math.inf,
    ) -> tuple[Endpoint, R]:
        """Return the first of `endpoints` to reply, and its reply.

        Fails once all that remain have answered no ping for `max_silence_seconds`.
        """
        untried, failures = list(endpoints), []
        calls: dict[asyncio.Future[R], Endpoint] = {}
        while untried or calls:
            silent = await self._find_silent(stream, endpoints)
            if untried and silent.issuperset(calls.values()):
                endpoint = min(untried, key=silent.__contains__)
                untried.remove(endpoint)
                calls[self._start_call(endpoint, request, reply_type)] = endpoint
            finished, _ = await asyncio.wait(
                calls, timeout=PING_INTERVAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for call in finished:
                endpoint = calls.pop(call)
                try:
                    return endpoint, call.result()
                except (InvalidRequestError, InvalidRecordError):
                    raise  # every node would refuse the request
                except ForklineError as error:
                    failures.append(str(error))
            for endpoint in calls.values():
                self._monitor.probe_endpoint(endpoint)
            silences = map(self._monitor.get_silence_seconds, calls.values())
            if not untried and min(silences, default=0) > max_silence_seconds:
                failures.append("the others answer no ping")
                break
        raise UnavailableError(f"no node answered {type(request).__name__}: {'; '.join(failures)}")

    async def call_while_responsive(
        self, endpoint: Endpoint, request: Request, reply_type: type[R], max_silence_seconds: float
    ) -> R:
        """Call one endpoint, and fail once it has answered no ping for `max_silence_seconds`."""
        call = self._start_call(endpoint, request, reply_type)
        while not (await asyncio.wait([call], timeout=PING_INTERVAL_SECONDS))[0]:
            self._monitor.probe_endpoint(endpoint)
            if self._monitor.get_silence_seconds(endpoint) > max_silence_seconds:
                raise UnavailableError(f"{endpoint.role} of {endpoint.node} answers no ping")
        return call.result()

    def _start_call(
        self, endpoint: Endpoint, request: Request, reply_type: type[R]
    ) -> asyncio.Future[R]:
        timeout_seconds = self._context.settings.reduce_timeout_seconds
        return self._context.transport.call(endpoint, request, reply_type, timeout_seconds)

    async def _find_silent(self, stream: Stream, endpoints: list[Endpoint]) -> set[Endpoint]:
        """Return those of `endpoints` for which waiting costs more than replacing them."""
        silences = {endpoint: self._monitor.get_silence_seconds(endpoint) for endpoint in endpoints}
        delay_seconds = MIN_HEDGE_DELAY_SECONDS
        if any(delay_seconds < seconds < MAX_HEDGE_DELAY_SECONDS for seconds in silences.values()):
            replica = Endpoint(min(endpoints, key=silences.__getitem__).node)
            request, transport = CountRecords([stream.stream_id]), self._context.transport
            with contextlib.suppress(ForklineError):
                counts = await transport.call(replica, request, list[int], delay_seconds)
                delay_seconds += sum(counts) * HEDGE_DELAY_SECONDS_PER_RECORD
        delay_seconds = min(delay_seconds, MAX_HEDGE_DELAY_SECONDS)
        return {endpoint for endpoint, seconds in silences.items() if seconds > delay_seconds}

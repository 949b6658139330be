"""The network as protocol code sees it. `Peers` implements it on TCP; tests simulate it."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec

from forkline.errors import UnavailableError

R = TypeVar("R")

REPLICA_ROLE = "replica"
ARCHIVER_ROLE = "archiver"
REDUCER_ROLE_PREFIX = "reducer-"  # followed by the slot number
# The replica that the metadata store names. A node's own processes otherwise call their siblings.
REGISTERED_REPLICA_ROLE = "registered-replica"


class RefusedConnectionError(UnavailableError):
    """The endpoint's machine answered that no process listens."""


class Endpoint(NamedTuple):
    node: str
    role: str = REPLICA_ROLE

    def resolve_alias(self) -> "Endpoint":
        return Endpoint(self.node) if self.role == REGISTERED_REPLICA_ROLE else self


class PeerRequest(msgspec.Struct, frozen=True, tag=True):
    """Base class of all requests. The class name identifies a request on the wire."""


# A handler returns the reply or raises a `ForklineError`, which the caller receives.
Handlers: TypeAlias = Mapping[type[PeerRequest], Callable[[Any], Awaitable[object]]]


class Transport(Protocol):
    def call(
        self, endpoint: Endpoint, request: PeerRequest, reply_type: type[R], timeout_seconds: float
    ) -> asyncio.Future[R]:
        """Send `request` now, whether or not the future is awaited.

        The future fails with `UnavailableError` if the outcome is unknown. Cancelling it does not
        stop the handler, but a reducer begins no computation for a cancelled or expired call.
        """


async def call_replicas(
    transport: Transport,
    requests: Mapping[str, PeerRequest],
    reply_type: type[R],
    timeout_seconds: float,
) -> dict[str, R]:
    """Send each node its request. Return the replies by node, without those that failed."""
    calls = {
        node: transport.call(Endpoint(node), request, reply_type, timeout_seconds)
        for node, request in requests.items()
    }
    await asyncio.gather(*calls.values(), return_exceptions=True)
    return {node: call.result() for node, call in calls.items() if not call.exception()}

"""Measures for how long other processes have not answered pings."""

import asyncio
import math
from collections.abc import Collection
from dataclasses import dataclass, field

from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import Node
from forkline.rpc.transport import (
    REPLICA_ROLE,
    Endpoint,
    PeerRequest,
    RefusedConnectionError,
    Transport,
)

PING_INTERVAL_SECONDS = 0.1
PING_TIMEOUT_SECONDS = 2
# A probe ends even without an answer, because the node may have left the cluster.
MAX_PROBE_SECONDS = 300
# Several TCP retransmissions long, so that packet loss alone does not make a node unreachable.
UNREACHABLE_SECONDS = 1.0
# Likewise for a node that refuses connections. It may be restarting, or behind a firewall.
MAX_REFUSAL_SECONDS = 2.0
# From then on. Each ping opens a connection, in every process. A node that starts announces itself.
REFUSED_PING_INTERVAL_SECONDS = 0.5


class Ping(PeerRequest, frozen=True):
    """Reply: None. A reducer or an archiver answers only if its node's replica does."""


class IsolatedError(UnavailableError):
    """This node cannot reach a majority. Another node may, so a request is not retried here."""


@dataclass
class _Probe:
    checked_at: float  # event loop time
    silence_seconds: float = 0.0  # as of `checked_at`
    is_refused: bool = False  # its machine or a firewall answers that no process listens
    repeated_at: float = -math.inf  # event loop time of the last `repeat_ping`
    task: asyncio.Task[None] = field(init=False)


class LivenessMonitor:
    """One for each process, so that what a submission finds out about a node also serves a read.

    It pings only on request, and affects only latency: no guarantee depends on it. A stall of this
    process does not count as the silence of another.
    """

    def __init__(self, transport: Transport, node_name: str) -> None:
        self._transport = transport
        self._node_name = node_name
        self._probes: dict[Endpoint, _Probe] = {}
        self._replied_at: dict[Endpoint, float] = {}  # event loop time

    def probe_endpoint(self, endpoint: Endpoint) -> None:
        """Ping `endpoint` until it answers, unless it just has: many slow calls add no pings."""
        now = asyncio.get_running_loop().time()
        if now >= self._replied_at.get(endpoint, -math.inf) + PING_INTERVAL_SECONDS:
            self._start_probe(endpoint)

    def repeat_ping(self, endpoint: Endpoint) -> None:
        """Send a silent `endpoint` one more ping in this interval: the pending one may be lost."""

        def record_success(call: asyncio.Future[None]) -> None:
            if not (call.cancelled() or call.exception()):
                self.record_reply(endpoint)

        now, probe = asyncio.get_running_loop().time(), self._probes.get(endpoint)
        if probe and now >= probe.repeated_at + PING_INTERVAL_SECONDS:
            probe.repeated_at = now
            call = self._transport.call(endpoint, Ping(), type(None), PING_TIMEOUT_SECONDS)
            call.add_done_callback(record_success)

    def record_reply(self, endpoint: Endpoint) -> None:
        """Note any reply from `endpoint`: a ping can wait behind large requests."""
        now = self._replied_at[endpoint] = asyncio.get_running_loop().time()
        if probe := self._probes.get(endpoint):
            probe.checked_at, probe.silence_seconds = now, 0.0

    def record_start(self, node: Node, previous: Node | None) -> None:
        """Forget the silence of a node's earlier processes, if `node` has a later epoch."""
        for endpoint, probe in self._probes.items():
            if endpoint.node == node.name and previous and node.epoch > previous.epoch:
                probe.checked_at, probe.silence_seconds = probe.task.get_loop().time(), 0.0

    def get_silence_seconds(self, endpoint: Endpoint) -> float:
        """Return for how long a probe of `endpoint`, or of its node's replica, has had no reply."""
        seconds = _measure_silence(probe) if (probe := self._probes.get(endpoint)) else 0.0
        if endpoint.role == REPLICA_ROLE:
            return seconds
        return max(seconds, self.get_silence_seconds(Endpoint(endpoint.node)))

    def list_unreachable(self, node_names: Collection[str]) -> list[str]:
        """Return the other nodes whose replicas have failed their pings for too long."""
        return [
            name
            for name in node_names
            if name != self._node_name
            and (probe := self._probes.get(Endpoint(name)))
            and _measure_silence(probe)
            >= (MAX_REFUSAL_SECONDS if probe.is_refused else UNREACHABLE_SECONDS)
        ]

    async def require_contact(self, node_names: Collection[str]) -> None:
        """Ping the nodes, and raise `IsolatedError` if more than half of them are unreachable."""
        endpoints = [Endpoint(name) for name in node_names if name != self._node_name]
        tasks = {endpoint: self._start_probe(endpoint) for endpoint in endpoints}
        while True:
            if 2 * (count := len(self.list_unreachable(node_names))) > len(node_names):
                raise IsolatedError(f"this node cannot reach {count} of {len(node_names)} nodes")
            pending = [
                task
                for endpoint, task in tasks.items()
                if not (task.done() or self._may_start_later(endpoint))
            ]
            if 2 * len(pending) <= len(node_names):
                return
            await asyncio.wait(
                pending, timeout=PING_INTERVAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )

    def forget_early_refusals(self) -> None:
        """Count the silence of nodes that may not have started yet from now on."""
        for endpoint, probe in self._probes.items():
            if self._may_start_later(endpoint):
                probe.checked_at, probe.silence_seconds = probe.task.get_loop().time(), 0.0

    def _may_start_later(self, endpoint: Endpoint) -> bool:
        """Return whether a node that refuses connections may simply not have been started yet.

        An operator can start a stopped cluster one node at a time, and wait for each to be ready.
        """
        return self._probes[endpoint].is_refused and endpoint not in self._replied_at

    def _start_probe(self, endpoint: Endpoint) -> asyncio.Task[None]:
        if endpoint not in self._probes:
            probe = self._probes[endpoint] = _Probe(asyncio.get_running_loop().time())
            probe.task = asyncio.create_task(self._ping_until_answered(endpoint, probe))
        return self._probes[endpoint].task

    async def _ping_until_answered(self, endpoint: Endpoint, probe: _Probe) -> None:
        try:
            while probe.silence_seconds < MAX_PROBE_SECONDS:
                call = self._transport.call(endpoint, Ping(), type(None), PING_TIMEOUT_SECONDS)
                while not (await asyncio.wait([call], timeout=PING_INTERVAL_SECONDS))[0]:
                    _advance_probe(probe)
                try:
                    call.result()
                    return self.record_reply(endpoint)
                except ForklineError as error:
                    probe.is_refused = isinstance(error, RefusedConnectionError)
                is_down = probe.is_refused and probe.silence_seconds >= MAX_REFUSAL_SECONDS
                await asyncio.sleep(
                    REFUSED_PING_INTERVAL_SECONDS if is_down else PING_INTERVAL_SECONDS
                )
                _advance_probe(probe)
        finally:
            del self._probes[endpoint]


def _measure_silence(probe: _Probe) -> float:
    elapsed_seconds = probe.task.get_loop().time() - probe.checked_at
    return probe.silence_seconds + min(elapsed_seconds, 2 * PING_INTERVAL_SECONDS)


def _advance_probe(probe: _Probe) -> None:
    probe.silence_seconds, probe.checked_at = _measure_silence(probe), probe.task.get_loop().time()

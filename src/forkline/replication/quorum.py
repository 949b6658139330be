"""Collecting replies from a majority of a stream's replicas, under the epoch rule.

A node that restarts may have lost its disk, so it takes a new epoch and recovers from its peers.
Whatever it had confirmed counts only if no peer in the same quorum knows the newer epoch: that peer
may have served the recovery before it received the data.
"""

import asyncio
import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Generic, Protocol, TypeVar

from forkline.errors import ForklineError, StorageFullError, UnavailableError
from forkline.replication.blockers import advise_start
from forkline.replication.replica_messages import QuorumReply, Refusal
from forkline.rpc.liveness import PING_INTERVAL_SECONDS, IsolatedError, LivenessMonitor
from forkline.rpc.transport import Endpoint, PeerRequest, Transport
from forkline.utils.concurrency import RETRY_DELAY_SECONDS

Q = TypeVar("Q", bound=QuorumReply)

# A request that was sent waits this long before it fails for unreachable or damaged replicas.
MIN_WAIT_SECONDS = 0.15
ISOLATED_WAIT_SECONDS = 0.05  # for unreachable replicas, which may have just returned
# A replica that has been silent for longer is asked only if the others give no prompt majority.
# Requests would otherwise queue up, and reach it in one burst when it returns.
MAX_SILENCE_SECONDS = 0.3
MAX_PARTIAL_WAIT_SECONDS = 1.0


class DamagedMajorityError(UnavailableError):
    """Only an operator can restore the stream's majority, so a request is not retried."""


class ReplicaGroup(Protocol):
    """A `Stream`, or the nodes that witness a slot."""

    @property
    def replicas(self) -> tuple[str, ...]: ...

    @property
    def majority(self) -> int: ...

    @property
    def epochs(self) -> dict[str, int]:
        """Replies from earlier epochs do not count."""


class Epochs(dict[str, int]):
    """The newest known epoch of each node."""

    def __init__(self, epochs: Mapping[str, int] = {}) -> None:
        super().__init__(epochs)
        self.change_listeners: list[Callable[[], None]] = []

    def observe(self, epochs: Mapping[str, int]) -> None:
        for node, epoch in epochs.items():
            if epoch > self.get(node, -1):
                self[node] = epoch
                for listener in self.change_listeners:
                    listener()

    def is_current(self, node: str, reply: QuorumReply) -> bool:
        return reply.epochs[node] >= self[node]


class Quorums:
    def __init__(self, transport: Transport, liveness: LivenessMonitor) -> None:
        self.transport = transport
        self.liveness = liveness
        self.epochs = Epochs()

    async def gather(
        self,
        group: ReplicaGroup,
        request: PeerRequest,
        reply_type: type[Q],
        timeout_seconds: float,
        *,
        known_replies: Mapping[str, Q] | None = None,
        get_refusal: Callable[[Q], Refusal | None] = lambda _: None,
    ) -> dict[str, Q]:
        """Send `request` to the replicas until a majority has replied from a current epoch.

        `known_replies` count as replies, and their senders are not asked. A reply for which
        `get_refusal` returns a reason counts as an error.

        Raises:
            StorageFullError: so many replicas are full that no majority is left.
            IsolatedError: so many are unreachable that no majority is left.
            DamagedMajorityError: a replica reports that, and the others are no majority.
            UnavailableError: no majority replied within `timeout_seconds`.
        """
        self.epochs.observe(group.epochs)
        gathering = _Gathering(self, group, request, reply_type, timeout_seconds, get_refusal)
        return await gathering.run(known_replies or {})


class _Gathering(Generic[Q]):
    """One request to a stream's replicas, repeated until a majority has answered or time is up.

    A reply counts only while its sender's epoch is the latest that is known for that node.
    """

    def __init__(
        self,
        quorums: Quorums,
        group: ReplicaGroup,
        request: PeerRequest,
        reply_type: type[Q],
        timeout_seconds: float,
        get_refusal: Callable[[Q], Refusal | None],
    ) -> None:
        self._get_refusal = get_refusal
        self._quorums = quorums
        self._group = group
        self._request = request
        self._reply_type = reply_type
        self._loop = asyncio.get_running_loop()
        self._started_at = self._loop.time()
        self._deadline = self._started_at + timeout_seconds
        self._waiting_nodes: set[str] = set()  # asked, and yet to answer without an error
        self._deferred_nodes: list[str] = []
        self._replies: dict[str, Q] = {}
        self._errors: dict[str, BaseException] = {}
        self._outcome: asyncio.Future[dict[str, Q]] = self._loop.create_future()
        self._timer: asyncio.TimerHandle | None = None

    async def run(self, known_replies: Mapping[str, Q]) -> dict[str, Q]:
        if known_replies:
            self._replies.update(known_replies)
            self._check_replies()
        liveness = self._quorums.liveness
        nodes = [node for node in self._group.replicas if node not in known_replies]
        silent = list(filter(self._is_silent, nodes))
        spare_count = len(self._group.replicas) - self._group.majority
        if len(silent) <= spare_count:
            self._deferred_nodes = silent
        elif len(liveness.list_unreachable(silent)) > spare_count:
            # Nothing is sent: the peers would have to pull what a minority stores meanwhile.
            for node in silent:
                liveness.repeat_ping(Endpoint(node))
            await asyncio.sleep(ISOLATED_WAIT_SECONDS)
            if len(liveness.list_unreachable(silent)) > spare_count:
                self._handle_timeout(IsolatedError, silent)
        for node in nodes:
            if node not in self._deferred_nodes:
                self._send_request(node)
        if not self._outcome.done():
            self._schedule_check()
        return await self._outcome

    def _schedule_check(self) -> None:
        check_at = self._loop.time() + PING_INTERVAL_SECONDS
        if check_at < self._deadline:
            self._timer = self._loop.call_at(check_at, self._check_silence)
        else:
            self._timer = self._loop.call_at(self._deadline, self._handle_timeout)

    def _check_silence(self) -> None:
        """Probe the replicas that have not answered, even if a majority has."""
        liveness, group = self._quorums.liveness, self._group
        for node in group.replicas:
            if node in self._waiting_nodes:
                liveness.probe_endpoint(Endpoint(node))
        if not self._outcome.done():
            self._check_replies()
        if self._outcome.done():
            return
        self._send_deferred()
        unreachable = set(liveness.list_unreachable(group.replicas)) & self._waiting_nodes
        has_waited = self._loop.time() - self._started_at >= MIN_WAIT_SECONDS
        if has_waited and len(group.replicas) - len(unreachable) < group.majority:
            self._handle_timeout(IsolatedError)
        elif has_waited and self._has_damaged_majority(unreachable):
            self._handle_timeout(DamagedMajorityError)
        else:
            self._schedule_check()

    def _has_damaged_majority(self, unreachable: set[str]) -> bool:
        available_count = len(self._group.replicas) - len(unreachable | self._errors.keys())
        return available_count < self._group.majority and any(
            isinstance(error, ForklineError) and error.details.get("needs_operator")
            for error in self._errors.values()
        )

    def _send_deferred(self) -> None:
        while self._deferred_nodes:
            self._send_request(self._deferred_nodes.pop())

    def _send_request(self, node: str) -> None:
        timeout_seconds = self._deadline - self._loop.time()
        if not self._outcome.done() and timeout_seconds > 0:
            self._waiting_nodes.add(node)
            transport = self._quorums.transport
            call = transport.call(Endpoint(node), self._request, self._reply_type, timeout_seconds)
            call.add_done_callback(functools.partial(self._receive_reply, node))

    def _receive_reply(self, node: str, call: asyncio.Future[Q]) -> None:
        if call.cancelled():
            return
        if (error := call.exception()) is None:
            self._waiting_nodes.discard(node)
            self._quorums.liveness.record_reply(Endpoint(node))
        if not self._outcome.done():
            self._count_reply(node, call, error)
        if self._outcome.done() and self._timer is not None and not self._waiting_nodes:
            self._timer.cancel()  # it would wake the process for nothing

    def _count_reply(self, node: str, call: asyncio.Future[Q], error: BaseException | None) -> None:
        if error is None and (refusal := self._get_refusal(call.result())):
            error = build_recovery_error(refusal)
        if error:
            # The last attempt has almost no time, and its timeout would hide the cause.
            if node not in self._errors or self._loop.time() < self._deadline - RETRY_DELAY_SECONDS:
                self._errors[node] = error
            self._check_errors()
            self._loop.call_later(RETRY_DELAY_SECONDS, self._send_request, node)
            return
        self._errors.pop(node, None)
        self._replies[node] = call.result()
        self._quorums.epochs.observe(call.result().epochs)
        self._check_replies()

    def _check_replies(self) -> None:
        for node, reply in list(self._replies.items()):
            if not self._quorums.epochs.is_current(node, reply):
                del self._replies[node]
                self._loop.call_later(RETRY_DELAY_SECONDS, self._send_request, node)
        complete = {node: reply for node, reply in self._replies.items() if not reply.is_partial()}
        if len(complete) >= self._group.majority:
            self._outcome.set_result(complete)
        elif len(self._replies) >= self._group.majority and not self._expects_reply():
            self._outcome.set_result(self._replies)

    def _expects_reply(self) -> bool:
        """Return whether to wait for a further replica after one has refused a part of the request.

        That wait costs less than sending each refused part again.
        """
        return self._loop.time() < self._started_at + MAX_PARTIAL_WAIT_SECONDS and not all(
            map(self._is_silent, self._waiting_nodes - self._errors.keys())
        )

    def _is_silent(self, node: str) -> bool:
        return self._quorums.liveness.get_silence_seconds(Endpoint(node)) > MAX_SILENCE_SECONDS

    def _check_errors(self) -> None:
        full = [node for node, error in self._errors.items() if isinstance(error, StorageFullError)]
        if len(self._group.replicas) - len(full) < self._group.majority:
            message = f"no quorum has disk space: {self._errors[full[0]]}"
            self._outcome.set_exception(StorageFullError(message))

    def _handle_timeout(
        self, error_class: type[UnavailableError] = UnavailableError, nodes: Sequence[str] = ()
    ) -> None:
        if self._outcome.done():
            return
        errors = {
            node: self._errors.get(node, UnavailableError(f"{node} did not reply"))
            for node in nodes or self._group.replicas
            if node not in self._replies
        }
        causes = list(dict.fromkeys(map(str, errors.values())))
        # The error of a full or recovering replica names its own remedy.
        names = [name for name, error in errors.items() if not isinstance(error, StorageFullError)]
        if names and not any(map(_is_recovery_error, errors.values())):
            causes.append(f"if down, start {advise_start(names)}")
        self._outcome.set_exception(error_class(f"no quorum of replicas: {'; '.join(causes)}"))


def build_recovery_error(refusal: Refusal) -> UnavailableError:
    """Return the error of a replica that is running, but has yet to recover the stream."""
    return UnavailableError(
        refusal.reason, is_recovering=True, needs_operator=refusal.needs_operator
    )


def _is_recovery_error(error: BaseException) -> bool:
    return isinstance(error, ForklineError) and "is_recovering" in error.details

"""Which nodes fail their readiness probes while some replica has a deficit.

One unready member keeps an orchestrator from wiping the next node, and more of them also stop one
that waits for only some nodes. But a load balancer needs ready nodes, and a cluster with a deficit
still serves. So every node that knows of a deficit is unready, except for the *endpoints*: the
oldest half of the healthy members, rounded down.

Invariant: while a replica has a deficit, either that replica is unready, or a *delegate* is: a
member that has agreed to stay unready in its place, and that is no endpoint. The choice of the
endpoints therefore affects only availability, and the nodes need not agree on it.
"""

import asyncio
import math
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

from forkline.archives.archive_placement import get_membership
from forkline.errors import UnavailableError
from forkline.reconciliation.redundancy_messages import Deficit, DelegateDeficit, RedundancyReport
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint

DELEGATION_TIMEOUT_SECONDS = 0.2
# An orchestrator probes the nodes one after another, and so still relies on a pass this old.
PASS_LIFETIME_SECONDS = 10.0


class _PeerDeficit(NamedTuple):
    deficit: Deficit
    received_at: float  # event loop time
    is_delegated: bool


class DeficitReporter:
    """Remembers each peer's last deficit, because a busy peer can miss the next probe."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._name = context.settings.name
        self._loop = asyncio.get_running_loop()
        self._peer_deficits: dict[str, _PeerDeficit] = {}  # by node name
        # It stays true while a deficit is known: a load balancer adds a successor only later.
        self._is_endpoint = False
        # By peer: the time and the membership key of the last pass without its report.
        self._unreported_passes: dict[str, tuple[float, tuple[int, int]]] = {}

    @property
    def is_delegate(self) -> bool:
        min_time = self._loop.time() - PASS_LIFETIME_SECONDS
        return any(
            e.is_delegated and e.received_at > min_time for e in self._peer_deficits.values()
        )

    async def accept_delegation(self, request: DelegateDeficit) -> bool:
        name, now = request.node_name, self._loop.time()
        if self._is_endpoint or self._has_passed_without(name):
            return False
        self._peer_deficits[name] = _PeerDeficit(request.deficit, now, is_delegated=True)
        return True

    def record_reports(self, reports: Mapping[str, RedundancyReport], requested_at: float) -> None:
        """Replace the peers' deficits, unless they were received after the reports' requests."""
        for name, report in reports.items():
            previous = self._peer_deficits.get(name)
            if previous and previous.received_at >= requested_at:
                continue
            if report.deficit:
                is_delegated = previous is not None and previous.is_delegated
                self._peer_deficits[name] = _PeerDeficit(report.deficit, requested_at, is_delegated)
            else:
                self._peer_deficits.pop(name, None)
        self._peer_deficits = {
            name: entry
            for name, entry in self._peer_deficits.items()
            if requested_at < entry.received_at + PASS_LIFETIME_SECONDS
        }

    async def require_no_deficit(
        self, own: Deficit | None, reports: Mapping[str, RedundancyReport]
    ) -> None:
        """Raise `UnavailableError` if a deficit is known, unless this node is an endpoint."""
        deficits = [entry.deficit for entry in self._peer_deficits.values()]
        deficits += [own] if own else []
        self._is_endpoint = bool(deficits) and (
            self._is_endpoint or (not self.is_delegate and self._is_preferred(own, reports))
        )
        if deficits and not self._is_endpoint:
            raise _build_refusal(deficits)
        if own and not await self._delegate_deficit(own, reports):
            self._is_endpoint = False  # it can then be another node's delegate
            raise _build_refusal(deficits)

    def record_pass(self, reports: Mapping[str, RedundancyReport]) -> None:
        """Note the peers whose deficits a probe that passes now may have missed."""
        directory, entry = self._context.directory, (self._loop.time(), self._get_membership_key())
        removed_names = set(directory.list_removed_names())
        for name in directory.nodes:
            if name not in reports or not removed_names.issubset(reports[name].removed_names):
                self._unreported_passes[name] = entry

    def _has_passed_without(self, name: str) -> bool:
        """Whether an orchestrator may have seen this node pass in spite of that peer's deficit."""
        passed_at, key = self._unreported_passes.get(name, (-math.inf, None))
        is_recent = self._loop.time() < passed_at + PASS_LIFETIME_SECONDS
        return is_recent and key == self._get_membership_key()

    def _get_membership_key(self) -> tuple[int, int]:
        return get_membership(self._context).compute_key()

    def _list_members(self) -> list[str]:
        """Return the members' names, the oldest first."""
        nodes = self._context.directory.nodes.values()
        members = sorted((n.member_since, n.name) for n in nodes if n.membership == "member")
        return [name for _, name in members]

    def _is_preferred(self, own: Deficit | None, reports: Mapping[str, RedundancyReport]) -> bool:
        """Whether this node should be an endpoint. The holder of a last copy is a last resort."""
        members = self._list_members()
        deficits = {self._name: own} | {
            name: report.deficit
            for name, report in reports.items()
            if report.is_healthy and not (report.is_delegate or self._has_passed_without(name))
        }
        holders = {name for name, deficit in deficits.items() if deficit and deficit.has_last_copy}
        ranked = sorted(filter(deficits.__contains__, members), key=holders.__contains__)
        return self._name in ranked[: 1 if self._name in holders else len(members) // 2]

    async def _delegate_deficit(
        self, deficit: Deficit, reports: Mapping[str, RedundancyReport]
    ) -> bool:
        request, transport = DelegateDeficit(self._name, deficit), self._context.transport
        for name in filter(reports.__contains__, reversed(self._list_members())):
            with suppress(UnavailableError):
                if await transport.call(Endpoint(name), request, bool, DELEGATION_TIMEOUT_SECONDS):
                    return True
        return False


def _build_refusal(deficits: list[Deficit]) -> UnavailableError:
    """The message is served without a token, so it names no run and no node."""
    subjects = []
    if run_count := max(deficit.run_count for deficit in deficits):
        subjects.append(f"{run_count} or more runs")
    elif any(deficit.has_last_copy for deficit in deficits):
        subjects.append("runs")
    if any(deficit.has_home_group for deficit in deficits):
        subjects.append("a home group")
    return UnavailableError(
        f"the loss of one more disk could destroy or block {' and '.join(subjects)}, until the "
        "nodes have followed the last change of the membership; see `forkline cluster status`",
        is_catching_up=True,
        needs_operator=any(deficit.needs_operator for deficit in deficits),
    )

"""Whether a silent node may be replaced, which the replicas and the cluster status both ask.

A replacement has two steps. The node is first drained: its streams and home slots move to other
nodes, while every quorum still counts on its disk. It is removed only once no stream and no home
group names it. A removal discards a disk, but by then nothing depends on that one. So a node that
is wrongly taken for dead costs copying, and no guarantee depends on a timeout.
journal/node-replacement.md has the alternatives.
"""

from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec

from forkline.cluster_schema import NodeReplacement, ReplacementState, ReplicaStatus
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Node, get_replication_factor
from forkline.replication.blockers import format_nodes
from forkline.rpc.transport import PeerRequest
from forkline.service.scaling.placement import list_replica_groups
from forkline.settings import NodeSettings

MAX_SILENT_FRACTION = 0.25  # more silent nodes probably have a common cause, which will end


class ReportSilence(PeerRequest, frozen=True):
    """Reply: `SilenceReport`."""


class SilenceReport(msgspec.Struct, frozen=True):
    # By node that fails the sender's pings: the time until its `replace_after_seconds`, or 0.
    remaining_seconds: dict[str, float]
    peer_names: list[str] | None  # the replicas of the sender's runs; None: not all known yet


class ReplacementStep(NamedTuple):
    replacement: NodeReplacement
    membership: Literal["draining", "removed"] | None  # to commit now; None: wait


@dataclass(frozen=True)
class ClusterSurvey:
    """What one process has just read from the store and the replicas. Its methods do no I/O."""

    settings: NodeSettings
    nodes: list[Node]  # including the removed ones
    layout: Layout
    statuses: dict[str, ReplicaStatus]
    reports: dict[str, SilenceReport]  # of nodes in `statuses`

    def plan_steps(self) -> list[ReplacementStep]:
        """Return a step for each silent node. At most one of them may be committed."""
        return [
            self._plan_removal(node) if node.is_replaced else self._plan_drain(node)
            for node in self._list_silent_nodes()
            if node.is_replaced or node.membership == "member"
        ]

    def _plan_drain(self, node: Node) -> ReplacementStep:
        if obstacle := self._find_common_cause() or self._find_drain_obstacle():
            return _build_step(node, "blocked", f"is not replaced automatically: {obstacle}")
        if (seconds := self._get_remaining_seconds(node)) is None:
            return _build_step(node, "waiting", "is replaced only if a majority finds it silent")
        if seconds:
            return _build_step(node, "waiting", f"is replaced in {seconds:.0f} s unless it answers")
        return _build_step(node, "draining", "stayed silent, and is being replaced", "draining")

    def _plan_removal(self, node: Node) -> ReplacementStep:
        if obstacle := self._find_common_cause() or self._find_removal_obstacle(node):
            return _build_step(
                node, "draining", f"is being replaced; its removal waits: {obstacle}"
            )
        return _build_step(node, "draining", "has been replaced, and is being removed", "removed")

    def _list_present_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.membership != "removed"]

    def _list_silent_nodes(self) -> list[Node]:
        return [node for node in self._list_present_nodes() if node.name not in self.reports]

    def _get_remaining_seconds(self, node: Node) -> float | None:
        """Return the time until a majority of the nodes gives `node` up. None: fewer miss it."""
        votes = (report.remaining_seconds.get(node.name) for report in self.reports.values())
        seconds = sorted(vote for vote in votes if vote is not None)
        index = len(self._list_present_nodes()) // 2
        return seconds[index] if index < len(seconds) else None

    def _find_common_cause(self) -> str | None:
        present, silent = self._list_present_nodes(), self._list_silent_nodes()
        for zone in filter(None, (node.zone for node in silent)):
            names = [node.name for node in present if node.zone == zone]
            if len(names) > 1 and self.reports.keys().isdisjoint(names):
                return f"all {len(names)} nodes of zone {zone} are silent"
        # With fewer silent nodes than replicas, each stream is in some report's `peer_names`.
        replication_factor = get_replication_factor(self.settings, self.nodes)
        max_count = min(max(int(MAX_SILENT_FRACTION * len(present)), 1), replication_factor - 1)
        if len(silent) > max_count:
            return f"{len(silent)} of {len(present)} nodes are silent, and the limit is {max_count}"
        return None

    def _find_drain_obstacle(self) -> str | None:
        members = [node for node in self.nodes if node.membership == "member"]
        replication_factor = get_replication_factor(self.settings, members)
        statuses = {name: self.statuses[name] for name in self.reports}
        usable_count = sum(
            not statuses[n.name].is_storage_full for n in members if n.name in statuses
        )
        if usable_count < replication_factor:
            return (
                f"{usable_count} other nodes answer and have disk space, and the replication "
                f"factor is {replication_factor}; add a node"
            )
        serving_names = {
            name
            for name, status in statuses.items()
            if status.has_metadata_copy and not status.recovering_run_count
        }
        record_groups = list_replica_groups(members, self.settings, self.layout)
        for names in (*self.layout.group_names, *([n.name for n in g] for g in record_groups)):
            if 2 * len(serving_names.intersection(names)) <= len(names):
                return f"no majority of the group of {format_nodes(sorted(names))} serves"
        if (
            not self.layout.has_homes
            or self.layout.source_groups
            or any(node.is_replaced and self._is_in_layout(node) for node in self.nodes)
        ):
            return "run IDs are still moving to their home groups after an earlier change"
        return None

    def _find_removal_obstacle(self, node: Node) -> str | None:
        if self._get_remaining_seconds(node) is None:
            return "no majority finds it silent"
        if self._is_in_layout(node):
            return "run IDs are still leaving its home group"
        dependent_names = [
            name
            for name, report in self.reports.items()
            if report.peer_names is None
            or node.name in report.peer_names
            or self.statuses[name].is_stale
        ]
        if dependent_names:
            return f"runs on {format_nodes(dependent_names)} may still count on its copies"
        return None

    def _is_in_layout(self, node: Node) -> bool:
        return any(node.name in group.names for group in self.layout.list_groups())


def describe_removal(node: Node) -> NodeReplacement:
    predicate = (
        "stayed silent, and was replaced and removed. It rejoins when it answers again; if it is "
        f"gone, run `forkline cluster remove {node.name}`"
    )
    return _build_step(node, "removed", predicate).replacement


def _build_step(
    node: Node,
    state: ReplacementState,
    predicate: str,
    membership: Literal["draining", "removed"] | None = None,
) -> ReplacementStep:
    message = f"node {node.name} {predicate}"
    return ReplacementStep(NodeReplacement(node.name, state, message), membership)

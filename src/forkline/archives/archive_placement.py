"""Whether a stream has its replicas, and which nodes should hold an archive. No I/O.

An archive stays where its stream was written, until one of those nodes leaves or a node joins.
Each stream ranks all nodes by a hash. A node that joined later takes a copy if it is among the
stream's best, so it gets an equal share of the archives, and every other node gives equally.
So does a node in a further zone, if two of the copies share one.
A roster instead follows its run's primary stream, because every result needs both.
"""

import zlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from forkline.metadata.model import Node, Run, Stream, get_replication_factor
from forkline.rpc.node_context import NodeContext
from forkline.storage.creation_tags import remove_creation_tag


class Membership(NamedTuple):
    """The cluster's nodes by name, and the number of replicas that every stream needs."""

    nodes: Mapping[str, Node]
    replication_factor: int

    def list_members(self, names: Iterable[str]) -> tuple[str, ...]:
        """Return `names` without draining and removed nodes. An unknown node has just joined."""
        nodes = self.nodes
        return tuple(n for n in names if n not in nodes or nodes[n].membership == "member")

    def lacks_replicas(self, stream: Stream) -> bool:
        """Whether `stream` has too few replicas, or one that is no member.

        The evacuation of open streams, the copying of archives and the cluster status all use this.
        """
        has_only_members = self.list_members(stream.replicas) == stream.replicas
        return len(stream.replicas) < self.replication_factor or not has_only_members

    def compute_key(self) -> tuple[int, int]:
        """Return a value that changes whenever `lacks_replicas` can change for some stream."""
        return self.replication_factor, sum(n.membership_version for n in self.nodes.values())


def get_membership(context: NodeContext) -> Membership:
    nodes = context.directory.nodes
    return Membership(nodes, get_replication_factor(context.settings, nodes.values()))


def rank_replicas(context: NodeContext, stream: Stream) -> list[str]:
    """Return the stream's replicas in the order of their turns at a job for which one suffices.

    Draining and removed nodes come last, because they may be dead.
    """
    start = -zlib.crc32(remove_creation_tag(stream.stream_id).encode()) % len(stream.replicas)
    names = stream.replicas[start:] + stream.replicas[:start]
    members = Membership(context.directory.nodes, len(names)).list_members(names)
    return list(dict.fromkeys(members + names))


def get_replica_rank(context: NodeContext, stream: Stream) -> int:
    """Return this node's index in `rank_replicas`. Any other node follows the replicas."""
    name = context.settings.name
    return [*rank_replicas(context, stream), name].index(name)


def plan_next_replicas(run: Run, stream: Stream, membership: Membership) -> tuple[str, ...]:
    """Return the replicas of an archived stream after one step, which either adds or removes."""
    if stream.kind != "roster":
        new_name = choose_new_replica(stream, membership)
        staying = list_staying_replicas(stream, membership)
    else:
        primary = run.primary_stream
        new_name = min(
            {*membership.list_members(primary.replicas)} - {*stream.replicas}, default=""
        )
        staying = tuple(
            name
            for name in stream.replicas
            if name in primary.replicas or membership.lacks_replicas(primary)
        )
    return (*stream.replicas, new_name) if new_name else staying


def plan_final_replicas(run: Run, stream: Stream, membership: Membership) -> tuple[str, ...]:
    """Return the replicas after all steps. An uploaded stream needs no copy between them."""
    planned = {(), stream.replicas}
    while (replicas := plan_next_replicas(run, stream, membership)) not in planned:
        planned.add(replicas)
        stream = replace(stream, replicas=replicas)
    return stream.replicas


def list_staying_replicas(stream: Stream, membership: Membership) -> tuple[str, ...]:
    """Return the replicas that keep the archive: no leaving node, and none beyond its count."""
    nodes, copy_count = membership.nodes, _count_copies(stream, membership)
    names = membership.list_members(stream.replicas)
    if len(names) > copy_count and nodes.keys() >= set(names):
        best = _select_best(stream, (nodes[name] for name in names), copy_count)
        return tuple(name for name in names if nodes[name] in best)
    return names


def choose_new_replica(stream: Stream, membership: Membership) -> str | None:
    """Return the member that should take a copy of the archive next, if any."""
    nodes, copy_count = membership.nodes, _count_copies(stream, membership)
    staying = list_staying_replicas(stream, membership)
    candidates = [
        n for n in nodes.values() if n.membership == "member" and n.name not in stream.replicas
    ]
    used_zones = {nodes[name].zone for name in staying if name in nodes}
    if len(staying) < copy_count:
        candidates.sort(key=lambda node: (node.zone in used_zones, _get_rank(stream, node)))
        return candidates[0].name if candidates else None
    has_shared_zone = len(used_zones) < len(staying)
    targets = [
        node
        for node in candidates
        if node.member_since > stream.opened_at or (has_shared_zone and node.zone not in used_zones)
    ]
    if not targets or staying != stream.replicas or not nodes.keys() >= set(staying):
        return None
    best = _select_best(stream, (*candidates, *(nodes[name] for name in staying)), copy_count)
    return next((node.name for node in best if node in targets), None)


def _count_copies(stream: Stream, membership: Membership) -> int:
    """Return how many copies the archive needs: never fewer than the stream was opened with."""
    return max(len(stream.epochs), membership.replication_factor)


def _select_best(stream: Stream, nodes: Iterable[Node], copy_count: int) -> list[Node]:
    """Return `copy_count` of `nodes`: by rank, and one a zone first."""
    ranked = sorted(nodes, key=lambda node: _get_rank(stream, node))
    first_of_zone = {node.zone: node for node in reversed(ranked)}
    ranked.sort(key=lambda node: first_of_zone[node.zone] is not node)
    return ranked[:copy_count]


def _get_rank(stream: Stream, node: Node) -> int:
    return xxh3_64_intdigest(f"{remove_creation_tag(stream.stream_id)} {node.name}".encode())

"""Which nodes should hold an archive. No I/O.

An archive stays where its stream was written, until one of those nodes leaves or a node joins.
Each stream ranks all nodes by a hash. A node that joined later takes a copy if it is among the
stream's best, so it gets an equal share of the archives, and every other node gives equally.
"""

from collections.abc import Iterable, Mapping

from xxhash import xxh3_64_intdigest

from forkline.metadata.model import Node, Stream


def list_staying_replicas(stream: Stream, nodes: Mapping[str, Node]) -> tuple[str, ...]:
    """Return the replicas that keep the archive: no leaving node, and none beyond its count."""
    names = [n for n in stream.replicas if n not in nodes or nodes[n].membership == "member"]
    if len(names) > len(stream.epochs) and nodes.keys() >= set(names):
        best_names = {node.name for node in _select_best(stream, (nodes[name] for name in names))}
        return tuple(name for name in names if name in best_names)
    return tuple(names)


def choose_new_replica(stream: Stream, nodes: Mapping[str, Node]) -> str | None:
    """Return the member that should take a copy of the archive next, if any."""
    staying = list_staying_replicas(stream, nodes)
    candidates = [
        n for n in nodes.values() if n.membership == "member" and n.name not in stream.replicas
    ]
    if len(staying) < len(stream.epochs):
        used_zones = {nodes[name].zone for name in staying if name in nodes}
        candidates.sort(key=lambda node: (node.zone in used_zones, _get_rank(stream, node)))
        return candidates[0].name if candidates else None
    newcomers = [node for node in candidates if node.member_since > stream.opened_at]
    if not newcomers or staying != stream.replicas or not nodes.keys() >= set(staying):
        return None
    best = _select_best(stream, (*candidates, *(nodes[name] for name in staying)))
    return next((node.name for node in best if node in newcomers), None)


def _select_best(stream: Stream, nodes: Iterable[Node]) -> list[Node]:
    """Return as many of `nodes` as the stream has copies: by rank, and one a zone first."""
    ranked = sorted(nodes, key=lambda node: _get_rank(stream, node))
    first_of_zone = {node.zone: node for node in reversed(ranked)}
    ranked.sort(key=lambda node: first_of_zone[node.zone] is not node)
    return ranked[: len(stream.epochs)]


def _get_rank(stream: Stream, node: Node) -> int:
    return xxh3_64_intdigest(f"{stream.stream_id} {node.name}".encode())

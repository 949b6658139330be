"""Choosing the replicas of a new stream. No I/O."""

import random
from collections import Counter
from collections.abc import Collection, Mapping

from forkline.errors import UnavailableError
from forkline.metadata.model import Node
from forkline.replication.obstacles import format_nodes


def choose_replicas(
    members: list[Node],
    healthy_names: Collection[str],
    loads: Mapping[str, int],
    replication_factor: int,
    rng: random.Random,
) -> tuple[str, ...]:
    """Return the least loaded group of healthy nodes that spans the most zones.

    Groups are windows on a ring, disjoint if the node count allows. With few distinct groups, runs
    share requests to their replicas, and few combinations of lost disks can destroy a majority.
    """
    if len(members) < replication_factor:
        raise UnavailableError(
            f"the cluster has {len(members)} nodes; replication factor {replication_factor} "
            "needs more"
        )
    healthy = [n for n in members if n.name in healthy_names and not n.damaged_before_epoch]
    healthy_names = {node.name for node in healthy}
    ring = _interleave_zones(healthy if len(healthy) >= replication_factor else members)
    stride = 1 if len(ring) % replication_factor else replication_factor
    groups = [(ring * 2)[i : i + replication_factor] for i in range(0, len(ring), stride)]
    rng.shuffle(groups)
    best_group = min(
        groups,
        key=lambda group: (
            sum(node.name not in healthy_names for node in group),
            -len({node.zone for node in group}),
            sum(loads.get(node.name, 0) for node in group),
        ),
    )
    _require_lasting_disks(best_group, healthy_names)
    return tuple(sorted(node.name for node in best_group))


def _require_lasting_disks(group: list[Node], healthy_names: Collection[str]) -> None:
    """Refuse a group whose quorums depend on disks that have yet to recover their nodes' runs.

    Such a disk may stand in for an unmounted volume, and its records go when the volume returns.
    """
    damaged_names = sorted(node.name for node in group if node.damaged_before_epoch)
    if damaged_names and sum(node.name in healthy_names for node in group) <= len(group) // 2:
        raise UnavailableError(
            f"no new run or late record is placed until {format_nodes(damaged_names)}, on an empty "
            "or old disk, can recover the open runs; `forkline cluster status` names the remedy"
        )


def _interleave_zones(nodes: list[Node]) -> list[Node]:
    zone_sizes: Counter[str | None] = Counter()
    ranks = {}
    for node in nodes:
        ranks[node.name] = (zone_sizes[node.zone], node.zone or "")
        zone_sizes[node.zone] += 1
    return sorted(nodes, key=lambda node: ranks[node.name])

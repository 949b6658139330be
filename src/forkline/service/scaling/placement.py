"""Choosing the replicas of a new stream. No I/O."""

import math
import random
from collections import Counter
from collections.abc import Collection, Mapping

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout, plan_groups
from forkline.metadata.model import Node, get_replication_factor
from forkline.replication.blockers import format_nodes
from forkline.settings import NodeSettings

# A run on its home group has half as many witnesses, so that group is preferred at similar loads.
HOME_DISCOUNT = 0.05


def list_replica_groups(
    members: list[Node], settings: NodeSettings, layout: Layout
) -> list[list[Node]]:
    """Return the groups on which a stream can be placed. They depend on no node's health.

    They are the layout's disjoint groups. Nodes that are left over form a ring with the last one,
    and each window on that ring is a group. With few distinct groups, runs share requests to their
    replicas, and few combinations of lost disks can destroy a majority.
    """
    replication_factor = get_replication_factor(settings, members)
    if len(members) < replication_factor:
        raise UnavailableError(
            f"the cluster has {len(members)} nodes; replication factor {replication_factor} "
            "needs more"
        )
    unused = {node.name: node for node in sorted(members, key=lambda node: node.name)}
    planned = plan_groups(members, replication_factor, layout.group_names if layout.version else ())
    groups = [[unused.pop(name) for name in names] for names in planned]
    if unused:
        ring = _interleave_zones([*groups.pop(), *unused.values()])
        groups += [(ring * 2)[start : start + replication_factor] for start in range(len(ring))]
    return groups


def choose_replicas(
    groups: list[list[Node]],
    healthy_names: Collection[str],
    loads: Mapping[str, float],
    rng: random.Random,
    home_names: Collection[str] = (),
    silent_names: Collection[str] = (),
) -> tuple[str, ...]:
    """Return the least loaded of the healthiest `groups` that span the most zones.

    A further zone outweighs one node of `silent_names`: that node restarts or is replaced, whereas
    an open stream stays on its group.
    """
    healthy_names = {
        node.name
        for group in groups
        for node in group
        if node.name in healthy_names and not node.damaged_before_epoch
    }

    def compute_load(group: list[Node]) -> float:
        """Return the 4-norm of the nodes' loads, less a discount for the run's home group.

        The busiest node dominates that norm, and the others break ties between overlapping groups.
        """
        load = math.sqrt(math.hypot(*(loads.get(node.name, 0) ** 2 for node in group)))
        is_home = all(node.name in home_names for node in group)
        return load - math.floor(HOME_DISCOUNT * load) if is_home else load

    def rank_group(group: list[Node]) -> tuple[float, ...]:
        unhealthy = [node for node in group if node.name not in healthy_names]
        is_tolerated = len(unhealthy) == 1 and len(group) > 2 and unhealthy[0].name in silent_names
        zone_count = len({node.zone for node in group})
        return len(unhealthy) - is_tolerated, -zone_count, len(unhealthy), compute_load(group)

    best_group = min(rng.sample(groups, len(groups)), key=rank_group)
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

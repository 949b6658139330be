"""The cluster's stable groups of nodes, and the home group of each run ID. No I/O.

A run ID hashes to a slot, and a slot to one of the disjoint groups. That group witnesses the
metadata of the ID, its absence included. journal/home-groups.md has the argument.
"""

import functools
import itertools
import random
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from forkline.metadata.model import Node

Names: TypeAlias = tuple[str, ...]

SLOT_COUNT = 1024  # part of the stored format, like the two hash functions
MAX_LINEAGE_LENGTH = 32
MIN_FAULT_TOLERANT_FACTOR = 3


class HomeGroup(msgspec.Struct, frozen=True, array_like=True):
    names: Names
    quorum_size: int

    def exclude_nodes(self, removed_names: Collection[str]) -> "HomeGroup":
        """Removing a quorum's worth of nodes loses what only they have witnessed."""
        names = tuple(name for name in self.names if name not in removed_names)
        return HomeGroup(names, min(self.quorum_size, len(names)))


class LayoutId(NamedTuple):
    version: int
    nonce: int  # tells apart the layouts of one version in two histories of the store


class Layout(msgspec.Struct, frozen=True, kw_only=True):
    """The assignment of slots to groups.

    Invariant: every confirmed value of a run is on a quorum of the first of its `list_homes`.

    While `source_groups` is not empty, a handoff is in progress, and a request needs a quorum of
    both its slot's source group and its group in `groups`. The only successor of such a layout is
    `finish_handoff`. Version 0 stands for a cluster that has stored no layout. Version 1 is a
    handoff from all nodes: releases before 0.3.0 witnessed each run on its own replicas.
    """

    version: int = 0
    lineage: tuple[int, ...] = ()  # the nonces of this and the last versions, the newest first
    groups: tuple[HomeGroup, ...] = ()
    source_groups: tuple[HomeGroup, ...] = ()
    member_count: int = 0  # when `groups` were planned

    @property
    def layout_id(self) -> LayoutId:
        return LayoutId(self.version, self.lineage[0] if self.lineage else 0)

    @property
    def has_homes(self) -> bool:
        """Whether the home groups have taken over from the runs' replicas."""
        return self.version > 1

    @property
    def group_names(self) -> tuple[Names, ...]:
        return tuple(group.names for group in self.groups)

    def list_homes(self, run_id: str) -> list[HomeGroup]:
        """Return the groups whose quorums decide about `run_id`, the source of a handoff first."""
        return self._list_slot_homes(get_slot(run_id))

    def list_groups(self) -> list[HomeGroup]:
        return list(dict.fromkeys((*self.source_groups, *self.groups)))

    def list_moves(self) -> list[tuple[HomeGroup, HomeGroup]]:
        """Return each distinct (source, target) between which the handoff moves slots."""
        homes = map(self._list_slot_homes, range(SLOT_COUNT) if self.source_groups else ())
        return list(dict.fromkeys((pair[0], pair[1]) for pair in homes if len(pair) == 2))

    def is_home(self, node_name: str, run_id: str) -> bool:
        """Whether the node must keep a copy of the run for its slot."""
        return any(node_name in g.names for g in self._list_holding_groups(get_slot(run_id)))

    def list_holders(self, run_id: str) -> set[str]:
        """Return the nodes for which `is_home` is true."""
        return {
            name for group in self._list_holding_groups(get_slot(run_id)) for name in group.names
        }

    def list_slots(self, node_name: str) -> set[int]:
        """Return the slots of the run IDs for which `is_home` is true."""
        return {
            slot
            for groups in (self.groups, self.source_groups if self.has_homes else ())
            for slot, index in enumerate(_assign_slots(len(groups)) if groups else ())
            if node_name in groups[index].names
        }

    def includes(self, earlier: "Layout") -> bool:
        """Whether this can be `earlier`, or follow it in the same history."""
        distance = self.version - earlier.version
        if distance == 0:
            return not self.version or self == earlier
        return distance > 0 and (
            distance >= len(self.lineage) or self.lineage[distance] == earlier.layout_id.nonce
        )

    def begin_handoff(
        self, group_names: Sequence[Names], member_count: int, rng: random.Random
    ) -> "Layout":
        assert not self.source_groups
        groups = tuple(HomeGroup(names, len(names) // 2 + 1) for names in group_names)
        successor = self._build_successor(rng)
        return replace(
            successor, groups=groups, source_groups=self.groups, member_count=member_count
        )

    def finish_handoff(self, rng: random.Random) -> "Layout":
        return replace(self._build_successor(rng), source_groups=())

    def _build_successor(self, rng: random.Random) -> "Layout":
        lineage = (rng.getrandbits(63), *self.lineage)[:MAX_LINEAGE_LENGTH]
        return replace(self, version=self.version + 1, lineage=lineage)

    def _list_slot_homes(self, slot: int) -> list[HomeGroup]:
        if not self.groups:
            return []
        home = self.groups[_assign_slots(len(self.groups))[slot]]
        if not self.source_groups:
            return [home]
        source = self.source_groups[_assign_slots(len(self.source_groups))[slot]]
        return [home] if source == home else [source, home]

    def _list_holding_groups(self, slot: int) -> list[HomeGroup]:
        homes = self._list_slot_homes(slot)
        return homes if self.has_homes else homes[-1:]


def get_slot(run_id: str) -> int:
    """Return the slot of `run_id`, which may come from a damaged key that is not valid UTF-8."""
    return xxh3_64_intdigest(run_id.encode(errors="surrogateescape")) % SLOT_COUNT


def build_initial_layout(node_names: Collection[str], min_replication_factor: int) -> Layout:
    """Return version 0, whose quorums include a member of every majority of a run's replicas."""
    names = tuple(sorted(node_names))
    quorum_size = max(len(names) - min_replication_factor // 2, len(names) // 2 + 1)
    return Layout(groups=(HomeGroup(names, quorum_size),))


def plan_interim_group(names: Names, nodes: Iterable[Node], replication_factor: int) -> Names:
    """Return all members of `nodes` if they should replace the group `names`, or else nothing.

    A cluster whose replication factor has risen can have too few members for a full group. A group
    that tolerates no fault then takes them all, so that its data does not stay on one disk.
    """
    members = tuple(sorted(node.name for node in nodes if node.membership == "member"))
    is_small = len(names) < min(len(members), MIN_FAULT_TOLERANT_FACTOR)
    return members if is_small and len(members) < replication_factor else ()


def plan_groups(
    members: Collection[Node], replication_factor: int, previous: Sequence[Names]
) -> tuple[Names, ...]:
    """Return as many disjoint groups of `members` as fit, with few changes to `previous`.

    The result does not depend on the nodes' health, and planning from it returns it again.
    """
    zones = tuple(sorted((node.name, node.zone or "") for node in members))
    return _plan_groups(zones, replication_factor, tuple(previous))


@functools.lru_cache(maxsize=8)
def _plan_groups(
    zone_items: tuple[tuple[str, str], ...], size: int, previous: tuple[Names, ...]
) -> tuple[Names, ...]:
    zones = dict(zone_items)
    groups = [[name for name in names if name in zones][:size] for names in previous]
    while len(groups) > len(zones) // size:
        # The last group takes the index of the smallest, so that the others keep their slots.
        groups[min(reversed(range(len(groups))), key=lambda index: len(groups[index]))] = groups[-1]
        groups.pop()
    groups += [[] for _ in range(len(zones) // size - len(groups))]
    unassigned = sorted(zones.keys() - itertools.chain.from_iterable(groups))
    for group in groups:
        while len(group) < size:
            used_zones = {zones[name] for name in group}
            group.append(min(unassigned, key=lambda name: zones[name] in used_zones))
            unassigned.remove(group[-1])
    while any(_spread_zones(group, [unassigned, *groups], zones) for group in groups):
        pass
    return tuple(tuple(sorted(group)) for group in groups)


def _spread_zones(group: list[str], donors: list[list[str]], zones: Mapping[str, str]) -> bool:
    """Make one exchange that adds a zone to `group`, and takes none from a donor but the first."""
    own_zones = [zones[name] for name in group]
    for index, zone in enumerate(own_zones):
        for donor in donors if own_zones.count(zone) > 1 else ():
            donor_zones = [zones[name] for name in donor]
            for donor_index, new_zone in enumerate(donor_zones):
                is_harmless = zone not in donor_zones or donor_zones.count(new_zone) > 1
                if new_zone not in own_zones and (is_harmless or donor is donors[0]):
                    group[index], donor[donor_index] = donor[donor_index], group[index]
                    return True
    return False


@functools.lru_cache(maxsize=16)
def _assign_slots(group_count: int) -> list[int]:
    """Return each slot's group index. One more group takes an equal share from every other one.

    This is the jump consistent hash of Lamping and Veach (2014), in integers.
    """
    indexes = []
    for slot in range(SLOT_COUNT):
        state, index, next_index = xxh3_64_intdigest(slot.to_bytes(2)), 0, 0
        while next_index < group_count:
            index = next_index
            state = (state * 2862933555777941757 + 1) % 2**64
            next_index = ((index + 1) << 31) // ((state >> 33) + 1)
        indexes.append(index)
    return indexes

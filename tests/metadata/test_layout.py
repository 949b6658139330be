"""Planning stable groups, and assigning slots to them."""

import random
from collections import Counter

import pytest

from forkline.metadata.group_layout import (
    SLOT_COUNT,
    HomeGroup,
    Layout,
    build_initial_layout,
    get_slot,
    plan_groups,
)
from forkline.metadata.model import Node


def build_nodes(count, zone_count=1):
    return [Node(name=f"n{i:03}", url="", zone=f"z{i * zone_count // count}") for i in range(count)]


def build_layout(group_count):
    groups = tuple(HomeGroup((str(index),), 1) for index in range(group_count))
    return Layout(version=2, lineage=(2, 1), groups=groups)


def test_hashes_are_those_of_the_stored_format():
    assert [get_slot(run_id) for run_id in ("a", "nightly", "run-7")] == [543, 979, 58]
    assert sorted(build_layout(33).list_slots("32"))[:5] == [52, 91, 139, 196, 224]


@pytest.mark.parametrize("group_count", [1, 2, 10, 32])
def test_another_group_takes_its_share_and_nothing_else_moves(group_count):
    before, after = build_layout(group_count), build_layout(group_count + 1)
    for name in map(str, range(group_count)):
        assert after.list_slots(name) <= before.list_slots(name)
    share = len(after.list_slots(str(group_count))) / SLOT_COUNT
    assert share == pytest.approx(1 / (group_count + 1), rel=0.5)


@pytest.mark.parametrize("size", [1, 3, 5])
def test_one_change_of_membership_changes_at_most_one_group(size):
    rng, nodes = random.Random(size), build_nodes(40)
    members, groups = set(), ()
    for _ in range(300):
        members ^= {rng.randrange(len(nodes))}
        current = [nodes[index] for index in members]
        planned = plan_groups(current, size, groups)
        assert len(set(planned) - set(groups)) <= 1
        names = Counter(name for group in planned for name in group)
        assert len(planned) == len(members) // size
        assert names.total() == len(names) == size * len(planned)
        assert names.keys() <= {node.name for node in current}
        assert plan_groups(current, size, planned) == planned
        groups = planned


@pytest.mark.parametrize(("node_count", "size"), [(9, 3), (99, 3), (15, 5)])
def test_groups_span_the_zones_even_if_one_zone_joins_first(node_count, size):
    nodes, groups = build_nodes(node_count, zone_count=size), ()
    for count in range(1, node_count + 1):
        groups = plan_groups(nodes[:count], size, groups)
    zones = {node.name: node.zone for node in nodes}
    assert {len({zones[name] for name in group}) for group in groups} == {size}


def test_layout_of_another_history_is_no_successor():
    rng = random.Random(0)
    initial = build_initial_layout([node.name for node in build_nodes(9)], 3)
    assert initial.groups[0].quorum_size == 8
    first, other = (initial.begin_handoff([("n000", "n001", "n002")], 9, rng) for _ in range(2))
    second = first.finish_handoff(rng)
    assert all(second.includes(earlier) for earlier in (Layout(), first, second))
    for later, earlier in (first, second), (second, other), (first, other):
        assert not later.includes(earlier)

"""The choice of a new run's group, also when runs are created concurrently."""

import asyncio
import random
from collections import Counter

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Node
from forkline.schema import RunConfig
from forkline.service.scaling.placement import choose_replicas, list_replica_groups
from forkline.settings import NodeSettings
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.script import Script, run_script

SETTINGS = NodeSettings(name="n00", data_directory="", metadata_urls=(), replication_factor=3)


def build_nodes(count, zone_size=None):
    return [
        Node(name=f"n{i:02}", url="", zone=f"zone-{i // zone_size}" if zone_size else None)
        for i in range(count)
    ]


def place_runs(nodes, run_count, healthy_names=None):
    rng, loads, groups = random.Random(0), Counter(), []
    candidates = list_replica_groups(nodes, SETTINGS, Layout())
    for _ in range(run_count):
        groups.append(
            choose_replicas(candidates, healthy_names or {n.name for n in nodes}, loads, rng)
        )
        loads.update(groups[-1])
    return groups, loads


@pytest.mark.parametrize("node_count", [3, 4, 7, 30])
def test_load_is_even(node_count):
    _, loads = place_runs(build_nodes(node_count), 10 * node_count)
    assert len(loads) == node_count
    assert max(loads.values()) - min(loads.values()) <= 2


def test_groups_are_disjoint_and_span_the_zones():
    groups, _ = place_runs(build_nodes(9, zone_size=3), 30)
    assert set(groups) == {("n00", "n03", "n06"), ("n01", "n04", "n07"), ("n02", "n05", "n08")}


def test_unhealthy_nodes_are_used_only_to_complete_a_group():
    healthy_names = {"n00", "n03", "n04"}
    assert set(place_runs(build_nodes(5), 5, healthy_names)[1]) == healthy_names
    assert place_runs(build_nodes(3), 1, healthy_names)[0] == [("n00", "n01", "n02")]


def test_nodes_that_miss_a_health_check_change_no_group():
    nodes, rng = build_nodes(99), random.Random(0)
    groups = set()
    for _ in range(20):
        groups.update(place_runs(nodes, 40, {node.name for node in rng.sample(nodes, 97)})[0])
    assert len(groups) == 33


def test_too_few_nodes_never_lower_the_replication_factor():
    with pytest.raises(UnavailableError, match="2 nodes; replication factor 3"):
        place_runs(build_nodes(2), 1)


@pytest.mark.parametrize(("home_load", "is_chosen"), [(104, True), (110, False)])
def test_home_group_is_preferred_at_a_similar_load(home_load, is_chosen):
    groups = list_replica_groups(nodes := build_nodes(9), SETTINGS, Layout())
    home, names = tuple(sorted(node.name for node in groups[1])), [node.name for node in nodes]
    loads = dict.fromkeys(names, 100) | dict.fromkeys(home, home_load)
    assert (choose_replicas(groups, names, loads, random.Random(0), home) == home) is is_chosen


@pytest.mark.parametrize(("silent_names", "zone_count"), [(["n01"], 3), ([], 2)])
def test_run_spans_all_zones_while_a_node_restarts_but_avoids_a_full_one(silent_names, zone_count):
    nodes = [Node(name=f"n{i:02}", url="", zone=f"zone-{i % 3}") for i in range(4)]
    groups = list_replica_groups(nodes, SETTINGS, Layout())
    names = choose_replicas(groups, {"n00", "n02", "n03"}, {}, random.Random(0), (), silent_names)
    assert len({node.zone for node in nodes if node.name in names}) == zone_count


def test_concurrent_creations_load_the_groups_evenly():
    async def create_runs(script: Script) -> None:
        cluster = script.cluster
        clients = [RunClient(cluster, f"run-{index}", RunConfig()) for index in range(11)]
        replies = await asyncio.gather(*map(RunClient.create_run, clients, cluster.machines))
        assert replies == ["ok"] * 11
        run_counts = Counter(
            client.checker.stored.streams[0].replicas for client in [script.client, *clients]
        )
        assert list(run_counts.values()) == [3, 3, 3, 3]
        for client in clients:
            await progress.finish_run(cluster, client)

    run_script(create_runs, node_count=12)

"""Steps of scripted tests on home groups and their layout."""

import asyncio
import itertools

from forkline.metadata.group_layout import Layout
from forkline.metadata.model import decode_value
from forkline.metadata.registry import LAYOUT_KEY
from forkline.schema import RunConfig
from forkline.service.cluster_service import ClusterService
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine


def get_layout(cluster: Cluster) -> Layout:
    return decode_value(cluster.metadata.entries[LAYOUT_KEY].value, Layout)


def list_groups(cluster: Cluster) -> list[list[Machine]]:
    return [[cluster.nodes[name] for name in names] for names in get_layout(cluster).group_names]


def build_client(cluster: Cluster, home: list[Machine]) -> RunClient:
    """Return the client of an unused ID whose home group is `home`."""
    names = tuple(machine.node_name for machine in home)
    run_id = next(
        run_id
        for run_id in (f"homed-{index}." for index in itertools.count())
        if get_layout(cluster).list_homes(run_id)[-1].names == names
        and run_id not in cluster.checker.runs
    )
    return RunClient(cluster, run_id, RunConfig())


def take_offline(machines: list[Machine]) -> None:
    for machine in machines:
        machine.is_offline = True
        machine.lose_power()


async def wait_for_group_count(cluster: Cluster, group_count: int) -> None:
    deadline = cluster.scheduler.now + progress.PROGRESS_TIMEOUT_SECONDS
    while (layout := get_layout(cluster)).source_groups or len(layout.groups) != group_count:
        require(cluster.scheduler.now < deadline, f"no progress: the layout is {layout}")
        await asyncio.sleep(0.001)


async def drain_node(cluster: Cluster, machine: Machine) -> None:
    await progress.run_operation(cluster, ClusterService.set_draining, machine.node_name, True)

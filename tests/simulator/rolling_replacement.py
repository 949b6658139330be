"""An orchestrator that replaces the nodes' disks in turn, and waits only for readiness."""

import asyncio
import math

from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.faults import list_process_names
from tests.simulator.network import Blockage
from tests.simulator.readiness_checks import is_node_ready
from tests.simulator.workload import Workload

PROBE_INTERVAL_SECONDS = 0.05
MAX_COPY_DELAY_SECONDS = 2.0
MAX_TRAFFIC_SECONDS = 0.5


async def wait_until_ready(cluster: Cluster, machines: list[Machine]) -> None:
    deadline = cluster.scheduler.now + progress.PROGRESS_TIMEOUT_SECONDS
    for machine in machines:
        while not await is_node_ready(cluster, machine):
            require(
                cluster.scheduler.now < deadline,
                f"no progress: {machine.host} is not ready: {machine.get_status()}",
            )
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)


def wipe_disk(cluster: Cluster, machine: Machine) -> None:
    """Cut the machine's power, and start it on an empty disk."""
    cluster.record_event("rolling_replacement", machine.host)
    machine.lose_power()
    machine.file_system.restore_snapshot({})
    machine.start()


def drop_messages(
    cluster: Cluster, target: Machine, kind: str, duration_seconds: float = math.inf
) -> Blockage:
    """Drop the messages of `kind` that any process sends to the replica of `target`."""
    sources = frozenset(list_process_names(cluster.machines))
    blockage = Blockage(sources, frozenset([target.replica_name]), False, kind)
    cluster.network.blockages.append(blockage)
    if duration_seconds < math.inf:
        cluster.controller.call_later(duration_seconds, cluster.network.unblock, blockage)
    return blockage


async def replace_disks(cluster: Cluster, workload: Workload) -> None:
    """Wipe each disk of one group as soon as the previous node is ready. Nothing may be lost.

    Copies to a new disk stall for a random time. Between two replacements, clients send requests
    of which one node misses the appends, so that some records are on only a majority.
    """
    rng = cluster.rng
    progress.stop_replaced_machines(cluster)
    _, group = workload.choose_group()
    for machine in group[: cluster.options.replication_factor]:
        if rng.random() < 0.6:
            duration_seconds = MAX_TRAFFIC_SECONDS * rng.random()
            drop_messages(cluster, rng.choice(group), "Append", duration_seconds)
            await workload.repeat_job(workload.add_client())
            await workload.send_requests(duration_seconds)
        for kind in "reply ReadArchive", "reply FetchBatches", "reply ReportCopies":
            drop_messages(cluster, machine, kind, MAX_COPY_DELAY_SECONDS * rng.random() ** 2)
        wipe_disk(cluster, machine)
        await wait_until_ready(cluster, [machine])
    await asyncio.gather(*(progress.finish_run(cluster, client) for client in workload.clients))
    await progress.read_cluster(cluster, workload.clients)

"""Steps for scripted races: three replicas, one run, and no fault but those that a test orders."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import replace

import pytest

from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.schema import RunConfig
from tests.simulator import progress
from tests.simulator.checker import PromiseViolationError
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, ClusterOptions, Machine
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.reducers import create_record
from tests.simulator.simulation import run_scenario

RUN_ID = "run"
FIRST_RECORD, RECORD, OTHER_RECORD = (create_record(RUN_ID, number) for number in range(3))
# Long enough for a request, a restart or a recovery, and shorter than any timeout.
STEP_SECONDS = 0.04


class Script:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.client = RunClient(cluster, RUN_ID, RunConfig())
        self.checker = self.client.checker

    def list_replicas(self) -> list[Machine]:
        """Return the run's machines, in the order in which their reducers are asked."""
        names = list_candidate_nodes(self.checker.stored.streams[0], 0)
        return [self.cluster.nodes[name] for name in names]

    def block(
        self,
        kind: str | None,
        *,
        sources: list[Machine] | None = None,
        targets: list[Machine] | None = None,
        is_holding: bool = False,
    ) -> Blockage:
        """Drop or hold messages. A side that is None is every process and the metadata store."""
        all_names = [METADATA_NAME, *list_process_names(self.cluster.machines)]
        source_names, target_names = (
            frozenset(all_names if side is None else list_process_names(side))
            for side in (sources, targets)
        )
        blockage = Blockage(source_names, target_names, is_holding, kind)
        self.cluster.network.blockages.append(blockage)
        return blockage

    def unblock(self, *blockages: Blockage) -> None:
        for blockage in blockages:
            self.cluster.network.unblock(blockage)

    def disable_repair(self, *sources: Machine) -> Blockage:
        return self.block("ListStreams", sources=list(sources))

    async def restart(self, machine: Machine, *, wipe: bool = False) -> None:
        machine.kill_node()
        if wipe:
            machine.file_system.restore_snapshot({})
        machine.start()
        await wait_one_step()


Steps = Callable[[Script], Awaitable[None]]


async def wait_one_step() -> None:
    await asyncio.sleep(STEP_SECONDS)


def check_race(
    steps: Steps, bug_name: str, node_count: int = 3, replication_factor: int = 3
) -> None:
    """`steps` must pass, and must break a promise with the planted bug."""
    run_script(steps, node_count, replication_factor)
    with PLANTED_BUGS[bug_name](), pytest.raises(PromiseViolationError):
        run_script(steps, node_count, replication_factor)


def run_script(
    steps: Steps, node_count: int = 3, replication_factor: int = 3, **changes: int
) -> None:
    """Run `steps` on an open run that every ingress knows. Then heal, seal and read it all back."""

    async def run_steps(cluster: Cluster) -> None:
        script = Script(cluster)
        for machine in cluster.machines:
            assert await script.client.create_run(machine) == "ok"
        assert await script.client.submit(machine, [FIRST_RECORD]) == "ok"
        await asyncio.sleep(1)
        await steps(script)
        script.unblock(*cluster.network.blockages)
        await progress.finish_run(cluster, script.client)
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(cluster))
        await progress.read_run(cluster, script.client)

    options = ClusterOptions(
        node_count, replication_factor, request_timeout_seconds=2, max_reducer_delay_seconds=0
    )
    run_scenario(run_steps, replace(options, **changes), random.Random(0))

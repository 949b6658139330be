"""Steps for simulator scripts that assert their outcomes themselves, without the checker."""

import asyncio
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from forkline.cluster_schema import ClusterStatus
from forkline.errors import ForklineError
from forkline.metadata.model import Run, decode_value
from forkline.metadata.registry import RUNS_PREFIX
from forkline.schema import RunConfig, RunInfo
from tests.simulator import progress
from tests.simulator.cluster import Cluster, ClusterOptions, Machine
from tests.simulator.disk import Volume
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.reducers import count_records, create_record
from tests.simulator.simulation import run_scenario
from tests.simulator.steps import RUN_ID, call_ingress, create_run, seal_run, submit_records

ROSTER_RECORDS = [create_record("roster", 0)]


def simulate(
    steps: Callable[[Cluster], Awaitable[None]], node_count: int = 3, **options: object
) -> None:
    """Run `steps` with replication factor 3 and production's timeouts."""

    async def run_unchecked(cluster: Cluster) -> None:
        cluster.checker.check_metadata_writes = lambda writes: None
        await asyncio.sleep(3)
        await steps(cluster)

    defaults = {
        "request_timeout_seconds": 10,
        "has_short_delays": False,
        "max_reducer_delay_seconds": 0,
    }
    run_scenario(run_unchecked, ClusterOptions(node_count, **defaults | options), random.Random(0))


async def get_outcome(request: Awaitable[object]) -> str:
    """Return "ok", or the code and the message of the error of `request`."""
    try:
        await request
    except ForklineError as error:
        return f"{error.code}: {error}"
    return "ok"


async def get_run(machine: Machine, run_id: str = RUN_ID) -> RunInfo:
    return await call_ingress(machine, lambda ingress: ingress.runs.get_run(run_id))


async def get_result(machine: Machine, run_id: str = RUN_ID) -> bytes:
    return await call_ingress(machine, lambda ingress: ingress.runs.get_result(run_id, False))


async def pin_run(machine: Machine, run_id: str = RUN_ID) -> None:
    await call_ingress(machine, lambda ingress: ingress.runs.set_pinned(run_id, True))


async def delete_run(machine: Machine, run_id: str = RUN_ID) -> None:
    await call_ingress(machine, lambda ingress: ingress.runs.delete_run(run_id))


async def create_sealed_run(machine: Machine, run_id: str = RUN_ID) -> None:
    """Seal a run of one record, and leave time for its archives."""
    await create_run(machine, run_id)
    await submit_records(machine, [0], run_id)
    await seal_run(machine, run_id)
    await asyncio.sleep(3)


async def create_run_with_roster(machine: Machine, run_id: str = RUN_ID) -> None:
    digest = count_records(ROSTER_RECORDS).record_set_digest
    config = RunConfig(expected_workers=len(ROSTER_RECORDS), roster_digest=digest)
    await call_ingress(machine, lambda i: i.runs.create_run(run_id, config, ROSTER_RECORDS))


async def get_cluster_status(machine: Machine) -> ClusterStatus:
    return await call_ingress(machine, lambda ingress: ingress.cluster.get_status())


async def set_draining(machine: Machine, node_name: str, is_draining: bool) -> None:
    await call_ingress(machine, lambda i: i.cluster.set_draining(node_name, is_draining))


async def move_run(machine: Machine) -> None:
    """Drain one of the run's nodes until the run has left it, and end the drain."""
    node_name = (await get_run(machine)).nodes[0]
    await set_draining(machine, node_name, True)
    await asyncio.sleep(10)
    assert node_name not in (await get_run(machine)).nodes
    await set_draining(machine, node_name, False)
    await asyncio.sleep(5)


def get_stored_run(cluster: Cluster, run_id: str = RUN_ID) -> Run:
    return decode_value(cluster.metadata.entries[RUNS_PREFIX + run_id].value, Run)


def block_messages(
    cluster: Cluster,
    sources: list[str],
    targets: list[str],
    kind: str | None = None,
    *,
    is_holding: bool = False,
) -> Blockage:
    """Drop or hold the messages between the named processes, in one direction."""
    blockage = Blockage(frozenset(sources), frozenset(targets), is_holding, kind)
    cluster.network.blockages.append(blockage)
    return blockage


def disconnect_store(cluster: Cluster, machines: list[Machine]) -> Blockage:
    return block_messages(cluster, list_process_names(machines), [METADATA_NAME])


def partition_machines(cluster: Cluster, left: list[Machine], right: list[Machine]) -> None:
    block_messages(cluster, list_process_names(left), list_process_names(right))
    block_messages(cluster, list_process_names(right), list_process_names(left))


async def stop_cleanly(machines: list[Machine]) -> None:
    await progress.stop_machines(machines, is_reboot=False)
    for machine in machines:
        machine.is_offline = False


async def restart_with_settings(machines: list[Machine], **changes: object) -> None:
    await stop_cleanly(machines)
    for machine in machines:
        machine.settings = replace(machine.settings, **changes)
        machine.start()
    await asyncio.sleep(3)


async def start_at_new_address(cluster: Cluster, node_name: str, volume: Volume) -> Machine:
    machine = cluster.add_machine(node_name)
    machine.file_system.mount_volume(volume)
    machine.start()
    await asyncio.sleep(5)
    return machine

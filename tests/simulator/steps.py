"""Steps and checks that scripted tests on the simulator share."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from forkline.cluster_schema import LossAcceptance
from forkline.errors import UnavailableError
from forkline.schema import RunConfig
from tests.simulator.cluster import ClusterOptions
from tests.simulator.metadata import StoreImage
from tests.simulator.reducers import Document, create_record
from tests.simulator.simulation import run_scenario
from tests.simulator.store_faults import restart_to_recover

RUN_ID = "x"
EMPTY_STORE = StoreImage({}, 1)
REQUEST_TIMEOUT_SECONDS = 5


def run_steps(steps, node_count=3):
    """The steps assert their outcomes themselves: some leave the checker's fault model."""

    async def run_unchecked(cluster):
        cluster.checker.check_metadata_writes = lambda writes: None
        await asyncio.sleep(1)
        await steps(cluster)

    options = ClusterOptions(
        node_count, 3, request_timeout_seconds=REQUEST_TIMEOUT_SECONDS, max_reducer_delay_seconds=0
    )
    run_scenario(run_unchecked, options, random.Random(0))


async def call_ingress(machine, send_request):
    async def await_reply():
        return await send_request(machine.ingress)

    task = machine.ingress.loop.create_task(await_reply())
    while not task.done():
        await asyncio.sleep(0.005)
    return task.result()


async def create_run(machine, run_id=RUN_ID):
    info, _ = await call_ingress(machine, lambda i: i.runs.create_run(run_id, RunConfig()))
    return info.nodes


async def submit_records(machine, numbers, run_id=RUN_ID):
    records = [create_record(run_id, number) for number in numbers]
    await call_ingress(machine, lambda i: i.runs.submit(run_id, records))


async def seal_run(machine, run_id=RUN_ID):
    result = await call_ingress(machine, lambda i: i.runs.seal(run_id, True))
    return msgspec.json.decode(result, type=Document)


async def accept_loss(machine):
    await call_ingress(machine, lambda i: i.runs.accept_losses(LossAcceptance(run_ids=[RUN_ID])))


async def remove_node(machine, name):
    await call_ingress(machine, lambda i: i.cluster.remove_node(name))


async def get_problems(machine):
    return (await call_ingress(machine, lambda i: i.cluster.get_status())).problems


async def start_machines(machines):
    """The second start is that of the processes which wait for the store."""
    for _ in range(2):
        for machine in machines:
            machine.start()
        await asyncio.sleep(2)


def delete_files(machine, prefix):
    """Cut the machine's power and delete files. Returns the volume as it was."""
    machine.lose_power()
    volume = machine.file_system.export_volume()
    files = {path: data for path, data in volume.files.items() if not path.startswith(prefix)}
    machine.file_system.mount_volume(volume._replace(files=files))
    return volume


def list_paths(machine, suffix):
    return [path for path in machine.file_system.files if path.endswith(suffix)]


async def store_records_without_third_node(cluster):
    """Leave 10 records on two disks, and the first of them on the third."""
    first, _, third = cluster.machines
    await create_run(first)
    await submit_records(first, [0])
    await asyncio.sleep(1)
    third.kill_node()
    await submit_records(first, range(1, 10))
    await asyncio.sleep(1)


async def archive_run_without_third_node(cluster):
    await store_records_without_third_node(cluster)
    document = await seal_run(cluster.machines[0])
    await asyncio.sleep(4)
    return document


async def recover_store(cluster, image):
    cluster.replace_store(image)
    for machine in cluster.machines:
        restart_to_recover(machine)
    await start_machines(cluster.machines)


async def recover_from_third_node(cluster):
    first, second, third = cluster.machines
    first.kill_node()
    second.kill_node()
    cluster.replace_store(EMPTY_STORE)
    third.settings = replace(third.settings, allow_missing_nodes=True)
    restart_to_recover(third)
    await start_machines([third])
    assert cluster.metadata.is_in_order()


async def assert_blocked_until_volumes_return(cluster, volumes, *, is_sequential=False):
    first, second, third = cluster.machines
    with pytest.raises(UnavailableError, match="disks of nodes n0, n1 are empty, old or damaged"):
        await seal_run(third)
    for machine, volume in zip((first, second), volumes, strict=True):
        machine.lose_power()
        machine.file_system.mount_volume(volume)
        if is_sequential:
            await start_machines([machine])
    await start_machines(cluster.machines)
    document = await seal_run(third)
    assert (len(document.records), document.lost_disks) == (10, [])

"""Steps of scripted tests that damage, copy or swap the disks of simulated machines."""

import asyncio

from forkline.service.cluster_service import ClusterService
from tests.simulator import progress
from tests.simulator.cluster import Machine
from tests.simulator.disk import Volume
from tests.simulator.reducers import create_record
from tests.simulator.script import (
    Script,
    wait_one_step,
)
from tests.simulator.steps import (
    RUN_ID,
    create_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    disconnect_store,
    stop_cleanly,
)

CONVERGENCE_SECONDS = 1.5
EMPTY_VOLUME = Volume({}, "empty", "empty")


async def swap_volumes(
    machines: list[Machine], volumes: list[Volume], *, is_clean: bool = False
) -> list[Volume]:
    """Stop all `machines`, start them on `volumes`, and return the volumes that they had."""
    if is_clean:
        for machine in machines:
            machine.stop_replica()
        await wait_one_step()
    for machine in machines:
        machine.lose_power()
    previous_volumes = [machine.file_system.export_volume() for machine in machines]
    for machine, volume in zip(machines, volumes, strict=True):
        machine.file_system.mount_volume(volume)
        machine.start()
    await asyncio.sleep(CONVERGENCE_SECONDS)
    return previous_volumes


async def empty_disks(machines: list[Machine]) -> list[Volume]:
    return await swap_volumes(machines, [EMPTY_VOLUME] * len(machines))


async def read_problems(script: Script) -> list[str]:
    async def read_status(service: ClusterService) -> None:
        problems.extend((await service.get_status()).problems)

    problems: list[str] = []
    await progress.run_operation(script.cluster, read_status)
    return problems


def start_successor(script: Script, machine: Machine, volume: Volume) -> Machine:
    successor = script.cluster.add_machine(machine.node_name)
    successor.file_system.mount_volume(volume)
    successor.start()
    return successor


def isolate_machines(script: Script, side: list[Machine]) -> None:
    """Cut `side` off from the other machines and from the metadata store."""
    others = [machine for machine in script.cluster.machines if machine not in side]
    script.block(None, sources=side, targets=others)
    script.block(None, sources=others, targets=side)
    for kind in ("get", "list", "commit"):
        script.block(kind, sources=side)


def flip_record(machine: Machine, record: bytes) -> Volume:
    machine.may_be_corrupt = True
    volume = machine.file_system.export_volume()
    files = {path: data.replace(record, bytes(len(record))) for path, data in volume.files.items()}
    return volume._replace(files=files)


def copy_volume(machine: Machine, *, is_block_copy: bool) -> Volume:
    volume = machine.file_system.export_volume()._replace(label="copy")
    return volume if is_block_copy else volume._replace(inode="copy")


def crash_machine(machine, is_reboot):
    (machine.lose_power if is_reboot else machine.kill_node)()


async def roll_back_majority(cluster, *, is_block_copy, is_reboot, is_rolled_back=True):
    """Two nodes acknowledge 5 of 10 records after their checkpoints, crash, and get old disks.

    Returns the volumes that have all records.
    """
    *majority, third = cluster.machines
    await create_run(third)
    await submit_records(majority[0], range(5))
    await asyncio.sleep(1)
    await stop_cleanly([third])
    outage = disconnect_store(cluster, majority)
    old_volumes = [copy_volume(machine, is_block_copy=is_block_copy) for machine in majority]
    await submit_records(majority[0], range(5, 10))
    volumes = [machine.file_system.export_volume() for machine in majority]
    for machine, volume in zip(majority, old_volumes, strict=True):
        crash_machine(machine, is_reboot)
        if is_rolled_back:
            machine.file_system.mount_volume(volume)
    cluster.network.unblock(outage)
    await start_machines(cluster.machines)
    return volumes


def has_record(machine, number, directory):
    files = machine.file_system.files.items()
    record = create_record(RUN_ID, number)
    return any(path.startswith(directory) and record in file.durable for path, file in files)


async def return_volume(machine, volume):
    machine.lose_power()
    machine.file_system.mount_volume(volume)
    await start_machines([machine])

"""Steps of scripted tests that restore, block or recover the metadata store."""

import asyncio

from msgspec.structs import replace

from forkline.cluster_schema import LossAcceptance
from forkline.schema import RunFilter
from tests.simulator.steps import (
    EMPTY_STORE,
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.store_faults import restart_to_recover
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    stop_cleanly,
)


async def recover_without_others(cluster, machines, image=EMPTY_STORE):
    """Replace the store, and recover it from `machines` with `allow_missing_nodes`."""
    for machine in cluster.machines:
        machine.kill_node()
    cluster.replace_store(image)
    for machine in machines:
        machine.settings = replace(machine.settings, allow_missing_nodes=True)
        restart_to_recover(machine)
    await asyncio.sleep(10)
    await start_machines(machines)
    assert cluster.metadata.is_in_order()
    for machine in machines:
        machine.settings = replace(
            machine.settings, allow_missing_nodes=False, recover_metadata=False
        )


async def replace_disks(cluster, machines):
    """Start `machines` on empty disks, and all others. Returns their earlier volumes."""
    volumes = [delete_files(machine, "") for machine in machines]
    await start_machines(cluster.machines)
    return volumes


async def create_open_run(machine):
    await create_run(machine)
    await submit_records(machine, range(5))
    await asyncio.sleep(2)


async def assert_seal(machine, record_count, lost_disks):
    document = await seal_run(machine)
    assert (document.record_count, document.lost_disks) == (record_count, lost_disks)
    assert (await get_run(machine)).lost_disks == lost_disks


READS = (
    lambda ingress: ingress.runs.get_run(RUN_ID),
    lambda ingress: ingress.runs.get_result(RUN_ID, False),
    lambda ingress: ingress.runs.get_explanation(RUN_ID),
    lambda ingress: ingress.runs.seal(RUN_ID, True),
    lambda ingress: ingress.runs.compare_runs(RUN_ID, RUN_ID, {}),
    lambda ingress: ingress.runs.select_export(RUN_ID, False),
    lambda ingress: ingress.runs.select_export(RUN_ID, True),
    lambda ingress: ingress.runs.list_runs(RunFilter(), 10, None),
)


async def edit_labels(machine, name="stage"):
    await call_ingress(machine, lambda ingress: ingress.runs.edit_labels(RUN_ID, {name: "final"}))


async def restore_before_change(cluster, outdated, change_run):
    """Undo a change in the store. Only the returned machines have it, and all nodes are stopped."""
    majority = [machine for machine in cluster.machines if machine is not outdated]
    await create_sealed_run(outdated)
    await stop_cleanly([outdated])
    image = cluster.metadata.take_image()
    await change_run(majority[0])
    await stop_cleanly(majority)
    cluster.replace_store(image)
    return majority


async def submit_late_record(machine):
    assert (await get_outcome(submit_records(machine, [1]))).startswith("run_sealed")


async def accept_losses(machine, *run_ids):
    acceptance = LossAcceptance(run_ids=list(run_ids), all_runs=not run_ids)
    await call_ingress(machine, lambda ingress: ingress.runs.accept_losses(acceptance))

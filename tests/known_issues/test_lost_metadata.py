"""After etcd is lost or restored, a reply is right or is a refusal, and a recovery finishes."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.errors import RunSealedError, UnavailableError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.test_rolled_back_disks import recover_with_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    disconnect_store,
    get_outcome,
    get_run,
    simulate,
    stop_cleanly,
)


async def force_recovery(cluster, machine):
    """Recover from `machine` alone with `allow_missing_nodes`, and then start all others."""
    machine.settings = replace(machine.settings, allow_missing_nodes=True)
    await recover_with_machines(cluster, [machine])
    assert cluster.metadata.is_in_order()
    await start_machines(cluster.machines)


async def find_run(machine):
    """Return the run's description, or None if the node refuses to start or to answer."""
    try:
        return await get_run(machine) if machine.ingress else None
    except UnavailableError:
        return None


@xfail_with_trigger("a sealed run does not report the disks that a forced recovery gave up")
def test_sealed_run_reports_that_it_may_lack_late_records_after_a_forced_recovery(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        if has_trigger:
            await stop_cleanly([third])
        with pytest.raises(RunSealedError):
            await submit_records(first, [1])
        await asyncio.sleep(5)
        for machine in first, second:
            delete_files(machine, "")
        await force_recovery(cluster, third)
        run = await get_run(third)
        assert_correct(run.has_late_records or run.lost_disks, "no late record and no lost_disks")

    simulate(steps)


@xfail_with_trigger("a forced recovery marks an open run for good, even if every disk returns")
def test_run_has_no_lost_disks_after_all_of_them_have_returned(has_trigger):
    async def steps(cluster):
        first, _, third = cluster.machines
        await create_run(first)
        await submit_records(first, range(5))
        await stop_cleanly(cluster.machines)
        if has_trigger:
            await force_recovery(cluster, third)
        else:
            await recover_with_machines(cluster, cluster.machines)
        document = await seal_run(first)
        assert document.record_count == 5
        assert_correct(not document.lost_disks, f"lost_disks is {document.lost_disks}")

    simulate(steps)


@xfail_with_trigger("the batches of a run that a forced recovery lost stay in the log unreported")
def test_log_space_of_a_lost_run_is_freed_or_reported(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        outage = disconnect_store(cluster, [third])
        await create_run(first)
        if has_trigger:
            await submit_records(first, range(5))
            await asyncio.sleep(0.1)
            assert list_paths(third, ".segment")
        third.kill_node()
        cluster.network.unblock(outage)
        for machine in first, second:
            delete_files(machine, "")
        await force_recovery(cluster, third)
        assert (await get_outcome(get_run(third))).startswith("run_not_found")
        await asyncio.sleep(30)
        segments = list_paths(third, ".segment")
        assert_correct(not segments or await get_problems(third), f"{segments} are not reported")

    simulate(steps)


@xfail_with_trigger("a recovery waits for a majority of every home group")
def test_recovery_serves_the_runs_of_a_complete_group_while_another_is_down(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        [home] = cluster.list_homes(RUN_ID)
        await stop_cleanly(cluster.machines)
        others = [machine for machine in cluster.machines if machine.node_name not in home.names]
        stopped = others[:2] if has_trigger else []
        await recover_with_machines(cluster, [m for m in cluster.machines if m not in stopped])
        assert_correct(await find_run(cluster.nodes[home.names[0]]), "the run is unavailable")

    simulate(steps, node_count=6)

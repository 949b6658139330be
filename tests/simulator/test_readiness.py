"""A health check fails on a node that cannot serve, and only then."""

import asyncio
from unittest import mock

from forkline.metadata.endpoints import MetadataQuotaError
from forkline.service.cluster_service import ClusterService
from tests.simulator import progress
from tests.simulator.test_recovery_faults import (
    call_ingress,
    create_run,
    delete_files,
    start_machines,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_cluster_status,
    get_outcome,
    restart_with_settings,
    set_draining,
    simulate,
    stop_cleanly,
)


async def check_ready(machine):
    return await get_outcome(call_ingress(machine, lambda ingress: ingress.cluster.check_ready()))


def test_node_is_not_ready_while_all_its_peers_refuse_connections():
    async def steps(cluster):
        first, *others = cluster.machines
        # the node sees what it would see behind a firewall that rejects
        for machine in others:
            machine.kill_node()
        await check_ready(first)
        await asyncio.sleep(10)
        assert await check_ready(first) != "ok", "the node is ready"

    simulate(steps)


def test_node_is_not_ready_while_its_new_disk_may_not_vote():
    async def steps(cluster):
        _, second, third = cluster.machines
        await create_sealed_run(second)
        await stop_cleanly([second, third])
        delete_files(second, "")
        await start_machines([second])
        creation = await get_outcome(create_run(second, "y"))
        readiness = await check_ready(second)
        assert creation != "ok"
        assert "votes once" in readiness

    simulate(steps)


def test_status_judges_each_node_by_its_own_reserve():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await restart_with_settings([first], reserved_disk_bytes=2 * first.file_system.free_bytes)
        status = await get_cluster_status(second)
        assert status.nodes[0].state == "storage_full", status.nodes[0].state

    simulate(steps)


def test_status_fails_while_etcd_refuses_writes_for_its_quota():
    async def steps(cluster):
        cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
        status = await get_cluster_status(cluster.machines[0])
        assert not status.is_healthy
        assert "--quota-backend-bytes" in status.problems[0]

    simulate(steps)


def test_members_stay_ready_after_most_nodes_were_drained_and_stopped():
    async def steps(cluster):
        first, drained = cluster.machines[0], cluster.machines[3:]
        assert await check_ready(first) == "ok"
        for machine in drained:
            await set_draining(first, machine.node_name, True)
        await asyncio.sleep(10)
        await stop_cleanly(drained)
        assert await check_ready(first) == "ok"

    simulate(steps, node_count=7)


def test_removed_node_is_not_ready_until_it_restarts():
    async def steps(cluster):
        machine = cluster.machines[-1]
        assert await check_ready(machine) == "ok"
        with mock.patch.object(ClusterService, "_require_stopped"):  # a paused node passes that
            await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)
        await asyncio.sleep(10)
        assert "was removed" in await check_ready(machine)
        await restart_with_settings([machine])
        assert await check_ready(machine) == "ok"

    simulate(steps, node_count=4)

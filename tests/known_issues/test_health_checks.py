"""A health check fails on a node that cannot serve, and only then."""

import asyncio

from forkline.metadata.endpoints import MetadataQuotaError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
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
    partition_machines,
    restart_with_settings,
    simulate,
    stop_cleanly,
)


async def check_ready(machine):
    return await get_outcome(call_ingress(machine, lambda ingress: ingress.cluster.check_ready()))


@xfail_with_trigger("the status only reads from etcd")
def test_status_fails_while_etcd_refuses_writes_for_its_quota(has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        if has_trigger:
            cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
        assert (await get_outcome(create_run(first)) != "ok") == has_trigger
        status = await get_cluster_status(first)
        assert_correct(status.is_healthy != has_trigger, f"is_healthy is {status.is_healthy}")

    simulate(steps)


@xfail_with_trigger("a peer that refuses connections counts as reached")
def test_node_is_not_ready_while_all_its_peers_refuse_connections(has_trigger):
    async def steps(cluster):
        first, *others = cluster.machines
        if has_trigger:  # the node sees what it would see behind a firewall that rejects
            for machine in others:
                machine.kill_node()
        else:
            partition_machines(cluster, [first], others)
        await check_ready(first)
        await asyncio.sleep(10)
        assert_correct(await check_ready(first) != "ok", "the node is ready")

    simulate(steps)


@xfail_with_trigger("readiness ignores whether the node may vote in its home group")
def test_node_is_not_ready_while_its_new_disk_may_not_vote(has_trigger):
    async def steps(cluster):
        _, second, third = cluster.machines
        await create_sealed_run(second)
        await stop_cleanly([second, third])
        if has_trigger:
            delete_files(second, "")
        await start_machines([second])
        creation = await get_outcome(create_run(second, "y"))
        readiness = await check_ready(second)
        assert_correct((readiness == "ok") == (creation == "ok"), f"{readiness=}, {creation=}")

    simulate(steps)


@xfail_with_trigger("a node compares every node's free space with its own reserve")
def test_status_judges_each_node_by_its_own_reserve(has_trigger):
    async def steps(cluster):
        first, second, _ = cluster.machines
        await restart_with_settings([first], reserved_disk_bytes=2 * first.file_system.free_bytes)
        status = await get_cluster_status(second if has_trigger else first)
        assert_correct(status.nodes[0].state == "storage_full", status.nodes[0].state)

    simulate(steps)

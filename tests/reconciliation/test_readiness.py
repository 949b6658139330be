"""A health check fails on a node that cannot serve, and only then."""

import asyncio
import os
from unittest import mock
from unittest.mock import AsyncMock, Mock

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.group_layout import Layout
from forkline.metadata.quota import StoreUsage
from forkline.replication.replica_messages import PeekStream
from forkline.server.metrics import Metrics
from forkline.service.background import replica_node
from forkline.service.cluster_service import ClusterService
from forkline.storage.log import LOG_DIRECTORY
from tests.migrations.test_upgraded_nodes import imitate_earlier_release
from tests.simulator import progress
from tests.simulator.disk_steps import has_record
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import SimulatedStore
from tests.simulator.rolling_replacement import drop_messages
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    remove_node,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    create_sealed_run,
    delete_run,
    disconnect_store,
    get_cluster_status,
    get_outcome,
    get_stored_run,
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


def test_batch_that_a_new_disk_has_yet_to_write_is_no_second_copy():
    async def steps(cluster):
        holder, lagging, wiped = cluster.machines
        await create_run(holder)
        assert await check_ready(lagging) == "ok"
        for kind in "Append", "reply FetchBatches":
            drop_messages(cluster, lagging, kind)
        await submit_records(holder, [0])
        pulls = block_messages(
            cluster,
            [holder.replica_name],
            [wiped.replica_name],
            "reply FetchBatches",
            is_holding=True,
        )
        delete_files(wiped, "")
        wiped.start()
        await asyncio.sleep(0.5)
        wiped.file_system.is_stalled = True
        cluster.network.unblock(pulls)
        await asyncio.sleep(0.1)
        assert [has_record(machine, 0, "") for machine in cluster.machines] == [True, False, False]
        assert await check_ready(lagging) != "ok"

    simulate(steps)


def test_status_judges_each_node_by_its_own_reserve():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await restart_with_settings([first], reserved_disk_bytes=2 * first.file_system.free_bytes)
        status = await get_cluster_status(second)
        assert status.nodes[0].state == "storage_full", status.nodes[0].state

    simulate(steps)


@pytest.mark.parametrize("is_second_down", [False, True])
def test_refusal_for_a_full_disk_names_the_remedy(is_second_down):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        second.file_system.free_bytes = third.file_system.free_bytes = 0
        await stop_cleanly([second] * is_second_down)
        outcome = await get_outcome(submit_records(first, [1]))
        assert "forkline runs delete" in outcome
        assert f"--name {third.node_name}" not in outcome

    simulate(steps)


def test_status_fails_while_etcd_refuses_writes_for_its_quota():
    async def steps(cluster):
        cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
        status = await get_cluster_status(cluster.machines[0])
        assert not status.is_healthy
        assert "--quota-backend-bytes" in status.problems[0]
        await asyncio.sleep(2)
        assert "--quota-backend-bytes" in await check_ready(cluster.machines[0])

    simulate(steps)


@pytest.mark.parametrize(
    ("used_percent", "warning_count", "problem_count"), [(79, 0, 0), (80, 1, 0), (96, 0, 1)]
)
def test_status_warns_before_the_quota_and_only_new_runs_are_refused_near_it(
    used_percent, warning_count, problem_count
):
    async def steps(cluster):
        node = cluster.machines[0]
        await create_run(node)
        await asyncio.sleep(3)
        cluster.metadata.usage = usage = StoreUsage(used_percent * 2**20, 100 * 2**20)
        status = await get_cluster_status(node)
        assert (status.metadata_used_bytes, status.metadata_quota_bytes) == usage
        assert status.warnings == [usage.format_warning()] * warning_count
        assert status.problems == [usage.format_warning()] * problem_count
        assert status.is_healthy == (not problem_count)
        outcome = await get_outcome(create_run(node, "new"))
        assert "--quota-backend-bytes" in outcome if problem_count else outcome == "ok"
        await create_run(node)  # a repetition
        await submit_records(node, [0])
        assert (await seal_run(node)).record_count == 1

    simulate(steps)


@pytest.mark.parametrize("is_store_reachable", [False, True])
def test_status_fails_until_a_reconnected_node_has_what_it_missed(is_store_reachable):
    async def steps(cluster):
        node, *others = cluster.machines
        await create_run(node, "open")
        await asyncio.sleep(3)
        store_blockage = None if is_store_reachable else disconnect_store(cluster, [node])
        blockage = block_messages(cluster, list_process_names(others), list_process_names([node]))
        await submit_records(others[0], [0], "open")
        if store_blockage:
            await create_sealed_run(others[0])
        await asyncio.sleep(20)
        cluster.network.unblock(blockage)
        if store_blockage:
            await asyncio.sleep(20)
            status = await get_cluster_status(others[0])
            assert not status.is_healthy
            assert f"node {node.node_name} has not compared" in status.problems[0]
            cluster.network.unblock(store_blockage)
        async with asyncio.timeout(20):
            while not (await get_cluster_status(others[0])).is_healthy:
                await asyncio.sleep(0.01)
        handlers = cluster.network.servers[node.replica_name].handlers
        request = PeekStream(get_stored_run(cluster, "open").primary_stream.stream_id)
        assert (await handlers[PeekStream](request)).record_count == 1
        assert node.get_status().missing_archive_count == 0

    simulate(steps)


@pytest.mark.parametrize(("node_count", "remedy"), [(3, "accept-loss"), (6, "runs delete")])
def test_status_counts_the_problems_that_need_an_operator(node_count, remedy):
    """No run is open, so no replica has a blocked stream."""

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await progress.wait_for_status(cluster)
        lost = [cluster.nodes[name] for name in get_stored_run(cluster).primary_stream.replicas]
        survivor = next((m for m in cluster.machines if m not in lost), lost[0])
        assert (await get_cluster_status(survivor)).blocking_problem_count == 0
        for machine in lost if node_count == 6 else lost[1:]:
            machine.lose_power()
            machine.file_system.restore_snapshot({})
        assert (await get_cluster_status(survivor)).blocking_problem_count == 0
        for machine in lost:
            if node_count == 6:
                await remove_node(survivor, machine.node_name)
            else:
                machine.start()
        await asyncio.sleep(20)
        status = await get_cluster_status(survivor)
        assert status.blocking_problem_count == 1
        assert remedy in status.problems[0]
        metrics = Metrics([], os.memfd_create("counters"), 1, 0)
        lines = metrics.render_exposition(survivor.node_name, status).splitlines()
        assert b"forkline_cluster_blocking_problems 1.0" in lines
        assert b"forkline_cluster_healthy 0.0" in lines

    simulate(steps, node_count)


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
        machine.kill_replica()
        machine.start()  # as its supervisor does
        await asyncio.sleep(10)
        assert progress.list_nodes(cluster, "removed") == [machine.node_name]
        assert "was removed" in await check_ready(machine)
        await restart_with_settings([machine])
        assert await check_ready(machine) == "ok"

    simulate(steps, node_count=4)


@pytest.mark.parametrize("layout_version", [0, 1])
def test_only_a_forming_cluster_advises_a_recovery(layout_version):
    service = ClusterService.__new__(ClusterService)
    service._context = context = AsyncMock()
    service._quota_probe = Mock(get_value=AsyncMock(return_value=False))
    service._removal_checks = AsyncMock()
    context.directory.nodes = {}
    context.registry.store.get_refusal = lambda: None
    context.registry.read_layout.return_value = Layout(version=layout_version), 1
    context.transport.call.return_value = Mock(
        metadata_error=None, metadata_refusal=None, has_metadata_copy=False, damaged_run_count=0
    )
    with pytest.raises(UnavailableError, match="votes once") as raised:
        asyncio.run(service.check_ready())
    assert ("--recover-metadata" in str(raised.value)) == (layout_version == 0)


def test_log_that_outlasts_a_restore_is_named_with_a_remedy_that_frees_it(monkeypatch):
    """A downgrade copies a backup over the directories, and leaves the later segments there."""

    async def steps(cluster):
        node = cluster.machines[0]
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        backups = [machine.file_system.take_snapshot() for machine in cluster.machines]
        await start_machines(cluster.machines)
        await create_run(node)
        await submit_records(node, [0])
        await stop_cleanly(cluster.machines)
        cluster.replace_store(image)
        for machine, backup in zip(cluster.machines, backups, strict=True):
            files = machine.file_system.take_snapshot().items()
            segments = {path: data for path, data in files if path.startswith(LOG_DIRECTORY)}
            machine.file_system.restore_snapshot(segments | backup)
        await start_machines(cluster.machines)
        await asyncio.sleep(5)
        [pending] = (await get_cluster_status(node)).nodes[0].replica.pending_runs
        assert pending.run_id == RUN_ID
        assert "create and delete the run" in pending.error

        await create_run(node)
        await delete_run(node)
        await asyncio.sleep(5)
        for status in (await get_cluster_status(node)).nodes:
            assert (status.replica.pending_run_count, status.replica.pending_runs) == (0, [])

    imitate_earlier_release(monkeypatch)
    monkeypatch.setattr(replica_node, "set_aside_later_files", AsyncMock())  # that release lacks it
    simulate(steps)


def test_node_that_a_healthy_etcd_refuses_is_unready():
    async def steps(cluster):
        first, second, _ = cluster.machines
        assert await check_ready(first) == "ok"
        for loop in first.replica_loop, first.ingress.loop:

            def get_refusal(store, loop=loop):
                return "wrong password" if store._loop is loop else None

            with mock.patch.object(SimulatedStore, "get_refusal", get_refusal):
                assert await check_ready(first) != "ok"
                assert await check_ready(second) == "ok"
                if loop is first.replica_loop:
                    status = await get_cluster_status(second)
                    assert "wrong password" in status.problems[0]
                    assert not status.is_healthy
        assert await check_ready(first) == "ok"

    simulate(steps)


def test_status_names_an_etcd_member_that_does_not_serve():
    async def steps(cluster):
        failing = AsyncMock(return_value=["https://etcd-2:2379"])
        with mock.patch.object(SimulatedStore, "list_failing_urls", failing):
            (warning,) = (await get_cluster_status(cluster.machines[0])).warnings
        assert "etcd member https://etcd-2:2379" in warning

    simulate(steps)


@pytest.mark.parametrize("fault", ["quota", "refusal"])
def test_half_of_the_members_stay_endpoints_while_etcd_fails_all(fault):
    async def probe_nodes(machines, *, keeps_endpoints):
        def check(ingress):
            return ingress.cluster.check_ready(keeps_endpoints=keeps_endpoints)

        return [await get_outcome(call_ingress(machine, check)) == "ok" for machine in machines]

    async def steps(cluster):
        first, *others = machines = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        with mock.patch.object(SimulatedStore, "get_refusal", return_value=None) as get_refusal:
            if fault == "quota":
                cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
            else:
                get_refusal.return_value = "invalid auth token"
                disconnect_store(cluster, machines)
            for number in range(1, 6):
                await asyncio.sleep(5)
                await submit_records(first, [number])
                assert await probe_nodes(machines, keeps_endpoints=False) == [False] * 3
                assert await probe_nodes(machines, keeps_endpoints=True) == [True, False, False]
            first.kill_node()
            assert await probe_nodes(others, keeps_endpoints=True) == [True, False]

    simulate(steps)


def test_node_that_etcd_alone_refuses_is_no_endpoint():
    async def steps(cluster):
        first = cluster.machines[0]

        def get_refusal(store):
            return "invalid auth token" if store._loop in first.list_loops() else None

        with mock.patch.object(SimulatedStore, "get_refusal", get_refusal):
            probe = call_ingress(first, lambda i: i.cluster.check_ready(keeps_endpoints=True))
            assert await get_outcome(probe) != "ok"

    simulate(steps)

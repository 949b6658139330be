"""While all members are ready, wiping any one loses and blocks nothing, and some node stays ready.

`are_members_ready` and `is_node_ready` compare each probe that passes with the disks and the store.
"""

import asyncio
import contextlib
import inspect
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.archives.archive_mover import ArchiveMover
from forkline.reconciliation import recent_changes
from forkline.reconciliation.copy_comparison import CopyComparison
from forkline.reconciliation.reconciler import Reconciler
from forkline.reconciliation.redundancy_check import RedundancyCheck
from forkline.replication.replica_messages import CheckRedundancy
from forkline.replication.witness.handoff import Handoffs
from forkline.schema import RunConfig
from forkline.service import cluster_service
from forkline.service.background.run_mover import RunMover
from forkline.service.cluster_service import ClusterService
from tests.reconciliation.test_catch_up import COPY_REPLIES, assert_readiness, delay_copies
from tests.reconciliation.test_redundancy_check import grow_cluster
from tests.simulator import progress
from tests.simulator.checker import PromiseViolationError
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.planted_bugs import PLANTED_BUGS, do_nothing
from tests.simulator.readiness_checks import are_members_ready, is_node_ready
from tests.simulator.reducers import create_record
from tests.simulator.rolling_replacement import drop_messages, wait_until_ready, wipe_disk
from tests.simulator.script import RECORD, Script, Steps, run_script
from tests.simulator.unchecked_steps import (
    disconnect_store,
    partition_machines,
    restart_with_settings,
    stop_cleanly,
)


def check_readiness_bug(steps: Steps, bug_name: str, violation: str, *shape: int) -> None:
    """`steps` must pass, and the simulator's check of a probe must find the planted bug."""
    run_script(steps, *shape)
    with PLANTED_BUGS[bug_name](), pytest.raises(PromiseViolationError, match=violation):
        run_script(steps, *shape)


@contextlib.contextmanager
def suspend_handoffs() -> Iterator[None]:
    with mock.patch.object(Handoffs, "_advance_layout", do_nothing):
        yield


@contextlib.contextmanager
def suspend_evacuations() -> Iterator[None]:
    with mock.patch.object(RunMover, "evacuate_stream", do_nothing):
        yield


async def remove_machine(cluster: Cluster, machine: Machine) -> None:
    machine.lose_power()
    machine.file_system.restore_snapshot({})
    del cluster.nodes[machine.node_name]
    await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)


async def assert_deficit(cluster: Cluster, duration_seconds: float) -> None:
    """Throughout, the members must never all be ready, and one and the same must always be."""
    machines = [machine for machine in cluster.nodes.values() if machine.is_listening()]
    deadline, endpoints = cluster.scheduler.now + duration_seconds, set(machines)
    while cluster.scheduler.now < deadline:
        assert not await are_members_ready(cluster)
        ready = {machine for machine in machines if await is_node_ready(cluster, machine)}
        assert len(ready) < len(machines)
        endpoints &= ready
        assert endpoints
        await asyncio.sleep(0.1)


async def wipe_once_ready(script: Script, machine: Machine) -> None:
    """The script's run must then continue without an accepted loss."""
    async with asyncio.timeout(progress.PROGRESS_TIMEOUT_SECONDS):
        while not await are_members_ready(script.cluster):
            await asyncio.sleep(0.01)
    wipe_disk(script.cluster, machine)
    await progress.wait_for_status(script.cluster)


@pytest.mark.parametrize("old_count", [1, 2])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_grown_cluster_is_ready_only_with_a_spare_copy(old_count, is_sealed):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        if is_sealed:
            assert await script.client.seal(cluster.machines[0]) == "ok"
            await asyncio.sleep(2)
        with suspend_evacuations(), suspend_handoffs():
            await grow_cluster(cluster, 3)
            copies = script.block("ReadArchive")
            await asyncio.sleep(3)
            await assert_deficit(cluster, 3)
        if old_count == 1:  # the successors are replicas now, and still lack the archive
            await assert_deficit(cluster, 5)
        script.unblock(copies)
        await wipe_once_ready(script, cluster.machines[0])

    if old_count == 1 and is_sealed:  # its successors become replicas at once, and are unready
        run_script(steps, old_count, old_count)
    else:
        check_readiness_bug(steps, "ignore_deficits", "all members are", old_count, old_count)


@pytest.mark.parametrize(
    ("suspend_move", "violation"), [(suspend_evacuations, "run#0"), (suspend_handoffs, "home")]
)
def test_members_are_ready_only_once_no_group_needs_a_removed_node(suspend_move, violation):
    async def steps(script: Script) -> None:
        cluster, replicas = script.cluster, script.list_replicas()
        [home] = cluster.list_homes("run")
        removed, wiped, *_ = (machine for machine in replicas if machine.node_name in home.names)
        await wait_until_ready(cluster, cluster.machines)
        with suspend_move():
            await remove_machine(cluster, removed)
            await asyncio.sleep(3)
            await assert_deficit(cluster, 12)
        await wipe_once_ready(script, wiped)

    check_readiness_bug(steps, "ignore_deficits", f"all members are ready, and.* {violation}", 4, 3)


def test_members_are_unready_while_an_accepted_loss_leaves_one_archive(monkeypatch):
    monkeypatch.setattr(cluster_service, "_require_remaining_majorities", lambda *_: None)

    async def steps(script: Script) -> None:
        cluster, (holder, *majority) = script.cluster, script.list_replicas()
        with mock.patch.object(ArchiveMover, "move_stream", do_nothing):
            with suspend_evacuations():
                for machine in majority:
                    await remove_machine(cluster, machine)
                    await asyncio.sleep(3)  # the home groups move
            assert await script.client.accept_loss(holder) == "ok"
            await asyncio.sleep(10)
            stream = script.checker.stored.streams[0]
            assert (stream.state, stream.replicas) == ("archived", (holder.node_name,))
            await assert_deficit(cluster, 3)
        await wipe_once_ready(script, holder)

    run_script(steps, 6, 3)


def test_stopped_node_that_an_operator_has_drained_counts_as_removed():
    async def steps(script: Script) -> None:
        cluster, drained = script.cluster, script.list_replicas()[0]
        with suspend_evacuations(), suspend_handoffs():
            await progress.run_operation(
                cluster, ClusterService.set_draining, drained.node_name, True
            )
            assert await are_members_ready(cluster)
            drained.kill_node()
            await assert_deficit(cluster, 3)
        drained.start()

    check_readiness_bug(steps, "ignore_deficits", "all members are ready", 4, 3)


def test_drained_node_counts_as_removed_while_its_stop_waits_for_the_store():
    async def steps(script: Script) -> None:
        cluster, drained = script.cluster, script.list_replicas()[0]
        with suspend_evacuations(), suspend_handoffs():
            await progress.run_operation(
                cluster, ClusterService.set_draining, drained.node_name, True
            )
            assert await are_members_ready(cluster)
            disconnection = disconnect_store(cluster, [drained])
            drained.stop_replica()
            await asyncio.sleep(0.02)
            assert drained.replica_loop
            assert not await are_members_ready(cluster)
        script.unblock(disconnection)
        await script.restart(drained)

    run_script(steps, 4, 3)


def test_earlier_probe_does_not_hide_a_drained_node_that_has_stopped_since():
    collect_reports, seen_names = RedundancyCheck._collect_reports, []

    async def collect_slowly(check):
        result = await collect_reports(check)
        await asyncio.sleep(0.3 * (len(result[0]) == 3))  # only while all peers answer
        return result

    async def record_names(comparison, *_):
        await asyncio.sleep(0.4)
        seen_names.append(set(checks[0]._deficits.departed_names))

    async def steps(script: Script) -> None:
        cluster, (drained, probed, _) = script.cluster, script.list_replicas()
        handlers = cluster.network.servers[probed.replica_name].handlers
        checks.append(inspect.unwrap(handlers[CheckRedundancy]).__self__)
        with suspend_evacuations(), suspend_handoffs():
            await progress.run_operation(
                cluster, ClusterService.set_draining, drained.node_name, True
            )
            with (
                mock.patch.object(RedundancyCheck, "_collect_reports", collect_slowly),
                mock.patch.object(CopyComparison, "require_two_holders", record_names),
            ):
                earlier_probe = asyncio.ensure_future(is_node_ready(cluster, probed))
                await asyncio.sleep(0.1)
                drained.kill_node()
                await is_node_ready(cluster, probed)
                await earlier_probe
        assert seen_names == [{drained.node_name}] * 2
        drained.start()

    checks = []
    run_script(steps, 4, 3)


def test_drained_node_counts_as_removed_while_its_status_shows_no_vote():
    async def steps(script: Script) -> None:
        cluster, name = script.cluster, script.list_replicas()[0].node_name
        with suspend_evacuations(), suspend_handoffs():
            await progress.run_operation(cluster, ClusterService.set_draining, name, True)
            with mock.patch.object(
                Reconciler, "_has_unrecorded_repair", lambda self: self._replica.name == name
            ):
                await assert_deficit(cluster, 1)

    run_script(steps, 4, 3)


@pytest.mark.parametrize("fault", [Machine.kill_node, Machine.lose_power])
def test_automatic_replacement_of_a_dead_node_makes_no_node_unready(fault):
    async def steps(script: Script) -> None:
        cluster, dead = script.cluster, script.list_replicas()[0]
        await wait_until_ready(cluster, cluster.machines)
        fault(dead)
        await assert_readiness(cluster, [m for m in cluster.machines if m is not dead], True, 15)
        assert progress.list_nodes(cluster, "removed") == [dead.node_name]
        disconnection = disconnect_store(cluster, cluster.machines)
        await assert_readiness(cluster, [m for m in cluster.machines if m is not dead], True, 5)
        script.unblock(disconnection)
        dead.start()

    run_script(steps, 4, 3, replace_after_seconds=3)


def test_cluster_with_a_deficit_starts_one_node_at_a_time():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        with suspend_evacuations(), suspend_handoffs():
            await remove_machine(cluster, script.list_replicas()[0])
            *first_machines, last = machines = list(cluster.nodes.values())
            await stop_cleanly(machines)
            for machine in first_machines:
                machine.start()
                await wait_until_ready(cluster, [machine])
            last.start()
            await asyncio.sleep(3)
            await assert_deficit(cluster, 3)
        await wait_until_ready(cluster, machines)

    run_script(steps, 4, 3)


@pytest.mark.parametrize("old_factor", [1, 2])
def test_replication_factor_rises_by_restarts_in_any_order(old_factor):
    """Only the first node by name changes the size of the home groups, and it restarts last."""

    async def steps(script: Script) -> None:
        cluster = script.cluster
        for machine in reversed(cluster.machines):
            await wait_until_ready(cluster, cluster.machines)
            await restart_with_settings([machine], replication_factor=3)
            await asyncio.sleep(3)
        await wipe_once_ready(script, cluster.machines[0])

    run_script(steps, 3, old_factor)


def add_node(cluster: Cluster) -> Machine:
    machine = cluster.add_machine(f"n{len(cluster.machines)}")
    machine.settings = replace(cluster.machines[0].settings, name=machine.node_name)
    machine.start()
    return machine


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 3), (2, 3), (1, 5)])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_cluster_grows_if_each_start_awaits_readiness(old_count, new_count, is_sealed):
    """After each start, the oldest node loses its disk as soon as all members are ready."""

    async def steps(script: Script) -> None:
        cluster, first = script.cluster, script.cluster.machines[0]
        if is_sealed:
            assert await script.client.seal(first) == "ok"
        for machine in cluster.machines:
            await restart_with_settings([machine], replication_factor=new_count)
            await wait_until_ready(cluster, [machine])
        while len(cluster.machines) < new_count:
            await wait_until_ready(cluster, [add_node(cluster)])
            async with asyncio.timeout(progress.PROGRESS_TIMEOUT_SECONDS):
                while not await are_members_ready(cluster):
                    await asyncio.sleep(0.01)
            wipe_disk(cluster, first)
            await wait_until_ready(cluster, [first])
            assert await script.client.get_result(first) == "ok"
        await progress.wait_for_status(cluster)

    run_script(steps, old_count, old_count)


@pytest.mark.parametrize("suspend_move", [suspend_evacuations, suspend_handoffs])
def test_second_of_three_nodes_is_ready_only_once_no_group_has_one_node(suspend_move):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        await restart_with_settings(cluster.machines, replication_factor=3)
        await wait_until_ready(cluster, cluster.machines)
        with suspend_move():
            await assert_readiness(cluster, [add_node(cluster)], False, 15)
        await wait_until_ready(cluster, cluster.machines)
        add_node(cluster)

    run_script(steps, 1, 1)


def test_another_node_becomes_the_endpoint_if_the_first_dies():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        with suspend_handoffs():
            await remove_machine(cluster, cluster.nodes[cluster.list_homes("run")[0].names[0]])
            await asyncio.sleep(3)
            await assert_deficit(cluster, 1)
            [endpoint] = [m for m in cluster.nodes.values() if await is_node_ready(cluster, m)]
            endpoint.kill_node()
            await assert_deficit(cluster, 3)
            endpoint.start()

    run_script(steps, 4, 3)


def test_endpoint_is_ready_only_while_a_delegate_is_not():
    """The other nodes never receive the report of the only node that knows of the deficit."""

    async def steps(script: Script) -> None:
        cluster, holder = script.cluster, script.cluster.machines[0]
        with suspend_evacuations():
            await grow_cluster(cluster, 3)
            hidden = [
                script.block(f"reply {kind}", sources=[holder], targets=cluster.machines[1:])
                for kind in ("ReportRedundancy", "CheckLastCopies")
            ]
            await asyncio.sleep(5)
            for _ in range(30):
                assert not await are_members_ready(cluster)
                await asyncio.sleep(0.5)
            script.unblock(*hidden)
        await wipe_once_ready(script, holder)

    run_script(steps, 1, 1)


async def acknowledge_without(script: Script, lagging: Machine, writer: Machine) -> None:
    drop_messages(script.cluster, lagging, "Append", 20)
    delay_copies(script.cluster, lagging, 20)
    assert await script.client.submit(writer, [RECORD]) == "ok"


def test_node_is_unready_until_it_has_written_the_batches_of_a_destroyed_peer():
    async def steps(script: Script) -> None:
        cluster, (slow, holder, destroyed) = script.cluster, script.list_replicas()
        await wait_until_ready(cluster, cluster.machines)
        slow.file_system.latency_seconds = 5
        assert await script.client.submit(holder, [RECORD]) == "ok"
        destroyed.lose_power()
        destroyed.file_system.restore_snapshot({})
        while not any(RECORD in file.cached for file in slow.file_system.files.values()):
            is_ready = await is_node_ready(cluster, slow)
            assert not is_ready or any(RECORD in f.durable for f in slow.file_system.files.values())
        slow.file_system.latency_seconds = 0.001
        await wait_until_ready(cluster, [slow])
        destroyed.start()

    run_script(steps)


def test_removal_of_a_holder_does_not_make_a_lagging_node_ready():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        lagging, holder, removed = sorted(script.list_replicas(), key=lambda m: m.node_name)
        await wait_until_ready(cluster, cluster.machines)
        await acknowledge_without(script, lagging, holder)
        with PLANTED_BUGS["ignore_deficits"](), suspend_evacuations():
            await remove_machine(cluster, removed)
            await assert_readiness(cluster, [lagging], False, 5)

    check_readiness_bug(steps, "count_removed_nodes_as_holders", "is ready, and only", 4, 3)


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("max_run_count", [0, recent_changes.MAX_RUN_COUNT])
def test_node_without_the_store_is_unready_if_it_lacks_a_new_run(
    is_sealed, max_run_count, monkeypatch
):
    async def steps(script: Script) -> None:
        cluster, client = script.cluster, RunClient(script.cluster, "new", RunConfig())
        holder, destroyed, lagging = cluster.machines
        await wait_until_ready(cluster, cluster.machines)
        disconnect_store(cluster, [lagging])
        partition_machines(cluster, [lagging], [holder, destroyed])
        assert await client.create_run(holder) == "ok"
        assert await client.submit(holder, [create_record("new", 0)]) == "ok"
        if is_sealed:
            assert await client.seal(holder) == "ok"
            while client.checker.stored.is_active:
                await asyncio.sleep(0.01)
        script.unblock(*cluster.network.blockages[1:])
        wipe_disk(cluster, destroyed)
        destroyed.kill_node()
        await assert_readiness(cluster, [lagging], False, 2)
        await assert_readiness(cluster, [holder], True, 1)
        destroyed.start()
        script.unblock(*cluster.network.blockages)
        await progress.finish_run(cluster, client)

    monkeypatch.setattr(recent_changes, "MAX_RUN_COUNT", max_run_count)
    check_readiness_bug(steps, "pass_readiness_without_poll", "is ready, and only")


def test_nodes_that_lack_nothing_stay_ready_beside_a_dead_peer_in_an_outage_of_the_store():
    async def steps(script: Script) -> None:
        cluster, client = script.cluster, RunClient(script.cluster, "new", RunConfig())
        dead, *others = cluster.machines
        await wait_until_ready(cluster, cluster.machines)
        assert await client.create_run(dead) == "ok"
        disconnect_store(cluster, cluster.machines)
        assert await client.submit(dead, [create_record("new", 0)]) == "ok"
        dead.kill_node()
        await assert_readiness(cluster, others, True, 20)
        dead.start()
        script.unblock(*cluster.network.blockages)
        await progress.finish_run(cluster, client)

    run_script(steps)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_lagging_node_is_unready_while_the_only_holder_is_silent(is_sealed):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        lagging, holder, removed = script.list_replicas()
        await wait_until_ready(cluster, cluster.machines)
        await acknowledge_without(script, lagging, holder)
        if is_sealed:
            assert await script.client.seal(holder) == "ok"
            await asyncio.sleep(3)
        with PLANTED_BUGS["ignore_deficits"]():
            holder.replica_loop.pause(8, cluster.controller)
            await remove_machine(cluster, removed)
            await assert_readiness(cluster, [lagging], False, 3)

    run_script(steps, 4, 3)


@pytest.mark.parametrize("fault", [Machine.kill_node, Machine.lose_power])
@pytest.mark.parametrize("request_kind", ["ListRecentStreams", "ReportCopies"])
@pytest.mark.parametrize("is_lagging", [False, True])
def test_peer_that_fails_after_its_report_counts_as_silent(fault, request_kind, is_lagging):
    """The probe passes only if the node can obtain the record that it has missed."""

    async def steps(script: Script) -> None:
        cluster, (probed, holder, failing) = script.cluster, script.list_replicas()
        await wait_until_ready(cluster, cluster.machines)
        client = RunClient(cluster, "new", RunConfig())
        assert await client.create_run(holder) == "ok"
        await asyncio.sleep(1)
        drop_messages(cluster, probed, "Append")
        copies = [script.block(kind, targets=[probed], is_holding=True) for kind in COPY_REPLIES]
        assert await client.submit(holder, [create_record("new", 0)]) == "ok"
        if request_kind == "ListRecentStreams":
            disconnect_store(cluster, [probed])
        else:  # a probe inspects each final stream that the node lacks
            assert await client.seal(holder) == "ok"
        requests = script.block(request_kind, sources=[probed], targets=[failing], is_holding=True)
        probe = asyncio.ensure_future(is_node_ready(cluster, probed))
        async with asyncio.timeout(progress.PROGRESS_TIMEOUT_SECONDS):
            while not requests.held:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)  # the first request can be that of a periodic inspection
        assert not probe.done()
        fault(failing)
        if not is_lagging:
            script.unblock(*copies)
        assert await probe == (not is_lagging)
        script.unblock(*cluster.network.blockages)
        failing.start()
        await progress.finish_run(cluster, client)

    run_script(steps)

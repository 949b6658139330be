"""Home groups: who witnesses an unused ID, and how a slot moves to other nodes."""

import asyncio
import functools
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.metadata.registry import ACTIVE_PREFIX, LAYOUT_KEY, RUNS_PREFIX, _decode_run
from forkline.replication.witness.witness_store import COPIES_PREFIX
from forkline.schema import RunConfig, RunFilter
from forkline.storage.archive_store import ArchiveStore
from tests.replication.witness.test_store_loss import block_store, restore_and_catch_up
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.client import RunClient
from tests.simulator.cluster_client import ClusterClient
from tests.simulator.home_steps import (
    build_client,
    drain_node,
    get_layout,
    list_groups,
    take_offline,
    wait_for_group_count,
)
from tests.simulator.missing_nodes import force_recovery
from tests.simulator.script import Script, check_race, run_script
from tests.simulator.steps import call_ingress
from tests.simulator.store_faults import EMPTY_IMAGE, bring_online, list_holders, recover_store


def test_id_is_not_sealed_again_while_its_nodes_are_down_and_the_store_is_restored():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        client = build_client(cluster, list_groups(cluster)[0])
        image = cluster.metadata.take_image()
        await progress.finish_run(cluster, client)
        await asyncio.sleep(2)
        take_offline(holders := list_holders(cluster, client.run_id))
        restore_and_catch_up(script, image)
        await asyncio.sleep(3)
        other = cluster.list_online_machines()[0]
        for request in client.create_run, client.get_run, ClusterClient(cluster).list_runs:
            require(await request(other) == "unavailable", "a slot answered without its home")
        bring_online(holders)
        require(await recover_store(cluster), "the recovery failed")
        await progress.read_run(cluster, client)

    check_race(steps, "confirm_without_home", node_count=9)


def test_id_is_not_created_again_right_after_a_restore():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        client = build_client(cluster, list_groups(cluster)[0])
        image = cluster.metadata.take_image()
        assert await client.create_run(cluster.machines[0]) == "ok"
        replicas = client.checker.stored.streams[0].replicas
        block_store(script, [cluster.nodes[name].replica_name for name in replicas])
        script.block("GetLoad", targets=[cluster.nodes[name] for name in replicas])
        restore_and_catch_up(script, image)
        outcomes = await asyncio.gather(*map(client.create_run, cluster.machines))
        require(set(outcomes) == {"unavailable"}, f"a second creation ended with {outcomes}")
        script.unblock(*cluster.network.blockages)
        require(await recover_store(cluster), "the recovery failed")
        await progress.finish_run(cluster, client)

    run_script(steps, node_count=9)


def test_process_that_knows_no_node_lists_nothing_from_an_emptied_store():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.cluster.machines[0]
        machine.kill_ingress()
        machine.start()
        cluster.replace_store(EMPTY_IMAGE)
        assert await ClusterClient(cluster).list_runs(machine) == "unavailable"
        assert await script.client.get_run(machine) == "unavailable"
        require(await recover_store(cluster), "the recovery failed")

    run_script(steps)


@pytest.mark.parametrize("is_listed", [False, True])
def test_request_for_a_lost_run_that_no_anchor_covers_marks_the_store_stale(is_listed):
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.cluster.machines[0]
        client = RunClient(cluster, "lost", RunConfig())
        assert await client.create_run(machine) == "ok"
        await asyncio.sleep(1)
        assert await script.client.pin_run(machine) == "ok"
        later_client = RunClient(cluster, "later", RunConfig())
        assert await later_client.create_run(machine) == "ok"
        image = cluster.metadata.take_image()
        del image.entries[RUNS_PREFIX + "lost"], image.entries[ACTIVE_PREFIX + "lost"]
        cluster.replace_store(image)
        await asyncio.sleep(1)
        assert cluster.metadata.is_in_order()
        request = ClusterClient(cluster).list_runs if is_listed else client.get_run
        assert await request(machine) == "unavailable"
        assert not cluster.metadata.is_in_order()
        require(await recover_store(cluster), "the recovery failed")
        await progress.finish_run(cluster, client)
        await progress.finish_run(cluster, later_client)

    run_script(steps)


def test_archive_that_awaits_its_removal_keeps_its_run_in_a_forced_recovery():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        home = list_groups(cluster)[0]
        for _ in range(20):
            await progress.finish_run(cluster, client := build_client(cluster, home))
            names = set(client.checker.stored.streams[0].replicas) - {m.node_name for m in home}
            if names:
                break
        await asyncio.sleep(2)
        machine, stream_id = cluster.nodes[min(names)], client.checker.stored.streams[0].stream_id
        path = ArchiveStore.get_path(stream_id)
        script.block("WitnessRuns", sources=[machine])  # a removal needs a confirmation
        await drain_node(cluster, machine)
        await asyncio.sleep(5)
        assert not client.checker.stored.has_replica(machine.node_name)
        assert path in machine.file_system.files
        take_offline(others := [other for other in cluster.machines if other is not machine])
        cluster.replace_store(EMPTY_IMAGE)
        machine.settings = replace(machine.settings, allow_missing_nodes=True)
        for checker in cluster.checker.runs.values():
            checker.may_have_loss = True
        await recover_store(cluster)
        await progress.wait_until_resolved(
            lambda: None if cluster.metadata.is_in_order() else "no forced recovery"
        )
        require(RUNS_PREFIX + client.run_id in cluster.metadata.entries, "an archive has no run")
        script.unblock(*cluster.network.blockages)
        bring_online(others)
        await asyncio.sleep(5)
        assert await recover_store(cluster)
        await progress.wait_until_resolved(
            lambda: "the archive remains" if path in machine.file_system.files else None
        )
        await asyncio.sleep(2)
        assert machine not in list_holders(cluster, COPIES_PREFIX + client.run_id)

    check_race(steps, "drop_copy_before_archive", node_count=6)


def test_slot_without_a_majority_refuses_and_the_others_go_on():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        lost_group, *other_groups = list_groups(cluster)
        refused = build_client(cluster, lost_group)
        take_offline(offline := [*lost_group[:2], other_groups[0][0]])
        machine = other_groups[1][0]
        assert await refused.get_run(machine) == "unavailable"
        for client in (build_client(cluster, group) for group in other_groups):
            started_at = cluster.scheduler.now
            assert await client.get_run(machine) == "run_not_found"
            assert cluster.scheduler.now - started_at < 0.1
            assert await client.create_run(machine) == "ok"
        assert await refused.create_run(machine) == "unavailable"
        bring_online(offline)
        for run_id in list(cluster.checker.runs):
            await progress.finish_run(cluster, RunClient(cluster, run_id, RunConfig()))

    run_script(steps, node_count=9)


def test_recovery_without_one_node_of_each_group_needs_permission_and_loses_nothing():
    async def steps(script: Script) -> None:
        cluster, groups = script.cluster, list_groups(script.cluster)
        clients = [build_client(cluster, group) for group in groups]
        for client in clients:
            await progress.finish_run(cluster, client)
        take_offline(offline := [group[0] for group in groups])
        cluster.replace_store(EMPTY_IMAGE)
        require(not await recover_store(cluster), "the recovery did not wait for every node")
        await force_recovery(cluster, may_lose_facts=False)
        for client in clients:
            assert await client.get_result(groups[0][1]) == "ok"
        bring_online(offline)

    run_script(steps, node_count=9)


def test_new_group_has_the_copies_when_the_handoff_ends():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        source, target = list_groups(cluster)
        clients = [build_client(cluster, source) for _ in range(4)]
        for client in clients:
            assert await client.create_run(source[0]) == "ok"
        for client in clients:
            assert await client.delete_run(source[0]) == "ok"
        await asyncio.sleep(2)
        drain = asyncio.create_task(drain_node(cluster, source[0]))
        await wait_for_group_count(cluster, 1)
        for client in clients:
            holders = set(list_holders(cluster, client.run_id))
            require(len(holders & set(target)) >= 2, "a slot moved without its copies")
        await drain
        await asyncio.sleep(1)
        take_offline(source)
        cluster.replace_store(EMPTY_IMAGE)
        await force_recovery(cluster, may_lose_facts=False)
        for client in clients:
            assert await client.create_run(target[0]) == "run_deleted"
        bring_online(source)

    check_race(steps, "finish_handoff_without_copy", node_count=6)


def test_former_home_refuses_a_store_from_before_the_handoff():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        assert await script.client.delete_run(cluster.machines[0]) == "ok"
        source, target = list_groups(cluster)
        client = build_client(cluster, source)
        await asyncio.sleep(3)
        layout_entry = cluster.metadata.entries[LAYOUT_KEY]
        await drain_node(cluster, source[0])
        image = cluster.metadata.take_image()
        image.entries[LAYOUT_KEY] = layout_entry  # as of just after the drain's commit
        await wait_for_group_count(cluster, 1)
        await asyncio.sleep(1)
        script.block("GetLoad", targets=source)  # keeps the run off the former home
        assert await client.create_run(target[0]) == "ok"
        take_offline(target)
        commits = script.block("commit")  # delays the repetition of the handoff
        restore_and_catch_up(script, image)
        await asyncio.sleep(2)
        await client.get_run(source[1])
        script.unblock(commits)
        bring_online(target)
        require(await recover_store(cluster), "the recovery failed")
        await progress.finish_run(cluster, client)

    check_race(steps, "accept_older_layout", node_count=6)


def test_no_request_fails_during_a_slow_handoff():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        for _ in range(3):
            cluster.add_node()
        copies = script.block("CopySlots")
        await asyncio.sleep(2)
        assert get_layout(cluster).source_groups
        assert await ClusterClient(cluster).get_status(cluster.machines[0]) == "problems"
        client = build_client(cluster, list_groups(cluster)[1])
        assert await client.get_run(cluster.machines[0]) == "run_not_found"
        assert await client.create_run(cluster.machines[0]) == "ok"
        script.unblock(copies)
        await wait_for_group_count(cluster, 2)
        for (
            machine
        ) in cluster.machines:  # each still has the layout of the handoff, or an older one
            assert await client.pin_run(machine) == "ok"
        await progress.finish_run(cluster, client)

    run_script(steps)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_handoff_does_not_begin_while_its_target_has_no_quorum(is_wiped):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        assert await script.client.delete_run(cluster.machines[0]) == "ok"
        [(first, machine, last)] = list_groups(cluster)
        spare = next(m for m in cluster.machines if m not in (first, machine, last))
        lost_machines = [first, spare]  # with `machine`, they are the target
        for lost_machine in lost_machines:
            lost_machine.lose_power()
        await call_ingress(machine, lambda item: item.cluster.set_draining(last.node_name, True))
        await asyncio.sleep(10)
        client = RunClient(cluster, "new", RunConfig())
        assert await client.get_run(machine) == "run_not_found"
        for lost_machine in lost_machines:
            await script.restart(lost_machine, wipe=is_wiped)
        await progress.wait_for_status(cluster)
        assert last not in list_groups(cluster)[0]

    run_script(steps, node_count=5)


@pytest.mark.parametrize("removed_count", [2, 3])
def test_slots_leave_a_group_whose_majority_is_removed(removed_count):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        [lost_group] = [g for g in list_groups(cluster) if script.list_replicas()[0] not in g]
        client = build_client(cluster, lost_group)
        assert await client.create_run(lost_group[0]) == "ok"
        assert await client.delete_run(lost_group[0]) == "ok"
        await asyncio.sleep(1)
        for machine in lost_group[:removed_count]:
            cluster.nodes.pop(machine.node_name).lose_power()
        removed_names = [machine.node_name for machine in lost_group[:removed_count]]
        await progress.complete_membership_changes(cluster, removed_names)
        await wait_for_group_count(cluster, 1)
        assert await client.create_run(script.list_replicas()[0]) == "run_deleted"

    run_script(steps, node_count=6)


def test_list_is_refused_until_the_slots_of_a_removed_group_are_copied():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        [lost_group] = [g for g in list_groups(cluster) if script.list_replicas()[0] not in g]
        client, machine = build_client(cluster, lost_group), script.list_replicas()[0]
        assert await client.create_run(machine) == "ok"
        assert await client.delete_run(machine) == "ok"
        await asyncio.sleep(1)
        copies = script.block("CopySlots")
        for lost in lost_group:
            cluster.nodes.pop(lost.node_name).lose_power()
        await progress.complete_membership_changes(cluster, [m.node_name for m in lost_group])
        list_deleted = functools.partial(
            ClusterClient(cluster).list_runs, machine, RunFilter(state="deleted")
        )
        assert await list_deleted() == "unavailable"
        script.unblock(copies)
        await wait_for_group_count(cluster, 1)
        assert await list_deleted() == "ok"

    run_script(steps, node_count=6)


def test_list_has_no_value_of_a_store_that_was_in_place_only_for_its_read():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.cluster.machines[0]
        old_entry = cluster.metadata.entries[RUNS_PREFIX + script.client.run_id]
        assert await script.client.pin_run(machine) == "ok"
        registry = machine.ingress.runs._lifecycle.context.registry
        with mock.patch.object(registry, "find_runs", return_value=[_decode_run(old_entry)]):
            assert await ClusterClient(cluster).list_runs(machine) == "unavailable"

    run_script(steps)

"""A start on an earlier directory leaves the node's name to a process that still runs."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.metadata.model import NodeRestartError
from forkline.metadata.registry import NOTIFICATIONS_PREFIX, UNUSED_RUN_ID
from forkline.replication.recovery import startup
from tests.simulator.faults import list_process_names
from tests.simulator.steps import create_run, restart_to_recover, start_machines
from tests.simulator.unchecked_steps import block_messages, simulate, stop_cleanly


async def replace_machine(cluster, *, is_clone=False):
    old = cluster.machines[0]
    await create_run(old)
    old.lose_power()
    successor = cluster.add_machine(old.node_name)
    if is_clone:
        successor.file_system.mount_volume(old.file_system.export_volume())
    await start_machines([successor])
    assert successor.has_recovered()
    return old, successor


async def assert_start_is_refused(old, successor):
    replica_loop = successor.replica_loop
    old.start_processes()
    await asyncio.sleep(5)
    assert successor.replica_loop is replica_loop
    assert old.list_loops() == []


@pytest.mark.parametrize("is_clone", [False, True])
@pytest.mark.parametrize("cause", ["same_dns_name", "revoked_secret"])
def test_old_host_that_boots_does_not_evict_its_replacement(cause, is_clone):
    async def steps(cluster):
        old, successor = await replace_machine(cluster, is_clone=is_clone)
        if cause == "same_dns_name":
            old._node = replace(old._node, addresses=successor._node.addresses)
        else:  # It still reaches etcd, and no peer accepts it.
            block_messages(cluster, [old.replica_name], list_process_names(cluster.nodes.values()))
        await assert_start_is_refused(old, successor)

    simulate(steps)


def test_old_host_is_refused_after_a_recovery_of_the_store_has_forgotten_its_disk():
    async def steps(cluster):
        image = cluster.metadata.take_image()
        old, successor = await replace_machine(cluster)
        await stop_cleanly(machines := list(cluster.nodes.values()))
        cluster.replace_store(image)
        for machine in machines:
            restart_to_recover(machine)
        await start_machines(machines)
        old.start_processes()  # adopts the recovered store, and exits for a restart
        await asyncio.sleep(1)
        assert isinstance(old.exit_error, NodeRestartError)
        assert successor.has_recovered()
        await assert_start_is_refused(old, successor)

    simulate(steps)


def test_old_host_takes_the_name_from_a_replacement_that_has_died():
    async def steps(cluster):
        old, successor = await replace_machine(cluster)
        successor.lose_power()
        cluster.nodes[old.node_name] = old
        old.start_processes()
        await asyncio.sleep(8)
        assert old.has_recovered()

    simulate(steps)


def test_start_that_repeats_its_commit_probes_a_silent_holder_once(monkeypatch):
    async def change_node_and_time_out(context, holder):
        probed_epochs.append(holder.epoch)
        if len(probed_epochs) == 1:  # fails the start's first commit
            await context.registry.modify_node(holder.name, lambda node: node)
        return False

    async def steps(cluster):
        old, _ = await replace_machine(cluster)
        monkeypatch.setattr(startup, "is_polling_store", change_node_and_time_out)
        cluster.reinstate_machine(old)
        await asyncio.sleep(5)
        assert old.has_recovered()
        assert len(probed_epochs) == 1

    probed_epochs = []
    simulate(steps)


def test_notification_that_a_peer_deletes_is_no_answer_of_the_holder():
    async def steps(cluster):
        old, _ = await replace_machine(cluster)
        cluster.reinstate_machine(old)
        key = f"{NOTIFICATIONS_PREFIX}{old.node_name}/{UNUSED_RUN_ID}"
        async with asyncio.timeout(5):
            while key not in cluster.metadata.entries:
                await asyncio.sleep(0.1)
        cluster.metadata.commit({}, {key: None})  # as after the node's removal
        await asyncio.sleep(5)
        assert old.has_recovered()
        assert not cluster.event_counts["superseded"]

    simulate(steps)


def test_reboot_does_not_wait_for_the_probe_through_the_store(monkeypatch):
    async def steps(cluster):
        machine = cluster.machines[0]
        machine.lose_power()
        await start_machines([machine])
        assert machine.has_recovered()

    monkeypatch.delattr(startup, "is_polling_store")
    simulate(steps)

"""A replica process that dies in an etcd outage resumes only with all that it has promised."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.replication.recovery import restart_turns
from forkline.replication.replica_messages import ListBatches, Listing, ListStreams
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.rpc.transport import Endpoint
from forkline.schema import RunConfig
from forkline.service.background import replica_node
from tests.reconciliation.test_catch_up import COPY_REPLIES, assert_readiness
from tests.service.background.test_node_replacer import (
    REPLACEMENT_SECONDS,
    assert_full_membership,
    count_records,
    heal_network,
    list_others,
    list_replicas,
    simulate_replacements,
)
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.disk import CAPACITY_BYTES
from tests.simulator.rolling_replacement import drop_messages
from tests.simulator.script import RECORD, run_script
from tests.simulator.steps import call_ingress, create_run, seal_run, submit_records
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    disconnect_store,
    get_result,
    get_stored_run,
    partition_machines,
    simulate,
    stop_cleanly,
)

SAVE_SECONDS = 2.5  # from the start of an outage until every replica has saved its state


async def restart_replica(machine) -> None:
    machine.kill_replica()
    machine.start()
    await asyncio.sleep(1)


async def call_replica(machine, request, reply_type):
    async def send_request(ingress):
        transport = ingress.cluster._context.transport
        return await transport.call(Endpoint(machine.node_name), request, reply_type, 1)

    return await call_ingress(machine, send_request)


async def begin_outage(cluster) -> None:
    await create_run(cluster.machines[0])
    await submit_records(cluster.machines[0], [0])
    disconnect_store(cluster, cluster.machines)
    await asyncio.sleep(SAVE_SECONDS)


@pytest.mark.parametrize("is_power_lost", [False, True])
def test_runs_are_served_after_every_replica_has_restarted_twice(is_power_lost):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first, "sealed")
        expected_result = await get_result(first, "sealed")
        await begin_outage(cluster)
        for index, machine in enumerate(cluster.machines * 2, 1):
            await restart_replica(machine)
            await submit_records(machine, [index])
            assert await get_result(machine, "sealed") == expected_result
        for machine in cluster.machines if is_power_lost else ():
            machine.lose_power()
            machine.start()
        heal_network(cluster)
        await progress.wait_for_status(cluster)
        await seal_run(first)
        assert (await count_records(first), get_stored_run(cluster).lost_disks) == (7, [])

    simulate(steps)


@pytest.mark.parametrize("resumed_count", [1, 3])
def test_resumed_replicas_become_ready_during_the_outage(resumed_count):
    """Otherwise a load balancer would have no node, although open runs accept records."""

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0], "sealed")
        await begin_outage(cluster)
        for machine in cluster.machines[:resumed_count] * 2:
            await restart_replica(machine)
        await asyncio.sleep(5)
        await assert_readiness(cluster, cluster.machines, True, 30)

    simulate(steps)


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("is_full", [False, True])
def test_resumed_replica_is_unready_while_it_lacks_records_with_one_holder(is_sealed, is_full):
    async def steps(script):
        cluster, (lagging, holder, destroyed) = script.cluster, script.list_replicas()
        client = RunClient(cluster, "new", RunConfig())
        blockages = [drop_messages(cluster, lagging, kind) for kind in ("Append", *COPY_REPLIES)]
        if is_full:
            lagging.file_system.free_bytes = 0
        assert await client.create_run(holder) == "ok"
        assert await client.submit(holder, [RECORD]) == "ok"
        if is_sealed:
            assert await client.seal(holder) == "ok"
        await asyncio.sleep(40)
        blockages.append(disconnect_store(cluster, cluster.machines))
        await asyncio.sleep(SAVE_SECONDS)
        lagging.file_system.free_bytes = CAPACITY_BYTES
        destroyed.lose_power()
        destroyed.file_system.restore_snapshot({})
        await restart_replica(lagging)
        assert lagging.get_status()
        await assert_readiness(cluster, [lagging], False, 20)
        script.unblock(*blockages)
        destroyed.start()
        await progress.finish_run(cluster, client)

    run_script(steps)


@pytest.mark.parametrize("resumed_count", [2, 3])
def test_run_is_served_if_the_store_fails_again_during_the_next_start(resumed_count, monkeypatch):
    begin_epoch = replica_node.begin_epoch

    async def steps(cluster):
        async def begin_without_store(*arguments):
            await asyncio.sleep(1)  # long enough for every resumed replica to reach the store
            disconnect_store(cluster, cluster.machines)
            return await begin_epoch(*arguments)

        await begin_outage(cluster)
        for machine in cluster.machines[:resumed_count]:
            await restart_replica(machine)
        await asyncio.sleep(SAVE_SECONDS)
        with monkeypatch.context() as patch:
            patch.setattr(replica_node, "begin_epoch", begin_without_store)
            heal_network(cluster)
            await asyncio.sleep(3 * restart_turns.MAX_WAIT_SECONDS)
        assert sum(machine.is_listening() for machine in cluster.machines) == 2
        await submit_records(cluster.machines[0], [1])
        heal_network(cluster)
        await progress.wait_for_status(cluster)
        assert (await seal_run(cluster.machines[0])).record_count == 2

    simulate(steps)


def test_resumed_replica_restarts_although_a_resumed_peer_has_died():
    async def steps(cluster):
        resumed, dead, third = cluster.machines
        await begin_outage(cluster)
        for machine in resumed, dead:
            await restart_replica(machine)
        await asyncio.sleep(SAVE_SECONDS)
        dead.lose_power()
        heal_network(cluster)
        await asyncio.sleep(restart_turns.MAX_WAIT_SECONDS + SAVE_SECONDS)
        assert (await seal_run(third)).record_count == 1

    simulate(steps)


def test_replicas_resume_again_if_the_store_answers_only_until_they_exit(monkeypatch):
    async def steps(cluster):
        *resumed_machines, third = cluster.machines
        await begin_outage(cluster)
        for machine in resumed_machines:
            await restart_replica(machine)
        load_storage, started_names = replica_node.load_storage, []

        async def load_without_store(context, log):
            started_names.append(name := context.settings.name)
            disconnect_store(cluster, [cluster.nodes[name]])
            return await load_storage(context, log)

        with monkeypatch.context() as patch:
            patch.setattr(replica_node, "load_storage", load_without_store)
            heal_network(cluster)
            await asyncio.sleep(2 * SAVE_SECONDS)
        assert sorted(started_names) == [machine.node_name for machine in resumed_machines]
        await submit_records(third, [1])
        heal_network(cluster)
        await progress.wait_for_status(cluster)
        await seal_run(third)
        assert (await count_records(third), get_stored_run(cluster).lost_disks) == (2, [])

    simulate(steps)


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("promise", ["fence", "epoch"])
def test_successor_keeps_a_promise_that_no_disk_has_or_does_not_serve(promise, is_saved):
    async def steps(cluster):
        await begin_outage(cluster)
        machine, stream = cluster.machines[0], get_stored_run(cluster).primary_stream
        stream = replace(stream, revision=1)
        fence = ListBatches(replace(stream, state="fenced"))
        await call_replica(
            machine, fence if promise == "fence" else ListStreams({"n9": 7}, []), object
        )
        if is_saved:
            await asyncio.sleep(1)
        await restart_replica(machine)
        assert machine.is_listening() == is_saved
        if is_saved:
            request = ListBatches(replace(stream, replicas=(*stream.replicas, "n9")))
            listing = await call_replica(machine, request, Listing)
            assert listing.is_fenced if promise == "fence" else listing.epochs["n9"] == 7

    simulate(steps)


@pytest.mark.parametrize(
    "fault", ["old_log", "old_metadata", "old_disk", "node_restart", "clean_stop"]
)
def test_replica_without_proof_waits_for_the_store(fault):
    async def steps(cluster):
        machine = cluster.machines[0]
        old_table = machine.file_system.take_snapshot()[WITNESS_FILE_NAME]
        await begin_outage(cluster)
        old_files = machine.file_system.export_volume().files
        await submit_records(machine, [1])
        await asyncio.sleep(1)
        if fault == "clean_stop":
            await stop_cleanly([machine])
        (machine.kill_node if fault == "node_restart" else machine.kill_replica)()
        volume = machine.file_system.export_volume()
        changes = {
            "old_log": {k: v for k, v in old_files.items() if k.startswith("log/")},
            "old_metadata": {WITNESS_FILE_NAME: old_table},
            "old_disk": old_files,
        }.get(fault, {})
        machine.file_system.mount_volume(volume._replace(files=volume.files | changes))
        await restart_replica(machine)
        assert not machine.is_listening()
        heal_network(cluster)
        await progress.wait_for_status(cluster)
        assert await count_records(machine) == 2

    simulate(steps)


def test_node_that_is_replaced_while_it_resumes_rejoins():
    async def steps(cluster):
        await create_run(cluster.machines[0])
        isolated, other, _ = list_replicas(cluster)
        await submit_records(isolated, [0])
        disconnect_store(cluster, [isolated])
        partition_machines(cluster, [isolated], list_others(cluster, isolated))
        await asyncio.sleep(2 * REPLACEMENT_SECONDS)
        await restart_replica(isolated)
        assert (cluster.event_counts["removed_automatically"], isolated.is_listening()) == (1, True)
        await submit_records(other, [1])
        heal_network(cluster)
        await assert_full_membership(cluster)
        assert await count_records(isolated) == 2

    simulate_replacements(steps)

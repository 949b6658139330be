"""A restored, emptied or unreachable metadata store, and wrong clocks, step by step.

Each script also runs with the planted bug that it guards against, which must break a promise.
"""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import Node, decode_value
from forkline.metadata.registry import ACTIVE_PREFIX, NODES_PREFIX, RUNS_PREFIX, Registry
from forkline.replication.checkpoints import CHECKPOINTS_PREFIX, HISTORIES_PREFIX
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.witness.store_witness import Witness
from forkline.schema import RunConfig
from forkline.service.cluster_service import ClusterService
from forkline.storage.archive_store import ArchiveStore
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.client import RunClient
from tests.simulator.cluster import Machine
from tests.simulator.cluster_client import ClusterClient
from tests.simulator.disk import File
from tests.simulator.metadata import METADATA_NAME, StoreImage
from tests.simulator.network import Blockage
from tests.simulator.reducers import create_record, encode_archive
from tests.simulator.script import (
    OTHER_RECORD,
    RECORD,
    RUN_ID,
    Script,
    check_race,
    run_script,
    wait_one_step,
)
from tests.simulator.store_faults import DAY_SECONDS, recover_store, restart_to_recover

EMPTY_STORE = StoreImage({}, 1)


def restore_and_catch_up(script: Script, image: StoreImage) -> None:
    script.cluster.replace_store(image._replace(revision=script.cluster.metadata.revision + 100))


def block_store(script: Script, names: list[str]) -> Blockage:
    blockage = Blockage(frozenset(names), frozenset([METADATA_NAME]), is_holding=False)
    script.cluster.network.blockages.append(blockage)
    return blockage


def hide_changes(script: Script, machine: Machine) -> list[Blockage]:
    """Keep the machine's disk from learning of any change of a run."""
    return [
        block_store(script, [machine.replica_name]),
        script.block("WitnessRuns", targets=[machine]),
    ]


def restart_with_retention(machine: Machine, retention_seconds: float) -> None:
    machine.settings = replace(machine.settings, retention_seconds=retention_seconds)
    machine.kill_node()
    machine.start()


@pytest.mark.parametrize("node_count", [3, 6])
def test_snapshot_from_before_a_creation_is_refused_at_once(node_count):
    async def steps(script):
        image = script.cluster.metadata.take_image()
        client = RunClient(script.cluster, "new", RunConfig())
        assert await client.create_run(script.cluster.machines[0]) == "ok"
        restore_and_catch_up(script, image)
        for request in client.get_run, client.create_run:
            outcomes = await asyncio.gather(*map(request, script.cluster.machines))
            assert set(outcomes) == {"unavailable"}
        await recover_store(script.cluster)
        await progress.finish_run(script.cluster, client)

    check_race(steps, "witness_any_value", node_count)


def test_creation_that_is_in_flight_across_a_restore_is_refused():
    async def steps(script):
        first, second, *_ = script.cluster.machines
        client = RunClient(script.cluster, "new", RunConfig())
        image = script.cluster.metadata.take_image()
        held = script.block("commit", sources=[second], is_holding=True)
        delayed_creation = client.create_run(second)
        await asyncio.sleep(0.05)
        assert await client.create_run(first) == "ok"
        restore_and_catch_up(script, image)
        script.unblock(held)
        assert await delayed_creation == "unavailable"
        await recover_store(script.cluster)
        await progress.finish_run(script.cluster, client)

    run_script(steps, node_count=6)


def test_idle_nodes_refuse_a_snapshot_until_the_store_is_put_back():
    async def steps(script):
        machines = script.cluster.machines
        image = script.cluster.metadata.take_image()
        client = RunClient(script.cluster, "new", RunConfig())
        assert await client.create_run(machines[0]) == "ok"
        original = script.cluster.metadata.take_image()
        restore_and_catch_up(script, image)
        await asyncio.sleep(1.2)
        require(all(m.get_status().metadata_error for m in machines), "a node accepts the store")
        assert await script.client.submit(machines[1], [RECORD]) == "ok"
        script.cluster.replace_store(original)
        await asyncio.sleep(1.2)
        assert not any(machine.get_status().metadata_error for machine in machines)
        await progress.finish_run(script.cluster, client)

    check_race(steps, "ignore_anchor")


def test_value_from_a_snapshot_that_was_in_use_for_a_while_is_refused():
    async def steps(script):
        cluster, (a, _, _) = script.cluster, script.list_replicas()
        client = RunClient(cluster, "new", RunConfig())
        image = cluster.metadata.take_image()
        held = script.block("WitnessRuns", is_holding=True)
        outage = script.block("list")  # of the notifications
        creation = client.create_run(a)
        await asyncio.sleep(0.05)
        restore_and_catch_up(script, image)
        script.unblock(outage)
        pin = script.client.pin_run(a)  # gives the anchors a higher revision than the creation's
        await asyncio.sleep(1.2)
        script.unblock(held)
        outcome, _ = await asyncio.gather(creation, pin)
        require(outcome == "unavailable", "a creation that the store lacks was confirmed")
        await recover_store(cluster)
        await client.get_run(a)
        await progress.finish_run(cluster, client)

    check_race(steps, "witness_value_of_other_history")


def test_value_from_before_a_restore_is_refused_between_two_valid_values():
    async def steps(script):
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        clients = [RunClient(cluster, run_id, RunConfig()) for run_id in ("r0", "r1", "r2", "r3")]
        outage = script.block("list")  # of the notifications
        held = script.block("WitnessRuns", is_holding=True)
        creations = []
        for client in clients:
            image = cluster.metadata.take_image()
            creations.append(client.create_run(a))
            await wait_one_step()
            if client is clients[1]:
                cluster.replace_store(image)
        # A pending comparison makes each witness store the four values in one write.
        replies = script.block("reply get", is_holding=True)
        status = ClusterClient(cluster).get_status(a)
        await asyncio.sleep(0.3)
        script.unblock(held)
        await wait_one_step()
        script.unblock(replies, outage)
        outcomes = await asyncio.gather(*creations, status)
        require(outcomes[1] == "unavailable", "a creation that the store lacks was confirmed")
        for machine in a, b, c:
            assert await clients[1].get_run(machine) == "run_not_found"
        assert cluster.metadata.is_in_order()
        for client in clients:
            await progress.finish_run(cluster, client)

    check_race(steps, "witness_value_of_other_history")


def test_restore_is_detected_although_a_retry_repeats_the_anchor_at_its_revision():
    async def steps(script):
        cluster, machine = script.cluster, script.cluster.machines[0]
        client = RunClient(cluster, "lost", RunConfig())
        assert await client.create_run(machine) == "ok"
        assert await script.client.pin_run(machine) == "ok"
        await asyncio.sleep(1)
        image = cluster.metadata.take_image()
        del image.entries[RUNS_PREFIX + "lost"], image.entries[ACTIVE_PREFIX + "lost"]
        cluster.replace_store(image)
        await asyncio.sleep(1)
        require(not cluster.metadata.is_in_order(), "no node has found the store stale")
        require(await recover_store(cluster), "the recovery failed")
        await progress.finish_run(cluster, client)

    check_race(steps, "forget_second_anchor")


def test_delayed_checkpoint_of_an_earlier_epoch_does_not_stop_later_ones():
    async def steps(script):
        metadata, machine = script.cluster.metadata, script.cluster.machines[0]
        keys = [prefix + machine.node_name for prefix in (CHECKPOINTS_PREFIX, HISTORIES_PREFIX)]
        writes = {key: metadata.entries[key].value for key in keys}
        await script.restart(machine)
        await asyncio.sleep(1)
        history = metadata.entries[keys[1]].value
        assert history != writes[keys[1]]
        metadata.commit({}, writes)  # as if a restored store had repeated the expected revision
        assert await script.client.submit(machine, [RECORD]) == "ok"
        await asyncio.sleep(1)
        assert metadata.entries[keys[1]].value == history

    run_script(steps)


def test_intact_disk_that_awaits_a_sweep_does_not_count_as_rolled_back():
    async def steps(script):
        cluster, machine = script.cluster, script.cluster.machines[0]
        outage = script.block("commit", sources=[machine])  # of the notification cursor
        assert await script.client.pin_run(cluster.machines[1]) == "ok"
        await asyncio.sleep(1)
        original = cluster.metadata.take_image()
        with mock.patch.object(
            Witness, "iterate_and_record_runs", side_effect=UnavailableError("")
        ):
            cluster.replace_store(EMPTY_STORE)
            await asyncio.sleep(2)
            cluster.replace_store(original)
            script.unblock(outage)
            await asyncio.sleep(2)
            for _ in range(2):  # the simulator checks the disk at each start
                await script.restart(machine)
                await asyncio.sleep(1)

    run_script(steps)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_snapshot_from_before_the_seal_gives_no_second_one(is_deleted):
    async def steps(script):
        a, b, _ = script.list_replicas()
        image = script.cluster.metadata.take_image()
        assert await script.client.seal(a) == "ok"
        if is_deleted:
            assert await script.client.delete_run(a) == "ok"
        restore_and_catch_up(script, image)
        expected = "run_deleted" if is_deleted else "ok"
        assert await script.client.get_run(b) == expected  # from the disks
        assert await script.client.seal(b) == expected
        await script.client.submit(b, [RECORD])
        await recover_store(script.cluster)

    check_race(steps, "witness_any_value")


@pytest.mark.parametrize("is_store_put_back", [False, True])
def test_replica_that_lists_its_streams_from_a_snapshot_acknowledges_nothing_after_the_seal(
    is_store_put_back,
):
    """The snapshot replaces the store after the start has compared the store with the disk.

    If `is_store_put_back`, it answers only the listing, and the replica's first poll fails.
    """

    async def steps(script: Script) -> None:
        cluster, (informed, restarted, uninformed) = script.cluster, script.list_replicas()
        snapshot = cluster.metadata.take_image()
        listings = []
        client = RunClient(cluster, "later", RunConfig())
        for machine in cluster.machines:
            assert await client.create_run(machine) == "ok"
        assert await client.submit(uninformed, [create_record("later", 0)]) == "ok"
        blockages = hide_changes(script, uninformed)
        blockages.append(script.block(None, sources=[informed], targets=[uninformed]))
        partition = script.block(None, sources=[restarted], targets=[uninformed])
        assert await client.seal(informed, True) == "ok"
        claim_cursor = MetadataPoller._claim_cursor

        async def claim_cursor_and_restore(poller: MetadataPoller) -> int:
            revision = await claim_cursor(poller)
            cluster.replace_store(snapshot)
            return revision

        async def list_from_snapshot(registry: Registry) -> tuple[list, int]:
            current = cluster.metadata.take_image()
            cluster.replace_store(snapshot)
            listings.append(([], cluster.metadata.revision))
            cluster.replace_store(current)
            return listings[-1]

        if is_store_put_back:
            failure = UnavailableError("scripted")
            with (
                mock.patch.object(Registry, "list_active_runs", list_from_snapshot),
                mock.patch.object(MetadataPoller, "poll_notifications", side_effect=failure),
            ):
                await script.restart(restarted)
                await asyncio.sleep(0.2)
                script.unblock(partition)
                assert await client.submit(uninformed, [create_record("later", 1)]) != "ok"
            assert listings
            script.unblock(*blockages)
            return
        with mock.patch.object(MetadataPoller, "_claim_cursor", claim_cursor_and_restore):
            await script.restart(restarted)
            await asyncio.sleep(0.2)
        assert cluster.metadata.was_replaced
        script.unblock(partition)
        assert await client.submit(uninformed, [create_record("later", 1)]) != "ok"
        script.unblock(*blockages)
        assert await recover_store(cluster)

    run_script(steps)


def test_seal_is_not_told_before_a_majority_has_it():
    async def steps(script):
        a, _, _ = machines = script.list_replicas()
        image = script.cluster.metadata.take_image()
        block_store(script, [machine.replica_name for machine in machines])
        await script.client.seal(a)
        for machine in machines:
            machine.lose_power()
        script.unblock(*script.cluster.network.blockages)
        restore_and_catch_up(script, image)
        for machine in machines:
            restart_to_recover(machine)
        await recover_store(script.cluster)
        await script.client.get_result(a)

    check_race(steps, "reply_before_confirmation")


@pytest.mark.parametrize("bug_name", ["recover_from_minority", "recover_oldest_copy"])
def test_recovery_waits_for_a_node_that_has_the_seal(bug_name):
    async def steps(script):
        a, b, c = script.list_replicas()
        hide_changes(script, c)
        assert await script.client.seal(a) == "ok"
        for machine in a, b, c:
            machine.lose_power()
        script.unblock(*script.cluster.network.blockages)
        script.cluster.replace_store(EMPTY_STORE)
        restart_to_recover(c)
        await asyncio.sleep(2)
        require(not script.cluster.metadata.is_in_order(), "one disk of three made a recovery")
        b.start()
        await asyncio.sleep(2)
        require(not script.cluster.metadata.is_in_order(), "two disks of three made a recovery")
        await script.restart(a, wipe=True)
        await asyncio.sleep(2)
        require(await script.client.get_result(c) == "ok", "two intact disks made no recovery")

    check_race(steps, bug_name)


def test_snapshot_with_an_old_checkpoint_marks_no_disk_as_damaged():
    async def steps(script):
        a, _, _ = machines = script.list_replicas()
        client = RunClient(script.cluster, "open", RunConfig())
        assert await client.create_run(a) == "ok"
        assert await script.client.seal(a) == "ok"
        await progress.wait_until_resolved(
            lambda: None if script.checker.stored.result_digest else "archiving"
        )
        image = script.cluster.metadata.take_image()
        await asyncio.sleep(2)  # the segments are freed
        assert await client.submit(a, [create_record("open", 0)]) == "ok"
        key = RUNS_PREFIX + RUN_ID
        assert script.cluster.metadata.entries[key] == image.entries[key]
        restore_and_catch_up(script, image)
        for machine in machines:
            machine.lose_power()
            machine.start()
        await recover_store(script.cluster)
        await progress.finish_run(script.cluster, client)

    check_race(steps, "forget_checkpoint_revision")


def test_outage_serves_a_sealed_result_but_not_a_deleted_one():
    async def steps(script):
        a, _, c = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        outage = block_store(
            script,
            [name for m in script.cluster.machines for name in (m.ingress_name, m.replica_name)],
        )
        for machine in script.cluster.machines:
            assert await script.client.get_result(machine, include_record_ids=True) == "ok"
        script.unblock(outage)
        hide_changes(script, c)
        assert await script.client.delete_run(a) == "ok"
        block_store(script, [c.ingress_name])
        await script.client.get_result(c)

    check_race(steps, "recall_from_own_disk", node_count=4)


def test_backup_has_a_run_whose_deletion_is_unconfirmed():
    async def steps(script):
        a, b, _ = script.list_replicas()
        script.block("reply commit", targets=[a])
        script.client.delete_run(a)
        await asyncio.sleep(0.02)
        assert script.checker.stored.is_deleted
        assert await ClusterClient(script.cluster).write_backup(b) == "ok"

    run_script(steps)


def test_intact_archive_of_other_records_is_not_served():
    async def steps(script):
        a, b, _ = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(script.cluster))
        content = encode_archive(OTHER_RECORD)
        for machine in a, b:
            machine.file_system.files[ArchiveStore(None).get_path(f"{RUN_ID}#0")] = File(
                content, content
            )
        for machine in script.cluster.machines:
            assert await script.client.export_records(machine) == "ok"
        await progress.run_operation(script.cluster, ClusterService.start_scrub)

    check_race(steps, "serve_archive_without_digest")


@pytest.mark.parametrize(("days_at_seal", "days_later"), [(0, 40), (-40, 0)])
def test_clock_that_all_nodes_share_deletes_nothing(days_at_seal, days_later):
    async def steps(script):
        machines = script.cluster.machines
        for machine in machines:
            machine.clock_offset_seconds = days_at_seal * DAY_SECONDS
        assert await script.client.seal(machines[0]) == "ok"
        await asyncio.sleep(1)
        for machine in machines:
            machine.clock_offset_seconds = days_later * DAY_SECONDS
            restart_with_retention(machine, 20)
        await asyncio.sleep(6)

    check_race(steps, "expire_by_wall_clock")


def test_one_node_that_finds_a_run_expired_deletes_nothing():
    async def steps(script):
        a, _, _ = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        restart_with_retention(a, 0.5)
        await asyncio.sleep(2)

    check_race(steps, "expire_without_majority")


def test_pinned_run_outlives_its_retention_period():
    async def steps(script):
        a, _, _ = script.list_replicas()
        expiring = RunClient(script.cluster, "expiring", RunConfig())
        expiring.checker.may_be_deleted = True
        assert await script.client.pin_run(a) == "ok"
        await asyncio.gather(
            *(progress.finish_run(script.cluster, c) for c in (script.client, expiring))
        )
        for machine in script.cluster.machines:
            restart_with_retention(machine, 2)
        await asyncio.sleep(1.5)
        assert await expiring.get_result(a) == "ok"
        await asyncio.sleep(2)
        assert await expiring.get_result(a) == "run_deleted"

    check_race(steps, "expire_pinned_run")


def test_tombstone_survives_the_replacement_of_all_its_nodes():
    async def steps(script):
        cluster, old_machines = script.cluster, script.list_replicas()
        assert await script.client.delete_run(old_machines[0]) == "ok"
        for machine in old_machines:
            await progress.run_operation(
                cluster, ClusterService.set_draining, machine.node_name, True
            )
        await asyncio.sleep(5)
        for machine in old_machines:
            machine.lose_power()
            del cluster.nodes[machine.node_name]
            await progress.run_operation(cluster, ClusterService.remove_node, machine.node_name)
        cluster.replace_store(EMPTY_STORE)
        await recover_store(cluster)
        assert progress.list_nodes(cluster, "removed") == sorted(m.node_name for m in old_machines)
        assert await script.client.create_run(next(iter(cluster.nodes.values()))) == "run_deleted"

    run_script(steps, node_count=6)


def test_interrupted_start_does_not_make_a_disk_look_rolled_back():
    async def steps(script):
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        assert await script.client.seal(a) == "ok"
        await asyncio.sleep(1)
        script.block("reply commit", targets=[a])
        await script.restart(a)
        await asyncio.sleep(1)  # its peers witness the epoch of which it never hears
        for machine in a, b, c:
            machine.lose_power()
        script.unblock(*cluster.network.blockages)
        cluster.replace_store(EMPTY_STORE)
        c.file_system.restore_snapshot({})
        for machine in a, b, c:
            restart_to_recover(machine)
        await asyncio.sleep(4)
        assert await script.client.get_result(b) == "ok"

    run_script(steps)


def test_node_takes_another_epoch_if_the_store_has_given_its_own_to_another_machine():
    async def steps(script):
        cluster, original = script.cluster, script.cluster.machines[0]
        image = cluster.metadata.take_image()
        outage = block_store(script, [machine.replica_name for machine in cluster.machines[1:]])
        await script.restart(original)
        await asyncio.sleep(0.2)
        newer_image = cluster.metadata.take_image()
        original.lose_power()
        cluster.replace_store(image)
        (successor := cluster.add_machine(original.node_name)).start()
        await asyncio.sleep(0.2)
        restore_and_catch_up(script, newer_image)
        script.unblock(outage)
        await asyncio.sleep(3)
        entry = cluster.metadata.entries[NODES_PREFIX + original.node_name]
        assert decode_value(entry.value, Node).url == successor.host

    run_script(steps)

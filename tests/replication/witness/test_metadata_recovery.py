"""A lost metadata store together with lost disks, missing nodes or removals, step by step."""

import asyncio
import contextlib
from unittest import mock
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from forkline.archives.archive_manager import ArchiveManager
from forkline.errors import ConfigurationError, ConflictError, RunSealedError, UnavailableError
from forkline.metadata.model import Node, encode_value
from forkline.metadata.registry import CLUSTER_ID_KEY, NODES_PREFIX
from forkline.metadata.store import Entry
from forkline.replication.checkpoints import HISTORIES_PREFIX
from forkline.replication.disks.local_checkpoint import SLOT_PATHS
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.handoff import Handoffs
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.schema import RunFilter
from forkline.service import cluster_service
from tests.simulator.disk_steps import flip_record
from tests.simulator.metadata import METADATA_NAME, StoreImage
from tests.simulator.network import Blockage
from tests.simulator.progress import stop_machines, wait_until_resolved
from tests.simulator.reducers import create_record
from tests.simulator.steps import (
    EMPTY_STORE,
    RUN_ID,
    accept_loss,
    archive_run_without_third_node,
    assert_blocked_until_volumes_return,
    call_ingress,
    create_run,
    delete_files,
    get_problems,
    list_paths,
    recover_from_third_node,
    recover_store,
    remove_node,
    run_steps,
    seal_run,
    start_machines,
    store_records_without_third_node,
    submit_records,
)
from tests.simulator.store_faults import is_store_accepted, restart_to_recover
from tests.simulator.unchecked_steps import create_sealed_run, simulate

MAX_ETCD_OPERATIONS = 128


@pytest.mark.parametrize("is_emptied", [False, True])
def test_list_fails_until_the_store_has_every_run(is_emptied):
    async def steps(cluster):
        first = cluster.machines[0]
        image = EMPTY_STORE if is_emptied else cluster.metadata.take_image()
        await create_run(first)
        cluster.replace_store(image._replace(revision=cluster.metadata.revision + 100))
        with pytest.raises(UnavailableError):
            await call_ingress(first, lambda i: i.runs.list_runs(RunFilter(), 10, None))
        await recover_store(cluster, cluster.metadata.take_image())
        page = await call_ingress(first, lambda i: i.runs.list_runs(RunFilter(), 10, None))
        assert [run.run_id for run in page.runs] == [RUN_ID]

    run_steps(steps)


def test_disks_that_return_after_a_forced_recovery_restore_their_seal():
    async def steps(cluster):
        original = await archive_run_without_third_node(cluster)
        await recover_from_third_node(cluster)
        await start_machines(cluster.machines)
        for machine in cluster.machines:
            assert await seal_run(machine) == original
            assert len(list_paths(machine, ".archive")) == 1
            assert await get_problems(machine) == []

    run_steps(steps)


def test_disks_that_return_after_a_forced_recovery_restore_their_tombstone():
    async def steps(cluster):
        first, _, third = cluster.machines
        await store_records_without_third_node(cluster)
        await call_ingress(first, lambda i: i.runs.delete_run(RUN_ID))
        await recover_from_third_node(cluster)
        await start_machines(cluster.machines)
        page = await call_ingress(
            third, lambda i: i.runs.list_runs(RunFilter(state="deleted"), 10, None)
        )
        assert [run.run_id for run in page.runs] == [RUN_ID]

    run_steps(steps)


def test_empty_disks_are_not_trusted_with_a_run_that_returns_after_a_forced_recovery():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await submit_records(first, range(10))
        await asyncio.sleep(2)
        third.kill_node()
        for machine in first, second:
            delete_files(machine, "")
            machine.settings = replace(machine.settings, allow_missing_nodes=True)
        cluster.replace_store(EMPTY_STORE)
        for machine in first, second:
            restart_to_recover(machine)
        await start_machines([first, second])
        assert cluster.metadata.is_in_order()
        await start_machines(cluster.machines)
        with pytest.raises(UnavailableError, match="disks of nodes n0, n1"):
            await seal_run(first)
        await accept_loss(first)
        document = await seal_run(first)
        assert (len(document.records), document.lost_disks) == (10, ["n0", "n1"])

    run_steps(steps)


def test_disk_with_a_seal_that_the_cluster_has_replaced_is_left_untouched():
    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run_without_third_node(cluster)
        await recover_from_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        await accept_loss(third)
        document = await seal_run(third)
        assert (len(document.records), document.lost_disks) == (1, ["n0", "n1"])
        first.lose_power()
        first.file_system.mount_volume(volume)
        await start_machines([first])
        assert first.get_status() is None
        [path] = list_paths(first, ".archive")
        assert first.file_system.files[path].durable == volume.files[path]
        assert await seal_run(third) == document
        await call_ingress(third, lambda i: i.runs.delete_run(RUN_ID))
        await start_machines([first])
        assert await get_problems(third) == []

    run_steps(steps)


def test_archives_without_their_seal_are_kept_and_the_new_result_reports_the_loss():
    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run_without_third_node(cluster)
        for machine in first, second:
            delete_files(machine, (WITNESS_FILE_NAME, "log/"))  # the segments were freed
        await recover_from_third_node(cluster)
        await start_machines(cluster.machines)
        for machine in first, second:
            assert machine.get_status() is None
            assert len(list_paths(machine, ".archive")) == 1
            delete_files(machine, "archives/")
        await start_machines(cluster.machines)
        document = await seal_run(third)
        assert (len(document.records), document.lost_disks) == (1, ["n0", "n1"])

    run_steps(steps)


@pytest.mark.parametrize(
    ("is_emptied", "prefixes"),
    [(False, "log/"), (True, "log/"), (False, ("log/", *SLOT_PATHS))],
)
def test_recovery_detects_lost_logs(is_emptied, prefixes):
    async def steps(cluster):
        await store_records_without_third_node(cluster)
        image = EMPTY_STORE if is_emptied else cluster.metadata.take_image()
        await create_run(cluster.machines[0], "y")
        await asyncio.sleep(1)
        volumes = [delete_files(machine, prefixes) for machine in cluster.machines[:2]]
        await recover_store(cluster, image)
        await assert_blocked_until_volumes_return(cluster, volumes)

    run_steps(steps)


def test_recovery_detects_logs_lost_after_an_epoch_that_no_node_witnessed():
    async def steps(cluster):
        def hide_nodes(machine):
            names = frozenset([machine.replica_name]), frozenset([METADATA_NAME])
            cluster.network.blockages.append(Blockage(*names, False, "list"))

        await store_records_without_third_node(cluster)
        machines, volumes = cluster.machines[:2], []
        for machine in machines:
            machine.kill_node()
        for machine in machines:
            cluster.triggers["commit"] = hide_nodes
            machine.start()
            await asyncio.sleep(0.2)
            volumes.append(delete_files(machine, "log/"))
        cluster.network.blockages.clear()
        await recover_store(cluster, EMPTY_STORE)
        await assert_blocked_until_volumes_return(cluster, volumes)

    run_steps(steps)


def test_store_that_is_briefly_empty_during_a_start_marks_no_disk_as_damaged(monkeypatch):
    async def steps(cluster):
        def read_once_from_empty_store(key):
            if not key.startswith(HISTORIES_PREFIX) or key in hidden_keys:
                return cluster.metadata.entries.get(key)
            hidden_keys.add(key)
            return None

        hidden_keys = set()
        await store_records_without_third_node(cluster)
        monkeypatch.setattr(cluster.metadata, "get_entry", read_once_from_empty_store)
        for machine in cluster.machines:
            machine.kill_node()
        await start_machines(cluster.machines)
        assert len(hidden_keys) == 3
        assert await get_problems(cluster.machines[0]) == []
        assert (await seal_run(cluster.machines[0])).record_count == 10

    run_steps(steps)


@pytest.mark.parametrize("is_forced", [False, True])
def test_recovery_detects_disks_from_an_earlier_epoch(is_forced):
    async def steps(cluster):
        first, second, _ = cluster.machines
        await create_run(first)
        await asyncio.sleep(1)
        old_volumes = [delete_files(machine, ()) for machine in (first, second)]
        await start_machines(cluster.machines)
        await store_records_without_third_node(cluster)
        volumes = [delete_files(machine, ()) for machine in (first, second)]
        for machine, volume in zip((first, second), old_volumes, strict=True):
            machine.file_system.mount_volume(volume)
        await recover_store(cluster, EMPTY_STORE)
        assert not cluster.metadata.is_in_order()
        assert "incomplete disks (n0, n1)" in str(first.exit_error)
        if is_forced:
            first.settings = replace(first.settings, allow_missing_nodes=True)
            await start_machines(cluster.machines)
            # The old disks have voted since the recovery, so they must not leave together.
            await assert_blocked_until_volumes_return(cluster, volumes, is_sequential=True)
            return
        for machine, volume in zip((first, second), volumes, strict=True):
            machine.lose_power()
            machine.file_system.mount_volume(volume)
        await start_machines(cluster.machines)
        document = await seal_run(first)
        assert (len(document.records), document.lost_disks) == (10, [])

    run_steps(steps)


def test_segments_freed_on_a_full_disk_are_no_damage_after_a_restore():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first, "y")
        await submit_records(first, range(5), "y")
        await create_run(first)
        await seal_run(first, "y")
        await wait_until_resolved(
            lambda: None if all(list_paths(m, ".archive") for m in cluster.machines) else "archive"
        )
        await wait_until_resolved(
            lambda: "active" if "forkline/active/y" in cluster.metadata.entries else None
        )
        await asyncio.sleep(0.02)
        image = cluster.metadata.take_image()
        assert all(list_paths(machine, ".segment") for machine in cluster.machines)
        free_bytes = first.file_system.free_bytes
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        await asyncio.sleep(3)
        for machine in cluster.machines:
            assert not list_paths(machine, ".segment")
            machine.lose_power()
            machine.file_system.free_bytes = free_bytes
        await recover_store(cluster, image)
        assert await get_problems(first) == []
        await submit_records(first, [0])

    run_steps(steps)


def test_node_restarts_if_the_generation_changes_before_its_epoch_is_committed():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await store_records_without_third_node(cluster)
        image = cluster.metadata.take_image()
        await create_run(first, "y")
        await asyncio.sleep(1)
        # The third node accepts the snapshot, and the others begin a recovery before its commit.
        first.kill_node()
        second.kill_node()
        await recover_store(cluster, image)
        assert is_store_accepted(cluster)
        assert len((await seal_run(first)).records) == 10

    run_steps(steps)


def test_node_begins_the_recovery_of_a_store_that_was_replaced_after_its_epoch():
    async def steps(cluster):
        first = cluster.machines[0]
        await store_records_without_third_node(cluster)
        key = NODES_PREFIX + first.node_name
        entry = cluster.metadata.entries[key]
        restart_to_recover(first)
        while cluster.metadata.entries[key] == entry:
            await asyncio.sleep(0.0001)
        cluster.replace_store(EMPTY_STORE)
        await start_machines(cluster.machines[:2])
        await start_machines(cluster.machines)
        assert is_store_accepted(cluster)
        assert len((await seal_run(first)).records) == 10

    run_steps(steps)


def test_recovery_deletes_a_large_new_cluster_within_the_transaction_limit():
    async def steps(cluster):
        await store_records_without_third_node(cluster)
        names = [f"empty-{index}" for index in range(300)]
        values = {NODES_PREFIX + name: encode_value(Node(name=name, url="")) for name in names}
        values[CLUSTER_ID_KEY] = b"another cluster"
        commit = cluster.metadata.commit

        def commit_within_limit(expected_revisions, writes):
            assert max(len(expected_revisions), len(writes)) <= MAX_ETCD_OPERATIONS
            return commit(expected_revisions, writes)

        cluster.metadata.commit = commit_within_limit
        image = StoreImage({key: Entry(key, value, 2) for key, value in values.items()}, 2)
        await recover_store(cluster, image)
        assert await get_problems(cluster.machines[0]) == []
        assert len((await seal_run(cluster.machines[0])).records) == 10

    run_steps(steps)


def test_damaged_majority_is_refused_within_a_second_and_serves_right_after_acceptance():
    async def steps(cluster):
        first, second, third = cluster.machines
        await store_records_without_third_node(cluster)
        for machine in first, second:
            delete_files(machine, "")
        await start_machines(cluster.machines)
        for machine in cluster.machines:
            for send_request in (
                lambda i: i.runs.submit(RUN_ID, [create_record(RUN_ID, 10)]),
                lambda i: i.runs.get_result(RUN_ID, False),
                lambda i: i.runs.seal(RUN_ID, True),
            ):
                started_at = cluster.scheduler.now
                with pytest.raises(UnavailableError, match="accept-loss x"):
                    await call_ingress(machine, send_request)
                assert cluster.scheduler.now - started_at < 1
        await accept_loss(third)
        await submit_records(first, [11])
        assert (await seal_run(second)).lost_disks == ["n0", "n1"]

    run_steps(steps)


async def destroy_replicas(cluster, count, *, is_sealed):
    """Returns the names of the run's destroyed nodes, and a machine that is no replica."""
    names = await create_run(cluster.machines[0])
    await submit_records(cluster.machines[0], range(5))
    if is_sealed:
        await seal_run(cluster.machines[0])
    await asyncio.sleep(3)
    for name in names[:count]:
        cluster.nodes.pop(name).lose_power()
    return names[:count], next(m for m in cluster.machines if m.node_name not in names)


async def assert_replacements_restore_service(cluster, other, names):
    await start_machines([cluster.add_machine(name) for name in names])
    await accept_loss(other)
    assert len((await seal_run(other)).records) == 5
    await asyncio.sleep(4)


def test_removal_of_the_majority_of_an_open_run_is_refused():
    async def steps(cluster):
        names, other = await destroy_replicas(cluster, 2, is_sealed=False)
        await remove_node(other, names[0])
        with pytest.raises(ConflictError, match="run x would have no majority"):
            await remove_node(other, names[1])
        await assert_replacements_restore_service(cluster, other, names[1:])
        assert await get_problems(other) == []

    run_steps(steps, node_count=6)


def test_status_does_not_pass_before_the_replicas_have_noticed_a_removal(monkeypatch):
    monkeypatch.setattr(cluster_service, "ADOPTION_TIMEOUT_SECONDS", 0)  # or the removal waits

    async def steps(cluster):
        [name], other = await destroy_replicas(cluster, 1, is_sealed=True)
        await remove_node(other, name)
        assert any("checking its archives" in item for item in await get_problems(other))

    run_steps(steps, node_count=4)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_open_run_whose_majority_an_earlier_release_removed_can_go_on(monkeypatch, is_replaced):
    monkeypatch.setattr(cluster_service, "_require_remaining_majorities", lambda *_: None)

    async def steps(cluster):
        names, other = await destroy_replicas(cluster, 2, is_sealed=False)
        for name in names:
            await remove_node(other, name)
        await asyncio.sleep(2)
        expected = f"run x are unavailable without the removed nodes {', '.join(sorted(names))}"
        [problem] = await get_problems(other)
        assert expected in problem
        assert "accept-loss x" in problem
        if is_replaced:
            await start_machines([cluster.add_machine(name) for name in names])
        await accept_loss(other)
        with contextlib.suppress(UnavailableError):  # makes the ingress read the run again
            await submit_records(other, [5])
        await asyncio.sleep(0.1)
        await submit_records(other, [5])
        document = await seal_run(other)
        assert (len(document.records), document.lost_disks) == (6, sorted(names))
        await asyncio.sleep(4)
        assert sum(bool(list_paths(machine, ".archive")) for machine in cluster.nodes.values()) >= 3
        assert await get_problems(other) == []

    run_steps(steps, node_count=6)


def test_closed_stream_is_archived_without_its_removed_majority(monkeypatch):
    """A recovered store can have a stream as closed that was archived at the removals."""

    async def steps(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(ArchiveManager, "_confirm_archived", AsyncMock())
            patch.setattr(cluster_service, "_require_remaining_majorities", Mock())
            names, other = await destroy_replicas(cluster, 2, is_sealed=True)
            for name in names:
                await remove_node(other, name)
        await asyncio.sleep(30)
        assert await get_problems(other) == []
        assert sum(bool(list_paths(machine, ".archive")) for machine in cluster.nodes.values()) == 3

    run_steps(steps, node_count=6)


def test_status_names_a_sealed_run_without_nodes_until_it_is_deleted():
    async def steps(cluster):
        names, other = await destroy_replicas(cluster, 3, is_sealed=True)
        for name in names:
            await remove_node(other, name)
        await asyncio.sleep(2)
        [problem] = await get_problems(other)
        assert "run x are unavailable without the removed nodes" in problem
        with pytest.raises(ConflictError, match="give them up with `forkline runs delete`"):
            await accept_loss(other)
        await call_ingress(other, lambda i: i.runs.delete_run(RUN_ID))
        await asyncio.sleep(2)
        assert await get_problems(other) == []

    run_steps(steps, node_count=6)


def test_status_fails_until_the_replication_factor_is_reached():
    async def steps(cluster):
        [problem] = await get_problems(cluster.machines[0])
        assert "only 2 of the 3 nodes" in problem
        await start_machines([cluster.add_node()])
        assert await get_problems(cluster.machines[0]) == []

    run_steps(steps, node_count=2)


def test_returning_disk_frees_a_late_stream_that_the_tombstone_lacks():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        await seal_run(first)
        await asyncio.sleep(2)
        third.kill_node()
        with pytest.raises(RunSealedError):
            await submit_records(first, [1])
        await recover_from_third_node(cluster)
        volumes = [delete_files(machine, "") for machine in (first, second)]
        await start_machines(cluster.machines)
        await call_ingress(third, lambda i: i.runs.delete_run(RUN_ID))
        for machine, volume in zip((first, second), volumes, strict=True):
            machine.lose_power()
            machine.file_system.mount_volume(volume)
        assert list_paths(first, ".segment")
        await start_machines(cluster.machines)
        assert not list_paths(first, ".segment")

    run_steps(steps)


def test_run_that_returns_with_replicas_that_the_store_lacks_can_go_on():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first)
        await submit_records(first, range(5))
        await asyncio.sleep(1)
        for machine in cluster.machines:
            machine.lose_power()
        cluster.replace_store(EMPTY_STORE)
        new_machines = [cluster.add_node() for _ in range(2)]
        for machine in new_machines:
            machine.settings = replace(machine.settings, allow_missing_nodes=True)
            restart_to_recover(machine)
        await start_machines(new_machines)
        await start_machines([first])
        assert any("accept-loss x" in problem for problem in await get_problems(first))
        await accept_loss(first)
        document = await seal_run(first)
        assert (len(document.records), document.lost_disks) == (5, ["n1", "n2"])
        page = await call_ingress(first, lambda i: i.runs.list_runs(RunFilter(), 10, None))
        assert [run.state for run in page.runs] == ["sealed"]

    run_steps(steps)


def test_recovery_during_the_first_handoff_counts_removed_nodes_as_lost(monkeypatch):
    monkeypatch.setattr(Handoffs, "_transfer_slots", Mock(side_effect=UnavailableError("delayed")))

    async def steps(cluster):
        first, second, third = cluster.machines
        new_machines = [cluster.add_node() for _ in range(2)]
        await asyncio.sleep(1)
        first.lose_power()
        await remove_node(third, first.node_name)
        second.lose_power()
        cluster.replace_store(EMPTY_STORE)
        for machine in third, *new_machines:
            restart_to_recover(machine)
        await start_machines([third, *new_machines])
        assert not cluster.metadata.is_in_order()
        await start_machines([second])
        assert cluster.metadata.is_in_order()

    run_steps(steps)


def test_node_that_has_stored_no_layout_gives_no_404_from_an_emptied_store():
    async def steps(cluster):
        first, *others = cluster.machines
        await asyncio.sleep(1)
        hidden_names = frozenset([first.replica_name])
        cluster.network.blockages.append(Blockage(hidden_names, frozenset([METADATA_NAME]), False))
        await start_machines([cluster.add_node()])
        await create_run(others[0])
        first.kill_ingress()
        first.start()
        cluster.replace_store(EMPTY_STORE)
        with pytest.raises(UnavailableError):
            await call_ingress(first, lambda i: i.runs.get_run(RUN_ID))

    run_steps(steps, node_count=2)


def test_store_that_is_emptied_during_a_start_leaves_the_disk_complete(monkeypatch):
    async def steps(cluster):
        def empty_store_and_read(key):
            if key == NODES_PREFIX + first.node_name and not cluster.metadata.was_replaced:
                cluster.replace_store(EMPTY_STORE)
            return cluster.metadata.entries.get(key)

        first = cluster.machines[0]
        await store_records_without_third_node(cluster)
        monkeypatch.setattr(cluster.metadata, "get_entry", empty_store_and_read)
        restart_to_recover(first)
        await start_machines(cluster.machines[:2])
        delete_files(cluster.machines[2], "")
        await start_machines(cluster.machines)
        assert cluster.metadata.was_replaced
        assert cluster.metadata.is_in_order()

    run_steps(steps)


def test_run_that_is_created_again_after_a_forced_recovery_has_none_of_the_old_records():
    """The third node has the batches of the first run, but has never stored its metadata."""

    async def steps(cluster):
        first, second, third = cluster.machines
        names = frozenset([third.replica_name])
        cluster.network.blockages.append(Blockage(names, frozenset([METADATA_NAME]), False))
        await create_run(first)
        await submit_records(first, range(5))
        await asyncio.sleep(0.1)
        assert list_paths(third, ".segment")
        third.kill_node()
        cluster.network.blockages.clear()
        for machine in first, second:
            delete_files(machine, "")
        await recover_from_third_node(cluster)
        await start_machines(cluster.machines)
        await create_run(third)
        await submit_records(third, [5])
        await asyncio.sleep(3)
        assert (await seal_run(third)).record_count == 1

    run_steps(steps)


def test_recovery_needs_permission_while_the_slots_of_a_removed_group_have_not_moved(monkeypatch):
    async def steps(cluster):
        monkeypatch.setattr(Handoffs, "_advance_layout", Mock(side_effect=UnavailableError("late")))
        others, destroyed = cluster.machines[:3], cluster.machines[3:]
        for machine in destroyed:
            cluster.nodes.pop(machine.node_name).lose_power()
            await remove_node(others[0], machine.node_name)
        await recover_store(cluster, EMPTY_STORE)
        assert not cluster.metadata.is_in_order()
        assert "(n3, n4, n5)" in str(others[0].exit_error)

    run_steps(steps, node_count=6)


def test_second_interrupted_start_of_a_damaged_disk_does_not_distrust_later_epochs():
    async def steps(cluster):
        first, second, third = cluster.machines
        await store_records_without_third_node(cluster)
        await start_machines([third])
        delete_files(first, "log/")
        for _ in range(2):
            entry = cluster.metadata.entries[NODES_PREFIX + first.node_name]
            first.start()
            while cluster.metadata.entries[entry.key] == entry:
                await asyncio.sleep(0.0001)
            first.lose_power()
        await create_run(third, "y")
        delete_files(second, "")
        await start_machines(cluster.machines)
        await submit_records(third, [0], "y")

    run_steps(steps)


def test_corrupt_batch_that_a_start_has_found_outlasts_the_store():
    async def steps(cluster):
        first, second, _ = cluster.machines
        await store_records_without_third_node(cluster)
        volume = delete_files(second, "log/")
        first.lose_power()
        first.file_system.mount_volume(flip_record(first, create_record(RUN_ID, 5)))
        await start_machines([first])
        await recover_store(cluster, EMPTY_STORE)
        with pytest.raises(UnavailableError, match="disks of nodes n0, n1 are empty, old or"):
            await seal_run(first)
        second.lose_power()
        second.file_system.mount_volume(volume)
        await start_machines(cluster.machines)
        document = await seal_run(first)
        assert (len(document.records), document.lost_disks) == (10, [])

    run_steps(steps)


def test_recovery_keeps_a_seal_whose_other_holder_was_removed(monkeypatch):
    async def steps(cluster):
        first, second, third = cluster.machines
        monkeypatch.setattr(ConfirmedRuns, "_publish_confirmation", AsyncMock())
        monkeypatch.setattr(Handoffs, "_advance_layout", Mock(side_effect=UnavailableError("late")))
        await store_records_without_third_node(cluster)
        image = cluster.metadata.take_image()
        original = await seal_run(first)
        first.lose_power()
        cluster.nodes.pop(second.node_name).lose_power()
        cluster.replace_store(image)
        await start_machines([third, cluster.add_node()])
        with contextlib.suppress(UnavailableError):  # commits, but no majority confirms it
            await call_ingress(third, lambda i: i.runs.set_pinned(RUN_ID, True))
        await start_machines([cluster.add_node()])
        await remove_node(third, second.node_name)
        cluster.machines.remove(second)
        await recover_store(cluster, cluster.metadata.take_image())
        assert (await call_ingress(third, lambda i: i.runs.get_run(RUN_ID))).state == "sealed"
        assert await seal_run(first) == original

    run_steps(steps)


def test_old_disk_counts_as_missing_although_it_has_yet_to_read_the_last_merge():
    async def steps(cluster):
        emptied, witness, old = cluster.machines
        await stop_machines([old], is_reboot=False)
        old_volume, old.is_offline = old.file_system.export_volume(), False
        await start_machines([old])  # only `witness` will know of this epoch
        await stop_machines([witness])
        await create_run(old)
        delete_files(emptied, "")
        old.lose_power()
        old.file_system.mount_volume(old_volume)
        await recover_store(cluster, EMPTY_STORE)
        reads = Blockage(frozenset([METADATA_NAME]), frozenset([old.replica_name]), True)
        cluster.network.blockages.append(reads)
        witness.is_offline = False
        await start_machines([witness])
        cluster.network.unblock(reads)
        await asyncio.sleep(3)
        assert not cluster.metadata.is_in_order(), "the recovery has ended without the run"

    run_steps(steps)


def test_node_that_joins_a_forced_recovery_does_not_exit():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        for machine in first, second:
            delete_files(machine, "")
        cluster.replace_store(EMPTY_STORE)
        third.settings = replace(third.settings, allow_missing_nodes=True)
        with mock.patch.object(cluster, "record_event", wraps=cluster.record_event) as record_event:
            restart_to_recover(third)
            third.start()
            await asyncio.sleep(1)  # a simulated node cannot found a cluster on an empty store
            await start_machines(cluster.machines)
            await asyncio.sleep(10)
        exits = [call.args[1] for call in record_event.mock_calls if call.args[0] == "failed_exit"]
        assert not [error for _, error in exits if isinstance(error, ConfigurationError)]
        assert (await seal_run(first)).record_count == 1
        assert await get_problems(first) == []

    simulate(steps)

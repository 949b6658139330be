"""An old or empty disk together with a lost store, while the other holder of a change is absent.

`a` and `b` store a change that `c` misses. Then `a` gets an earlier disk and the store loses it.
"""

import asyncio
import functools
import random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import NotificationCursor, decode_value, encode_value
from forkline.metadata.registry import CURSORS_PREFIX
from forkline.replication.witness.handoff import Handoffs
from forkline.schema import RunConfig
from tests.replication.witness.test_store_loss import hide_changes, restore_and_catch_up
from tests.simulator import progress
from tests.simulator.checker import PromiseViolationError, require
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, ClusterOptions, Machine
from tests.simulator.disk import Volume
from tests.simulator.disk_steps import copy_volume
from tests.simulator.home_steps import take_offline
from tests.simulator.missing_nodes import MissingNodesOperator, force_recovery
from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.reducers import Document, create_record
from tests.simulator.script import RECORD, Script, check_race, run_script
from tests.simulator.simulation import run_scenario
from tests.simulator.store_faults import (
    EMPTY_IMAGE,
    bring_online,
    recover_store,
)
from tests.simulator.workload import Workload

EMPTY_VOLUME = Volume({}, "empty", "empty")


async def take_provably_old_copy(machine: Machine, *, has_missed_epoch: bool) -> Volume:
    """Return a copy of the block device from before a restart, or else of the running files."""
    if not has_missed_epoch:
        return copy_volume(machine, is_block_copy=False)
    await progress.stop_machines([machine], is_reboot=False)
    volume = copy_volume(machine, is_block_copy=True)
    bring_online([machine])
    await asyncio.sleep(0.035)  # ends before the new epoch compacts the log
    return volume


def reboot_with_volume(machine: Machine, volume: Volume) -> None:
    machine.lose_power()
    machine.file_system.mount_volume(volume)
    machine.start()


async def lose_creation(script: Script, old_volume: Volume) -> None:
    """Restore the store to just before a creation, and ask `c` for that run."""
    cluster, (a, b, c) = script.cluster, script.list_replicas()
    client = RunClient(cluster, "new", RunConfig())
    image = cluster.metadata.take_image()
    blockages = hide_changes(script, c)
    assert await client.create_run(a) == "ok"
    take_offline([b])
    restore_and_catch_up(script, image)
    reboot_with_volume(a, old_volume)
    script.unblock(*blockages)
    await asyncio.sleep(2)
    await client.get_run(c)
    bring_online([b])
    require(await recover_store(cluster), "the recovery failed")
    await progress.finish_run(cluster, client)


async def roll_back_behind_checkpoint(script: Script) -> None:
    a = script.list_replicas()[0]
    volume = copy_volume(a, is_block_copy=True)
    assert await script.client.submit(a, [RECORD]) == "ok"
    await asyncio.sleep(0.5)
    await lose_creation(script, volume)


async def boot_from_empty_disk(script: Script) -> None:
    await lose_creation(script, EMPTY_VOLUME)


async def boot_from_file_copy(script: Script) -> None:
    await lose_creation(script, copy_volume(script.list_replicas()[0], is_block_copy=False))


async def boot_from_block_copy(script: Script) -> None:
    await lose_creation(script, copy_volume(script.list_replicas()[0], is_block_copy=True))


@pytest.mark.parametrize(
    ("steps", "bug_name"),
    [
        (boot_from_empty_disk, "vote_with_new_disk"),
        (roll_back_behind_checkpoint, "vote_with_old_disk"),
        (boot_from_file_copy, "vote_with_old_disk"),
        (boot_from_block_copy, "vote_after_reboot"),
    ],
)
def test_old_disk_does_not_vote_without_its_peers(steps, bug_name):
    run_script(steps)
    with (
        PLANTED_BUGS[bug_name](),
        pytest.raises(PromiseViolationError, match="404 for a created run"),
    ):
        run_script(steps)


@pytest.mark.parametrize("has_missed_epoch", [False, True])
def test_recovery_counts_a_provably_old_disk_as_missing(has_missed_epoch):
    async def steps(script: Script) -> None:
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        volume = await take_provably_old_copy(a, has_missed_epoch=has_missed_epoch)
        client = RunClient(cluster, "new", RunConfig())
        await asyncio.sleep(1)
        take_offline([c])
        assert await client.create_run(a) == "ok"
        cluster.replace_store(EMPTY_IMAGE)
        original_volume = b.file_system.export_volume()
        reboot_with_volume(a, volume)
        reboot_with_volume(b, EMPTY_VOLUME)
        bring_online([c])
        require(not await recover_store(cluster, [a.node_name]), "the recovery lacks a run")
        reboot_with_volume(b, original_volume)
        require(await recover_store(cluster), "the recovery failed")
        await progress.finish_run(cluster, client)

    check_race(steps, "trust_old_disk")


@pytest.mark.parametrize("has_missed_epoch", [False, True])
def test_log_of_a_provably_old_disk_stays_damaged_after_a_recovery(has_missed_epoch):
    """The restored checkpoint is one that the old log reaches."""

    async def steps(script: Script) -> None:
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        volume = await take_provably_old_copy(a, has_missed_epoch=has_missed_epoch)
        image = cluster.metadata.take_image()
        take_offline([c])
        assert await script.client.submit(a, [RECORD]) == "ok"
        assert await script.client.pin_run(a) == "ok"
        await asyncio.sleep(0.5)
        restore_and_catch_up(script, image)
        intact_volume = b.file_system.export_volume()
        files = {k: v for k, v in intact_volume.files.items() if not k.startswith("log/")}
        a.lose_power()
        reboot_with_volume(b, intact_volume._replace(files=files))
        bring_online([c])
        # `test_reclaimed_epochs.py` starts the old device before any node has refused the store.
        await progress.wait_until_resolved(
            lambda: "no refusal" if has_missed_epoch and cluster.metadata.is_in_order() else None
        )
        reboot_with_volume(a, volume)
        require(await recover_store(cluster), "the recovery failed")
        for _ in range(2):
            await asyncio.sleep(1)
            assert await script.client.export_records(c) == "unavailable"
            await script.restart(a)
        reboot_with_volume(b, intact_volume)

    check_race(steps, "trust_old_disk")


def test_forced_recovery_reports_one_missing_replica():
    """The home group's majority is missing, but of the run's replicas only `b`."""

    async def steps(script: Script) -> None:
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        others = [machine for machine in cluster.machines if machine not in (a, b, c)]
        volume = copy_volume(a, is_block_copy=True)
        take_offline([c])
        assert await script.client.submit(a, [RECORD]) == "ok"
        take_offline([b, *others[:2]])
        cluster.replace_store(EMPTY_IMAGE)
        reboot_with_volume(a, volume if is_rolled_back else a.file_system.export_volume())
        bring_online([c])
        await force_recovery(cluster, may_lose_facts=True)
        assert is_rolled_back or not script.checker.forfeited
        b.file_system.mount_volume(EMPTY_VOLUME)
        bring_online([b, *others[:2]])
        await asyncio.sleep(2)
        await progress.finish_run(cluster, script.client)
        document = msgspec.json.decode(script.checker.sealed_result, type=Document)
        assert (RECORD in document.records, document.lost_disks) == (
            not is_rolled_back,
            [b.node_name],
        )

    is_rolled_back = False
    run_script(steps, node_count=6)
    is_rolled_back = True
    check_race(steps, "mark_only_missing_majority", node_count=6)


@pytest.mark.parametrize("has_layout", [False, True])
def test_empty_disk_does_not_vote_alone_before_the_first_handoff_ends(has_layout):
    async def steps(cluster: Cluster) -> None:
        script, (a, b, c) = Script(cluster), cluster.machines
        await asyncio.sleep(1)
        image = cluster.metadata.take_image()
        blockages = hide_changes(script, c)
        assert await script.client.create_run(a) == "ok"
        take_offline([b])
        restore_and_catch_up(script, image)
        reboot_with_volume(a, EMPTY_VOLUME)
        script.unblock(*blockages)
        await asyncio.sleep(2)
        assert await script.client.get_run(c) == "unavailable"

    step_name = "_transfer_slots" if has_layout else "_advance_layout"
    run_steps = functools.partial(run_scenario, steps, ClusterOptions())
    with mock.patch.object(Handoffs, step_name, side_effect=UnavailableError("delayed")):
        run_steps(random.Random(0))
        with PLANTED_BUGS["vote_with_new_disk"](), pytest.raises(PromiseViolationError):
            run_steps(random.Random(0))


@pytest.mark.parametrize("epoch", [2, 3])
def test_empty_disk_is_filled_although_the_store_has_a_cursor_of_a_lost_epoch(epoch):
    """A delayed commit can reach a restored store. The new process has epoch 2."""

    async def steps(script: Script) -> None:
        a, entries = script.list_replicas()[0], script.cluster.metadata.entries
        entry = entries[CURSORS_PREFIX + a.node_name]
        cursor = decode_value(entry.value, NotificationCursor)
        reboot_with_volume(a, EMPTY_VOLUME)
        entries[entry.key] = entry._replace(value=encode_value(replace(cursor, epoch=epoch)))
        await asyncio.sleep(2)
        assert a.get_status().has_metadata_copy

    run_script(steps)


def test_forced_recovery_excuses_only_the_late_records_of_streams_that_it_lacks():
    async def steps(script: Script) -> None:
        cluster, client, (a, b, c) = script.cluster, script.client, script.list_replicas()
        kept_record, lost_record = (create_record(client.run_id, number) for number in (8, 9))
        assert await client.seal(a, True) == "ok"
        assert await client.submit(a, [kept_record]) == "run_sealed"
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(cluster))
        take_offline([c])
        assert await client.submit(a, [lost_record]) == "run_sealed"
        take_offline([a, b])
        cluster.replace_store(EMPTY_IMAGE)
        bring_online([c])
        await force_recovery(cluster, may_lose_facts=True)
        assert script.checker.known.late_records == {kept_record}
        bring_online([a, b])
        await asyncio.sleep(2)
        assert script.checker.known.late_records == {kept_record, lost_record}

    check_race(steps, "skip_late_stream_after_forced_recovery")


def test_disks_that_return_after_a_forced_recovery_keep_the_only_archives():
    async def steps(script: Script) -> None:
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        operator = MissingNodesOperator(cluster, Workload(cluster, 0), [])
        take_offline([c])
        assert await script.client.submit(a, [RECORD]) == "ok"
        assert await script.client.seal(a, True) == "ok"
        await asyncio.sleep(3)
        for machine in a, b:  # a power loss would otherwise bring back the freed segments
            machine.file_system.sync_directory("log")
        take_offline([a, b])
        cluster.replace_store(EMPTY_IMAGE)
        bring_online([c])
        assert await operator.recover_store()
        bring_online([a, b])
        await asyncio.sleep(4)
        operator.check_only_copies()

    run_script(steps)
    with PLANTED_BUGS["discard_returning_seal"](), pytest.raises(AssertionError, match="only copy"):
        run_script(steps)

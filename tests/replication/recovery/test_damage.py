"""Damage to a majority of disks, and several processes for one name, step by step.

A script fails on any reply that omits an acknowledged record without saying so. After its steps,
the run must seal and be read back with no help from an operator.
"""

import asyncio
from unittest import mock

import pytest

from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.schema import RunConfig
from forkline.service import losses
from forkline.storage.identity import SUPERSEDED_MARKER_PATH
from forkline.storage.log import LOG_DIRECTORY
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.client import RunClient
from tests.simulator.cluster import Machine
from tests.simulator.disk_steps import (
    CONVERGENCE_SECONDS,
    EMPTY_VOLUME,
    empty_disks,
    flip_record,
    isolate_machines,
    read_problems,
    start_successor,
    swap_volumes,
)
from tests.simulator.reducers import create_record
from tests.simulator.script import (
    FIRST_RECORD,
    OTHER_RECORD,
    RECORD,
    Script,
    check_race,
    run_script,
    wait_one_step,
)

CHECKPOINT_SECONDS = 0.3  # longer than the checkpoint interval of five simulated nodes


async def acknowledge_on_majority(script: Script) -> list[Machine]:
    """Store `RECORD` on a bare majority, which is returned. The others cannot fetch it."""
    replicas = script.list_replicas()
    holders, others = replicas[: len(replicas) // 2 + 1], replicas[len(replicas) // 2 + 1 :]
    script.block("FetchBatches", sources=others)
    script.block("Append", targets=others)
    require(await script.client.submit(holders[0], [RECORD]) == "ok", "no acknowledgement")
    return holders


async def fill_segment(script: Script) -> None:
    """End the first segment of each log. It is so sparse that compaction frees it soon."""
    for number in range(10, 14):
        record = create_record(script.client.run_id, number)
        assert await script.client.submit(script.list_replicas()[0], [record]) == "ok"


async def require_refusals(script: Script) -> None:
    client, machine = script.client, script.list_replicas()[-1]
    outcomes = await asyncio.gather(
        client.get_result(machine), client.seal(machine), client.submit(machine, [OTHER_RECORD])
    )
    require(outcomes == ["unavailable"] * 3, f"a damaged run answered {outcomes}")


async def accept_home_loss(script: Script) -> None:
    """Give up the votes of a home group's earlier disks, but no record."""
    with mock.patch.object(losses, "_find_damage", return_value={}):
        assert await script.client.accept_loss(script.list_replicas()[-1]) == "ok"
    assert not script.checker.accepted_losses
    await asyncio.sleep(CONVERGENCE_SECONDS)


@pytest.mark.parametrize("replication_factor", [3, 5])
@pytest.mark.parametrize(
    "bug_name",
    ["recover_from_damaged_majority", "forget_absent_disks", "count_refusal_as_confirmation"],
)
def test_unmounted_majority_refuses_until_its_volumes_return(bug_name, replication_factor):
    async def steps(script):
        holders = await acknowledge_on_majority(script)
        volumes = await empty_disks(holders)
        await require_refusals(script)
        problem, home_problem = await read_problems(script)
        for text in problem, home_problem:
            assert f"nodes {', '.join(sorted(m.node_name for m in holders))} are" in text
        assert "`forkline cluster accept-loss run`" in problem
        await swap_volumes(holders, volumes)

    check_race(steps, bug_name, replication_factor, replication_factor)


def test_no_run_starts_on_disks_that_stand_in_for_unmounted_volumes():
    async def steps(script):
        holders = await acknowledge_on_majority(script)
        script.unblock(*script.cluster.network.blockages)
        volumes = await empty_disks(holders)
        other = RunClient(script.cluster, "other", RunConfig())
        await other.create_run(holders[0])
        await other.submit(holders[0], [create_record("other", 0)])
        await swap_volumes(holders, volumes)
        await progress.finish_run(script.cluster, other)

    check_race(steps, "place_runs_on_unrecovered_disks")


def test_runs_start_while_one_replaced_disk_recovers():
    async def steps(script):
        a, b, _ = script.list_replicas()
        script.block("FetchBatches")
        await empty_disks([a])
        other = RunClient(script.cluster, "other", RunConfig())
        assert await other.create_run(b) == "ok"
        await progress.finish_run(script.cluster, other)

    run_script(steps)


def test_one_returning_volume_heals_a_damaged_majority():
    async def steps(script):
        holders = await acknowledge_on_majority(script)
        volumes = await empty_disks(holders)
        await swap_volumes(holders[:1], volumes[:1])

    run_script(steps)


@pytest.mark.parametrize(
    ("is_clean", "bug_name"), [(True, "ignore_checkpoint_positions"), (False, "skip_checkpoints")]
)
def test_rolled_back_majority_refuses_until_its_volumes_return(is_clean, bug_name):
    async def steps(script):
        old_volumes = [machine.file_system.export_volume() for machine in script.list_replicas()]
        holders = await acknowledge_on_majority(script)
        if not is_clean:
            await asyncio.sleep(CHECKPOINT_SECONDS)
        volumes = await swap_volumes(holders, old_volumes[:2], is_clean=is_clean)
        await require_refusals(script)
        await swap_volumes(holders, volumes)

    check_race(steps, bug_name)


def test_second_disk_that_is_lost_before_the_first_has_recovered_is_a_majority():
    async def steps(script):
        a, b = await acknowledge_on_majority(script)
        fetches = script.block("FetchBatches", sources=[a])
        await empty_disks([a])
        volumes = await empty_disks([b])
        script.unblock(fetches)
        await script.restart(a)  # a second start on the same empty disk proves nothing either
        await require_refusals(script)
        await swap_volumes([b], volumes)

    check_race(steps, "recover_from_damaged_majority")


def test_returning_volumes_do_not_count_for_a_run_that_others_have_recovered():
    async def steps(script):
        a, b, _ = script.list_replicas()
        stale_volumes = [*await empty_disks([a]), *await empty_disks([b])]
        await acknowledge_on_majority(script)
        volumes = await swap_volumes([a, b], stale_volumes)
        await require_refusals(script)
        await swap_volumes([a, b], volumes)

    check_race(steps, "keep_recoveries_in_memory")


def test_log_with_a_missing_segment_keeps_its_other_segments():
    async def steps(script):
        a, b, _ = script.list_replicas()
        await fill_segment(script)
        await acknowledge_on_majority(script)
        for machine in (a, b):
            machine.stop_replica()
        await wait_one_step()
        volumes = [machine.file_system.export_volume() for machine in (a, b)]
        paths = [max(path for path in v.files if path.endswith(".segment")) for v in volumes]
        contents = [volume.files.pop(path) for volume, path in zip(volumes, paths, strict=True)]
        await swap_volumes([a, b], volumes)
        await require_refusals(script)
        for machine in (a, b):
            machine.file_system.sync_directory(LOG_DIRECTORY)
        volumes = [machine.file_system.export_volume() for machine in (a, b)]
        for volume, path, content in zip(volumes, paths, contents, strict=True):
            volume.files[path] = content
        await swap_volumes([a, b], volumes)

    check_race(steps, "compact_a_damaged_log")


def test_batch_that_is_corrupt_on_all_its_holders_is_not_forgotten():
    async def steps(script):
        holders = await acknowledge_on_majority(script)
        await asyncio.sleep(CHECKPOINT_SECONDS)
        volumes = await swap_volumes(holders, [flip_record(m, RECORD) for m in holders])
        await script.restart(holders[0])  # its new checkpoint no longer counts the batch
        await require_refusals(script)
        await swap_volumes(holders, volumes)
        await accept_home_loss(script)  # the corrupt disks have voted since those copies

    check_race(steps, "ignore_lost_batches")


def test_batch_that_is_corrupt_on_a_majority_is_copied_from_the_third_replica():
    async def steps(script):
        a, b, _ = script.list_replicas()
        await swap_volumes([a, b], [flip_record(machine, FIRST_RECORD) for machine in (a, b)])

    run_script(steps)


def test_crash_after_freeing_segments_is_no_damage():
    async def steps(script):
        replicas = script.list_replicas()
        commits = script.block("commit")
        await fill_segment(script)
        await asyncio.sleep(3)
        for machine in replicas:
            machine.kill_node()
            machine.start()
        script.unblock(commits)

    check_race(steps, "recycle_without_local_checkpoint")


def test_crash_during_a_slow_local_checkpoint_is_no_damage():
    async def wait_until_killed(*_):
        await asyncio.Event().wait()

    async def steps(script):
        with mock.patch.object(LocalCheckpoint, "write", wait_until_killed):
            await fill_segment(script)
            await asyncio.sleep(3)
            for machine in script.list_replicas():
                machine.kill_node()
        for machine in script.list_replicas():
            machine.start()

    check_race(steps, "recycle_before_checkpoint")


def test_accepted_loss_is_in_every_result_and_covers_no_later_damage():
    async def steps(script):
        a, b, c = script.list_replicas()
        await empty_disks(await acknowledge_on_majority(script))
        script.unblock(*script.cluster.network.blockages)
        assert await script.client.accept_loss(a) == "ok"
        assert script.checker.stored.streams[0].accepted_losses.keys() == {a.node_name, b.node_name}
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await script.client.get_result(c) == "ok"  # from the run in its cache
        assert await script.client.submit(c, [OTHER_RECORD]) == "ok"
        volumes = await empty_disks([a, b])
        await require_refusals(script)
        await swap_volumes([a, b], volumes)
        assert await script.client.seal(c) == "ok"
        assert script.checker.sealed_records == {FIRST_RECORD, OTHER_RECORD}

    check_race(steps, "hide_accepted_loss")


@pytest.mark.parametrize("replication_factor", [3, 5])
@pytest.mark.parametrize("remedy", ["return", "accept"])
def test_acceptance_covers_no_disk_that_is_lost_before_the_others_have_recovered(
    remedy, replication_factor
):
    async def steps(script):
        *replicas, last = script.list_replicas()
        lost_machines = replicas[: replication_factor // 2 + 1]
        listings = script.block("ListStreams", targets=[last])
        await empty_disks(lost_machines)
        assert await script.client.accept_loss(replicas[0]) == "ok"
        assert last.node_name not in script.checker.stored.streams[0].accepted_losses
        await asyncio.sleep(CONVERGENCE_SECONDS)
        volumes = await empty_disks([last])
        script.unblock(listings)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        await require_refusals(script)
        assert "accept-loss run" in " ".join(await read_problems(script))
        if remedy == "return":
            await swap_volumes([last], volumes)
        else:
            assert await script.client.accept_loss(replicas[0]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await script.client.submit(last, [RECORD]) == "ok"
        assert await script.client.seal(last) == "ok"
        assert (last.node_name in script.checker.stored.lost_disks) == (remedy == "accept")
        assert remedy == "accept" or FIRST_RECORD in script.checker.sealed_records

    run_script(steps, replication_factor, replication_factor)


def test_acceptance_covers_no_node_that_is_removed_before_the_others_have_recovered():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.block("ListStreams", targets=[c])
        await empty_disks([a, b])
        assert await script.client.accept_loss(a) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        await progress.stop_machines([script.cluster.nodes.pop(c.node_name)])
        await progress.complete_membership_changes(script.cluster, [c.node_name])
        assert await script.client.submit(a, [OTHER_RECORD]) == "unavailable"
        assert await script.client.accept_loss(a) == "ok"
        assert c.node_name in script.checker.stored.streams[0].accepted_losses
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await script.client.submit(a, [OTHER_RECORD]) == "ok"

    run_script(steps, 4)


def test_replica_that_recovers_thanks_to_an_accepted_loss_learns_of_it():
    async def steps(script):
        a, b, c = script.list_replicas()
        await empty_disks(await acknowledge_on_majority(script))
        script.unblock(*script.cluster.network.blockages)
        await accept_home_loss(script)
        script.block("reply list", targets=[b, c])
        script.block("ListBatches", targets=[a])
        script.disable_repair(a)
        assert await script.client.accept_loss(a) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await script.client.get_result(c) == "ok"

    check_race(steps, "recover_without_loss_notice")


def test_loss_cannot_be_accepted_for_a_run_that_only_waits_for_a_node():
    async def steps(script):
        a, b, c = script.list_replicas()
        c.lose_power()
        await script.restart(a, wipe=True)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        await script.client.accept_loss(b)
        assert script.checker.stored.streams[0].accepted_losses == {}
        c.start()
        await wait_one_step()
        assert await script.client.get_result(b) == "ok"

    run_script(steps)


def test_late_records_on_a_damaged_majority_are_refused_and_the_result_is_served():
    async def steps(script):
        a, b, c = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        script.block("FetchBatches", sources=[c])
        script.block("Append", targets=[c])
        assert await script.client.submit(a, [RECORD]) == "run_sealed"
        volumes = await empty_disks([a, b])
        await accept_home_loss(script)
        assert await script.client.get_result(c) == "ok"
        outcome = await script.client.export_records(c, late=True)
        assert outcome == "unavailable"
        for machine, volume in zip((a, b), volumes, strict=True):
            await swap_volumes([machine], [volume])

    check_race(steps, "recover_from_damaged_majority")


def test_status_reports_archives_that_no_node_holds():
    async def steps(script):
        replicas = script.list_replicas()
        assert await script.client.seal(replicas[0]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await read_problems(script) == []
        volumes = await empty_disks(replicas)
        run_problem, home_problem, *problems = await read_problems(script)
        assert "the sealed records of run run have no intact copy" in run_problem
        assert "accept-loss --all" in home_problem
        assert [" lacks the archives of 1 " in problem for problem in problems] == [True] * 3
        await swap_volumes(replicas[:1], volumes[:1])
        await accept_home_loss(script)
        assert await read_problems(script) == []

    run_script(steps)


def test_archive_that_is_removed_under_a_running_node_is_reported_and_restored():
    async def steps(script):
        a, _, _ = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        downloads = script.block("ReadArchive")
        [path] = [path for path in a.file_system.files if path.endswith(".archive")]
        a.file_system.link({path: None})
        await asyncio.sleep(2 * CONVERGENCE_SECONDS)
        [problem] = await read_problems(script)
        assert f"{a.node_name} lacks the archives of 1 " in problem
        script.unblock(downloads)

    run_script(steps)


def test_returning_volumes_rebuild_an_archive_that_only_their_copies_held():
    async def steps(script):
        replicas = script.list_replicas()
        volumes = [machine.file_system.export_volume() for machine in replicas]
        assert await script.client.seal(replicas[0]) == "ok"
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert script.checker.stored.streams[0].state == "archived"
        await swap_volumes(replicas, volumes)

    check_race(steps, "never_rebuild_archives")


def test_manifest_is_kept_until_a_majority_holds_the_archive():
    """No other log has exactly the sealed batches, so only the manifest can rebuild it."""

    async def steps(script):
        a, b, c = script.list_replicas()
        script.disable_repair(a, b, c)
        await acknowledge_on_majority(script)
        script.block("Append", targets=[a])
        assert await script.client.submit(b, [OTHER_RECORD]) == "unavailable"
        script.block("ListBatches", targets=[b])
        script.block("ReadArchive")
        script.block("BuildArchive", sources=[b, c])
        assert await script.client.seal(a) == "ok"
        await asyncio.sleep(2 * CONVERGENCE_SECONDS)
        assert any(path.endswith(".archive") for path in a.file_system.files)
        await empty_disks([a])

    check_race(steps, "archive_on_one_replica")


def test_refused_run_does_not_fail_another_in_the_same_group_commit():
    async def steps(script):
        a, b, c = script.list_replicas()
        listings = script.block("ListStreams", sources=[a], is_holding=True)
        a.lose_power()
        a.start()  # after a reboot it confirms nothing for `run` until its peers have listed it
        await asyncio.sleep(CHECKPOINT_SECONDS)
        c.lose_power()
        other = RunClient(script.cluster, "other", RunConfig())
        assert await other.create_run(b) == "ok"
        refused = []
        for number in range(10):
            refused.append(script.client.submit(b, [create_record("run", 10 + number)]))
            assert await other.submit(b, [create_record("other", number)]) == "ok"
        assert not any(submission.done() for submission in refused)
        script.unblock(listings)
        c.start()
        assert set(await asyncio.gather(*refused)) == {"ok"}
        await progress.finish_run(script.cluster, other)

    run_script(steps)


def test_restarted_replica_process_serves_reads_while_a_peer_is_down():
    async def steps(script):
        a, b, c = script.list_replicas()
        await script.restart(a)  # its recovery of the run must outlive the process too
        await asyncio.sleep(CONVERGENCE_SECONDS)
        c.lose_power()
        for record in (RECORD, OTHER_RECORD):
            assert await script.client.submit(b, [record]) == "ok"
            a.kill_replica()
            a.start()
            assert await script.client.get_result(b) == "ok"
        c.start()

    run_script(steps)


def test_supervisor_does_not_trust_a_disk_that_changed_between_two_processes():
    async def steps(script):
        a, b, _ = script.list_replicas()
        snapshot = a.file_system.take_snapshot()
        checkpoints = script.block("commit", sources=[a])
        await acknowledge_on_majority(script)
        a.kill_replica()
        script.unblock(checkpoints)
        a.file_system.restore_snapshot(snapshot)
        a.start()
        script.block("ListBatches", targets=[b])
        assert await script.client.get_result(b) == "ok"

    check_race(steps, "ignore_commit_memory")


@pytest.mark.parametrize("is_copy", [False, True])
def test_old_majority_keeps_what_it_acknowledges_beside_its_successors(is_copy):
    async def steps(script):
        a, b, c = script.list_replicas()
        successors = []
        for machine in (a, b):
            copy = machine.file_system.export_volume()._replace(label="copy", inode="copy")
            successors.append(start_successor(script, machine, copy if is_copy else EMPTY_VOLUME))
        isolate_machines(script, [a, b])
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert await script.client.submit(a, [RECORD]) == "ok"
        for machine in (*successors, c):
            assert await script.client.seal(machine) == "unavailable"
        script.unblock(*script.cluster.network.blockages)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert a.list_loops() == b.list_loops() == []
        for machine in (a, b):
            script.cluster.reinstate_machine(machine)

    check_race(steps, "trust_a_copy" if is_copy else "recover_from_damaged_majority")


def test_clone_of_a_machine_confirms_nothing_beside_its_original():
    async def steps(script):
        a, b, c = script.list_replicas()
        clone = start_successor(script, a, a.file_system.export_volume())
        isolate_machines(script, [a, b])
        await asyncio.sleep(CONVERGENCE_SECONDS)
        outcome = await script.client.submit(clone, [RECORD])
        assert await script.client.get_result(b) == "ok"
        assert outcome == "unavailable"
        assert await script.client.get_result(c) == "unavailable"

    check_race(steps, "confirm_beside_old_process")


def test_old_processes_of_successive_replacements_do_not_form_a_quorum():
    async def steps(script):
        a, b, _ = script.list_replicas()
        for old in (a, b):
            for kind in ("get", "list", "commit"):
                script.block(kind, sources=[old])
            script.block("ListStreams", sources=[old])
            successor = start_successor(script, old, EMPTY_VOLUME)
            script.block("ListStreams", targets=[old])
            await asyncio.sleep(CONVERGENCE_SECONDS)
            assert successor.has_recovered()
        isolate_machines(script, [a, b])
        assert await script.client.seal(successor) == "ok"
        assert await script.client.submit(a, [RECORD]) == "unavailable"

    check_race(steps, "count_superseded_epoch")


def test_recovery_does_not_count_a_superseded_process_at_its_successors_address():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.block("reply list", targets=[a])
        script.disable_repair(a)
        to_old_process = script.block("ListStreams", targets=[a])
        successor = start_successor(script, a, EMPTY_VOLUME)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        script.disable_repair(c)
        script.block("Append", targets=[c])
        assert await script.client.submit(successor, [RECORD]) == "ok"
        servers = script.cluster.network.servers
        server, servers[successor.replica_name] = (
            servers[successor.replica_name],
            servers[a.replica_name],
        )
        script.unblock(to_old_process)
        await empty_disks([b])
        script.block("ListBatches", targets=[successor])
        await script.client.get_result(c)
        servers[successor.replica_name] = server

    check_race(steps, "count_superseded_peer_listing")


def test_superseded_process_exits_and_its_restart_leaves_the_name_to_its_successor():
    async def steps(script):
        a, _, _ = script.list_replicas()
        successor = start_successor(script, a, EMPTY_VOLUME)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        assert a.list_loops() == []
        assert SUPERSEDED_MARKER_PATH in a.file_system.files
        script.block("GetStatus", sources=[a])
        a.start_processes()
        await asyncio.sleep(CONVERGENCE_SECONDS)
        require(not script.cluster.event_counts["reinstated"], "the successor was superseded")
        assert a.list_loops() == []
        assert successor.has_recovered()

    check_race(steps, "take_the_name_back")


@pytest.mark.parametrize("is_reboot", [False, True])
def test_replaced_machine_that_restarts_leaves_the_name_to_its_successor(is_reboot):
    async def steps(script):
        a, _, _ = script.list_replicas()
        (a.lose_power if is_reboot else a.kill_replica)()
        start_successor(script, a, EMPTY_VOLUME)
        await asyncio.sleep(CONVERGENCE_SECONDS)
        a.start_processes()
        await asyncio.sleep(CONVERGENCE_SECONDS)
        require(not script.cluster.event_counts["reinstated"], "the successor was superseded")
        assert a.list_loops() == []

    check_race(steps, "take_the_name_back")


def test_cleanly_stopped_directories_move_to_other_machines():
    async def steps(script):
        replicas = script.list_replicas()
        for machine in replicas:
            machine.stop_replica()
        await wait_one_step()
        for machine in replicas:
            machine.lose_power()
            start_successor(script, machine, machine.file_system.export_volume()._replace(inode=""))

    run_script(steps)

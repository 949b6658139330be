"""The fence, seal and epoch races, step by step.

Each script also runs with the planted bug that it guards against, which must break a promise.
"""

import asyncio
import gc
import weakref

import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.service.background.run_mover import RunMover
from forkline.service.cluster_service import ClusterService
from forkline.storage.archive_store import ArchiveStore
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.planted_bugs import wrap_method
from tests.simulator.script import (
    FIRST_RECORD,
    OTHER_RECORD,
    RECORD,
    RUN_ID,
    Script,
    check_race,
    run_script,
    wait_one_step,
)


async def leave_on_one_replica(script: Script, holder, writer) -> asyncio.Future[str]:
    """Store `RECORD` on `holder` alone. Returns the pending submission."""
    others = [machine for machine in script.list_replicas() if machine is not holder]
    script.disable_repair(*others)
    script.block("Append", sources=[writer], targets=others, is_holding=True)
    submission = script.client.submit(writer, [RECORD])
    await wait_one_step()
    assert not submission.done()
    return submission


def test_power_loss_right_after_an_acknowledgement():
    async def steps(script):
        a, b, c = script.list_replicas()
        for machine in (a, b, c):
            machine.file_system.latency_seconds = 0.5
        assert await script.client.submit(a, [RECORD]) == "ok"
        for machine in (a, b, c):
            machine.file_system.latency_seconds = 0.001
            machine.lose_power()
            machine.start()

    check_race(steps, "acknowledge_before_fsync")


def test_read_of_an_unacknowledged_record_binds_later_reads():
    async def steps(script):
        a, b, c = script.list_replicas()
        await leave_on_one_replica(script, holder=a, writer=a)
        without_c = script.block("ListBatches", targets=[c])
        assert await script.client.get_result(b) == "ok"
        assert RECORD in script.checker.known.records
        script.unblock(without_c)
        script.block("ListBatches", targets=[a])
        assert await script.client.get_result(c) == "ok"

    check_race(steps, "read_without_write_back")


def test_read_that_meets_a_fence_waits_for_the_seal():
    async def steps(script):
        a, b, c = script.list_replicas()
        await leave_on_one_replica(script, holder=c, writer=a)
        script.block("ListBatches", sources=[b], targets=[c])
        reduce = script.block("ComputeDocument", sources=[b], is_holding=True)
        seal = script.client.seal(b)
        await wait_one_step()
        script.block("ListBatches", sources=[c], targets=[a])
        assert await script.client.get_result(c) == "ok"
        script.unblock(reduce)
        assert await seal == "ok"

    check_race(steps, "read_through_fence")


def test_append_that_arrives_after_the_fence_is_late():
    async def steps(script):
        a, b, _ = script.list_replicas()
        appends = script.block("Append", is_holding=True)
        submission = script.client.submit(a, [RECORD])
        reduce = script.block("Locate", is_holding=True)
        seal = script.client.seal(b)
        await wait_one_step()
        script.unblock(appends)
        await wait_one_step()
        script.unblock(reduce)
        assert (await seal, await submission) == ("ok", "run_sealed")

    check_race(steps, "list_without_fencing")


def test_fenced_append_that_the_seal_includes_is_acknowledged():
    async def steps(script):
        a, b, c = script.list_replicas()
        submission = await leave_on_one_replica(script, holder=a, writer=a)
        script.block("ListBatches", targets=[c])
        assert await script.client.seal(b) == "ok"
        script.unblock(*script.cluster.network.blockages)
        assert await submission == "ok"

    check_race(steps, "report_fenced_as_late")


def test_fence_survives_a_restart():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.block("CheckArchive")
        script.block("WitnessRuns", targets=[c])
        for kind in (
            "ListBatches",
            "StoreBatches",
            "Locate",
            "ListStreams",
            "ApplyRun",
            "reply list",
        ):
            script.block(kind, targets=[c])
        assert await script.client.seal(b) == "ok"
        script.block("ComputeDocument", sources=[a])
        script.block("Append", targets=[b])
        await script.restart(a)
        submission = script.client.submit(c, [RECORD])
        await asyncio.sleep(0.2)
        script.unblock(*script.cluster.network.blockages)
        assert await submission == "run_sealed"

    check_race(steps, "lose_fence_at_restart")


def test_append_that_arrives_after_archiving_is_late():
    async def steps(script):
        a, b, _ = script.list_replicas()
        assert await script.client.seal(b) == "ok"
        await asyncio.sleep(3)
        assert script.checker.stored.streams[0].state == "archived"
        assert await script.client.submit(a, [RECORD]) == "run_sealed"

    check_race(steps, "reopen_retired_stream")


def test_racing_sealers_with_different_unions_return_one_result():
    async def steps(script):
        a, b, c = script.list_replicas()
        await leave_on_one_replica(script, holder=a, writer=a)
        script.block("ListBatches", sources=[b], targets=[a])
        script.block("ListBatches", sources=[c], targets=[b])
        reduce = script.block("Locate", is_holding=True)
        seals = [script.client.seal(b)]
        await wait_one_step()
        seals.append(script.client.seal(c))
        await wait_one_step()
        commits = script.block("commit", is_holding=True)
        script.unblock(reduce)
        await wait_one_step()
        assert len(commits.held) == 2
        script.unblock(commits)
        assert await asyncio.gather(*seals) == ["ok", "ok"]

    check_race(steps, "commit_without_comparison")


def test_replicas_finish_the_seal_of_a_dead_sealer():
    async def steps(script):
        a, _, _ = script.list_replicas()
        reduce = script.block("Locate")
        seal = script.client.seal(a)
        await wait_one_step()
        a.kill_ingress()
        assert (await seal, script.checker.stored.state) == ("no_reply", "sealing")
        script.unblock(reduce)
        await asyncio.sleep(2)
        assert script.checker.stored.state == "sealed"
        a.start()

    run_script(steps)


def test_seal_that_commits_after_a_delete_has_no_effect():
    async def steps(script):
        a, b, _ = script.list_replicas()
        reduce = script.block("Locate", is_holding=True)
        seal = script.client.seal(a)
        await wait_one_step()
        commit = script.block("commit", sources=[a], is_holding=True)
        script.unblock(reduce)
        await wait_one_step()
        assert await script.client.delete_run(b) == "ok"
        script.unblock(commit)
        assert await seal == "run_deleted"

    check_race(steps, "commit_without_comparison")


def test_empty_submission_to_a_deleted_run_is_refused():
    async def steps(script):
        a, b, _ = script.list_replicas()
        assert await script.client.delete_run(a) == "ok"
        assert await script.client.submit(b, []) == "run_deleted"

    run_script(steps)


def test_confirmation_from_a_superseded_epoch_does_not_count():
    async def steps(script):
        a, b, c = script.list_replicas()
        script.disable_repair(b, c)
        script.block("Append", targets=[b])
        delayed = script.block("Append", targets=[c], is_holding=True)
        submission = script.client.submit(b, [RECORD])
        await wait_one_step()
        await script.restart(a, wipe=True)
        await progress.wait_until_resolved(lambda: None if a.has_recovered() else "a recovers")
        script.unblock(delayed)
        assert await submission == "ok"
        script.block("ListBatches", targets=[c])
        assert await script.client.seal(b) == "ok"

    check_race(steps, "count_superseded_epoch")


@pytest.mark.parametrize("bug_name", ["skip_recovery", "recover_from_one_peer"])
def test_wiped_replica_is_silent_until_it_has_heard_from_both_peers(bug_name):
    async def steps(script):
        a, b, c = script.list_replicas()
        script.disable_repair(b, c)
        script.block("Append", targets=[b])
        assert await script.client.submit(b, [RECORD]) == "ok"
        script.block(None, targets=[c])
        await script.restart(a, wipe=True)
        assert await script.client.get_result(b) == "unavailable"

    check_race(steps, bug_name)


def test_final_checkpoint_does_not_validate_an_older_disk():
    async def steps(script):
        a, b, c = script.list_replicas()
        snapshot = a.file_system.take_snapshot()
        script.disable_repair(b, c)
        script.block("Append", targets=[b])
        assert await script.client.submit(b, [RECORD]) == "ok"
        a.stop_replica()
        await wait_one_step()
        a.file_system.restore_snapshot(snapshot)
        await script.restart(a)
        script.block("ListBatches", targets=[c])
        assert await script.client.get_result(b) == "ok"

    check_race(steps, "ignore_checkpoint_positions")


def test_clean_restart_serves_reads_while_a_peer_is_down():
    async def steps(script):
        a, b, c = script.list_replicas()
        c.lose_power()
        a.stop_replica()
        await wait_one_step()
        await script.restart(a)
        assert await script.client.get_result(b) == "ok"
        c.start()

    run_script(steps)


def test_crashed_replica_acknowledges_while_a_peer_is_down():
    async def steps(script):
        a, b, c = script.list_replicas()
        c.lose_power()
        a.kill_node()
        a.start()
        assert await script.client.submit(b, [RECORD]) == "ok"
        c.start()

    run_script(steps)


def test_replacement_and_old_process_cannot_form_two_majorities():
    async def steps(script):
        old, b, c = script.list_replicas()
        new = script.cluster.add_machine(old.node_name)
        script.block("reply list", targets=[old, b])
        for kind in "ListStreams", "CheckStore":  # these tell the new epoch
            script.block(kind, targets=[old, b])
        new.start()
        await wait_one_step()
        assert await script.client.get_run(new) == "ok"  # the new disk cannot vote for the run
        for side in ([old, b], [new, c]):
            others = [machine for machine in script.cluster.machines if machine not in side]
            script.block(None, sources=side, targets=others)
        outcome = await script.client.submit(new, [RECORD])
        assert await script.client.get_result(b) == "ok"
        assert outcome == "unavailable"

    check_race(steps, "confirm_beside_old_process")


def test_seal_does_not_count_the_fence_of_a_superseded_process():
    async def steps(script):
        old, b, c = script.list_replicas()
        new = script.cluster.add_machine(old.node_name)
        script.block("reply list", targets=[old, c])
        script.block("ListStreams", sources=[old, b, c])
        recovery = script.block("ListStreams", sources=[new], targets=[c], is_holding=True)
        script.block("Append", targets=[old, c])
        script.block("CheckStore", sources=[new])  # like a survey, it tells the new epoch
        script.block("AnnounceNode", sources=[new])
        new.start()
        await wait_one_step()
        submission = script.client.submit(new, [RECORD])
        await wait_one_step()
        script.block("reply list", targets=[new])
        script.block(None, sources=[c], targets=[b])
        seal = script.client.seal(c)
        await asyncio.sleep(0.2)
        script.unblock(recovery)
        await asyncio.wait([submission], timeout=1.5)
        script.unblock(*script.cluster.network.blockages)
        await asyncio.gather(seal, submission)

    check_race(steps, "seal_without_reading_epochs")


def test_replica_recovers_after_its_peer_was_removed(monkeypatch):
    async def keep_stream(*_):
        raise UnavailableError("an evacuation would let the run continue without the recovery")

    async def steps(script):
        a, b, c = script.list_replicas()
        c.lose_power()
        del script.cluster.nodes[c.node_name]
        with monkeypatch.context() as patch:
            patch.setattr(RunMover, "evacuate_stream", keep_stream)
            await progress.run_operation(script.cluster, ClusterService.remove_node, c.node_name)
            a.lose_power()
            await script.restart(a)
            require(await script.client.submit(b, [OTHER_RECORD]) == "ok", "no acknowledgement")

    check_race(steps, "wait_for_removed_peers", node_count=4)


async def read_draining_flags(service: ClusterService, flags: list[bool]) -> None:
    flags += [node.is_draining for node in (await service.get_status()).nodes]


def test_concurrent_drains_leave_enough_members():
    async def steps(script):
        names = sorted(script.cluster.nodes)[:2]
        commits = script.block("commit", is_holding=True)
        drains = [
            asyncio.create_task(
                progress.run_operation(script.cluster, ClusterService.set_draining, name, True)
            )
            for name in names
        ]
        await wait_one_step()
        script.unblock(commits)
        await asyncio.gather(*drains)
        await progress.run_operation(script.cluster, read_draining_flags, flags := [])
        assert sum(flags) == 1

    run_script(steps, node_count=4)


def test_hint_that_reaches_a_stopping_replica_is_refused():
    async def steps(script):
        a, b, _ = script.list_replicas()
        hint = script.block("ApplyRun", targets=[a], is_holding=True)
        assert await script.client.seal(b) == "ok"
        marker = script.block("commit", sources=[a], is_holding=True)
        a.stop_replica()
        await wait_one_step()
        script.unblock(hint)
        await wait_one_step()
        script.unblock(marker)
        await wait_one_step()
        assert a.replica_loop is None
        a.start()

    run_script(steps)


async def drain_without_check(service: ClusterService, name: str) -> None:
    """Leave fewer members than replicas, as draining one of five nodes does by default."""
    registry = service._context.registry
    await registry.modify_node(name, lambda node: replace(node, membership="draining"))


def test_archives_regain_their_copies_when_a_node_joins():
    async def steps(script):
        assert await script.client.seal(script.cluster.machines[0]) == "ok"
        await asyncio.sleep(3)
        a, _, _ = script.list_replicas()  # the archive may have moved to a node that joined late
        [spare] = set(script.cluster.nodes) - set(script.checker.stored.streams[0].replicas)
        for name in (a.node_name, spare):
            await progress.run_operation(script.cluster, drain_without_check, name)
        await asyncio.sleep(3)
        assert len(script.checker.stored.streams[0].replicas) == 2
        script.cluster.add_machine("n4").start()
        # Checked here, since the late record that ends every script also restores the copy.
        await asyncio.sleep(3)
        assert "n4" in script.checker.stored.streams[0].replicas

    run_script(steps, node_count=4)


def test_flipped_batch_is_dropped_at_the_restart_that_it_causes():
    async def steps(script):
        a, _, _ = script.list_replicas()
        a.may_be_corrupt = True
        [file] = [file for path, file in a.file_system.files.items() if path.endswith(".segment")]
        file.durable = file.cached = file.durable.replace(FIRST_RECORD, OTHER_RECORD)
        await progress.run_operation(script.cluster, ClusterService.start_scrub)
        await asyncio.sleep(1)
        contents = [file.durable for file in a.file_system.files.values()]
        require(any(FIRST_RECORD in content for content in contents), "the batch was not repaired")

    check_race(steps, "replay_without_checksums")


def test_failed_submission_is_garbage_collected():
    references = []

    async def steps(script):
        a, _, _ = script.list_replicas()
        script.block("Append")
        futures = []
        a.ingress.loop.call_soon(lambda: futures.append(a.ingress.runs.submit(RUN_ID, [RECORD])))
        await asyncio.sleep(3)
        assert isinstance(futures[0].exception(), UnavailableError)
        references.append(weakref.ref(futures.pop()))

    run_script(steps)
    gc.collect()
    assert references[0]() is None


def test_replicas_learn_of_a_drain_from_the_metadata_store():
    async def steps(script):
        a, b, _ = script.list_replicas()
        assert await script.client.seal(b) == "ok"
        await asyncio.sleep(3)
        await progress.run_operation(script.cluster, ClusterService.set_draining, a.node_name, True)
        await asyncio.sleep(5)
        assert a.node_name not in script.checker.stored.streams[0].replicas

    run_script(steps, node_count=4)


def test_archive_that_is_copied_during_its_deletion_is_removed():
    async def install_slowly(install, *arguments):
        await asyncio.sleep(3)
        await install(*arguments)

    async def steps(script):
        a, _, c = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        await asyncio.sleep(2)
        with wrap_method(ArchiveStore, "install", install_slowly):
            await script.restart(c, wipe=True)
            await asyncio.sleep(1)
            assert await script.client.delete_run(a) == "ok"
        await asyncio.sleep(3)

    run_script(steps)

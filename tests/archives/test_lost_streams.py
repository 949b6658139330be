"""Acknowledged records stay readable when a roster, an archive or the result cannot be had."""

import asyncio
import inspect
from unittest import mock

import msgspec
import pytest

from forkline.archives.archive_mover import ArchiveMover
from forkline.cluster_schema import LossAcceptance
from forkline.errors import UnavailableError
from forkline.metadata.model import Stream
from forkline.reduce.client import ReducerClient
from forkline.replication.replica_messages import CountRecords
from forkline.replication.streams import StreamTable
from forkline.schema import RunConfig
from forkline.service import lifecycle, roster
from forkline.service.background import maintenance
from forkline.service.background.run_mover import RunMover
from forkline.service.cluster_service import ClusterService
from forkline.storage import batch_store
from forkline.storage.archive_store import ArchiveStore
from tests.service.test_roster import CONFIG, ROSTER_RECORDS
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.cluster import Machine
from tests.simulator.disk import File
from tests.simulator.disk_steps import empty_disks, read_problems
from tests.simulator.reducers import Document, count_records, create_record
from tests.simulator.script import OTHER_RECORD, RECORD, Script, run_script, wait_one_step
from tests.simulator.steps import call_ingress

SETTLING_SECONDS = 5
FIRST, SECOND = (create_record("x", number) for number in range(2))


@pytest.fixture(autouse=True)
def pack_simulated_rosters(monkeypatch):
    monkeypatch.setattr(roster, "pack_raw_batch", b"".join)


async def create_roster_run(script: Script, machine: Machine) -> RunClient:
    client = RunClient(script.cluster, "x", CONFIG, ROSTER_RECORDS)
    assert await client.create_run(machine) == "ok"
    assert await client.submit(machine, [FIRST]) == "ok"
    await asyncio.sleep(SETTLING_SECONDS)
    return client


async def free_dropped_batches(script: Script, machine: Machine, stream_id: str) -> None:
    """Have the log's compaction free the segments from which the archive could be rebuilt."""
    handlers = script.cluster.network.servers[machine.replica_name].handlers
    store = inspect.unwrap(handlers[CountRecords]).__self__.store
    machine.replica_loop.call_soon(store.log.rotate_segment)
    with mock.patch.multiple(batch_store, COMPACTION_DELAY_SECONDS=0, MIN_LIVE_FRACTION=1):
        async with asyncio.timeout(SETTLING_SECONDS):
            while store.list_dropped_batches(stream_id) or store.log.released_segments:
                await wait_one_step()


async def remove_archives(script: Script, stream: Stream) -> dict[str, File]:
    """Remove every copy of the stream. Return one of the archives, by its path."""
    for name in stream.replicas:
        await free_dropped_batches(script, script.cluster.nodes[name], stream.stream_id)
    path = ArchiveStore.get_path(stream.stream_id)
    for name in stream.replicas:
        file_system = script.cluster.nodes[name].file_system
        file = file_system.files[path]
        file_system.link({path: None})
    await asyncio.sleep(SETTLING_SECONDS)
    return {path: file}


async def remove_holders(script: Script, stream: Stream) -> None:
    """Remove the stream's nodes one at a time, before any can hand over its archive."""
    cluster = script.cluster
    with mock.patch.object(ArchiveMover, "needs_move", return_value=False):
        for name in stream.replicas:
            await progress.stop_machines([cluster.nodes.pop(name)])
            await progress.complete_membership_changes(cluster, [name])
            await asyncio.sleep(SETTLING_SECONDS)


async def accept_all_losses(script: Script, machine: Machine) -> list[str]:
    for checker in script.cluster.checker.runs.values():
        checker.may_have_loss = True
    request = LossAcceptance(all_runs=True)
    return (await call_ingress(machine, lambda item: item.runs.accept_losses(request))).run_ids


async def assert_blocked(script: Script, client: RunClient, machine: Machine) -> None:
    assert await client.submit(machine, [SECOND]) == "unavailable"
    assert await client.seal(machine, allow_incomplete=True) == "unavailable"
    assert client.checker.stored.state == "open"
    assert "of run x" in " ".join(await read_problems(script))


async def seal_and_decode(client: RunClient, machine: Machine) -> Document:
    assert await client.submit(machine, [SECOND]) == "ok"
    # The simulated reducer cannot compare workers with a roster.
    assert await client.seal(machine, client.checker.stored.has_stored_roster) == "ok"
    return msgspec.json.decode(client.checker.sealed_result, type=Document)


def assert_whole_roster(client: RunClient) -> None:
    assert client.checker.stored.has_stored_roster
    digest = client.checker.stored.roster_stream.record_set_digest
    assert digest == count_records(ROSTER_RECORDS).record_set_digest


@pytest.mark.parametrize("remedies", ["return", "create", "accept", "accept create"])
def test_run_without_its_roster_is_blocked_until_a_remedy(remedies):
    async def steps(script: Script) -> None:
        machine = script.list_replicas()[0]
        client = await create_roster_run(script, machine)
        files = await remove_archives(script, client.checker.stored.roster_stream)
        await assert_blocked(script, client, machine)
        assert await client.export_records(machine) == "ok"
        if "return" in remedies:
            machine.file_system.link(files)
            await script.restart(machine)
        if "accept" in remedies:
            assert await accept_all_losses(script, machine) == ["x"]
        if "create" in remedies:
            assert await client.create_run(machine) == "ok"
            assert_whole_roster(client)
        await progress.wait_for_status(script.cluster)
        document = await seal_and_decode(client, machine)
        assert (document.record_count, bool(document.lost_disks)) == (2, "accept" in remedies)

    run_script(steps)


@pytest.mark.parametrize("is_removed", [False, True])
def test_moved_run_continues_without_its_lost_part(is_removed):
    async def steps(script: Script) -> None:
        machine = script.list_replicas()[0]
        client = RunClient(script.cluster, "x", RunConfig())
        assert await client.create_run(machine) == "ok"
        assert await client.submit(machine, [FIRST]) == "ok"
        run = await call_ingress(machine, lambda item: item.runs._lifecycle.read_run("x"))
        group = tuple(sorted(script.cluster.nodes.keys() - run.primary_stream.replicas))
        stream_ids = [run.primary_stream.stream_id]
        await call_ingress(
            machine, lambda item: RunMover(item.runs._lifecycle).route_run(run, [group], stream_ids)
        )
        await asyncio.sleep(SETTLING_SECONDS)
        names = client.checker.stored.streams[0].replicas
        machine = script.cluster.nodes[client.checker.stored.primary_stream.replicas[0]]
        assert await script.client.delete_run(machine) == "ok"
        await (remove_holders if is_removed else remove_archives)(
            script, client.checker.stored.streams[0]
        )
        await assert_blocked(script, client, machine)
        assert await accept_all_losses(script, machine) == ["x"]
        document = await seal_and_decode(client, machine)
        assert (document.records, document.lost_disks) == ([SECOND], sorted(names))

    run_script(steps, 6)


def test_sealed_run_takes_late_records_after_the_loss_of_earlier_ones():
    async def steps(script: Script) -> None:
        client, machine = script.client, script.list_replicas()[0]
        assert await client.seal(machine) == "ok"
        assert await client.submit(machine, [RECORD]) == "run_sealed"
        await asyncio.sleep(maintenance.LATE_STREAM_SECONDS + SETTLING_SECONDS)
        await remove_archives(script, *client.checker.stored.late_streams)
        assert await client.submit(machine, [OTHER_RECORD]) == "unavailable"
        assert await accept_all_losses(script, machine) == [client.run_id]
        await progress.wait_for_status(script.cluster)
        assert await client.submit(machine, [OTHER_RECORD]) == "run_sealed"
        assert await client.export_records(machine, late=True) == "ok"

    run_script(steps)


def test_status_advises_acceptance_if_only_late_records_were_on_removed_nodes():
    async def steps(script: Script) -> None:
        client, machine = script.client, script.list_replicas()[0]
        assert await client.seal(machine) == "ok"
        await asyncio.sleep(SETTLING_SECONDS)
        kept_names = client.checker.stored.primary_stream.replicas
        other_names = sorted(script.cluster.nodes.keys() - kept_names)
        with mock.patch.object(lifecycle.Lifecycle, "plan_stream", plan_on(other_names)):
            assert await client.submit(machine, [RECORD]) == "run_sealed"
        await asyncio.sleep(maintenance.LATE_STREAM_SECONDS + SETTLING_SECONDS)
        [late_stream] = client.checker.stored.late_streams
        assert sorted(late_stream.replicas) == other_names
        await remove_holders(script, late_stream)
        [problem] = [item for item in await read_problems(script) if "of run run" in item]
        assert problem.endswith("`forkline cluster accept-loss run`")
        assert await accept_all_losses(script, machine) == [client.run_id]
        await progress.wait_for_status(script.cluster)
        assert await client.export_records(machine) == "ok"

    def plan_on(names: list[str]):
        async def plan_stream(self, *arguments, **options) -> Stream:
            epochs = {name: self.context.directory.nodes[name].epoch for name in names}
            stream = await original(self, *arguments, **options)
            return msgspec.structs.replace(stream, replicas=tuple(names), epochs=epochs)

        original = lifecycle.Lifecycle.plan_stream
        return plan_stream

    run_script(steps, 6)


def test_roster_that_replicas_take_for_retired_is_not_closed_empty():
    async def steps(script: Script) -> None:
        machine = script.list_replicas()[0]
        client = RunClient(script.cluster, "x", CONFIG, ROSTER_RECORDS)
        appends = script.block("Append", is_holding=True)
        creation = client.create_run(machine)
        await wait_one_step()
        listings = script.block("ListBatches", is_holding=True)
        with mock.patch.object(StreamTable, "get_state", return_value=None):
            script.unblock(appends)
            await wait_one_step()
        script.unblock(listings)
        assert await creation == "ok"
        assert_whole_roster(client)
        await progress.finish_run(script.cluster, client)

    run_script(steps)


def test_roster_that_an_earlier_release_closed_empty_is_replaced():
    async def steps(script: Script) -> None:
        machine = script.list_replicas()[0]
        old_client = RunClient(script.cluster, "x", CONFIG, [])
        with mock.patch.object(lifecycle, "finish_roster", lambda run, _: run, create=True):
            assert await old_client.create_run(machine) == "ok"
        assert await old_client.submit(machine, [FIRST]) == "ok"
        await asyncio.sleep(SETTLING_SECONDS)
        client = RunClient(script.cluster, "x", CONFIG, ROSTER_RECORDS)
        await assert_blocked(script, client, machine)
        assert await client.create_run(machine) == "ok"
        assert_whole_roster(client)
        document = await seal_and_decode(client, machine)
        assert (document.record_count, document.lost_disks) == (2, [])

    run_script(steps)


def test_run_whose_seal_fails_is_exported_and_named():
    async def steps(script: Script) -> None:
        client, machine = script.client, script.list_replicas()[0]
        failure = UnavailableError("the result is infinite")
        with mock.patch.object(ReducerClient, "compute_result", side_effect=failure):
            assert await client.seal(machine) == "unavailable"
            assert client.checker.stored.state == "sealing"
            await asyncio.sleep(3 * SETTLING_SECONDS)
            assert await client.export_records(machine) == "ok"
            assert await read_problems(script) == [
                f"the seal of run run does not finish: {failure}"
            ]
        await progress.wait_for_status(script.cluster)

    run_script(steps)


def test_seal_contains_an_unacknowledged_record_that_a_later_export_returned():
    async def steps(script: Script) -> None:
        client, (a, b, c) = script.client, script.list_replicas()
        script.disable_repair(a, b)
        script.block("Append", targets=[a, b])
        assert await client.submit(c, [RECORD]) == "unavailable"
        listings = script.block("ListBatches", targets=[c])
        results = script.block("ComputeDocument", is_holding=True)
        seal = client.seal(a)
        await wait_one_step()
        script.unblock(listings)
        script.block("ListBatches", targets=[a])
        assert await client.export_records(b) == "ok"
        assert RECORD in script.checker.known.records
        script.unblock(results)
        assert await seal == "ok"
        assert RECORD in script.checker.sealed_records

    run_script(steps)


def test_repeated_acceptance_names_the_runs_of_the_first():
    async def steps(script: Script) -> None:
        *lost_machines, machine = script.list_replicas()
        await empty_disks(lost_machines)
        for _ in range(2):
            assert await accept_all_losses(script, machine) == [script.client.run_id]

    run_script(steps)


def test_status_names_an_unfinished_roster_that_delays_a_drain():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.list_replicas()[0]
        client = RunClient(cluster, "x", CONFIG, ROSTER_RECORDS)
        appends = script.block("Append")
        assert await client.create_run(machine) == "unavailable"
        script.unblock(appends)
        name = client.checker.stored.roster_stream.replicas[0]
        await progress.run_operation(cluster, ClusterService.set_draining, name, True)
        await asyncio.sleep(SETTLING_SECONDS)
        assert "the roster of run x is not stored" in " ".join(await read_problems(script))
        await progress.finish_run(cluster, client)
        await progress.wait_for_status(cluster)

    run_script(steps, 4)


def test_repeated_acceptance_names_a_run_that_was_archived_since():
    async def steps(script):
        client, (*lost_machines, machine) = script.client, script.list_replicas()
        await empty_disks(lost_machines)
        assert await accept_all_losses(script, machine) == [client.run_id]
        await asyncio.sleep(SETTLING_SECONDS)
        assert await client.submit(machine, [RECORD]) == "ok"
        assert await client.seal(machine, allow_incomplete=True) == "ok"
        await asyncio.sleep(SETTLING_SECONDS)
        assert not client.checker.stored.is_active
        assert await accept_all_losses(script, machine) == [client.run_id]
        assert await client.delete_run(machine) == "ok"
        assert await accept_all_losses(script, machine) == []

    run_script(steps)


@pytest.mark.parametrize("has_lost_roster", [False, True])
@pytest.mark.parametrize("remedy", ["return", "delete"])
def test_status_names_the_remedies_for_lost_sealed_records(has_lost_roster, remedy):
    async def steps(script: Script) -> None:
        machine = script.list_replicas()[0]
        client = await create_roster_run(script, machine)
        await seal_and_decode(client, machine)
        await asyncio.sleep(SETTLING_SECONDS)
        client.checker.may_have_loss, files = True, {}
        for stream in reversed(client.checker.stored.streams[: 1 + has_lost_roster]):
            files |= await remove_archives(script, stream)
        [problem] = [item for item in await read_problems(script) if "of run x" in item]
        assert "`forkline runs delete`" in problem
        if remedy == "return":
            machine.file_system.link(files)
            await script.restart(machine)
        else:
            assert await client.delete_run(machine) == "ok"
        await progress.wait_for_status(script.cluster)

    run_script(steps)

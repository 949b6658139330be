"""A read error, a stalled disk, a paused reducer or a drain fails what a majority could serve."""

import asyncio
import errno

import pytest

from forkline.reduce.memory.memory_admission import MemoryAdmission
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind, create_usage_memory
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.service import archive_files
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
from tests.simulator.disk import InjectedDiskError, SimulatedDisk
from tests.simulator.event_loop import ProcessLoop, Scheduler
from tests.simulator.reducers import count_records, create_record, decode_archive
from tests.simulator.steps import RUN_ID, call_ingress, create_run, list_paths, submit_records
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    get_stored_run,
    set_draining,
    simulate,
)


@pytest.fixture
def damage_files(monkeypatch):
    """A function after which reads of a machine's matching files fail, until they are rewritten."""
    bad_files, read_ranges, write = set(), SimulatedDisk.read_ranges, SimulatedDisk.write

    def read_or_fail(disk, path, ranges):
        if disk._file_system.files.get(path) in bad_files:
            raise InjectedDiskError(errno.EIO, f"a bad sector in {path}")
        return read_ranges(disk, path, ranges)

    def write_and_remap(disk, path, offset, buffers):
        if not offset:
            bad_files.discard(disk._file_system.files.get(path))
        write(disk, path, offset, buffers)

    def damage(machine, name):
        files = [file for path, file in machine.file_system.files.items() if name in path]
        assert files
        bad_files.add(files[0])

    monkeypatch.setattr(SimulatedDisk, "read_ranges", read_or_fail)
    monkeypatch.setattr(SimulatedDisk, "write", write_and_remap)
    return damage


@xfail_with_trigger("a read error during the start ends the process, at every start")
@pytest.mark.parametrize("name", [".segment", "checkpoint."])
def test_node_with_a_bad_sector_starts_and_recovers(damage_files, name, has_trigger):
    async def steps(cluster):
        first, _, third = cluster.machines
        await create_run(first)
        await submit_records(first, range(5))
        await asyncio.sleep(1)
        third.kill_node()
        if has_trigger:
            damage_files(third, name)
        third.start()
        await asyncio.sleep(5)
        assert_correct(third.has_recovered(), repr(third.exit_error))

    simulate(steps)


@xfail_with_trigger("a peer's read error is neither damage nor unavailability")
def test_commit_reads_its_part_from_a_peer_without_a_bad_sector(damage_files, has_trigger):
    async def steps(cluster):
        first, records = cluster.machines[0], [create_record(RUN_ID, 0)]
        await create_run(first)
        part_id = await call_ingress(first, lambda i: i.runs.stage_part(RUN_ID, records))
        await asyncio.sleep(1)
        if has_trigger:
            damage_files(first, ".segment")
        await call_ingress(first, lambda ingress: ingress.runs.commit_parts(RUN_ID, [part_id]))

    with expect_no_error(InjectedDiskError):
        simulate(steps)


@xfail_with_trigger("a peer's read error is neither damage nor unavailability")
def test_drain_copies_an_archive_from_a_peer_without_a_bad_sector(damage_files, has_trigger):
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        names = (await get_run(machine)).nodes
        for name in names[:2] if has_trigger else ():
            damage_files(cluster.nodes[name], ".archive")
        await set_draining(machine, names[0], True)
        await asyncio.sleep(10)
        assert_correct(names[0] not in (await get_run(machine)).nodes, "the drain does not end")

    with expect_no_error(InjectedDiskError):
        simulate(steps, 4)


@xfail_with_trigger("a reducer answers pings while the thread that reads its file is blocked")
def test_read_fails_over_from_a_stalled_disk(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        names = list_candidate_nodes(get_stored_run(cluster).streams[0], 0)
        if has_trigger:
            cluster.nodes[names[0]].reducer_loop.draw_thread_seconds = lambda: 3600
        read = call_ingress(cluster.nodes[names[1]], lambda i: i.runs.get_explanation(RUN_ID))
        outcome = await get_outcome(read)
        assert_correct(outcome == "ok", outcome)

    simulate(steps, request_timeout_seconds=5)


@xfail_with_trigger("a stopped reducer never releases its admissions, and nothing times out")
def test_admission_does_not_wait_for_ever_for_a_paused_reducer(has_trigger):
    memory, kind, scheduler = create_usage_memory(2), UsageKind.ADMISSIONS, Scheduler()
    paused, waiting = (MemoryAdmission(100, NodeUsage(memory, slot), kind) for slot in (0, 1))
    paused.require_admission("first", 100)
    if not has_trigger:
        paused.end_admission("first")
    task = ProcessLoop(scheduler, "reducer").create_task(waiting.wait_for_admission("second", 100))
    scheduler.run_until(lambda: task.done() or scheduler.now > 30)
    has_ended = task.done()
    task.get_loop().kill()
    assert_correct(has_ended, "it still waits after 30 s")


class SimulatedArchiveVerifier(bytearray):
    """`StreamVerifier` for the simulator's archive format."""

    add_bytes = bytearray.extend

    def get_digest(self):
        return count_records(decode_archive(bytes(self))).record_set_digest


@xfail_with_trigger("a download reads one node's file by its path, which the drain deletes")
def test_download_of_an_archive_continues_during_a_drain(monkeypatch, has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        machine = cluster.nodes[(await get_run(cluster.machines[0])).nodes[0]]
        [path] = list_paths(machine, ".archive")
        expected = machine.file_system.files[path].durable

        async def download(ingress):
            chunks = await ingress.runs.open_archive(RUN_ID, "records")
            content = await anext(chunks)
            await ingress.cluster.set_draining(machine.node_name, has_trigger)
            await asyncio.sleep(10)
            return content + b"".join([chunk async for chunk in chunks])

        with expect_no_error():
            content = await call_ingress(machine, download)
        assert_correct(content == expected, f"{len(content)} of {len(expected)} bytes")

    monkeypatch.setattr(archive_files, "CHUNK_BYTES", 16)
    monkeypatch.setattr(archive_files, "StreamVerifier", SimulatedArchiveVerifier)
    simulate(steps, 4)

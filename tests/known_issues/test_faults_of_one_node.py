"""A stalled disk, a paused reducer or a drain fails what a majority could serve."""

import asyncio

from forkline.reduce.memory.memory_admission import MemoryAdmission
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind, create_usage_memory
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.service import archive_files
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
from tests.simulator.event_loop import ProcessLoop, Scheduler
from tests.simulator.reducers import count_records, decode_archive
from tests.simulator.steps import RUN_ID, call_ingress, list_paths
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    get_stored_run,
    simulate,
)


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

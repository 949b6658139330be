"""A full disk crashes no replica, and deleting runs works on it and frees space."""

import asyncio
import errno
import itertools

import msgspec
import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator import cluster as simulated_cluster
from tests.simulator.disk import FileSystem, InjectedDiskError, SimulatedDisk
from tests.simulator.reducers import SimulatedReducer
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    create_run,
    list_paths,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_result,
    get_run,
    partition_machines,
    simulate,
    stop_cleanly,
)

CAPACITY_BYTES = 400_000
RESERVED_BYTES = 100_000
BATCH_LENGTH = 90  # nearly fills a page of the log


class BoundedFileSystem(FileSystem):
    """Its files use up `free_bytes`, and their removal returns it."""

    @property
    def free_bytes(self):
        return max(0, self._capacity_bytes - self._count_used_bytes())

    @free_bytes.setter
    def free_bytes(self, size):
        self._capacity_bytes = min(self._count_used_bytes() + size, CAPACITY_BYTES)

    def _count_used_bytes(self):
        return sum(len(file.cached) for file in self.files.values())


@pytest.fixture(autouse=True)
def use_small_disks(monkeypatch):
    monkeypatch.setattr(simulated_cluster, "FileSystem", BoundedFileSystem)
    monkeypatch.setattr(simulated_cluster, "RESERVED_DISK_BYTES", RESERVED_BYTES)


async def submit_batch(machine, index, run_id=RUN_ID):
    numbers = range(index * BATCH_LENGTH, (index + 1) * BATCH_LENGTH)
    return await get_outcome(submit_records(machine, numbers, run_id))


@xfail_with_trigger("a copy-on-write file system, like the simulated one, refuses a tombstone")
def test_run_can_be_deleted_from_disks_without_a_free_byte(has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0 if has_trigger else RESERVED_BYTES // 2
        outcome = await get_outcome(delete_run(first))
        assert_correct(outcome == "ok", outcome)
        assert (await get_outcome(get_run(first))).startswith("run_deleted")

    simulate(steps)


@xfail_with_trigger("a segment is compacted only if at most a quarter of it is live")
def test_deleting_two_of_three_runs_lets_submissions_resume(has_trigger):
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [RUN_ID, "y", "z"]
        for run_id in run_ids:
            await create_run(first, run_id)
        for index in itertools.count():
            run_index = index % 3 if has_trigger else min(index // 20, 2)  # interleaved, or in turn
            if (outcome := await submit_batch(first, index, run_ids[run_index])) != "ok":
                break
        assert outcome.startswith("storage_full")
        for run_id in run_ids[1:]:
            await delete_run(first, run_id)
        await asyncio.sleep(60)
        for later_index in range(index, index + index // 3):
            outcome = await submit_batch(first, later_index)
            assert_correct(outcome == "ok", outcome)

    simulate(steps, segment_bytes=50_000)


@xfail_with_trigger("an archive is built without room for it, again and again")
def test_archive_that_does_not_fit_leaves_the_last_eighth_of_the_reserve(monkeypatch, has_trigger):
    def write_and_record(disk, path, offset, buffers):
        if path.startswith("archives/"):
            remaining_sizes.append(disk.get_free_bytes() - sum(map(len, buffers)))
        write(disk, path, offset, buffers)

    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first)
        for index in itertools.count():
            assert await submit_batch(first, index) == "ok"
            if first.file_system.free_bytes < CAPACITY_BYTES * (0.35 if has_trigger else 0.8):
                break
        await seal_run(first)
        await asyncio.sleep(10)
        assert has_trigger or list_paths(first, ".archive")

    async def compute_small_document(reducer, request):
        """A simulated result lists its records, and would itself fill the disk."""
        document = msgspec.json.decode(await compute_document(reducer, request))
        return msgspec.json.encode(document | {"records": []})

    write, compute_document, remaining_sizes = (
        SimulatedDisk.write,
        SimulatedReducer.compute_document,
        [],
    )
    monkeypatch.setattr(SimulatedReducer, "compute_document", compute_small_document)
    monkeypatch.setattr(SimulatedDisk, "write", write_and_record)
    simulate(steps)
    excess_count = sum(size < RESERVED_BYTES / 8 for size in remaining_sizes)
    assert_correct(excess_count == 0, f"{excess_count} writes of archives exhaust the reserve")


@xfail_with_trigger("ENOSPC from the creation of an archive file ends the replica")
def test_replica_survives_a_disk_without_free_inodes(monkeypatch, has_trigger):
    def write_unless_new_archive(disk, path, offset, buffers):
        if has_trigger and path.startswith("archives/"):
            raise InjectedDiskError(errno.ENOSPC, f"no inode for {path}")
        write(disk, path, offset, buffers)

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        errors = [machine.exit_error for machine in cluster.machines]
        assert_correct(not any(errors), repr(errors))
        await delete_run(cluster.machines[0])

    write = SimulatedDisk.write
    monkeypatch.setattr(SimulatedDisk, "write", write_unless_new_archive)
    simulate(steps)


@xfail_with_trigger("a read must copy records to a majority, and no space is set aside for that")
def test_acknowledged_records_are_read_from_a_majority_of_full_disks(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        partition_machines(cluster, [first, second], [third])
        await submit_records(first, [0])
        await stop_cleanly([second])
        for machine in first, third:
            machine.file_system.free_bytes = 0 if has_trigger else RESERVED_BYTES // 2
        cluster.network.blockages.clear()
        outcome = await get_outcome(get_result(first))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)

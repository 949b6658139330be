"""A full disk crashes no replica, and deleting runs works on it and frees space."""

import asyncio
import errno
import itertools
import logging

import msgspec
import pytest

from forkline.archives import archive_mover
from forkline.archives.archive_transfer import ArchiveTransfer
from forkline.reconciliation import run_reconciler
from tests.simulator import cluster as simulated_cluster
from tests.simulator.disk import FileSystem, InjectedDiskError, SimulatedDisk
from tests.simulator.home_steps import drain_node
from tests.simulator.reducers import SimulatedReducer
from tests.simulator.steps import RUN_ID, create_run, list_paths, seal_run, submit_records
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_cluster_status,
    get_outcome,
    get_stored_run,
    set_draining,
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


@pytest.mark.parametrize("has_used_reserve", [False, True])
def test_deleting_two_of_three_runs_lets_submissions_resume(has_used_reserve):
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [RUN_ID, "y", "z"]
        for run_id in run_ids:
            await create_run(first, run_id)
        for index in itertools.count():
            if (outcome := await submit_batch(first, index, run_ids[index % 3])) != "ok":
                break
        assert outcome.startswith("storage_full")
        for machine in cluster.machines if has_used_reserve else ():  # as repairs can
            machine.file_system.free_bytes = RESERVED_BYTES // 8
        for run_id in run_ids[1:]:
            await delete_run(first, run_id)
        await asyncio.sleep(60)
        for later_index in range(index, index + index // (6 if has_used_reserve else 3)):
            outcome = await submit_batch(first, later_index)
            assert outcome == "ok", outcome

    simulate(steps, segment_bytes=10_000 if has_used_reserve else 50_000)


def test_archive_that_does_not_fit_is_built_again_only_with_more_space(monkeypatch):
    def write_and_record(disk, path, offset, buffers):
        if path.startswith("archives/") and buffers:
            written_paths.append(path)
        write(disk, path, offset, buffers)

    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first)
        for index in itertools.count():
            assert await submit_batch(first, index) == "ok"
            if first.file_system.free_bytes < CAPACITY_BYTES * 0.35:
                break
        await seal_run(first)
        await asyncio.sleep(60)
        assert not list_paths(first, ".archive")
        assert len(written_paths) == len(cluster.machines)
        assert log_levels.count(logging.WARNING) == len(cluster.machines)
        monkeypatch.setitem(globals(), "CAPACITY_BYTES", 3 * CAPACITY_BYTES)
        for machine in cluster.machines:
            machine.file_system.free_bytes = CAPACITY_BYTES
        await asyncio.sleep(10)
        assert list_paths(first, ".archive")

    async def compute_small_document(reducer, request):
        """A simulated result lists its records, and would itself fill the disk."""
        body, selection = await compute_document(reducer, request)
        return msgspec.json.encode(msgspec.json.decode(body) | {"records": []}), selection

    write, compute_document, written_paths = (
        SimulatedDisk.write,
        SimulatedReducer.compute_document,
        [],
    )
    log_levels = []
    monkeypatch.setattr(run_reconciler.logger, "log", lambda level, *_: log_levels.append(level))
    monkeypatch.setattr(SimulatedReducer, "compute_document", compute_small_document)
    monkeypatch.setattr(SimulatedDisk, "write", write_and_record)
    simulate(steps)


def test_replica_survives_a_disk_without_free_inodes(monkeypatch):
    def write_unless_new_archive(disk, path, offset, buffers):
        if path.startswith("archives/"):
            raise InjectedDiskError(errno.ENOSPC, f"no inode for {path}")
        write(disk, path, offset, buffers)

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        errors = [machine.exit_error for machine in cluster.machines]
        assert not any(errors), repr(errors)
        await delete_run(cluster.machines[0])

    write = SimulatedDisk.write
    monkeypatch.setattr(SimulatedDisk, "write", write_unless_new_archive)
    simulate(steps)


@pytest.mark.parametrize("full_index", [0, 1])
def test_drain_moves_an_archive_to_the_node_that_has_space(full_index):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        others = [machine for machine in cluster.machines if machine not in holders]
        others.pop(full_index).file_system.free_bytes = RESERVED_BYTES // 2
        await drain_node(cluster, holders[0])
        await asyncio.sleep(30)
        new_holders = {machine for machine in cluster.machines if list_paths(machine, ".archive")}
        assert new_holders == {*holders[1:], *others}

    simulate(steps, node_count=5)


@pytest.mark.parametrize("node_count", [4, 5])
def test_drain_replaces_a_node_that_fills_after_it_was_chosen(monkeypatch, node_count):
    async def steps(cluster):
        async def fill_disk_and_commit(context, runs, moved, run):
            if not full_machines:
                name = moved.primary_stream.replicas[-1]
                full_machines.extend(item for item in cluster.machines if item.host == name)
                full_machines[0].file_system.free_bytes = RESERVED_BYTES // 10
            await commit_move(context, runs, moved, run)

        await create_sealed_run(cluster.machines[0])
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        commit_move, full_machines = archive_mover.commit_stream_change, []
        monkeypatch.setattr(archive_mover, "commit_stream_change", fill_disk_and_commit)
        await drain_node(cluster, holders[0])
        await asyncio.sleep(30)
        expected = {*cluster.machines} - {*full_machines, *holders[: node_count - 4]}
        assert {item for item in cluster.machines if list_paths(item, ".archive")} == expected

    simulate(steps, node_count=node_count)


@pytest.mark.parametrize("small_index", [0, 1])
@pytest.mark.parametrize("has_joined_later", [False, True])
def test_archive_avoids_a_node_on_which_it_has_not_fitted(
    monkeypatch, small_index, has_joined_later
):
    async def steps(cluster):
        async def download_unless_small(transfer, peer, stream, path):
            if transfer._replica.name == small.node_name:
                raise InjectedDiskError(errno.ENOSPC, f"no space for {path}")
            return await download(transfer, peer, stream, path)

        await create_sealed_run(cluster.machines[0])
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        others = [machine for machine in cluster.machines if machine not in holders]
        small, download = others.pop(small_index), ArchiveTransfer._download_archive
        monkeypatch.setattr(ArchiveTransfer, "_download_archive", download_unless_small)
        for is_draining in (True, False) if has_joined_later else ():
            await set_draining(holders[1], small.node_name, is_draining)
            await asyncio.sleep(30)
        assert not (await get_cluster_status(holders[1])).problems
        await drain_node(cluster, holders[0])
        await asyncio.sleep(30)
        run = get_stored_run(cluster)
        assert {*run.primary_stream.replicas} == {item.node_name for item in holders[1:] + others}
        await asyncio.sleep(30)
        assert get_stored_run(cluster) == run
        assert not (await get_cluster_status(holders[1])).problems

    simulate(steps, node_count=5)


def test_node_that_has_copied_an_archive_does_not_report_it_as_missing(monkeypatch):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
        [target] = {*cluster.machines} - {*holders}
        await stop_cleanly(holders[2:])  # so the move waits after the copy
        await set_draining(holders[1], holders[0].node_name, True)
        await asyncio.sleep(30)
        assert list_paths(target, ".archive")
        nodes = (await get_cluster_status(target)).nodes
        assert [node.replica.missing_archive_count for node in nodes if node.replica] == [0] * 3
        assert not warnings

    warnings = []
    monkeypatch.setattr(
        run_reconciler.logger, "warning", lambda *arguments: warnings.append(arguments)
    )
    simulate(steps, node_count=4)

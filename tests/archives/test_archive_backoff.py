"""When a failed archive is retried, and when it is logged as missing."""

import asyncio
import errno

import pytest

from forkline.archives.archive_transfer import ArchiveTransfer
from forkline.errors import UnavailableError
from forkline.reconciliation import run_reconciler
from tests.simulator.disk import InjectedDiskError
from tests.simulator.steps import list_paths
from tests.simulator.unchecked_steps import create_sealed_run, set_draining, simulate

FREE_BYTES = 2**25


async def move_archive(cluster):
    """Drain a replica of a sealed run, and return whether the fourth node gets the archive."""
    await create_sealed_run(cluster.machines[0])
    holders = [machine for machine in cluster.machines if list_paths(machine, ".archive")]
    [target] = {*cluster.machines} - {*holders}
    target.file_system.free_bytes = FREE_BYTES
    await set_draining(holders[1], holders[0].node_name, True)
    await asyncio.sleep(30)
    return bool(list_paths(target, ".archive"))


@pytest.mark.parametrize(
    ("partial_bytes", "failure_count", "expected_attempt_count"),
    [(0, 1, 2), (0, 3, 2), (FREE_BYTES, 3, 1)],
    ids=["space_freed_by_another_writer", "quota", "oversized_archive"],
)
def test_archive_is_retried_once_if_its_size_does_not_explain_the_failure(
    monkeypatch, partial_bytes, failure_count, expected_attempt_count
):
    async def fail_or_download(transfer, peer, stream, path):
        if is_new_replica := transfer._replica.name not in stream.epochs:
            attempted_paths.append(path)
        if not is_new_replica or len(attempted_paths) > failure_count:
            return await download(transfer, peer, stream, path)
        if partial_bytes:
            transfer._archives.disk.write(path, 0, [bytes(partial_bytes)])
        raise InjectedDiskError(errno.ENOSPC, f"no space for {path}")

    async def steps(cluster):
        assert await move_archive(cluster) == (expected_attempt_count > failure_count)
        assert len(attempted_paths) == expected_attempt_count

    download, attempted_paths = ArchiveTransfer._download_archive, []
    monkeypatch.setattr(ArchiveTransfer, "_download_archive", fail_or_download)
    simulate(steps, node_count=4)


@pytest.mark.parametrize(
    ("owner", "method_name", "expected_warning_count"),
    [
        (run_reconciler.RunReconciler, "_read_pending_run", 0),
        (ArchiveTransfer, "_download_archive", 1),
    ],
)
def test_archive_is_logged_as_missing_only_after_its_copy_has_failed(
    monkeypatch, owner, method_name, expected_warning_count
):
    async def fail_once_on_new_replica(instance, *arguments):
        replica = instance._replica
        if not (failed_nodes or replica.archives.sizes or replica.store.streams):
            failed_nodes.append(replica.name)
            raise UnavailableError("injected timeout")
        return await method(instance, *arguments)

    async def steps(cluster):
        assert await move_archive(cluster)
        assert failed_nodes
        assert len(warnings) == expected_warning_count

    method, failed_nodes, warnings = getattr(owner, method_name), [], []
    monkeypatch.setattr(owner, method_name, fail_once_on_new_replica)
    monkeypatch.setattr(
        run_reconciler.logger, "warning", lambda *arguments: warnings.append(arguments)
    )
    simulate(steps, node_count=4)

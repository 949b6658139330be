"""After a power loss, the markers tell restored files from current ones, whatever their times."""

import asyncio
import errno
import shutil
import subprocess
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from forkline.node.linux_host import LinuxHost
from forkline.replication.checkpoints import Checkpointer
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.local_checkpoint import LocalCheckpoint, declare_current
from forkline.storage.disk import Inode, LocalDisk
from forkline.storage.identity import IDENTITY_PATH
from tests.storage.test_batch_store import build_batch, open_store

RESTORE_COMMANDS = [
    "cp -a ../old/. .",
    "cp ../old/log/* log",
    "cp ../old/checkpoint.* . && cp ../old/log/* log",
    # As rsync --inplace --delete --checksum does, which leaves identity.json alone.
    "rm log/* markers/* && cp -r ../old/log ../old/markers ../old/checkpoint.* .",
]


async def run_epoch(directory, batch_count, copied_count, has_later_vote):
    """Commit the batches one at a time, and copy the directory after `copied_count` of them."""
    async with open_store(directory) as (store, _):
        (directory / IDENTITY_PATH).write_text("{}")
        host, local = LinuxHost(str(directory)), LocalCheckpoint(store.log.disk)
        await local.load(host)
        process = replace(host.identify_process(), restored_at_ns=1)  # every ctime is suspect
        checkpoint = Checkpoint(epoch=1, directory_id="d", process=process, last_segment_number=0)
        await local.begin_epoch(checkpoint, host.commit_memory, 0)
        Checkpointer(Mock(), store.log, Mock(plan_history=lambda: None), checkpoint, local)
        for count in range(batch_count + 1):
            if count:
                store.add(build_batch("x#0", count))
                await store.log.flush()
            if count == copied_count:
                shutil.copytree(directory, directory.with_name("old"))
        if has_later_vote:
            await local.record_witness_write(1)


async def is_disk_current(directory):
    async with open_store(directory) as (store, _):
        local = LocalCheckpoint(store.log.disk)
        await local.load(LinuxHost(str(directory)))
        return local.is_log_intact(store.log.replayed_segments)


def is_current_after(command, root, batch_count=9, copied_count=8, has_later_vote=False):
    """A segment has six batches."""
    asyncio.run(run_epoch(root / "node", batch_count, copied_count, has_later_vote))
    subprocess.run(["sh", "-c", command], cwd=root / "node", check=True)
    [verdict] = {asyncio.run(is_disk_current(root / "node")) for _ in range(2)}  # a start can fail
    return verdict


@pytest.mark.parametrize("command", RESTORE_COMMANDS)
@pytest.mark.parametrize(("batch_count", "copied_count"), [(2, 1), (8, 5), (9, 8), (20, 3)])
def test_restore_that_loses_a_commit_is_detected(tmp_path, command, batch_count, copied_count):
    assert not is_current_after(command, tmp_path, batch_count, copied_count)


@pytest.mark.parametrize("command", [RESTORE_COMMANDS[0], *RESTORE_COMMANDS[2:]])
def test_restore_that_loses_only_a_vote_is_detected(tmp_path, command):
    assert not is_current_after(command, tmp_path, copied_count=9, has_later_vote=True)


@pytest.mark.usefixtures("require_inode_generations")
@pytest.mark.parametrize("command", ["chmod -R g+r .", "cp -al . ../links", "cp -a ../old/. ."])
@pytest.mark.parametrize("batch_count", [0, 6, 9])
def test_current_files_count_as_current(tmp_path, command, batch_count):
    assert is_current_after(command, tmp_path, batch_count, batch_count)


@pytest.mark.usefixtures("require_inode_generations")
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("copied_count", "has_later_vote", "is_full"),
    [(8, False, False), (2, False, False), (9, True, False), (8, False, True)],
)
def test_restore_with_hard_linked_markers_is_detected(
    tmp_path, monkeypatch, is_restored, copied_count, has_later_vote, is_full
):
    def copy_directory(source, target):
        subprocess.run(["cp", "-a", source, target], check=True)
        shutil.rmtree(target / "markers")
        subprocess.run(["cp", "-al", source / "markers", target], check=True)

    def write_unless_full(disk, path, *arguments):
        if is_full and path.startswith("markers/") and (tmp_path / "old").exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write(disk, path, *arguments)

    write = LocalDisk.write
    monkeypatch.setattr(LocalDisk, "write", write_unless_full)
    monkeypatch.setattr(shutil, "copytree", copy_directory)
    command = "rm -r markers && cp -al ../old/markers . && "
    command += "cp -a ../old/log ../old/checkpoint.* ../old/identity.json ."
    is_current = is_current_after(
        command if is_restored else "true", tmp_path, 9, copied_count, has_later_vote
    )
    # Without a marker, the ctimes decide, and `run_epoch` makes every one of them suspect.
    assert is_current == (not is_restored and not is_full)


def test_marker_with_a_reusable_inode_proves_nothing(tmp_path, monkeypatch):
    identify_inode = LocalDisk.identify_inode

    def reuse_marker_inode(disk, path):
        return Inode(1, b"") if path.startswith("markers/") else identify_inode(disk, path)

    monkeypatch.setattr(LocalDisk, "identify_inode", reuse_marker_inode)
    assert not is_current_after(RESTORE_COMMANDS[-1], tmp_path)


def test_marker_that_a_full_disk_cannot_rename_proves_nothing(tmp_path, monkeypatch):
    rename = LocalDisk.rename

    def rename_until_copied(disk, source, target):
        if (tmp_path / "old").exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        rename(disk, source, target)

    monkeypatch.setattr(LocalDisk, "rename", rename_until_copied)
    assert not is_current_after(RESTORE_COMMANDS[0], tmp_path)


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(
    "command", ["chmod -R g+r .", 'chown -R "$(id -u)" .', "cp -al . ../links"]
)
def test_attribute_change_without_inode_generations_needs_a_declaration(
    tmp_path, monkeypatch, command, is_declared
):
    def omit_generation(disk, path):
        return identify_inode(disk, path)._replace(generation=b"")

    identify_inode = LocalDisk.identify_inode
    monkeypatch.setattr(LocalDisk, "identify_inode", omit_generation)
    assert not is_current_after(command, tmp_path)
    if is_declared:
        declare_current(LocalDisk(str(tmp_path / "node")))
    assert asyncio.run(is_disk_current(tmp_path / "node")) == is_declared


def test_declaration_does_not_apply_to_a_copy_of_the_directory(tmp_path):
    asyncio.run(run_epoch(tmp_path / "node", 9, 8, has_later_vote=False))
    declare_current(LocalDisk(str(tmp_path / "node")))
    shutil.copytree(tmp_path / "node", tmp_path / "copy")
    assert not asyncio.run(is_disk_current(tmp_path / "copy"))

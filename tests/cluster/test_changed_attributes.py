"""chown, chmod and hard links set a file's ctime, as a restore in place does."""

import asyncio
import errno
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

import forkline
from forkline.node.linux_host import LinuxHost, remove_memory_files_on_exit
from forkline.replication.checkpoints import Checkpointer
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.local_checkpoint import SLOT_PATHS, LocalCheckpoint, decode_slot
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IDENTITY_PATH
from tests.cluster.helpers import assert_pools, wait_until
from tests.cluster.test_restored_files import RECORDS, run_shell, simulate_reboot, start_and_seal
from tests.storage.test_batch_store import build_batch, open_store, write_batches


def has_recorded_ctimes(node):
    ctime_ns = LinuxHost(str(node.data_directory)).identify_process().restored_at_ns
    slots = [decode_slot((node.data_directory / path).read_bytes()) for path in SLOT_PATHS]
    return any(slot and slot.observed_ctime_ns >= ctime_ns for slot in slots)


def create_run_with_records(cluster):
    with forkline.Client(cluster.urls) as client:
        client.create_run("x")
        client.submit_many("x", RECORDS)


@pytest.mark.parametrize(
    "command", ['chown -R "$(id -u)" .', "chmod -R g+r .", 'cp -al "$PWD" "$PWD.links"']
)
def test_attribute_change_before_a_power_loss_damages_no_disk(start_cluster, command):
    cluster = start_cluster()
    create_run_with_records(cluster)
    for node in cluster.nodes:
        run_shell(node, command)
    wait_until(lambda: all(map(has_recorded_ctimes, cluster.nodes)), "the ctimes are recorded")
    for node in cluster.nodes:
        node.kill()
        simulate_reboot(node)
    start_and_seal(cluster)


def test_attribute_change_after_a_clean_stop_without_the_store_damages_no_disk(start_cluster):
    cluster = start_cluster(1, metadata="etcd")
    create_run_with_records(cluster)
    [etcd], [node] = cluster.metadata.etcd_members, cluster.nodes
    etcd.kill()
    node.stop()
    run_shell(node, "chmod -R g+r .")
    simulate_reboot(node)
    etcd.start()
    start_and_seal(cluster)


@pytest.mark.usefixtures("require_inode_generations")
def test_attribute_change_after_a_power_loss_damages_no_disk(start_cluster):
    cluster = start_cluster()
    create_run_with_records(cluster)
    for node in cluster.nodes:
        node.kill()
        simulate_reboot(node)
        run_shell(node, 'chmod -R g+r . && chown -R "$(id -u)" . && cp -al "$PWD" "$PWD.links"')
    start_and_seal(cluster)


@pytest.mark.usefixtures("require_inode_generations")
def test_recovery_accepts_disks_after_a_clean_stop_chmod_and_reboot(start_cluster):
    cluster = start_cluster(1)
    create_run_with_records(cluster)
    [node] = cluster.nodes
    cluster.stop()
    simulate_reboot(node)
    run_shell(node, "chmod -R g+r .")
    shutil.rmtree(cluster.data_directory / "metadata")
    cluster = start_cluster(1, data_directory=cluster.data_directory, recover_metadata=True)
    with forkline.Client(cluster.urls) as client:
        assert_pools(client.seal("x"), RECORDS)


def test_restore_is_detected_on_a_full_disk(tmp_path, monkeypatch):
    (tmp_path / IDENTITY_PATH).write_text("{}")
    (tmp_path / "log").mkdir()
    process = LinuxHost(str(tmp_path)).identify_process()
    checkpoint = Checkpoint(epoch=1, directory_id="d", process=process)
    asyncio.run(LocalCheckpoint(LocalDisk(str(tmp_path))).write(checkpoint))
    (tmp_path / "log").rename(tmp_path / "log.new")
    (tmp_path / "log").mkdir()
    write_file = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
    monkeypatch.setattr("forkline.node.linux_host.write_file_atomically", write_file)
    local_checkpoint = LocalCheckpoint(LocalDisk(str(tmp_path)))
    asyncio.run(local_checkpoint.load(LinuxHost(str(tmp_path))))
    assert local_checkpoint.is_old_disk(1)


def test_only_the_memory_of_discarded_directories_is_removed(tmp_path):
    hosts = []
    for name in "discarded", "kept":
        (tmp_path / name).mkdir()
        (tmp_path / name / IDENTITY_PATH).write_text("{}")
        hosts.append(host := LinuxHost(str(tmp_path / name)))
        host.commit_memory.set_epoch(1)
    with remove_memory_files_on_exit(tmp_path / "discarded"):
        for host in hosts:
            host.publish_memory()
    assert [h.read_memory(h.identify_process().memory_name).get_epoch() for h in hosts] == [0, 1]


def test_attribute_change_is_stored_with_the_current_positions(tmp_path):
    """The periodic checkpoint may be waiting for the store, with positions that old files reach."""
    (tmp_path / IDENTITY_PATH).write_text("{}")
    process = LinuxHost(str(tmp_path)).identify_process()
    checkpoint = Checkpoint(epoch=1, directory_id="d", process=process)
    host = Mock(wait_for_attribute_change=AsyncMock(side_effect=[1, EOFError]))

    async def record_change():
        local = LocalCheckpoint(LocalDisk(str(tmp_path)))
        await local.write(checkpoint)
        await write_batches(tmp_path, [build_batch("x#0", 0)])
        async with open_store(tmp_path) as (store, _):
            streams = Mock(plan_history=Mock(return_value=None))
            checkpointer = Checkpointer(Mock(), store.log, streams, checkpoint, local)
            with pytest.raises(EOFError):
                await checkpointer.record_attribute_changes(host)
        assert not local.is_log_intact({})

    asyncio.run(record_change())

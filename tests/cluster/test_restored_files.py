"""Real nodes whose files are put back from a copy that reaches the store's checkpoint."""

import asyncio
import errno
import shutil
import signal
import subprocess
from unittest.mock import AsyncMock, Mock

import pytest

import forkline
from forkline.node.linux_host import MEMORY_DIRECTORY, LinuxHost, remove_memory_files_on_exit
from forkline.node.local_process import wait_until_ready
from forkline.replication.checkpoints import Checkpointer
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.local_checkpoint import SLOT_PATHS, LocalCheckpoint, decode_slot
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IDENTITY_PATH
from tests.cluster.helpers import assert_pools, generate_records, send_request, wait_until
from tests.storage.test_batch_store import build_batch, open_store, write_batches

RECORDS = generate_records(10)
# Each runs in the data directory. Like rsync -a --inplace, cp -a keeps the inode and the mtime.
RESTORE_COMMANDS = {
    "move": 'mv "$PWD" "$PWD.new" && mv "$PWD.old" "$PWD"',
    "overwrite": 'cp -r "$PWD.old/." .',
    "overwrite_with_times": 'cp -a "$PWD.old/." .',
    "overwrite_log": 'cp -a "$PWD.old"/log/* log',
    "replace_log": 'mv log "$PWD.new" && cp -r "$PWD.old/log" .',
    "extract_log": 'tar -C "$PWD.old" -c log | tar -x',
    "overwrite_log_without_times": 'cp "$PWD.old"/log/* log',
}


def run_shell(node, command):
    subprocess.run(["sh", "-c", command], cwd=node.data_directory, check=True)


def simulate_reboot(node):
    process = LinuxHost(str(node.data_directory)).identify_process()
    (MEMORY_DIRECTORY / process.memory_name).unlink()


def crash_majority_after_its_checkpoints(cluster):
    """Kill two nodes that have all of `RECORDS`. Their `.old` copies and the third have half."""
    [etcd], (*majority, third) = cluster.metadata.etcd_members, cluster.nodes
    with forkline.Client([majority[0].url]) as client:
        client.create_run("x")
        client.submit_many("x", RECORDS[:5])
        third.stop()
        etcd.kill()
        for node in majority:
            node.send_signal(signal.SIGSTOP)
            shutil.copytree(node.data_directory, f"{node.data_directory}.old")
            node.send_signal(signal.SIGCONT)
        client.submit_many("x", RECORDS[5:])
    for node in majority:
        node.kill()
    etcd.start()
    return majority


@pytest.mark.parametrize(
    ("method", "is_reboot"),
    [
        ("move", False),
        ("overwrite_log_without_times", False),
        ("move", True),
        ("overwrite", True),
        ("overwrite_log", True),
        ("overwrite_log_without_times", True),
        ("overwrite_with_times", True),
        ("replace_log", True),
        ("extract_log", True),
    ],
)
def test_majority_on_old_files_counts_as_damaged(start_cluster, method, is_reboot):
    cluster = start_cluster(metadata="etcd")
    for node in crash_majority_after_its_checkpoints(cluster):
        run_shell(node, RESTORE_COMMANDS[method])
        if is_reboot:
            simulate_reboot(node)
    for other in cluster.nodes:
        other.start()
    wait_until(lambda: node.is_ready() or node.has_damaged_majority(), "the disks are classified")
    assert node.has_damaged_majority()


@pytest.mark.parametrize(
    ("command", "is_reboot"),
    [
        ("true", True),
        ("chmod -R u+w .", False),
        ('mv "$PWD" "$PWD.new" && cp -a "$PWD.new" "$PWD"', False),
    ],
)
def test_majority_on_current_files_serves(start_cluster, command, is_reboot):
    cluster = start_cluster(metadata="etcd")
    for node in crash_majority_after_its_checkpoints(cluster):
        run_shell(node, command)
        if is_reboot:
            simulate_reboot(node)
    start_and_seal(cluster)


def test_directories_that_were_moved_after_a_clean_stop_survive_a_power_loss(start_cluster):
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        client.create_run("x")
        client.submit_many("x", RECORDS)
    for node in cluster.nodes:
        node.stop()
        run_shell(node, 'cp -a "$PWD" "$PWD.old" && ' + RESTORE_COMMANDS["move"])
        simulate_reboot(node)
    start_nodes(cluster)
    for node in cluster.nodes:
        node.kill()
        simulate_reboot(node)
    start_and_seal(cluster)


@pytest.mark.parametrize("is_reboot", [False, True])
def test_copy_of_a_cluster_over_its_newer_files_has_no_later_records(start_cluster, is_reboot):
    cluster = start_cluster()
    directory, old_directory = cluster.data_directory, f"{cluster.data_directory}.old"
    cluster.stop()
    subprocess.run(["cp", "-a", directory, old_directory], check=True)
    cluster = start_cluster(data_directory=directory)
    with forkline.Client(cluster.urls) as client:
        client.create_run("x")
        client.submit_many("x", generate_records(20)[10:])
    cluster.stop()
    shutil.rmtree(directory / "metadata")
    subprocess.run(["cp", "-a", f"{old_directory}/.", directory], check=True)
    for node in cluster.nodes if is_reboot else ():
        simulate_reboot(node)
    with forkline.Client(start_cluster(data_directory=directory).urls) as client:
        client.create_run("x")
        client.submit_many("x", RECORDS)
        assert_pools(client.seal("x"), RECORDS)


def start_nodes(cluster):
    for node in cluster.nodes:
        node.start()
    wait_until_ready(cluster.nodes)


def start_and_seal(cluster):
    start_nodes(cluster)
    assert not any(node.has_damaged_majority() for node in cluster.nodes)
    with forkline.Client(cluster.urls) as client:
        assert_pools(client.seal("x"), RECORDS)


def test_node_at_another_path_reaches_its_peers_before_it_votes(start_cluster):
    """The memory of the first path still marks the original directory as current."""
    cluster = start_cluster(node_arguments=["--request-timeout-seconds", "2"])
    moved, other, stopped = cluster.nodes
    for node in moved, stopped:
        node.stop()
    run_shell(moved, 'cp -a "$PWD" "$PWD.new"')
    moved.start(["--data-dir", f"{moved.data_directory}.new"])
    with forkline.Client([other.url]) as client:
        wait_until(lambda: client.get_cluster_status().nodes[0].replica, "the moved node answers")
        assert send_request(other, "PUT", "/v1/runs/x").status_code == 503
        stopped.start()
        client.create_run("x")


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

"""Real nodes whose files are put back from a copy that reaches the store's checkpoint."""

import shutil
import signal
import subprocess

import pytest

import forkline
from forkline.node.linux_host import MEMORY_DIRECTORY, LinuxHost
from forkline.node.local_process import wait_until_ready
from tests.cluster.helpers import assert_pools, generate_records, send_request, wait_until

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
    """The memory of the first path still vouches for the original directory."""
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

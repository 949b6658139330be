"""Gates and backups respect the marks that `--allow-missing-nodes` leaves on a sealed run."""

import shutil

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.node.local_process import wait_until_ready
from tests.backup.helpers import create_run
from tests.cli.edited_runs import restore_edited_run
from tests.cluster.helpers import count_archives, list_archives, wait_until

WORSE_RECORDS = [
    {
        "worker_id": f"w{index}",
        "estimate": -100 - index / 100,
        "precision": 100,
        "sample_count": 10,
        "evidence": [f"other-{index}"],
    }
    for index in range(20)
]


def test_gates_refuse_a_sealed_run_with_lost_disks(open_client, run_command, tmp_path):
    client = restore_edited_run(open_client, tmp_path, "a", lost_disks=["n0", "n1"])
    assert client.get_run("a").is_incomplete
    assert not client.get_result("a").lost_disks
    url_option = f"--url={client.urls[0]}"
    run_command("runs", "export", "a", "-o", "a.jsonl", url_option)
    write_backup(client, tmp_path / "second")
    [archive_path] = (tmp_path / "second").rglob("*.archive")
    for source in "a", "a.jsonl", archive_path:
        gate = "check", source, "--at-least=0", url_option
        assert "lost disks" in run_command(*gate, exit_code=4).stderr
        run_command(*gate, "--allow-incomplete")
    create_run(client, "worse", WORSE_RECORDS)
    assert "lost disks of n0, n1" in client.compare("a", "worse").verdict_reason


def test_gates_refuse_a_sealed_run_after_the_loss_of_its_late_records_is_accepted(
    start_cluster, run_command, tmp_path
):
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_run(client, "a")
        wait_until(lambda: count_archives(cluster) == [1] * 3)
        sealed_paths = {path for node in cluster.nodes for path in list_archives(node)}
        with pytest.raises(forkline.RunSealedError):
            client.submit_many("a", WORSE_RECORDS)
        wait_until(lambda: count_archives(cluster) == [2] * 3)
        # A node rebuilds a deleted archive while its log has the batches, and then keeps those.
        log_directories = [node.data_directory / "log" for node in cluster.nodes]
        wait_until(lambda: not any(list(x.glob("*.segment")) for x in log_directories))
        for node in cluster.nodes:
            for path in {*list_archives(node)} - sealed_paths:
                path.unlink()
        wait_until(lambda: client.accept_losses(all_runs=True) == ["a"])
        assert not write_backup(client, tmp_path / "backup").failures
    [archive_path] = (tmp_path / "backup").rglob("*.archive")
    for source in "a", archive_path:
        gate = "check", source, "--at-least=0", f"--url={cluster.urls[0]}"
        assert "lost disks" in run_command(*gate, exit_code=4).stderr
        run_command(*gate, "--allow-incomplete")


def test_retention_keeps_a_pinned_run_after_a_forced_recovery_and_a_restore(
    start_cluster, open_client, tmp_path
):
    cluster = start_cluster(metadata="etcd")
    [etcd], (first, second, third) = cluster.metadata.etcd_members, cluster.nodes
    with forkline.Client([first.url]) as client:
        create_run(client, "a")
        wait_until(lambda: all(map(list_archives, cluster.nodes)), "every node has the archive")
        third.stop()
        client.pin_run("a")
    for process in first, second, third, etcd:
        process.kill()
    for process in first, second, etcd:
        shutil.rmtree(process.data_directory)
    etcd.start()
    wait_until_ready([etcd])
    for node in cluster.nodes:
        node.start(["--recover-metadata", "--allow-missing-nodes"])
    wait_until_ready(cluster.nodes)
    with forkline.Client(cluster.urls) as client:
        assert not write_backup(client, tmp_path).failures
    target = open_client("--retention-seconds", "1")
    assert not restore_backup(target, tmp_path).restore_errors
    for run_id in "marker-1", "marker-2":  # a whole pass of retention ends between their deletions
        create_run(target, run_id, is_sealed=False, expected_workers=1, auto_seal=True)
        wait_until(lambda prefix=run_id: list(target.list_runs("deleted", prefix=prefix)))
    run = target.get_run("a")
    assert (run.state, run.is_pinned, run.may_lack_pin) == ("sealed", False, True)
    target.unpin_run("a")
    wait_until(lambda: list(target.list_runs("deleted", prefix="a")))

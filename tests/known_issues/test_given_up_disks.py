"""What no remaining disk can tell after `--allow-missing-nodes`."""

import shutil

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.cli import main
from forkline.node.local_process import wait_until_ready
from tests.cli.test_interrupted_restore import create_run
from tests.cluster.helpers import list_archives, wait_until
from tests.known_issues.edited_runs import restore_edited_run
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_forced_recoveries import (
    create_open_run,
    recover_without_others,
    replace_disks,
)
from tests.simulator.test_recovery_faults import seal_run
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_result,
    simulate,
)


@xfail_with_trigger("a deletion is lost with etcd and all disks that stored it")
def test_run_stays_deleted_after_a_forced_recovery(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        (third if has_trigger else second).kill_node()
        await delete_run(first)
        await recover_without_others(cluster, [third])
        await replace_disks(cluster, [first, second])
        outcome = await get_outcome(get_result(third))
        assert_correct(outcome.startswith("run_deleted"), outcome)

    simulate(steps)


@xfail_with_trigger("a rebooted machine cannot prove that its disk is current")
def test_complete_run_has_no_lost_disks_after_a_minority_was_given_up(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_open_run(first)
        if has_trigger:
            second.lose_power()
        await recover_without_others(cluster, [second, third])
        await replace_disks(cluster, [first])
        document = await seal_run(third)
        assert document.record_count == 5
        assert_correct(not document.lost_disks, document.lost_disks)

    simulate(steps)


@xfail_with_trigger("a gate on a run reads lost_disks from its result, not from its description")
def test_gate_refuses_a_sealed_run_with_lost_disks(open_client, run_command, tmp_path, has_trigger):
    client = restore_edited_run(open_client, tmp_path, "a", lost_disks=["n0", "n1"])
    assert client.get_run("a").lost_disks
    url_option = f"--url={client.urls[0]}"
    run_command("runs", "export", "a", "-o", "a.jsonl", url_option)
    with pytest.raises(SystemExit) as raised:
        main(["check", "a" if has_trigger else "a.jsonl", "--at-least=0", url_option])
    assert raised.value.code in (None, 0, 4)
    assert_correct(raised.value.code == 4, "the gate passed")


@xfail_with_trigger("a backup does not record that a run may have lost its pin")
def test_retention_keeps_a_pinned_run_after_a_forced_recovery_and_a_restore(
    start_cluster, open_client, tmp_path, has_trigger
):
    cluster = start_cluster(metadata="etcd")
    [etcd], (first, second, third) = cluster.metadata.etcd_members, cluster.nodes
    with forkline.Client([first.url]) as client:
        create_run(client, "a")
        wait_until(lambda: all(map(list_archives, cluster.nodes)), "every node has the archive")
        (third if has_trigger else second).stop()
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
    assert_correct(not list(target.list_runs("deleted", prefix="a")), "retention deleted the run")
    assert target.get_run("a").state == "sealed"

"""A majority of nodes on old copies of their files seals no run without its last records."""

import forkline
from tests.cluster.helpers import wait_until
from tests.cluster.test_restored_files import (
    RECORDS,
    RESTORE_COMMANDS,
    crash_majority_after_its_checkpoints,
    run_shell,
    simulate_reboot,
)
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.test_replaced_disks import assert_seal_is_complete_or_refused
from tests.simulator.host import SimulatedHost
from tests.simulator.test_rolled_back_disks import roll_back_majority
from tests.simulator.unchecked_steps import simulate


@xfail_with_trigger("a copy in place that does not preserve the mtime looks like a write")
def test_seal_omits_no_record_after_old_logs_are_copied_back_across_a_reboot(
    start_cluster, has_trigger
):
    cluster = start_cluster(metadata="etcd")
    method = "overwrite_log_without_times" if has_trigger else "overwrite_log"
    for node in crash_majority_after_its_checkpoints(cluster):
        run_shell(node, RESTORE_COMMANDS[method])
        simulate_reboot(node)
    for other in cluster.nodes:
        other.start()
    wait_until(lambda: node.is_ready() or node.has_damaged_majority(), "the disks are classified")
    if not node.has_damaged_majority():
        with forkline.Client(cluster.urls) as client:
            record_count = client.seal("x").record_count
        assert_correct(record_count == len(RECORDS), record_count)


@xfail_with_trigger("a process of 0.3.0 left no CommitMemory with which to compare a copy")
def test_seal_omits_no_record_after_an_upgrade_on_old_file_copies(monkeypatch, has_trigger):
    async def steps(cluster):
        monkeypatch.undo()  # later processes are of this release
        await roll_back_majority(cluster, is_block_copy=False, is_reboot=False)
        await assert_seal_is_complete_or_refused(cluster.machines[2], 10, may_refuse=True)

    if has_trigger:
        monkeypatch.setattr(SimulatedHost, "_derive_memory_name", lambda self: "")
        monkeypatch.setattr(SimulatedHost, "publish_memory", lambda self: None)
    simulate(steps)

"""Current files do not count as a copy."""

from tests.cluster.helpers import wait_until
from tests.cluster.test_changed_attributes import create_run_with_records
from tests.cluster.test_restored_files import run_shell, simulate_reboot
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("chmod sets the ctimes as a restore in place does")
def test_chmod_between_a_power_loss_and_the_start_damages_no_disk(start_cluster, has_trigger):
    cluster = start_cluster(1)
    create_run_with_records(cluster)
    [node] = cluster.nodes
    node.kill()
    simulate_reboot(node)
    if has_trigger:
        run_shell(node, "chmod -R g+r .")
    node.start()
    wait_until(lambda: node.is_ready() or node.has_damaged_majority(), "the disk is classified")
    assert_correct(not node.has_damaged_majority(), "the disk counts as damaged")

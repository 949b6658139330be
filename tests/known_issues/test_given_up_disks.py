"""What no remaining disk can tell after `--allow-missing-nodes`."""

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

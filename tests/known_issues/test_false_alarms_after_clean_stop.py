"""Complete directories from a clean stop count as neither old nor damaged."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_forced_recoveries import create_open_run
from tests.simulator.test_old_disks import copy_volume
from tests.simulator.test_recovery_faults import seal_run, start_machines
from tests.simulator.unchecked_steps import get_outcome, simulate, stop_cleanly


@xfail_with_trigger("only a node whose machine remembers a later epoch registers as restored")
def test_copy_of_a_cluster_serves_after_only_a_majority_has_run_again(has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_open_run(first)
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        volumes = [copy_volume(machine, is_block_copy=False) for machine in cluster.machines]
        await start_machines(cluster.machines[: 2 if has_trigger else 3])
        for machine, volume in zip(cluster.machines, volumes, strict=True):
            machine.kill_node()
            machine.file_system.mount_volume(volume)
        cluster.replace_store(image)
        await start_machines(cluster.machines)
        outcome = await get_outcome(seal_run(first))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)

"""A single node cannot grow to three at replication factor 3 if each start awaits readiness."""

import asyncio

from msgspec.structs import replace

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator import progress
from tests.simulator.readiness_checks import is_node_ready
from tests.simulator.script import Script, run_script
from tests.simulator.unchecked_steps import restart_with_settings

START_TIMEOUT_SECONDS = 25


@xfail_with_trigger("with fewer members than the replication factor, a deficit never ends")
def test_cluster_grows_if_each_start_awaits_readiness(has_trigger):
    """The control adds the nodes with replication factor 1, and raises the factor afterwards."""

    async def steps(script: Script) -> None:
        cluster, outcomes = script.cluster, []
        if has_trigger:
            await restart_with_settings(cluster.machines, replication_factor=3)
        for index in range(3):
            if index:
                machine = cluster.add_machine(f"n{index}")
                machine.settings = replace(cluster.machines[0].settings, name=machine.node_name)
                machine.start()
            await asyncio.sleep(START_TIMEOUT_SECONDS)
            outcomes.append(await is_node_ready(cluster, cluster.machines[index]))
        for machine in () if has_trigger else cluster.machines:
            await restart_with_settings([machine], replication_factor=3)
            await asyncio.sleep(START_TIMEOUT_SECONDS)
            outcomes.append(await is_node_ready(cluster, machine))
        await progress.wait_for_status(cluster)
        assert_correct(all(outcomes), outcomes)

    run_script(steps, 1, 1)

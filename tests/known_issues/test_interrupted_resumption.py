"""A resumed replica erases its image before its ordinary start, which needs the store."""

import asyncio

from forkline.service.background import replica_node
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.replication.recovery.test_resumption import begin_outage, restart_replica
from tests.service.background.test_node_replacer import heal_network
from tests.simulator.steps import submit_records
from tests.simulator.unchecked_steps import disconnect_store, simulate


@xfail_with_trigger("a replica waits only for a limited time before it takes its turn")
def test_run_is_served_if_the_store_fails_again_during_the_next_start(has_trigger, monkeypatch):
    begin_epoch = replica_node.begin_epoch

    async def steps(cluster):
        async def begin_without_store(context, *arguments):
            disconnect_store(cluster, [cluster.nodes[context.settings.name]] * has_trigger)
            return await begin_epoch(context, *arguments)

        *resumed_machines, third = cluster.machines
        await begin_outage(cluster)
        for machine in resumed_machines:
            await restart_replica(machine)
        monkeypatch.setattr(replica_node, "begin_epoch", begin_without_store)
        heal_network(cluster)
        await asyncio.sleep(30)
        with expect_no_error():
            await submit_records(third, [1])

    simulate(steps)

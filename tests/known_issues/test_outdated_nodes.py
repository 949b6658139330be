"""An old host evicts its replacement."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.faults import list_process_names
from tests.simulator.steps import (
    start_machines,
)
from tests.simulator.unchecked_steps import block_messages, simulate


@xfail_with_trigger("a holder of the name that cannot be probed is taken for dead")
@pytest.mark.parametrize("cause", ["same_dns_name", "revoked_secret"])
def test_old_host_that_boots_does_not_evict_its_replacement(cause, has_trigger):
    async def steps(cluster):
        old = cluster.machines[0]
        old.lose_power()
        successor = cluster.add_machine(old.node_name)
        await start_machines([successor])
        replica_loop = successor.replica_loop
        assert successor.has_recovered()
        if has_trigger and cause == "same_dns_name":
            old._node = replace(old._node, addresses=successor._node.addresses)
        elif has_trigger:  # It still reaches etcd, and no peer accepts it.
            block_messages(cluster, [old.replica_name], list_process_names(cluster.nodes.values()))
        old.start_processes()
        await asyncio.sleep(5)
        assert_correct(successor.replica_loop is replica_loop, "the replacement has exited")

    simulate(steps)

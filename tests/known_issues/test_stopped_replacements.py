"""A replaced host that starts while its replacement is stopped takes the node's name back."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.replication.recovery.test_holder_probe import replace_machine
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@xfail_with_trigger("a replacement that has stopped cleanly, as in an upgrade, frees its name")
def test_replacement_starts_again_beside_its_old_host(has_trigger):
    async def steps(cluster):
        old, successor = await replace_machine(cluster)
        await stop_cleanly([successor])
        if has_trigger:
            cluster.nodes[old.node_name] = old
            old.start_processes()
        await asyncio.sleep(8)
        successor.start_processes()
        await asyncio.sleep(8)
        [holder] = (x for x in (old, successor) if x.list_loops() and x.has_recovered())
        assert_correct(holder is successor, "the old host has the name")

    simulate(steps)

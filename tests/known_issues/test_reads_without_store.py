"""While the store is down, a read of an open run depends on the ingress that receives it."""

from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.replication.recovery.test_resumption import begin_outage
from tests.simulator.unchecked_steps import get_result, simulate


@xfail_with_trigger("only the store tells an ingress that a run which it has not seen is open")
def test_open_run_is_read_at_every_node_while_the_store_is_down(has_trigger):
    async def steps(cluster):
        await begin_outage(cluster)  # The first machine has created the run.
        with expect_no_error():
            await get_result(cluster.machines[int(has_trigger)])

    simulate(steps)

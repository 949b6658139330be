"""Requests that are repeated after an accepted loss."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.script import RECORD, run_script
from tests.simulator.test_damage import empty_disks
from tests.simulator.test_lost_streams import SETTLING_SECONDS, accept_all_losses


@xfail_with_trigger("only the active runs are searched for earlier acceptances")
def test_repeated_acceptance_names_a_run_that_was_archived_since(has_trigger):
    async def steps(script):
        client, (*lost_machines, machine) = script.client, script.list_replicas()
        await empty_disks(lost_machines)
        assert await accept_all_losses(script, machine) == [client.run_id]
        await asyncio.sleep(SETTLING_SECONDS)
        assert await client.submit(machine, [RECORD]) == "ok"
        if has_trigger:
            assert await client.seal(machine, allow_incomplete=True) == "ok"
        await asyncio.sleep(SETTLING_SECONDS)
        run_ids = await accept_all_losses(script, machine)
        assert_correct(run_ids == [client.run_id], run_ids)

    run_script(steps)

"""Readiness beside a sealed run whose archives are all lost, while one log has a part of it."""

import asyncio

from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.reconciliation.test_deficits import acknowledge_without
from tests.simulator.checker import PromiseViolationError
from tests.simulator.disk_steps import empty_disks
from tests.simulator.readiness_checks import are_members_ready
from tests.simulator.script import run_script


@xfail_with_trigger("the batches of an archived stream count as no copy")
def test_members_are_unready_while_one_log_has_the_remains_of_a_lost_archive(has_trigger):
    async def steps(script):
        lagging, *holders = script.list_replicas()
        await acknowledge_without(script, lagging, holders[0])
        assert await script.client.seal(holders[0]) == "ok"
        await asyncio.sleep(3)
        if has_trigger:
            await empty_disks(holders)
            await script.client.accept_loss(lagging)
        with expect_no_error(PromiseViolationError):
            for _ in range(30):
                await are_members_ready(script.cluster)
                await asyncio.sleep(1)

    run_script(steps)

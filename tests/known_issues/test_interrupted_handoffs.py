"""A handoff whose target loses its quorum stops its slots, although their old group could serve."""

import asyncio
from unittest import mock

from forkline.replication.witness.handoff import Handoffs
from forkline.schema import RunConfig
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.home_steps import list_groups
from tests.simulator.script import Script, run_script
from tests.simulator.steps import call_ingress


@xfail_with_trigger("a handoff that has begun cannot be abandoned")
def test_old_group_serves_if_the_target_loses_its_quorum(has_trigger):
    """In the control, the two nodes fail before the handoff begins."""
    outcomes = []

    async def steps(script: Script) -> None:
        cluster, is_resumed = script.cluster, False
        assert await script.client.delete_run(cluster.machines[0]) == "ok"
        [(first, machine, last)] = list_groups(cluster)
        spare = next(m for m in cluster.machines if m not in (first, machine, last))
        lost_machines = [first, spare]  # with `machine`, they are the target
        transfer_slots = Handoffs._transfer_slots

        async def transfer_after_failure(*arguments):
            while not is_resumed:
                await asyncio.sleep(0.1)
            await transfer_slots(*arguments)

        with mock.patch.object(Handoffs, "_transfer_slots", transfer_after_failure):
            for lost_machine in () if has_trigger else lost_machines:
                lost_machine.lose_power()
            await call_ingress(machine, lambda i: i.cluster.set_draining(last.node_name, True))
            await asyncio.sleep(5)
            for lost_machine in lost_machines if has_trigger else ():
                lost_machine.lose_power()
            is_resumed = True
        await asyncio.sleep(30)
        outcomes.append(await RunClient(cluster, "new", RunConfig()).get_run(machine))
        for lost_machine in lost_machines:
            await script.restart(lost_machine)
        await progress.wait_for_status(cluster)

    run_script(steps, node_count=5)
    assert_correct(outcomes == ["run_not_found"], outcomes)

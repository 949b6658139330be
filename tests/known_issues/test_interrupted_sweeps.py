"""An intact disk whose node restarts while it compares all runs with the metadata store."""

import asyncio
from unittest import mock

from forkline.errors import UnavailableError
from forkline.replication.witness.store_witness import Witness
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.script import run_script
from tests.simulator.steps import call_ingress


@xfail_with_trigger("a missing notification cursor is replaced by one that is ahead of the disk")
def test_restart_during_a_sweep_leaves_an_intact_disk_complete(has_trigger):
    async def steps(script):
        machine = script.cluster.machines[0]

        def invalidate_cursor(ingress):
            return ingress.runs._context.registry.invalidate_notification_cursor(machine.node_name)

        with (
            mock.patch.object(Witness, "iterate_and_record_runs", side_effect=UnavailableError("")),
            mock.patch.object(Witness, "mark_incomplete") as mark_incomplete,
        ):
            if has_trigger:
                await call_ingress(machine, invalidate_cursor)
            await asyncio.sleep(1)
            await script.restart(machine)
            await asyncio.sleep(1)
        assert_correct(not mark_incomplete.called, "the intact disk counts as incomplete")

    run_script(steps)

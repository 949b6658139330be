"""What a node's notification cursor proves about its disk, after the cursor has been replaced."""

import asyncio
from unittest import mock

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.model import NotificationCursor, decode_value
from forkline.metadata.registry import CURSORS_PREFIX
from forkline.replication.witness.store_witness import Witness
from tests.simulator.script import run_script
from tests.simulator.steps import call_ingress


async def delete_cursor(script, machine, has_notification):
    """Delete the cursor as an upgrade does, or without a notification, as a removal does."""

    async def delete(ingress):
        registry, name = ingress.runs._context.registry, machine.node_name
        if has_notification:
            await registry.invalidate_notification_cursor(name)
        else:
            _, revision = await registry.read_notification_cursor(name)
            assert await registry.commit_notification_cursor(name, None, revision)

    await call_ingress(machine, delete)
    if not has_notification:
        await script.restart(machine)
    await asyncio.sleep(1)


@pytest.mark.parametrize("has_notification", [False, True])
def test_restart_during_a_sweep_leaves_an_intact_disk_complete(has_notification):
    async def steps(script):
        machine = script.cluster.machines[0]
        with (
            mock.patch.object(
                Witness, "iterate_and_record_runs", side_effect=UnavailableError("")
            ) as sweep,
            mock.patch.object(Witness, "mark_incomplete") as mark_incomplete,
        ):
            await delete_cursor(script, machine, has_notification)
            await script.restart(machine)
            sweep.reset_mock()
            await asyncio.sleep(1)
        assert not mark_incomplete.called
        assert sweep.called

        await asyncio.sleep(2)
        entry = script.cluster.metadata.entries[CURSORS_PREFIX + machine.node_name]
        assert not decode_value(entry.value, NotificationCursor).awaits_sweep

    run_script(steps)

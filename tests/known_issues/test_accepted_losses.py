"""Requests that are repeated after an accepted loss."""

import asyncio
from unittest import mock

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.errors import ConflictError
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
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


@xfail_with_trigger("a run whose roster was given up is restored without its roster_digest")
def test_restored_run_accepts_its_original_creation(start_cluster, tmp_path, has_trigger):
    with forkline.Client(start_cluster(1).urls) as client:
        client.create_run("x", roster=["a"])
        error = ConflictError("the roster was given up") if has_trigger else None
        with mock.patch.object(client, "get_roster", return_value=["a"], side_effect=error):
            write_backup(client, tmp_path / "backup")
    with forkline.Client(start_cluster(1).urls) as client:
        assert restore_backup(client, tmp_path / "backup").run_counts == {"open": 1}
        with expect_no_error():
            client.create_run("x", roster=["a"])

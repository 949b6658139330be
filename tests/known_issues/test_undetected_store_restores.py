"""A restore of the metadata store undoes no confirmed change."""

import asyncio
from contextlib import suppress
from unittest import mock

from forkline.errors import UnavailableError
from forkline.replication.witness import token_chain
from forkline.schema import RunFilter
from forkline.service.request_guard import MAX_LOGGED_KEYS
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_deletions import create_run_outside_home
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    recover_store,
    remove_node,
    start_machines,
    submit_records,
)
from tests.simulator.test_restored_sealed_runs import edit_labels, restore_before_change
from tests.simulator.test_token_chain import create_earlier_runs, lose_change
from tests.simulator.unchecked_steps import (
    delete_run,
    get_outcome,
    get_run,
    pin_run,
    simulate,
)


@xfail_with_trigger("a list skips the uncovered copies while MAX_AUDITED_COPIES await a token")
def test_list_lacks_no_pin_during_a_backlog_of_uncovered_copies(monkeypatch, has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        with mock.patch.object(token_chain.TokenChain, "cover_copies"):
            await create_run(first, "lost")
            await create_earlier_runs(cluster)
            await lose_change(cluster, pin_run, delay_seconds=3)
            try:
                page = await call_ingress(first, lambda i: i.runs.list_runs(RunFilter(), 99, None))
            except UnavailableError:
                assert not cluster.metadata.is_in_order()
            else:
                [run] = [run for run in page.runs if run.run_id == "lost"]
                assert_correct(run.is_pinned, run)

    if has_trigger:
        monkeypatch.setattr(token_chain, "MAX_AUDITED_COPIES", 5)
    simulate(steps)


@xfail_with_trigger("a fork of a run's labels shows only in its last MAX_LOGGED_KEYS requests")
def test_many_refused_label_edits_undo_no_confirmed_one(has_trigger):
    async def set_attempt_label(machine, value):
        await call_ingress(machine, lambda i: i.runs.edit_labels(RUN_ID, {"attempt": value}))

    async def steps(cluster):
        outdated = cluster.machines[0]
        await restore_before_change(cluster, outdated, edit_labels)
        await start_machines([outdated])
        for index in range(MAX_LOGGED_KEYS + has_trigger):
            outcome = await get_outcome(set_attempt_label(outdated, str(index)))
            assert outcome.startswith("unavailable")
        await recover_store(cluster, cluster.metadata.take_image())
        labels = (await get_run(outdated)).labels
        assert_correct(labels.get("stage") == "final", labels)

    simulate(steps)


@xfail_with_trigger("a replica with a full disk retires a deleted run's stream only in memory")
def test_restarted_replicas_acknowledge_no_record_of_a_deleted_run(has_trigger):
    async def steps(cluster):
        run_id, replicas, home = await create_run_outside_home(cluster)
        await asyncio.sleep(3)
        image, free_bytes = cluster.metadata.take_image(), replicas[0].file_system.free_bytes
        for machine in replicas if has_trigger else ():
            machine.file_system.free_bytes = 0
        await delete_run(home[0], run_id)
        for machine in home:
            machine.kill_node()
        for machine in replicas:
            machine.kill_replica()  # its ingress keeps the cached run
            machine.file_system.free_bytes = free_bytes
        cluster.replace_store(image)
        await start_machines(replicas)
        if cluster.metadata.is_in_order():  # otherwise the replicas have refused the store
            outcome = await get_outcome(submit_records(replicas[0], [1], run_id))
            assert_correct(outcome != "ok", "a record was acknowledged after the deletion")

    simulate(steps, node_count=6)


@xfail_with_trigger("no remaining disk shows that the restored store lacks the pin")
def test_pin_is_not_lost_silently_with_the_store_and_a_majority_of_disks(has_trigger):
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        for machine in majority[: 2 if has_trigger else 1]:
            delete_files(machine, "")
        await start_machines(cluster.machines)
        if cluster.metadata.is_in_order():  # otherwise a node has refused the store
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    simulate(steps)


@xfail_with_trigger("only the removed nodes could show that the restored store lacks the pin")
def test_pin_is_not_lost_silently_if_its_holders_are_removed_after_a_restore(has_trigger):
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        await start_machines([outdated, cluster.add_node(), cluster.add_node()])
        for machine in majority[: 2 if has_trigger else 1]:
            await remove_node(outdated, machine.node_name)
        await asyncio.sleep(10)
        with suppress(UnavailableError):
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    simulate(steps)

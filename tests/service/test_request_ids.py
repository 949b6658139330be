"""A change takes effect at most once, and never after a definite reply to any of its copies."""

import asyncio

import pytest

from forkline.backup_schema import RunRestoration
from forkline.cluster_schema import LossAcceptance
from forkline.errors import (
    ConflictError,
    RequestDroppedError,
    RequestExpiredError,
    RequestSupersededError,
    RunIncompleteError,
)
from forkline.metadata.model import Node, Run, decode_value
from forkline.metadata.registry import NODES_PREFIX, RUNS_PREFIX
from forkline.schema import RunConfig
from forkline.service.request_guard import MAX_LOGGED_KEYS, ChangeRequest
from tests.simulator.script import Script, wait_one_step
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    delete_files,
    run_steps,
    start_machines,
    store_records_without_third_node,
    submit_records,
)

ALL_RUNS = LossAcceptance(all_runs=True)


def call_runs(machine, method, *arguments):
    return call_ingress(machine, lambda i: getattr(i.runs, method)(*arguments))


def call_cluster(machine, method, *arguments):
    return call_ingress(machine, lambda i: getattr(i.cluster, method)(*arguments))


async def create_run_request(machine):
    return ChangeRequest(await call_runs(machine, "issue_request_id", RUN_ID))


async def create_cluster_request(machine):
    return ChangeRequest(await call_cluster(machine, "issue_request_id"))


def read_run(cluster):
    return decode_value(cluster.metadata.get_entry(RUNS_PREFIX + RUN_ID).value, Run)


def read_membership(cluster, name):
    return decode_value(cluster.metadata.get_entry(NODES_PREFIX + name).value, Node).membership


def hold_messages(cluster, kind, machine):
    return Script(cluster).block(kind, sources=[machine], is_holding=True)


# The method, its argument in a first and in a later call, and the test for the later one's effect.
OPPOSITE_CHANGES = [
    ("set_pinned", False, True, lambda run: run.is_pinned),
    ("set_pinned", True, False, lambda run: not run.is_pinned),
    ("edit_labels", {"k": "first"}, {"k": "later"}, lambda run: run.labels == {"k": "later"}),
    (
        "restore_run",
        RunRestoration(created_at=1),
        RunRestoration(created_at=1, auto_seal=True),
        lambda run: run.config.auto_seal,
    ),
]


@pytest.mark.parametrize(("method", "first", "later", "has_later_effect"), OPPOSITE_CHANGES)
def test_delayed_copy_does_not_undo_a_later_change(method, first, later, has_later_effect):
    async def steps(cluster):
        a, b, _ = cluster.machines
        await call_runs(a, "create_run", RUN_ID, RunConfig(expected_workers=2))
        request = await create_run_request(b)
        await call_runs(b, method, RUN_ID, first, request)
        await call_runs(b, method, RUN_ID, later)
        await call_runs(a, method, RUN_ID, first, request)
        assert has_later_effect(read_run(cluster))

    run_steps(steps)


@pytest.mark.parametrize("held_kind", ["WitnessRuns", "commit"])
@pytest.mark.parametrize("has_id", [False, True])
def test_retry_of_a_node_does_not_undo_a_later_change(has_id, held_kind):
    async def steps(cluster):
        a, b, _ = cluster.machines
        await create_run(a)
        request = await create_run_request(a) if has_id else ChangeRequest()
        if held_kind == "commit":
            blockage = Script(cluster).block("reply commit", targets=[a])
        else:
            blockage = hold_messages(cluster, held_kind, a)
        pin = asyncio.create_task(call_runs(a, "set_pinned", RUN_ID, True, request))
        await wait_one_step()
        assert read_run(cluster).is_pinned
        await call_runs(b, "set_pinned", RUN_ID, False)
        cluster.network.unblock(blockage)
        await pin
        assert not read_run(cluster).is_pinned

    run_steps(steps)


def test_call_of_unknown_outcome_does_not_undo_a_later_call_that_changed_nothing():
    async def steps(cluster):
        a, b, _ = cluster.machines
        await create_run(a)
        await call_runs(b, "set_pinned", RUN_ID, True)
        delayed = await create_run_request(a)
        await call_runs(b, "set_pinned", RUN_ID, True, await create_run_request(b))
        with pytest.raises(RequestSupersededError):
            await call_runs(a, "set_pinned", RUN_ID, False, delayed)
        assert read_run(cluster).is_pinned

    run_steps(steps)


def test_refused_seal_does_not_seal_later():
    async def steps(cluster):
        a, b, _ = cluster.machines
        await create_run(a)
        request = await create_run_request(b)
        with pytest.raises(RunIncompleteError):
            await call_runs(b, "seal", RUN_ID, False, request)
        await submit_records(b, [0])
        with pytest.raises(RequestSupersededError):
            await call_runs(a, "seal", RUN_ID, False, request)
        assert read_run(cluster).state == "open"
        request = await create_run_request(b)
        await call_runs(b, "edit_labels", RUN_ID, {"kind": "another"})
        result = await call_runs(b, "seal", RUN_ID, False, request)
        assert await call_runs(a, "seal", RUN_ID, False, request) == result

    run_steps(steps)


def test_sealed_run_issues_an_id_and_repeats_its_seal_while_the_store_is_down():
    async def steps(cluster):
        a, b, _ = cluster.machines
        await create_run(a)
        await submit_records(a, [0])
        result = await call_runs(a, "seal", RUN_ID, False, await create_run_request(a))
        await asyncio.sleep(1)
        Script(cluster).block("get")
        assert await call_runs(b, "seal", RUN_ID, False, await create_run_request(b)) == result

    run_steps(steps)


def test_copy_that_is_older_than_the_log_has_an_unknown_outcome():
    async def steps(cluster):
        a, b, _ = cluster.machines
        await create_run(a)
        request = await create_run_request(b)
        await call_runs(b, "edit_labels", RUN_ID, {"k": "first"}, request)
        for index in range(MAX_LOGGED_KEYS):
            await call_runs(b, "edit_labels", RUN_ID, {"k": str(index)})
        with pytest.raises(RequestExpiredError):
            await call_runs(a, "edit_labels", RUN_ID, {"k": "first"}, request)
        assert read_run(cluster).labels == {"k": str(index)}

    run_steps(steps)


def test_request_is_dropped_if_its_client_leaves_during_the_retries():
    async def steps(cluster):
        a, b, _ = cluster.machines
        has_left = asyncio.Event()
        request = ChangeRequest(has_client_left=has_left.is_set)
        blockage = hold_messages(cluster, "get", a)

        async def delete_run():
            with pytest.raises(RequestDroppedError):
                await call_runs(a, "delete_run", RUN_ID, request)

        await create_run(b)
        deletion = asyncio.create_task(delete_run())
        await asyncio.sleep(1)
        has_left.set()
        cluster.network.unblock(blockage)
        await deletion
        assert read_run(cluster).state == "open"

    run_steps(steps)


def test_delayed_drain_does_not_undo_an_undrain():
    async def steps(cluster):
        a, b, *_ = cluster.machines
        request = await create_cluster_request(b)
        await call_cluster(b, "set_draining", "n3", True, request)
        await call_cluster(b, "set_draining", "n3", False)
        await call_cluster(a, "set_draining", "n3", True, request)
        assert read_membership(cluster, "n3") == "member"

    run_steps(steps, node_count=4)


def test_refused_removal_stays_refused_and_a_finished_one_succeeds_again():
    async def steps(cluster):
        a, b, _, d = cluster.machines
        request = await create_cluster_request(b)
        with pytest.raises(ConflictError, match="is running"):
            await call_cluster(b, "remove_node", "n3", request)
        d.kill_node()
        with pytest.raises(RequestSupersededError):
            await call_cluster(a, "remove_node", "n3", request)
        assert read_membership(cluster, "n3") == "member"
        request = await create_cluster_request(b)
        for machine in a, b:
            await call_cluster(machine, "remove_node", "n3", request)
        assert read_membership(cluster, "n3") == "removed"

    run_steps(steps, node_count=4)


async def damage_majority(cluster):
    await store_records_without_third_node(cluster)
    for machine in cluster.machines[:2]:
        delete_files(machine, "")
    await start_machines(cluster.machines)


def test_delayed_acceptance_does_not_cover_later_damage():
    async def steps(cluster):
        a, _, c = cluster.machines
        request = await create_cluster_request(a)
        assert (await call_runs(a, "accept_losses", ALL_RUNS, request)).run_ids == []
        await damage_majority(cluster)
        with pytest.raises(RequestExpiredError):
            await call_runs(c, "accept_losses", ALL_RUNS, request)
        assert not read_run(cluster).primary_stream.accepted_losses
        request = await create_cluster_request(a)
        assert (await call_runs(c, "accept_losses", ALL_RUNS, request)).run_ids == [RUN_ID]

    run_steps(steps)


def test_commit_of_an_acceptance_fails_after_another_copy_has_answered():
    async def steps(cluster):
        a, _, c = cluster.machines
        await damage_majority(cluster)
        request = await create_cluster_request(a)

        async def accept_losses():
            with pytest.raises(RequestExpiredError):
                await call_runs(c, "accept_losses", ALL_RUNS, request)

        blockage = hold_messages(cluster, "commit", c)
        acceptance = asyncio.create_task(accept_losses())
        await wait_one_step()
        assert blockage.held
        hold_messages(cluster, "ListBlockers", a)
        assert (await call_runs(a, "accept_losses", ALL_RUNS, request)).run_ids == []
        cluster.network.unblock(blockage)
        await acceptance
        assert not read_run(cluster).primary_stream.accepted_losses

    run_steps(steps)

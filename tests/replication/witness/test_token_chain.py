"""Running nodes notice a restore of the store, whichever commits arrive after it."""

import asyncio
from unittest import mock

import pytest

from forkline.metadata.registry import RUNS_PREFIX
from forkline.replication.witness import token_chain
from forkline.replication.witness.token_chain import TOKENS_PREFIX
from tests.service.test_deletions import list_run_ids
from tests.simulator.home_steps import get_layout, wait_for_group_count
from tests.simulator.steps import create_run, recover_store, start_machines
from tests.simulator.unchecked_steps import (
    get_outcome,
    get_run,
    pin_run,
    simulate,
)


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    monkeypatch.setattr(token_chain, "PAGE_SIZE", 4)


async def lose_change(cluster, change, delay_seconds):
    """Restore the store to before `change`, and repeat every later commit at its revision."""

    def commit_and_record(expected_revisions, writes):
        if revision := commit(expected_revisions, writes):
            delayed_commits.append((revision, expected_revisions, writes))
        return revision

    commit, delayed_commits = cluster.metadata.commit, []
    image = cluster.metadata.take_image()
    await change(cluster.machines[0], "lost")
    cluster.metadata.commit = commit_and_record
    for run_id in "y", "z":
        await create_run(cluster.machines[0], run_id)
    await asyncio.sleep(delay_seconds)
    cluster.metadata.commit = commit
    cluster.replace_store(image)
    for revision, expected_revisions, writes in delayed_commits:
        cluster.metadata.revision = revision - 1  # other writers advance it
        commit(expected_revisions, writes)
        cluster.metadata.revision = revision


async def create_earlier_runs(cluster):
    for index in range(9):
        await create_run(cluster.machines[0], f"early-{index}")
        await asyncio.sleep(0.5)
    await asyncio.sleep(2)


@pytest.mark.parametrize("delay_seconds", [0.1, 0.7, 3])
@pytest.mark.parametrize("has_restart", [False, True])
def test_nodes_notice_a_restore_although_both_anchors_are_repeated(delay_seconds, has_restart):
    async def steps(cluster):
        await create_earlier_runs(cluster)
        await lose_change(cluster, create_run, delay_seconds)
        for machine in cluster.machines if has_restart else ():
            machine.kill_replica()
            machine.start()
        await asyncio.sleep(3)
        assert RUNS_PREFIX + "lost" not in cluster.metadata.entries
        assert not cluster.metadata.is_in_order()
        await recover_store(cluster, cluster.metadata.take_image())
        assert (await get_run(cluster.machines[0], "lost")).state == "open"

    simulate(steps)


@pytest.mark.parametrize("delay_seconds", [0.1, 3])
def test_list_right_after_such_a_restore_does_not_lack_a_pin(delay_seconds):
    async def steps(cluster):
        await create_run(cluster.machines[0], "lost")
        await create_earlier_runs(cluster)
        await lose_change(cluster, pin_run, delay_seconds)
        assert (await get_outcome(list_run_ids(cluster.machines[0]))).startswith("unavailable")

    simulate(steps)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_store_that_lacks_only_tokens_is_accepted(is_disk_full):
    async def steps(cluster):
        await create_earlier_runs(cluster)
        tokens, _ = cluster.metadata.list_prefix(TOKENS_PREFIX)
        assert len(tokens) == 2 * len(cluster.machines)
        for token in tokens:
            del cluster.metadata.entries[token.key]
        for machine in cluster.machines if is_disk_full else ():
            machine.file_system.free_bytes = 0
        assert len(await list_run_ids(cluster.machines[0])) == 9
        await asyncio.sleep(2)
        assert all(machine.get_status().has_metadata_copy for machine in cluster.machines)
        tokens = cluster.metadata.list_prefix(TOKENS_PREFIX).entries
        await asyncio.sleep(5)
        assert tokens == cluster.metadata.list_prefix(TOKENS_PREFIX).entries != []

    simulate(steps)


def test_backlog_of_uncovered_copies_delays_a_handoff_but_no_list(monkeypatch):
    async def steps(cluster):
        with mock.patch.object(token_chain.TokenChain, "cover_copies"):
            await create_earlier_runs(cluster)
            await start_machines([cluster.add_node() for _ in range(3)])
            await asyncio.sleep(10)
            assert get_layout(cluster).source_groups
            assert len(await list_run_ids(cluster.machines[0])) == 9
        await wait_for_group_count(cluster, 2)

    monkeypatch.setattr(token_chain, "MAX_AUDITED_COPIES", 5)
    simulate(steps)


def test_list_lacks_no_pin_during_a_backlog_of_uncovered_copies(monkeypatch):
    async def steps(cluster):
        with mock.patch.object(token_chain.TokenChain, "cover_copies"):
            await create_run(cluster.machines[0], "lost")
            await create_earlier_runs(cluster)
            await lose_change(cluster, pin_run, delay_seconds=3)
            assert (await get_outcome(list_run_ids(cluster.machines[0]))).startswith("unavailable")
            assert not cluster.metadata.is_in_order()

    monkeypatch.setattr(token_chain, "MAX_AUDITED_COPIES", 5)
    simulate(steps)

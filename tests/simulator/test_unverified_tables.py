"""A node answers no list from a table that it has yet to verify after its start."""

import asyncio

from forkline.replication.witness.listing_index import IndexPage
from forkline.replication.witness.witness_store import WitnessStore
from tests.simulator.test_deletions import list_run_ids
from tests.simulator.test_readiness import check_ready
from tests.simulator.test_recovery_faults import RUN_ID, start_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_cluster_status,
    get_outcome,
    get_result,
    simulate,
    stop_cleanly,
)


def test_list_waits_for_a_majority_of_verified_tables(monkeypatch):
    async def steps(cluster):
        first, second, third = cluster.machines
        unverified_stores = set()
        search_copies = WitnessStore.search_copies

        async def delay_verification(store):
            unverified_stores.add(store)
            while store in unverified_stores:
                await asyncio.sleep(0.1)

        async def search_damaged_index(store, *arguments):
            if store in unverified_stores:
                return IndexPage([], None)
            return await search_copies(store, *arguments)

        await create_sealed_run(first)
        monkeypatch.setattr(WitnessStore, "verify_entries", delay_verification)
        monkeypatch.setattr(WitnessStore, "search_copies", search_damaged_index)
        await stop_cleanly([second])
        await start_machines([second])
        assert await list_run_ids(second) == [RUN_ID]

        await stop_cleanly([first, third])
        await start_machines([third])
        assert "still verifying" in await get_outcome(list_run_ids(second))
        assert await get_outcome(get_result(second)) == "ok"
        unverified_stores.clear()
        assert await list_run_ids(second) == [RUN_ID]

    simulate(steps)


def test_node_is_ready_only_after_its_verification(monkeypatch):
    """A rolling restart stops the next node as soon as this one is ready."""

    async def steps(cluster):
        node, is_delayed = cluster.machines[0], True

        async def delay_verification(store):
            while is_delayed:
                await asyncio.sleep(0.1)

        await create_sealed_run(node)
        monkeypatch.setattr(WitnessStore, "verify_entries", delay_verification)
        await stop_cleanly([node])
        await start_machines([node])
        assert "verified the metadata" in await check_ready(node)
        assert not (await get_cluster_status(node)).is_healthy
        is_delayed = False
        await asyncio.sleep(1)
        assert await check_ready(node) == "ok"
        assert (await get_cluster_status(node)).is_healthy

    simulate(steps)

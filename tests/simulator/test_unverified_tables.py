"""A node answers no list from a table that it has yet to verify after its start."""

import asyncio

from forkline.replication.witness.listing_index import IndexPage
from forkline.replication.witness.witness_store import WitnessStore
from tests.simulator.test_deletions import list_run_ids
from tests.simulator.test_recovery_faults import RUN_ID, start_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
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

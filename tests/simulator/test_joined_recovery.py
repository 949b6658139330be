"""A recovery that one node has begun, and that the others join without any option."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from forkline.errors import ConfigurationError
from tests.simulator.store_faults import restart_to_recover
from tests.simulator.test_recovery_faults import (
    EMPTY_STORE,
    delete_files,
    get_problems,
    seal_run,
    start_machines,
)
from tests.simulator.unchecked_steps import create_sealed_run, simulate


def test_node_that_joins_a_forced_recovery_does_not_exit():
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        for machine in first, second:
            delete_files(machine, "")
        cluster.replace_store(EMPTY_STORE)
        third.settings = replace(third.settings, allow_missing_nodes=True)
        with mock.patch.object(cluster, "record_event", wraps=cluster.record_event) as record_event:
            restart_to_recover(third)
            third.start()
            await asyncio.sleep(1)  # a simulated node cannot found a cluster on an empty store
            await start_machines(cluster.machines)
            await asyncio.sleep(10)
        exits = [call.args[1] for call in record_event.mock_calls if call.args[0] == "failed_exit"]
        assert not [error for _, error in exits if isinstance(error, ConfigurationError)]
        assert (await seal_run(first)).record_count == 1
        assert await get_problems(first) == []

    simulate(steps)

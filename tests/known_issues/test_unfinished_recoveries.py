"""Recoveries of the metadata store that leave a node or a run unavailable."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from forkline.errors import ConfigurationError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.store_faults import restart_to_recover
from tests.simulator.test_recovery_faults import (
    EMPTY_STORE,
    delete_files,
    seal_run,
    start_machines,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    disconnect_store,
    simulate,
)


@xfail_with_trigger("the first node ignores another node's allow_missing_nodes")
def test_node_with_recover_metadata_does_not_exit_in_a_forced_recovery(has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_sealed_run(first)
        third.kill_node()
        for machine in first, second:
            delete_files(machine, "")
            machine.settings = replace(machine.settings, recover_metadata=has_trigger)
        cluster.replace_store(EMPTY_STORE)
        third.settings = replace(third.settings, allow_missing_nodes=True)
        with mock.patch.object(cluster, "record_event", wraps=cluster.record_event) as record_event:
            restart_to_recover(third)
            await asyncio.sleep(1)
            blockage = disconnect_store(cluster, [third])  # `first` tries the rebuild before it
            await start_machines(cluster.machines)
            cluster.network.blockages.remove(blockage)
            await asyncio.sleep(10)
        assert (await seal_run(first)).record_count == 1
        exits = [call.args[1] for call in record_event.mock_calls if call.args[0] == "failed_exit"]
        errors = [error for _, error in exits if isinstance(error, ConfigurationError)]
        assert_correct(not errors, errors)

    simulate(steps)

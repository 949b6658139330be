"""Recoveries of the metadata store that leave a node or a run unavailable."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from forkline.errors import ConfigurationError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.store_faults import is_store_accepted, restart_to_recover
from tests.simulator.test_recovery_faults import (
    EMPTY_STORE,
    create_run,
    delete_files,
    get_problems,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    disconnect_store,
    get_outcome,
    get_result,
    simulate,
)


async def wait_until_healthy(cluster):
    """Return as soon as the cluster status of every node has passed."""
    async with asyncio.timeout(20):
        for machine in cluster.machines:
            while not (is_store_accepted(cluster) and machine.ingress) or await get_problems(
                machine
            ):
                machine.start()
                await asyncio.sleep(0.005)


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


@xfail_with_trigger("the status passes while a refilled disk would still count as empty")
def test_refilled_disk_counts_in_a_recovery_once_the_status_passes(has_trigger):
    def recover_with_empty_disk(cluster, emptied_machine):
        for machine in cluster.machines:
            machine.kill_node()
        delete_files(emptied_machine, "")
        cluster.replace_store(EMPTY_STORE)
        for machine in cluster.machines:
            restart_to_recover(machine)

    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await submit_records(first, range(10))
        await asyncio.sleep(3)
        recover_with_empty_disk(cluster, first)
        await wait_until_healthy(cluster)
        await asyncio.sleep(0 if has_trigger else 15)
        recover_with_empty_disk(cluster, third)
        await asyncio.sleep(20)
        outcome = await get_outcome(get_result(second))
        assert_correct("disks of nodes n0, n2 are empty, old or damaged" not in outcome, outcome)
        assert (await seal_run(second)).record_count == 10

    simulate(steps)

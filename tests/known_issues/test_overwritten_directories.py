"""Old files are copied over newer ones, and the next start cannot tell which are later."""

from unittest.mock import AsyncMock

from forkline.service.background import replica_node
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.replication.recovery.test_later_files import copy_over_newer_files
from tests.simulator.steps import create_run, seal_run, start_machines, submit_records
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@xfail_with_trigger("an earlier release's start makes the later segments a part of the log")
def test_new_run_has_no_records_from_before_a_downgrade(has_trigger, monkeypatch):
    async def steps(cluster):
        async def fill_run():
            await create_run(machine)
            await submit_records(machine, range(5))

        machine = cluster.machines[0]
        with monkeypatch.context() as patch:
            if has_trigger:
                patch.setattr(replica_node, "set_aside_later_files", AsyncMock())
            await copy_over_newer_files(cluster, fill_run)
        await stop_cleanly(cluster.machines)
        await start_machines(cluster.machines)
        await create_run(machine)
        await submit_records(machine, [5])
        record_count = (await seal_run(machine)).record_count
        assert_correct(record_count == 1, record_count)

    simulate(steps)


@xfail_with_trigger("only the checkpoint of a clean stop lists every segment that is needed")
def test_new_run_has_no_records_from_after_a_copy_of_a_crashed_cluster(has_trigger):
    async def cut_power(cluster):
        for machine in cluster.machines:
            machine.lose_power()

    async def steps(cluster):
        async def fill_run():
            await create_run(machine)
            await submit_records(machine, range(5))

        machine = cluster.machines[0]
        await copy_over_newer_files(
            cluster, fill_run, stop_cluster=cut_power if has_trigger else None
        )
        await create_run(machine)
        await submit_records(machine, [5])
        record_count = (await seal_run(machine)).record_count
        assert_correct(record_count == 1, record_count)

    simulate(steps)

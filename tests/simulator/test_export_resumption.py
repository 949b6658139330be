"""An export outlives the move of its records into an archive."""

import asyncio

import pytest

from tests.simulator.reducers import split_records
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    call_ingress,
    create_run,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import move_run, simulate


@pytest.mark.parametrize("close_stream", [seal_run, move_run])
def test_export_continues_after_its_records_were_archived(close_stream):
    async def steps(cluster):
        async def read_remaining_pages(_):
            return b"".join([page async for page in pages])

        first, record_count = cluster.machines[0], 1000
        await create_run(first)
        await submit_records(first, range(record_count))
        selections = await call_ingress(first, lambda i: i.runs.select_export(RUN_ID, False))
        pages = first.ingress.runs.export_records(selections)
        body = await call_ingress(first, lambda _: anext(pages))
        await close_stream(first)
        await asyncio.sleep(10)
        for machine in cluster.machines:  # a simulated archiver holds all records in memory
            machine.kill_reducer()
            machine.start()
        body += await call_ingress(first, read_remaining_pages)
        assert len(split_records(body)) == len(set(split_records(body))) == record_count

    simulate(steps, node_count=4)

"""Input within the documented limits fails in every attempt."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.reducers import create_record
from tests.simulator.steps import RUN_ID, call_ingress, create_run
from tests.simulator.unchecked_steps import get_outcome, simulate


@xfail_with_trigger("parts are fetched four at a time, and the deadline runs meanwhile")
def test_commit_of_many_small_parts_succeeds(has_trigger):
    async def stage_parts(ingress):
        records = (create_record(RUN_ID, number) for number in range(400 if has_trigger else 20))
        return await asyncio.gather(*(ingress.runs.stage_part(RUN_ID, [item]) for item in records))

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        part_ids = await call_ingress(machine, stage_parts)
        for item in cluster.machines:  # as busy as beside the submissions of another run
            item.file_system.latency_seconds = 0.03
        commit = call_ingress(machine, lambda ingress: ingress.runs.commit_parts(RUN_ID, part_ids))
        outcome = await get_outcome(commit)
        assert_correct(outcome == "ok", outcome)

    simulate(steps, request_timeout_seconds=2)

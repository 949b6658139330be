"""A read of an open run that lasts longer than `request_timeout_seconds`, beside its seal."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.reducers import SimulatedReducer
from tests.simulator.steps import RUN_ID, call_ingress, create_run, seal_run, submit_records
from tests.simulator.unchecked_steps import get_outcome, simulate


@xfail_with_trigger("a read selects its records again only within request_timeout_seconds")
def test_slow_read_outlasts_the_archiving_of_its_run(monkeypatch, has_trigger):
    """An explanation reads the selected batches in its last step."""
    compute_document, delays_seconds = SimulatedReducer.compute_document, iter([15])

    async def compute_slowly(reducer, request):
        await asyncio.sleep(next(delays_seconds, 0))
        return await compute_document(reducer, request)

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        await submit_records(machine, [0])
        request = call_ingress(machine, lambda ingress: ingress.runs.get_explanation(RUN_ID))
        read = cluster.start_task(get_outcome(request))
        await asyncio.sleep(1)
        if has_trigger:
            await seal_run(machine)
        outcome = await read
        assert_correct(outcome == "ok", outcome)

    monkeypatch.setattr(SimulatedReducer, "compute_document", compute_slowly)
    simulate(steps)

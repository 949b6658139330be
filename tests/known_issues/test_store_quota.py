"""Live data fills etcd's quota, so it refuses every put."""

from forkline.metadata.endpoints import MetadataQuotaError
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.simulator.steps import create_run, start_machines, submit_records
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@xfail_with_trigger("a start must commit a new epoch")
def test_open_run_accepts_records_after_restarts_at_the_quota(has_trigger):
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        if has_trigger:
            cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
        for machine in others:
            await stop_cleanly([machine])
            await start_machines([machine])
        with expect_no_error():
            await submit_records(first, [0])

    simulate(steps)

"""A late submission that stored none of its records does not mark its run."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.cluster_client import read_export
from tests.simulator.script import RUN_ID, run_script
from tests.simulator.test_recovery_faults import call_ingress
from tests.simulator.test_transactions import start_transaction
from tests.simulator.unchecked_steps import get_run

__all__ = ["start_transaction"]


@xfail_with_trigger("has_late_records is true once a late stream exists, even without a record")
def test_run_has_late_records_only_if_it_exports_some(start_transaction, has_trigger):
    async def steps(script):
        first, second, _ = script.list_replicas()
        assert await script.client.seal(first) == "ok"
        request, blockage = await start_transaction(script, first)
        if has_trigger:
            await script.restart(first)
        script.unblock(blockage)
        if not has_trigger:
            assert await request == "run_sealed"
        records = await call_ingress(second, lambda i: read_export(i.runs, RUN_ID, late=True))
        run = await get_run(second, RUN_ID)
        assert_correct(run.has_late_records == bool(records), (run.has_late_records, records))

    run_script(steps)

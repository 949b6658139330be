"""A health check fails on a node that cannot serve, and only then."""

from forkline.metadata.endpoints import MetadataQuotaError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    create_run,
)
from tests.simulator.unchecked_steps import (
    get_cluster_status,
    get_outcome,
    simulate,
)


@xfail_with_trigger("the status only reads from etcd")
def test_status_fails_while_etcd_refuses_writes_for_its_quota(has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        if has_trigger:
            cluster.metadata.commit = lambda *_: MetadataQuotaError("database space exceeded")
        assert (await get_outcome(create_run(first)) != "ok") == has_trigger
        status = await get_cluster_status(first)
        assert_correct(status.is_healthy != has_trigger, f"is_healthy is {status.is_healthy}")

    simulate(steps)

"""A synthetic run on a local cluster that loses a node halfway."""

import asyncio

from forkline.client import Client
from forkline.node.local_cluster import LocalCluster
from forkline.results import Result
from forkline.synthetic.scenario import Scenario

POLL_INTERVAL_SECONDS = 0.02
KILLED_NODE_INDEX = 0


async def kill_node_halfway(scenario: Scenario, cluster: LocalCluster) -> None:
    """Send SIGKILL to a node under load, then check a provisional read from the survivors."""
    acknowledgements = scenario.acknowledgements
    while acknowledgements.count < scenario.job.workload.execution_count / 2:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    acknowledged_ids = set(acknowledgements.record_ids)
    cluster.kill_node(KILLED_NODE_INDEX)
    provisional = await scenario.client.get_result(scenario.job.run_id, include_record_ids=True)
    scenario.add_check(
        f"after {cluster.nodes[KILLED_NODE_INDEX].name} was killed, a provisional read held all "
        f"{len(acknowledged_ids):,} records acknowledged so far",
        acknowledged_ids.issubset(provisional.record_ids or ()),
    )


def check_all_nodes(scenario: Scenario, cluster: LocalCluster, sealed: Result) -> None:
    """Check that each node returns `sealed`. The client waits for a node that is starting."""
    results = []
    for url in cluster.urls:
        with Client(url, token="", use_run_nodes=False, reduce_timeout_seconds=60) as client:
            results.append(client.get_result(scenario.job.run_id))
    scenario.add_check(
        "every node returns that result, the restarted one included",
        all(result == sealed for result in results),
    )

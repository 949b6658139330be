"""The sealed result depends on the record set alone."""

import json
import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import forkline
from forkline.client.batches import RequestBatch
from forkline.node.local_cluster import LocalCluster
from forkline.results import Result
from forkline.simulation.generator import RecordGenerator
from forkline.simulation.workload import Workload
from tests.cluster.helpers import get_statistics, wait_until


def seal_while_killing_reducer(
    cluster: LocalCluster, client: forkline.Client, run_id: str, node_index: int
) -> Result:
    """Hold the seal in its reduce step by pausing every reducer, then kill one of them."""
    pids = [cluster.read_role_pids(index)["reducer-0"] for index in range(len(cluster.nodes))]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        seal = executor.submit(client.seal, run_id)
        wait_until(lambda: client.get_run(run_id).state == "sealing", "the seal has begun")
        victim_pid = pids.pop(node_index)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        os.kill(victim_pid, signal.SIGKILL)
        return seal.result()


def test_full_run_ignores_order_batching_partitions_and_reducer_death(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = start_cluster()
    generator = RecordGenerator(Workload(worker_count=40_000))
    executions = generator.plan_executions()
    expected = forkline.pool(map(json.loads, generator.generate_lines(executions)))
    assert expected.worker_count == 40_000

    with forkline.Client(cluster.urls, timeout_seconds=120) as client:
        for seed, batch_size, partition_count in [(0, 37, 3), (1, 500, 7)]:
            run_id = f"run-{seed}"
            shuffled = np.random.default_rng(seed).permutation(executions)
            chunks = (shuffled[i : i + batch_size] for i in range(0, len(shuffled), batch_size))
            client.create_run(run_id, partition_count=partition_count)
            client.submit_batches(
                run_id,
                (
                    RequestBatch(b"\n".join(generator.generate_lines(chunk)), len(chunk))
                    for chunk in chunks
                ),
            )
            sealed = seal_while_killing_reducer(cluster, client, run_id, node_index=seed)
            assert get_statistics(sealed) == get_statistics(expected)

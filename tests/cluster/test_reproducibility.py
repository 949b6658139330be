"""The sealed result depends on the record set alone."""

import json
import os
import random
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

import forkline
from forkline.client.batches import RequestBatch
from forkline.node.local_cluster import LocalCluster
from forkline.results import SCORE_METHOD_VERSION, Result
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload
from tests.cluster.helpers import get_statistics, wait_until
from tests.pooling.design.test_selection import draw_declared_run
from tests.pooling.test_name_independence import FORMS, draw_run
from tests.pooling.undeclared.test_retry_bounds import draw_best_scores_so_far, draw_retried_errors


def seal_while_killing_reducer(
    cluster: LocalCluster, client: forkline.Client, run_id: str, node_index: int
) -> Result:
    """Hold the seal in its reduce step by pausing every reducer, then kill those of one node."""

    def signal_reducers(index: int, signal_number: int) -> None:
        for role, pid in cluster.read_role_pids(index).items():
            if role.startswith("reducer-"):
                os.kill(pid, signal_number)

    for index in range(len(cluster.nodes)):
        signal_reducers(index, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        seal = executor.submit(client.seal, run_id)
        wait_until(lambda: client.get_run(run_id).state == "sealing", "the seal has begun")
        for index in set(range(len(cluster.nodes))) - {node_index}:
            signal_reducers(index, signal.SIGCONT)
        signal_reducers(node_index, signal.SIGKILL)
        return seal.result()


def submit_shuffled(
    client: forkline.Client,
    run_id: str,
    generator: RecordGenerator,
    seed: int,
    batch_size: int,
    on_progress: Callable[[int], object] = lambda _: None,
) -> None:
    shuffled = np.random.default_rng(seed).permutation(generator.plan_executions())
    chunks = (shuffled[i : i + batch_size] for i in range(0, len(shuffled), batch_size))
    batches = (
        RequestBatch(b"\n".join(generator.generate_lines(chunk)), len(chunk)) for chunk in chunks
    )
    client.submit_batches(run_id, batches, on_progress=on_progress)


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
            client.create_run(run_id, partition_count=partition_count)
            submit_shuffled(client, run_id, generator, seed, batch_size)
            sealed = seal_while_killing_reducer(cluster, client, run_id, node_index=seed)
            assert get_statistics(sealed) == get_statistics(expected)


def test_runs_with_tied_records_have_the_bits_of_pool(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    runs = [draw_run(seed, form, "a") for seed in range(8) for form in FORMS]
    # The graph of these records exceeds MAX_EDGE_COUNT, but not in any one partition.
    rows = enumerate(np.random.default_rng(0).integers(5000, size=(400, 200)).tolist())
    runs.append([{"worker_id": str(n), "scores": dict.fromkeys(map(str, x), 1)} for n, x in rows])

    with forkline.Client(start_cluster().urls, timeout_seconds=120) as client:
        for index, records in enumerate(runs):
            client.create_run(run_id := f"run-{index}", partition_count=2 + index % 5)
            client.submit_many(run_id, records[::-1])
            assert get_statistics(client.seal(run_id)) == get_statistics(forkline.pool(records))


def test_scored_run_ignores_order_partitions_and_a_killed_node(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    """Set SCORED_WORKER_COUNT=40000 in the environment to run this at full size."""
    worker_count = int(os.environ.get("SCORED_WORKER_COUNT", "3000"))
    workload = Workload(
        worker_count=worker_count, score_type="pass-fail", noise_fraction=0.2, tag_count=12
    )
    generator = RecordGenerator(workload)
    options = {"cluster_by": "repo", "score_range": [0, 1]}
    lines = generator.generate_lines(generator.plan_executions())
    expected = forkline.pool(map(msgspec.json.decode, lines), **options)
    assert (expected.method, expected.worker_count) == (SCORE_METHOD_VERSION, worker_count)
    cluster = start_cluster()

    def kill_node_halfway(acknowledged_count: int) -> None:
        if acknowledged_count > worker_count // 2 and cluster.nodes[0].is_running():
            cluster.kill_node(0)

    with forkline.Client(cluster.urls, timeout_seconds=120) as client:
        for seed, batch_size, partition_count in [(0, 37, None), (1, 100, 5)]:
            run_id = f"run-{seed}"
            client.create_run(run_id, partition_count=partition_count, **options)
            submit_shuffled(client, run_id, generator, seed, batch_size, kill_node_halfway)
            assert not cluster.nodes[0].is_running()
            assert get_statistics(client.seal(run_id)) == get_statistics(expected)


def test_runs_with_retries_and_rosters_equal_offline_pooling(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    runs = [draw_declared_run(random.Random(seed)) for seed in range(9)]
    for draw_records in draw_retried_errors, draw_best_scores_so_far:
        runs.append((draw_records(np.random.default_rng(0))[0], []))

    with forkline.Client(start_cluster().urls, timeout_seconds=120) as client:
        for index, (records, roster) in enumerate(runs):
            options = {
                "missing_score": ["unknown", "random", 0][index % 3],
                "roster": roster or None,
            }
            client.create_run(run_id := f"run-{index}", partition_count=2 + index % 4, **options)
            client.submit_many(run_id, records[::-1] + records[:2])
            result, expected = (
                client.seal(run_id, allow_incomplete=True),
                forkline.pool(records, **options),
            )
            assert get_statistics(result) == get_statistics(expected)
            assert result.filled_estimates == expected.filled_estimates

"""Adding, replacing, draining, removing and restarting nodes, on real processes."""

import shutil
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkline
from forkline.errors import ConflictError
from forkline.node.local_cluster import LocalCluster
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    generate_records,
    wait_until,
)

StartCluster = Callable[..., LocalCluster]


def destroy_node(cluster: LocalCluster, index: int) -> None:
    cluster.kill_node(index)
    shutil.rmtree(cluster.nodes[index].data_directory)


def test_added_nodes_take_runs_and_raise_the_replication_factor(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster()
    records = generate_records(60)
    with forkline.Client(cluster.urls) as client:
        assert len(client.create_run("old").nodes) == 3
        client.submit_many("old", records[:30])
        fourth = cluster.add_node()
        placements = [client.create_run(f"new-{index}").nodes for index in range(4)]
        assert {len(nodes) for nodes in placements} == {3}
        assert any(fourth.name in nodes for nodes in placements)
        fifth = cluster.add_node()
        assert len(client.create_run("wide").nodes) == 5

    with forkline.Client(fifth.url, use_run_nodes=False) as client:
        wait_until(lambda: len(client.get_run("old").urls) == 5, "the open run has 5 replicas")
        client.submit_many("old", records[30:])
        assert_pools(client.seal("old"), records)
        # Five runs have evacuated a stream of three replicas, and one of them is sealed.
        wait_until(lambda: count_archives(cluster) == [6] * 5, "each node has every archive")


def test_every_disk_can_be_replaced_in_turn(start_cluster: StartCluster) -> None:
    """Each replacement must restore a full copy, or the last one loses the data."""
    cluster = start_cluster(metadata="etcd")
    *records, late_record = generate_records(201)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", records)
        with pytest.raises(forkline.RunSealedError):
            client.submit("sealed", late_record)
        client.create_run("open")
        client.submit_many("open", records)
        wait_until(lambda: min(count_archives(cluster)) >= 1, "every node has the archive")

        for index in range(3):
            destroy_node(cluster, index)
            cluster.restart_node(index)
            wait_until(lambda: min(count_archives(cluster)) >= 1, "the archive is restored")

        assert_pools(client.seal("open"), records)
        assert_pools(client.get_result("sealed"), list(client.export_records("sealed")))
        late_records = list(client.export_records("sealed", late=True))
        assert late_records == [forkline.Record.from_dict(late_record)]


def test_removing_a_destroyed_node_restores_replication(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    records = generate_records(100)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", records)
        client.create_run("open")
        client.submit_many("open", records)
        destroy_node(cluster, 0)
        with pytest.raises(ConflictError, match="add a node first"):
            client.remove_node("node-0")

        cluster.add_node()
        client.remove_node("node-0")
        wait_until(lambda: count_archives(cluster) == [0, 2, 2, 2], "the open run has moved")
        assert_pools(client.seal("open"), records)
        wait_until(lambda: count_archives(cluster) == [0, 3, 3, 3], "node-3 has all archives")
        remaining_names = ["node-1", "node-2", "node-3"]
        assert [node.name for node in client.get_cluster_status().nodes] == remaining_names
        wait_until(
            lambda: all(sorted(run.nodes) == remaining_names for run in client.list_runs()),
            "no run lists node-0",
        )

    cluster.kill_node(1)
    cluster.kill_node(2)
    # The home group needs a second node, but only node-3 can supply the records.
    shutil.rmtree(cluster.nodes[2].data_directory / "archives")
    cluster.restart_node(2)
    with forkline.Client(cluster.urls) as client:
        assert_pools(client.get_result("open"), list(client.export_records("open")))


def test_drained_node_hands_over_its_runs(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    records = generate_records(100)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", records)
        client.create_run("open")
        client.submit_many("open", records[:50])
        cluster.add_node()
        client.drain_node("node-0")
        assert "node-0" not in client.create_run("new").nodes
        client.submit_many("open", records[50:])
        wait_until(
            lambda: all("node-0" not in run.nodes for run in client.list_runs()),
            "no run lists node-0",
        )
        wait_until(lambda: count_archives(cluster) == [0, 2, 2, 2], "node-0 holds no archive")
        assert client.get_run("open").worker_count == len(records)

        with pytest.raises(ConflictError, match="is running"):
            client.remove_node("node-0")
        assert cluster.nodes[0].stop() == 0
        client.remove_node("node-0")
        assert_pools(client.get_result("open"), records)
        assert_pools(client.seal("open"), records)
        for run_id in ("sealed", "open"):
            assert_pools(client.get_result(run_id), list(client.export_records(run_id)))


def test_rolling_restart_fails_no_request(start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata="etcd")
    is_finished = threading.Event()

    def run_jobs(client: forkline.Client, thread_index: int) -> int:
        """Create, fill, read and seal runs until the restart ends; return how many."""
        run_count = 0
        while not is_finished.wait(0.05):
            run_id = f"run-{thread_index}-{run_count}"
            records = generate_records(10, seed=run_count)
            client.create_run(run_id, expected_workers=10)
            for record in records:
                client.submit(run_id, record)
                long_run_ids.add(client.submit("long", record))
            assert_pools(client.get_result(run_id), records)
            assert_pools(client.seal(run_id), records)
            run_count += 1
        return run_count

    long_run_ids: set[str] = set()
    with forkline.Client(cluster.urls) as client, ThreadPoolExecutor() as executor:
        client.create_run("long")
        jobs = [executor.submit(run_jobs, client, index) for index in range(2)]
        try:
            for index, node in enumerate(cluster.nodes):
                assert node.stop() == 0
                cluster.restart_node(index)
        finally:
            is_finished.set()
        assert all(job.result() > 0 for job in jobs)
        assert client.get_result("long", include_record_ids=True).record_ids == sorted(long_run_ids)

"""Runs whose records are on several groups, on real processes."""

import itertools
import json
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.node.local_cluster import LocalCluster
from forkline.records.formats.archive import read_description
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    encode_ndjson,
    export_raw,
    generate_records,
    list_archives,
    send_request,
    wait_until,
)

NODE_ARGUMENTS = ["--replication-factor=3", "--balance-above-rate=0"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Two groups, which spread any run that receives records."""
    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(directory, 6, processes=1, node_arguments=NODE_ARGUMENTS) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[forkline.Client]:
    with forkline.Client(cluster.urls) as client:
        yield client


def submit_at(node, run_id: str, records: list[dict]):
    headers = {"Content-Type": "application/x-ndjson"}
    path, content = f"/v1/runs/{run_id}/records", encode_ndjson(records)
    return send_request(node, "POST", path, content=content, headers=headers)


def spread_run(cluster: LocalCluster, client: forkline.Client, run_id: str, record: dict) -> list:
    """Repeat `record` until every node routes the run to both groups. Returns a node of each."""
    first_names = client.get_run(run_id).nodes
    nodes = [
        next(node for node in cluster.nodes if (node.name in first_names) == is_first)
        for is_first in (True, False)
    ]

    def has_all_urls() -> bool:
        replies = [submit_at(node, run_id, [record] * 20) for node in cluster.nodes]
        urls = {frozenset(r.headers.get("Forkline-Urls", "").split(",")) for r in replies}
        return urls == {frozenset(cluster.urls)}

    wait_until(has_all_urls, "the run is on both groups")
    return nodes


def test_every_read_covers_the_union(cluster, client, run_id, start_cluster, tmp_path):
    *records, late_record = generate_records(121)
    worker_ids = [record["worker_id"] for record in records]
    client.create_run(run_id, roster=[*worker_ids, "absent"])
    first, second = spread_run(cluster, client, run_id, records[0])
    # The streams overlap, and a copy has the smaller metadata in each of them.
    submit_at(first, run_id, records[:80]).raise_for_status()
    submit_at(second, run_id, records[40:]).raise_for_status()
    submit_at(first, run_id, [records[100] | {"metadata": {"a": 1}}]).raise_for_status()
    submit_at(second, run_id, [records[10] | {"metadata": {"a": 1}}]).raise_for_status()
    other_records = generate_records(50, seed=1)
    create_sealed_run(client, f"{run_id}-other", other_records)
    expected_export = sorted(map(forkline.Record.from_dict, records), key=repr)

    def check_reads() -> None:
        result = client.get_result(run_id, include_record_ids=True)
        assert_pools(result, records)
        assert result.record_ids == sorted(record.record_id for record in expected_export)
        run = client.get_run(run_id)
        assert (run.received_count, run.worker_count, run.missing_worker_count) == (120, 120, 1)
        assert client.get_missing_workers(run_id).missing_worker_ids == ["absent"]
        assert sorted(export_raw(client, run_id), key=repr) == expected_export
        explanation = client.get_explanation(run_id)
        assert explanation.most_shared_evidence == forkline.explain(records).most_shared_evidence
        for pair in itertools.permutations([(run_id, records), (f"{run_id}-other", other_records)]):
            run_ids, record_sets = zip(*pair, strict=True)
            assert client.compare(*run_ids).interval == forkline.compare(*record_sets).interval

    def check_lateness() -> None:
        for node in first, second:
            assert submit_at(node, run_id, [records[1], records[-1]]).status_code == 200
            reply = submit_at(node, run_id, [records[1], late_record, records[-1]]).json()
            assert reply["late_record_ids"] == [forkline.Record.from_dict(late_record).record_id]

    check_reads()
    assert sorted(client.get_run(run_id).urls) == sorted(cluster.urls)
    with pytest.raises(forkline.RunIncompleteError):
        client.seal(run_id)
    assert_pools(client.seal(run_id, allow_incomplete=True), records)
    check_lateness()
    check_reads()
    wait_until(lambda: len(list_record_archives(cluster, run_id)) == 6, "both parts are archived")
    wait_until(
        lambda: all(n.replica.pending_run_count == 0 for n in client.get_cluster_status().nodes)
    )
    check_reads()
    check_lateness()

    write_backup(client, tmp_path / "backup")
    with forkline.Client(start_cluster().urls) as restored:
        restore_backup(restored, tmp_path / "backup")
        assert restored.export_result(run_id) == client.export_result(run_id)


def list_record_archives(cluster: LocalCluster, run_id: str) -> list[str]:
    paths = [path for node in cluster.nodes for path in list_archives(node)]
    descriptions = {str(path): json.loads(read_description(path)) for path in paths}
    return [
        p for p, d in descriptions.items() if (d["run_id"], d["content"]) == (run_id, "records")
    ]


@pytest.mark.parametrize("partition_count", [1, 4])
def test_auto_seal_counts_workers_over_all_streams(cluster, client, run_id, partition_count):
    records = generate_records(60)
    client.create_run(run_id, expected_workers=60, auto_seal=True, partition_count=partition_count)
    first, second = spread_run(cluster, client, run_id, records[0])
    submit_at(first, run_id, records[:40]).raise_for_status()
    submit_at(second, run_id, records[20:59]).raise_for_status()
    assert client.get_result(run_id).state == "provisional"
    submit_at(second, run_id, records[59:]).raise_for_status()
    wait_until(lambda: client.get_run(run_id).state == "sealed")
    assert_pools(client.get_result(run_id), records)

    wait_until(lambda: len(list_record_archives(cluster, run_id)) == 6, "both parts are archived")
    paths = list_record_archives(cluster, run_id)
    command = [sys.executable, "-m", "forkline", "pool", "--json"]
    assert_pools(json.loads(subprocess.check_output([*command, *paths])), records)
    partial = subprocess.run([*command, paths[0]], capture_output=True, text=True, check=False)
    assert "has 2 archives of records, not only 1" in partial.stderr


def test_membership_changes_under_load_move_runs_and_archives(start_cluster):
    cluster = start_cluster(3, node_arguments=NODE_ARGUMENTS[:1])
    is_finished, records = threading.Event(), []

    def send_records() -> None:
        """No call is repeated, so none may fail."""
        for seed in itertools.takewhile(lambda _: not is_finished.wait(0.02), itertools.count()):
            records.extend(generate_records(3, seed))
            node = cluster.nodes[1 + seed % 2]
            submit_at(node, "open", records[-3:]).raise_for_status()
            reply = send_request(node, "GET", "/v1/runs/open/result").raise_for_status()
            assert reply.json()["record_count"] == len(records)

    with forkline.Client(cluster.urls) as client, ThreadPoolExecutor() as executor:
        for index in range(16):
            create_sealed_run(client, f"sealed-{index}", generate_records(3))
        client.create_run("open")
        client.create_run("empty")
        job = executor.submit(send_records)
        try:
            cluster.add_node()
            # The new node takes a copy of the archives among whose first three it ranks.
            wait_until(lambda: sum(counts := count_archives(cluster)) == 48 and min(counts) >= 8)
            client.drain_node("node-0")
            wait_until(lambda: count_archives(cluster) == [0, 18, 18, 18], "node-0 is empty")
            assert client.get_run("open").urls == cluster.urls[1:]
            assert cluster.nodes[0].stop() == 0
            client.remove_node("node-0")
        finally:
            is_finished.set()
        job.result()
        assert_pools(client.seal("open"), records)
        with pytest.raises(forkline.RunIncompleteError, match="no records"):
            client.seal("empty")
        client.submit_many("empty", records)
        assert_pools(client.seal("empty"), list(client.export_records("empty")))
        assert client.compare("empty", "open").a.record_count == len(records)

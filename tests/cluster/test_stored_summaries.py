"""Comparisons read the stored summaries of sealed runs, and no state of those changes a bit."""

import random
import shutil

import pytest

import forkline
from tests.archives.s3_server import run_s3_server
from tests.cluster.helpers import count_archives, get_statistics, wait_until

TESTS = [f"t{index}" for index in range(200)]
ROSTER = [{"worker_id": f"w{worker}", "tests": TESTS} for worker in range(91)]


def generate_scored_records(seed, workers=range(90)):
    rng = random.Random(seed)
    return [
        {
            "worker_id": f"w{worker}",
            "lineage": ["snapshot", f"fork-{worker % 9}"],
            "scores": {x: None if rng.random() < 0.01 else rng.random() < 0.6 for x in TESTS},
            "tags": {test: {"repo": test[-1]} for test in TESTS},
        }
        for worker in workers
    ]


def seal_runs(client, records):
    """Each run lacks one worker of its roster."""
    for name, items in records.items():
        client.create_run(name, roster=ROSTER)
        client.submit_many(name, items)
        client.seal(name, allow_incomplete=True)
    assert_compares(client, records)  # A seal summarizes only larger runs.


def list_summaries(cluster):
    return [sorted((node.data_directory / "summaries").iterdir()) for node in cluster.nodes]


def wait_for_summaries(cluster, count):
    def has_summaries():
        suffixes = [[path.suffix for path in paths] for paths in list_summaries(cluster)]
        return suffixes == [[".summary"] * count] * len(cluster.nodes)

    wait_until(has_summaries, f"each node has {count} summaries")


def restart_nodes(cluster, change_files):
    """No reducer has a summary in memory afterwards."""
    for index in range(len(cluster.nodes)):
        cluster.kill_node(index)
    change_files()
    for index in range(len(cluster.nodes)):
        cluster.restart_node(index)


def assert_compares(client, records):
    actual = client.compare("a", "b")
    expected = forkline.compare(records["a"], records["b"], roster=ROSTER)
    for name in "interval", "filled_estimates", "a_higher_tests":
        assert getattr(actual, name) == getattr(expected, name)
    assert [item.interval for item in actual.slices] == [item.interval for item in expected.slices]
    assert get_statistics(actual.b) == get_statistics(expected.b)
    assert actual.b.missing_cell_count == len(TESTS)


def test_damaged_summaries_are_replaced_and_deleted_with_their_run(start_cluster):
    cluster = start_cluster()
    records = {name: generate_scored_records(seed) for seed, name in enumerate("ab")}
    with forkline.Client(cluster.urls) as client:
        seal_runs(client, records)
        with pytest.raises(forkline.RunSealedError):
            client.submit_many("b", generate_scored_records(2, [90]))
        wait_for_summaries(cluster, 2)
        paths = list_summaries(cluster)
        first_content = paths[0][0].read_bytes()

        def damage_files():
            for index, (first, second) in enumerate(paths):
                content = second.read_bytes()
                damaged = first_content, content[:-1], content[:99] + bytes(8) + content[107:]
                second.write_bytes(damaged[index])
                first.rename(first.with_suffix(".partial"))

        restart_nodes(cluster, damage_files)
        report = client.evaluate_gate("a", "b", at_least=-1, allow_incomplete=True)
        assert report.comparison.b.record_count == len(records["b"])
        assert_compares(client, records)
        wait_until(lambda: len({items[1].read_bytes() for items in paths}) == 1, "it is replaced")
        wait_for_summaries(cluster, 2)
        client.delete_run("a")
        wait_for_summaries(cluster, 1)


def test_comparison_of_evicted_runs_fetches_only_their_summaries(start_cluster, monkeypatch):
    records = {name: generate_scored_records(seed) for seed, name in enumerate("ab")}
    with run_s3_server(monkeypatch) as bucket:

        def count_objects():
            return sum(item["path"].endswith(".summary") for item in bucket.store.list().collect())

        def remove_files():
            for node in cluster.nodes:
                shutil.rmtree(node.data_directory / "summaries")

        arguments = [f"--object-store-url={bucket.url}", "--archive-cache-gib=0"]
        cluster = start_cluster(node_arguments=arguments)
        with forkline.Client(cluster.urls) as client:
            seal_runs(client, records)
            wait_until(lambda: count_objects() == 2, "the summaries are uploaded")
            wait_until(lambda: sum(count_archives(cluster)) == 0, "the archives are evicted")
            restart_nodes(cluster, remove_files)
            cluster.kill_node(0)

            assert_compares(client, records)

            assert count_archives(cluster) == [0, 0, 0]
            client.delete_run("a")
            wait_until(lambda: count_objects() == 1, "the summary of the run is deleted")


def test_seal_of_a_large_run_stores_the_summary_that_its_gate_reads(start_cluster):
    cluster = start_cluster()
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n // 2}-{k}": (n + k) % 3 > 0 for k in range(4)}}
        for n in range(5000)
    ]
    with forkline.Client(cluster.urls) as client:
        client.create_run("a", repeats="planned")
        client.submit_many("a", [item | {"trial": item["worker_id"]} for item in records])
        client.seal("a")
        wait_for_summaries(cluster, 1)
        paths = list_summaries(cluster)
        restart_nodes(cluster, lambda: None)

        assert client.compare("a", "a").difference == 0
        assert client.evaluate_gate("a", at_least=0.5).decision == "pass"

        client.delete_run("a")
        wait_for_summaries(cluster, 0)
        assert len({items[0].name for items in paths}) == 1

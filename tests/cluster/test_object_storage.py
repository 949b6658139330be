"""Real nodes whose archives are in an S3 server. The simulator covers crashes and races."""

import json
import math
import re
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

import forkline
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.backup import restore_from_bucket
from tests.archives.s3_server import CREDENTIALS, run_s3_server
from tests.cluster.helpers import (
    are_results_abridged,
    assert_pools,
    count_archives,
    create_sealed_run,
    export_raw,
    generate_records,
    send_request,
    wait_until,
)
from tests.cluster.release_fixtures import extract_cluster

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "object-storage.md"


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


def build_arguments(bucket):
    return [f"--object-store-url={bucket.url}", "--archive-cache-gib=0"]


def wait_for_eviction(cluster, bucket, object_count, kept_count=0):
    wait_until(lambda: len(bucket.list_archive_keys()) >= object_count, "all are uploaded")
    wait_until(lambda: sum(count_archives(cluster)) == kept_count, "all are evicted")


def export_worker_ids(client, run_id, **options):
    return sorted(record.worker_id for record in export_raw(client, run_id, **options))


def list_worker_ids(records):
    return sorted(record["worker_id"] for record in records)


def test_evicted_runs_are_read_from_new_disks_and_deleted(bucket, start_cluster):
    cluster = start_cluster(node_arguments=build_arguments(bucket))
    names = ("exported", "explained", "a", "b", "late")
    records = {name: generate_records(30, seed) for seed, name in enumerate(names)}
    late_records = generate_records(2, seed=9)
    with forkline.Client(cluster.urls) as client:
        for name in names:
            client.create_run(name, roster=list_worker_ids(records[name]))
            client.submit_many(name, records[name])
            client.seal(name)
        wait_for_eviction(cluster, bucket, 2 * len(names))
        for index, node in enumerate(cluster.nodes):
            cluster.kill_node(index)
            shutil.rmtree(node.data_directory)
            cluster.restart_node(index)
        wait_until(lambda: client.get_cluster_status().is_healthy)
        assert count_archives(cluster) == [0, 0, 0]

        assert export_worker_ids(client, "exported") == list_worker_ids(records["exported"])
        assert_pools(client.get_explanation("explained").result, records["explained"])
        expected = forkline.compare(records["a"], records["b"])
        assert client.compare("a", "b").interval == expected.interval
        assert len(client.submit_many("late", records["late"])) == 30
        with pytest.raises(forkline.RunSealedError):
            client.submit_many("late", late_records)
        assert export_worker_ids(client, "late", late=True) == list_worker_ids(late_records)

        for name in names[1:]:
            client.delete_run(name)
        wait_until(lambda: len(bucket.list_archive_keys()) == 2, "the objects are deleted")
        cluster.kill_node(0)
        assert client.get_cluster_status().under_replicated_run_count == 0


def test_refusing_or_silent_bucket_stops_no_seal_and_keeps_local_copies(bucket, start_cluster):
    cluster, records = start_cluster(node_arguments=build_arguments(bucket)), generate_records(10)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "evicted", records)
        wait_for_eviction(cluster, bucket, 1)
        bucket.refused_methods = {"GET", "PUT", "POST", "DELETE"}
        create_sealed_run(client, "refused", records)
        refusal = "403, InvalidAccessKeyId"  # the random key of the marker can contain 403 too
        wait_until(lambda: str(client.get_cluster_status().problems).count(refusal) == 3)
        reply = send_request(cluster.nodes[0], "GET", "/v1/runs/evicted/records")
        assert (reply.status_code, "InvalidAccessKeyId" in reply.text) == (503, True)
        metrics = send_request(cluster.nodes[0], "GET", "/metrics").text
        assert "forkline_object_store_up 0" in metrics
        pattern = re.compile(r"forkline_object_store_\w+")
        assert set(pattern.findall(metrics)) == set(pattern.findall(MANUAL_PATH.read_text()))
        texts = [reply.text, str(client.get_cluster_status())]

        bucket.is_responsive.clear()
        create_sealed_run(client, "delayed", records)
        wait_until(lambda: count_archives(cluster) == [2, 2, 2])
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
        bucket.refused_methods = set()
        bucket.is_responsive.set()
        wait_for_eviction(cluster, bucket, 3)
        wait_until(lambda: client.get_cluster_status().is_healthy)
        for run_id in "evicted", "refused", "delayed":
            assert export_worker_ids(client, run_id) == list_worker_ids(records)
    logs = [node.log_path.read_text() for node in cluster.nodes]
    assert all("InvalidAccessKeyId" in log for log in logs)
    assert [s for s in CREDENTIALS.values() if any(s in text for text in texts + logs)] == []


def test_clusters_on_one_prefix_keep_their_objects_apart(bucket, start_cluster):
    first, second = (start_cluster(1, node_arguments=build_arguments(bucket)) for _ in range(2))
    records = generate_records(10)
    with forkline.Client(first.urls) as client, forkline.Client(second.urls) as other_client:
        create_sealed_run(client, "run", records)
        create_sealed_run(other_client, "run", records)
        wait_for_eviction(first, bucket, 2)
        other_client.delete_run("run")
        wait_until(lambda: len(bucket.list_archive_keys()) == 1)
        assert bucket.list_archive_keys()[0].startswith(client.get_cluster_status().cluster_id)
        assert export_worker_ids(client, "run") == list_worker_ids(records)


def test_cluster_on_copied_directories_deletes_no_object(bucket, start_cluster, tmp_path):
    options, records = {"node_arguments": build_arguments(bucket)}, generate_records(10)
    original = start_cluster(1, data_directory=tmp_path / "original", **options)
    with forkline.Client(original.urls) as client:
        create_sealed_run(client, "run", records)
    wait_for_eviction(original, bucket, 1)
    original.stop()
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    copy = start_cluster(1, data_directory=tmp_path / "copy", **options)
    with forkline.Client(copy.urls) as client:
        assert export_worker_ids(client, "run") == list_worker_ids(records)
        client.delete_run("run")
        time.sleep(2)
        assert len(bucket.list_archive_keys()) == 1
        assert "forkline cluster promote" in str(client.get_cluster_status().problems)
        client.promote_cluster()
        wait_until(lambda: not bucket.list_archive_keys())


def test_archives_of_an_unsealed_run_are_not_evicted(bucket, start_cluster):
    cluster, records = start_cluster(1, node_arguments=build_arguments(bucket)), generate_records(9)
    with forkline.Client(cluster.urls) as client:
        client.create_run("run", roster=list_worker_ids(records))
        wait_until(bucket.list_archive_keys)
        time.sleep(1.5)
        assert count_archives(cluster) == [1]
        client.submit_many("run", records)
        client.seal("run")
    wait_for_eviction(cluster, bucket, 2)


def test_new_cluster_restores_from_the_bucket_and_takes_its_own_objects(bucket, start_cluster):
    def count_objects():
        """Omit the archive of the original's late records, which appears after 30 s."""
        late_directory = ObjectLayout(cluster_id).format_stream_directory("late#1")
        return sum(not key.startswith(f"{late_directory}/") for key in bucket.list_archive_keys())

    original, copy = (start_cluster(n, node_arguments=build_arguments(bucket)) for n in (1, 3))
    records = generate_records(10)
    with forkline.Client(original.urls) as source, forkline.Client(copy.urls) as target:
        cluster_id = source.get_cluster_status().cluster_id
        source.create_run("roster", roster=list_worker_ids(records))
        source.submit_many("roster", records)
        source.seal("roster")
        for run_id in "edited", "deleted", "late":
            create_sealed_run(source, run_id, records)
        source.create_run("open")
        wait_for_eviction(original, bucket, 5)
        source.pin_run("edited")
        source.edit_labels("edited", {"model": "m"})
        source.delete_run("deleted")
        with pytest.raises(forkline.RunSealedError):
            source.submit_many("late", generate_records(2, seed=9))
        wait_until(lambda: count_objects() == 4, "the object is deleted, which a hold would defer")
        changed_at = time.monotonic()
        wait_until(
            lambda: (
                (
                    source.get_cluster_status().nodes[0].replica.object_store.backup_lag_seconds
                    or math.inf
                )
                < time.monotonic() - changed_at - 0.5
            )
        )
        assert restore_from_bucket(target, cluster_id, ["edited"]).run_counts["sealed"] == 1
        summary = restore_from_bucket(target, cluster_id)
        assert (summary.run_counts, [*summary.failures]) == ({"sealed": 3, "deleted": 1}, ["open"])
        assert count_objects() == 4
        assert [run.run_id for run in target.list_runs("deleted")] == ["deleted"]
        assert target.get_run("late").lost_disks == ["node-0"]
        for run_id in "edited", "roster":
            actual, expected = (
                replace(c.get_run(run_id), nodes=[], urls=[]) for c in (target, source)
            )
            assert actual == expected
            assert target.export_result(run_id) == source.export_result(run_id)

        assert target.get_cluster_status().is_restored_copy
        target.promote_cluster()
        assert not restore_from_bucket(target, cluster_id).restore_errors
        assert not target.get_cluster_status().is_restored_copy
        target.unpin_run("edited")
        errors = restore_from_bucket(target, cluster_id).restore_errors
        assert ([*errors], "is_pinned=False" in str(errors["edited"])) == (["edited"], True)

        wait_until(lambda: count_objects() == 8, "the objects are copied")
        wait_until(
            lambda: (
                "True"
                not in str([n.replica.object_store for n in target.get_cluster_status().nodes])
            )
        )
        source.delete_run("edited")
        target.delete_run("roster")
        wait_for_eviction(copy, bucket, 5)
        wait_until(lambda: count_objects() == 5)
        assert export_worker_ids(target, "edited") == list_worker_ids(records)
        assert export_worker_ids(source, "roster") == list_worker_ids(records)


def test_damaged_objects_are_reported_and_never_served(bucket, start_cluster):
    cluster = start_cluster(1, node_arguments=build_arguments(bucket))
    keys = {}
    with forkline.Client(cluster.urls) as client:
        for seed, run_id in enumerate(("missing", "empty", "truncated", "flipped", "swapped")):
            create_sealed_run(client, run_id, generate_records(10, seed))
            wait_for_eviction(cluster, bucket, seed + 1)
            [keys[run_id]] = set(bucket.list_archive_keys()).difference(keys.values())
        log_directory = cluster.nodes[0].data_directory / "log"
        wait_until(lambda: not list(log_directory.glob("*.segment")), "the log has no copy")
        contents = {name: bytes(bucket.store.get(key).bytes()) for name, key in keys.items()}
        flipped = bytearray(contents["flipped"])
        flipped[len(flipped) // 2] ^= 1
        bucket.store.delete(keys["missing"])
        bucket.store.put(keys["empty"], b"")
        bucket.store.put(keys["truncated"], contents["truncated"][:-1])
        bucket.store.put(keys["flipped"], bytes(flipped))
        bucket.store.put(keys["swapped"], contents["missing"])
        assert send_request(cluster.nodes[0], "GET", "/v1/runs/swapped/records").status_code == 503
        client.start_scrub()
        expected = f"runs {', '.join(sorted(keys))} have no intact copy"
        wait_until(lambda: expected in str(client.get_cluster_status().problems))
        assert "First restore the earlier versions" in str(client.get_cluster_status().problems)
        assert client.get_cluster_status().nodes[0].replica.object_store.damaged_object_count == 5

        for run_id, key in keys.items():
            bucket.store.put(key, contents[run_id])
        wait_until(lambda: client.get_cluster_status().is_healthy)
        for seed, run_id in enumerate(keys):
            assert export_worker_ids(client, run_id) == list_worker_ids(generate_records(10, seed))


@pytest.mark.parametrize(
    "fixture_name", ["0.1.0-six-nodes", "0.2.0-stopped", "0.3.0-stopped", "0.4.0-six-nodes"]
)
def test_archives_of_earlier_releases_are_uploaded(bucket, start_cluster, tmp_path, fixture_name):
    extract_cluster(f"release-{fixture_name}", tmp_path)
    runs = json.loads((tmp_path / "runs.json").read_text())
    arguments = ["--replication-factor=3", *build_arguments(bucket)]
    cluster = start_cluster(6, data_directory=tmp_path, node_arguments=arguments)
    sealed_ids = [run_id for run_id in runs if not run_id.startswith("open")]
    wait_for_eviction(cluster, bucket, len(sealed_ids), 3 * ("open-scores" in runs))  # its roster
    with forkline.Client(cluster.urls) as client:
        for run_id, run in runs.items():
            for is_late, kind in enumerate(("records", "late_records")):
                exported = export_raw(client, run_id, late=bool(is_late))
                assert {record.record_id for record in exported} == run[kind].keys()
        wait_until(lambda: are_results_abridged(cluster, sealed_ids))
        for run_id in sealed_ids:
            assert client.export_result(run_id).decode() == runs[run_id]["result"]

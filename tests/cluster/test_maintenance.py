"""Scrub, deletion, retention, a full disk and a full etcd, on real processes."""

import asyncio
import contextlib
import os
import re
import shutil
import struct
from collections.abc import Callable
from pathlib import Path

import pytest

import forkline
from forkline.errors import RunDeletedError
from forkline.node.local_cluster import LocalCluster
from forkline.node.local_process import wait_until_ready
from forkline.settings import GIB
from tests.cluster.helpers import (
    assert_pools,
    count_archives,
    create_sealed_run,
    generate_records,
    list_archives,
    send_request,
    wait_until,
)
from tests.metadata.etcd_quota import SMALL_QUOTA_ARGUMENTS, SMALL_QUOTA_BYTES, exceed_quota

StartCluster = Callable[..., LocalCluster]


def test_scrub_replaces_damaged_and_missing_archives(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "run", generate_records(200))
        wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")
        damaged, missing, intact = (list_archives(node)[0] for node in cluster.nodes)
        content = bytearray(damaged.read_bytes())
        content[len(content) // 2] ^= 1
        damaged.write_bytes(content)
        missing.unlink()

        client.start_scrub()
        wait_until(
            lambda: (
                count_archives(cluster) == [1, 1, 1]
                and damaged.read_bytes() == missing.read_bytes() == intact.read_bytes()
            ),
            "both archives are restored",
        )
        assert client.get_cluster_status().nodes[0].replica.corruption_count == 1


@pytest.mark.parametrize(
    ("pattern", "is_deleted"),
    [
        ("witness.sqlite3", True),
        ("witness.sqlite3", False),
        ("identity.json", False),
        ("identity.json", True),
        ("markers/commit.*.*", True),
        ("log/*.segment", False),
    ],
)
def test_damage_does_not_accumulate_across_scrubs(
    start_cluster: StartCluster, pattern: str, is_deleted: bool
) -> None:
    """Two nodes get the same damage in turn. Without a repair, a restart leaves no majority."""

    def has_scrub_ended() -> bool:
        status = client.get_cluster_status()
        return status.is_healthy and not any(node.replica.is_scrubbing for node in status.nodes)

    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        client.create_run("run")
        client.submit_many("run", generate_records(50))
        for node in cluster.nodes[:2]:
            wait_until(lambda n=node: any(n.data_directory.glob("log/*.segment")))
            wait_until(has_scrub_ended)
            path, epoch = min(node.data_directory.glob(pattern)), read_epoch(client, node.name)
            if is_deleted:
                path.unlink()
            elif "sqlite" in pattern:
                add_used_page_to_free_list(path)
            else:  # in the tables of the log, or the node's name
                with path.open("r+b") as file:
                    for match in re.finditer(b"run#|node-", file.read()):
                        file.seek(match.start())
                        file.write(b"?")
            wait_until(lambda: start_scrub(client))
            if "segment" in pattern:
                wait_until(lambda p=path: not p.exists(), "the segment is replaced")
            else:
                wait_until(lambda n=node, e=epoch: read_epoch(client, n.name) > e, "it restarts")
            wait_until(has_scrub_ended)
        for index in range(3):
            cluster.kill_node(index)
        for node in cluster.nodes:
            node.start()
        wait_until_ready(cluster.nodes)
        assert client.seal("run").record_count == 50


def add_used_page_to_free_list(path: Path) -> None:
    """Replace the first trunk page's last leaf, which SQLite reuses late, by a table's root."""
    with path.open("r+b") as file:
        page_size, trunk_number = struct.unpack(">16xH14xI", file.read(36))
        file.seek((trunk_number - 1) * page_size + 4)
        leaf_count = int.from_bytes(file.read(4))
        file.seek(4 * (leaf_count - 1), os.SEEK_CUR)
        file.write((2).to_bytes(4))


def read_epoch(client: forkline.Client, name: str) -> int:
    return next(node.epoch for node in client.get_cluster_status().nodes if node.name == name)


def start_scrub(client: forkline.Client) -> bool:
    with contextlib.suppress(forkline.UnavailableError):
        client.start_scrub()
        return True
    return False


@pytest.mark.parametrize("damage", ["flipped", "truncated", "emptied"])
def test_download_takes_an_intact_copy_and_starts_a_repair(
    start_cluster: StartCluster, damage: str
) -> None:
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "run", generate_records(200))
        wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")
    path, node = list_archives(cluster.nodes[0])[0], cluster.nodes[0]
    wait_until(lambda: send_request(node, "GET", "/v1/runs/run/archive").status_code == 200)
    intact = path.read_bytes()
    middle = len(intact) // 2
    flipped = intact[:middle] + bytes([intact[middle] ^ 1]) + intact[middle + 1 :]
    path.write_bytes({"flipped": flipped, "truncated": intact[:middle], "emptied": b""}[damage])
    assert send_request(node, "GET", "/v1/runs/run/archive").content == intact
    wait_until(lambda: path.read_bytes() == intact, "the archive is restored")


def test_scrub_continues_after_damage_in_the_log(start_cluster: StartCluster) -> None:
    """That damage restarts the replica. A scrub visits the runs in the order of their IDs."""
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "b-sealed", generate_records(50))
        wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")
        cluster.restart_node(0)  # the next batch then starts a segment
        client.create_run("a-open")
        client.submit_many("a-open", generate_records(50))
        log_directory = cluster.nodes[0].data_directory / "log"
        [segment] = wait_until(
            lambda: [p for p in log_directory.glob("*.segment") if b"a-open" in p.read_bytes()],
            "the node has the batch",
        )
        [archive] = list_archives(cluster.nodes[0])
        intact_content = archive.read_bytes()
        archive.write_bytes(intact_content[:-1])
        with segment.open("r+b") as file:
            file.write(b"damage")

        client.start_scrub()

        wait_until(lambda: archive.read_bytes() == intact_content, "the archive is restored")


def test_deleted_runs_stay_deleted_on_a_node_that_was_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    records = generate_records(50)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", records)
        client.create_run("open")
        client.submit_many("open", records)
        wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")
        cluster.kill_node(0)
        client.delete_run("sealed")
        client.delete_run("open")
        cluster.restart_node(0)
        wait_until(lambda: count_archives(cluster) == [0, 0, 0], "the archives are removed")
        assert list(client.list_runs()) == []

    requests = [("PUT", ""), ("POST", "/records"), ("POST", "/seal"), ("GET", "/result")]
    for node in cluster.nodes:
        for run_id in ("sealed", "open"):
            for method, suffix in requests:
                body = records if suffix == "/records" else None
                reply = send_request(node, method, f"/v1/runs/{run_id}{suffix}", json=body)
                assert (reply.status_code, reply.json()["code"]) == (410, "run_deleted")


def test_retention_deletes_only_sealed_runs(start_cluster: StartCluster) -> None:
    cluster = start_cluster(node_arguments=["--retention-seconds", "2"])
    records = generate_records(20)
    with forkline.Client(cluster.urls) as client:
        client.create_run("open")
        client.submit_many("open", records)
        client.create_run("pinned")
        client.pin_run("pinned")
        for run_id in "pinned", "sealed":
            create_sealed_run(client, run_id, records)
        wait_until(lambda: len(list(client.list_runs())) == 2, "one run expires")
        assert_pools(client.get_result("pinned"), records)
        client.unpin_run("pinned")
        wait_until(lambda: [run.run_id for run in client.list_runs()] == ["open"], "it expires")
        wait_until(lambda: count_archives(cluster) == [0, 0, 0], "the archives are removed")
        with pytest.raises(RunDeletedError):
            client.get_result("sealed")
        assert_pools(client.get_result("open"), records)


def test_nearly_full_disk_refuses_records_and_serves_reads(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    *records, refused_record = generate_records(51)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "sealed", records)
        client.create_run("open")
        client.submit_many("open", records)
        wait_until(lambda: count_archives(cluster) == [1, 1, 1], "every node has the archive")

        # A reserve above the size of the file system makes any amount of free space too small.
        reserve_gib = shutil.disk_usage(cluster.data_directory).total / GIB + 1
        for index, node in enumerate(cluster.nodes):
            node.command += ["--reserved-disk-gib", str(reserve_gib)]
            cluster.restart_node(index)
        reply = send_request(cluster.nodes[0], "POST", "/v1/runs/open/records", json=refused_record)
        assert (reply.status_code, reply.json()["code"]) == (507, "storage_full")
        assert {node.state for node in client.get_cluster_status().nodes} == {"storage_full"}
        for run_id in ("sealed", "open"):
            assert_pools(client.get_result(run_id), records)
            assert len(list(client.export_records(run_id))) == len(records)

        client.delete_run("sealed")
        wait_until(lambda: count_archives(cluster) == [0, 0, 0], "the deletion frees space")


def test_cluster_recovers_from_a_full_etcd(start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata="etcd", etcd_arguments=SMALL_QUOTA_ARGUMENTS)
    records = generate_records(20)
    with forkline.Client(cluster.urls) as client:
        client.create_run("run")
        gauge = f"forkline_metadata_quota_bytes {SMALL_QUOTA_BYTES:g}"
        wait_until(lambda: gauge in send_request(cluster.nodes[0], "GET", "/metrics").text)
        asyncio.run(exceed_quota(cluster.metadata.urls, cluster.metadata.login))
        client.submit_many("run", records)
        assert_pools(client.get_result("run"), records)
        assert_pools(client.seal("run"), records)

        for index in range(3):
            cluster.kill_node(index)
        asyncio.run(exceed_quota(cluster.metadata.urls, cluster.metadata.login))
        for index in range(3):
            cluster.restart_node(index, wait=False)
        wait_until_ready(cluster.nodes)
        create_sealed_run(client, "new", records)

"""Metadata for which no running node has a copy to compare it with."""

import json
import shutil
import sqlite3
from contextlib import closing

import forkline
from forkline.node.local_process import wait_until_ready
from tests.cluster.helpers import send_request
from tests.cluster.release_fixtures import extract_killed_cluster
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("0.1.0 stored neither a checksum nor a copy of a sealed result")
def test_result_that_was_damaged_under_0_1_0_is_not_served(start_cluster, tmp_path, has_trigger):
    extract_killed_cluster("release-0.1.0", tmp_path)
    result = json.loads((tmp_path / "runs.json").read_text())["archived"]["result"]
    with closing(sqlite3.connect(tmp_path / "metadata/metadata.sqlite3")) as database, database:
        key = b"forkline/runs/archived"
        (value,) = database.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone()
        value = value.replace(b'"estimate":0.', b'"estimate":1.', int(has_trigger))
        database.execute("UPDATE entries SET value = ? WHERE key = ?", [value, key])
    node = start_cluster(data_directory=tmp_path).nodes[0]
    reply = send_request(node, "GET", "/v1/runs/archived/result")
    assert_correct(reply.status_code == 503 or reply.text == result, reply.text)


@xfail_with_trigger("R empty disks on an emptied store see what they would at a first start")
def test_group_of_empty_disks_denies_no_run_of_stopped_nodes(start_cluster, has_trigger):
    cluster = start_cluster(2, metadata="etcd", node_arguments=["--replication-factor", "1"])
    [etcd], node = cluster.metadata.etcd_members, cluster.nodes[0]
    with forkline.Client(cluster.urls) as client:
        client.create_run("x")  # its home is the second group
    node.stop()
    if has_trigger:
        cluster.nodes[1].stop()
        etcd.kill()
        for process in etcd, node:
            shutil.rmtree(process.data_directory)
        etcd.start()
        wait_until_ready([etcd])
    cluster.restart_node(0)
    reply = send_request(node, "GET", "/v1/runs/x")
    assert_correct(reply.status_code != 404, reply.text)

"""A start finds a missing row in the node's copy of the metadata."""

import sqlite3
from contextlib import closing

import forkline
from forkline.node.local_process import wait_until_ready
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.cluster.helpers import count_archives, create_sealed_run, generate_records, wait_until


def test_start_replaces_only_a_witness_that_lacks_a_row(start_cluster):
    cluster = start_cluster()
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "a", generate_records(3))
    wait_until(lambda: count_archives(cluster) == [1] * 3)
    for node in cluster.nodes:
        node.stop()
    paths = [node.data_directory / WITNESS_FILE_NAME for node in cluster.nodes]
    with closing(sqlite3.connect(paths[0])) as connection, connection:
        assert connection.execute("DELETE FROM entries WHERE key = 'runs/a'").rowcount == 1
    for node in cluster.nodes:
        node.start()
    damaged_paths = [path.with_name(f"{path.name}.damaged") for path in paths]
    wait_until(damaged_paths[0].exists, "the node has discarded the file")
    wait_until_ready(cluster.nodes)
    assert [path.exists() for path in damaged_paths] == [True, False, False]

"""Runs that 0.3.0 sealed from a spilled index, written by fixtures/write_miscounted_runs.py."""

import json
import subprocess
import sys

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.cli.exit_codes import ExitCode
from tests.cluster.helpers import assert_pools, count_archives, export_raw, wait_until
from tests.cluster.release_fixtures import extract_cluster


def check_runs(cluster, client, runs):
    wait_until(lambda: set(count_archives(cluster)) == {len(runs)})
    wait_until(lambda: client.get_cluster_status().is_healthy)
    for run_id, run in runs.items():
        assert client.export_result(run_id).decode() == run["result"]
        assert_pools(client.get_explanation(run_id).result, run["records"])
        assert_pools(forkline.pool(export_raw(client, run_id)), run["records"])
        client.submit_many(run_id, run["records"])  # none is late


def test_miscounted_runs_keep_their_bytes_and_are_archived_and_restored(start_cluster, tmp_path):
    extract_cluster("release-0.3.0-miscounted", tmp_path / "old")
    runs = json.loads((tmp_path / "old/runs.json").read_text())
    assert json.loads(runs["wrong-digest"]["result"])["record_count"] == 13
    assert json.loads(runs["right-digest"]["result"])["distinct_evidence"]["count"] == 20
    cluster, target = start_cluster(data_directory=tmp_path / "old"), start_cluster(1)
    with forkline.Client(cluster.urls) as client:
        check_runs(cluster, client, runs)
        assert not write_backup(client, tmp_path / "backup").failures
    with forkline.Client(target.urls) as client:
        for _ in range(2):
            assert restore_backup(client, tmp_path / "backup").run_counts == {"sealed": 2}
        check_runs(target, client, runs)

    # The sealed bytes would pass this gate.
    threshold = json.loads(runs["right-digest"]["result"])["interval"]["lower"] - 1e-6
    command = [sys.executable, "-m", "forkline", "check", "right-digest", "--url", cluster.urls[0]]
    gate = subprocess.run([*command, "--at-least", str(threshold)], capture_output=True)
    assert gate.returncode == ExitCode.INCONCLUSIVE

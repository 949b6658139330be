"""The export of a sealed run needs neither etcd nor the run's late records."""

import subprocess
import sys

from tests.cluster.helpers import generate_records, send_request


def test_sealed_run_with_late_records_is_exported_in_an_etcd_outage(start_cluster):
    cluster = start_cluster(1, metadata="etcd")
    [node], [etcd] = cluster.nodes, cluster.metadata.etcd_members
    record, late_record = generate_records(2)
    send_request(node, "PUT", "/v1/runs/r").raise_for_status()
    send_request(node, "POST", "/v1/runs/r/records", json=record).raise_for_status()
    send_request(node, "POST", "/v1/runs/r/seal").raise_for_status()
    assert send_request(node, "POST", "/v1/runs/r/records", json=late_record).status_code == 409
    etcd.kill()
    [line] = send_request(node, "GET", "/v1/runs/r/records").raise_for_status().text.splitlines()
    assert "omits late records" in line
    command = [sys.executable, "-m", "forkline", "runs", "export", "r", "--timeout=3"]
    assert "omits late records" in subprocess.check_output([*command, "--url", node.url], text=True)

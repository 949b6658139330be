"""Runs whose index exceeds the memory budget, through real nodes."""

import pytest

import forkline
from benchmarks.scenarios.runs_over_budget import generate_records


@pytest.mark.parametrize("has_roster", [False, True])
def test_run_above_the_budget_is_sealed_with_the_offline_result(start_cluster, has_roster):
    """Every partition's index takes 85 MB, and the limit is 67 MB."""
    cluster = start_cluster(node_arguments=["--memory-budget-gib", "0.125"])
    records, config = list(generate_records("metrics", 5600)), {"metric": "m0"}
    if has_roster:
        config["roster"] = [
            {"worker_id": item["worker_id"], "tests": list(item["scores"])} for item in records
        ]
    with forkline.Client(cluster.urls) as client:
        client.create_run("run", **config)
        client.submit_many("run", records)
        result = client.seal("run")
    expected = forkline.pool(records, **config)
    assert (result.interval, result.metrics) == (expected.interval, expected.metrics)
    assert result.record_set_digest == expected.record_set_digest

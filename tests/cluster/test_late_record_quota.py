"""A request of several parts is stored whole or not at all, and meets the quota."""

import pytest

import forkline
from tests.cluster.helpers import create_sealed_run, generate_records, send_request


@pytest.mark.parametrize("sealed_count", [1, 500], ids=["one part", "a part of sealed records"])
def test_sealed_records_exempt_no_late_ones_from_the_quota(start_cluster, sealed_count):
    cluster = start_cluster(1, node_arguments=["--run-quota-gib", "0.004"])
    sealed = generate_records(sealed_count, id_count=200)
    with forkline.Client(cluster.urls) as client:
        create_sealed_run(client, "run", sealed)
    statuses = [
        send_request(
            cluster.nodes[0],
            "POST",
            "/v1/runs/run/records",
            json=[*sealed, *generate_records(1, seed, id_count=50_000)],
        ).status_code
        for seed in range(1, 7)
    ]
    assert statuses[0] == 409
    assert 413 in statuses

"""Real nodes apply retries and a roster to means, with the bits of offline pooling."""

import pytest

import forkline
from tests.pooling.means.test_imputation import OWNERS, build_roster, build_shards, omit_failures


@pytest.mark.parametrize("missing_score", ["unknown", 0])
def test_incomplete_means_equal_offline_pooling(cluster, run_id, missing_score):
    baseline, records = build_shards(owner=OWNERS[2]), omit_failures(OWNERS[2])
    records += [record | {"retry": 1, "estimate": 1.0} for record in records[:6]]
    options = {"roster": build_roster(baseline, OWNERS[2]), "missing_score": missing_score}

    with forkline.Client(cluster.urls, timeout_seconds=8) as client:
        for name, submitted in (f"{run_id}-baseline", baseline), (run_id, records):
            client.create_run(name, partition_count=3, **options)
            client.submit_many(name, submitted)
            result = client.seal(name, allow_incomplete=True)
        comparison = client.compare(run_id, f"{run_id}-baseline")
        report = client.evaluate_gate(run_id, at_least=0.72)

    for actual, expected in (
        (result, forkline.pool(records, **options)),
        (comparison, forkline.compare(records, baseline, **options)),
    ):
        assert actual.interval == expected.interval
        assert actual.filled_estimates == expected.filled_estimates
    assert report.decision == ("inconclusive" if missing_score else "fail")

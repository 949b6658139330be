"""An export has the marks of its own run, and the library's verdict respects them."""

import pytest

import forkline
from tests.cli.gate_inputs import BASELINE, BETTER, build_records


@pytest.mark.parametrize("is_sealed", [False, True])
def test_export_of_a_copy_omits_the_options_of_its_source(cluster, run_id, is_sealed):
    copy_id, metadata = f"{run_id}-copy", {"note": "forkline_options"}
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, branch_depth=0)
        client.submit(run_id, build_records(BETTER)[0] | {"metadata": metadata})
        client.seal(run_id)
        [exported] = client.export_records(run_id)
        client.create_run(copy_id)
        client.submit(copy_id, exported)
        if is_sealed:
            client.seal(copy_id)
        [copied] = client.export_records(copy_id)
    assert "forkline_options" in exported.metadata
    expected_keys = {"note", "forkline_export"} | (set() if is_sealed else {"forkline_incomplete"})
    assert set(copied.metadata) == expected_keys


@pytest.mark.parametrize(
    ("config", "arguments", "expected_reason"),
    [
        ({"expected_workers": 30}, {}, "20 of 30 workers"),
        ({"branch_depth": 0}, {}, "branch_depth=0"),
        ({"confidence": 0.99}, {}, "confidence=0.99"),
        ({"branch_depth": 0}, {"branch_depth": 0}, None),
        ({}, {}, None),
    ],
)
def test_library_verdict_respects_export_marks(cluster, run_id, config, arguments, expected_reason):
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, **config)
        client.submit_many(run_id, build_records(BETTER))
        client.seal(run_id, allow_incomplete=True)
        item = forkline.compare(client.export_records(run_id), build_records(BASELINE), **arguments)
    assert item.verdict == ("inconclusive" if expected_reason else "a_higher")
    assert not expected_reason or expected_reason in item.verdict_reason

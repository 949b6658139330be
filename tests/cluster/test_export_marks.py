"""An export has the marks of its own run, and the library's verdict respects them."""

import json

import pytest

import forkline
from tests.cli.gate_inputs import BASELINE, BETTER, build_records


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("options", [{}, {"branch_depth": 1}, {"confidence": 0.9}])
def test_export_of_a_copy_has_its_own_options_and_the_others_of_its_source(
    cluster, run_id, is_sealed, options
):
    copy_id, metadata = f"{run_id}-copy", {"note": "forkline_options"}
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, branch_depth=0)
        client.submit(run_id, build_records(BETTER)[0] | {"metadata": metadata})
        client.seal(run_id)
        [exported] = client.export_records(run_id)
        client.create_run(copy_id, **options)
        client.submit(copy_id, exported)
        if is_sealed:
            client.seal(copy_id)
        [copied] = client.export_records(copy_id)
    assert json.loads(copied.metadata["forkline_options"]) == {"branch_depth": 0} | options
    expected_keys = {"note", "forkline_export", "forkline_options"}
    assert set(copied.metadata) == expected_keys | (set() if is_sealed else {"forkline_incomplete"})


@pytest.mark.parametrize(
    ("config", "arguments", "expected_reason"),
    [
        ({"expected_workers": 30}, {}, "20 of 30 workers"),
        ({"branch_depth": 0}, {}, None),  # It applies to the export's side by itself.
        ({"fixed_kinds": ["prompt"]}, {}, "--fixed-kind prompt"),
        ({"confidence": 0.99}, {}, "--confidence 0.99"),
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

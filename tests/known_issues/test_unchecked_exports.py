"""An export that ends between two records does not count as whole."""

import pandas as pd

import forkline
from tests.cli.test_cut_table_exports import list_gaps, write_export
from tests.cli.test_gate_rule import BETTER, WORSE
from tests.cli.test_interrupted_restore import create_run
from tests.cluster.helpers import send_request
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a node ignores the delimiters of an export in a submission")
def test_cut_export_fills_no_run_that_wins_a_comparison(
    cluster, run_on_cluster, run_id, has_trigger
):
    source_id, baseline_id = f"{run_id}-source", f"{run_id}-baseline"
    with forkline.Client(cluster.urls) as client:
        for name, scores in (source_id, BETTER), (baseline_id, WORSE):
            create_run(client, name, [{"worker_id": f"w{n}", "scores": scores} for n in range(20)])
        *lines, _ = b"".join(client.export_ndjson(source_id)).splitlines(keepends=True)
        client.create_run(run_id)
        if has_trigger:
            path, headers = f"/v1/runs/{run_id}/records", {"Content-Type": "application/x-ndjson"}
            send_request(cluster.nodes[0], "POST", path, content=b"".join(lines), headers=headers)
        else:
            run_on_cluster("runs", "submit", run_id, "-", stdin=b"".join(lines), exit_code=4)
        if client.get_run(run_id).received_count != 0:
            client.seal(run_id)
            verdict = client.compare(run_id, baseline_id).verdict
            assert_correct(verdict == "inconclusive", verdict)


@xfail_with_trigger("a cut table that was saved again equals one that was filtered on purpose")
def test_cut_table_has_a_gap(tmp_path, has_trigger):
    path = tmp_path / "export.csv"
    path.write_bytes(b"".join(write_export(path)[:31]))
    if has_trigger:
        pd.read_csv(path).to_csv(path, index=False)
    assert_correct(list_gaps(path), "no gap")

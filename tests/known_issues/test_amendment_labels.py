"""`runs amend` refuses runs with many labels, which release 0.5.0 amended."""

from tests.cli.gate_inputs import BETTER, build_records, create_run
from tests.known_issues.commands import INVALID, PASSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("the count of late records needs a third label, and a run has at most 64")
def test_run_with_62_labels_is_amended(client, run_id, try_on_cluster, has_trigger):
    records = build_records(BETTER)
    labels = {f"k{index}": "v" for index in range(62 if has_trigger else 61)}
    create_run(client, run_id, records, labels=labels)
    flag = f"--exclude-worker={records[0]['worker_id']}"
    result = try_on_cluster("runs", "amend", run_id, f"{run_id}-copy", flag)
    assert result.exit_code in (PASSED, INVALID), result.stderr
    assert_correct(result.exit_code == PASSED, result.stderr)

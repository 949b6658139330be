"""Only the importers read the delimiters of an export of release 0.4.0."""

import contextlib
import urllib.request

import forkline
from tests.importers.test_delimited_exports import RECORD_LINES
from tests.known_issues.commands import PASSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a body without the end delimiter may be the first part of a whole export")
def test_truncated_export_of_0_4_0_is_not_gated(
    cluster, client, run_id, try_on_cluster, tmp_path, has_trigger
):
    client.create_run(run_id)
    body = "".join(RECORD_LINES[:-1]).encode()
    if has_trigger:
        url = f"{cluster.urls[0]}/v1/runs/{run_id}/records"
        request = urllib.request.Request(url, body, {"Content-Type": "application/x-ndjson"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
    else:
        (tmp_path / "a.jsonl").write_bytes(body)
        result = try_on_cluster("runs", "submit", run_id, "a.jsonl", "--allow-incomplete")
        assert result.exit_code == PASSED, result.stderr
    assert client.seal(run_id).record_count == len(RECORD_LINES) - 1
    with contextlib.suppress(forkline.RunIncompleteError):
        assert_correct(False, client.evaluate_gate(run_id, at_least=0).decision)

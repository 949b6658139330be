"""Metadata for which no running node has a copy to compare it with."""

import json
import sqlite3
from contextlib import closing

from tests.cluster.helpers import send_request
from tests.cluster.release_fixtures import extract_cluster
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("0.1.0 stored neither a checksum nor a copy of a sealed result")
def test_result_that_was_damaged_under_0_1_0_is_not_served(start_cluster, tmp_path, has_trigger):
    extract_cluster("release-0.1.0", tmp_path)
    result = json.loads((tmp_path / "runs.json").read_text())["archived"]["result"]
    with closing(sqlite3.connect(tmp_path / "metadata/metadata.sqlite3")) as database, database:
        key = b"forkline/runs/archived"
        (value,) = database.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone()
        value = value.replace(b'"estimate":0.', b'"estimate":1.', int(has_trigger))
        database.execute("UPDATE entries SET value = ? WHERE key = ?", [value, key])
    node = start_cluster(data_directory=tmp_path).nodes[0]
    reply = send_request(node, "GET", "/v1/runs/archived/result")
    assert_correct(reply.status_code == 503 or reply.text == result, reply.text)

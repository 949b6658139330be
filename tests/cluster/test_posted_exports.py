"""A run that got an export's first line over HTTP is complete only with its last."""

import gzip

import pytest

import forkline
from forkline.backup import restore_backup, write_backup
from tests.cli.test_gate_rule import BETTER, WORSE
from tests.cli.test_interrupted_restore import create_run
from tests.cluster.helpers import send_request, wait_until


@pytest.fixture(scope="module")
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        for name, scores in ("source", BETTER), ("baseline", WORSE):
            create_run(client, name, [{"worker_id": f"w{n}", "scores": scores} for n in range(20)])
        yield client


@pytest.fixture(scope="module")
def lines(client):
    return b"".join(client.export_ndjson("source")).splitlines(keepends=True)


def post_lines(cluster, run_id, lines, encoding="identity"):
    body, headers = b"".join(lines), {"Content-Encoding": encoding}
    body, path = gzip.compress(body) if encoding == "gzip" else body, f"/v1/runs/{run_id}/records"
    send_request(cluster.nodes[0], "POST", path, content=body, headers=headers).raise_for_status()


@pytest.mark.parametrize("encoding", ["identity", "gzip"])
def test_cut_export_fills_no_run_that_wins_a_comparison(cluster, client, lines, run_id, encoding):
    client.create_run(run_id)
    post_lines(cluster, run_id, lines[:-1], encoding)
    with pytest.raises(forkline.RunIncompleteError, match="and not its last"):
        client.seal(run_id)
    client.seal(run_id, allow_incomplete=True)
    assert client.compare(run_id, "baseline").verdict == "inconclusive"


def test_fast_path_hides_no_delimiter(cluster, client, lines, run_id):
    client.create_run(run_id)
    for line in reversed(lines[:-1]):
        post_lines(cluster, run_id, [line])
    assert client.get_run(run_id).submission_marks.has_unfinished_export
    post_lines(cluster, run_id, lines[-1:])
    assert client.get_run(run_id).submission_marks is None


@pytest.mark.parametrize(
    "ranges",
    [
        [(0, 20)],
        [(0, 7), (0, 7), (7, 14), (14, 20), (0, 7)],
        [(10, 20), (0, 10)],
        [(0, 19), (0, 20)],
    ],
)
def test_export_in_parts_or_after_a_cut_is_whole(cluster, client, lines, run_id, ranges):
    client.create_run(run_id, expected_workers=20, auto_seal=True)
    for start, end in ranges:
        post_lines(cluster, run_id, lines[start:end])
    wait_until(lambda: client.get_run(run_id).state == "sealed")
    assert client.compare(run_id, "baseline").verdict == "a_higher"


def test_restored_run_keeps_its_unfinished_submission(start_cluster, lines, tmp_path):
    original, copy = start_cluster(1), start_cluster(1)
    with forkline.Client(original.urls) as source, forkline.Client(copy.urls) as target:
        source.create_run("run")
        post_lines(original, "run", lines[:-1])
        write_backup(source, tmp_path / "backup")
        assert not restore_backup(target, tmp_path / "backup").failures
        with pytest.raises(forkline.RunIncompleteError, match="and not its last"):
            target.seal("run")
        post_lines(copy, "run", lines[-1:])
        assert target.seal("run").record_count == len(lines)

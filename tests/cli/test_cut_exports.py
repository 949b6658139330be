"""An export that lacks a record passes no gate, as a file or in a run."""

import json
from pathlib import Path

import pytest

import forkline
from forkline.cli import sandbox_submit
from tests.cli.test_gate_readings import client, create_run
from tests.cluster.helpers import send_request

__all__ = ["client"]

TESTS = [f"t{n}" for n in range(60)]
RECORDS = [
    {"worker_id": f"w{n}", "scores": dict.fromkeys(TESTS, 1), "metadata": {"n": n} if n % 2 else {}}
    for n in range(20)
]
BASELINE = [record | {"scores": dict.fromkeys(TESTS, 0)} for record in RECORDS]
CUT_MESSAGE = "only 19 of the 20 records"


def export_lines(client, run_id, **options):
    return sorted(b"".join(client.export_ndjson(run_id, **options)).splitlines(keepends=True))


@pytest.fixture
def lines(client, run_id):
    """The export of a sealed run with `RECORDS`."""
    create_run(client, f"{run_id}-source", RECORDS)
    return export_lines(client, f"{run_id}-source")


@pytest.fixture
def post_lines(cluster, client):
    """A function that posts each line in a request of its own to a new run, and seals that."""

    def post(run_id, lines):
        client.create_run(run_id)
        for line in lines:
            path = f"/v1/runs/{run_id}/records"
            assert send_request(cluster.nodes[0], "POST", path, content=line).status_code == 200
        return client.seal(run_id)

    return post


@pytest.mark.parametrize("interface", ["http", "command", "rewritten"])
def test_export_that_was_cut_passes_no_gate(run_on_cluster, run_id, lines, interface):
    if interface == "command":
        export = run_on_cluster("runs", "export", f"{run_id}-source").stdout.encode()
        assert sorted(export.splitlines(keepends=True)) == lines
    elif interface == "rewritten":
        lines = [json.dumps(json.loads(line), sort_keys=True).encode() + b"\n" for line in lines]
    export, gate = b"".join(lines), ["check", "-", "--at-least=0"]

    for cut in lines[:-1], lines[1:], lines[:5] + lines[6:], lines[:-1] * 2:
        assert CUT_MESSAGE in run_on_cluster(*gate, stdin=b"".join(cut), exit_code=4).stderr
        run_on_cluster(*gate, "--allow-incomplete", stdin=b"".join(cut))
    for whole in export, export[:-1], export * 2, export + lines[0], b"".join(reversed(lines)):
        run_on_cluster(*gate, stdin=whole)
    for index, line in enumerate(lines):
        Path(f"{index}.jsonl").write_bytes(line)
    run_on_cluster("check", *(f"{index}.jsonl" for index in range(20)), "--at-least=0")


@pytest.mark.parametrize("is_cut", [False, True])
def test_posted_export_wins_a_comparison_only_if_whole(
    client, run_on_cluster, run_id, lines, post_lines, is_cut
):
    create_run(client, f"{run_id}-baseline", BASELINE)
    post_lines(run_id, lines[is_cut:])
    records = [json.loads(line) for line in lines[is_cut:]]
    for item in client.compare(run_id, f"{run_id}-baseline"), forkline.compare(records, BASELINE):
        assert (item.verdict == "inconclusive") == is_cut
        assert (CUT_MESSAGE in str(item.verdict_reason)) == is_cut

    # Neither an export nor an amendment of the copy hides the cut, or reports a false one.
    for name in "again.jsonl", "again.csv":
        run_on_cluster("runs", "export", run_id, "-o", name)
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", "--exclude-worker=w5")
    for name in run_id, "again.jsonl", "again.csv", f"{run_id}-amended":
        run_on_cluster("check", name, "--at-least=0", exit_code=4 * is_cut)


def test_export_that_is_posted_beside_its_originals_counts_once_and_is_whole(
    client, run_on_cluster, run_id, lines, post_lines
):
    originals = export_lines(client, f"{run_id}-source", raw=True)
    expected_digest = client.get_result(f"{run_id}-source").record_set_digest
    for index, posted in enumerate([originals + lines[:7], originals[:7] + lines, lines * 2]):
        assert post_lines(f"{run_id}-{index}", posted).record_set_digest == expected_digest
        run_on_cluster("check", f"{run_id}-{index}", "--at-least=0")


def test_overlapping_exports_are_whole_and_fill_a_run_with_the_original_records(
    client, run_on_cluster, run_id, lines
):
    create_run(client, f"{run_id}-other", [*RECORDS[:10], RECORDS[0] | {"worker_id": "x"}])
    content = b"".join(lines + export_lines(client, f"{run_id}-other"))
    run_on_cluster("check", "-", "--at-least=0", stdin=content)
    run_on_cluster("runs", "submit", run_id, "-", "--create", "--seal", stdin=content)
    run_on_cluster("check", run_id, "--at-least=0")
    stored = export_lines(client, run_id, raw=True)
    assert stored[:-1] == export_lines(client, f"{run_id}-source", raw=True)


def test_backup_keeps_the_cut(cluster, start_cluster, run_command, run_id, lines, post_lines):
    post_lines(run_id, lines[1:])
    [target_url] = start_cluster(1).urls
    run_command("cluster", "backup", "backup", "--url", cluster.urls[0])
    run_command("cluster", "restore", "backup", "--url", target_url)
    for name, exit_code in (run_id, 4), (f"{run_id}-source", 0):
        run_command("check", name, "--at-least=0", "--url", target_url, exit_code=exit_code)


def test_commands_submit_no_cut_export(cluster, client, run_on_cluster, run_id, lines, capsys):
    client.create_run(run_id)
    arguments = [run_id, "cut.jsonl", "--url", cluster.urls[0]]
    Path("cut.jsonl").write_bytes(b"".join(lines[1:]))
    run_on_cluster("runs", "submit", run_id, "cut.jsonl", exit_code=4)
    with pytest.raises(SystemExit):
        sandbox_submit.main(arguments)
    assert CUT_MESSAGE in capsys.readouterr().err
    assert client.get_run(run_id).received_count == 0


def test_cut_table_export_is_not_submitted(run_on_cluster, run_id, lines):
    run_on_cluster("runs", "export", f"{run_id}-source", "-o", path := Path("export.csv"))
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:-1]))
    run_on_cluster("runs", "submit", run_id, path, "--create", exit_code=4)

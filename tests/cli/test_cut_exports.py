"""A saved export that was cut at any byte passes no gate."""

import json
from pathlib import Path

import pytest

from forkline.cli import sandbox_submit
from forkline.records.export_delimiters import DelimiterCounter, ExportDelimiters
from tests.cli.test_gate_readings import client, create_run

__all__ = ["client"]

RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": 1}} for n in range(3)]


@pytest.mark.parametrize("interface", ["http", "command"])
def test_export_that_was_cut_passes_no_gate(client, run_on_cluster, run_id, interface):
    create_run(client, run_id, RECORDS)
    export = b"".join(client.export_ndjson(run_id))
    if interface == "command":
        export = run_on_cluster("runs", "export", run_id).stdout.encode()
    raw_lines = b"".join(client.export_ndjson(run_id, raw=True)).splitlines()
    lines, gate = export.splitlines(keepends=True), ["check", "-", "--at-least=0"]
    assert sorted(map(repr, map(json.loads, lines))) == sorted(
        map(repr, map(json.loads, raw_lines))
    )

    for cut in lines[0], lines[0] + lines[1][:-1], export + lines[0]:
        assert "its last" in run_on_cluster(*gate, stdin=cut, exit_code=4).stderr
    for whole in export, export[:-1], export * 2, b"".join(reversed(lines)):
        run_on_cluster(*gate, stdin=whole)
    for index, line in enumerate(lines):
        Path(f"{index}.jsonl").write_bytes(line)
    run_on_cluster("check", "0.jsonl", "1.jsonl", "2.jsonl", "--at-least=0")


@pytest.mark.parametrize("file_name", ["export.csv", "export.tsv"])
def test_table_export_that_was_cut_passes_no_gate(client, run_on_cluster, run_id, file_name):
    create_run(client, run_id, RECORDS)
    path = Path(file_name)
    run_on_cluster("runs", "export", run_id, "-o", path)
    run_on_cluster("check", path, "--at-least=0")
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:-1]))

    run_on_cluster("check", path, "--at-least=0", exit_code=4)
    run_on_cluster("runs", "submit", f"{run_id}-copy", path, "--create", exit_code=4)


@pytest.mark.parametrize("size", range(1, 20))
def test_delimiters_are_counted_across_chunks(size):
    delimiters, counter = ExportDelimiters(), DelimiterCounter()
    start = delimiters.add_start(b'{"worker_id":"w","estimate":1')
    text = (start + delimiters.add_end(b"}\n")) * 3 + start + b"}\n"
    chunks = [text[offset : offset + size] for offset in range(0, len(text), size)]
    assert (list(counter.scan_chunks(chunks)), counter.open_export_count) == (chunks, 1)


def test_sandbox_command_submits_no_cut_export(cluster, tmp_path, capsys):
    path = tmp_path / "cut.jsonl"
    path.write_bytes(ExportDelimiters().add_start(b'{"worker_id":"w","estimate":1}\n'))
    with pytest.raises(SystemExit):
        sandbox_submit.main(["run", str(path), "--url", cluster.urls[0]])
    assert "not its last" in capsys.readouterr().err

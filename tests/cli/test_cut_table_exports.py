"""A CSV or TSV export that was cut at any byte passes no gate, even if it is saved again."""

import csv
import io
import json
from pathlib import Path

import pandas as pd
import pytest

from forkline import compare, read_records
from forkline.analysis.table_export import write_score_table
from forkline.errors import InvalidRecordError
from forkline.importers import FileSet
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD, LATE_EXPORT_FIELD, format_late_gap

RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": 1, "shared": 1}} for n in range(20)]


@pytest.fixture(params=["export.csv", "export.tsv"])
def path(request, tmp_path):
    return tmp_path / request.param


def write_export(path, records=RECORDS):
    export = io.BytesIO("".join(json.dumps(item) + "\n" for item in records).encode())
    with path.open("wb") as stream:
        write_score_table(export, stream, path.name, pytest.fail)
    return path.read_bytes().splitlines(keepends=True)


def list_gaps(*paths):
    with FileSet(paths, on_notice=lambda _: None) as files:
        return files.gaps


@pytest.mark.parametrize("name", ["w", 'a,"0",\t"0"\t\r\nb'])
def test_export_that_was_cut_at_any_byte_is_invalid_or_has_a_gap(path, name):
    record = {"worker_id": name, "lineage": [name], "scores": {name: [0.25, None, 0.75]}}
    content = b"".join(write_export(path, [record]))
    for size in range(1, len(content) + 1):
        path.write_bytes(content[:size])
        try:
            is_whole = not list_gaps(path)
        except InvalidRecordError:
            is_whole = False
        assert is_whole == (size >= len(content) - len("\r\n")), content[:size]


def test_cut_export_passes_no_gate_and_wins_no_comparison(path, run_command):
    lines, gate = write_export(path), ["check", path, "--at-least=0"]
    baseline = [item | {"scores": dict.fromkeys(item["scores"], 0)} for item in RECORDS[:15]]
    run_command(*gate)
    path.write_bytes(b"".join(lines[:31]))

    assert "30 of the 40 rows" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--allow-incomplete")
    records = read_records(path, on_notice=lambda _: None)
    assert "30 of the 40 rows" in compare(records, baseline).verdict_reason


def test_cut_export_without_selected_rows_is_not_skipped(path, run_command):
    write_export(Path("whole.csv"), RECORDS[5:])
    path.write_bytes(b"".join(write_export(path)[:3]))
    run_command("check", path, "whole.csv", "--where=worker_id=w9", "--at-least=0", exit_code=4)


def test_reordered_concatenated_or_split_export_is_whole(path):
    header, *rows = write_export(path)
    for lines in rows[::-1], [*rows, header, *rows], [row.replace(b"\r", b"") for row in rows]:
        path.write_bytes(b"".join([header, *lines]))
        assert not list_gaps(path)
    path.write_bytes(b"".join([header, *rows[:10]]))
    path.with_stem("rest").write_bytes(b"".join([header, *rows[10:]]))
    assert not list_gaps(path, path.with_stem("rest"))


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
def test_export_that_a_data_frame_saved_again_has_a_gap_if_it_lacks_a_row(path, quoting):
    write_export(path)
    separator = "," if path.suffix == ".csv" else "\t"
    frame = pd.read_csv(path, sep=separator)
    assert frame["execution"].tolist() == frame["repeat"].tolist() == [0] * 40

    for row_count in 40, 39:
        frame[:row_count].to_csv(path, sep=separator, index=False, quoting=quoting)
        assert bool(list_gaps(path)) == (row_count < 40)
        frame[:row_count].drop(columns=["execution", "repeat"]).to_csv(path, index=False)
        assert bool(list_gaps(path)) == (row_count < 40)


def test_table_of_an_earlier_release_counts_as_whole(path):
    write_export(path)
    frame = pd.read_csv(path, sep=None, engine="python")
    frame[:10].drop(columns="forkline_export").to_csv(path, index=False)
    assert not list_gaps(path)


def test_late_table_that_ends_within_its_last_record_leaves_a_gap(path):
    late_path, marks = path.with_stem("late"), {INCOMPLETE_EXPORT_FIELD: format_late_gap("run", 1)}
    write_export(path, [RECORDS[0] | {"metadata": marks}])
    lines = write_export(late_path, [RECORDS[1] | {"metadata": {LATE_EXPORT_FIELD: "run"}}])
    assert not list_gaps(path, late_path)
    late_path.write_bytes(b"".join(lines[:-1]))
    assert list_gaps(path, late_path)

"""A table export is complete together with the table of all its late records, and only then."""

import json
from pathlib import Path

import msgspec
import pytest

import forkline
from forkline.importers import FileSet
from tests.backup.helpers import create_run

RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": n % 2, "common": 1}} for n in range(20)]
# A new worker, more tests of a reported worker, and a re-execution of one.
LATE_RECORDS = [
    {"worker_id": "w20", "scores": {"t20": 0, "common": 0}},
    {"worker_id": "w0", "scores": {"t21": 0, "t22": 1}},
    {"worker_id": "w0", "scores": {"t0": 1, "common": 0}},
]
UNSCORED_RECORD = {
    "worker_id": "mean",
    "estimate": 0.5,
    "precision": 4,
    "sample_count": 1,
    "evidence": ["e"],
}


@pytest.fixture
def export_tables(cluster, run_on_cluster):
    def export(run_id, records=RECORDS, late_records=LATE_RECORDS, suffix="csv"):
        with forkline.Client(cluster.urls) as client:
            create_run(client, run_id, records, late_records=late_records)
        sealed, late = (f"{run_id}-{name}.{suffix}" for name in ("sealed", "late"))
        run_on_cluster("runs", "export", run_id, "-o", sealed)
        run_on_cluster("runs", "export", run_id, "--late", "-o", late)
        return sealed, late

    return export


def list_gaps(*paths):
    with FileSet(paths, on_notice=lambda _: None) as files:
        list(files.iterate_records())
        return files.gaps


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_table_is_complete_beside_its_late_table(export_tables, run_on_cluster, run_id, suffix):
    paths = export_tables(run_id, suffix=suffix)
    assert list_gaps(paths[0])
    run_on_cluster("check", *paths, "--at-least", "0.01")
    expected = forkline.pool(RECORDS + LATE_RECORDS).interval
    result = json.loads(run_on_cluster("pool", *paths, "--json").stdout)
    assert result["interval"] == msgspec.json.decode(msgspec.json.encode(expected))
    run_on_cluster("runs", "submit", f"{run_id}-copy", *paths, "--create", "--seal")
    run_on_cluster("check", f"{run_id}-copy", "--at-least", "0.01")


def test_copies_of_a_part_of_the_late_table_cancel_no_gap(export_tables, run_id):
    sealed, late = export_tables(run_id)
    lines = Path(late).read_text().splitlines(keepends=True)
    for name in "a.csv", "b.csv":
        Path(name).write_text("".join(line for line in lines if not line.startswith("w20,")))
    assert list_gaps(sealed, "a.csv", "b.csv")


def test_late_table_of_another_run_cancels_no_gap(export_tables, run_id):
    assert list_gaps(export_tables(run_id)[0], export_tables(f"{run_id}-other")[1])


@pytest.mark.parametrize("is_late", [False, True])
def test_late_table_cancels_no_gap_of_an_unscored_record(export_tables, run_id, is_late):
    records = RECORDS + [UNSCORED_RECORD] * (not is_late)
    paths = export_tables(run_id, records, LATE_RECORDS + [UNSCORED_RECORD] * is_late)
    assert any("have no scores" in gap for gap in list_gaps(*paths))


def test_late_table_alone_passes_no_gate(export_tables, run_on_cluster, run_id):
    _, late = export_tables(run_id)
    run_on_cluster("runs", "submit", f"{run_id}-copy", late, "--create", "--seal")
    for source in late, f"{run_id}-copy":
        outcome = run_on_cluster("check", source, "--at-least", "0", exit_code=4)
        assert "main export is absent" in outcome.stderr

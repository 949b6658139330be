"""A table with many scores is encoded by the kernels, and split at the limit of IDs."""

import io
import itertools
import json
import random

import pyarrow as pa
import pytest

from forkline import InvalidRecordError, Record
from forkline.analysis.table_export import write_score_table
from forkline.importers import FileSet, log_records, read_records
from forkline.importers.model.imported_log import hash_content
from forkline.importers.tables import table_scores
from forkline.importers.tables.table_records import TableEncoder
from forkline.records import canonical, record_limits


def test_kernels_give_the_records_of_pure_python(tmp_path, monkeypatch):
    path = tmp_path / "scores.csv"
    rows = [
        f"{index},w{index % 3},é{index % 7},"
        f"{index % 5 / 4 if index % 11 else ''},r{index % 7 % 2}\n"
        for index in range(42)
    ]
    path.write_text("trial,worker_id,test_id,score,repo\n" + "".join(rows), encoding="utf-8")
    expected = list(read_records(path, on_notice=print))
    monkeypatch.setattr(log_records, "MIN_COMPILED_SCORE_COUNT", 0)
    assert list(read_records(path, on_notice=print)) == expected
    assert len(expected) == 3


def test_table_past_the_limit_of_ids_is_halved(tmp_path, monkeypatch):
    monkeypatch.setattr(record_limits, "MAX_IDS_PER_RECORD", 3)
    path = tmp_path / "scores.csv"
    path.write_text("test_id,score\n" + "".join(f"t{index},1\n" for index in range(7)))
    counts = [Record.from_stored(stored).sample_count for stored in read_records(path)]
    assert counts == [3, 2, 2]


def generate_rows(seed):
    """Return the rows of a table with several metrics, nulls, tags and unusual IDs."""
    rng = random.Random(seed)
    test_ids = ["a1", "e\u0301 2", 'q"3', "AB" * 32, "sha256:0123456789ABCDEF", "x" * 300 + "6"]
    return [
        {
            "worker_id": f"w{worker}",
            "lineage": f"root/b{worker % 2}",
            "trial": trial,
            "test_id": test_id,
            "metric": metric,
            "score": rng.choice([0.0, -0.0, 1.0, None] + [rng.random()] * (seed % 2)),
            "repo": f"r{index % 2}" if index else None,
        }
        for worker, trial, (index, test_id), metric in itertools.product(
            range(3), range(2), enumerate(test_ids), ["cost", "score", "tokens"]
        )
        if rng.random() > 0.1 * (seed > 1)
    ]


@pytest.mark.parametrize("seed", range(4))
def test_kernel_writes_every_record_as_pure_python_does(seed, monkeypatch):
    files = FileSet([pa.Table.from_pylist(generate_rows(seed))], on_notice=print)
    expected = list(files.iterate_records())
    monkeypatch.setattr(log_records, "MIN_COMPILED_SCORE_COUNT", 0)
    monkeypatch.delattr(canonical, "encode_fields")
    assert list(files.iterate_records()) == expected


def test_kernel_writes_the_evidence_of_an_export(tmp_path, monkeypatch):
    evidence = ["a", "x"], {"prompt": ["a", "p"], "observation": ["p"]}
    records = [
        Record(
            f"w{index}", scores={"a": [0.5, None], "b": 1}, evidence=item, tags={"a": {"k": "v"}}
        )
        for index, item in enumerate(evidence)
    ]
    lines = io.BytesIO("".join(json.dumps(item.to_dict()) + "\n" for item in records).encode())
    with (path := tmp_path / "export.parquet").open("wb") as file:
        write_score_table(lines, file, path.name, pytest.fail)
    monkeypatch.setattr(log_records, "MIN_COMPILED_SCORE_COUNT", 0)
    monkeypatch.delattr(canonical, "encode_fields")
    record_ids = [Record.from_stored(item).record_id for item in read_records(path, None, print)]
    assert record_ids == [item.record_id for item in records]


@pytest.mark.parametrize(
    ("test_ids", "score", "message"),
    [
        (["abcdef012", "ABCDEF012"], 1.0, "are one test case"),
        (["a1", "b2"], 1e31, "must be finite with magnitude"),
    ],
)
def test_record_that_the_kernel_declines_gets_its_error(test_ids, score, message, monkeypatch):
    monkeypatch.setattr(log_records, "MIN_COMPILED_SCORE_COUNT", 0)
    with pytest.raises(InvalidRecordError, match=message):
        list(read_records(pa.table({"test_id": test_ids, "score": [0.0, score]})))


@pytest.mark.parametrize("batch_score_count", [3, 2**16])
def test_derived_worker_id_is_the_hash_of_the_scores_as_json(batch_score_count, monkeypatch):
    monkeypatch.setattr(table_scores, "_BATCH_SCORE_COUNT", batch_score_count)
    table = pa.table(
        {"id": ["é", "é", "a", "a"], "seed": [2, 1, 1, 2], "score": [1e-7, 1, None, 0]}
    )
    scores = {"score": {"é": [1.0, 1e-7], "a": [None, 0.0]}}
    digest = hash_content([[], None, scores, {key: ["seed=1", "seed=2"] for key in "éa"}])
    records = map(Record.from_stored, read_records(table, None, print))
    assert {record.worker_id for record in records} == {f"table/{digest[:16]}"}


def test_records_past_the_output_buffer_of_one_call_are_written(monkeypatch):
    test_ids = [f"{index}".rjust(1000, "x") for index in range(100)]
    rows = [{"worker": w, "id": key, "score": 1} for w in range(200) for key in test_ids]
    monkeypatch.setattr(log_records, "MIN_COMPILED_SCORE_COUNT", 0)
    monkeypatch.delattr(TableEncoder, "_encode_record")
    records = list(read_records(pa.Table.from_pylist(rows)))
    assert sum(map(len, records)) > record_limits.MAX_RECORD_SIZE
    assert [Record.from_stored(item).worker_id for item in records] == list(map(str, range(200)))

"""A table with many scores is encoded by the kernels, and split at the limit of IDs."""

from forkline import Record
from forkline.importers import log_records, read_records
from forkline.records import record_limits


def test_kernels_give_the_records_of_pure_python(tmp_path, monkeypatch):
    path = tmp_path / "scores.csv"
    rows = [
        f"{index},w{index % 3},é{index % 7},"
        f"{index % 5 / 4 if index % 11 else ''},r{index % 7 % 2}\n"
        for index in range(42)
    ]
    path.write_text("trial,worker_id,test_id,score,repo\n" + "".join(rows), encoding="utf-8")
    expected = list(read_records(path, on_notice=print))
    monkeypatch.setattr(log_records, "_MIN_COMPILED_SCORE_COUNT", 0)
    assert list(read_records(path, on_notice=print)) == expected
    assert len(expected) == 3


def test_table_past_the_limit_of_ids_is_halved(tmp_path, monkeypatch):
    monkeypatch.setattr(record_limits, "MAX_IDS_PER_RECORD", 3)
    path = tmp_path / "scores.csv"
    path.write_text("test_id,score\n" + "".join(f"t{index},1\n" for index in range(7)))
    counts = [Record.from_stored(stored).sample_count for stored in read_records(path)]
    assert counts == [3, 2, 2]

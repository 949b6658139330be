"""An export of release 0.4.0 is partial if it lacks the delimiter of its end."""

import pytest

from tests.importers.table_files import open_files

RECORD_LINES = [
    f'{{"worker_id":"w{index}","estimate":0.5,"precision":4,"sample_count":1,'
    f'"evidence":["t{index}"],"lineage":[]}}\n'
    for index in range(5)
]
RECORD_LINES[0] = RECORD_LINES[0].replace(',"estimate"', ',\t  \t"estimate"')
RECORD_LINES[-1] = RECORD_LINES[-1].replace("}", "\t   \t}")
TABLE_LINES = [
    "worker_id,lineage,execution,test_id,metric,repeat,score\r\n",
    'w,,"0",t1,score,0,1\r\n',
    'w,,0,"t,2",score,0,0\r\n',
    'w,,0,t3,score,"0",1\r\n',
]
EXPORTS = {
    "a.jsonl": RECORD_LINES,
    "a.csv": TABLE_LINES,
    "a.tsv": [line.replace(",", "\t") for line in TABLE_LINES],
}


def list_gaps(path, lines):
    path.write_bytes("".join(lines).encode())
    with open_files(path) as files:
        return len(list(files.iterate_records())), files.gaps


@pytest.mark.parametrize("name", EXPORTS)
def test_export_without_its_last_line_is_partial(tmp_path, name):
    assert list_gaps(tmp_path / name, EXPORTS[name])[1] == []
    (gap,) = list_gaps(tmp_path / name, EXPORTS[name][:-1])[1]
    assert "release 0.4.0 lacks its end" in gap


def test_truncated_export_keeps_its_records_and_is_found_before_a_whole_one(tmp_path):
    record_count, gaps = list_gaps(tmp_path / "a.jsonl", RECORD_LINES[:3] + RECORD_LINES)
    assert (record_count, len(gaps)) == (8, 1)

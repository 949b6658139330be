"""Record files as people save them."""

import io
import json
import sys

import pytest

from forkline.errors import InvalidRecordError
from forkline.importers import read_records
from forkline.records import record_files
from forkline.records.encoding import deduplicate_records, encode_record
from forkline.records.formats.partial_format import encode_partial
from tests.records.factories import make_fields, make_varied_fields

FIELDS = make_varied_fields()
EXPECTED = [encode_record(fields) for fields in FIELDS]
LINES = [json.dumps(fields, ensure_ascii=False) for fields in FIELDS]


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(record_files, "CHUNK_SIZE", 101)
    return tmp_path / "records.txt"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-be"])
@pytest.mark.parametrize(
    "text",
    [
        "\n".join(LINES),
        "\r\n" + "\r\n \r\n".join(LINES) + "\r\n\r\n",
        json.dumps(FIELDS, indent="\t"),
        "\n".join(json.dumps(fields, indent=2) for fields in FIELDS),
        "\n".join(LINES).replace(": 200", ": 200.0"),
    ],
    ids=["lines", "crlf-and-blank-lines", "array", "indented-objects", "float-count"],
)
def test_saved_file_gives_the_records_of_the_clean_file(path, text, encoding):
    path.write_bytes(text.encode(encoding))
    assert list(read_records(path)) == EXPECTED


def test_partial_is_read(path):
    path.write_bytes(encode_partial(deduplicate_records(EXPECTED)))
    assert list(read_records(path)) == sorted(EXPECTED)


def test_standard_input_is_read(monkeypatch):
    monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(io.BytesIO("\n".join(LINES).encode())))
    assert list(read_records("-")) == EXPECTED


def test_record_whose_metadata_resembles_a_log_is_a_record(tmp_path):
    fields = {"metadata": {"doc_id": 1, "eval": {}}} | make_fields()
    (tmp_path / "records.json").write_text(json.dumps(fields))
    assert list(read_records(tmp_path / "records.json")) == [encode_record(fields)]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (json.dumps(make_fields(precision=-1)), "precision must be"),
        (json.dumps({"score": 1} | make_fields()), "unknown field 'score'"),
        (LINES[0][:100], "malformed JSON"),
        (LINES[0][:-1], "malformed JSON"),
        (LINES[0].removesuffix("]}") + ",", "malformed JSON"),
        ("worker_id,estimate", "malformed JSON"),
    ],
    ids=["value", "name", "open-string", "open-object", "open-array", "csv"],
)
def test_error_names_file_line_and_field(path, line, message):
    path.write_bytes("\r\n".join([*LINES, "", line, *LINES]).encode())
    with pytest.raises(InvalidRecordError, match=rf"records\.txt: line 5 .*{message}"):
        list(read_records(path))

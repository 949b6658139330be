"""The fields `trial` and `retry` of a record."""

import json
import math

import pytest

import forkline
from forkline import InvalidRecordError, Partial, Record
from forkline.client.batches import encode_json
from forkline.records.export import render_ndjson
from forkline.records.formats.batch import pack_coded_batch, unpack_batches
from forkline.records.ingest import parse_body
from forkline.records.record_limits import MAX_RETRY
from forkline.records.shortcuts import count_ordinary_records, encode_ordinary_fields
from tests.records.factories import make_fields

SHAPES = {
    "mean": make_fields(),
    "scores": {"worker_id": "w", "scores": {"a": 1}},
    "null": {"worker_id": "w", "scores": {"a": {"resolved": None, "cost": None}}},
}
DECLARATIONS = [{"trial": 'é "3"'}, {"retry": 1}, {"trial": "t", "retry": 1_700_000_000_000_000}]


@pytest.mark.parametrize("fields", SHAPES.values(), ids=SHAPES)
@pytest.mark.parametrize(
    "defaults", [{"retry": 0}, {"retry": -0.0}, {"trial": None, "retry": None}]
)
def test_defaults_keep_the_bytes_of_an_undeclared_record(fields, defaults):
    expected = Record.from_dict(fields).to_stored()
    assert Record.from_dict(fields | defaults).to_stored() == expected
    assert parse_body(json.dumps(fields | defaults).encode()) == [expected]


@pytest.mark.parametrize("fields", SHAPES.values(), ids=SHAPES)
@pytest.mark.parametrize("declaration", DECLARATIONS)
def test_kernels_parse_code_and_render_a_declared_record(fields, declaration):
    record = Record.from_dict(fields | declaration)
    stored = record.to_stored()
    assert (record.trial, record.retry) == (declaration.get("trial"), declaration.get("retry", 0))
    assert record.worker_id == fields["worker_id"]
    assert encode_ordinary_fields(fields | declaration) == stored
    assert count_ordinary_records([stored]) == 1
    assert json.loads(render_ndjson(stored)).items() >= declaration.items()
    assert unpack_batches(pack_coded_batch([stored, stored])) == stored * 2
    assert parse_body(encode_json(fields | declaration)) == [stored]
    assert list(Partial.from_bytes(Partial.from_records([record]).to_bytes())) == [record]


def test_equal_scores_of_different_trials_and_retries_are_distinct_records():
    records = [
        Record.from_scores({"a": 1, "b": 0}, worker_id="w", trial=trial, retry=retry)
        for trial in (None, "1", "2")
        for retry in (0, 1)
    ]
    assert forkline.pool(records).record_count == len(records)


def test_trial_is_normalized_and_the_largest_retry_is_exact():
    text = json.dumps(SHAPES["scores"] | {"trial": "e\u0301", "retry": MAX_RETRY})
    [record] = map(Record.from_stored, parse_body(text.encode()))
    assert (record.trial, record.retry) == ("é", MAX_RETRY)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        *(("trial", value) for value in ("", 3, True, ["a"])),
        *(("retry", value) for value in (-1, 0.5, True, "1", MAX_RETRY + 1, math.inf, math.nan)),
    ],
)
def test_invalid_declaration_names_its_field_and_value(field, value):
    with pytest.raises(InvalidRecordError) as raised:
        parse_body(json.dumps(SHAPES["scores"] | {field: value}).encode())
    assert raised.value.details["field"] == field
    assert str(raised.value).endswith(f"got {value!r}")

"""Validation, normalization and record IDs."""

import json
import math
import subprocess
import sys
from typing import Any

import numpy as np
import pytest
from hypothesis import given

import forkline
from forkline import Partial
from forkline.client.batches import encode_json
from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import Record, record_limits
from forkline.records.encoding import decode_record, deduplicate_records, encode_record
from forkline.records.export import render_ndjson
from forkline.records.formats.batch import pack_coded_batch, unpack_batches
from forkline.records.identifiers import normalize_id
from forkline.records.ingest import encode_records, parse_body
from forkline.records.record_limits import MAX_RETRY
from forkline.records.shortcuts import count_ordinary_records, encode_ordinary_fields
from tests.records.factories import PROPERTY_SETTINGS, make_digest, make_fields, valid_fields

DIGEST = make_digest("test case")
ENCODERS = {
    "python": encode_record,
    "compiled": lambda fields: encode_records([fields])[0],
    "json": lambda fields: parse_body(json.dumps(fields).encode())[0],
}
each_encoder = pytest.mark.parametrize("encode", ENCODERS.values(), ids=ENCODERS)


def make_nested_object(depth: int) -> dict[str, Any]:
    return {"key": make_nested_object(depth - 1) if depth > 1 else 0}


@each_encoder
@pytest.mark.parametrize(
    ("overrides", "field", "fragment"),
    [
        ({"estimate": math.nan}, "estimate", "nan"),
        ({"estimate": -math.inf}, "estimate", "-inf"),
        ({"estimate": 1e31}, "estimate", "1e+31"),
        ({"estimate": 10**400}, "estimate", "bits"),
        ({"estimate": True}, "estimate", "True"),
        ({"estimate": "0.7"}, "estimate", "'0.7'"),
        ({"estimate": None}, "estimate", "None"),
        ({"precision": 0}, "precision", "got 0"),
        ({"precision": -1.5}, "precision", "-1.5"),
        ({"precision": math.nan}, "precision", "nan"),
        ({"precision": math.inf}, "precision", "Record.from_scores"),
        ({"sample_count": 0}, "sample_count", "got 0"),
        ({"sample_count": 1.5}, "sample_count", "1.5"),
        ({"sample_count": True}, "sample_count", "True"),
        ({"worker_id": ""}, "worker_id", "''"),
        ({"worker_id": 17}, "worker_id", "17"),
        ({"worker_id": "\ud800"}, "worker_id", "surrogates"),
        ({"lineage": "snapshot"}, "lineage", "'snapshot'"),
        ({"lineage": ["a", None]}, "lineage[1]", "None"),
        ({"evidence": []}, "evidence", "non-empty"),
        ({"evidence": {"prompt": []}}, "evidence", "non-empty"),
        ({"evidence": DIGEST}, "evidence", DIGEST),
        ({"evidence": [DIGEST, None]}, "evidence[1]", "None"),
        ({"evidence": [DIGEST, [DIGEST]]}, "evidence[1]", "string"),
        ({"evidence": {"prompt": [DIGEST, ""]}}, "evidence.prompt[1]", "''"),
        ({"evidence": {"prompt": ["\udfff"]}}, "evidence.prompt[0]", "surrogates"),
        ({"evidence": {"prompt": DIGEST}}, "evidence.prompt", "list"),
        ({"evidence": {"test_cases": [DIGEST]}}, "evidence.test_cases", "did you mean 'test_case'"),
        ({"precison": 1}, "precison", "did you mean 'precision'"),
        ({"metadata": [1]}, "metadata", "object"),
        ({"metadata": {"loss": [math.nan]}}, "metadata.loss[0]", "nan"),
    ],
)
def test_error_names_field_and_value(encode, overrides, field, fragment):
    with pytest.raises(InvalidRecordError) as caught:
        encode(make_fields(**overrides))
    assert caught.value.status == 422
    assert caught.value.details["field"] == field
    assert field in str(caught.value)
    assert fragment in str(caught.value)


@each_encoder
@pytest.mark.parametrize(
    "field", ["worker_id", "estimate", "precision", "sample_count", "evidence"]
)
def test_missing_field_is_named(encode, field):
    fields = make_fields()
    del fields[field]
    with pytest.raises(InvalidRecordError, match=f"{field} is required"):
        encode(fields)


@each_encoder
@pytest.mark.parametrize(
    ("field", "make_value", "limit"),
    [
        ("worker_id", lambda size: "é" * size, record_limits.MAX_ID_LENGTH),
        ("evidence", lambda size: ["x" * size], record_limits.MAX_ID_LENGTH),
        ("evidence", lambda size: [DIGEST] * size, record_limits.MAX_IDS_PER_RECORD),
        (
            "evidence",
            lambda size: [DIGEST] * 9 + ["x"] * (size - 9),
            record_limits.MAX_IDS_PER_RECORD,
        ),
        ("lineage", lambda size: ["fork"] * size, record_limits.MAX_LINEAGE_DEPTH),
        ("metadata", lambda size: {"k": "x" * (size - 8)}, record_limits.MAX_METADATA_SIZE),
        ("metadata", make_nested_object, record_limits.MAX_METADATA_DEPTH),
    ],
)
def test_limit_is_accepted_and_one_more_is_refused(encode, field, make_value, limit):
    encode(make_fields(**{field: make_value(limit)}))
    with pytest.raises(LimitExceededError, match=field):
        encode(make_fields(**{field: make_value(limit + 1)}))


@pytest.mark.parametrize("digest", [DIGEST, DIGEST[:40], DIGEST[:32], DIGEST * 2])
@pytest.mark.parametrize(
    "template", [" {}\n", "sha256:{}", "SHA-256: {}", "0x{}", "blake3:{}", "urn:sha1:{}", "md5={}"]
)
def test_digest_spellings_are_one_id(digest, template):
    assert normalize_id(template.format(digest.upper())) == digest


@pytest.mark.parametrize(
    "name", ["FACE", " task 1 ", "task:00000001", f"prompt:{DIGEST}", "sha256:", "shard1-00000001"]
)
def test_other_ids_are_unchanged(name):
    assert normalize_id(name) == name


@each_encoder
def test_equivalent_spellings_have_one_record_id(encode):
    first, second = make_digest(1), make_digest(2)
    plain = make_fields(estimate=0, evidence={"test_case": [first, second]})
    spelled = make_fields(
        estimate=-0.0,
        precision=950,
        sample_count=200.0,
        evidence={"prompt": [], "test_case": [second.upper(), f"sha256:{first}", first]},
        metadata={"attempt": 2},
    )
    assert encode(spelled)[:32] == encode(plain)[:32]


@each_encoder
def test_composed_and_decomposed_names_are_equal(encode):
    composed, decomposed = (
        make_fields(worker_id=name, lineage=[name], evidence=[name, DIGEST])
        for name in ("caf\u00e9", "cafe\u0301")
    )
    assert encode(decomposed) == encode_record(composed)


def test_every_field_changes_the_record_id():
    variants = [
        {},
        {"worker_id": "w-18"},
        {"estimate": math.nextafter(0.71, 1)},
        {"precision": 951},
        {"sample_count": 201},
        {"lineage": ["fork-3", "snapshot-a"]},
        {"lineage": ["snapshot-afork-3"]},
        {"evidence": [DIGEST]},
        {"evidence": ["test case"]},
        {"evidence": {"prompt": [DIGEST]}},
        {"evidence": {"prompt": [DIGEST], "test_case": [DIGEST]}},
    ]
    record_ids = {Record.from_dict(make_fields(**variant)).record_id for variant in variants}
    assert len(record_ids) == len(variants)


def test_separator_inside_an_id_does_not_split_it():
    fields = make_fields(evidence=[f"{DIGEST},{DIGEST[:32]}", DIGEST[:31]])
    assert encode_records([fields]) == [encode_record(fields)]


def test_numpy_values_give_the_same_record():
    fields = make_fields(evidence=[DIGEST, "name"])
    converted = fields | {
        "worker_id": np.str_("w-17"),
        "estimate": np.float64(0.71),
        "precision": np.float32(950),
        "sample_count": np.int64(200),
        "evidence": np.array(fields["evidence"]),
        "lineage": tuple(fields["lineage"]),
    }
    assert encode_records([converted]) == [encode_record(converted)] == [encode_record(fields)]


@PROPERTY_SETTINGS
@given(valid_fields)
def test_json_form_round_trips(fields):
    record = Record(**fields)
    assert Record.from_dict(json.loads(json.dumps(record.to_dict()))) == record
    assert decode_record(encode_record(record)) == record
    assert record.to_dict() == {name: getattr(record, name) for name in record.to_dict()}
    assert record.worker_id == fields["worker_id"]
    assert record.lineage == fields.get("lineage", [])
    assert record.metadata == (fields.get("metadata") or None)


def test_deduplication_keeps_the_smallest_metadata_in_any_order():
    copies = [encode_record(make_fields(metadata={"attempt": number})) for number in (10, 9, 2)]
    assert deduplicate_records(copies) == deduplicate_records(copies[::-1]) == [copies[2]]


def test_import_loads_neither_numpy_nor_numba():
    code = (
        "import sys, forkline.importers, forkline.records.formats.partial_format;"
        "print(sys.modules.keys() & {'numpy', 'numba', 'inspect_ai'})"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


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

"""The fields `scores` and `tags`, and the limits that every way of submitting a record shares."""

import json
import math
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import Record, canonical, record_limits
from forkline.records.encoding import encode_record
from forkline.records.formats.partial_format import encode_partial
from forkline.records.ingest import encode_records, parse_body
from tests.records.factories import make_digest, make_fields, make_scored_fields

DIGEST = make_digest(0)


def test_scores_and_tags_are_kept():
    scores = {"a": {"ok": [1, 0, 1], "cost": 0.03}, DIGEST: {"ok": 0}}
    record = Record("w", scores=scores, tags={"a": {"repo": "django"}}, evidence={"prompt": ["p"]})
    assert (record.scores, record.tags) == (scores, {"a": {"repo": "django"}})
    assert record.metrics == ["cost", "ok"]
    assert {kind: set(ids) for kind, ids in record.evidence.items()} == {
        "test_case": {"a", DIGEST},
        "prompt": {"p"},
    }
    assert Record.from_dict(record.to_dict()) == record
    unscored = Record.from_dict(make_fields(scores=None, tags={}))
    assert (unscored.scores, unscored.tags, unscored.metrics) == (None, None, [])
    assert unscored == Record.from_dict(make_fields())


def test_spelling_does_not_change_the_record_id_but_scores_and_tags_do():
    expected = Record("w", scores={DIGEST: 1, "é": 0}, tags={"é": {"a": "é", "b": ""}})
    scores = {"e\u0301": [-0.0], f"SHA256:{DIGEST.upper()}": {"score": True}}
    tags = {"é": {"b": "", "a": "e\u0301"}, DIGEST: {}}
    assert Record("w", scores=scores, tags=tags, evidence=["é"]) == expected
    variants = [
        expected.to_dict() | changes
        for changes in ({}, {"tags": None}, {"scores": {DIGEST: 0, "é": 1}})
    ]
    assert len({Record.from_dict(fields).record_id for fields in variants}) == 3


def test_omitted_statistics_come_from_the_default_metric():
    scores = {"a": {"ok": 1, "cost": [1, 3]}, "b": {"ok": 0, "cost": 4}, "c": {"ok": 1}}
    record = Record("w", scores=scores)
    assert (record.estimate, record.precision, record.sample_count) == (3, 1, 2)
    record = Record("w", precision=5, scores=scores | {"d": 0.25})
    assert (record.estimate, record.precision, record.sample_count) == (0.25, 5, 1)


def test_mean_of_equal_scores_equals_them():
    assert Record("w", scores=dict.fromkeys("abc", 0.1)).estimate == 0.1


def test_pandas_objects_and_arrays_keep_their_scores():
    series = pd.Series([True, False, True], index=["a", "b", "a"])
    assert Record.from_scores(series, worker_id="w").scores == {"a": [1, 1], "b": 0}
    frame = pd.DataFrame({"ok": [True, False], "cost": [0.5, 2]}, index=["a", "b"])
    record = Record.from_scores(frame, worker_id="w", tags={"a": {"repo": "r"}})
    assert record.scores == {"a": {"ok": 1, "cost": 0.5}, "b": {"ok": 0, "cost": 2}}
    assert record.tags == {"a": {"repo": "r"}}
    scores = {np.str_("a"): np.array([True, False]), "b": np.float32(0.5), "c": np.array(1)}
    assert Record.from_scores(scores, worker_id="w").scores == {"a": [1, 0], "b": 0.5, "c": 1}
    ids = ["a", "b", "c"]
    expected = Record.from_scores([1, 0, 1], ids, worker_id="w")
    assert expected.scores is None
    assert Record.from_scores(series.reset_index(drop=True), ids, worker_id="w") == expected


def build_names(count, value):
    return {f"n{index}": value for index in range(count)}


@pytest.mark.parametrize(
    ("scores", "tags", "field", "message"),
    [
        ({}, None, "scores", "non-empty"),
        ([1], None, "scores", "an object"),
        ({"": 1}, None, "a key of scores", "non-empty"),
        ({"a": 1, "b": math.nan}, None, "scores['b']", "got nan"),
        ({"a": 1e31}, None, "scores['a']", "1e.31"),
        ({"a": 10**400}, None, "scores['a']", "float64"),
        ({"a": "C"}, None, "scores['a']", "got 'C'"),
        ({"a": []}, None, "scores['a']", "non-empty"),
        ({"a": {}}, None, "scores['a']", "non-empty"),
        ({"a": [1, [0]]}, None, "scores['a'][1]", "a number"),
        ({"a": {"cost": [1, math.inf]}}, None, "scores['a'].cost[1]", "got inf"),
        ({"a": {"cost": {"usd": 1}}}, None, "scores['a'].cost", "a number"),
        ({"a": {"é": 1, "e\u0301": 1}}, None, "scores['a'].é", "more than once"),
        ({"abcdef12": 1, "ABCDEF12": 1}, None, "scores['ABCDEF12']", "one test case"),
        ({"a": 1}, {"b": {"repo": "r"}}, "tags['b']", "scores lacks"),
        (None, {DIGEST: {"repo": "r"}}, f"tags['{DIGEST}']", "scores lacks"),
        ({"a": 1}, {"a": "r"}, "tags['a']", "an object"),
        ({"a": 1}, {"a": {"level": 3}}, "tags['a'].level", "a string, got 3"),
        ({"a": [1] * 10_001}, None, "scores['a']", "limit is 10000"),
        ({"a": build_names(64, 1), "b": {"x": 1}}, None, "scores['b'].x", "limit is 64"),
        (build_names(51, [1] * 10_000), None, "scores['n50']", "limit is 500000"),
        ({"a": 1}, {"a": {"repo": "r" * 1025}}, "tags['a'].repo", "limit is 1024"),
        (
            {"a": 1, "b": 1},
            {"a": build_names(32, "v"), "b": {"x": "v"}},
            "tags['b']",
            "limit is 32",
        ),
        ({"a" + "\u0301\u0316" * 16: 1}, None, "a key of scores", "32 consecutive combining"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_scores_or_tags_are_named_on_every_path(scores, tags, field, message):
    fields = make_fields(scores=scores, tags=tags)
    for encode in (
        Record.from_dict,
        lambda item: encode_records([item]),
        lambda item: parse_body(json.dumps(item).encode()),
    ):
        with pytest.raises(InvalidRecordError, match=message) as caught:
            encode(fields)
        assert caught.value.details["field"] == field
        assert field in str(caught.value)
        assert isinstance(caught.value, LimitExceededError) == ("limit" in str(caught.value))


@pytest.mark.parametrize(
    ("members", "field"),
    [
        ('"scores":{"a":1,"a":0}', "scores['a']"),
        ('"scores":{"a":{"m":1,"m":0}}', "scores['a'].m"),
        ('"scores":{"a":1},"tags":{"a":{},"a":{}}', "tags['a']"),
        ('"scores":{"a":1},"tags":{"a":{"t":"x","t":"y"}}', "tags['a'].t"),
    ],
)
def test_repeated_json_member_is_refused(members, field):
    with pytest.raises(InvalidRecordError, match="more than once") as caught:
        parse_body(f'{{"worker_id":"w",{members}}}'.encode())
    assert caught.value.details["field"] == field


def test_partial_counts_an_id_once_for_each_kind():
    ids = [f"{index:064x}" for index in range(30_000)]
    sections = canonical.split_sections(encode_record(make_fields(evidence={"prompt": ids})))
    stored = canonical.join_sections(*sections._replace(masks=bytes([15]) * len(ids)))
    for body in (encode_partial([stored]), json.dumps(canonical.decode_fields(stored)).encode()):
        with pytest.raises(LimitExceededError, match="evidence has 120000 IDs"):
            parse_body(body)


@pytest.mark.parametrize(
    "overrides",
    [
        {"evidence": [f"{index}" + "\1" * 1000 for index in range(3000)]},
        {"scores": {f"{index}" + "x" * 1000: 1 for index in range(8500)}},
        {"scores": build_names(17_000, {"m" * 1000: 1})},
    ],
    ids=["escapes", "repeated-ids", "repeated-metrics"],
)
def test_record_whose_export_would_be_refused_is_refused(overrides):
    message = f"exported JSON; the limit is {record_limits.MAX_RECORD_SIZE}"
    with pytest.raises(LimitExceededError, match=message):
        encode_records([make_fields(**overrides)])


def test_records_and_small_files_need_no_compiled_package(tmp_path):
    script = """
import json, sys
sys.modules.update(dict.fromkeys(["numpy", "numba", "zstandard", "xxhash"]))
from forkline import Partial
from forkline.records import ingest, record_files
text = sys.stdin.buffer.read()
records = list(record_files.parse_record_chunks([text]))
assert ingest.encode_records(json.loads(text)) == ingest.encode_records(records) == records
assert len(Partial.from_bytes(Partial.from_records(records).to_bytes())) == len(records)
sys.stdout.buffer.write(b"".join(records))
"""
    text = json.dumps(make_scored_fields()).encode()
    output = subprocess.check_output([sys.executable, "-c", script], input=text)
    assert output == b"".join(parse_body(text))

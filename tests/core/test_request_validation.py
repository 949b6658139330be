"""A run's configuration, as HTTP clients and Python callers spell it."""

import re

import msgspec
import numpy as np
import pytest

from forkline.errors import InvalidRequestError, LimitExceededError
from forkline.request_validation import (
    MAX_DOCUMENT_VALUES,
    build_pooling_options,
    convert_document,
    decode_document,
)
from forkline.schema import PoolingOptions, RunRequest


@pytest.mark.parametrize(
    "body",
    [
        b'{"expected_workers": 200.0}',
        b'{"expected_workers": 200, "labels": null, "fixed_kinds": null}',
        '{"expected_workers": 200}\r\n'.encode("utf-8-sig"),
        '{"expected_workers": 200}\r\n'.encode("utf-16"),
    ],
)
def test_spellings_give_one_configuration(body):
    assert decode_document(body, RunRequest) == RunRequest(expected_workers=200)


def test_numpy_scalars_are_numbers():
    fields = {"confidence": np.float64(0.9), "expected_workers": np.int64(3)}
    assert convert_document(fields, RunRequest) == RunRequest(confidence=0.9, expected_workers=3)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (b'{"confidence": 95}', "confidence=95"),
        (b'{"confidence": NaN}', "confidence=nan"),
        (b'{"confidence": "0.9"}', "confidence='0.9'"),
        (b'{"expected_workers": 1.5}', "expected_workers=1.5"),
        (b'{"expected_workers": true}', "expected_workers=True"),
        (b'{"fixed_kinds": ["model"]}', "fixed_kinds=['model']"),
        (b'{"labels": {"attempt": 1}}', "labels={'attempt': 1}"),
        (b'{"labels": {"%s": ""}}' % (b"x" * 200), "labels={'xxx"),
        (b'{"labels": {"a": "\\ud800"}}', "'\\ud800' has a lone surrogate"),
        (b'{"auto_seal": true}', "expected_workers is required"),
        (b'{"score_range": [1, 1]}', "lowest < highest, got [1.0, 1.0]"),
        (b'{"score_range": {"cost": [2, 1]}}', "lowest < highest, got [2.0, 1.0]"),
        (b'{"score_range": [0, NaN]}', "score_range=[0, nan]"),
        (b'{"score_range": [0, Infinity]}', "score_range=[0, inf]"),
        (b'{"score_range": [0, 1, 2]}', "score_range=[0, 1, 2]"),
        (b'{"score_range": "0,1"}', "score_range='0,1'"),
        (b'{"cluster_by": ""}', "cluster_by=''"),
        (b'{"branch_depth": -1}', "branch_depth=-1"),
        (b'{"where": {"repo": "a"}}', "unknown field 'where'"),
        (b'{"workers": null}', "unknown field 'workers'"),
        (b"[]", "must be an object, got []"),
        (b"{", "malformed JSON"),
        (b"\x80", "malformed JSON"),
        pytest.param(b"[" * 100_000, "malformed JSON", id="deep"),
    ],
)
def test_error_names_the_field_and_value(body, message):
    with pytest.raises(InvalidRequestError, match=re.escape(message)):
        decode_document(body, RunRequest)


@pytest.mark.parametrize("value", ['""', "0", "[]", r'"\\"', r'"\""'])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_too_many_values_are_refused_before_parsing(value, encoding, monkeypatch):
    monkeypatch.delattr("json.loads")
    body = '{"labels": [' + ",".join([value] * MAX_DOCUMENT_VALUES) + "]}"
    with pytest.raises(LimitExceededError, match="1,001,000 JSON keys and values"):
        decode_document(body.encode(encoding), RunRequest)


def test_punctuation_within_strings_is_no_value():
    roster = [',:[{"' * 100 + "\\"] * 5000
    assert decode_document(msgspec.json.encode({"roster": roster}), RunRequest).roster == roster


def test_pooling_options_accept_python_spellings():
    options = build_pooling_options(
        confidence=np.float32(0.5),
        fixed_kinds=(kind for kind in ["prompt", "base_model", "prompt"]),
        score_range={"cost": np.array([0, 2.5])},
        metric=None,
        where={"repo": "a"},
    )
    assert options == PoolingOptions(
        confidence=0.5,
        fixed_kinds=("base_model", "prompt"),
        score_range={"cost": (0.0, 2.5)},
        where={"repo": "a"},
    )
    assert (options.get_score_range("cost"), options.get_score_range("other")) == ((0, 2.5), None)
    assert build_pooling_options(fixed_kinds="prompt").fixed_kinds == ("prompt",)


def test_unused_options_are_not_encoded():
    """A node of release 0.1.0 refuses a configuration with a field that it does not know."""
    assert msgspec.json.encode(RunRequest(expected_workers=3)) == b'{"expected_workers":3}'

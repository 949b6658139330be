"""Records built from raw scores."""

import math
import statistics

import numpy as np
import pandas as pd
import pytest

import forkline
from forkline.errors import InvalidRecordError
from forkline.records import Record


def build_record(scores, **options):
    ids = [f"case-{index}" for index in range(len(scores))]
    return Record.from_scores(scores, ids, worker_id="w", **options)


def test_continuous_scores_have_the_sample_standard_error():
    scores = [0.2, 0.9, 3.5, -1.0]
    record = build_record(scores)
    assert (record.estimate, record.sample_count) == (pytest.approx(0.9), 4)
    assert record.precision == pytest.approx(4 / statistics.variance(scores))


@pytest.mark.parametrize("scores", [[1, 1, 1, 0], [True, True, False, True], np.arange(4) > 0])
def test_pass_rate_is_exact_and_its_precision_is_smoothed(scores):
    record = build_record(scores)
    assert (record.estimate, record.precision) == (0.75, pytest.approx(4 / (0.7 * 0.3)))


@pytest.mark.parametrize(
    "scores", [[1] * 50, [0] * 50, [0.5] * 9, [7], [0], [-80.0] * 3, [0.1 + 0.2, 0.3], [1e30] * 2]
)
def test_equal_scores_give_an_interval_of_useful_width(scores):
    result = forkline.pool([build_record(scores)])
    assert result.estimate == pytest.approx(scores[0])
    assert result.interval.upper - result.interval.lower > 1 / len(scores)


def test_score_range_scales_the_precision_of_equal_scores():
    unit = build_record([0] * 10)
    percent = build_record([0] * 10, score_range=(0, 100))
    assert percent.precision == pytest.approx(unit.precision / 100**2)


def test_repeats_of_a_test_case_are_one_sample():
    records = [
        Record.from_scores({"a": 0.5, "b": 1, "c": 0}, worker_id="w"),
        Record.from_scores({"a": [1, 0], "b": [1, 1], "c": 0}, worker_id="w"),
        Record.from_scores([1, 1, 0, 0, 1], {"test_case": list("abcab")}, worker_id="w"),
    ]
    assert {(item.estimate, item.precision, item.sample_count) for item in records} == {
        (0.5, 12, 3)
    }


def test_other_kinds_are_added_to_the_test_cases():
    record = Record.from_scores({"a": 1}, {"base_model": ["m"]}, worker_id="w", lineage=["root"])
    assert record.evidence == {"test_case": ["a"], "base_model": ["m"]}
    assert record.lineage == ["root"]


@pytest.mark.parametrize(
    ("scores", "options", "message"),
    [
        ({}, {}, "scores must be non-empty"),
        ({"a": []}, {}, r"scores\['a'\] must be non-empty"),
        ({"a": "1"}, {}, r"scores\['a'\] must be a number"),
        ({1: 0.5}, {}, "key of scores"),
        ({"a": 1}, {"evidence": ["b"]}, "evidence must be"),
        ({"a": 2}, {"score_range": (0, 1)}, r"scores\['a'\] must be within score_range"),
        ([1, math.nan], {"evidence": ["a", "b"]}, r"scores\[1\] must be finite"),
        ([1, 0], {}, "evidence must be"),
    ],
)
def test_invalid_argument_is_named(scores, options, message):
    with pytest.raises(InvalidRecordError, match=message):
        Record.from_scores(scores, worker_id="w", **options)


@pytest.mark.parametrize(
    "scores",
    [
        {"a": 1, "b": math.nan},
        {"a": 1, "b": np.float32("nan")},
        {"a": [1], "b": np.array([math.nan])},
        {"a": {"score": 1}, "b": {"score": [pd.NA]}},
        pd.Series({"a": 1, "b": None}),
        pd.Series({"a": True, "b": None}, dtype="boolean"),
        pd.DataFrame({"score": [1, None]}, index=["a", "b"], dtype="Float64"),
    ],
)
def test_missing_values_of_numpy_and_pandas_are_null(scores):
    assert Record.from_scores(scores, worker_id="w") == Record("w", scores={"a": 1, "b": None})

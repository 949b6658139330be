"""A result that shared IDs of flat lists widen names the option that narrows it."""

import numpy as np
import pytest

import forkline
from forkline import Record, pool
from forkline.cli.views.result_views import list_warnings
from tests.pooling.means.builders import (
    build_record,
    flatten_evidence,
    get_half_width,
    summarize_private_scores,
)
from tests.pooling.scores.score_builders import get_width


def draw_records(lacking_count, has_kinds=False):
    rng, records = np.random.default_rng(0), []
    for index in range(40):
        ids = [f"{index}-{n}" for n in range(rng.integers(21, 26))]
        ids += ["cache"] * (index >= lacking_count)
        evidence = {"test_case": ids[:20], "observation": ids[20:]} if has_kinds else ids
        scores = (rng.random(20) < 0.7).astype(float).tolist()
        records.append(Record.from_scores(scores, evidence, worker_id=str(index)))
    return records


@pytest.mark.parametrize("confidence", [0.5, 0.95])
def test_result_names_the_option_that_narrows_unequal_flat_lists(confidence):
    result = pool(draw_records(1), confidence)
    narrowed = pool(draw_records(1, has_kinds=True), confidence, ["observation"])

    assert "evidence by kind" in result.width_advice
    assert "fixed_kinds" in result.width_advice
    assert list_warnings(result) == [result.width_advice]
    assert 1.25 * get_width(narrowed.interval) < get_width(result.interval)
    assert narrowed.width_advice is None


def test_flat_lists_that_add_no_width_have_no_advice():
    assert pool(draw_records(0)).width_advice is None


@pytest.mark.parametrize("has_kinds", [False, True])
def test_worker_that_lacks_a_common_id_adds_width_only_to_flat_lists(has_kinds: bool) -> None:
    """In unequal flat lists, a private ID may be a setting that replaces the common one."""

    def draw_record(index: int) -> dict:
        observations = [f"{index}-{n}" for n in range(rng.integers(1, 6))] + ["cache"] * (index > 0)
        record = summarize_private_scores(index, rng.random(20) < 0.7, [], observation=observations)
        return record if has_kinds else flatten_evidence(record)

    rng = np.random.default_rng(0)
    results = [forkline.pool(map(draw_record, range(40))) for _ in range(20)]

    assert (2 * np.median(list(map(get_half_width, results))) < 0.131) == has_kinds
    assert sum(item.interval.lower < 0.7 < item.interval.upper for item in results) >= 17
    assert any(item.width_advice for item in results) != has_kinds


def test_unequal_precisions_widen_the_interval_unless_they_are_declared_independent():
    errors = np.geomspace(0.01, 0.16, 400)
    estimates = np.random.default_rng(0).normal(-1, errors)
    records = [
        build_record(f"w{n}", estimates[n], errors[n] ** -2, sample_count=10) for n in range(400)
    ]

    undeclared, declared = pool(records), pool(records, precisions="independent")

    assert undeclared.estimate == declared.estimate
    assert get_half_width(declared) < 1.15 * 1.96 * declared.naive.standard_error
    assert get_half_width(undeclared) > 2.5 * get_half_width(declared)
    assert "precisions" in undeclared.width_advice
    assert declared.width_advice is None

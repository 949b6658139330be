"""A trend in the scores shows however the ingress processes divide the records."""

import dataclasses
import random

import numpy as np
import pytest

from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.surveys.record_survey import compute_survey

WORKER_COUNT = 3000


def survey_sources(pass_rates, sources, rng):
    """Return the survey of one-test workers, which report to `sources` in this order."""
    records = [
        {"worker_id": f"w{index}", "scores": {f"t{index}": rng.random() < rate}}
        for index, rate in enumerate(pass_rates)
    ]
    reduction, order = LocalReduction(encode_records(records)), np.argsort(sources, kind="stable")
    copies = dataclasses.replace(
        reduction.columns.copies, list_numbers=lambda: np.array([order, np.sort(sources)])
    )
    columns = dataclasses.replace(reduction.columns, copies=copies)
    return reduction.run_rounds(compute_survey(columns)).summary


@pytest.mark.parametrize("source_count", [1, 3, 21])
@pytest.mark.parametrize("are_concurrent", [False, True])
@pytest.mark.parametrize("has_trend", [False, True])
def test_trend_shows_with_any_number_of_sources(source_count, are_concurrent, has_trend):
    rng = random.Random(f"{source_count}-{are_concurrent}")
    names = rng.sample(range(source_count), source_count)
    sources = [
        rng.choice(names) if are_concurrent else names[index * source_count // WORKER_COUNT]
        for index in range(WORKER_COUNT)
    ]
    summary = survey_sources(np.linspace(0.9, 0.9 - 0.25 * has_trend, WORKER_COUNT), sources, rng)
    assert not summary.has_unknown_order
    assert (summary.order_z_scores["score"] > 4) == has_trend


def test_archived_stream_has_an_unknown_order():
    sources = [-1] * 50 + [0] * 50
    assert survey_sources([0.5] * 100, sources, random.Random(0)).has_unknown_order

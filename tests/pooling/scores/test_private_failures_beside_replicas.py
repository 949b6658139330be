"""A few private tests beside replicated shards add only the width that their weight allows."""

import random

import numpy as np
import pytest

from forkline import pool
from tests.cli.test_expected_worker_tests import generate_records
from tests.pooling.scores.score_builders import build_record, get_width
from tests.pooling.test_renamed_tests import assert_same_bits


def add_private_tests(scores, seed=0):
    records = generate_records("replicated_shards", 0.7, random.Random(seed))
    for index, score in enumerate(scores):
        item, test = records[index % len(records)], f"private-{index}"
        item["scores"][test] = int(score)
        item.setdefault("tags", {})[test] = {"suite": "private"}
    return records


@pytest.mark.parametrize("count", [2, 4, 10])
def test_private_failures_do_not_double_the_width(count):
    expected, result = (pool(add_private_tests([0] * n)) for n in (0, count))
    assert get_width(result.interval) < 2 * get_width(expected.interval)


def test_slice_of_tests_with_one_attempt_is_not_filled():
    result = pool(add_private_tests([0] * 20), where={"suite": "private"})
    assert "unequal_repeats" in result.warnings
    assert result.interval.upper < 0.5


def test_private_tests_within_three_standard_errors_are_not_taken_for_retries():
    assert "unequal_repeats" not in pool(add_private_tests(np.arange(60) < 32)).warnings


def test_interval_covers_the_attempts_that_a_failure_prevented():
    passes = np.random.default_rng(0).random((5, 3000)) < 0.92
    records = [
        build_record(n, {f"t{t}": int(row[t]) for t in np.flatnonzero(passes[0])})
        for n, row in enumerate(passes)
    ]
    # Their record is not that of the first attempts, so the order is unknown.
    records[-1]["scores"] |= {f"t{t}": 0 for t in np.flatnonzero(~passes[0])}
    interval = pool(records, branch_depth=0).interval
    assert interval.lower < passes.mean() < interval.upper


def test_private_failures_have_the_same_bits_in_any_order_and_partitioning():
    assert_same_bits(add_private_tests([0] * 20), add_private_tests([0] * 15, 1))


@pytest.mark.parametrize("shift", [0.2, 0.5])
def test_interval_covers_first_attempts_if_retries_of_high_scores_are_higher(shift):
    latent = np.random.default_rng(0).normal(size=(5, 1000))
    latent[1:] += shift
    scores, retried = 1 / (1 + np.exp(-latent)), np.flatnonzero(latent[0] > -1.45)
    records = [
        build_record(n, {f"t{t}": float(row[t]) for t in (retried if n else range(1000))})
        for n, row in enumerate(scores)
    ]
    interval = pool(records, branch_depth=0).interval
    assert interval.lower < 0.5 < interval.upper

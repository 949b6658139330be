"""A private test in each record does not hide that some records retry another."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record
from tests.pooling.test_renamed_tests import assert_same_bits


def build_retries(scores, is_retried):
    """Return a record for each row of `scores`. Each has one of the first tests alone."""
    count, records = len(scores), []
    for index, row in enumerate(scores.tolist()):
        tests = [index, *(count + np.flatnonzero(is_retried[count:] | (index == 0)))]
        records.append(build_record(index, {f"t{test}": row[test] for test in tests}))
    return records


def draw_retries(pass_rate, seed=0):
    passes = np.random.default_rng(seed).random((5, 1000)) < pass_rate
    return build_retries(passes, passes[0] == (pass_rate > 0.5))


@pytest.mark.parametrize("pass_rate", [0.08, 0.92])
def test_interval_covers_first_attempts(pass_rate):
    result = pool(draw_retries(pass_rate), branch_depth=0)
    assert result.interval.lower < pass_rate < result.interval.upper
    assert "unequal_repeats" in result.warnings


def test_harder_private_tests_of_one_worker_are_not_taken_for_retries():
    is_shared = np.arange(1000) < 700
    passes = np.random.default_rng(0).random((5, 1000)) < np.where(is_shared, 0.7, 0.4)
    assert "unequal_repeats" not in pool(build_retries(passes, is_shared)).warnings


def test_retries_have_the_same_bits_in_any_order_and_partitioning():
    assert_same_bits(draw_retries(0.92), draw_retries(0.92, 1))

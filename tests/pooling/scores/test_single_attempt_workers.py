"""pass@k of workers that make one attempt at so few tests that their records tie by chance."""

import numpy as np
import pytest
from scipy import stats

from forkline import pool
from tests.pooling.scores.score_builders import build_record, name_scores


def build_single_attempts(passes):
    """Return a record for each shard and attempt. `passes` is by shard, attempt and test."""
    return [
        build_record(f"{shard}-{attempt}", name_scores(row, len(row) * shard))
        for shard, rows in enumerate(passes.tolist())
        for attempt, row in enumerate(rows)
    ]


@pytest.mark.parametrize("shape", [(50, 4, 1), (50, 2, 1), (30, 2, 2)])
def test_reported_pass_rate_of_single_attempt_workers_is_unbiased(shape):
    rng, errors = np.random.default_rng(0), []
    for _ in range(200):
        passes = rng.random(shape) < rng.beta(3, 1, (shape[0], 1, shape[2]))

        rates = pool(build_single_attempts(passes)).repeated_pass_rates

        assert [rate.k for rate in rates] == list(range(2, shape[1] + 1))
        errors.append(rates[0].pass_hat_k.estimate - 0.6)
    assert abs(np.mean(errors)) < 3 * stats.sem(errors)


def test_copies_of_single_attempts_have_no_pass_rates():
    passes = np.random.default_rng(0).random((50, 1, 1)) < 0.5

    assert pool(build_single_attempts(passes.repeat(2, axis=1))).repeated_pass_rates == ()


def test_pass_rates_are_covered_if_most_second_attempts_are_copies():
    passes = np.resize([0, 0, 0, 1, 1, 0, 1, 1], (400, 2, 1))
    passes[20:, 1] = passes[20:, 0]

    [rate] = pool(build_single_attempts(passes)).repeated_pass_rates

    assert rate.pass_hat_k.interval.lower < 0.25 < rate.pass_hat_k.interval.upper
    assert rate.pass_at_k.interval.lower < 0.75 < rate.pass_at_k.interval.upper

"""Records on the same tests are clones only if each metric has equal scores on the same tests."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores


def test_renaming_tests_changes_no_interval_of_records_with_different_nulls():
    def compute_bounds(prefix):
        rows = ({f"{prefix}-{n}": score for n, score in enumerate(row)} for row in scores.tolist())
        records = [{"worker_id": f"w{n}", "scores": row} for n, row in enumerate(rows)]
        return get_bounds(pool(records).interval)

    null_draws, flip_draws = np.random.default_rng(6).random((2, 3, 12))
    scores = np.where(null_draws < 0.08, None, np.arange(12) % 2 ^ (flip_draws < 0.03))
    expected, *others = map(compute_bounds, range(10))

    assert others == [pytest.approx(expected)] * len(others)


def test_complementary_metric_changes_no_interval_of_carried_passes():
    def compute_bounds(has_complement):
        rows = (
            [{"score": x, "unresolved": has_complement and not x} for x in row] for row in passes
        )
        records = [build_record(index, name_scores(row)) for index, row in enumerate(rows)]
        return get_bounds(pool(records).interval)

    for seed in range(10):
        rng = np.random.default_rng(seed)
        attempts = rng.random((2, 8, 200)) < rng.beta(2, 2, 200)
        passes = np.maximum.accumulate(attempts).reshape(16, 200).tolist()

        assert compute_bounds(True) == pytest.approx(compute_bounds(False)), f"{seed=}"

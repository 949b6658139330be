"""No tie between workers with equal scores is broken by their names."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record, get_bounds

# The environment and the test indexes of each worker.
WORKERS = [(2, [1, 2, 4]), (1, [3, 5]), (2, [3, 5]), (0, [0, 1, 5]), (2, [0, 4, 5])]


def test_renaming_all_fail_workers_changes_no_bound():
    upper_bounds = set()
    for prefix in range(20):
        records = [
            {
                "worker_id": f"{prefix}-{worker}",
                "scores": {f"t{index}": 0 for index in test_indexes},
                "evidence": {"observation": [f"e{environment}"]},
            }
            for worker, (environment, test_indexes) in enumerate(WORKERS)
        ]
        upper_bounds.add(round(pool(records).interval.upper, 6))
    assert len(upper_bounds) == 1


@pytest.mark.parametrize("pass_rate", [0, 0.8, 1])
@pytest.mark.parametrize("depth", [0, 2])
def test_renaming_changes_no_bound_of_runs_with_many_ties(pass_rate, depth):
    def compute_bounds(seed, prefix):
        rng = np.random.default_rng(seed)
        records = [
            build_record(
                f"{prefix}{index}",
                {f"t{test}": rng.random() < pass_rate for test in rng.integers(6, size=3)},
                *(f"{prefix}{fork}" for fork in rng.integers(3, size=depth)),
                evidence={"prompt": sorted({f"p{n}" for n in rng.integers(30, size=seed % 16)})},
            )
            for index in range(8)
        ]
        return get_bounds(pool(records).interval)

    for seed in range(48):
        assert compute_bounds(seed, "a") == pytest.approx(compute_bounds(seed, "b")), seed

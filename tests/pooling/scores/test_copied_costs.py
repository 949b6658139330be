"""A copy changes the tests' means, and so their corrections for skewness and a long tail."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record, name_scores


@pytest.mark.parametrize("branch_depth", [None, 0])
def test_copy_of_a_worker_does_not_narrow_the_interval_of_costs(branch_depth):
    rng = np.random.default_rng(0)
    for _ in range(100):
        rows = enumerate(rng.lognormal(size=(2, 20)).tolist())
        records = [build_record(n, name_scores(row)) for n, row in rows]
        runs = records, [*records, records[0] | {"worker_id": "copy"}]

        original, copied = (pool(run, branch_depth=branch_depth).interval for run in runs)

        assert copied.lower <= original.lower < original.upper <= copied.upper

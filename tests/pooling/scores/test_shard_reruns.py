"""Shards that ran again whole, selected by their means or at random."""

import numpy as np
import pytest
from scipy import stats

from forkline import pool
from tests.pooling.scores.score_builders import build_record, name_scores


def draw_shard_reruns(rng, shard_count, rerun_count, sign):
    """Return the records and the first runs' mean. The lowest means times `sign` run again."""
    difficulties = rng.normal(size=(shard_count, 20))
    passes = rng.normal(difficulties + rng.normal(0, 0.3, (2, shard_count, 1))) > 0
    shards = np.argsort(sign * passes[0].sum(axis=1), kind="stable").tolist()
    attempts = [(0, n) for n in shards] + [(1, n) for n in shards[:rerun_count]]
    records = [build_record(n, name_scores(passes[k, n].tolist(), 20 * n)) for k, n in attempts]
    return records, passes[0].mean()


@pytest.mark.parametrize("sign", [1, -1, 0], ids=["lowest", "highest", "random"])
def test_reruns_of_shards_do_not_bias_the_estimate(sign):
    rng = np.random.default_rng(0)
    runs = (draw_shard_reruns(rng, 20, 5, sign) for _ in range(200))

    errors = [pool(records).estimate - first_mean for records, first_mean in runs]

    assert abs(np.mean(errors)) < 3 * stats.sem(errors)

"""Shards that have more seeds than others by design."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record, name_scores


def test_every_seed_of_small_shards_counts_in_the_estimate():
    rng = np.random.default_rng(0)
    for _ in range(20):
        shards = [rng.random(shape) < 0.5 for shape in [(8, 15)] * 6 + [(1, 100)] * 20]
        records = [
            build_record(f"{shard}-{seed}", name_scores(row, 100 * shard))
            for shard, passes in enumerate(shards)
            for seed, row in enumerate(passes.tolist())
        ]

        expected = np.concatenate([passes.mean(axis=0) for passes in shards]).mean()
        assert pool(records).estimate == pytest.approx(expected)

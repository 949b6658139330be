"""Any number of workers on the same tests may carry each other's good scores over."""

import numpy as np
import pytest

from forkline import pool
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, name_scores


def build_shard_records(scores):
    """Return a worker for each row of `scores`, whose first axis is the shard."""
    return [
        build_record(index, name_scores(scores[index].tolist(), scores.shape[-1] * index[0]), "s")
        for index in np.ndindex(scores.shape[:-1])
    ]


def draw_carried_scores(rng, shape, kind="passes"):
    """`shape` is (shards, seeds, attempts, tests). A first attempt has the mean 0.5."""
    scores = rng.random(shape)
    if kind == "retried":  # A score below 0.6 is replaced by the next attempt's, even a lower one.
        for attempt in range(1, shape[2]):
            is_kept = scores[:, :, attempt - 1] >= 0.6
            scores[:, :, attempt][is_kept] = scores[:, :, attempt - 1][is_kept]
        return build_shard_records(scores)
    combine = np.minimum if kind == "costs" else np.maximum
    return build_shard_records(combine.accumulate(scores < 0.5 if kind == "passes" else scores, 2))


@pytest.mark.parametrize("kind", ["passes", "grades", "costs", "retried"])
@pytest.mark.parametrize("shape", [(1, 8, 2, 200), (1, 1, 8, 100), (12, 1, 6, 25), (3, 4, 3, 60)])
def test_scores_that_many_workers_carry_over_are_covered(shape, kind):
    assert_coverage(lambda rng: draw_carried_scores(rng, shape, kind), 0.5)


@pytest.mark.parametrize("threshold", [0, 1.8])
@pytest.mark.parametrize("shape", [(1, 100, 100), (25, 8, 20), (100, 3, 10)])
def test_independent_workers_are_not_taken_for_attempts(shape, threshold):
    rng, warning_count = np.random.default_rng(0), 0
    for _ in range(40):
        effects = rng.normal(size=(shape[0], 1, shape[2])) + rng.normal(0, 0.1, (*shape[:2], 1))
        records = build_shard_records(rng.normal(effects, 0.4) > threshold)
        warning_count += "unequal_repeats" in pool(records).warnings
    assert warning_count <= 1


def test_broken_worker_is_not_taken_for_the_first_attempt():
    passes = np.random.default_rng(0).random((1, 16, 200)) < 0.5
    passes[:, 0], passes[:, :, :5] = False, True

    assert "unequal_repeats" not in pool(build_shard_records(passes)).warnings


@pytest.mark.parametrize("test_count", [20, 200])
def test_observation_id_does_not_hide_the_passes_that_a_worker_carries_over(test_count):
    def draw_records(rng):
        return [
            item | {"worker_id": f"w{n // 2}", "evidence": {"observation": [f"o{n}"]}}
            for n, item in enumerate(draw_carried_scores(rng, (1, 20, 2, test_count)))
        ]

    assert_coverage(draw_records, 0.5)

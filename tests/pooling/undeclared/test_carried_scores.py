"""Any number of workers on the same tests may carry each other's good scores over."""

import numpy as np
import pytest

from forkline import pool
from forkline.pooling.undeclared import carried_scores
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, declare_trials, name_scores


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


def draw_independent_workers(rng, shape, threshold):
    effects = rng.normal(size=(shape[0], 1, shape[2])) + rng.normal(0, 0.1, (*shape[:2], 1))
    return build_shard_records(rng.normal(effects, 0.4) > threshold)


def test_independent_workers_on_long_shards_have_no_bound():
    records = draw_independent_workers(np.random.default_rng(0), (2, 8, 500), 0)
    assert pool(records).estimate_range is None


@pytest.mark.parametrize("threshold", [0, 1.8])
@pytest.mark.parametrize("shape", [(1, 100, 100), (25, 8, 20), (100, 3, 10)])
def test_declared_trials_have_no_bound(shape, threshold):
    records = draw_independent_workers(np.random.default_rng(0), shape, threshold)
    result = pool(declare_trials(records))
    assert (result.estimate_range, result.warnings) == (None, ())


def test_broken_declared_trial_is_not_taken_for_the_first_attempt():
    passes = np.random.default_rng(0).random((1, 16, 200)) < 0.5
    passes[:, 0], passes[:, :, :5] = False, True

    assert "undeclared_trials" not in pool(declare_trials(build_shard_records(passes))).warnings


@pytest.mark.parametrize("test_count", [20, 200])
def test_observation_id_does_not_hide_the_passes_that_a_worker_carries_over(test_count):
    def draw_records(rng):
        return [
            item | {"worker_id": f"w{n // 2}", "evidence": {"observation": [f"o{n}"]}}
            for n, item in enumerate(draw_carried_scores(rng, (1, 20, 2, test_count)))
        ]

    assert_coverage(draw_records, 0.5)


def test_passes_that_several_seeds_carry_over_in_short_shards_are_covered():
    assert_coverage(lambda rng: draw_carried_scores(rng, (25, 8, 2, 20)), 0.5)


def test_passes_that_several_seeds_carry_over_at_a_high_pass_rate_are_covered():
    def draw_records(rng):
        latent = rng.normal(rng.normal(size=(10, 1, 1, 100)), 0.5, (10, 8, 2, 100))
        return build_shard_records(np.logical_or.accumulate(latent / 1.25**0.5 < 1.28155, 2))

    assert_coverage(draw_records, 0.9)


def test_group_with_too_many_pairs_is_covered(monkeypatch):
    monkeypatch.setattr(carried_scores, "_MAX_PAIR_COUNT", 0)
    assert_coverage(lambda rng: draw_carried_scores(rng, (1, 20, 2, 200)), 0.5)


def test_ties_within_a_declared_trial_are_covered():
    def draw_records(rng):
        records = draw_carried_scores(rng, (1, 4, 3, 200))
        return [record | {"trial": str(index // 3)} for index, record in enumerate(records)]

    assert_coverage(draw_records, 0.5)

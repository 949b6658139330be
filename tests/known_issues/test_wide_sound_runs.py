"""Runs without effects are wide if their records also allow a reading with effects."""

import numpy as np

from forkline import Record, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, get_width, name_scores
from tests.pooling.test_ambiguous_designs import build_shard


def assert_median_width(draw_records, max_width):
    rng = np.random.default_rng(0)
    width = np.median([get_width(pool(draw_records(rng)).interval) for _ in range(20)])
    assert_correct(width < max_width, width)


@xfail_with_trigger("the noise of a tag's small values counts as the variance of its dominant one")
def test_tag_with_a_dominant_value_and_no_effect_adds_little_width(has_trigger):
    sizes = [800] + [20] * 10 if has_trigger else [20] * 50
    tags = name_scores([{"language": str(n)} for n in np.repeat(range(len(sizes)), sizes)])

    assert_median_width(lambda rng: [build_shard(0, 0, rng.random(1000) < 0.7, tags=tags)], 0.073)


@xfail_with_trigger("independent reruns give the same means as passes that are carried over")
def test_means_of_independent_epochs_add_little_width(has_trigger):
    def draw_records(rng):
        passes = rng.normal(rng.normal(size=(20, 1, 50)), 1, (20, 1 + 4 * has_trigger, 50)) < 0.74
        return [build_shard(n, 50 * n, row, is_mean=True) for n in range(20) for row in passes[n]]

    assert_median_width(draw_records, 0.073)


@xfail_with_trigger("in unequal flat lists, any private ID may replace a common one")
def test_worker_that_lacks_a_common_flat_id_adds_little_width(has_trigger):
    def draw_record(rng, index):
        ids = [f"{index}-{n}" for n in range(rng.integers(21, 26))]
        ids += ["cache"] * (index > 0 or not has_trigger)
        scores = (rng.random(20) < 0.7).astype(float).tolist()
        return Record.from_scores(scores, ids, worker_id=str(index))

    assert_median_width(lambda rng: [draw_record(rng, index) for index in range(40)], 0.131)


@xfail_with_trigger("without the equal seeds of deterministic tasks, attempt counts predict scores")
def test_preempted_worker_beside_unequal_seeds_shows_no_retries(has_trigger):
    rng, records = np.random.default_rng(0), []
    for task, seed_count in enumerate([5, 5, 1, 3, 8, 5]):
        for seed in range(seed_count):
            passes = np.arange(100) < 75 if task < 4 else rng.random(100) < 0.5
            scores = name_scores(passes.tolist(), 100 * task)
            records.append(build_record(f"{task}-{seed}", scores))
    if has_trigger:
        records[0]["scores"] = dict(list(records[0]["scores"].items())[:15])
    result = pool(records)
    assert_correct("unequal_repeats" not in result.warnings, result.interval)

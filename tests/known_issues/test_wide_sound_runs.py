"""Runs without effects are wide if their records also allow a reading with effects."""

import numpy as np

from forkline import Record, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import get_width
from tests.pooling.test_ambiguous_designs import build_shard


def assert_median_width(draw_records, max_width):
    rng = np.random.default_rng(0)
    width = np.median([get_width(pool(draw_records(rng)).interval) for _ in range(20)])
    assert_correct(width < max_width, width)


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

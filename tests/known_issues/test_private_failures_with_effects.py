"""Private failures beside replicas whose workers have effects."""

import numpy as np

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


@xfail_with_trigger("workers with effects look like retries that score differently")
def test_private_failures_do_not_triple_the_width(has_trigger):
    rates = 0.7 + has_trigger * np.linspace(-0.1, 0.1, 20)
    rows = (np.random.default_rng(0).random((20, 60)) < rates[:, None]).tolist()

    def compute_width(private_count):
        records = [
            build_record(
                n, name_scores(row, n % 4 * 60) | name_scores([0] * private_count, 500 + n)
            )
            for n, row in enumerate(rows)
        ]
        return get_width(pool(records).interval)

    widths = compute_width(0), compute_width(1)
    assert_correct(widths[1] < 3 * widths[0], widths)

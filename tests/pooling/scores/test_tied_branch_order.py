"""Workers' names do not order branches that have equal scores on different tests."""

from itertools import permutations

import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record


def test_renaming_all_pass_workers_keeps_the_interval():
    test_sets = [[0, 2, 3], [1], [0, 1, 2, 3, 4], [1, 2, 3], [0, 4]]
    scores = [{f"t{test}": 1 for test in tests} for tests in test_sets]

    runs = (list(map(build_record, names, scores)) for names in permutations(range(5)))
    lower_bounds = [pool(records).interval.lower for records in runs]

    assert min(lower_bounds) == pytest.approx(max(lower_bounds))

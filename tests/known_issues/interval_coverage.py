"""A seeded check of the coverage of `forkline.pool`."""

import numpy as np

from forkline import pool
from tests.known_issues.expected_failures import assert_correct


def assert_coverage(draw_records, true_value, **options):
    rng = np.random.default_rng(0)
    intervals = [pool(draw_records(rng), **options).interval for _ in range(100)]
    coverage = np.mean([item.lower <= true_value <= item.upper for item in intervals])
    assert_correct(coverage >= 0.88, coverage)

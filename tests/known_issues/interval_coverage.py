"""Seeded checks of how often an interval misses."""

import numpy as np
from scipy import stats

from forkline import pool
from tests.known_issues.expected_failures import assert_correct


def assert_coverage(draw_records, true_value, **options):
    rng = np.random.default_rng(0)
    intervals = [pool(draw_records(rng), **options).interval for _ in range(100)]
    coverage = np.mean([item.lower <= true_value <= item.upper for item in intervals])
    assert_correct(coverage >= 0.88, coverage)


def assert_rare_misses(is_missed, run_count, max_rate=0.035):
    """`is_missed(rng)` draws a run. A rate of `max_rate` fails at one seed in 1,000."""
    rng = np.random.default_rng(0)
    miss_count = sum(bool(is_missed(rng)) for _ in range(run_count))
    assert_correct(miss_count <= stats.binom.ppf(0.999, run_count, max_rate), miss_count)

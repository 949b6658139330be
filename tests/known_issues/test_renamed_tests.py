"""Two figures other than a run's estimate and interval depend on the names of its tests."""

import numpy as np

from forkline import compare, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.test_ambiguous_designs import build_shard

FIRST_TESTS = range(0, 1000, 100)


@xfail_with_trigger("a hash of each test chooses which of a worker's re-executions is its attempt")
def test_renaming_tests_changes_no_pass_at_k(has_trigger):
    def compute_rate(first_test):
        records = [build_shard(n, first_test, row) for n in range(3) for row in passes[n]]
        return pool(records).repeated_pass_rates[0].pass_at_k.estimate

    passes = np.random.default_rng(0).random((3, 1 + has_trigger, 50)) < 0.5
    rates = list(map(compute_rate, FIRST_TESTS))

    assert_correct(np.ptp(rates) < 1e-9, rates)


@xfail_with_trigger("names order the records that only the other run distinguishes")
def test_renaming_tests_changes_no_interval_of_a_difference(has_trigger):
    def compute_upper_bound(first_test):
        records = [
            build_shard(0, first_test + 20 * n, scores + n * (not has_trigger), is_mean=True)
            for n in range(2)
        ]
        return compare(records, records[:1]).interval.upper

    scores = np.random.default_rng(0).normal(size=20)
    bounds = list(map(compute_upper_bound, FIRST_TESTS))

    assert_correct(np.ptp(bounds) < 1e-9, bounds)

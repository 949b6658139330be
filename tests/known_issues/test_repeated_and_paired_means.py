"""Means whose interval is too narrow: over repeats of few tests, and in a paired comparison."""

import math

import numpy as np
from scipy import stats

from forkline import Record, compare, pool
from forkline.errors import InvalidRecordError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.means.builders import build_record, get_half_width, list_ids


@xfail_with_trigger("the variance of a mean is divided by its samples, however few its tests are")
def test_repeats_within_a_mean_do_not_count_as_tests(has_trigger):
    def is_missed(rng):
        shared_rates, records = rng.beta(0.3, 0.3, 36), []
        for worker in range(8):
            rates = np.repeat(np.r_[shared_rates, rng.beta(0.3, 0.3, 4)], 10)
            test_ids = list_ids("all", 36) + list_ids(f"w{worker}", 4)
            evidence = {"test_case": np.repeat(test_ids, 1 if has_trigger else 10).tolist()}
            scores = (rng.random(400) < rates).tolist()
            try:
                records.append(Record.from_scores(scores, evidence, worker_id=f"w{worker}"))
            except InvalidRecordError:
                assert has_trigger
                return False
        return pool(records).interval.lower > 0.5

    assert_rare_misses(is_missed, 80)


@xfail_with_trigger("fork effects are measured against test noise that the pairing then cancels")
def test_comparison_of_nearly_equal_models_keeps_weak_fork_effects(has_trigger):
    """The margin of a t test on the forks' paired differences is exact."""
    rng, correlation, ratios = np.random.default_rng(0), 0.997, []
    for _ in range(12):
        shard_means = rng.normal(0, math.sqrt(correlation / 10), (40, 25))
        effects = rng.normal(0, 0.015 * has_trigger, (2, 1, 25))
        means = rng.normal(shard_means + effects, math.sqrt((1 - correlation) / 10))
        runs = (
            [
                build_record(f"w{n}", mean, 10, lineage=[side, f"f{n % 25}"], sample_count=10)
                | {"evidence": {"test_case": list_ids(f"shard{n}", 10)}}
                for n, mean in enumerate(rows.ravel())
            ]
            for side, rows in zip("ab", means, strict=True)
        )
        exact_margin = stats.t.ppf(0.975, 24) * stats.sem((means[0] - means[1]).mean(axis=0))
        ratios.append(get_half_width(compare(*runs)) / exact_margin)
    assert_correct(min(ratios) > 0.5, sorted(ratios))

"""The coverage of pooled means depends on the sign or the unit of the scores."""

import math

import numpy as np
from scipy import stats

from forkline import pool
from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.means.builders import list_ids
from tests.pooling.means.coverage import summarize_rows


@xfail_with_trigger("a range of scores is inferred only if it starts at 0")
def test_lower_bound_of_signed_rewards_allows_for_skewed_forks(has_trigger):
    fail_score, center = -1 if has_trigger else 0, stats.norm.ppf(0.95) * math.hypot(1, 0.8)

    def is_missed(rng):
        passes = rng.normal(rng.normal(center, 0.8, (8, 1)), 1, (8, 200)) > 0
        lower = pool(summarize_rows(np.where(passes, 1, fail_score))).interval.lower
        return lower > 0.95 + 0.05 * fail_score

    assert_rare_misses(is_missed, 200)


@xfail_with_trigger("only scores that can be non-negative get the allowance for a long tail")
def test_lower_bound_of_negated_costs_allows_for_a_long_tail(has_trigger):
    sign, mean_cost = -1 if has_trigger else 1, math.exp(1.5**2 / 2)

    def is_missed(rng):
        interval = pool(summarize_rows(sign * rng.lognormal(0, 1.5, (1, 100)))).interval
        return max(sign * interval.lower, sign * interval.upper) < mean_cost

    assert_rare_misses(is_missed, 200)


@xfail_with_trigger("a tiny variance that guards a division counts for the shared tests")
def test_percentages_of_nearly_perfect_workers_are_covered(has_trigger):
    unit = 100 if has_trigger else 1

    def is_missed(rng):
        shared_scores, records = rng.random(90) < 0.99, []
        for worker in range(64):
            scores = unit * np.r_[shared_scores, rng.random(10) < 0.99]
            records.append(
                {"worker_id": f"w{worker}", "lineage": ["root", f"f{worker % 16}"]}
                | {"estimate": float(scores.mean()), "sample_count": 100}
                | {"precision": 100 / max(float(scores.var(ddof=1)), 1e-6)}
                | {"evidence": {"test_case": list_ids("all", 90) + list_ids(f"w{worker}", 10)}}
            )
        return pool(records).interval.lower > 0.99 * unit

    assert_rare_misses(is_missed, 60)

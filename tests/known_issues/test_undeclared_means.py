"""Designs of means whose records are also those of a design that needs another interval."""

from dataclasses import replace

import numpy as np
from scipy import stats

from calibration.shared_test_designs import SharedTests
from calibration.shared_tests import MAX_MISS_RATE, measure_design
from forkline import Record, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.means.builders import get_half_width, list_ids
from tests.pooling.means.test_copies import measure_clones_in_other_forks
from tests.pooling.means.test_partial_suites import draw_reexecutions, measure_omissions
from tests.pooling.means.test_repeated_tests import build_run


def assert_design_is_covered(design, run_count):
    lower, _, upper = measure_design(design, run_count, seed=0).T
    miss_count = np.count_nonzero((lower > 0) | (upper < 0))
    assert_correct(miss_count <= stats.binom.ppf(0.99, run_count, 2 * MAX_MISS_RATE), miss_count)


@xfail_with_trigger("A flat list with one ID for each sample shows no repeats")
def test_observations_do_not_hide_repeats(has_trigger):
    design = SharedTests(64, shared_count=45, private_count=5, worker_stddev=0.15, repeat_count=4)
    design = replace(design, observation_count=150, has_sample_precisions=True, is_flat=has_trigger)

    assert_design_is_covered(design, 100)


@xfail_with_trigger("Observations explain the IDs that the prompts add to a flat list")
def test_observations_do_not_hide_weak_overlapping_prompts(has_trigger):
    design = SharedTests(128, shared_count=80, private_count=20, pool_size=200, worker_stddev=0.4)
    design = replace(design, prompt_counts=(3, 6), prompt_stddev=0.12, observation_count=5)

    assert_design_is_covered(replace(design, is_flat=has_trigger), 200)


@xfail_with_trigger("Workers that omit a few tests may be copies of the few that omit none")
def test_few_complete_workers_keep_the_width(has_trigger):
    ratio = measure_omissions(32, 0.01 if has_trigger else 0.002)

    assert_correct(ratio < 1.5, ratio)


@xfail_with_trigger("Under ten IDs for many samples may name shards")
def test_flat_list_of_few_tests_shows_many_repeats(has_trigger):
    ids, scores = list_ids("t", 8), [True, False] * 128
    evidence = ids if has_trigger else {"test_case": ids}

    half_width = get_half_width(pool([Record.from_scores(scores, evidence, worker_id="w")]))

    assert_correct(half_width > 0.3, half_width)


@xfail_with_trigger("A re-execution of the whole suite has the record of a further worker")
def test_reexecutions_under_new_ids_keep_the_coverage_of_one_suite(has_trigger):
    prefix = "v" if has_trigger else "w"

    assert_rare_misses(lambda rng: pool(draw_reexecutions(rng, 0, prefix)).interval.lower > 0, 100)


@xfail_with_trigger("Clones of some pass rates in other forks look like ties by chance")
def test_clones_of_some_replicates_never_narrow_the_interval(has_trigger):
    ratio = measure_clones_in_other_forks(8, 0.5 if has_trigger else 1.0)

    assert_correct(ratio > 0.85, ratio)


@xfail_with_trigger("A pass rate with too few digits for its samples may be a cost")
def test_rounded_pass_rates_keep_the_precision_of_their_tests(has_trigger):
    means = np.random.default_rng(1).beta(0.3, 0.3, (32, 39))
    records = build_run(means, 20, is_pass_fail=True, has_test_precisions=True)
    expected = get_half_width(pool(records))
    for record in records:
        record["estimate"] = round(record["estimate"], 2 if has_trigger else 3)

    ratio = get_half_width(pool(records)) / expected

    assert_correct(ratio < 1.05, ratio)

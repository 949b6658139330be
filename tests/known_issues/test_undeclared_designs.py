"""Designs whose estimate is biased, or whose interval misses, until the run declares them."""

import numpy as np
import pytest
from scipy import stats

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.coverage import MIN_COVERAGE, measure_mean_coverage, summarize_rows
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


@xfail_with_trigger("a rerun of a low shard regresses to the mean, and counts like its first run")
def test_reruns_of_the_worst_shards_do_not_bias_the_estimate(has_trigger):
    rng, errors = np.random.default_rng(0), []
    for _ in range(200):
        difficulties = rng.normal(size=(20, 20))
        passes = rng.normal(difficulties + rng.normal(0, 0.3, (2, 20, 1))) > 0
        shards = np.argsort(passes[0].sum(axis=1), kind="stable") if has_trigger else range(20)
        attempts = [(0, n) for n in range(20)] + [(1, int(n)) for n in shards[:5]]
        records = [build_record(n, name_scores(passes[k, n].tolist(), 20 * n)) for k, n in attempts]
        errors.append(pool(records).estimate - 0.5)

    assert_correct(abs(np.mean(errors)) < 3 * stats.sem(errors), np.mean(errors))


@xfail_with_trigger("a tag with few values is a cluster only if cluster_by names it")
def test_few_tagged_clusters_are_covered(has_trigger):
    tags = name_scores([{"repo": str(index % 6)} for index in range(500)])

    def draw_records(rng):
        scores = rng.normal(np.resize(rng.normal(0, 0.3, 6), 500))
        return [build_record(0, name_scores(scores.tolist()), tags=tags)]

    assert_coverage(draw_records, 0, cluster_by=None if has_trigger else "repo")


@xfail_with_trigger("the default interval assumes that no fork fails whole")
@pytest.mark.parametrize("has_scores", [True, False])
def test_perfect_forks_of_which_a_tenth_fail_whole_are_covered(has_scores, has_trigger):
    def draw_result(rng):
        rows = np.repeat(rng.random((16, 1)) > 0.1, 100 if has_scores else 50, axis=1)
        if not has_scores:
            return pool(summarize_rows(rows))
        return pool(
            build_record(n, name_scores(row, 100 * n), "s", f"f{n}")
            for n, row in enumerate(rows.tolist())
        )

    field = "interval" if has_trigger else "distribution_free_interval"
    coverage = measure_mean_coverage(draw_result, 0.9, field)
    assert_correct(coverage >= MIN_COVERAGE, coverage)


@xfail_with_trigger("a test's undeclared retries are averaged, and only failures have them")
def test_retries_of_failures_do_not_bias_the_estimate(has_trigger):
    passes = np.random.default_rng(0).random((2, 2000)) < 0.5
    retried = {f"t{test}": bool(passes[1, test]) for test in np.flatnonzero(~passes[0])}
    records = [build_record(0, name_scores(passes[0].tolist())), build_record(1, retried)]
    if not has_trigger:
        records = [item | {"trial": "0", "retry": n} for n, item in enumerate(records)]
    estimate = pool(records).estimate
    assert_correct(estimate == pytest.approx(passes[0].mean(), abs=0.01), estimate)


@xfail_with_trigger("20 equal clusters that lack one test have under 20 effective values")
def test_one_test_fewer_does_not_remove_the_clusters(has_trigger):
    indexes = range(399 if has_trigger else 400)
    tags = name_scores([{"repo": f"r{index // 20}"} for index in indexes])
    interval = pool([build_record(0, name_scores([n < 300 for n in indexes]), tags=tags)]).interval
    assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("copies that differ by any noise look like further forks")
def test_noisy_copies_of_forks_do_not_narrow_the_interval(has_trigger):
    rng = np.random.default_rng(0)
    rows = rng.normal(rng.normal(size=(4, 1)), 1, (4, 50))
    copies = rng.normal(np.tile(rows, (4, 1)), 0.001 * has_trigger)
    records = [
        build_record(n, name_scores(row), "s", f"f{n}")
        for n, row in enumerate([*rows.tolist(), *copies.tolist()])
    ]
    ratio = get_width(pool(records).interval) / get_width(pool(records[:4]).interval)
    assert_correct(ratio > 0.85, ratio)

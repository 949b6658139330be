"""Designs on which the per-test method's 95% interval undercovers."""

import numpy as np
from scipy import stats

from forkline import compare, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, get_width, name_scores
from tests.pooling.scores.test_carried_scores import build_shard_records, draw_carried_scores
from tests.pooling.scores.test_few_retries import draw_few_retries, split_into_copies
from tests.pooling.scores.test_retries_with_private_tests import build_retries
from tests.pooling.scores.test_single_attempt_workers import build_single_attempts


@xfail_with_trigger("scattered failures hide that a fork can fail whole")
def test_rarely_broken_forks_are_covered(has_trigger):
    pass_rate = 0.98 if has_trigger else 1

    def draw_records(rng):
        passes = (rng.random((16, 1)) > 0.1) & (rng.random((16, 100)) < pass_rate)
        rows = enumerate(passes.tolist())
        return [build_record(n, name_scores(row, 100 * n), "s", f"f{n}") for n, row in rows]

    assert_coverage(draw_records, 0.9 * pass_rate)


@xfail_with_trigger("a tag with few values is a cluster only if cluster_by names it")
def test_few_tagged_clusters_are_covered(has_trigger):
    tags = name_scores([{"repo": str(index % 6)} for index in range(500)])

    def draw_records(rng):
        scores = rng.normal(np.resize(rng.normal(0, 0.3, 6), 500))
        return [build_record(0, name_scores(scores.tolist()), tags=tags)]

    assert_coverage(draw_records, 0, cluster_by=None if has_trigger else "repo")


@xfail_with_trigger("one failure ends the allowance for a fork that fails whole")
def test_lowering_a_score_does_not_raise_the_lower_bound(has_trigger):
    def compute_lower_bound(first_score):
        records = [
            build_record(n, name_scores([n > 0 or first_score] + [1] * 49, 50 * n), "s", f"f{n}")
            for n in range(16)
        ]
        return pool(records, branch_depth=None if has_trigger else 0).interval.lower

    bounds = compute_lower_bound(0), compute_lower_bound(1)
    assert_correct(bounds[0] <= bounds[1], bounds)


@xfail_with_trigger("independent workers on few tests often keep all passes of another")
def test_passes_that_several_seeds_carry_over_in_short_shards_are_covered(has_trigger):
    shape = (25, 8, 2, 20) if has_trigger else (5, 8, 2, 100)

    assert_coverage(lambda rng: draw_carried_scores(rng, shape), 0.5)


@xfail_with_trigger("independent workers with few flaky tests often keep all passes of another")
def test_passes_that_several_seeds_carry_over_at_a_high_pass_rate_are_covered(has_trigger):
    def draw_records(rng):
        latent = rng.normal(rng.normal(size=(10, 1, 1, 100)), 0.5, (10, 8, 1 + has_trigger, 100))
        return build_shard_records(np.logical_or.accumulate(latent / 1.25**0.5 < 1.28155, 2))

    assert_coverage(draw_records, 0.9)


@xfail_with_trigger("retries of correlated scores look like a suite beside harder private tests")
def test_retries_with_private_tests_and_a_small_bias_are_covered(has_trigger):
    def draw_records(rng):
        scores = stats.norm.cdf(rng.normal(rng.normal(0, 0.6**0.5, 1000), 0.4**0.5, (5, 1000)))
        return build_retries(scores, scores[0] >= 0.08 * has_trigger)

    assert_coverage(draw_records, 0.5, branch_depth=0)


@xfail_with_trigger("a sample that misses a heavy tail has the scores of a light-tailed one")
def test_costs_with_rare_extreme_values_are_covered(has_trigger):
    extreme_rate = 0.01 * has_trigger

    def draw_records(rng):
        costs = rng.exponential(size=30) + 1000 * (rng.random(30) < extreme_rate)
        return [build_record(0, name_scores(costs.tolist()))]

    assert_coverage(draw_records, 1 + 1000 * extreme_rate)


@xfail_with_trigger("forks that remain after pruning have the records of a better model")
def test_run_with_pruned_forks_is_covered(has_trigger):
    def draw_records(rng):
        effects = rng.normal(0, 0.3, 32)
        effects = effects[effects > 0] if has_trigger else effects[:16]
        rows = enumerate(rng.normal(effects, 1, (50, len(effects))).T.tolist())
        return [build_record(n, name_scores(row, 50 * n), "s", f"f{n}") for n, row in rows]

    assert_coverage(draw_records, 0)


@xfail_with_trigger("a private test makes a retry look like a shard that overlaps another")
def test_few_retries_with_private_tests_are_covered(has_trigger):
    def draw_records(rng):
        return draw_few_retries(rng, 20, 8, has_private_tests=has_trigger)

    assert_coverage(draw_records, 0, branch_depth=0)


@xfail_with_trigger("a record of under eight tests can repeat their scores by chance")
def test_copy_in_short_records_does_not_narrow_a_run_with_few_retries(has_trigger):
    records = draw_few_retries(np.random.default_rng(0))
    copies = split_into_copies(records[0], 4 if has_trigger else 20)

    widths = [get_width(pool(run, branch_depth=0).interval) for run in (records, records + copies)]
    assert_correct(widths[1] >= 0.95 * widths[0], widths)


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


@xfail_with_trigger("a difference has the correction for skewness of the runs with their copies")
def test_copy_of_a_worker_does_not_narrow_a_comparison_of_costs(has_trigger):
    rng, ratios = np.random.default_rng(0), []
    for _ in range(100):
        a, b = (
            [build_record(n, name_scores(row)) for n, row in enumerate(rows)]
            for rows in rng.lognormal(size=(2, 2, 20)).tolist()
        )
        copy = a[0] | ({"worker_id": "copy"} if has_trigger else {})
        widths = [get_width(compare(run, b, branch_depth=0).interval) for run in (a, [*a, copy])]
        ratios.append(widths[1] / widths[0])

    assert_correct(min(ratios) >= 0.95, sorted(ratios)[:8])


@xfail_with_trigger("equal records with the variance of 8 fair coins count as copies")
def test_seeds_with_few_flaky_tests_have_pass_rates(has_trigger):
    passes = np.resize([0, 1], (5, 2, 20))
    flaky_shard_count = 2 if has_trigger else 5
    passes[:flaky_shard_count, 1, :2] = 1, 0

    rates = pool(build_single_attempts(passes)).repeated_pass_rates
    assert_correct(len(rates) == 1, rates)


@xfail_with_trigger("copies of short records count as attempts of pass^k")
def test_pass_rates_of_copied_short_records_are_covered(has_trigger):
    passes = np.random.default_rng(0).random((80, 4, 5)) < 0.5
    if has_trigger:
        passes[:, 2:] = passes[:, :2]

    for rate in pool(build_single_attempts(passes)).repeated_pass_rates:
        interval = rate.pass_hat_k.interval
        assert_correct(interval.lower <= 0.5**rate.k <= interval.upper, rate)

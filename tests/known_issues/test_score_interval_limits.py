"""Designs on which one bound of the score interval misses too often, or is needlessly far."""

import numpy as np
from scipy import special, stats

from calibration.one_sided import MAX_MISS_RATE, measure_design
from calibration.tail_designs import SizedClusterDesign
from forkline import compare, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, get_width, name_scores
from tests.pooling.test_skewed_effects import build_forks, draw_passes


@xfail_with_trigger("a sample often lacks all of the rare clusters that hold most tests")
def test_rare_large_clusters_whose_size_predicts_their_score_are_covered(has_trigger):
    design = SizedClusterDesign(12, float(has_trigger), 0.7, size_stddev=2)
    miss_count, _ = measure_design(design, 300, seed=0)
    assert_correct(miss_count <= stats.binom.ppf(0.999, 300, 0.025), miss_count)


@xfail_with_trigger("near an end of the range, each run may have larger effects than it shows")
def test_comparison_of_eight_forks_is_near_the_width_of_welch(has_trigger):
    rng, ratios = np.random.default_rng(0), []
    for _ in range(30):
        runs = [draw_passes(rng, 0.9 if has_trigger else 0.5, 0.3) for _ in range(2)]
        test = stats.ttest_ind(*(rows.mean(axis=1) for rows in runs), equal_var=False)
        interval = compare(*(build_forks(rows, has_scores=True) for rows in runs)).interval
        ratios.append(get_width(interval) / np.ptp(test.confidence_interval()))
    assert_correct(np.median(ratios) < 1.3, np.median(ratios))


@xfail_with_trigger("the allowance for skewed effects is too small for one failure in 40 tests")
def test_single_failure_in_eight_small_forks_is_covered(has_trigger):
    size = 5 if has_trigger else 30
    rows = np.arange(8 * size).reshape(8, size) > 0
    lower = pool(build_forks(rows, has_scores=True)).interval.lower
    # The exact chance of at most one failure, with the largest assumed effects and that mean.
    points, weights = special.roots_hermitenorm(80)
    rates = special.ndtr(special.ndtri(lower) * np.hypot(1, 0.8) + 0.8 * points)
    none, one = (np.average(stats.binom.pmf(n, size, 1 - rates), weights=weights) for n in (0, 1))
    miss_rate = none**8 + 8 * one * none**7
    assert_correct(miss_rate <= MAX_MISS_RATE, miss_rate)


@xfail_with_trigger("two tests are symmetric about their stratum's mean, so they show no skewness")
def test_comparison_with_strata_of_two_tests_covers_rare_regressions(has_trigger):
    """The baseline passes 60 of 120 tests, and the candidate fails 4 of those."""
    tags = name_scores([{"x": str(n // (2 if has_trigger else 60))} for n in range(120)])
    a, b = (
        [build_record(0, name_scores([n < 60 and n not in failed for n in range(120)]), tags=tags)]
        for failed in ((0, 2, 4, 6), ())
    )
    lower = compare(a, b, stratify_by="x").interval.lower
    miss_rate = stats.binom.cdf(4, 60, -2 * lower)
    assert_correct(miss_rate <= MAX_MISS_RATE, miss_rate)


@xfail_with_trigger("on a slice, a fork's size is its weight, which shared tests reduce")
def test_slice_of_forks_with_equal_attempts_is_not_refused(has_trigger):
    rng, records = np.random.default_rng(0), []
    for worker in range(512):
        rate, first_test = (0.5, 100 * (worker + 1)) if worker < 20 else (0.9, 0)
        scores = {f"t{first_test + index}": bool(rng.random() < rate) for index in range(100)}
        lineage = ["s", f"b{worker % 16}", f"c{worker // 16 % 2}"]
        tags = {test: {"half": str(index % 2)} for index, test in enumerate(scores)}
        records.append(
            {"worker_id": f"w{worker}", "lineage": lineage, "scores": scores, "tags": tags}
        )
    result = pool(records, where={"half": "0"} if has_trigger else None)
    assert_correct("informative_branch_size" not in result.warnings, result.warnings)


@xfail_with_trigger("a failure in a small cluster weakens the trend of the scores in the sizes")
def test_lowering_a_score_raises_no_bound_of_uneven_clusters(has_trigger):
    sizes = np.array([200, 60, 30, 20, 15, 10, 8, 6, 5, 4] * 2 if has_trigger else [35] * 20)
    clusters = np.repeat(range(20), sizes)
    passes = np.random.default_rng(0).random(len(clusters)) < np.where(clusters % 10 < 3, 0.6, 0.95)
    tags = name_scores([{"repo": str(cluster)} for cluster in clusters])
    lowered = passes.copy()
    lowered[np.flatnonzero(passes & (clusters == 9))[0]] = False
    before, after = (
        pool([build_record(0, name_scores(row.tolist()), tags=tags)], cluster_by="repo").interval
        for row in (passes, lowered)
    )
    assert_correct(after.lower <= before.lower, (before.lower, after.lower))

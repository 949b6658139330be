"""Designs on which one bound of the score interval misses too often, or is needlessly far."""

import numpy as np
from scipy import stats

from calibration.one_sided import MAX_MISS_RATE, measure_design
from calibration.tail_designs import SizedClusterDesign
from forkline import compare, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, get_width, name_scores
from tests.pooling.test_name_independence import list_renamed_bounds
from tests.pooling.test_skewed_effects import build_forks, compute_miss_rate, draw_passes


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


@xfail_with_trigger("the rare failures of huge forks are more clustered than the offset allows")
def test_single_failure_in_a_thousand_large_forks_is_covered(has_trigger):
    size = 1000 if has_trigger else 100
    rows = np.arange(1000 * size).reshape(1000, size) > 0
    lower = pool(build_forks(rows, has_scores=True)).interval.lower
    miss_rate = compute_miss_rate(lower, 1000, size, failure_count=1)
    assert_correct(miss_rate <= MAX_MISS_RATE, miss_rate)


@xfail_with_trigger("record IDs still decide a few ties among clones whose lists have nulls")
def test_renaming_clones_with_nulls_changes_no_bound(has_trigger):
    scores = {"t4": [None if has_trigger else 1, 1], "t0": [1, 1]}
    rows = [(0, 0, {"t0": 1}, {}), (1, 0, scores, {}), (2, 0, scores, {})]
    change = np.ptp(list_renamed_bounds(rows, repeats="planned"), axis=0).max()
    assert_correct(change < 1e-9, change)

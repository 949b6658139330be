"""Designs on which one bound of the score interval misses too often, or is needlessly far."""

import numpy as np
from scipy import stats

from forkline import compare, pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, get_width, name_scores
from tests.pooling.test_skewed_effects import build_forks, draw_passes


@xfail_with_trigger("a sample often lacks the largest clusters, which score lowest")
def test_clusters_whose_size_predicts_their_score_are_covered(has_trigger):
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(300):
        log_sizes, noise = rng.normal(size=(2, 60))
        repos = np.repeat(np.arange(60), rng.poisson(8 * np.exp(log_sizes)))
        scores = name_scores(rng.normal(-(log_sizes if has_trigger else noise)[repos]).tolist())
        tags = name_scores([{"repo": str(repo)} for repo in repos])
        result = pool([build_record(0, scores, tags=tags)], cluster_by="repo")
        miss_count += result.interval.lower > (-1 if has_trigger else 0)
    assert_correct(miss_count <= stats.binom.ppf(0.999, 300, 0.025), miss_count)


@xfail_with_trigger("twenty heavy tests often miss the long tail of their costs")
def test_upper_bound_of_few_heavy_costs_misses_in_a_fortieth_of_the_runs(has_trigger):
    tags = name_scores([{"weight": "9" if n < 20 and has_trigger else "1"} for n in range(200)])
    runs = np.random.default_rng(0).lognormal(0, 1.1, (2000, 200)).tolist()
    miss_count = sum(
        pool([build_record(0, name_scores(costs), tags=tags)], weight_by="weight").interval.upper
        < np.exp(1.1**2 / 2)
        for costs in runs
    )
    assert_correct(miss_count <= stats.binom.ppf(0.999, 2000, 0.025), miss_count)


@xfail_with_trigger("near an end of the range, each run may have larger effects than it shows")
def test_comparison_of_eight_forks_is_near_the_width_of_welch(has_trigger):
    rng, ratios = np.random.default_rng(0), []
    for _ in range(30):
        runs = [draw_passes(rng, 0.9 if has_trigger else 0.5, 0.3) for _ in range(2)]
        test = stats.ttest_ind(*(rows.mean(axis=1) for rows in runs), equal_var=False)
        interval = compare(*(build_forks(rows, has_scores=True) for rows in runs)).interval
        ratios.append(get_width(interval) / np.ptp(test.confidence_interval()))
    assert_correct(np.median(ratios) < 1.3, np.median(ratios))

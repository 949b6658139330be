"""The allowance for a long tail widens large light-tailed samples by at most a quarter."""

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.means.coverage import summarize_rows
from tests.pooling.scores.score_builders import build_record, name_scores


def assert_near_student_width(result, scores):
    width = 2 * stats.t.ppf(0.975, len(scores) - 1) * stats.sem(scores)
    assert result.interval.upper - result.interval.lower < 1.25 * width


@pytest.mark.parametrize(("mean", "count"), [(0.2, 400), (0.5, 100), (0.5, 30)])
def test_signed_scores_with_the_moments_of_costs_are_near_student_width(mean, count):
    scores = (mean + stats.zscore(np.random.default_rng(0).normal(size=count))).tolist()

    assert_near_student_width(forkline.pool([build_record(0, name_scores(scores))]), scores)


@pytest.mark.parametrize(("mean", "count"), [(0.07, 1000), (0.1, 400), (0.2, 100), (0.25, 30)])
def test_mean_of_signed_scores_is_near_student_width(mean, count):
    scores = mean + stats.zscore(np.random.default_rng(0).normal(size=count))

    assert_near_student_width(forkline.pool(summarize_rows(scores[None])), scores)


@pytest.mark.parametrize("counts", [(80, 10, 10), (30, 10, 10)])
def test_grades_without_a_range_are_near_student_width(counts):
    scores = np.repeat([0, 0.5, 1], counts).tolist()

    assert_near_student_width(forkline.pool([build_record(0, name_scores(scores))]), scores)

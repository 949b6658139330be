"""Forks whose sizes follow their effects are covered, and other uneven forks get no warning."""

import numpy as np
import pytest

from forkline import compare, pool
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, name_scores


def draw_workers(rng, workers, test_count=20):
    """Return a record with private tests for each (effect, lineage) of `workers`."""
    return [
        build_record(n, name_scores(scores.tolist(), test_count * n), "s", *lineage)
        for n, (effect, lineage) in enumerate(workers)
        for scores in [rng.normal(effect, 1, test_count)]
    ]


def draw_selected_subforks(rng, shape=(8, 8), best_size=20):
    workers = [
        (effect, [f"b{branch}", f"c{fork}"])
        for branch, effects in enumerate(rng.normal(0, 0.05, shape))
        for fork, effect in enumerate(effects)
        for _ in range(best_size if fork == effects.argmax() else 1)
    ]
    return draw_workers(rng, workers)


@pytest.mark.parametrize("branch_depth", [None, 2])
@pytest.mark.parametrize(("shape", "best_size"), [((8, 8), 20), ((30, 3), 5)])
def test_selected_subforks_with_weak_effects_are_covered(shape, best_size, branch_depth):
    assert_coverage(
        lambda rng: draw_selected_subforks(rng, shape, best_size), 0, branch_depth=branch_depth
    )


def test_selected_subforks_do_not_win_a_comparison():
    rng, verdicts = np.random.default_rng(0), []
    for _ in range(50):
        baseline = draw_workers(rng, [(0, [f"b{n % 8}"]) for n in range(216)])
        verdicts.append(compare(draw_selected_subforks(rng), baseline).verdict)
    assert verdicts.count("a_higher") <= 4


@pytest.mark.parametrize("sizes", [range(1, 13), [1, 1] + [10] * 8])
@pytest.mark.parametrize("effect_stddev", [0, 0.1, 0.5])
def test_informative_branch_size_is_rare_without_selection(sizes, effect_stddev):
    """A gate refuses every run with this warning, whose significance level is 2%."""
    branches, rng, warning_count = np.repeat(range(len(sizes)), sizes), np.random.default_rng(0), 0
    for effects in rng.normal(0, effect_stddev, (300, len(sizes))):
        records = draw_workers(rng, [(effects[n], [f"b{n}"]) for n in branches], test_count=10)
        warning_count += "informative_branch_size" in pool(records).warnings
    assert warning_count / 300 <= 0.045  # three standard errors above 2%

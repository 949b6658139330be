"""Forks whose sizes follow their effects are covered, and other uneven forks get no warning."""

from itertools import product

import numpy as np
import pytest

from forkline import compare, pool
from forkline.pooling.paired import run_summary, sibling_summary
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, declare_trials, name_scores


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


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("has_trials", [False, True])
def test_forks_that_are_uneven_only_on_a_slice_count_equally(depth, has_trials):
    """Each fork has four workers, of which three run the domain on which it scores 0.7."""
    records = []
    for fork, worker in product(range(200), range(4)):
        domain, score = "xy"[(fork + (worker == 0)) % 2], 0.3 if worker == 0 else 0.7
        scores = name_scores([score, score + 0.01], 2 * len(records))
        lineage = [f"b{fork // 10}", f"c{fork}"][-depth:]
        tags = {test: {"domain": domain} for test in scores}
        records.append(build_record(len(records), scores, "s", *lineage, tags=tags))
    result = pool(declare_trials(records) if has_trials else records, where={"domain": "x"})
    assert result.estimate == pytest.approx(0.605)
    assert result.interval.lower < 0.505


def test_declared_trials_count_toward_the_size_of_a_fork():
    records = [
        build_record(f"{fork}.{trial}", scores, "s", f"b{fork // 4}", f"c{fork}")
        for fork in range(80)
        for scores in [name_scores([0.7 if fork % 2 else 0.3] * 20)]
        for trial in range(3 if fork % 2 else 1)
    ]
    result = pool(declare_trials(records), score_range=(0, 1))
    assert result.estimate - result.interval.lower > result.interval.upper - result.estimate + 0.05


@pytest.mark.parametrize("sizes", [range(1, 13), [1, 1] + [10] * 8])
@pytest.mark.parametrize("effect_stddev", [0, 0.1, 0.5])
def test_informative_branch_size_is_rare_without_selection(sizes, effect_stddev):
    """A gate refuses every run with this warning, whose significance level is 2%."""
    branches, rng, warning_count = np.repeat(range(len(sizes)), sizes), np.random.default_rng(0), 0
    for effects in rng.normal(0, effect_stddev, (300, len(sizes))):
        records = draw_workers(rng, [(effects[n], [f"b{n}"]) for n in branches], test_count=10)
        warning_count += "informative_branch_size" in pool(records).warnings
    assert warning_count / 300 <= 0.045  # three standard errors above 2%


@pytest.mark.parametrize("is_large", [False, True])
def test_forks_with_equal_attempts_are_not_equalized_on_all_tests(monkeypatch, is_large):
    """Each of 32 subforks has 16 workers. In 20, one has private tests and lower scores."""
    if is_large:
        monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
        monkeypatch.setattr(sibling_summary, "_MAX_EXACT_CELLS_PER_TEST", 0)
    rng, records = np.random.default_rng(0), []
    for worker in range(512):
        rate, first_test = (0.5, 100 * (worker + 1)) if worker < 20 else (0.9, 0)
        scores = name_scores((rng.random(100) < rate).astype(float).tolist(), first_test)
        records.append(build_record(worker, scores, "s", f"b{worker % 16}", f"c{worker // 16 % 2}"))
    baseline = [build_record("w", {test: 0.0 for item in records for test in item["scores"]})]

    result, comparison = pool(records), compare(records, baseline)

    assert "informative_branch_size" not in result.warnings
    assert max(result.interval.upper, comparison.interval.upper) < 0.6


@pytest.mark.parametrize(
    ("forks", "is_informative"),
    [([(1, 7), (1, 7), (4, 9)], False), ([(1, 2), (4, 9)] * 6, True)],
)
def test_forks_that_tie_need_a_slope_beyond_the_noise(forks, is_informative):
    workers = [(fork, count) for fork, (size, count) in enumerate(forks) for _ in range(size)]
    records = [
        build_record(n, name_scores([test < count for test in range(10)], 10 * n), "s", f"f{fork}")
        for n, (fork, count) in enumerate(workers)
    ]
    assert ("informative_branch_size" in pool(records).warnings) == is_informative


def test_slice_of_forks_with_equal_attempts_is_not_refused():
    rng, records = np.random.default_rng(0), []
    for worker in range(512):
        rate, first_test = (0.5, 100 * (worker + 1)) if worker < 20 else (0.9, 0)
        scores = {f"t{first_test + index}": bool(rng.random() < rate) for index in range(100)}
        lineage = ["s", f"b{worker % 16}", f"c{worker // 16 % 2}"]
        tags = {test: {"half": str(index % 2)} for index, test in enumerate(scores)}
        records.append(
            {"worker_id": f"w{worker}", "lineage": lineage, "scores": scores, "tags": tags}
        )
    assert "informative_branch_size" not in pool(records, where={"half": "0"}).warnings


def test_slice_whose_attempts_follow_the_scores_of_even_forks_is_refused():
    rng, records = np.random.default_rng(0), []
    for worker in range(512):
        fork = worker // 16 % 2
        scores = name_scores((rng.random(40) < 0.5 + 0.3 * fork).tolist(), 40 * worker)
        tags = {x: {"domain": str(int(n < 8 + 24 * fork))} for n, x in enumerate(scores)}
        records.append(build_record(worker, scores, "s", f"b{worker % 16}", f"c{fork}", tags=tags))
    assert "informative_branch_size" not in pool(records).warnings
    assert "informative_branch_size" in pool(records, where={"domain": "1"}).warnings

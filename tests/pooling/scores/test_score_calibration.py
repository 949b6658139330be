"""The quick part of the per-test calibration: one scenario for each rule of the method."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from calibration import one_sided
from calibration.plans import PLAN_DESIGNS, measure_power
from calibration.repeated_looks import LOOK_DESIGNS, measure_looks
from calibration.score_scenarios import SCORE_SCENARIOS
from calibration.scores import is_within_bounds, measure_design
from forkline import explain, plan
from forkline.pooling.numerics import margins
from forkline.pooling.scores import score_fit
from tests.pooling.test_skewed_effects import draw_passes

TRIAL_COUNT = 150


@pytest.mark.parametrize(
    "name",
    [
        "seeds_without_lineage",
        "lognormal_32_tests",
        "forks",
        "dominant_branch",
        "two_strays",
        "exact_clones",
        "uneven_clusters",
        "clusters_in_branches",
        "clusters_that_fail_whole",
        "rare_failing_branch",
        "prompts_and_models",
        "pass_hat_2_over_branches",
        "pair_aligned_forks",
    ],
)
def test_scenario_is_within_its_bounds(name):
    design = SCORE_SCENARIOS[name]
    assert is_within_bounds(design, measure_design(design, TRIAL_COUNT, seed=0))


def test_calibration_detects_branch_effects_that_no_lineage_shows():
    design = replace(
        SCORE_SCENARIOS["dominant_branch"], lineage="flat", shared_count=0, own_count=40
    )
    assert not is_within_bounds(design, measure_design(design, 50, seed=0))


def test_only_the_sequential_interval_covers_at_every_look():
    design = replace(LOOK_DESIGNS["gaussian_shards"], branch_sizes=(30,))
    measurement, plain_coverage = measure_looks(design, False, 80, seed=0)
    assert plain_coverage < measurement.min_coverage <= measurement.coverage


def test_planned_runs_detect_the_difference():
    measurement, _ = measure_power(PLAN_DESIGNS["stochastic"], 80, seed=0)
    assert measurement.min_coverage <= measurement.coverage < 0.97


def test_plan_does_not_depend_on_the_past_allowance_for_skewness(monkeypatch):
    def explain_clusters(seed):
        rows = draw_passes(np.random.default_rng(seed), 0.97, 0.4)
        scores = {f"t{index}": passed for index, passed in enumerate(rows.ravel().tolist())}
        tags = {test: {"repo": str(index // rows.shape[1])} for index, test in enumerate(scores)}
        records = [{"worker_id": "w", "scores": scores, "tags": tags}]
        return explain(records, cluster_by="repo")

    explanations = list(map(explain_clusters, range(20)))
    with monkeypatch.context() as patch:
        patch.setattr(score_fit, "compute_margins", score_fit.compute_margins.py_func)
        patch.setattr(margins, "_compute_skew_allowance", lambda *_: 0.0)
        others = list(map(explain_clusters, range(20)))
    assert explanations != others
    assert [plan(x, 0.02) for x in explanations] == [plan(x, 0.02) for x in others]


@pytest.mark.parametrize("is_paired", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_each_bound_of_a_random_design_misses_rarely(seed, is_paired):
    miss_count, _ = one_sided.measure_design(one_sided.draw_design(seed, is_paired), 100, seed)
    assert miss_count <= stats.binom.isf(0.001, 100, one_sided.MAX_MISS_RATE)

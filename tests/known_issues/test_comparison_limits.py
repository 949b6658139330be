"""Designs on which a gate on a difference passes too often, or too rarely."""

import numpy as np
from scipy import stats
from scipy.special import ndtr

from forkline import evaluate_gate
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores


@xfail_with_trigger("differences that miss the candidate's long tail do not look skewed")
def test_noisier_costs_with_an_equal_mean_rarely_pass(has_trigger):
    rng, shapes, pass_count = np.random.default_rng(0), (1 if has_trigger else 0.3, 0.3), 0
    for _ in range(200):
        task_costs = rng.lognormal(0, 1, 50)
        costs = (task_costs * rng.lognormal(-shape * shape / 2, shape, 50) for shape in shapes)
        runs = ([build_record(0, name_scores(row.tolist()))] for row in costs)
        pass_count += evaluate_gate(*runs, at_most=0).decision == "pass"
    assert_correct(pass_count <= stats.binom.ppf(0.99, 200, 0.025), pass_count)


@xfail_with_trigger("each run has its own term for the prompts, so their effects do not cancel")
def test_prompts_that_both_runs_share_do_not_prevent_a_pass(has_trigger):
    rng, pass_count = np.random.default_rng(0), 0

    def draw_run(probits):
        rows = enumerate((rng.random(probits.shape) < ndtr(probits)).tolist())
        return [build_record(n, name_scores(row), evidence={"prompt": [str(n)]}) for n, row in rows]

    for _ in range(20):
        effects = rng.normal(0, 1, 200) + rng.normal(0, 0.3 * has_trigger, (6, 1))
        runs = draw_run(effects + 0.65), draw_run(effects + 0.25)
        pass_count += evaluate_gate(*runs, at_least=0).decision == "pass"
    assert_correct(pass_count >= 16, pass_count)

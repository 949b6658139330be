"""Designs on which a gate on a difference passes too often, or too rarely."""

import numpy as np
from scipy.special import ndtr

from forkline import evaluate_gate
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores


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

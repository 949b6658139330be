"""Plans whose past run does not show how a larger run varies."""

import numpy as np
from scipy import stats

from forkline import compare, explain, plan
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.test_planning import build_weighted_run


@xfail_with_trigger("a small past run often lacks the tail of its weights")
def test_plan_with_long_tailed_weights_has_its_power(has_trigger):
    rng, shape, found_count = np.random.default_rng(0), 1.7 if has_trigger else 0.5, 0

    def draw_run(weights, pass_rate):
        return build_weighted_run(weights, (rng.random(len(weights)) < pass_rate).tolist())

    for _ in range(100):
        pilot = explain(draw_run(rng.lognormal(0, shape, 80), 0.5), weight_by="weight")
        weights = rng.lognormal(0, shape, plan(pilot, 0.25).sizes[0].test_count)
        runs = draw_run(weights, 0.75), draw_run(weights, 0.5)
        found_count += compare(*runs, weight_by="weight").verdict == "a_higher"

    assert_correct(found_count >= stats.binom.ppf(0.001, 100, 0.8), found_count)

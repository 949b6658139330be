"""`plan` names too few tests for the power that it was asked for."""

import math
from dataclasses import dataclass, field

import numpy as np
from scipy import special

from forkline import compare, explain, plan
from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.scores.score_builders import build_record, name_scores


@dataclass(frozen=True)
class PlannedDesign:
    """Two models whose tests' latent values have the correlation 0.8."""

    pass_rates: tuple[float, float]
    pilot_repeat_count: int = 1
    cluster_size: int = 1
    options: dict = field(default_factory=dict)

    def draw_rates(self, rng, test_count):
        stddev = 0.5 * (self.cluster_size > 1)
        effects = np.repeat(rng.normal(0, stddev, (2, test_count)), self.cluster_size, axis=1)
        first, other = rng.normal(effects[:, :test_count], math.sqrt(1 - stddev**2))
        thresholds = math.sqrt(2) * special.ndtri(np.c_[list(self.pass_rates)])
        return special.ndtr(np.array([first, 0.8 * first + 0.6 * other]) + thresholds)

    def draw_records(self, rng, rates, repeat_count):
        passes = rng.random((len(rates), repeat_count)) < rates[:, None]
        tags = [
            {"weight": "1" if n % 10 else "20", "repo": str(n // self.cluster_size)}
            for n in range(len(rates))
        ]
        tags = name_scores([{name: tag[name] for name in self.options.values()} for tag in tags])
        fields = {"tags": tags} if self.options else {}
        return [build_record(0, name_scores(passes.tolist()), **fields)]


def assert_planned_power(design):
    rng, difference = np.random.default_rng(1), design.pass_rates[1] - design.pass_rates[0]
    correlation = np.corrcoef(design.draw_rates(rng, 20_000))[0, 1]
    pilot = design.draw_records(rng, design.draw_rates(rng, 3200)[0], design.pilot_repeat_count)
    size = plan(explain(pilot, **design.options), difference, correlation=float(correlation)).sizes[
        0
    ]
    repeat_count = size.repeat_count or design.pilot_repeat_count

    def is_missed(rng):
        rates = design.draw_rates(rng, size.test_count)
        first, second = (design.draw_records(rng, row, repeat_count) for row in rates)
        expected = "a_higher" if difference > 0 else "b_higher"
        return compare(second, first, **design.options).verdict != expected

    assert_rare_misses(is_missed, 48, max_rate=0.2)


@xfail_with_trigger("a pilot with repeats omits the variance of the weights")
def test_plan_from_repeats_allows_for_weights(has_trigger):
    repeat_count = 4 if has_trigger else 1
    assert_planned_power(PlannedDesign((0.6, 0.7), repeat_count, options={"weight_by": "weight"}))


@xfail_with_trigger("a plan has neither a minimum nor Student's t for clusters")
def test_plan_allows_for_few_clusters(has_trigger):
    pass_rates = 0.6, 0.75 if has_trigger else 0.65
    assert_planned_power(PlannedDesign(pass_rates, 4, 40, {"cluster_by": "repo"}))


@xfail_with_trigger("both runs get the variance of the pilot, which is lower near 1")
def test_plan_near_a_perfect_score_allows_for_the_other_variance(has_trigger):
    assert_planned_power(PlannedDesign((0.98, 0.93) if has_trigger else (0.6, 0.55)))

"""Runs of the size that `plan` names find the difference with the requested power."""

import math
from dataclasses import dataclass, field

import numpy as np
import pytest
from scipy import special, stats

from forkline import compare, explain, plan
from tests.pooling.scores.score_builders import build_record, name_scores


@dataclass(frozen=True)
class PlannedDesign:
    """Two models whose tests' latent values have the correlation 0.8."""

    pass_rates: tuple[float, float]
    pilot_repeat_count: int = 1
    cluster_size: int = 1
    options: dict = field(default_factory=dict)
    pilot_test_count: int = 3200
    has_repository_tag: bool = False  # without `cluster_by`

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
        names = [*self.options.values(), *["repo"] * self.has_repository_tag]
        tags = name_scores([{name: tag[name] for name in names} for tag in tags])
        fields = {"tags": tags} if names else {}
        return [build_record(0, name_scores(passes.tolist()), **fields)]


def assert_planned_power(design):
    rng, difference = np.random.default_rng(1), design.pass_rates[1] - design.pass_rates[0]
    correlation = np.corrcoef(design.draw_rates(rng, 20_000))[0, 1]
    pilot = design.draw_records(
        rng, design.draw_rates(rng, design.pilot_test_count)[0], design.pilot_repeat_count
    )
    size = plan(explain(pilot, **design.options), difference, correlation=float(correlation)).sizes[
        0
    ]
    repeat_count = size.repeat_count or design.pilot_repeat_count

    def is_missed(rng):
        rates = design.draw_rates(rng, size.test_count)
        first, second = (design.draw_records(rng, row, repeat_count) for row in rates)
        expected = "a_higher" if difference > 0 else "b_higher"
        return compare(second, first, **design.options).verdict != expected

    rng = np.random.default_rng(0)
    assert sum(is_missed(rng) for _ in range(48)) <= stats.binom.ppf(0.999, 48, 0.2)


@pytest.mark.parametrize("repeat_count", [1, 4])
def test_plan_allows_for_weights(repeat_count):
    assert_planned_power(PlannedDesign((0.6, 0.7), repeat_count, options={"weight_by": "weight"}))


def build_weighted_run(weights, passes):
    tags = name_scores([{"weight": str(weight)} for weight in weights])
    return [build_record(0, name_scores(passes), tags=tags)]


def test_plan_allows_for_larger_weights_if_one_test_has_much_of_the_weight():
    weights, passes = [20] + [1] * 99, [True, False] * 50

    few, many = (
        plan(explain(build_weighted_run(weights * n, passes * n), weight_by="weight"), 0.1)
        for n in (1, 40)
    )

    assert 2 < few.sizes[0].test_count / many.sizes[0].test_count < 4.5


def test_plan_takes_the_weights_of_strata_as_known():
    strata, passes = [0] * 4 + [1] * 96, [True, False] * 50

    few, many = (
        plan(explain(build_weighted_run(strata * n, passes * n), stratify_by="weight"), 0.1)
        for n in (1, 40)
    )

    assert few.sizes[0].test_count < 1.4 * many.sizes[0].test_count


@pytest.mark.parametrize("pass_rates", [(0.6, 0.75), (0.6, 0.65)])
def test_plan_allows_for_few_clusters(pass_rates):
    assert_planned_power(PlannedDesign(pass_rates, 4, 40, {"cluster_by": "repo"}))


@pytest.mark.parametrize("pass_rates", [(0.98, 0.93), (0.02, 0.07), (0.6, 0.55)])
def test_plan_allows_for_the_variance_of_the_other_run(pass_rates):
    assert_planned_power(PlannedDesign(pass_rates))


def test_plan_allows_for_a_fixed_tag_that_becomes_clusters():
    design = PlannedDesign((0.6, 0.66), 1, 40, pilot_test_count=600, has_repository_tag=True)
    assert_planned_power(design)


@pytest.mark.parametrize("seed", range(30))
def test_plan_is_finite_for_any_pilot(seed):
    rng = np.random.default_rng(seed)
    shape, unit = (rng.choice([1, 3, 9]), rng.choice([2, 30])), 10.0 ** rng.choice([-9, 0, 0, 9])
    rows = [rng.random(shape) < 0.97, rng.random(shape), rng.lognormal(0, 2, shape) - 1][seed % 3]
    records = [
        build_record(n, name_scores((unit * row).tolist(), 30 * n), "s", f"f{n}")
        for n, row in enumerate(rows)
    ]
    explanation = explain(records, score_range=(0, unit) if seed % 3 < 2 else None)

    counts = [plan(explanation, x * unit).sizes[0].test_count for x in (1e-3, -0.1, 1, 1e6)]

    assert counts[0] > counts[1] >= counts[2] >= counts[3] >= 10


def test_plan_allows_for_rare_expensive_attempts():
    rng = np.random.default_rng(0)

    def draw_records(test_count, ratio=1.0):
        return [build_record(0, name_scores((ratio * rng.lognormal(0, 0.5, test_count)).tolist()))]

    difference = 0.3 * math.exp(0.5**2 / 2)
    count = plan(explain(draw_records(400)), difference, correlation=0).sizes[0].test_count
    verdicts = [compare(draw_records(count, 0.7), draw_records(count)).verdict for _ in range(48)]

    assert 48 - verdicts.count("b_higher") <= stats.binom.ppf(0.999, 48, 0.2)

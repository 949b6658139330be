"""Coverage of `forkline.compare` on two runs whose scores on a test case are partly correlated."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from scipy import stats

import forkline
from calibration.designs import assign_tree, build_group, build_independent, sample_pool
from calibration.model import Scenario, Worker, allocate_items, build_incidence
from calibration.trials import Measurement, build_records, summarize_bounds
from forkline.pooling.numerics.arrays import Floats


@dataclass(frozen=True)
class RunPair:
    """Two runs, and the correlation of their scores on a test case that both hold."""

    a: Scenario
    b: Scenario
    correlation: float


def build_pair(workers: list[Worker], correlation: float, **options: Any) -> RunPair:
    """Run two models, 0.03 apart, on the same design."""
    scenario = Scenario(workers, **options)
    return RunPair(scenario, replace(scenario, true_value=scenario.true_value - 0.03), correlation)


def build_resampled_pair(correlation: float) -> RunPair:
    """Run two models on different samples of one pool."""
    workers = sample_pool(120, 1500, [20], 0)
    return RunPair(Scenario(workers[:60]), Scenario(workers[60:]), correlation)


def build_core_pair(correlation: float) -> RunPair:
    """Run two models on one common core, with private test cases that the other run lacks."""
    core = allocate_items(45)
    runs = [[Worker(np.r_[core, allocate_items(5)]) for _ in range(40)] for _ in range(2)]
    return RunPair(Scenario(runs[0]), Scenario(runs[1]), correlation)


PAIRS: dict[str, Callable[[], RunPair]] = {
    "pair_disjoint": lambda: RunPair(
        Scenario(build_independent(30)), Scenario(build_independent(30)), 0
    ),
    "pair_one_log_uncorrelated": lambda: build_pair(
        build_independent(1, 100), 0, scores="pass_fail"
    ),
    "pair_one_log_correlated": lambda: build_pair(
        build_independent(1, 100), 0.8, scores="pass_fail"
    ),
    "pair_shards_uncorrelated": lambda: build_pair(build_independent(60, 10), 0),
    "pair_shards_50_percent": lambda: build_pair(build_independent(60, 10), 0.5),
    "pair_shards_95_percent": lambda: build_pair(build_independent(60, 10), 0.95),
    "pair_eight_shards": lambda: build_pair(build_independent(8, 20), 0.7),
    "pair_one_test_each": lambda: build_pair(build_independent(200, 1), 0.9, scores="pass_fail"),
    "pair_one_test_each_at_95": lambda: build_pair(
        build_independent(200, 1), 0.99, scores="pass_fail", true_value=0.95
    ),
    "pair_shared_90_percent": lambda: build_pair(build_group(60, 45, 5), 0.7),
    "pair_shared_core_only": lambda: build_core_pair(0.3),
    "pair_resampled_pool": lambda: build_resampled_pair(0.6),
    "pair_weak_fork_effects": lambda: build_pair(
        assign_tree(build_independent(120, 10), 8), 0.95, fork_stddevs=(0.025,)
    ),
    "pair_strong_fork_effects": lambda: build_pair(
        assign_tree(build_independent(120, 10), 8), 0.95, fork_stddevs=(0.1,)
    ),
}


def measure_pair(pair: RunPair, trial_count: int, seed: int) -> Measurement:
    """Measure the 95% interval against an oracle that knows its difference's standard error."""
    rng = np.random.default_rng(seed)
    incidence = build_incidence([worker.items for worker in pair.a.workers + pair.b.workers])
    split = len(pair.a.workers)
    runs = [(pair.a, incidence[:split]), (pair.b, incidence[split:])]
    differences, bounds = np.empty(trial_count), np.empty((trial_count, 2))
    for trial in range(trial_count):
        common, *own = rng.standard_normal((3, incidence.shape[1]))
        records = []
        for (scenario, rows), noise in zip(runs, own, strict=True):
            noise = np.sqrt(pair.correlation) * common + np.sqrt(1 - pair.correlation) * noise
            means = rows @ _convert_to_scores(scenario, noise) / scenario.counts
            estimates = means + scenario.draw_effects(rng)
            records.append(build_records(scenario, estimates, scenario.report_precisions(means)))
        comparison = forkline.compare(records[0], records[1])
        differences[trial] = comparison.difference
        bounds[trial] = comparison.interval.lower, comparison.interval.upper
    true_value = pair.a.true_value - pair.b.true_value
    return summarize_bounds(bounds, true_value, float(differences.std()), 0.95)


def _convert_to_scores(scenario: Scenario, noise: Floats) -> Floats:
    if scenario.scores == "pass_fail":
        return np.asarray(noise < stats.norm.ppf(scenario.true_value), np.float64)
    return np.asarray(scenario.true_value + scenario.item_stddevs[0] * noise)

"""Measures how often runs of the size that `forkline.plan` gives detect the difference."""

import argparse
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

import forkline
from calibration.score_designs import Effects, ScoreDesign
from calibration.trials import Measurement

POWER = 0.8
_PAST = ScoreDesign(lineage="none", score="pass_fail", other_rate=0.62, correlation=0.8)
PLAN_DESIGNS = {
    "deterministic": _PAST,
    "stochastic": replace(_PAST, effects=Effects(noise=1), repeat_count=4),
    "graded": replace(_PAST, score="graded", other_rate=0.66),
    "forks": replace(_PAST, lineage="tree", effects=Effects(branch=0.15), branch_sizes=(4,) * 16),
}


def measure_power(design: ScoreDesign, trial_count: int, seed: int) -> tuple[Measurement, float]:
    """Plan from a new past run in each trial. Return the power, and the median test count."""
    rng, rows = np.random.default_rng(seed), []
    correlation = _measure_correlation(design)
    for _ in range(trial_count):
        records = design.draw_records(rng, design.draw_test_effects(rng))
        past = forkline.explain(records, **design.options)
        plan = forkline.plan(
            past, design.rate - design.other_rate, power=POWER, correlation=correlation
        )
        size = plan.sizes[rng.integers(len(plan.sizes))]
        branch_count = size.branch_count or 1
        planned = replace(
            design,
            branch_sizes=(1,) * branch_count,
            own_count=math.ceil(size.test_count / branch_count),
            repeat_count=size.repeat_count or design.repeat_count,
            statistic="difference",
        )
        rows.append((planned.measure_trial(rng, 0.95)[1] > 0, size.test_count))
    detections, test_counts = np.array(rows).T
    return Measurement(POWER, trial_count, float(detections.mean()), 1.0), float(
        np.median(test_counts)
    )


def _measure_correlation(design: ScoreDesign) -> float:
    """Return the correlation of the two runs' expected scores on a test, from many draws."""
    rng, count = np.random.default_rng(0), 20_000
    first, second = rng.normal(0, design.effects.test, (2, count, 1))
    second = design.correlation * first + math.sqrt(1 - design.correlation**2) * second
    noise = rng.normal(0, math.hypot(design.effects.noise, design.effects.branch), 200)
    means = [
        design.convert_latent(effects + noise, rate).mean(axis=1)
        for effects, rate in ((first, design.rate), (second, design.other_rate))
    ]
    return float(np.corrcoef(means)[0, 1])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration.plans", description=__doc__)
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    with ProcessPoolExecutor(len(PLAN_DESIGNS)) as executor:
        measure = partial(measure_power, trial_count=args.trials, seed=args.seed)
        outcomes = list(executor.map(measure, PLAN_DESIGNS.values()))
    print("| Scenario | Power | Median tests |\n|---|--:|--:|")
    for name, (item, test_count) in zip(PLAN_DESIGNS, outcomes, strict=True):
        print(f"| `{name}` | {100 * item.coverage:.1f} | {test_count:.0f} |")
    return int(any(item.coverage < item.min_coverage for item, _ in outcomes))


if __name__ == "__main__":
    sys.exit(main())

"""Calibrates the per-test method and prints a Markdown table. Exits with 1 if a bound is missed."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from calibration.score_designs import ScoreDesign, draw_design
from calibration.score_scenarios import SCORE_SCENARIOS
from calibration.trials import Measurement, summarize_bounds


def measure_design(
    design: ScoreDesign, trial_count: int, seed: int, confidence: float = 0.95
) -> Measurement:
    """Measure coverage, and the width relative to the estimates' own standard deviation."""
    rng = np.random.default_rng(seed)
    rows = np.array([design.measure_trial(rng, confidence) for _ in range(trial_count)])
    return summarize_bounds(rows[:, 1:], design.true_value, float(rows[:, 0].std()), confidence)


def is_within_bounds(design: ScoreDesign, measurement: Measurement) -> bool:
    """Return whether the intervals cover, and at 95% whether they are narrow enough."""
    is_narrow = measurement.confidence != 0.95 or measurement.width_ratio <= design.max_width_ratio
    return is_narrow and measurement.coverage >= measurement.min_coverage


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration.scores", description=__doc__)
    parser.add_argument("names", nargs="*", help="scenarios; default: all")
    parser.add_argument("--random", type=int, default=0, help="measure this many random designs")
    parser.add_argument("--trials", type=int, default=2000)
    parser.add_argument("--confidence", type=float, default=0.95)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    if unknown := set(args.names) - SCORE_SCENARIOS.keys():
        parser.error(f"unknown names: {', '.join(sorted(unknown))}")
    designs = {name: SCORE_SCENARIOS[name] for name in args.names or SCORE_SCENARIOS}
    if args.random:
        seeds = range(args.seed * args.random, (args.seed + 1) * args.random)
        designs = {f"draw_design({seed})": draw_design(seed) for seed in seeds}
    measure = partial(
        measure_design, trial_count=args.trials, seed=args.seed, confidence=args.confidence
    )
    failure_count = 0
    print("| Scenario | Coverage | Width | |\n|---|--:|--:|---|")
    with ProcessPoolExecutor(args.processes) as executor:
        for name, item in zip(designs, executor.map(measure, designs.values()), strict=True):
            note = "" if is_within_bounds(designs[name], item) else "FAIL"
            failure_count += bool(note)
            print(
                f"| `{name}` | {100 * item.coverage:.1f} | {item.width_ratio:.2f} | {note} |",
                flush=True,
            )
    print(f"\n{failure_count} of {len(designs)} outside their bounds")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())

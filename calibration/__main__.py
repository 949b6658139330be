"""Runs the full calibration and prints Markdown tables. Exits with 1 if a bound is missed."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from calibration.comparisons import PAIRS, measure_pair
from calibration.plot import plot_measurements
from calibration.random_designs import draw_design
from calibration.scenarios import FAMILIES, SCENARIOS
from calibration.trials import Measurement, find_failure, measure_scenario

CONFIDENCES = (0.9, 0.95, 0.99)
# Trials of 40,000 workers, and of two runs, are slower.
SLOW_TRIAL_DIVISOR = 2


def run_scenario(name: str, trial_count: int, seed: int) -> tuple[list[Measurement], str, bool]:
    """Return the measurements, a note on them, and whether they miss a bound."""
    scenario = SCENARIOS[name]()
    if name in FAMILIES["full_size"]:
        trial_count //= SLOW_TRIAL_DIVISOR
    measurements = measure_scenario(scenario, trial_count, seed, CONFIDENCES)
    failure = "; ".join(filter(None, (find_failure(scenario, item) for item in measurements)))
    if scenario.expected_failure:
        if any(item.coverage < item.min_coverage for item in measurements):
            return measurements, f"EXPECTED FAILURE: {scenario.expected_failure}", False
        failure = "the expected failure did not occur"
    return measurements, failure and f"FAIL: {failure}", bool(failure)


def run_pair(name: str, trial_count: int, seed: int) -> Measurement:
    return measure_pair(PAIRS[name](), trial_count // SLOW_TRIAL_DIVISOR, seed)


def run_random_design(seed: int, trial_count: int) -> tuple[Measurement, str]:
    scenario, description = draw_design(seed)
    return measure_scenario(scenario, trial_count, seed)[0], f"{seed}: {description}"


def report_random_designs(seeds: range, trial_count: int, process_count: int) -> int:
    """Print the designs that undercover, and quantiles over all designs. Return the exit code."""
    with ProcessPoolExecutor(process_count) as executor:
        outcomes = list(executor.map(partial(run_random_design, trial_count=trial_count), seeds))
    failures = [outcome for outcome in outcomes if outcome[0].coverage < outcome[0].min_coverage]
    for item, description in failures:
        print(f"{item.coverage:.1%}, width {item.width_ratio:.2f}, design {description}")
    print("\n| Quantile | Coverage | Width |\n|---|--:|--:|")
    for level in (0, 0.01, 0.1, 0.5, 0.9):
        coverage, width = np.quantile([(m.coverage, m.width_ratio) for m, _ in outcomes], level, 0)
        print(f"| {level:.0%} | {100 * coverage:.1f} | {width:.2f} |")
    print(f"\n{len(failures)} of {len(outcomes)} random designs undercover")
    return int(bool(failures))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration", description=__doc__)
    parser.add_argument("names", nargs="*", help="scenarios or run pairs; default: all")
    parser.add_argument("--trials", type=int, default=4000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--plot", type=Path, help="write the coverage plot to this PNG file")
    parser.add_argument("--random", type=int, help="run this many random designs, from --seed on")
    args = parser.parse_args()
    if args.random:
        seeds = range(args.seed, args.seed + args.random)
        return report_random_designs(seeds, args.trials, args.processes)
    if unknown := set(args.names) - SCENARIOS.keys() - PAIRS.keys():
        parser.error(f"unknown names: {', '.join(sorted(unknown))}")
    names = [name for name in SCENARIOS if name in (args.names or SCENARIOS)]
    pair_names = [name for name in PAIRS if name in (args.names or PAIRS)]
    options = {"trial_count": args.trials, "seed": args.seed}
    with ProcessPoolExecutor(args.processes) as executor:
        pending = executor.map(partial(run_scenario, **options), names)
        pairs = list(executor.map(partial(run_pair, **options), pair_names))
        outcomes = dict(zip(names, pending, strict=True))

    print("| Scenario | 90% | 95% | 99% | Width | Note |\n|---|--:|--:|--:|--:|---|")
    for name, (measurements, note, _) in outcomes.items():
        coverages = " | ".join(f"{100 * item.coverage:.1f}" for item in measurements)
        print(f"| `{name}` | {coverages} | {measurements[1].width_ratio:.2f} | {note} |")
    print("\n| Pair | 95% | Width |\n|---|--:|--:|")
    for name, item in zip(pair_names, pairs, strict=True):
        print(f"| `{name}` | {100 * item.coverage:.1f} | {item.width_ratio:.2f} |")
    if args.plot:
        plot_measurements({name: outcome[0] for name, outcome in outcomes.items()}, args.plot)
    failure_count = sum(outcome[2] for outcome in outcomes.values())
    failure_count += sum(item.coverage < item.min_coverage for item in pairs)
    print(f"\n{failure_count} of {len(outcomes) + len(pairs)} unexpectedly outside their bounds")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())

"""Measures how often every one of a run's provisional intervals covers. Prints a Markdown table."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product

import msgspec
import numpy as np

import forkline
from calibration.score_designs import Effects, ScoreDesign
from calibration.score_scenarios import SCORE_SCENARIOS
from calibration.trials import Measurement
from forkline.gates.repeated_looks import add_sequential_interval

LOOK_DESIGNS = {
    name: SCORE_SCENARIOS[name]
    for name in ("shared_core", "forks", "forks_at_97", "pass_rate_of_99", "shared_prompts")
} | {
    "gaussian_shards": ScoreDesign(branch_sizes=(200,), lineage="flat", own_count=5),
    "strong_forks": ScoreDesign(Effects(branch=0.4), (8,) * 4, own_count=60),
    "one_test_each": replace(
        SCORE_SCENARIOS["pass_rate_of_99"], branch_sizes=(400,), own_count=1, rate=0.95
    ),
}
MAX_LOOK_COUNT = 32


def measure_looks(
    design: ScoreDesign, reports_means: bool, trial_count: int, seed: int
) -> tuple[Measurement, float]:
    """Return the sequential interval's coverage of all looks, and that of the plain interval.

    The width ratio is that of the two intervals at the last look. Records arrive in random order.
    """
    rng, rows = np.random.default_rng(seed), []
    for _ in range(trial_count):
        documents = design.draw_records(rng, design.draw_test_effects(rng))
        records = [forkline.Record.from_dict(documents[i]) for i in rng.permutation(len(documents))]
        if reports_means:
            records = [
                forkline.Record.from_dict(record.to_dict() | {"scores": None}) for record in records
            ]
        is_covered = np.ones(2, np.bool_)
        for count in np.unique(np.geomspace(2, len(records), MAX_LOOK_COUNT).round().astype(int)):
            result = forkline.pool(records[:count])
            result = msgspec.structs.replace(
                result, expected_workers=len(records), is_incomplete=True
            )
            sequential, plain = add_sequential_interval(result).sequential_interval, result.interval
            assert plain
            if sequential is None:
                continue
            is_covered &= [
                item.lower <= design.true_value <= item.upper for item in (sequential, plain)
            ]
        assert sequential
        assert plain
        rows.append(
            [*is_covered, (sequential.upper - sequential.lower) / (plain.upper - plain.lower)]
        )
    coverage, plain_coverage, width_ratio = map(float, np.mean(rows, axis=0))
    return Measurement(0.95, trial_count, coverage, width_ratio), plain_coverage


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m calibration.repeated_looks", description=__doc__
    )
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    names, modes = zip(*product(LOOK_DESIGNS, (False, True)), strict=True)
    measure = partial(measure_looks, trial_count=args.trials, seed=args.seed)
    with ProcessPoolExecutor(args.processes) as executor:
        outcomes = list(executor.map(measure, map(LOOK_DESIGNS.get, names), modes))
    print("| Scenario | Records | Sequential | Plain | Last width |\n|---|---|--:|--:|--:|")
    for name, reports_means, (item, plain_coverage) in zip(names, modes, outcomes, strict=True):
        figures = f"{100 * item.coverage:.1f} | {100 * plain_coverage:.1f} | {item.width_ratio:.2f}"
        print(f"| `{name}` | {'means' if reports_means else 'scores'} | {figures} |")
    return int(any(item.coverage < item.min_coverage for item, _ in outcomes))


if __name__ == "__main__":
    sys.exit(main())

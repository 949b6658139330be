"""Counts the decisions of `forkline.compare` and of a paired t test on simulated agent evaluations.

The true difference is uniform from 0 to 6 standard errors, so about two thirds of the pairs can be
decided. Exits with 1 if a design has under 90% of the t test's decisions.
"""

import argparse
import itertools
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import numpy as np
from scipy import stats

import forkline

MIN_DECISION_SHARE = 0.9
SIZES = list(itertools.product((80, 200, 500), (1, 4, 8)))  # tasks, and trials of each
_TASK_STDDEV = 1.5
# With that spread, one standard error of one task's difference is about this many probits.
_PROBITS_PER_ERROR = 2.25


def build_sandbox_records(passes: list[list[bool]]) -> list[dict[str, Any]]:
    """Return one record for each trial, forked from the snapshot of its task."""
    return [
        {
            "worker_id": f"w{task}-{trial}",
            "trial": str(trial),
            "lineage": ["root", f"task-{task}"],
            "scores": {f"t{task}": score},
        }
        for task, row in enumerate(passes)
        for trial, score in enumerate(row)
    ]


def count_decisions(size: tuple[int, int], pair_count: int, seed: int) -> list[int]:
    """Return the decisions of the t test, of one record for each run, and of sandboxes."""
    rng, counts = np.random.default_rng([seed, *size]), np.zeros(3, int)
    for gain in rng.uniform(0, 6 * _PROBITS_PER_ERROR / math.sqrt(math.prod(size)), pair_count):
        easiness = rng.normal(0, _TASK_STDDEV, (size[0], 1))
        sides = [rng.normal(easiness + shift, 1, size) > 0 for shift in (gain, 0)]
        logs = (
            [{"worker_id": "log", "scores": {f"t{n}": row for n, row in enumerate(side.tolist())}}]
            for side in sides
        )
        sandboxes = (build_sandbox_records(side.tolist()) for side in sides)
        lower = stats.ttest_rel(*(side.mean(axis=1) for side in sides)).confidence_interval().low
        bounds = [forkline.compare(a, b).interval.lower for a, b in (logs, sandboxes)]
        counts += np.greater([lower, *bounds], 0)
    return list(counts.tolist())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration.decisions", description=__doc__)
    parser.add_argument("--pairs", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.processes) as executor:
        measure = partial(count_decisions, pair_count=args.pairs, seed=args.seed)
        rows = list(executor.map(measure, SIZES))
    print("| Tasks | Trials | Paired t test | One record | Sandboxes |\n|--:|--:|--:|--:|--:|")
    for (task_count, trial_count), (expected, *counts) in zip(SIZES, rows, strict=True):
        shares = " | ".join(f"{count / expected:.0%}" for count in counts)
        print(f"| {task_count} | {trial_count} | {expected} | {shares} |")
    return int(any(min(counts) < MIN_DECISION_SHARE * expected for expected, *counts in rows))


if __name__ == "__main__":
    sys.exit(main())

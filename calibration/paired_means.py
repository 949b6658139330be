"""Measures each bound of a difference of paired means: python -m calibration.paired_means."""

import argparse
import re
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

import forkline
from forkline.pooling.numerics.arrays import Floats


@dataclass(frozen=True)
class PairedShards:
    """Two runs of equal models on the same tests. Each pair has a value for each run."""

    test_count: int = 3000
    shard_sizes: tuple[int, int] = (10, 10)
    fork_counts: tuple[int, int] = (20, 20)
    fork_stddevs: tuple[float, float] = (0.015, 0.015)
    correlation: float = 0.997  # of the two runs' scores on one test
    has_random_forks: bool = False  # otherwise a fork has consecutive shards
    lost_share: float = 0.0  # of the shards


DESIGNS = {
    "equal_forks": PairedShards(),
    "correlation_98": PairedShards(correlation=0.98, fork_stddevs=(0.025, 0.025)),
    "six_forks": PairedShards(fork_counts=(6, 6), fork_stddevs=(0.01, 0.01)),
    "nested_forks": PairedShards(fork_counts=(10, 30)),
    "crossed_forks": PairedShards(has_random_forks=True),
    "effects_in_one_run": PairedShards(fork_stddevs=(0.02, 0)),
    "other_shards": PairedShards(shard_sizes=(10, 30)),
    "lost_shards": PairedShards(lost_share=0.01),
    "sound": PairedShards(fork_stddevs=(0, 0)),
    "sound_correlation_70": PairedShards(fork_stddevs=(0, 0), correlation=0.7),
    "sound_strong_effects": PairedShards(fork_stddevs=(0.2, 0.2)),
}


def _draw_run(
    design: PairedShards, side: int, common_scores: Floats, rng: np.random.Generator
) -> list[dict[str, Any]]:
    size, fork_count = design.shard_sizes[side], design.fork_counts[side]
    scores = rng.normal(common_scores, np.sqrt(1 - design.correlation))
    means = scores.reshape(-1, size).mean(axis=1)
    forks = np.arange(len(means)) * fork_count // len(means)
    forks = rng.permutation(forks) if design.has_random_forks else forks
    means += rng.normal(0, design.fork_stddevs[side], fork_count)[forks]
    return [
        {
            "worker_id": f"w{shard}",
            "lineage": [f"snapshot-{side}", f"f{forks[shard]}"],
            "estimate": float(means[shard]),
            "precision": size,
            "sample_count": size,
            "evidence": {"test_case": [f"t{shard * size + index}" for index in range(size)]},
        }
        for shard in np.flatnonzero(rng.random(len(means)) >= design.lost_share).tolist()
    ]


def measure_design(design: PairedShards, trial_count: int, seed: int) -> Floats:
    """Return the lower and the upper bound of each trial. The true difference is 0."""
    rng, rows = np.random.default_rng(seed), []
    for _ in range(trial_count):
        common_scores = rng.normal(0, np.sqrt(design.correlation), design.test_count)
        a, b = (_draw_run(design, side, common_scores, rng) for side in (0, 1))
        interval = forkline.compare(a, b).interval
        rows.append((interval.lower, interval.upper))
    return np.array(rows)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m calibration.paired_means", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for names")
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    designs = {name: design for name, design in DESIGNS.items() if re.search(args.pattern, name)}
    print("| Design | Lower too high | Upper too low | Width |\n|---|--:|--:|--:|")
    measure = partial(measure_design, trial_count=args.trials, seed=args.seed)
    with ProcessPoolExecutor(args.processes) as executor:
        for name, rows in zip(designs, executor.map(measure, designs.values()), strict=True):
            lower, upper = rows.T
            print(
                f"| `{name}` | {100 * np.mean(lower > 0):.1f} | {100 * np.mean(upper < 0):.1f}"
                f" | {np.median(upper - lower):.3g} |",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Measures how often each bound of the score interval misses. Exits with 1 if one exceeds 3.5%.

Scores are thresholds of a latent normal variable, to which tests, forks, prompts and clusters each
add an effect. A run and its baseline share the effects of the tests and have the same mean.
"""

import argparse
import itertools
import math
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
from scipy import special, stats

import forkline
from calibration.rate_designs import RateDesign
from calibration.tail_designs import CostDesign, CostPairDesign, SizedClusterDesign
from forkline.pooling.numerics.arrays import Floats, Integers

MAX_MISS_RATE = 0.035
_TEST_VARIANCE_SHARE = 0.6  # of a latent variance of 1; the rest is new in each attempt


@dataclass(frozen=True)
class ProbitDesign:
    """Each fork has workers that score the shared tests, and private ones."""

    rate: float
    fork_sizes: tuple[int, ...] = (1,)  # in workers
    fork_stddev: float = 0.0
    shared_count: int = 0
    private_count: int = 100
    failure_rate: float = 0.0  # of failures that are independent of all effects
    prompt_count: int = 0
    prompt_stddev: float = 0.0
    cluster_count: int = 0
    cluster_stddev: float = 0.0
    cluster_exponent: float = 0.0  # cluster i has a size in proportion to i ** -cluster_exponent
    is_graded: bool = False
    baseline_fork_stddev: float | None = None  # None: one run, and no comparison
    common_prompt_stddev: float = field(default=0.0, repr=False)  # of effects on both runs

    @property
    def true_value(self) -> float:
        return self.rate * (1 - self.failure_rate) if self.baseline_fork_stddev is None else 0.0

    def measure_trial(self, rng: np.random.Generator) -> tuple[float, float]:
        """Return the bounds of one new run, or of its difference to a new baseline."""
        test_count = self.shared_count + sum(self.fork_sizes) * self.private_count
        test_effects = rng.normal(0, math.sqrt(_TEST_VARIANCE_SHARE), test_count)
        cluster_by = "repo" if self.cluster_count else None
        common = np.zeros(max(1, self.prompt_count))
        if self.common_prompt_stddev:
            common = rng.normal(0, self.common_prompt_stddev, self.prompt_count)
        records = self._draw_records(rng, test_effects, common)
        if self.baseline_fork_stddev is None:
            interval = forkline.pool(records, score_range=(0, 1), cluster_by=cluster_by).interval
        else:
            design = replace(self, fork_stddev=self.baseline_fork_stddev)
            runs = records, design._draw_records(rng, test_effects, common)
            interval = forkline.compare(*runs, score_range=(0, 1), cluster_by=cluster_by).interval
        assert interval
        return interval.lower, interval.upper

    def _assign_clusters(self, test_count: int) -> Integers:
        ends = np.cumsum(np.arange(1, max(1, self.cluster_count) + 1.0) ** -self.cluster_exponent)
        positions = np.random.default_rng(0).permutation(test_count) / test_count
        return np.searchsorted(ends / ends[-1], positions, side="right")

    def _draw_records(
        self, rng: np.random.Generator, test_effects: Floats, common_effects: Floats
    ) -> list[dict[str, Any]]:
        stddevs = self.fork_stddev, self.prompt_stddev, self.cluster_stddev
        counts = len(self.fork_sizes), self.prompt_count, self.cluster_count
        forks, prompts, repos = (
            rng.normal(0, stddev, max(1, count))
            for stddev, count in zip(stddevs, counts, strict=True)
        )
        clusters, records = self._assign_clusters(len(test_effects)), []
        scale, prompts = (
            math.hypot(1, *stddevs, self.common_prompt_stddev),
            prompts + common_effects,
        )
        means = special.ndtri(self.rate) * scale + test_effects + repos[clusters]
        for worker, fork in enumerate(np.repeat(range(len(forks)), self.fork_sizes)):
            start, prompt = self.shared_count + worker * self.private_count, worker % len(prompts)
            tests = np.r_[: self.shared_count, start : start + self.private_count]
            latent = means[tests] + forks[fork] + prompts[prompt]
            scores = special.ndtr(latent / math.sqrt(1 - _TEST_VARIANCE_SHARE))
            scores = scores if self.is_graded else rng.random(len(tests)) < scores
            scores = scores * (rng.random(len(tests)) >= self.failure_rate)
            names = [f"t{test}" for test in tests.tolist()]
            record: dict[str, Any] = {
                "worker_id": f"w{worker}",
                "lineage": ["snapshot", f"fork-{fork}"],
                "scores": dict(zip(names, scores.tolist(), strict=True)),
            }
            if self.prompt_count:
                record["evidence"] = {"prompt": [f"prompt-{prompt}"]}
            if self.cluster_count:
                tags = ({"repo": str(cluster)} for cluster in clusters[tests].tolist())
                record["tags"] = dict(zip(names, tags, strict=True))
            records.append(record)
        return records


Design = ProbitDesign | SizedClusterDesign | CostDesign | CostPairDesign | RateDesign


def draw_design(seed: int, is_paired: bool) -> ProbitDesign:
    """Return a design that mixes all features."""
    rng = np.random.default_rng([seed, is_paired])

    def choose_value(*values: Any) -> Any:
        return values[rng.integers(len(values))]

    fork_count, max_size = choose_value(2, 3, 5, 8, 8, 12, 16, 32), choose_value(1, 1, 4)
    prompt_count, cluster_count = choose_value(0, 0, 0, 3, 8), choose_value(0, 0, 0, 6, 12, 40)
    shared_count, private_count = choose_value((0, 15), (0, 60), (30, 10), (50, 0))
    return ProbitDesign(
        rate=choose_value(0.03, 0.2, 0.5, 0.7, 0.9, 0.97),
        fork_sizes=tuple(rng.integers(1, max_size + 1, fork_count).tolist()),
        fork_stddev=choose_value(0, 0.15, 0.4, 0.8),
        shared_count=shared_count,
        private_count=private_count,
        failure_rate=choose_value(0, 0, 0.03),
        prompt_count=prompt_count,
        prompt_stddev=choose_value(0, 0.2, 0.5) * bool(prompt_count),
        cluster_count=cluster_count,
        cluster_stddev=choose_value(0, 0.3, 0.8) * bool(cluster_count),
        cluster_exponent=choose_value(0, 1),
        is_graded=choose_value(False, False, True),
        baseline_fork_stddev=choose_value(0, 0.4) if is_paired else None,
    )


def list_suites(seed: int) -> dict[str, Sequence[Design]]:
    """Return the designs of each suite. `seed` draws the random ones."""

    def list_forks(stddev: float, rates: list[tuple[float, float]]) -> list[ProbitDesign]:
        return [
            ProbitDesign(rate, (1,) * count, stddev, private_count=size, failure_rate=failure_rate)
            for count, size in itertools.product((2, 3, 8, 16, 32), (20, 200))
            for rate, failure_rate in rates
        ]

    largest = list_forks(0.8, [(0.5, 0), (0.8, 0), (0.97, 0), (0.97, 0.03)])
    without = list_forks(0, [(0.5, 0), (0.7, 0), (0.9, 0)])
    seeds = range(60 * seed, 60 * seed + 60)
    return {
        "largest_effects": largest,
        "largest_effects_paired": [replace(item, baseline_fork_stddev=0) for item in largest],
        "no_effects": without,
        "no_effects_paired": [replace(item, baseline_fork_stddev=0) for item in without],
        "clusters": [
            ProbitDesign(
                rate,
                private_count=600,
                cluster_count=count,
                cluster_stddev=stddev,
                cluster_exponent=exponent,
                baseline_fork_stddev=baseline,
            )
            for count, stddev, exponent in itertools.product((6, 12, 25, 60), (0.3, 0.8), (0, 1))
            for rate, baseline in ((0.5, None), (0.9, None), (0.7, 0))
        ],
        "crossed": [
            ProbitDesign(
                rate,
                (6, 5, 4, 4, 3, 3, 3, 2, 2, 2, 1, 1),
                stddev,
                private_count=15,
                prompt_count=prompt_count,
                prompt_stddev=stddev,
                cluster_count=24,
                cluster_stddev=stddev,
                baseline_fork_stddev=baseline,
            )
            for rate, stddev in itertools.product((0.6, 0.9), (0.15, 0.4))
            for prompt_count, baseline in ((7, None), (9, None), (7, stddev))
        ],
        "common_prompts": [
            ProbitDesign(
                rate,
                (1,) * (prompt_count * worker_count),
                shared_count=shared_count,
                private_count=20 * (not shared_count),
                prompt_count=prompt_count,
                prompt_stddev=stddev,
                baseline_fork_stddev=0,
                common_prompt_stddev=0.5,
            )
            for rate, stddev, prompt_count in itertools.product((0.5, 0.9), (0, 0.4), (4, 10))
            for worker_count, shared_count in ((1, 80), (3, 30), (2, 0))
        ],
        "informative_sizes": [
            SizedClusterDesign(*values)
            for values in itertools.product((12, 25, 60), (0.6, 1), (None, 0.3, 0.7))
        ],
        "costs": [
            CostDesign(count, shape, light_count)
            for count, light_count in ((10, 0), (30, 0), (100, 0), (20, 180))
            for shape in (0.5, 1, 1.5, 2)
        ],
        "costs_paired": [
            CostPairDesign(count, test_shape, noise_shapes, ratio)
            for count, test_shape in itertools.product((20, 80, 300), (0.4, 1.2))
            for noise_shapes in ((0.6, 0.6), (0.6, 0.2), (0.9, 0.6), (1.2, 0.3))
            for ratio in (1, 1.3)
        ],
        "pass_hat_k": [
            RateDesign(k, fork_count, are_trials, *tests, is_paired)
            for k, fork_count in ((3, 6), (6, 12))
            for tests in ((0, 0.8, 1.2), (0.3, 1.8, 0.3))
            for are_trials, is_paired in itertools.product((False, True), repeat=2)
        ],
        "random": [draw_design(item, is_paired=False) for item in seeds],
        "random_paired": [draw_design(item, is_paired=True) for item in seeds],
    }


def measure_design(design: Design, trial_count: int, seed: int) -> tuple[int, float]:
    """Return the number of misses of the worse bound, and the median width."""
    rng = np.random.default_rng([seed, *repr(design).encode()])
    lower, upper = np.transpose([design.measure_trial(rng) for _ in range(trial_count)])
    miss_count = max(np.sum(lower > design.true_value), np.sum(upper < design.true_value))
    return int(miss_count), float(np.median(upper - lower))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration.one_sided", description=__doc__)
    parser.add_argument("suites", nargs="*", help="default: all")
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    suites, failures = list_suites(args.seed), []
    if unknown := set(args.suites) - suites.keys():
        parser.error(f"unknown suites: {', '.join(sorted(unknown))}")
    max_miss_count = stats.binom.isf(0.001, args.trials, MAX_MISS_RATE)
    measure = partial(measure_design, trial_count=args.trials, seed=args.seed)
    print("| Suite | Designs | Median miss rate | Highest miss rate | Mean width |")
    print("|---|--:|--:|--:|--:|")
    with ProcessPoolExecutor(args.processes) as executor:
        for name in args.suites or suites:
            counts, widths = np.transpose(list(executor.map(measure, suites[name])))
            rates, width = 100 * counts / args.trials, stats.gmean(widths)
            figures = f"{np.median(rates):.1f} | {rates.max():.1f} | {width:.3f}"
            print(f"| `{name}` | {len(rates)} | {figures} |", flush=True)
            print(f"Highest in {name}: {suites[name][rates.argmax()]}", file=sys.stderr)
            failures += list(itertools.compress(suites[name], counts > max_miss_count))
    print(*(f"FAIL {design}" for design in failures), sep="\n")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())

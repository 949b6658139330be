"""Measures each bound of means over shared costs: python -m calibration.shared_costs.

Workers share some tests, and estimate their precisions from their own scores.
"""

import argparse
import dataclasses
import math
import random
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from forkline.pooling.means.fit import Fit, fit_records
from forkline.pooling.means.interval import compute_margins
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions


@dataclasses.dataclass(frozen=True)
class SharedCosts:
    """Scores are log-normal with `shape`, or normal with the variance 1 if `shape` is 0."""

    shape: float
    worker_count: int
    shared_count: int
    private_count: int
    offset: float = 0.0
    added_stddev: float = 0.0  # of a worker's additive effect
    factor_stddev: float = 0.0  # of the logarithm of a worker's factor
    noise_share: float = 0.0  # of the latent variance, which each sample draws anew
    jitter_stddev: float = 0.0  # of the normal noise that is added to each sample
    repeat_count: int = 1
    has_test_precisions: bool = False  # Otherwise a precision counts each repeat as a test.

    def __str__(self) -> str:
        size = f"{self.worker_count} x ({self.shared_count} + {self.private_count})"
        options = [x.name for x in dataclasses.fields(self)[4:] if vars(self)[x.name] != x.default]
        return ", ".join([f"shape {self.shape}", size, *(f"{x} {vars(self)[x]}" for x in options)])

    @property
    def true_value(self) -> float:
        return self.offset + (math.exp(self.shape**2 / 2) if self.shape else 0.0)

    def draw_means(self, rng: np.random.Generator) -> tuple[Floats, Floats]:
        """Return each worker's estimate and precision."""
        size = self.worker_count, self.shared_count + self.private_count, self.repeat_count
        tests = rng.normal(size=(*size[:2], 1))
        tests[:, : self.shared_count] = tests[0, : self.shared_count]
        latent = rng.normal(math.sqrt(1 - self.noise_share) * tests, self.noise_share**0.5, size)
        scores = np.exp(self.shape * latent) if self.shape else latent
        scores *= rng.lognormal(-(self.factor_stddev**2) / 2, self.factor_stddev, (size[0], 1, 1))
        scores += rng.normal(self.offset, self.added_stddev, (size[0], 1, 1))
        scores = rng.normal(scores, self.jitter_stddev)
        rows = scores.mean(axis=2) if self.has_test_precisions else scores.reshape(size[0], -1)
        return rows.mean(axis=1), rows.shape[1] / rows.var(axis=1, ddof=1)


def draw_design(seed: int) -> SharedCosts:
    """Return a random design of costs with repeats or with additive effects."""
    choose = random.Random(seed).choice
    test_count, shape = choose([30, 70, 150]), choose([0.7, 1.0, 1.3, 1.5])
    shared_count = round(test_count * choose([0.4, 0.7, 0.85, 0.95, 1]))
    error = math.exp(shape * shape) / math.sqrt(test_count)
    return SharedCosts(
        shape,
        choose([6, 12, 40, 100]),
        shared_count,
        test_count - shared_count,
        offset=choose([0, 0, 25]),
        added_stddev=round(error * choose([0.3, 0.7, 2] if seed % 2 else [0, 0, 0.2]), 3),
        factor_stddev=choose([0, 0, 0, 0.05]),
        noise_share=choose([0, 0, 0.02, 0.3]),
        jitter_stddev=choose([0, 0.1]),
        repeat_count=1 if seed % 2 else choose([3, 8, 25]),
    )


def generate_fits(design: SharedCosts, trial_count: int, seed: int) -> Iterator[Fit]:
    """Index the evidence once, and fit `trial_count` runs."""
    shared = [f"t{test}" for test in range(design.shared_count)]
    records = [
        {"worker_id": f"w{index}", "estimate": index, "precision": 1}
        | {"sample_count": len(tests) * design.repeat_count, "evidence": {"test_case": tests}}
        for index in range(design.worker_count)
        for tests in [shared + [f"w{index}-{test}" for test in range(design.private_count)]]
    ]
    reduction, rng = LocalReduction(encode_records(records)), np.random.default_rng(seed)
    for _ in range(trial_count):
        estimates, precisions = design.draw_means(rng)
        columns = dataclasses.replace(reduction.columns, estimates=estimates, precisions=precisions)
        yield reduction.run_rounds(fit_records(columns, PoolingOptions()))


def measure_design(design: SharedCosts, trial_count: int, seed: int) -> tuple[int, int, float]:
    """Return the miss counts of the lower and of the upper bound, and the median width."""
    bounds = [
        (fit.moments.mean - margins.below, fit.moments.mean + margins.above)
        for fit in generate_fits(design, trial_count, seed)
        for margins in [compute_margins(fit, 0.95)]
    ]
    lower, upper = np.transpose(bounds) - design.true_value
    return int(np.sum(lower > 0)), int(np.sum(upper < 0)), float(np.median(upper - lower))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m calibration.shared_costs", description=__doc__)
    parser.add_argument("--designs", type=int, default=40, help="their number, from --seed on")
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    designs = [draw_design(args.seed + index) for index in range(args.designs)]
    print("| Design | Lower too high | Upper too low | Width |\n|---|--:|--:|--:|")
    measure = partial(measure_design, trial_count=args.trials, seed=args.seed)
    with ProcessPoolExecutor(args.processes) as executor:
        for design, (*counts, width) in zip(designs, executor.map(measure, designs), strict=True):
            rates = " | ".join(f"{100 * count / args.trials:.1f}" for count in counts)
            print(f"| {design} | {rates} | {width:.3g} |", flush=True)


if __name__ == "__main__":
    main()

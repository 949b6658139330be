"""Measures how often each bound of pooled means misses: python -m calibration.mean_bounds."""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np
from scipy import stats

import forkline
from forkline.pooling.numerics.arrays import Floats


@dataclass(frozen=True)
class SkewedDesign:
    """`draw_scores` returns a row for each fork, which has one worker and tests of its own."""

    draw_scores: Callable[[np.random.Generator], Floats]
    true_value: float
    score_range: tuple[float, float] | None = None


def build_passes(
    rate: float, stddev: float, shape: tuple[int, int], failure_rate: float = 0, unit: float = 1
) -> SkewedDesign:
    """Forks have probit effects of `stddev`, and each also fails at `failure_rate`."""

    def draw_scores(rng: np.random.Generator) -> Floats:
        effects = rng.normal(stats.norm.ppf(rate) * np.hypot(1, stddev), stddev, (shape[0], 1))
        passes = (rng.normal(effects, 1, shape) > 0) & (rng.random(shape) >= failure_rate)
        return np.where(passes, unit, 0.0)

    return SkewedDesign(draw_scores, unit * rate * (1 - failure_rate))


def build_grades(mean: float, score_range: tuple[float, float] | None = None) -> SkewedDesign:
    """Eight forks with strong effects have 100 continuous grades each."""

    def draw_scores(rng: np.random.Generator) -> Floats:
        effects = rng.normal(stats.norm.ppf(mean) * np.hypot(1, 0.8), 0.8, (8, 1))
        return np.asarray(stats.norm.cdf(rng.normal(effects, 0.8, (8, 100)) / 0.6))

    return SkewedDesign(draw_scores, mean, score_range)


def build_costs(sigma: float, shape: tuple[int, int]) -> SkewedDesign:
    """The scores are log-normal, and forks have no effects."""
    return SkewedDesign(lambda rng: rng.lognormal(0, sigma, shape), np.exp(sigma * sigma / 2))


DESIGNS = {
    "Pass rate 0.5, 8 x 200, effects 0.8": build_passes(0.5, 0.8, (8, 200)),
    "Pass rate 0.9, 8 x 200, no effects": build_passes(0.9, 0, (8, 200)),
    "Pass rate 0.9, 8 x 200, effects 0.8": build_passes(0.9, 0.8, (8, 200)),
    "Pass rate 0.97, 8 x 200, effects 0.8": build_passes(0.97, 0.8, (8, 200)),
    "The same with 3% scattered failures": build_passes(0.97, 0.8, (8, 200), 0.03),
    "Pass rate 0.95, 4 x 200, effects 0.8": build_passes(0.95, 0.8, (4, 200)),
    "Pass rate 0.05, 30 x 50, effects 0.5": build_passes(0.05, 0.5, (30, 50)),
    "0 or 100 with mean 90, 8 x 200, effects 0.8": build_passes(0.9, 0.8, (8, 200), unit=100),
    "0 or 100 with mean 10, 8 x 200, effects 0.8": build_passes(0.1, 0.8, (8, 200), unit=100),
    "Grades with mean 0.9, 8 x 100, effects 0.8": build_grades(0.9),
    "The same with `score_range`": build_grades(0.9, (0, 1)),
    "Grades with mean 0.1, 8 x 100, effects 0.8": build_grades(0.1),
    "Log-normal, sigma 0.5, 1 x 10": build_costs(0.5, (1, 10)),
    "Log-normal, sigma 0.5, 1 x 30": build_costs(0.5, (1, 30)),
    "Log-normal, sigma 1, 1 x 10": build_costs(1, (1, 10)),
    "Log-normal, sigma 1, 1 x 100": build_costs(1, (1, 100)),
    "Log-normal, sigma 1.5, 1 x 30": build_costs(1.5, (1, 30)),
    "Log-normal, sigma 1.5, 1 x 100": build_costs(1.5, (1, 100)),
    "Log-normal, sigma 1.5, 10 x 100": build_costs(1.5, (10, 100)),
    "Log-normal, sigma 2, 1 x 10": build_costs(2, (1, 10)),
    "Log-normal, sigma 2, 6 x 20": build_costs(2, (6, 20)),
}


def measure_design(name: str, trial_count: int, seed: int) -> tuple[float, float, float]:
    """Return the miss rates of the lower and of the upper bound, and the median width."""
    design, rng, bounds = DESIGNS[name], np.random.default_rng(seed), []
    for _ in range(trial_count):
        records = [
            forkline.Record.from_scores(
                row,
                [f"{fork}/{test}" for test in range(len(row))],
                worker_id=f"w{fork}",
                lineage=["root", f"f{fork}"],
            )
            for fork, row in enumerate(design.draw_scores(rng).tolist())
        ]
        interval = forkline.pool(records, score_range=design.score_range).interval
        assert interval
        bounds.append((interval.lower, interval.upper))
    lower, upper = np.transpose(bounds) - design.true_value
    return float(np.mean(lower > 0)), float(np.mean(upper < 0)), float(np.median(upper - lower))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m calibration.mean_bounds", description=__doc__)
    parser.add_argument("--trials", type=int, default=4000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    print("| Design | Lower too high | Upper too low | Width |\n|---|--:|--:|--:|")
    measure = partial(measure_design, trial_count=args.trials, seed=args.seed)
    with ProcessPoolExecutor(args.processes) as executor:
        for name, (lower, upper, width) in zip(
            DESIGNS, executor.map(measure, DESIGNS), strict=True
        ):
            print(f"| {name} | {100 * lower:.1f} | {100 * upper:.1f} | {width:.3g} |")


if __name__ == "__main__":
    main()

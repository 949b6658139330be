"""Measures each bound on the same outcomes in other units: python -m calibration.score_units.

An encoding multiplies the outcomes by a factor and adds an offset. The bounds are converted back,
so all encodings of a design have the same outcomes and the same true value.
"""

import argparse
import itertools
import math
import re
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Literal

import numpy as np
from scipy import special, stats

import forkline
from calibration.one_sided import MAX_MISS_RATE
from forkline.pooling.numerics.arrays import Floats

# Each record has per-test scores, or their mean. A guarded mean has a variance of at least 1e-6.
Report = Literal["scores", "means", "guarded"]
ENCODINGS = {
    "x": (1.0, 0.0),
    "100x": (100.0, 0.0),
    "-x": (-1.0, 0.0),
    "2x-1": (2.0, -1.0),
    "4x+1": (4.0, 1.0),
    "5-x": (-1.0, 5.0),
    "x+10": (1.0, 10.0),
    "-x-10": (-1.0, -10.0),
}
_GUARD_VARIANCE = 1e-6
_TEST_VARIANCE_SHARE = 0.6  # of a latent variance of 1, in a run whose tests have noise


@dataclass(frozen=True)
class UnitDesign:
    """Each fork has one worker. An outcome is a function of a latent normal variable."""

    kind: Literal["passes", "grades", "costs", "normal"]
    parameter: float  # the mean of passes, grades and normal scores; the shape of costs
    fork_count: int
    private_count: int
    shared_count: int = 0
    fork_stddev: float = 0.0
    has_noise: bool = False  # between the attempts of one test
    is_compared: bool = False  # with a baseline of the same mean, without effects or a long tail

    def __str__(self) -> str:
        parts = [f"{self.kind} {self.parameter}", f"{self.fork_count} x {self.private_count}"]
        parts += [f"{self.shared_count} shared"] * bool(self.shared_count)
        parts += [f"effects {self.fork_stddev}"] * bool(self.fork_stddev)
        return ", ".join(parts + ["noise"] * self.has_noise + ["compared"] * self.is_compared)

    @property
    def true_value(self) -> float:
        return 0.0 if self.is_compared else 1.0 if self.kind == "costs" else self.parameter

    def draw_runs(self, rng: np.random.Generator) -> list[Floats]:
        """Return the outcomes of the run and of any baseline, with a row for each fork."""
        tests = rng.normal(size=(self.fork_count, self.shared_count + self.private_count))
        tests[:, : self.shared_count] = tests[0, : self.shared_count]
        designs = [self]
        if self.is_compared:
            parameter = self.parameter / 2 if self.kind == "costs" else self.parameter
            designs.append(replace(self, parameter=parameter, fork_stddev=0.0))
        return [design._draw_outcomes(rng, tests) for design in designs]

    def _draw_outcomes(self, rng: np.random.Generator, tests: Floats) -> Floats:
        share = _TEST_VARIANCE_SHARE if self.has_noise else 1.0
        latent = math.sqrt(share) * tests + math.sqrt(1 - share) * rng.normal(size=tests.shape)
        latent += rng.normal(0, self.fork_stddev, (self.fork_count, 1))
        stddev, parameter = math.hypot(1, self.fork_stddev), self.parameter
        outcomes: dict[str, Callable[[], Floats]] = {
            "passes": lambda: 1.0 * (latent > -special.ndtri(parameter) * stddev),
            "grades": lambda: special.ndtr(
                (latent + special.ndtri(parameter) * math.hypot(stddev, 0.75)) / 0.75
            ),
            "costs": lambda: np.exp(parameter * latent - (parameter * stddev) ** 2 / 2),
            "normal": lambda: parameter + latent,
        }
        return outcomes[self.kind]()

    def compute_bounds(
        self, runs: list[Floats], report: Report, factor: float, offset: float
    ) -> tuple[float, float]:
        """Return the bounds for the encoded `runs`, in the unit of the outcomes."""
        records = [self._build_records(factor * rows + offset, report) for rows in runs]
        if self.is_compared:
            offset = 0.0
        interval = (
            forkline.compare(*records) if self.is_compared else forkline.pool(*records)
        ).interval
        assert interval
        lower, upper = sorted((x - offset) / factor for x in (interval.lower, interval.upper))
        return lower, upper

    def _build_records(self, rows: Floats, report: Report) -> list[Any]:
        records: list[Any] = []
        for fork, row in enumerate(rows.tolist()):
            tests = [f"{fork * (i >= self.shared_count)}/{i}" for i in range(len(row))]
            fields: dict[str, Any] = {"worker_id": f"w{fork}", "lineage": ["root", f"f{fork}"]}
            if report == "scores":
                records.append(fields | {"scores": dict(zip(tests, row, strict=True))})
            elif report == "means":
                records.append(forkline.Record.from_scores(row, {"test_case": tests}, **fields))
            else:
                precision = len(row) / max(_GUARD_VARIANCE, float(np.var(row, ddof=1)))
                fields |= {"estimate": float(np.mean(row)), "precision": precision}
                records.append(fields | {"sample_count": len(row), "evidence": tests})
        return records


_TUNED_DESIGNS = [
    UnitDesign("passes", 0.95, 8, 200, fork_stddev=0.8),
    UnitDesign("passes", 0.04, 4, 100, fork_stddev=0.8),
    UnitDesign("passes", 0.95, 8, 0, 100, fork_stddev=0.8, has_noise=True),
    UnitDesign("passes", 0.96, 32, 10, 90),
    UnitDesign("passes", 0.95, 1, 100),
    UnitDesign("passes", 0.95, 8, 100, fork_stddev=0.8, has_noise=True, is_compared=True),
    UnitDesign("passes", 0.9, 1, 60, has_noise=True, is_compared=True),
    UnitDesign("grades", 0.9, 8, 100, fork_stddev=0.8),
    UnitDesign("grades", 0.05, 12, 0, 60, fork_stddev=0.8, has_noise=True),
    UnitDesign("grades", 0.9, 8, 50, fork_stddev=0.8, has_noise=True, is_compared=True),
    UnitDesign("costs", 0.5, 1, 20),
    UnitDesign("costs", 1, 1, 100),
    UnitDesign("costs", 1.5, 8, 0, 100),
    UnitDesign("costs", 1.5, 10, 30),
    UnitDesign("costs", 1, 32, 10, 90),
    UnitDesign("costs", 1, 12, 40, fork_stddev=0.4),
    UnitDesign("costs", 1.2, 1, 80, has_noise=True, is_compared=True),
    UnitDesign("costs", 1.2, 10, 20, has_noise=True, is_compared=True),
]
_NORMAL_DESIGNS = [
    UnitDesign("normal", mean, *shape, has_noise=is_compared, is_compared=is_compared)
    for shape in ((1, 30), (1, 300), (4, 25), (8, 100), (32, 10, 90))
    for mean, is_compared in ((0.0, False), (0.5, False), (0.5, True))
]


def draw_design(seed: int) -> UnitDesign:
    """Return a skewed design that no constant was fitted to."""
    rng = np.random.default_rng(seed)

    def choose_value(*values: Any) -> Any:
        return values[rng.integers(len(values))]

    kind, fork_count = choose_value("passes", "grades", "costs"), choose_value(1, 3, 6, 9, 14, 24)
    means = (0.6, 0.9, 1.2, 1.5) if kind == "costs" else (0.04, 0.12, 0.3, 0.8, 0.93)
    counts = choose_value((40, 0), (120, 0), (15, 60), (0, 150))
    stddev = choose_value(0, 0.2, 0.4) * (1 if kind == "costs" else 2) * (fork_count > 1)
    is_compared = choose_value(False, False, True)
    has_noise = is_compared or choose_value(False, True)
    return UnitDesign(
        kind, choose_value(*means), fork_count, *counts, stddev, has_noise, is_compared
    )


def measure_case(
    case: tuple[UnitDesign, Report, str], trial_count: int, seed: int
) -> tuple[int, int, float]:
    """Return the miss counts of the lower and of the upper bound, and the median width."""
    design, report, encoding = case
    rng = np.random.default_rng([seed, *str(design).encode()])
    bounds = [
        design.compute_bounds(design.draw_runs(rng), report, *ENCODINGS[encoding])
        for _ in range(trial_count)
    ]
    lower, upper = np.transpose(bounds) - design.true_value
    return int(np.sum(lower > 0)), int(np.sum(upper < 0)), float(np.median(upper - lower))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m calibration.score_units", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="selects designs by their names")
    parser.add_argument("--random", type=int, default=0, help="the number of random designs")
    parser.add_argument("--reports", nargs="+", default=["scores", "means"])
    parser.add_argument("--encodings", type=str.split, default=list(ENCODINGS))
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    designs = [draw_design(1000 * args.seed + index) for index in range(args.random)]
    designs = designs or _TUNED_DESIGNS + _NORMAL_DESIGNS
    designs = [design for design in designs if re.search(args.pattern, str(design))]
    max_miss_count, has_failed = stats.binom.isf(0.001, args.trials, MAX_MISS_RATE), False
    measure = partial(measure_case, trial_count=args.trials, seed=args.seed)
    print("Each cell has the percentages of lower and of upper misses, and the median width.\n")
    print("| Design | Report |", *(f"{name} |" for name in args.encodings))
    print("|---|---|" + "--:|" * len(args.encodings))
    with ProcessPoolExecutor(args.processes) as executor:
        results = executor.map(measure, itertools.product(designs, args.reports, args.encodings))
        for design, report in itertools.product(designs, args.reports):
            cells = []
            for *counts, width in itertools.islice(results, len(args.encodings)):
                rates = " / ".join(f"{100 * count / args.trials:.1f}" for count in counts)
                cells.append(
                    f"{rates} ({width:.3g}){' FAIL' * int(max(counts) > max_miss_count)} |"
                )
                has_failed |= max(counts) > max_miss_count
            print(f"| {design} | {report} |", *cells, flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())

"""Designs for pass^k. pass@k is the same for the opposite scores."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy import special

import forkline
from forkline.pooling.numerics.arrays import Floats

_UNSOLVABLE_PROBIT = -10.0


@dataclass(frozen=True)
class RateDesign:
    """Forks are trials of all tests, or have their own tests with `k` repeats each.

    A test is unsolvable, or has a normal probit. The baseline has the same tests, and no effects.
    """

    k: int
    fork_count: int
    are_trials: bool
    unsolvable_share: float
    probit_mean: float
    probit_stddev: float
    is_paired: bool = False
    fork_stddev: float = 0.4
    test_count: int = 240

    @property
    def true_value(self) -> float:
        return self._compute_rate(self.fork_stddev) - self.is_paired * self._compute_rate(0)

    def measure_trial(self, rng: np.random.Generator) -> tuple[float, float]:
        """Return the bounds of one new run, or of its difference to a new baseline."""
        probits = rng.normal(self.probit_mean, self.probit_stddev, self.test_count)
        probits[rng.random(self.test_count) < self.unsolvable_share] = _UNSOLVABLE_PROBIT
        stddevs = [self.fork_stddev, 0][: 1 + self.is_paired]
        runs = [self._draw_records(rng, probits, stddev) for stddev in stddevs]
        document = forkline.compare(*runs) if self.is_paired else forkline.pool(*runs)
        [rate] = (item for item in document.repeated_pass_rates if item.k == self.k)
        return rate.pass_hat_k.interval.lower, rate.pass_hat_k.interval.upper

    def _compute_rate(self, fork_stddev: float) -> float:
        points, weights = special.roots_hermitenorm(100)
        stddev = math.hypot(self.probit_stddev, fork_stddev * (not self.are_trials))
        probits = (self.probit_mean + stddev * points) / math.hypot(
            1, fork_stddev * self.are_trials
        )
        mean = np.average(special.ndtr(probits) ** self.k, weights=weights)
        return float((1 - self.unsolvable_share) * mean)

    def _draw_records(
        self, rng: np.random.Generator, probits: Floats, fork_stddev: float
    ) -> list[dict[str, Any]]:
        records = []
        for fork, effect in enumerate(rng.normal(0, fork_stddev, self.fork_count)):
            tests = np.arange(self.test_count)
            tests = tests if self.are_trials else tests[fork :: self.fork_count]
            noise = rng.normal(size=(len(tests), 1 if self.are_trials else self.k))
            rows = (noise < probits[tests, None] + effect).tolist()
            scores = {f"t{test}": row for test, row in zip(tests.tolist(), rows, strict=True)}
            record = {"worker_id": f"w{fork}", "lineage": ["s", f"f{fork}"], "scores": scores}
            records.append(record | ({"trial": str(fork)} if self.are_trials else {}))
        return records

"""Designs in which a sample often lacks the few values that move the mean most."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy import special

import forkline
from forkline.pooling.numerics.arrays import Floats, Integers


@dataclass(frozen=True)
class SizedClusterDesign:
    """Clusters have log-normal sizes, and the larger ones score lower."""

    cluster_count: int
    correlation: float  # of a cluster's effect with the negated logarithm of its size
    rate: float | None = None  # of pass/fail scores; None for normal ones
    size_stddev: float = 1.0
    effect_stddev: float = 0.8

    @property
    def true_value(self) -> float:
        return self.rate or 0.0

    def measure_trial(self, rng: np.random.Generator) -> tuple[float, float]:
        """Return the bounds of one new run."""
        levels, noise = rng.normal(size=(2, self.cluster_count))
        sizes = rng.poisson(8 * np.exp(self.size_stddev * levels))
        # The cluster of a random test has the mean level `size_stddev`.
        effects = self.correlation * (self.size_stddev - levels)
        effects += math.sqrt(1 - self.correlation**2) * noise
        clusters = np.repeat(np.arange(self.cluster_count), sizes)
        scores = rng.normal(self.effect_stddev * effects[clusters])
        if self.rate:
            scores = 1.0 * (scores > -special.ndtri(self.rate) * math.hypot(1, self.effect_stddev))
        return _pool_tagged_scores(scores, clusters, cluster_by="tag")


@dataclass(frozen=True)
class CostDesign:
    """Costs are log-normal. Each of `light_count` further tests has a ninth of the weight."""

    test_count: int
    shape: float
    light_count: int = 0

    @property
    def true_value(self) -> float:
        return math.exp(self.shape**2 / 2)

    def measure_trial(self, rng: np.random.Generator) -> tuple[float, float]:
        """Return the bounds of one new run."""
        weights = np.repeat([9, 1], [self.test_count, self.light_count])
        costs = rng.lognormal(0, self.shape, len(weights))
        return _pool_tagged_scores(costs, weights, weight_by="tag")


@dataclass(frozen=True)
class CostPairDesign:
    """A cost is that of its test, times log-normal noise with the mean 1."""

    test_count: int
    test_shape: float
    noise_shapes: tuple[float, float]
    ratio: float = 1.0  # of the first run's mean to the second's

    @property
    def true_value(self) -> float:
        return (self.ratio - 1) * math.exp(self.test_shape**2 / 2)

    def measure_trial(self, rng: np.random.Generator) -> tuple[float, float]:
        """Return the bounds of the difference of two new runs."""
        costs, tags = rng.lognormal(0, self.test_shape, self.test_count), np.zeros(0, int)
        a, b = (costs * rng.lognormal(-x * x / 2, x, self.test_count) for x in self.noise_shapes)
        runs = [_build_record(self.ratio * a, tags)], [_build_record(b, tags)]
        interval = forkline.compare(*runs).interval
        return interval.lower, interval.upper


def _build_record(scores: Floats, values: Integers) -> dict[str, Any]:
    return {
        "worker_id": "log",
        "scores": {f"t{test}": score for test, score in enumerate(scores.tolist())},
        "tags": {f"t{test}": {"tag": str(value)} for test, value in enumerate(values.tolist())},
    }


def _pool_tagged_scores(scores: Floats, values: Integers, **options: Any) -> tuple[float, float]:
    interval = forkline.pool([_build_record(scores, values)], **options).interval
    assert interval
    return interval.lower, interval.upper

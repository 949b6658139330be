"""Runs trials of a scenario through the production index and method."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy import stats

from calibration.model import Scenario
from forkline.pooling.means.fit import fit_records
from forkline.pooling.means.interval import compute_margins
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.schema import PoolingOptions


@dataclass(frozen=True)
class Measurement:
    """How one scenario's intervals did at one confidence level."""

    confidence: float
    trial_count: int
    coverage: float
    width_ratio: float  # median width over the oracle's
    bias: float = 0.0  # of the estimate, in its standard errors

    @property
    def min_coverage(self) -> float:
        """An exact interval falls below this coverage at 1 seed in 10,000."""
        return float(stats.binom.ppf(1e-4, self.trial_count, self.confidence)) / self.trial_count


def build_records(
    scenario: Scenario, estimates: Floats, precisions: Floats
) -> list[dict[str, Any]]:
    """Return the workers of `scenario` in the public record format."""
    return [
        {
            "worker_id": worker.name or f"worker-{index}",
            "estimate": float(estimates[index]),
            "precision": float(precisions[index]),
            "sample_count": len(worker.items),
            "evidence": {
                kind: [f"{item:064x}" for item in items.tolist()]
                for kind, items in worker.get_evidence().items()
            },
            "lineage": [str(name) for name in worker.path],
        }
        for index, worker in enumerate(scenario.workers)
    ]


class IndexedScenario:
    """A scenario whose evidence is indexed once, so that a trial replaces only two columns."""

    def __init__(self, scenario: Scenario) -> None:
        indexes = np.arange(len(scenario.workers), dtype=np.float64)
        records = build_records(scenario, indexes, np.ones(len(indexes)))
        self.reduction = LocalReduction(encode_records(records))
        self._workers = self.reduction.columns.estimates.astype(np.int64)

    def build_columns(self, estimates: Floats, precisions: Floats) -> RecordColumns:
        """Return the columns for one `estimates` and `precisions` value per worker."""
        return dataclasses.replace(
            self.reduction.columns,
            estimates=estimates[self._workers],
            precisions=precisions[self._workers],
        )


def measure_scenario(
    scenario: Scenario, trial_count: int, seed: int, confidences: Sequence[float] = (0.95,)
) -> list[Measurement]:
    """Return one measurement for each of `confidences`, all from the same trials."""
    indexed, rng = IndexedScenario(scenario), np.random.default_rng(seed)
    options = PoolingOptions(score_range=scenario.score_range, **scenario.declarations)
    bounds = np.empty((len(confidences), trial_count, 2))
    estimates = np.empty(trial_count)
    for trial in range(trial_count):
        columns = indexed.build_columns(*scenario.draw_records(rng))
        fit = indexed.reduction.run_rounds(fit_records(columns, options))
        estimates[trial] = fit.moments.mean
        for level, confidence in enumerate(confidences):
            margins = compute_margins(fit, confidence)
            bounds[level, trial] = fit.moments.mean + np.array([-margins.below, margins.above])
    bias = float((estimates.mean() - scenario.true_value) / estimates.std())
    oracle = scenario.true_value, scenario.oracle_standard_error
    return [
        dataclasses.replace(summarize_bounds(level_bounds, *oracle, level), bias=bias)
        for level_bounds, level in zip(bounds, confidences, strict=True)
    ]


def find_failure(scenario: Scenario, measurement: Measurement) -> str:
    """Return which bound of `scenario` the `measurement` misses, or an empty string."""
    if measurement.coverage < measurement.min_coverage:
        return f"coverage {measurement.coverage:.1%} is below {measurement.min_coverage:.1%}"
    if measurement.confidence == 0.95 and measurement.width_ratio > scenario.max_width_ratio:
        return f"width ratio {measurement.width_ratio:.2f} is above {scenario.max_width_ratio}"
    if abs(measurement.bias) > scenario.max_bias:
        return f"bias of {measurement.bias:.2f} standard errors is beyond {scenario.max_bias}"
    return ""


def summarize_bounds(
    bounds: Floats, true_value: float, oracle_standard_error: float, confidence: float
) -> Measurement:
    """Summarize one (lower, upper) row per trial."""
    lower, upper = bounds.T
    oracle_width = 2 * stats.norm.isf((1 - confidence) / 2) * oracle_standard_error
    return Measurement(
        confidence=confidence,
        trial_count=len(bounds),
        coverage=float(np.mean((lower <= true_value) & (true_value <= upper))),
        width_ratio=float(np.median(upper - lower) / oracle_width),
    )

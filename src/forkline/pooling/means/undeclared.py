"""Step 9: detect sharing that the evidence IDs do not show, and bound what may remain.

For any correlation, Var(mean) = M - E[S], where M is the weighted mean of the units' variances and
S their weighted spread. Workers that agree too well therefore share something.
"""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.moments import Design, Moments
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    generate_signs,
    round_levels,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.structure.tie_breaks import EvidenceOverlaps, rank_records

_TEST_LEVEL = 0.001
_PROBE_COUNT = 4
# Below this fraction of M, the expected spread is rounding error.
_MIN_EXPECTED_SPREAD = 1e-6


@dataclass(frozen=True)
class Agreement:
    """M and S, and the variance of the mean with any significant undeclared sharing."""

    mean_variance: float
    spread: float
    degrees_of_freedom: float  # of `spread`
    total_variance: float

    def bound_variance(self, confidence: float) -> float:
        """Return the one-sided upper confidence bound on the variance of the mean."""
        ratio = max(1.0, compute_chi_squared_ratio(confidence, self.degrees_of_freedom))
        return max(self.total_variance, self.mean_variance - self.spread / ratio)


def measure_agreement(
    columns: RecordColumns, units: Units, design: Design, moments: Moments, score_step: float
) -> Rounds[Agreement]:
    """Use M - S as the variance if S is significantly too small, and `moments.variance` otherwise.

    `score_step` is the distance between the possible scores of one sample, or 0.
    """
    weights = moments.weights
    mean_variance = sum_ordered(weights * design.variances)
    spread = measure_spread(units, moments)
    # Kish's effective count. A few heavy units leave the spread few degrees of freedom.
    shares = weights * design.variances / mean_variance
    degrees_of_freedom = max(1.0, 1 / sum_ordered(np.square(shares)) - 1)
    declared = Agreement(mean_variance, spread, degrees_of_freedom, moments.variance)
    expected_spread = mean_variance - moments.variance
    if len(weights) == 1 or expected_spread <= _MIN_EXPECTED_SPREAD * mean_variance:
        return declared
    # The continuity correction keeps equal pass counts of a few workers from being significant.
    rounding_variance = sum_ordered(weights * np.square(score_step / units.sample_counts)) / 12
    ratio = (spread + min(rounding_variance, expected_spread / 4)) / expected_spread
    # Fewer degrees of freedom only lower the threshold, so most runs need no probes.
    if ratio >= compute_chi_squared_ratio(_TEST_LEVEL, len(weights) - 1):
        return declared
    degrees_of_freedom = yield from count_spread_degrees_of_freedom(
        columns, units, design.variances / expected_spread, moments
    )
    if ratio >= compute_chi_squared_ratio(_TEST_LEVEL, degrees_of_freedom):
        return declared
    return Agreement(mean_variance, spread, degrees_of_freedom, mean_variance - spread)


def measure_spread(units: Units, moments: Moments) -> float:
    """Return S."""
    squares = np.square(units.estimates - moments.mean) + units.spreads
    return sum_ordered(moments.weights * squares)


def count_spread_degrees_of_freedom(
    columns: RecordColumns, units: Units, variances: Floats, moments: Moments
) -> Rounds[float]:
    """Invert Hutchinson's estimate of the sum of the squared eigenvalues of S.

    `variances` are scaled so that the expectation of S is 1.
    """
    weights = moments.weights
    # Neither a change of units nor a clone under a new name changes these ranks.
    distances = np.abs(units.estimates - moments.mean)
    keys = [round_levels(values) for values in (distances, weights, variances)]
    ranks = yield from rank_records(keys, EvidenceOverlaps(columns, units.rows))
    ranks = np.argsort(np.lexsort((ranks, keys[0])))
    probes = [np.sqrt(weights) * signs for signs in generate_signs(ranks, _PROBE_COUNT)]
    images = yield from gather_rounds(
        moments.view.multiply_covariances(variances, probe - weights * sum_ordered(probe))
        for probe in probes
    )
    trace = 0.0
    for image in images:
        trace += sum_ordered(weights * np.square(image - sum_ordered(weights * image)))
    return max(1.0, 1 / max(trace / _PROBE_COUNT, 1 / (len(weights) - 1)))

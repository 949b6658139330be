"""Measures the steps that give the score interval its power, and the formulas that lost.

python -m experiments.interval_power_variants [TRIAL_COUNT] [PROCESS_COUNT]

Each cell has the miss rate of the lower bound and its median distance from the true value.
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from unittest import mock

import numpy as np

from calibration.one_sided import ProbitDesign
from calibration.tail_designs import SizedClusterDesign
from forkline.pooling.numerics.arithmetic import compute_critical_value
from forkline.pooling.scores import margins
from forkline.pooling.scores.margins import Bound

compute_skew_allowance = Bound._compute_skew_allowance


def compute_gated_allowance(bound, term, position, variance, critical_value):
    """Scale the allowance by the groups' spread over the failures beyond 4.5% scattered ones."""
    allowance = compute_skew_allowance(bound, term, position, variance, critical_value)
    failure_rate = 1 - position.rate * (1 - bound._unseen_test_share)
    stddev = math.sqrt(variance * term.group_count) / position.width
    share = stddev / max(failure_rate - 0.045, 0.03 * failure_rate) / 1.86
    return allowance * min(1, share) if allowance > 0 else allowance


def list_unpooled_values(bound):
    """Give each factor of a comparison its own Student's t."""
    return [compute_critical_value(bound.confidence, x.degrees_of_freedom) for x in bound.terms]


VARIANTS = {
    "chosen": [],
    "gated_by_spread": [(Bound, "_compute_skew_allowance", compute_gated_allowance)],
    "unpooled": [(Bound, "_term_critical_values", property(list_unpooled_values))],
    "no_cancelling": [(margins, "_MAX_CANCELLED_SHARE", 0)],
    "no_short_side": [(margins, "_SHORT_SIDE_SKEWNESS", 0)],
    "no_size_trend": [(margins, "_SIZE_TREND_FACTOR", 0)],
}
_SHARED = ProbitDesign(0.9, (1,) * 10, 0.6, 100, 0, baseline_fork_stddev=0.6)
DESIGNS = {
    "10 forks, both 0.6": _SHARED,
    "10 forks, 0.8 and 0": replace(_SHARED, fork_stddev=0.8, baseline_fork_stddev=0),
    "6 forks, no effects": ProbitDesign(0.9, (1,) * 6, private_count=500),
    "6 forks, ceiling": ProbitDesign(0.98, (1,) * 6, 0.8, private_count=500, failure_rate=0.1),
    "60 sized clusters": SizedClusterDesign(60, 1, 0.7),
}


def measure_variant(variant):
    trial_count, cells = int(sys.argv[1]) if sys.argv[1:] else 500, []
    with ExitStack() as stack:
        for patch in VARIANTS[variant]:
            stack.enter_context(mock.patch.object(*patch))
        for design in DESIGNS.values():
            rng = np.random.default_rng(0)
            bounds = np.array([design.measure_trial(rng)[0] for _ in range(trial_count)])
            distances = design.true_value - bounds
            cells.append(f"{np.mean(distances < 0):.1%}, {np.median(distances):.3f}")
    return cells


def main():
    print("| Variant |", " | ".join(DESIGNS), "|\n|---" + "|--:" * len(DESIGNS) + "|")
    with ProcessPoolExecutor(int(sys.argv[2]) if sys.argv[2:] else 4) as executor:
        for variant, cells in zip(VARIANTS, executor.map(measure_variant, VARIANTS), strict=True):
            print(f"| `{variant}` |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()

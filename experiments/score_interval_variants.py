"""Measures the formulas that lost to that of `forkline-scores/4`, each as one change to it.

python -m experiments.score_interval_variants [TRIAL_COUNT]
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from itertools import product
from unittest import mock

from calibration.decisions import count_decisions
from calibration.one_sided import ProbitDesign, measure_design
from forkline.pooling.numerics.arithmetic import compute_normal_probability, compute_normal_quantile
from forkline.pooling.scores import margins
from forkline.pooling.scores.margins import Bound

compute_test_margin = Bound._compute_test_margin


def compute_probit_allowance(bound, term, position, variance, critical_value):
    """Take the factor's t interval on the probit scale."""
    if not 0.5 < position.rate < 1:
        return 0.0
    probit = compute_normal_quantile(position.rate)
    margin = critical_value * math.sqrt(variance) / position.width
    shift = margin * math.sqrt(2 * math.pi) * math.exp(probit * probit / 2)
    return (
        max(0.0, position.rate - compute_normal_probability(probit - shift) - margin)
        * position.width
    )


def compute_gaffke_difference(bound, reduction):
    """Give a bounded difference Gaffke's bound, as `forkline-scores/3` did."""
    if len(bound.run_positions) == 1:
        return compute_test_margin(bound, reduction)
    return bound._compute_gaffke_margin(bound.position, bound.tests.variance, bound.tests.count)


VARIANTS = {
    "chosen": [],
    "no_skew_allowance": [(Bound, "_compute_skew_allowance", lambda *_: 0.0)],
    "probit_t": [(Bound, "_compute_skew_allowance", compute_probit_allowance)],
    "no_offset": [(Bound, "_compute_offset", lambda *_: 0.0)],
    "offset_only": [(margins, "_ASSUMED_SKEWNESS_FACTOR", 0)],
    "not_monotone": [(Bound, "is_monotone", False)],
    "distribution_free": [
        (Bound, "_evaluate_formula", lambda x, _: x.compute_distribution_free_margin())
    ],
    "gaffke_differences": [(Bound, "_compute_test_margin", compute_gaffke_difference)],
}
_SKEWED = ProbitDesign(0.97, (1,) * 16, 0.8, private_count=200, failure_rate=0.03)
DESIGNS = {
    "8 forks at 0.9": ProbitDesign(0.9, (1,) * 8, 0.8, private_count=200),
    "16 at 0.97, scattered": _SKEWED,
    "4 at 0.97, paired": replace(_SKEWED, fork_sizes=(1,) * 4, baseline_fork_stddev=0),
    "8 at 0.9, no effects": ProbitDesign(0.9, (1,) * 8, private_count=200),
}


def measure_cell(variant, column):
    trial_count = int(sys.argv[1]) if sys.argv[1:] else 1000
    with ExitStack() as stack:
        for patch in VARIANTS[variant]:
            stack.enter_context(mock.patch.object(*patch))
        if column not in DESIGNS:
            expected_count, count, _ = count_decisions((80, 4), trial_count // 2, 0)
            return f"{count / expected_count:.0%}"
        miss_count, width = measure_design(DESIGNS[column], trial_count, 0)
    return f"{miss_count / trial_count:.1%}, {width:.3f}"


def main():
    columns = [*DESIGNS, "Decisions, 80 tasks"]
    print("| Variant |", " | ".join(columns), "|\n|---" + "|--:" * len(columns) + "|")
    with ProcessPoolExecutor(8) as executor:
        cells = executor.map(measure_cell, *zip(*product(VARIANTS, columns), strict=True))
        for variant in VARIANTS:
            print(f"| `{variant}` |", " | ".join(next(cells) for _ in columns), "|", flush=True)


if __name__ == "__main__":
    main()

"""Rejected rules for the margin that scores add which are known only by count.

Run from the repository root: python -m experiments.gate_margins [TRIAL_COUNT]
"""

import dataclasses
import math
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

from msgspec.structs import replace

from calibration.gates import measure_pass_rate
from forkline.gates import bounds, decision

GROW_MARGIN, EVALUATE_GATE = bounds._grow_margin, decision.evaluate_gate


def keep_margin(margin, *_):
    return margin


def add_binomial_error(margin, distance, part, design, confidence):
    part = dataclasses.replace(part, is_spread_evenly=True)
    return GROW_MARGIN(margin, distance, part, replace(design, group_count=None), confidence)


def add_in_quadrature(margin, *arguments):
    return math.hypot(margin, GROW_MARGIN(0.0, *arguments))


def add_linearly(margin, *arguments):
    return margin + GROW_MARGIN(0.0, *arguments)


RULES = {
    "shift only": keep_margin,
    "binomial": add_binomial_error,
    "quadrature": add_in_quadrature,
    "chosen": GROW_MARGIN,
    "linear": add_linearly,
}
# The design, gate, cause, missing share and gain of `measure_pass_rate`.
CASES = [
    ("one_test_each", "check", "workers", 0.29, 0.0),
    ("shards_at_95", "check", "attempts", 0.045, 0.0),
    ("4_forks", "check", "attempts", 0.02, 0.0),
    ("8_forks", "check", "attempts", 0.02, 0.0),
    ("8_forks", "check", "attempts", 0.2, 0.0),
    ("sized_forks", "check", "attempts", 0.02, 0.0),
    ("shards", "compare", "workers", 0.01, 0.11),
    ("8_forks", "check", "attempts", 0.02, 0.16),
    ("single_task", "compare", "workers", 0.005, 0.14),
]


def measure_case(case, trial_count):
    """Return the percentage of runs that pass under each rule. Each run is pooled once."""
    pass_counts = Counter()

    def evaluate_rules(*arguments):
        for name, rule in RULES.items():
            with mock.patch.object(bounds, "_grow_margin", rule):
                report = EVALUATE_GATE(*arguments)
            pass_counts[name] += report.decision == "pass"
        return report

    with mock.patch.object(decision, "evaluate_gate", evaluate_rules):
        measure_pass_rate(*case, trial_count, seed=0)
    return [f"{100 * pass_counts[name] / trial_count:.1f}" for name in RULES]


if __name__ == "__main__":
    trial_counts = [int(sys.argv[1]) if sys.argv[1:] else 1000] * len(CASES)
    print("| Case", *RULES, sep=" | ", end=" |\n")
    with ProcessPoolExecutor(4) as executor:
        for case, row in zip(CASES, executor.map(measure_case, CASES, trial_counts), strict=True):
            print("| " + ", ".join(map(str, case)), *row, sep=" | ", end=" |\n", flush=True)

"""Measures rules that bound a trend's false alarms over all looks at a growing series.

    python -m experiments.repeated_trend_looks --trials 200 --jobs 3 --designs steps,
    python -m experiments.repeated_trend_looks --trials 40 --jobs 3 --designs gradual "last step"

Each rule replaces the list of contrasts. See journal/ranks-and-trends.md.
"""

import argparse
import functools
import math
import zlib
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import forkline
from calibration.analyses import TREND_DESIGNS, SeriesDesign
from forkline.analysis import regressions

MAX_CHECKPOINT_COUNT = 1000
SIZES = [1 << shift for shift in range(9)]
list_present_contrasts = regressions._list_contrasts


def list_spent_contrasts(count, confidence):
    """Give the look at `count` checkpoints the share 1 / (count (count - 1)) of the error rate."""
    return list_present_contrasts(count, 1 - (1 - confidence) / max(1, count * (count - 1)))


def list_fixed_contrasts(compute_share, count, confidence):
    """Return the first contrasts of one family for all looks, whose error rates sum to at most 1.

    `compute_share(size, index)` is the share of the block `index`, against all earlier blocks.
    """
    return [
        regressions._Contrast(
            range(earlier * size, (earlier + 1) * size),
            range(index * size, (index + 1) * size),
            1 - 2 * (1 - confidence) * compute_share(size, index) / index,
        )
        for size in SIZES
        for index in range(1, count // size)
        for earlier in range(index)
    ]


def compute_early_share(size, index):
    return 1 / (size.bit_length() * (size.bit_length() + 1) * index * (index + 1))


def compute_harmonic_share(size, index):
    return 1 / (len(SIZES) * index * (1 + math.log(MAX_CHECKPOINT_COUNT // size)))


RULES = {
    "present": list_present_contrasts,
    "spent by look": list_spent_contrasts,
    "fixed, early": functools.partial(list_fixed_contrasts, compute_early_share),
    "fixed, harmonic": functools.partial(list_fixed_contrasts, compute_harmonic_share),
}
DESIGNS = {
    "flat, 12 steps, every look": SeriesDesign([0.6] * 12, 200),
    "2 steps, fall of 7": SeriesDesign([0.6, 0.53]),
    "5 steps, last lower by 8": SeriesDesign([0.6] * 4 + [0.52]),
    "12 steps, last 3 lower by 5": SeriesDesign([0.6] * 9 + [0.55] * 3),
    "12 steps, last lower by 10": SeriesDesign([0.6] * 11 + [0.5]),
    **{
        name: TREND_DESIGNS[name]
        for name in ("gradual 3, 1,000 tests", "last step lower by 8", "gradual 6, forks")
    },
}


def run_trial(name, trial):
    """Return for each rule whether it raises an alarm, and whether `--check` would exit with 0."""
    design, rng = DESIGNS[name], np.random.default_rng([zlib.crc32(name.encode()), trial])
    runs = list(design.build_runs(list(design.iterate_scores(rng)), rng).items())
    lengths, rows = range(2 if "every look" in name else len(runs), len(runs) + 1), []
    for rule in RULES.values():
        regressions._list_contrasts = rule
        trends = [forkline.find_regressions(dict(runs[:length])) for length in lengths]
        has_alarm = any(trend.regressions for trend in trends)
        rows.append((has_alarm, not has_alarm and trends[-1].is_conclusive))
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--designs", nargs="+", default=[""], help="parts of their names")
    parser.add_argument("--trials", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for name in DESIGNS:
            if any(part in name for part in arguments.designs):
                rows = executor.map(functools.partial(run_trial, name), range(arguments.trials))
                means = zip(RULES, np.mean(list(rows), axis=0), strict=True)
                cells = (f"{rule}: {x[0]:.1%} alarm, {x[1]:.1%} exit 0" for rule, x in means)
                print(name, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()

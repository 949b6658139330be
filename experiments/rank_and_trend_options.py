"""The rejected rules for ranks and trends, on the designs of `calibration.analyses`.

    python -m experiments.rank_and_trend_options ranks
    python -m experiments.rank_and_trend_options trend --rule pairs-only --designs gradual

The ranks use paired t tests, so that only the correction differs.
"""

import itertools
import math
import sys

import numpy as np
from scipy import stats

from calibration import analyses
from forkline.analysis import block_differences, regressions


def compare_corrections(trial_count=1000):
    for name in "10 tied", "30 tied", "10 spread", "30 spread":
        design, rng = analyses.RANK_DESIGNS[name], np.random.default_rng(0)
        count, freedom = len(design.rates), design.test_count - 1
        first, second = np.array(list(itertools.combinations(range(count), 2))).T
        tukey_value = stats.studentized_range.ppf(0.95, count, freedom) / math.sqrt(2)
        rows = {}
        for _ in range(trial_count):
            means = np.mean(list(design.iterate_scores(rng)), axis=1)
            differences, errors = means[first] - means[second], stats.sem(means, axis=1)
            distances = np.abs(differences.mean(axis=1))
            values = distances / stats.sem(differences, axis=1)
            tails, decided_count = stats.t.sf(values, freedom), 0
            # Holm's steps over both directions of each pair.
            while (holm := tails < 0.05 / (2 * len(tails) - decided_count)).sum() > decided_count:
                decided_count = holm.sum()
            own_margins = stats.t.isf(0.025 / count, freedom) * errors
            for rule, decided in {
                "uncorrected": tails < 0.025,
                "disjoint intervals": distances > own_margins[first] + own_margins[second],
                "Bonferroni": tails < 0.025 / len(tails),
                "Holm": holm,
                "Tukey": values > tukey_value,
            }.items():
                rows.setdefault(rule, []).append(
                    decided.any() if "tied" in name else decided.mean()
                )
        print(name, *(f"{rule} {np.mean(row):.1%}" for rule, row in rows.items()), sep="  ")


def apply_trend_rule(rule):
    combine, list_contrasts = block_differences.combine_differences, regressions._list_contrasts

    def list_with_one_level(count, confidence):
        contrasts = list_contrasts(count, confidence)
        level = 1 - 2 * (1 - confidence) / len(contrasts)
        return [item._replace(confidence=level) for item in contrasts]

    name, replacement = {
        "pairs-only": ("list_block_sizes", lambda count: [1]),
        "one-level": ("_list_contrasts", list_with_one_level),
        # All of a pair's margin counts as noise.
        "all-noise": ("combine_differences", lambda x, _, size, __: combine(x, x, size, 0)),
        # The margin for unseen tests counts as noise.
        "unseen-noise": ("combine_differences", lambda x, y, size, _: combine(x, y, size, 0)),
    }[rule]
    setattr(regressions, name, replacement)


if __name__ == "__main__":
    if sys.argv[1] == "ranks":
        compare_corrections()
    else:
        apply_trend_rule(sys.argv[sys.argv.index("--rule") + 1])
        analyses.main()

"""Compares the size trend with a monotone alternative.

python -m experiments.monotone_size_trend [TRIAL_COUNT]

The alternative lowers each cluster to the pass rate of the largest one, which removes the trend.
A monotone lower bound of the original run is at least that of the lowered run.
Each cell has the miss rate of the lower bound, and its mean distance from the estimate.
"""

import itertools
import sys

import numpy as np
from scipy import special

import forkline

RATE, EFFECT_STDDEV = 0.8, 0.8


def compute_lower_bound(sizes, pass_counts):
    scores, tags = {}, {}
    for cluster, (size, pass_count) in enumerate(zip(sizes, pass_counts, strict=True)):
        for index in range(size):
            scores[f"{cluster}-{index}"] = bool(index < pass_count)
            tags[f"{cluster}-{index}"] = {"repo": str(cluster)}
    record = {"worker_id": "log", "scores": scores, "tags": tags}
    return forkline.pool([record], cluster_by="repo").interval.lower


def measure_trial(rng, cluster_count, correlation):
    levels, noise = rng.normal(size=(2, cluster_count))
    sizes = rng.poisson(40 * np.exp(levels))
    effects = correlation * (1 - levels) + np.sqrt(1 - correlation**2) * noise
    probits = special.ndtri(RATE) * np.hypot(1, EFFECT_STDDEV) + EFFECT_STDDEV * effects
    counts = rng.binomial(sizes, special.ndtr(probits))
    lowered = np.minimum(counts, np.round(sizes * counts[sizes.argmax()] / sizes.max()))
    bounds = (compute_lower_bound(sizes, item) for item in (counts, lowered))
    return counts.sum() / sizes.sum(), *bounds


def main():
    trial_count = int(sys.argv[1]) if sys.argv[1:] else 1000
    print("| Clusters | Correlation | Size trend | Monotone |\n|--:|--:|--:|--:|")
    for design in itertools.product((20, 25, 60), (0, 1)):
        rng = np.random.default_rng(0)
        estimates, *bounds = np.transpose([measure_trial(rng, *design) for _ in range(trial_count)])
        cells = (f"{np.mean(item > RATE):.1%}, {np.mean(estimates - item):.3f}" for item in bounds)
        print("|", " | ".join([*map(str, design), *cells]), "|", flush=True)


if __name__ == "__main__":
    main()

"""Measures the ways to cover the mean that is weighted by sample count."""

from concurrent.futures import ProcessPoolExecutor

import numpy as np

from calibration.designs import build_independent, build_shards, vary_stddev
from calibration.model import Scenario
from calibration.trials import IndexedScenario
from forkline.pooling.means.fit import fit_records
from forkline.pooling.means.interval import compute_margins
from forkline.schema import PoolingOptions

TRIAL_COUNT = 1000
RULES = [
    "None",
    "Its point",
    "Shift by its distance",
    "0.5 margins",
    "0.75 margins",
    "Its interval",
]
SCENARIOS = {
    "Equal means, 400": Scenario(vary_stddev(build_independent(400, 50), 16)),
    "Spread 0.005, 400": Scenario(build_shards([20] * 400, 0.005, 200), "gaussian"),
    "Spread 0.01, 400": Scenario(build_shards([20] * 400, 0.01, 100), "gaussian"),
    "Spread 0.005, 400, exact": Scenario(build_shards([50] * 400, 0.005, 160)),
    "Spread 0.03, 50": Scenario(build_shards([20] * 50, 0.03, 20), "gaussian"),
}


def measure_rules(name: str) -> list[str]:
    scenario, rng, bounds = SCENARIOS[name], np.random.default_rng(0), []
    indexed = IndexedScenario(scenario)
    for _ in range(TRIAL_COUNT):
        columns = indexed.build_columns(*scenario.draw_records(rng))
        own, other = (
            indexed.reduction.run_rounds(fit_records(columns, PoolingOptions(precisions=value)))
            for value in ("independent", "unknown")
        )
        other = other.count_weighted or other
        own_margins, margins = (
            np.array([-item.below, item.above])
            for item in (compute_margins(own, 0.95), compute_margins(other, 0.95))
        )
        base, center = own.moments.mean + own_margins, other.moments.mean
        covered = [0 * margins, own_margins, margins / 2, 0.75 * margins, margins]
        covered = [base, *(center + item for item in covered)]
        bounds.append([(min(base[0], lower), max(base[1], upper)) for lower, upper in covered])
    lower, upper = np.transpose(bounds) - scenario.true_value
    widths = np.median(upper - lower, axis=1) / (2 * 1.96 * scenario.oracle_standard_error)
    return [f"{x:.1%}, {w:.2f}" for x, w in zip(np.mean(upper < 0, axis=1), widths, strict=True)]


if __name__ == "__main__":
    print("| Design |", " | ".join(RULES), "|")
    with ProcessPoolExecutor(5) as executor:
        for name, cells in zip(SCENARIOS, executor.map(measure_rules, SCENARIOS), strict=True):
            print(f"| {name} |", " | ".join(cells), "|")

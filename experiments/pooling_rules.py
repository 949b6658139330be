"""Other ways to pool overlapping records, measured beside Forkline's. See journal/pooling-rule.md.

Run from the repository root: python -m experiments.pooling_rules
"""

import time
from collections.abc import Callable

import numpy as np
from scipy import linalg, sparse, stats

from calibration.designs import assign_tree, build_group
from calibration.model import Scenario, build_incidence
from calibration.scenarios import SCENARIOS
from calibration.trials import IndexedScenario, summarize_bounds
from forkline.pooling.method.cluster_design import compute_cluster_design
from forkline.pooling.methods import compute_result
from forkline.pooling.queries import Floats
from forkline.schema import PoolingOptions

Z = float(stats.norm.ppf(0.975))
TRIAL_COUNT = 1000
MAX_DENSE_WORKER_COUNT = 8000
NAMES = (
    "independent",
    "shared_90_percent",
    "uneven_groups",
    "skewed_pool",
    "inherited",
    "diluted_test_cases",
    "strong_effect",
    "uneven_no_effect",
    "clones",
    "undeclared_90_percent",
    "20_workers_at_98",
    "groups_at_95",
)
Bounds = tuple[float, float]


class Rules:
    """Each rule maps estimates and precisions to a 95% interval. Indexing is done once."""

    def __init__(self, scenario: Scenario) -> None:
        rows = [np.concatenate(list(w.get_evidence().values())) for w in scenario.workers]
        self.incidence = build_incidence(rows)
        self.sizes = self.incidence.sum(axis=1)
        self.distinct_rows = list(
            {np.sort(row).tobytes(): i for i, row in enumerate(rows)}.values()
        )
        branches = [str((*w.path, index)[1]) for index, w in enumerate(scenario.workers)]
        self.branches = np.unique(branches, return_inverse=True)[1]
        self.indexed = IndexedScenario(scenario)

    def pool_naive(self, estimates: Floats, precisions: Floats) -> Bounds:
        mean, margin = np.average(estimates, weights=precisions), Z / np.sqrt(precisions.sum())
        return mean - margin, mean + margin

    def pool_without_duplicates(self, estimates: Floats, precisions: Floats) -> Bounds:
        """Keep one record for each distinct evidence set."""
        return self.pool_naive(estimates[self.distinct_rows], precisions[self.distinct_rows])

    def pool_counting_once(self, estimates: Floats, precisions: Floats) -> Bounds:
        """Split each ID's precision among its holders."""
        fractions = self.incidence @ (1 / self.incidence.sum(axis=0)) / self.sizes
        return self.pool_naive(estimates, precisions * fractions)

    def pool_dense_gls(self, estimates: Floats, precisions: Floats) -> Bounds:
        """Use generalized least squares with the covariance that all IDs imply."""
        loadings = sparse.diags_array(1 / np.sqrt(precisions * self.sizes)) @ self.incidence
        covariance = (loadings @ loadings.T).toarray() + np.diag(1e-9 / precisions)
        weights = linalg.cho_solve(linalg.cho_factor(covariance), np.ones(len(estimates)))
        mean, margin = weights @ estimates / weights.sum(), Z / np.sqrt(weights.sum())
        return mean - margin, mean + margin

    def pool_cluster_robust(self, estimates: Floats, precisions: Floats) -> Bounds:
        """Use inverse-variance weights and the CR2 variance over top-level branches."""
        mean = np.average(estimates, weights=precisions)
        totals = np.bincount(self.branches, precisions)
        squares = (np.bincount(self.branches, precisions * estimates) / totals - mean) ** 2
        weights = totals / totals.sum()
        divisors, degrees_of_freedom = compute_cluster_design(weights)
        margin = stats.t.ppf(0.975, degrees_of_freedom) * np.sqrt(weights**2 @ (squares / divisors))
        return mean - margin, mean + margin

    def pool_forkline(self, estimates: Floats, precisions: Floats) -> Bounds:
        columns = self.indexed.build_columns(estimates, precisions)
        rounds = compute_result(columns, PoolingOptions())
        interval = self.indexed.reduction.run_rounds(rounds).interval
        assert interval is not None
        return interval.lower, interval.upper


RULES: dict[str, Callable[[Rules, Floats, Floats], Bounds]] = {
    "Naive": Rules.pool_naive,
    "Exact duplicates removed": Rules.pool_without_duplicates,
    "Count once": Rules.pool_counting_once,
    "Dense GLS": Rules.pool_dense_gls,
    "Cluster-robust": Rules.pool_cluster_robust,
    "Forkline": Rules.pool_forkline,
}


def measure_coverage(scenario: Scenario) -> list[str]:
    rules, rng = Rules(scenario), np.random.default_rng(0)
    trials = [scenario.draw_records(rng) for _ in range(TRIAL_COUNT)]
    cells = []
    for rule in RULES.values():
        bounds = np.array([rule(rules, *trial) for trial in trials])
        item = summarize_bounds(bounds, scenario.true_value, scenario.oracle_standard_error, 0.95)
        cells.append(f"{item.coverage:.0%}, {item.width_ratio:.2f}")
    return cells


def measure_cost(worker_count: int) -> list[str]:
    scenario = Scenario(assign_tree(build_group(worker_count, 180, 20), 10))
    rules, trial = Rules(scenario), scenario.draw_records(np.random.default_rng(0))
    cells = []
    for rule in RULES.values():
        if rule is Rules.pool_dense_gls and worker_count > MAX_DENSE_WORKER_COUNT:
            cells.append("not run")
            continue
        durations = []
        for _ in range(3):
            start = time.process_time()
            rule(rules, *trial)
            durations.append(time.process_time() - start)
        cells.append(f"{1000 * min(durations):,.1f}")
    return cells


def main() -> None:
    print("| Scenario |", " | ".join(RULES), "|\n|---|" + "--:|" * len(RULES))
    for name in NAMES:
        print(f"| `{name}` |", " | ".join(measure_coverage(SCENARIOS[name]())), "|", flush=True)
    for worker_count in (500, 4000, 40_000):
        print(f"| CPU ms, {worker_count:,} workers |", " | ".join(measure_cost(worker_count)), "|")


if __name__ == "__main__":
    main()

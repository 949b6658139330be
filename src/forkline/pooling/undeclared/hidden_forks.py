"""Reconstructs the forks of a run in which each fork holds clones of most records.

Such records no longer show which fork each worker ran in, so the interval allows for
forks that separate the workers by their means.
"""

import numpy as np

from forkline.pooling.design.factors import Factor, RecordSet
from forkline.pooling.index.metric_columns import MetricColumn
from forkline.pooling.structure.cloned_forks import assign_ranges, find_cloned_forks


def find_hidden_forks(
    run: RecordSet, subsets: list[RecordSet], column: MetricColumn
) -> dict[RecordSet, list[Factor]]:
    """Return, for some of `subsets`, the factor that groups its records by their means.

    There is one only if `find_cloned_forks` finds forks, or if no subset without copies spans two
    branches of `run`.
    """
    branches, factors = run.branches, dict[RecordSet, list[Factor]]()
    reduced = [item for item in subsets if len(item.positions) < len(run.positions)]
    if run.branch_depth is not None or branches.is_flat or len(branches.labels) < 2:
        return factors
    spans_branches = any(
        np.ptp(branches.record_groups[np.isin(run.positions, item.positions)]) for item in reduced
    )
    sizes = np.sort(run.branch_sizes)
    # If most records have no clone, they show their fork.
    if spans_branches or all(2 * sizes[-2] <= item.test_counts.sum() for item in reduced):
        has_clones = run.clone_branch_counts.max() > 1
        if not (
            has_clones and len(find_cloned_forks(run.columns, run.columns.metrics.fingerprints))
        ):
            return factors
        reduced = reduced or subsets[:1]
    for records in reduced:
        _, rows, column_rows = np.intersect1d(
            records.positions, column.positions, return_indices=True
        )
        means = column.compute_estimates()[column_rows]
        if len(np.unique(means)) > 1:
            labels = np.zeros_like(records.positions)
            labels[rows] = 1 + assign_ranges(means, len(branches.labels))
            factors[records] = [records.build_factor("fork", labels)]
    return factors

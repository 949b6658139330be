"""Describes how a run is laid out, so that a gate can weigh the scores that no record names."""

from collections.abc import Iterable

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_critical_value, sum_by_group
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.records.record_layout import KIND_MASKS
from forkline.results import DesignSummary, WorkerLayout
from forkline.schema import MethodOptions

# Of a group count. Its last bits depend on the order of the groups, and so on their names.
_GROUP_COUNT_DECIMALS = 3


def build_design(
    options: MethodOptions,
    group_counts: Iterable[float],
    *,
    test_count: int,
    pair_count: int,
    max_worker_count: int | None = None,
) -> DesignSummary:
    """`group_counts` has the effective number of groups of each factor that the interval covers."""
    rounded = (round(count, _GROUP_COUNT_DECIMALS) for count in group_counts)
    group_count = min((count for count in rounded if count > 1), default=None)
    degrees_of_freedom = max(1.0, (group_count or test_count) - 1)
    return DesignSummary(
        test_count=test_count,
        pair_count=pair_count,
        max_worker_count=max_worker_count,
        group_count=group_count,
        critical_value=compute_critical_value(options.confidence, degrees_of_freedom),
    )


def sum_worker_sizes(columns: RecordColumns, record_sizes: Integers | Floats) -> Floats:
    """Return the sum of each worker's `record_sizes`. Its records on the same tests count once."""
    return sum_by_group(columns.worker_indexes, record_sizes / columns.execution_counts)


def build_layout(
    columns: RecordColumns, options: MethodOptions, largest_weight: float, largest_share: float
) -> WorkerLayout:
    """Return the layout with these two of its fields."""
    if options.branch_depth is None:
        # One common entry before lineages that differ names the snapshot. Any other may be a fork.
        do_lineages_differ = bool(np.ptp(columns.node_parents[columns.node_indexes]))
        may_be_one_fork = _count_common_lineage_entries(columns) > do_lineages_differ
    else:
        may_be_one_fork = 0 < options.branch_depth < _count_common_lineage_entries(columns)
    return WorkerLayout(
        largest_weight=largest_weight,
        largest_share=min(largest_weight, largest_share),
        may_be_one_fork=may_be_one_fork,
        may_lack_groups=any(
            columns.view_sizes[mask].any()
            for kind, mask in KIND_MASKS.items()
            if kind not in ("test_case", *options.fixed_kinds)
        ),
    )


def _count_common_lineage_entries(columns: RecordColumns) -> int:
    """Return the length of the longest prefix that all lineages have."""
    parents: Integers = columns.node_parents
    node = length = 0
    while len(children := np.flatnonzero(parents == node)) == 1:
        if (node := children[0]) in columns.node_indexes:
            break
        length += 1
    return length

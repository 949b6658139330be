"""Removes the retries and copies that `trial` and `retry` declare, whatever their worker IDs."""

from dataclasses import replace

import numpy as np

from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.declarations import (
    assign_cells,
    find_lowest_retries,
    number_pairs,
    select_lowest_retries,
)
from forkline.pooling.means.execution_shares import find_shards
from forkline.pooling.means.flat_lists import group_flat_lists
from forkline.pooling.means.record_subsets import RecordSubset
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.numerics.key_groups import list_distinct_rows
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.structure.declared_trials import find_reruns, number_trials
from forkline.records.record_layout import TEST_CASE_MASK, UNSPECIFIED_KIND_MASK


def select_first_executions(columns: RecordColumns, rows: Integers) -> Rounds[Integers]:
    """Apply `select_lowest_retries`, also to flat lists that have observations of their own."""
    rows = yield from select_lowest_retries(columns, rows)
    if not np.ptp(columns.retries[rows]) or not (
        grouping := (yield from group_flat_lists(columns))
    ):
        return rows
    sets, private_counts = grouping
    is_shard = yield from find_shards(build_view(columns, TEST_CASE_MASK, rows), sets[rows])
    # Lists that share only what other sets hold too may have private tests, unless one worker
    # reports them. A start time proves no earlier execution, so then the shared IDs must also be
    # exactly the samples.
    owners = np.where(is_shard, -1, columns.worker_indexes[rows])
    cells = number_pairs(number_pairs(number_trials(columns), sets)[rows], owners)
    flat_counts = columns.view_sizes[UNSPECIFIED_KIND_MASK]
    may_repeat = find_reruns(columns) | (flat_counts - private_counts == columns.sample_counts)
    may_repeat &= flat_counts > 0
    return np.compress(find_lowest_retries(cells, columns.retries[rows]) | ~may_repeat[rows], rows)


def omit_declared_copies(subset: RecordSubset, branch_depth: int | None) -> RecordSubset:
    """Keep one of the records of a declared cell that differ only in their worker IDs."""
    columns = subset.columns
    if not (is_declared := (columns.trial_indexes >= 0) & ~columns.is_placeholder).any():
        return subset
    units = assign_cells(columns, branch_depth).worker_indexes
    rows = list_distinct_rows(
        np.where(is_declared, units, -1 - np.arange(len(units))),
        columns.evidence_set_indexes,
        columns.retries,
        columns.sample_counts,
        *(values.view(np.int64) for values in (columns.estimates + 0.0, columns.precisions)),
    )
    return subset if len(rows) == len(units) else replace(subset, rows=subset.rows[rows])

"""Step 1: reduce the records to units, one for each worker."""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.declarations import list_paths
from forkline.pooling.means.record_subsets import renumber_indexes
from forkline.pooling.numerics.arithmetic import (
    are_discrete,
    has_ties,
    round_levels,
    select_one_row,
    sum_by_group,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.structure.branches import find_branch_nodes
from forkline.pooling.structure.tie_breaks import TieBreaker
from forkline.records.record_layout import ALL_KINDS_MASK

# If at most this fraction of a large run's records are further batches, with other private IDs
# only, they are re-executions. That saves a second fit, and `retries.py` covers their weight.
_MAX_SPECULATIVE_FRACTION, _LARGE_RECORD_COUNT = 0.06, 2000


@dataclass(frozen=True)
class Units:
    """One row per unit, except in `records` and the later fields."""

    rows: Integers  # the record whose evidence and lineage stand for the unit
    estimates: Floats
    variances: Floats  # as reported
    sample_counts: Floats
    spreads: Floats  # mean squared deviation of a re-executed worker's estimates
    worker_counts: Floats  # the worker and its clones
    records: Integers  # the rows that the units consist of
    record_units: Integers
    record_shares: Floats  # each record's fraction of its unit's weight
    test_sets: Integers  # for each record of the run; equal if they may have the same tests

    @cache_attribute
    def distinct_estimate_count(self) -> int:
        """Estimates that differ only by rounding errors count once."""
        return len(np.unique(round_levels(self.estimates - self.estimates.min())))


def list_worker_identities(columns: RecordColumns) -> list[Integers]:
    """Return the worker of each record by its ID, and by its path if that differs.

    An ID under several lineages is a re-execution, or is unique only within a fork. It is the
    latter if the IDs of most records recur under other lineages, with other tests.
    """
    workers, paths = columns.worker_indexes, list_paths(columns)
    rows = select_one_row(workers, np.arange(len(workers)))[workers]
    has_other_path, has_other_tests = (
        np.bincount(workers, keys != keys[rows])[workers] > 0
        for keys in (paths, columns.test_set_indexes)
    )
    if not has_other_path.any():
        return [workers]
    is_local = 2 * np.count_nonzero(has_other_path & has_other_tests) > len(workers)
    return [paths] if is_local else [workers, paths]


def find_batches(columns: RecordColumns) -> Rounds[Integers | None]:
    """Return the batch of each record, or None if each path has only one.

    Records of one path with other tests or other shared IDs may be further work, and no
    re-executions. Equal estimates are a re-execution, unless discrete scores can tie by chance.
    """
    paths, sets = list_paths(columns), columns.evidence_set_indexes
    rows, repeats = np.arange(len(paths)), np.flatnonzero(np.bincount(paths)[paths] > 1)
    first_rows = select_one_row(paths, rows)[paths]
    if (sets == sets[first_rows]).all():
        return None
    view = build_view(columns, ALL_KINDS_MASK, select_one_row(sets, rows))
    shared_ids = (yield from view.hash_shared_ids())[sets]
    evidence = np.stack([columns.test_set_indexes, shared_ids])
    is_discrete = are_discrete(columns.estimates, columns.sample_counts)
    # Each record joins the batch of the first one with its evidence, and then with its estimate.
    batches = rows.copy()
    for keys in (evidence, np.where(is_discrete, evidence, columns.estimates.view(np.int64))):
        leaders = repeats[batches[repeats] == repeats]
        leaders = leaders[np.argsort(columns.estimates[leaders], kind="stable")]
        table = np.vstack([paths, keys]).T[leaders]
        _, firsts, groups = np.unique(table, return_index=True, return_inverse=True, axis=0)
        batches[leaders] = leaders[firsts][groups.ravel()]
    max_further_count = 0.0
    if len(rows) > _LARGE_RECORD_COUNT and (shared_ids == shared_ids[first_rows]).all():
        max_further_count = _MAX_SPECULATIVE_FRACTION * len(rows)
    if (
        np.count_nonzero(batches == rows)
        <= np.count_nonzero(first_rows == rows) + max_further_count
    ):
        return None
    return np.unique(batches[batches], return_inverse=True)[1]


def build_units(
    columns: RecordColumns, records: Integers, clone_counts: Integers, ties: TieBreaker
) -> Rounds[Units]:
    """Average each worker's `records` as perfectly correlated, whatever their IDs say.

    `clone_counts` has an element for each row of `columns`. The record that shares the most IDs
    with other workers stands for its worker, and among equals the one with the most samples, and
    then the one in the largest branch.
    """
    workers = renumber_indexes(columns.worker_indexes[records])
    sample_counts = columns.sample_counts[records].astype(np.float64)
    shares = sample_counts / sum_by_group(workers, sample_counts)[workers]
    rows, is_repeated = select_one_row(workers, records), np.bincount(workers)[workers] > 1
    repeats, repeaters = records[is_repeated], workers[is_repeated]
    overlaps, sets = np.zeros(len(records)), columns.evidence_set_indexes
    if (sets[records] != sets[rows][workers]).any():
        view, ones = build_view(columns, ALL_KINDS_MASK, records), np.ones(len(records))
        total, own = yield from gather_rounds(
            view.multiply_overlaps(ones, groups=groups) for groups in (None, workers)
        )
        overlaps = np.rint(total) - np.rint(own)
    nodes = columns.node_indexes[records]
    branches = find_branch_nodes(nodes, columns.node_parents)
    branch_sizes = np.bincount(branches)[branches]
    # Ties go by estimate, because record ID order changes when all estimates are shifted.
    keys = columns.estimates[records], -branch_sizes, -sample_counts, -overlaps, workers
    order = np.lexsort(repeat_keys := [key[is_repeated] for key in keys])
    if has_ties(*repeat_keys):
        order = np.lexsort([(yield from ties.rank_records())[repeats], *repeat_keys])
    selected = order[np.diff(repeaters[order], prepend=-1) > 0]
    rows[repeaters[selected]] = repeats[selected]
    offsets = columns.estimates[records] - columns.estimates[rows][workers]
    mean_offsets = sum_by_group(workers, shares * offsets)
    standard_errors = sum_by_group(workers, shares / np.sqrt(columns.precisions[records]))
    return Units(
        rows=rows,
        estimates=columns.estimates[rows] + mean_offsets,
        variances=np.square(standard_errors),
        sample_counts=sum_by_group(workers, shares * sample_counts),
        spreads=sum_by_group(workers, shares * np.square(offsets - mean_offsets[workers])),
        worker_counts=clone_counts[rows].astype(np.float64),
        records=records,
        record_units=workers,
        record_shares=shares,
        test_sets=columns.test_set_indexes,
    )

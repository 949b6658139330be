"""Counts the trials and the repeats of a run's tests, so that a gate can see which are absent."""

import math

import numpy as np
from msgspec.structs import replace

from forkline.pooling.index.metric_columns import MetricColumn
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.key_groups import find_first_rows
from forkline.pooling.queries.evidence_queries import KeyedSums, RecordColumns, Rounds
from forkline.pooling.queries.score_queries import TRIAL_COUNT_BITS
from forkline.pooling.queries.trial_queries import HolderWeightsQuery
from forkline.pooling.structure.declared_trials import number_trials
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS, TEST_CASE_MASK
from forkline.results import MIN_MEAN_REPEAT_COUNT, AttemptCounts

_DECIMALS = 9  # The last bits of a sum depend on the order of the records, and so on their names.
_OMISSION_TEST_LEVEL = 0.01


def list_trial_counts(histogram: KeyedSums) -> list[list[int]]:
    """Return rows of a test's trials in each of two runs, and the number of such tests."""
    columns = *divmod(histogram.keys, 2**TRIAL_COUNT_BITS), histogram.sums[:, 0]
    return [list(row) for row in zip(*(column.tolist() for column in columns), strict=True)]


def describe_trials(columns: RecordColumns, rows: Integers, histogram: KeyedSums) -> AttemptCounts:
    """Return the fields about trials. `rows` are the reported records that count."""
    counts = AttemptCounts(trial_counts=[row[::2] for row in list_trial_counts(histogram)])
    declared = rows[columns.trial_indexes[rows] >= 0]
    if 2 * len(declared) <= len(rows):
        return counts
    trials, workers = columns.trial_indexes[declared], columns.worker_indexes[declared]
    is_first = find_first_rows(trials, workers) == np.arange(len(declared))
    worker_counts = np.bincount(trials[is_first])
    trial_count = int(np.count_nonzero(worker_counts))
    return replace(
        counts,
        declared_trial_count=trial_count,
        max_worker_trial_count=int(np.bincount(workers[is_first]).max()),
        has_private_trials=2 * int(np.count_nonzero(worker_counts == 1)) > trial_count,
    )


def list_attempted_rows(columns: RecordColumns, counted_rows: Integers) -> Integers:
    """Return the means that count in an estimate, and the records that have only nulls."""
    return np.union1d(counted_rows, np.flatnonzero(columns.sample_counts == 0))


def select_trial_rows(columns: RecordColumns, rows: Integers) -> Integers:
    """Return one of `rows` for each trial and set of tests."""
    firsts = find_first_rows(number_trials(columns)[rows], columns.test_set_indexes[rows])
    return np.compress(firsts == np.arange(len(rows)), rows)


def count_mean_attempts(
    columns: RecordColumns, rows: Integers, column: MetricColumn | None
) -> Rounds[AttemptCounts]:
    """Return the counts of the records at `rows`, as means. `column` has any scores of theirs."""
    weights = np.zeros(len(columns.estimates), np.int64)
    weights[select_trial_rows(columns, rows)] = 1 << TRIAL_COUNT_BITS
    [histogram] = yield [HolderWeightsQuery(weights)]
    counts = describe_trials(columns, rows, histogram)
    is_flat = columns.view_sizes[TEST_CASE_MASK] == 0
    sizes = np.where(is_flat, *(columns.view_sizes[x] for x in (ALL_KINDS_MASK, TEST_CASE_MASK)))
    repeats = np.maximum(1, columns.sample_counts / sizes) ** (columns.metrics.test_counts == 0)
    if column:  # The shorter lists of a record are among its missing scores.
        repeats[column.positions] = column.max_repeat_counts
    cells = find_first_rows(number_trials(columns)[rows], columns.test_set_indexes[rows])
    repeats = repeats[rows]
    if not (column or is_flat[rows].any()):
        repeats = _omit_other_samples(columns, rows, repeats)
    sizes = sizes[rows] / np.bincount(cells)[cells]
    repeat_count = round(sum_ordered(repeats * sizes) / sum_ordered(sizes), _DECIMALS)
    counts = replace(
        counts,
        repeat_count=repeat_count,
        complete_repeat_count=repeat_count,
        has_flat_lists=bool(is_flat[rows].any()),
        is_planned=_is_planned(columns, math.ceil(repeats.max()), counts.max_worker_trial_count),
    )
    if not column:
        attempts = np.where(columns.sample_counts[rows] > 0, repeats * sizes, 0)
        mean = sum_ordered(attempts / sum_ordered(attempts) * columns.estimates[rows])
        counts = replace(counts, attempt_mean=float(f"{mean:.{_DECIMALS}e}"))
    test_sets = columns.test_set_indexes[rows]
    totals = sum_by_group(test_sets, repeats / np.bincount(cells)[cells])[test_sets]
    return _add_complete_repeats(counts, repeats, sizes, totals.round(_DECIMALS))


def _omit_other_samples(columns: RecordColumns, rows: Integers, repeats: Floats) -> Floats:
    """Return `repeats` without the samples that are no attempts, such as observations.

    The records may list those. Or they all exceed one whole number of repeats by a few samples. For
    one more repeat, each would lack nearly all of it, and that number would vary far more.
    """
    test_counts, observation_counts = (
        columns.view_sizes[KIND_MASKS[kind]][rows] for kind in ("test_case", "observation")
    )
    listed = (columns.sample_counts[rows] - observation_counts) / test_counts
    if (repeats % 1).any() and not np.ptp(listed) and listed[0] >= 1 and listed[0] % 1 == 0:
        return listed
    count = math.floor(repeats.min())
    excess_counts = (repeats - count) * test_counts
    if count < 2 or not np.ptp(repeats) or repeats.max() - count >= MIN_MEAN_REPEAT_COUNT - 1:
        return repeats
    # Of the binomial distribution, if each of the attempts of one more repeat is omitted by chance.
    variance = sum_ordered((test_counts - excess_counts) * repeats / (count + 1)) / len(repeats)
    deviations = excess_counts - test_counts * (sum_ordered(excess_counts) / test_counts.sum())
    freedom = len(repeats) - 1
    limit = variance * freedom * compute_chi_squared_ratio(_OMISSION_TEST_LEVEL, freedom)
    return np.floor(repeats) if sum_ordered(np.square(deviations)) < limit else repeats


def _add_complete_repeats(
    counts: AttemptCounts, repeats: Floats, sizes: Floats, totals: Floats
) -> AttemptCounts:
    """The arrays have each record's repeats, its tests, and the attempts at one of its tests."""
    max_count = float(repeats.max())
    if max_count == 1 or (not np.ptp(totals) and totals[0] % 1 == 0):
        return counts
    has_repeats = max_count % 1 == 0 or counts.repeat_count >= MIN_MEAN_REPEAT_COUNT
    if counts.has_flat_lists or not (has_repeats and np.ptp(repeats)):
        return replace(counts, has_uneven_repeats=max_count % 1 > 0 or bool(np.ptp(repeats)))
    complete_count = math.ceil(max_count)
    is_uneven = 2 * sizes[repeats == complete_count].sum() <= sizes.sum()
    return replace(
        counts, complete_repeat_count=float(complete_count), has_uneven_repeats=bool(is_uneven)
    )


def _is_planned(columns: RecordColumns, repeat_count: int, worker_trial_count: int) -> bool:
    """Return whether a roster has the trials of means, and as many repeats as any of them."""
    planned = columns.with_placeholders
    if not (planned and planned.count_missing_cells):
        return False
    trials, is_entry = planned.trial_indexes, planned.is_placeholder
    if not np.isin(trials[~is_entry], trials[is_entry & (trials >= 0)]).all():
        repeat_count *= max(1, worker_trial_count)
        if not np.isin(planned.worker_indexes, planned.worker_indexes[is_entry]).all():
            return False
    return bool(planned.count_missing_cells()[1][is_entry].max() >= repeat_count)

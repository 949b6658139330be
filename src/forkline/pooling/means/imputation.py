"""Finds the tests that lack a score in a run of means, and completes the run with a given score.

A test lacks a score if its record names it without one, or if the roster plans it and no record of
its owner reports it. The owner of a placeholder is its trial, or else its worker. For a gate, so
does a test that only a rerun reports.
"""

from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.declarations import number_pairs
from forkline.pooling.means.fit import Fit
from forkline.pooling.means.record_subsets import RecordSubset
from forkline.pooling.means.score_model import NamedModel, sum_squared_deviations
from forkline.pooling.numerics.arithmetic import sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.structure.declared_tree import place_placeholders
from forkline.pooling.structure.declared_trials import find_reruns
from forkline.records.record_layout import TEST_CASE_MASK
from forkline.records.score_summary import compute_precision


@dataclass(frozen=True)
class ReportedMeans:
    """The input of the method. The arrays have an element for each record."""

    columns: RecordColumns  # a record whose scores are all null has the sample count 0
    missing_test_counts: Integers  # tests that the record names without any score
    missing_score_counts: Integers  # the attempts of those tests, and other missing repeats
    lacks_repeats: Array  # some test may have both a score and a missing one


@dataclass
class IncompleteRun:
    """The records and the placeholders of a run. The arrays have an element for each."""

    columns: RecordColumns
    is_counted: Array
    means: Floats  # this and the next two are of the present scores, with 0 for a rerun's
    sample_counts: Floats
    squared_deviations: Floats
    rerun_shares: Floats  # of the present scores, whose first execution left no record
    present_test_counts: Floats
    missing_test_counts: Floats
    missing_score_count: int  # without those of reruns
    has_known_weights: bool  # if False, the arrays omit some missing scores
    has_episodes: bool  # every record is one sample, which covers all of its tests

    def list_incomplete_rows(self) -> Integers:
        """Return the counted rows that `impute_scores` changes."""
        return np.flatnonzero(self.is_counted & (self.missing_test_counts + self.rerun_shares > 0))

    def impute_scores(self, score: float, rerun_score: float, scale: NamedModel) -> RecordSubset:
        """Return the counted records with `score` for missing tests and `rerun_score` in reruns."""
        is_present = self.is_counted & (self.present_test_counts > 0)
        samples_per_test = self.sample_counts / np.where(is_present, self.present_test_counts, 1)
        samples_per_test[~is_present] = samples_per_test[is_present].max(initial=1)
        rows = self.list_incomplete_rows()
        test_counts = (self.present_test_counts + self.missing_test_counts)[rows]
        shares, means = self.missing_test_counts[rows] / test_counts, self.means[rows]
        counts = np.where(self.has_episodes, 1, np.rint(test_counts * samples_per_test[rows]))
        shifts = self.rerun_shares[rows] * rerun_score
        squares = self.sample_counts[rows] * shifts * (rerun_score - 2 * means - shifts)
        means = means + shifts
        squares += counts * shares * (1 - shares) * np.square(means - score)
        squares = np.maximum(0, squares + self.squared_deviations[rows]) * (counts > 1)
        means = np.where(shares < 1, means + shares * (score - means), score)
        is_pass_fail = (
            scale.is_binomial and scale.bounds == (0, 1) and {score, rerun_score} <= {0, 1}
        )
        moments = zip(counts.tolist(), (counts * means).tolist(), squares.tolist(), strict=True)
        columns = replace(
            self.columns,
            estimates=self.columns.estimates.copy(),
            precisions=self.columns.precisions.copy(),
            sample_counts=self.columns.sample_counts.copy(),
        )
        columns.estimates[rows], columns.sample_counts[rows] = means, counts
        columns.precisions[rows] = [
            compute_precision(count, total, square, square and np.inf, is_pass_fail, scale.width)
            for count, total, square in moments
        ]
        return RecordSubset(columns, np.flatnonzero(self.is_counted))

    def compute_missing_shares(self, fit: Fit, subset: RecordSubset) -> tuple[float, float]:
        """Return the weight of all imputed scores, and of the reruns alone, in their `fit`."""
        rows = subset.rows[fit.units.records]
        weights = fit.moments.weights[fit.units.record_units] * fit.units.record_shares
        test_counts = (self.present_test_counts + self.missing_test_counts)[rows]
        share, rerun_share = (
            sum_ordered(weights * counts[rows] / test_counts)
            for counts in (self.missing_test_counts, self.rerun_shares * self.present_test_counts)
        )
        return min(1.0, share + rerun_share), min(1.0, rerun_share)

    def add_missing_repeats(self, owners: Integers, repeats: Integers) -> None:
        """Count the planned repeats that the sample counts and the trials of means lack.

        If no owner has more samples than tests, each sample is the mean of a test's repeats, and
        none is taken to be missing. The arguments are as in `add_placeholders`.
        """
        columns, owners = self.columns, owners + 1
        if not (repeats[is_entry := columns.is_placeholder & (owners > 0)] > 1).any():
            return
        repeat_counts, max_sizes = np.full(len(owners) + 1, np.inf), np.zeros(len(owners) + 1)
        np.minimum.at(repeat_counts, owners[is_entry], repeats[is_entry])
        np.maximum.at(max_sizes, owners[is_entry], columns.view_sizes[TEST_CASE_MASK][is_entry])
        is_mean = self.is_counted & (columns.metrics.test_counts == 0) & (max_sizes[owners] > 0)
        if not len(rows := np.flatnonzero(is_mean)):
            return
        owners, sample_counts = owners[rows], self.sample_counts[rows]
        test_counts = np.minimum(self.present_test_counts[rows], max_sizes[owners])
        sets = number_pairs(owners, columns.test_set_indexes[rows])
        cells = number_pairs(sets, columns.trial_indexes[rows])
        own_repeats = np.maximum(1, sample_counts / test_counts)
        total_repeats = sum_by_group(sets, own_repeats / np.bincount(cells)[cells])[sets].round(9)
        if total_repeats.max() == 1:
            return
        shares = np.minimum(1, total_repeats / repeat_counts[owners])
        missing_counts = test_counts * (1 - shares)
        self.present_test_counts[rows] = test_counts - missing_counts
        self.missing_test_counts[rows] += missing_counts
        # Further trials on the same tests would add no weight, so these keep their sample counts.
        self.sample_counts[rows] *= np.where(total_repeats > own_repeats.round(9), shares, 1)
        missing_cells = missing_counts * repeat_counts[owners] / np.bincount(sets)[sets]
        self.missing_score_count += round(sum_ordered(missing_cells))

    def add_placeholders(
        self, owners: Integers, missing_cells: Integers, repeats: Integers
    ) -> None:
        """Count the placeholders of `owners` that no record with the same tests replaces.

        A placeholder that is reported in part takes the scores of those records, and replaces
        them, so that it has the weight that the complete record would have.

        Args:
            owners: The trial or the worker of each row, or -1.
            missing_cells: For a placeholder, the number of cells that its owner lacks.
            repeats: For a placeholder, its number of cells for each test.
        """
        columns, row_count = self.columns, len(owners)
        is_placeholder, sets = columns.is_placeholder, columns.test_set_indexes
        if not (is_planned := is_placeholder & (owners >= 0) & (missing_cells > 0)).any():
            return
        cells, owners = number_pairs(owners, sets), owners + 1
        expected_cells = np.zeros(row_count + 1, np.int64)
        expected_cells[owners[is_planned]] = missing_cells[is_planned]
        is_open = is_planned & ~np.isin(cells, cells[~is_placeholder])
        is_part = self.is_counted & ~is_placeholder & (expected_cells[owners] > 0)
        is_part &= ~np.isin(cells, cells[is_planned])
        # A part belongs to the only open placeholder of its owner, or else of its worker.
        has_several = np.bincount(owners, is_open)[owners] > 1
        groups = number_pairs(owners, np.where(has_several, columns.worker_indexes, -1))
        open_counts = np.bincount(groups, is_open)[groups]
        self.has_known_weights &= bool((open_counts[is_part] == 1).all())
        replicates = number_pairs(groups, sets)
        part_weights = is_part / np.maximum(1, np.bincount(replicates, is_part))[replicates]

        def sum_parts(values: Floats) -> Floats:
            return sum_by_group(groups, part_weights * values)[groups]

        sample_counts = sum_parts(self.sample_counts)
        means, rerun_shares = (
            sum_parts(self.sample_counts * values) / np.maximum(1e-9, sample_counts)
            for values in (self.means, self.rerun_shares)
        )
        squares = self.squared_deviations + self.sample_counts * np.square(self.means - means)
        present_counts = np.rint(sum_parts(self.present_test_counts) * repeats) / np.maximum(
            1, repeats
        )
        missing_counts = (
            np.maximum(0, columns.view_sizes[TEST_CASE_MASK] - present_counts) * is_open
        )
        # If parts overlap or have unplanned tests, they seem to lack less than their owner does.
        found_cells = sum_by_group(owners, np.rint(missing_counts * repeats), row_count + 1)
        self.has_known_weights &= bool((found_cells >= expected_cells).all())
        self.missing_score_count += int(expected_cells.sum())
        is_incomplete = missing_counts > 0
        for target, values in (
            (self.squared_deviations, sum_parts(squares)),
            (self.means, means),
            (self.rerun_shares, rerun_shares),
            (self.sample_counts, sample_counts),
            (self.present_test_counts, present_counts),
            (self.missing_test_counts, missing_counts),
        ):
            target[is_incomplete] = values[is_incomplete]
        self.is_counted &= ~(is_part & (np.bincount(groups, is_incomplete)[groups] > 0))
        self.is_counted |= is_incomplete


def find_missing_scores(
    reported: ReportedMeans, counted_rows: Integers, imputes_reruns: bool
) -> IncompleteRun | None:
    """Return the run of `counted_rows` and the roster, or None if it lacks no score."""
    columns, planned = reported.columns, reported.columns.with_placeholders
    is_rerun = find_reruns(columns) & imputes_reruns
    if not (planned or reported.missing_score_counts.any() or is_rerun[counted_rows].any()):
        return None
    planned, _ = place_placeholders(planned or columns)
    rows, has_episodes = np.arange(len(columns.estimates)), columns.sample_counts.max() == 1
    test_counts = build_view(columns, TEST_CASE_MASK, rows).sizes - reported.missing_test_counts

    def expand_column(values: Array) -> Array:
        expanded = np.zeros(len(planned.estimates), values.dtype)
        expanded[~planned.is_placeholder] = values
        return expanded

    run = IncompleteRun(
        columns=replace(
            planned,
            estimates=expand_column(columns.estimates),
            precisions=expand_column(columns.precisions),
            sample_counts=expand_column(columns.sample_counts),
        ),
        is_counted=expand_column(np.bincount(counted_rows, minlength=len(rows)) > 0),
        means=expand_column(np.where(is_rerun, 0.0, columns.estimates)),
        sample_counts=expand_column(columns.sample_counts.astype(np.float64)),
        squared_deviations=expand_column(np.where(is_rerun, 0.0, sum_squared_deviations(columns))),
        rerun_shares=expand_column(is_rerun * (columns.sample_counts > 0) * 1.0),
        present_test_counts=expand_column(
            test_counts if has_episodes else np.minimum(test_counts, columns.sample_counts)
        ),
        missing_test_counts=expand_column(reported.missing_test_counts.astype(np.float64)),
        missing_score_count=int(reported.missing_score_counts[counted_rows].sum()),
        has_known_weights=not reported.lacks_repeats[counted_rows].any(),
        has_episodes=has_episodes,
    )
    if planned.count_missing_cells:
        (missing_cells, repeats), trials = planned.count_missing_cells(), planned.trial_indexes
        workers = np.where(planned.is_placeholder & (trials >= 0), -1, planned.worker_indexes)
        for owners in trials, workers:
            run.add_missing_repeats(owners, repeats)
            run.add_placeholders(owners, missing_cells, repeats)
    is_complete = run.has_known_weights and not len(run.list_incomplete_rows())
    return None if is_complete else run

"""What a record set lacks of its roster, and the fields of a result that say so."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from forkline.pooling.answers.record_table import MissingCells, RecordTable
from forkline.pooling.index.fork_tree import list_texts
from forkline.pooling.index.roster_table import RosterTable
from forkline.pooling.numerics.arrays import Array
from forkline.records.formats.roster_format import RosterWorkers
from forkline.results import Result
from forkline.schema import MissingWorkers

_MIN_LISTED_FRACTION = 0.75  # The others may be re-executions.


class RosterStatus(NamedTuple):
    """The fields of `Result` with the same names."""

    expected_workers: int | None
    missing_worker_count: int
    planned_missing_worker_count: int = 0
    missing_cell_count: int | None = None
    has_planned_tests: bool = False
    unplanned_worker_id: str | None = None

    @property
    def is_incomplete(self) -> bool:
        """A missing worker does not count if others have reported the cells of its trials."""
        unplanned_count = self.missing_worker_count - self.planned_missing_worker_count
        return bool(unplanned_count or self.missing_cell_count)

    def describes_run(self, planned_cell_count: int, attempt_count: int) -> bool:
        """Return whether the roster lists most of a run's `attempt_count` (record, test) pairs.

        Another run may use the same worker IDs for other shards, and then meets cells by chance.
        """
        reported_count = planned_cell_count - (self.missing_cell_count or 0)
        return reported_count > _MIN_LISTED_FRACTION * attempt_count

    def update_result(self, result: Result) -> Result:
        """Return `result` with these fields. Only an incomplete one keeps its `worker_layout`."""
        layout = result.worker_layout if self.is_incomplete else None
        return replace(
            result, is_incomplete=self.is_incomplete, worker_layout=layout, **self._asdict()
        )


def keep_own_workers(result: Result, own: Result) -> Result:
    """Return a candidate's `result` under its baseline's roster, with the workers that it expects.

    `own` has the candidate's worker counts without that roster.
    """
    if own.expected_workers is None:
        return result
    missing_count = own.missing_worker_count
    if missing_count is None:
        missing_count = max(0, own.expected_workers - own.worker_count)
    # The roster's absent workers are the candidate's only if it names the reported ones too.
    named_count = (result.expected_workers or 0) - (result.missing_worker_count or 0)
    has_same_names = named_count >= own.expected_workers - missing_count
    planned_count = min(missing_count, result.planned_missing_worker_count) * has_same_names
    return replace(
        result,
        expected_workers=own.expected_workers,
        missing_worker_count=missing_count,
        planned_missing_worker_count=planned_count,
        is_incomplete=bool(result.missing_cell_count or missing_count > planned_count),
        worker_layout=result.worker_layout or own.worker_layout,
    )


class ReportedWork(NamedTuple):
    """What a record set has of a roster. Valid until its `RosterTracker` or its table changes."""

    roster: RosterTable
    is_planned: Array  # by worker of the roster: whether its entry lists tests
    worker_numbers: Array  # distinct, as `roster` numbers them
    missing_cell_count: int | None = None  # None unless the roster lists tests
    find_missing_cells: Callable[[], MissingCells | None] = lambda: None
    list_unplanned_numbers: Callable[[], Array] = lambda: np.zeros(0, np.int32)

    def compute_status(self) -> RosterStatus:
        missing, has_cells = self.list_missing_numbers(), self.missing_cell_count is not None
        return RosterStatus(
            expected_workers=self.roster.worker_count or None,
            missing_worker_count=len(missing),
            planned_missing_worker_count=int(self.is_planned[missing].sum()),
            missing_cell_count=self.missing_cell_count,
            has_planned_tests=has_cells and bool(self.is_planned.all()),
            unplanned_worker_id=self._find_unplanned_worker() if self.missing_cell_count else None,
        )

    def _find_unplanned_worker(self) -> str | None:
        # An entry without tests plans whatever its worker reports.
        numbers = np.setdiff1d(self.list_unplanned_numbers(), np.flatnonzero(~self.is_planned))
        return min(list_texts(self.roster.worker_ids, numbers), default=None)

    def find_missing_workers(self, run_id: str, limit: int | None) -> MissingWorkers:
        """Return the document with at most `limit` items in each of its lists."""
        roster, missing = self.roster, self.list_missing_numbers()
        cells = self.find_missing_cells() or MissingCells({}, {})
        # A roster of trials names no worker, so any worker may report them.
        is_unexpected = (self.worker_numbers >= roster.worker_count) & (roster.worker_count > 0)
        unexpected_ids = list_texts(roster.worker_ids, self.worker_numbers[is_unexpected])
        return MissingWorkers(
            run_id=run_id,
            expected_workers=roster.worker_count,
            missing_worker_count=len(missing),
            missing_worker_ids=list_texts(roster.worker_ids, missing[:limit]),
            unexpected_worker_count=len(unexpected_ids),
            unexpected_worker_ids=sorted(unexpected_ids)[:limit],
            missing_cell_count=cells.cell_count,
            missing_cells_by_worker_id=dict(sorted(cells.by_worker_id.items())[:limit]),
            missing_cells_by_trial=dict(sorted(cells.by_trial.items())[:limit]),
            planned_missing_worker_count=int(self.is_planned[missing].sum()),
        )

    def list_missing_numbers(self) -> Array:
        is_missing = np.ones(len(self.roster.worker_ids), np.bool_)
        is_missing[self.worker_numbers] = False
        return np.flatnonzero(is_missing[: self.roster.worker_count])


class RosterTracker:
    """Compares a roster with record sets of one `RecordTable`. Not thread-safe.

    Only the cells of the rows that differ from the previous set are counted again.
    """

    def __init__(self, workers: RosterWorkers) -> None:
        self._roster = RosterTable(workers.worker_ids)
        self._is_planned = np.zeros(len(workers.worker_ids), np.bool_)
        self._is_planned[self._roster.intern_ids(workers.planned_worker_ids)] = True
        self._is_counted = np.zeros(0, np.bool_)  # by row: the set of `_missing_cell_count`
        self._missing_cell_count = 0
        self._has_planned_tests = np.zeros(0, np.bool_)  # by row: passed `are_all_planned`

    @property
    def size_bytes(self) -> int:
        masks = self._is_planned, self._is_counted, self._has_planned_tests
        return self._roster.size_bytes + sum(mask.nbytes for mask in masks)

    def match_ids(self, worker_ids: set[str]) -> ReportedWork:
        """Describe a record set by its `worker_ids`, if the roster lists no tests."""
        return ReportedWork(self._roster, self._is_planned, self._roster.intern_ids(worker_ids))

    def match_rows(self, table: RecordTable, rows: Array) -> ReportedWork:
        """Describe the distinct `rows`, which include the placeholders."""
        numbers = self._roster.map_workers(table.worker_ids)
        return ReportedWork(
            self._roster,
            self._is_planned,
            numbers[table.list_worker_indexes(rows)],
            self._count_missing_cells(table, rows) if table.has_cells else None,
            partial(table.find_missing_cells, rows),
            lambda: numbers[self._list_unplanned_workers(table, rows)],
        )

    def _list_unplanned_workers(self, table: RecordTable, rows: Array) -> Array:
        """Every set has all placeholders, so a record that has passed the check always does."""
        known = self._has_planned_tests
        self._has_planned_tests = known = np.pad(known, (0, table.row_count - len(known)))
        is_related = table.mark_related_rows(new_rows := rows[~known[rows]])
        if not table.are_all_planned(rows[is_related[rows]]):
            return table.list_unplanned_workers(rows)
        known[new_rows] = True
        return np.zeros(0, np.int32)

    def _count_missing_cells(self, table: RecordTable, rows: Array) -> int:
        was_counted, is_counted = np.zeros((2, table.row_count), np.bool_)
        was_counted[: len(self._is_counted)], is_counted[rows] = self._is_counted, True
        if not len(changed_rows := np.flatnonzero(was_counted != is_counted)):
            return self._missing_cell_count
        is_affected = table.mark_related_rows(changed_rows)
        # Any other cell has the same rows in both subsets, so it cancels.
        before, after = (
            table.count_missing_cells(np.flatnonzero(is_affected & mask))
            for mask in (was_counted, is_counted)
        )
        self._missing_cell_count += after - before
        self._is_counted = is_counted
        return self._missing_cell_count

"""What a record set lacks of its roster, and the fields of a result that say so."""

from typing import NamedTuple

from msgspec.structs import replace

from forkline.pooling.index.run_index import RecordOrder, RunIndex
from forkline.pooling.record_table import MissingCells
from forkline.records.formats.roster_format import RosterWorkers
from forkline.results import Result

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
    """What `compute_roster_status` needs to know of a record set."""

    worker_ids: set[str]
    missing_cells: MissingCells | None = None  # None unless the roster lists tests


def read_reported_work(index: RunIndex, order: RecordOrder) -> ReportedWork:
    """Describe the records of `order`, which includes the placeholders. Needs partition 0."""
    assert index.table
    return ReportedWork(
        index.table.collect_worker_ids(order.rows), index.table.find_missing_cells(order.rows)
    )


def compute_roster_status(roster: RosterWorkers, work: ReportedWork) -> RosterStatus:
    """Compare `work` with the workers of its roster."""
    missing_ids = set(roster.worker_ids) - work.worker_ids
    cells = work.missing_cells
    unplanned_ids = cells.unplanned_worker_ids if cells else frozenset()
    if unplanned_ids:  # An entry without tests plans whatever its worker reports.
        unplanned_ids -= set(roster.worker_ids) - roster.planned_worker_ids
    return RosterStatus(
        expected_workers=len(roster.worker_ids) or None,
        missing_worker_count=len(missing_ids),
        planned_missing_worker_count=len(missing_ids & roster.planned_worker_ids),
        missing_cell_count=cells.cell_count if cells else None,
        has_planned_tests=bool(cells) and len(roster.planned_worker_ids) == len(roster.worker_ids),
        unplanned_worker_id=min(unplanned_ids, default=None),
    )

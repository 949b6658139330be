"""The tables of sums that an index keeps between reduces.

Every table follows one rule. It remembers the code and the label of each record that it has summed.
Before a snapshot reads it, the records whose code or label differs are subtracted, and are added as
that snapshot has them. Sums are integers, so the outcome is that of adding all records to an empty
table, which is how a new one is built. A table can therefore move to any subset of the records.
"""

import abc
import threading
import weakref
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.cell_access import IS_COMPLEX
from forkline.pooling.index.entries import NO_KEY_FACTORS, Entries, EntryState, LatestLog, sort_rows
from forkline.pooling.index.row_summaries import RowSummaries
from forkline.pooling.index.score_index import ScoreLog
from forkline.pooling.numerics.arrays import Array

_MIN_TABLE_COUNT = 6  # what one metric's fit uses stays, whatever its size
_MAX_IDLE_SNAPSHOT_COUNT = 16
_TABLE_OVERHEAD_BYTES = 2**11
_LOCK_COUNT = 8
_DAMAGED = object()  # the request of a table whose update has not finished
_NO_ROWS = np.empty(0, np.int64)


class Changes(NamedTuple):
    """The rows that a table must add, and those that it must subtract."""

    added: Array
    removed: Array
    label_map: Array  # see `KeptTable.match_labels`


class KeptTable(abc.ABC):
    """Sums over the records whose label is not negative."""

    # Whether the records of one label depend on each other, and are added or subtracted together.
    # A label must then be a row.
    has_joint_labels = False
    removal_cost = 1  # of a record, relative to adding it

    def __init__(self) -> None:
        self.state = EntryState(_NO_ROWS, _NO_ROWS, NO_KEY_FACTORS)
        self.labels: Array = np.empty(0, np.int32)
        self.label_count = 0
        self.request: Hashable = None  # that it was last updated for
        self.snapshot_number = 0  # of its last use

    @property
    @abc.abstractmethod
    def nbytes(self) -> int:
        """The size of the sums."""

    @abc.abstractmethod
    def apply_changes(self, request: "TableRequest[Any]", changes: Changes) -> None:
        """Update the sums. `state` and `labels` are still the old ones."""

    def match_labels(self, request: "TableRequest[Any]") -> Array:
        """Return the new number of each old label and of -1, or nothing if the numbers stay.

        The records of a label that becomes -1 are dropped without a subtraction.
        """
        return _NO_ROWS

    def find_changes(self, request: "TableRequest[Any]") -> Changes:
        """Compare the summed records with those of `request`."""
        entries, labels, label_map = request.entries, request.labels, self.match_labels(request)
        is_added, removed = labels >= 0, _NO_ROWS
        if len(self.labels):
            old_labels = label_map.take(self.labels) if len(label_map) else self.labels
            old = old_labels, _invalidate_codes(self.state, entries, is_added), old_labels >= 0
            size = max(len(labels), len(old_labels)) * self.has_joint_labels
            _keep_equal_rows(old, (labels, entries.state.codes, is_added), np.zeros(size, np.bool_))
            removed = old[2].nonzero()[0]
        return Changes(is_added.nonzero()[0], removed, label_map)

    def list_steps(
        self, request: "TableRequest[Any]", changes: Changes
    ) -> Iterator[tuple[Entries, Array, Array, int]]:
        """Yield the entries, the rows in the order of their labels, the labels and the sign."""
        entries, (added, removed, label_map) = request.entries, changes
        if len(added):
            yield entries, *sort_rows(added, request.labels[added]), 1
        if len(removed):
            labels = label_map[self.labels[removed]] if len(label_map) else self.labels[removed]
            yield entries._replace(state=self.state), *sort_rows(removed, labels), -1


T = TypeVar("T", bound=KeptTable)


class TableRequest(NamedTuple, Generic[T]):
    """The table that a snapshot needs."""

    metric: str
    key: Hashable  # tables of `metric` with equal keys differ only in their records and labels
    create_table: Callable[[], T]
    entries: Entries
    labels: Array  # int32, by row
    label_count: int
    name: Hashable  # identifies `entries.state` and `labels` within the snapshot
    argument: Any = None  # what else `apply_changes` needs


def build_request(
    table_type: Callable[[Any], T],
    scale: Hashable,
    metric: str,
    entries: Entries,
    labels: Array,
    name: Hashable,
) -> TableRequest[T]:
    """Return the request for a `table_type(scale)`. The other arguments are its fields."""
    key = table_type, scale, entries.rule, entries.tie_counts
    return TableRequest(metric, key, partial(table_type, scale), entries, labels, 0, name)


class KeptTables:
    """The tables of one index. Thread-safe. A pickled copy is empty."""

    def __init__(self) -> None:
        self.rows, self._table_bytes = RowSummaries(), 0
        self._tables: dict[KeptTable, tuple[Hashable, int]] = {}  # key and size, oldest use first
        self._snapshot_count = 0
        self._get_log: Callable[[], LatestLog | None] = lambda: None
        self._lock = threading.Lock()
        self.metric_locks = [threading.RLock() for _ in range(_LOCK_COUNT)]

    @property
    def size_bytes(self) -> int:
        return self._table_bytes + self.rows.size_bytes

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return KeptTables, ()

    def clear(self) -> None:
        """Drop all tables. A reduce in progress builds those that it still needs again."""
        with self._lock:
            self._tables, self.rows, self._table_bytes = {}, RowSummaries(), 0

    def share_log(self, log: ScoreLog) -> LatestLog:
        """Give `log` to all live snapshots. Without them, no outgrown array stays referenced."""
        latest = self._get_log() or LatestLog()
        latest.update_log(log)
        self._get_log = weakref.ref(latest)
        return latest

    def number_snapshot(self) -> int:
        with self._lock:
            self._snapshot_count += 1
            return self._snapshot_count

    def list_tables(self, key: Hashable) -> list[Any]:
        with self._lock:
            return [table for table, item in self._tables.items() if item[0] == key]

    def remove_table(self, table: KeptTable) -> None:
        with self._lock:
            self._table_bytes -= self._tables.pop(table, (None, 0))[1]

    def add_table(self, key: Hashable, table: KeptTable, max_bytes: int) -> None:
        """Add `table`, and evict the idle tables and the oldest ones above `max_bytes`."""
        size_bytes = sum(item.nbytes for item in (table, table.labels, *table.state[1:]))
        with self._lock:
            self._tables[table] = key, size_bytes + _TABLE_OVERHEAD_BYTES
            self._table_bytes += size_bytes + _TABLE_OVERHEAD_BYTES
            while len(self._tables) > _MIN_TABLE_COUNT:
                oldest = next(iter(self._tables))
                idle_count = self._snapshot_count - oldest.snapshot_number
                if self._table_bytes <= max_bytes and idle_count <= _MAX_IDLE_SNAPSHOT_COUNT:
                    break
                self._table_bytes -= self._tables.pop(oldest)[1]


class SnapshotTables:
    """One snapshot's use of the `KeptTables` of its index. Thread-safe."""

    def __init__(self, tables: KeptTables, max_bytes: int) -> None:
        self._tables, self._max_bytes, self._number = tables, max_bytes, 0
        self._chosen = weakref.WeakValueDictionary[Hashable, Any]()

    @contextmanager
    def open_table(self, request: TableRequest[T]) -> Iterator[T]:
        """Yield the table of `request`, which no other snapshot changes meanwhile.

        The block may open further tables of the same metric and index, but must take no other lock.
        """
        tables, name = self._tables, (request.metric, request.key, request.name)
        with tables.metric_locks[hash(request.metric) % _LOCK_COUNT]:
            self._number = self._number or tables.number_snapshot()
            table = self._chosen.get(name)
            if table is None or table.request != (self._number, name):
                table, changes = self._choose_table(request, table)
                # If the update fails, nothing may refer to the table or take its sums for valid.
                tables.remove_table(table)
                table.request = _DAMAGED
                table.apply_changes(request, changes)
                table.state, table.labels = request.entries.state, request.labels
                table.label_count, table.snapshot_number = request.label_count, self._number
                table.request, self._chosen[name] = (self._number, name), table
                tables.add_table(name[:2], table, self._max_bytes)
            yield table

    def _choose_table(self, request: TableRequest[T], chosen: T | None) -> tuple[T, Changes]:
        """Prefer a table whose changes cost less than a build, and that serves no other request."""
        candidates = [chosen] if chosen else self._tables.list_tables((request.metric, request.key))
        if candidates and not chosen:
            used = set(self._chosen.values())
            candidates = [table for table in candidates if table not in used]
            candidates.sort(key=lambda table: abs(table.label_count - request.label_count))
        for table in candidates:
            if table.request is not _DAMAGED:
                changes = table.find_changes(request)
                cost = len(changes.added) + table.removal_cost * len(changes.removed)
                if cost <= np.count_nonzero(request.labels >= 0):
                    return table, changes
        table = request.create_table()
        return table, table.find_changes(request)


def _invalidate_codes(old: EntryState, entries: Entries, is_selected: Array) -> Array:
    """Return the old codes, with -1 for each selected row that uses a changed key factor."""
    old_factors, factors = old.key_factors, entries.state.key_factors
    if not len(old_factors) + len(factors):
        return old.codes
    differences = np.zeros((entries.log.key_count, 2))
    differences[: len(factors)] = factors
    differences[: len(old_factors)] -= old_factors
    rows = np.flatnonzero((is_selected & (entries.state.codes & IS_COMPLEX > 0))[: len(old.codes)])
    codes, is_changed = old.codes.copy(), (differences[:, 0] != 0) | (differences[:, 1] != 0)
    codes[rows[entries.sum_key_values(rows, is_changed, needs_value=False) > 0]] = -1
    return codes


@compile_kernel
def _keep_equal_rows(old: Any, new: Any, is_label_changed: Any) -> None:
    """Clear both masks at the unchanged rows. Only joint labels have `is_label_changed`."""
    (old_labels, old_codes, is_removed), (labels, codes, is_added) = old, new
    row_count = min(len(old_labels), len(labels))
    for row in range(row_count):
        is_changed = (old_labels[row] != labels[row]) | (old_codes[row] != codes[row])
        is_removed[row] &= is_changed
        is_added[row] &= is_changed
    if len(is_label_changed):
        for side_labels, _, mask in (old, new):
            for row in range(len(mask)):
                if mask[row]:
                    is_label_changed[side_labels[row]] = True
        for row in range(row_count):
            if labels[row] >= 0 and is_label_changed[np.uint32(labels[row])] and not is_added[row]:
                is_removed[row] = is_added[row] = True
